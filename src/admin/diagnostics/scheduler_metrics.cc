#include "admin/diagnostics/scheduler_metrics.h"

#include "admin/diagnostics/diagnostics_messages.h"
#include "admin/local_shards.h"
#include "runtime/disk/disk_scheduler.h"

namespace tabletdb::admin {

namespace {

constexpr std::array<std::string_view, scheduling_class_count> scheduling_class_names{
    "foreground", "flush", "streaming", "compaction", "backup", "catch_up", "scan"};

void add_disk_scheduler_metrics(MetricWriter& writer, const DiskStatistics& disk) {
  writer.add_metric("disk_limit_bytes_per_second", disk.limits.bytes.value_or(0),
                    "The bandwidth that the disk scheduler has learned; 0 while it knows no limit.");
  writer.add_metric("disk_limit_operations_per_second", disk.limits.operations.value_or(0),
                    "The operation rate that the disk scheduler has learned; 0 while it knows no limit.");
  writer.add_metric("disk_request_bytes", disk.request_bytes,
                    "The size of background requests that the disk scheduler has learned.");
  writer.add_metric("disk_delay_threshold_seconds", to_seconds(disk.delay_threshold),
                    "The latency above which the disk scheduler counts a request as delayed.");
  writer.add_metric("disk_saturations_total", disk.saturation_count,
                    "Periods in which the disk was saturated.");
  const auto add_family = [&](std::string_view name, std::string_view help, auto get_value) {
    writer.start_family(name, name.ends_with("_total") ? "counter" : "gauge", help);
    for (const auto& [class_name, totals] : std::views::zip(scheduling_class_names, disk.classes)) {
      writer.add_sample(get_value(totals), format_label("class", class_name));
    }
  };
  add_family("disk_io_bytes_total", "Bytes that went to or came from the device, without client reads.",
             [](const auto& totals) { return totals.cost.bytes; });
  add_family("disk_io_operations_total", "Operations of the device, without client reads.",
             [](const auto& totals) { return totals.cost.operations; });
  add_family("disk_wait_seconds_total", "Time for which requests have waited for the disk scheduler.",
             [](const auto& totals) { return to_seconds(totals.wait_time); });
  add_family("disk_waiting_requests", "Background requests that wait for the disk scheduler.",
             [](const auto& totals) { return totals.waiter_count; });
}

}  // namespace

Task<Result<>> add_scheduler_metrics(MetricWriter& writer, const Command& command) {
  add_disk_scheduler_metrics(writer, command.context.runtime.disk_scheduler.get_statistics());
  CO_ASSIGN_OR_RETURN(const auto throttles,
                      co_await call_local_shards(command.context, ThrottleStatusRequest{}, command.stop));
  writer.add_metric("cpu_throttle_level", std::ranges::max(throttles, {}, &ThrottleStatus::level).level,
                    "The highest level of a shard's CPU throttle, from 0 (inactive) to 6.");
  Duration active_time{};
  for (const ThrottleStatus& throttle : throttles) {
    active_time += throttle.active_time;
  }
  writer.add_metric("cpu_throttle_seconds_total", to_seconds(active_time),
                    "Time for which the CPU throttle was active, summed over the shards.");
  co_return {};
}

}  // namespace tabletdb::admin
