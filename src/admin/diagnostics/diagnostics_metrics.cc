#include "admin/diagnostics/diagnostics_metrics.h"

#include "admin/counters.h"
#include "admin/diagnostics/diagnostics_messages.h"
#include "admin/local_shards.h"
#include "archive/archive_messages.h"
#include "backup/backup_messages.h"
#include "runtime/cluster_clock_wait.h"

namespace tabletdb::admin {

namespace {

// Bounds the number of series whose labels come from the workload.
constexpr std::size_t max_labeled_sample_count = 5;
constexpr Duration scrape_scan_duration = 100ms;
// A scrape must succeed without etcd.
constexpr Duration backup_listing_timeout = 1s;

using TableLabels = std::map<TableId, std::string>;  // Of the serving tables.

void add_operation_samples(MetricWriter& writer, std::string_view labels, auto read_value, auto write_value,
                           std::string_view suffix = "") {
  writer.add_sample(read_value, fmt::format(R"({},operation="read")", labels), suffix);
  writer.add_sample(write_value, fmt::format(R"({},operation="write")", labels), suffix);
}

void add_table_metrics(MetricWriter& writer, const TableLabels& labels, ShardTotals totals,
                       LoadReport& load) {
  const replica::Activity node = sum_counters(totals.tables | std::views::values);
  writer.start_family("replica_duration_seconds", "histogram",
                      "Execution time of the requests to this node's replicas.");
  writer.add_histogram(node.reads, R"(operation="read")");
  writer.add_histogram(node.writes, R"(operation="write")");
  writer.start_family("table_duration_seconds", "summary",
                      "Execution time of the requests to this node's replicas, by table.");
  for (const auto& [table, label] : labels) {
    const replica::Activity& total = totals.tables[table];
    add_operation_samples(writer, label, to_seconds(total.reads.total_duration),
                          to_seconds(total.writes.total_duration), "_sum");
    add_operation_samples(writer, label, total.reads.get_request_count(), total.writes.get_request_count(),
                          "_count");
  }
  writer.start_family("table_request_bytes_total", "counter",
                      "Bytes that requests read from and wrote to replicas.");
  for (const auto& [table, label] : labels) {
    add_operation_samples(writer, label, totals.tables[table].read_bytes, totals.tables[table].written_bytes);
  }
  writer.start_family("table_p99_seconds", "gauge", "The p99 of the replicas in the last 10 to 20 seconds.");
  for (const auto& [table, label] : labels) {
    const RecentLoad& recent = load.tables[table];
    add_operation_samples(writer, label, to_seconds(recent.reads.compute_p99()),
                          to_seconds(recent.writes.compute_p99()));
  }
  writer.add_metric("slow_queries_total", totals.slow_query_count,
                    "Coordinated requests that took 100 ms or more.");
}

void add_tablet_metrics(MetricWriter& writer, const TableLabels& labels, const LoadReport& load) {
  for (const bool is_by_latency : {false, true}) {
    writer.start_family(
        is_by_latency ? "tablet_p99_seconds" : "tablet_requests_per_second", "gauge",
        is_by_latency ? "Of this node's slowest replicas." : "Of this node's busiest replicas.");
    for (const auto& [key, tablet] :
         select_top_entries(load.tablets, max_labeled_sample_count,
                            [&](const RecentLoad& recent) { return recent.get_rank(is_by_latency); })) {
      const std::string label =
          labels.at(key.first) + "," + format_label("range", fmt::to_string(key.second));
      if (is_by_latency) {
        add_operation_samples(writer, label, to_seconds(tablet.reads.compute_p99()),
                              to_seconds(tablet.writes.compute_p99()));
      } else {
        add_operation_samples(writer, label, tablet.requests.reads.to_double(),
                              tablet.requests.writes.to_double());
      }
    }
  }
}

// Leaves those that add_tablet_metrics() could select, so that no step visits all replicas of the node.
void keep_top_tablets(LoadReport& load) {
  const auto tablets = std::exchange(load.tablets, {});
  for (const bool is_by_latency : {false, true}) {
    load.tablets.insert_range(
        select_top_entries(tablets, max_labeled_sample_count,
                           [&](const RecentLoad& recent) { return recent.get_rank(is_by_latency); }));
  }
}

// Keys are not labels, because they are user data and unbounded in number.
template <typename Value, typename GetSample>
void add_partition_maximums(MetricWriter& writer, const TableLabels& labels,
                            const std::map<TablePartition, Value>& partitions, GetSample get_sample) {
  std::map<TableId, std::invoke_result_t<GetSample, Value>> maximums;
  for (const auto& [partition, value] : partitions) {
    maximums[partition.first] = std::max(maximums[partition.first], get_sample(value));
  }
  for (const auto& [table, label] : labels) {
    writer.add_sample(maximums[table], label);
  }
}

Task<Result<>> add_load_metrics(MetricWriter& writer, const Command& command) {
  const auto topology = command.get_topology();
  TableLabels labels;
  for (const auto& [id, table] : topology->get_tables()) {
    if (table->state == topology::TableState::serving) {
      labels[id] = format_label("table", get_table_name(*topology, id));
    }
  }
  const LoadReportRequest load_request{std::ranges::to<std::set>(labels | std::views::keys), UINT64_MAX};
  const LargePartitionRequest size_request{load_request.tables, 1, scrape_scan_duration};
  CO_ASSIGN_OR_RETURN(const auto totals,
                      co_await call_local_shards(command.context, ShardTotalsRequest{}, command.stop));
  CO_ASSIGN_OR_RETURN(auto loads, co_await call_local_shards(command.context, load_request, command.stop));
  CO_ASSIGN_OR_RETURN(const auto sizes,
                      co_await call_local_shards(command.context, size_request, command.stop));
  for (LoadReport& shard_load : loads) {
    keep_top_tablets(shard_load);
    co_await maybe_yield();
  }
  LoadReport load = sum_counters(loads);
  add_table_metrics(writer, labels, sum_counters(totals), load);
  add_tablet_metrics(writer, labels, load);
  writer.start_family("hottest_partition_requests_per_second", "gauge",
                      "Of the table's hottest partition on this node.");
  add_partition_maximums(writer, labels, load.partitions,
                         [](const RequestRates& rates) { return Rate{rates.get_total()}.to_double(); });
  writer.start_family("largest_partition_bytes", "gauge",
                      "Of the table's largest partition on this node; 0 if all are small.");
  add_partition_maximums(writer, labels, sum_counters(sizes).partitions,
                         [](std::uint64_t bytes) { return bytes; });
  writer.start_family("replica_response_seconds", "gauge",
                      "Mean response time of the nodes that answer this coordinator slowest.");
  for (const auto& [node, times] :
       select_top_entries(load.replica_nodes, max_labeled_sample_count,
                          [](const ResponseTimes& entry) { return entry.get_mean().count(); })) {
    if (const topology::NodeRecord* record = topology->find_node(node);
        record != nullptr && !record->is_removed()) {
      writer.add_sample(to_seconds(times.get_mean()), format_label("replica_node", record->name));
    }
  }
  co_return {};
}

void add_client_samples(MetricWriter& writer, const ClientListRequest::Response& clients,
                        Rate ClientTotals::* rate) {
  const auto get_rank = [rate](const ClientTotals& totals) { return (totals.*rate).thousandths; };
  for (const auto& [identity, totals] : select_top_entries(clients, max_labeled_sample_count, get_rank)) {
    if (get_rank(totals) > 0) {
      writer.add_sample((totals.*rate).to_double(),
                        fmt::format("{},{},{},{}", format_label("role", identity.role),
                                    format_label("client", identity.host),
                                    format_label("application", identity.application),
                                    format_label("driver", identity.driver)));
    }
  }
}

Task<Result<>> add_client_metrics(MetricWriter& writer, const Command& command) {
  CO_ASSIGN_OR_RETURN(const auto shards,
                      co_await call_local_shards(command.context, ClientListRequest{}, command.stop));
  std::map<std::string, std::uint64_t> drivers;
  for (const auto& [identity, totals] : shards | std::views::join) {
    drivers[identity.driver] += totals.connection_count;
  }
  writer.start_family("driver_connections", "gauge", "Open CQL connections of the most used drivers.");
  for (const auto& [driver, count] : select_top_entries(drivers, max_labeled_sample_count, std::identity())) {
    writer.add_sample(count, format_label("driver", driver));
  }
  const ClientListRequest::Response clients = sum_counters(shards);
  writer.start_family("client_waiting_requests", "gauge",
                      "Mean number of requests in the request queues, of the clients that wait most.");
  add_client_samples(writer, clients, &ClientTotals::queue_wait);
  writer.start_family("client_shed_requests_per_second", "gauge", "Of the clients that are shed most.");
  add_client_samples(writer, clients, &ClientTotals::shed_requests);
  co_return {};
}

Task<> add_backup_age_metrics(MetricWriter& writer, const Command& command) {
  rpc::RpcService& rpc = command.context.rpc;
  const rpc::CallOptions options{.timeout = backup_listing_timeout, .stop = command.stop};
  const auto backups = co_await rpc.call(rpc.get_local_address(), backup::BackupAgeRequest{}, options);
  writer.start_family("backup_age_seconds", "gauge",
                      "The highest age of a table's newest complete backup; +Inf if a table has none.");
  if (backups) {
    writer.add_sample(backups->age ? to_seconds(*backups->age) : std::numeric_limits<double>::infinity());
  }
  writer.start_family("backup_interval_seconds", "gauge", "Of the backup schedule; 0 without one.");
  if (backups) {
    writer.add_sample(to_seconds(backups->schedule_interval));
  }
}

Task<> add_continuous_backup_metrics(MetricWriter& writer, const Command& command) {
  std::optional<archive::StreamStatus> stream;
  if (!command.get_topology()->get_cluster().continuous_backup.empty()) {
    rpc::RpcService& rpc = command.context.rpc;
    const auto status =
        co_await rpc.call(rpc.get_local_address(), archive::StatusRequest{}, {.stop = command.stop});
    stream = status.value_or(archive::StatusResponse()).stream;
  }
  writer.add_metric("continuous_backup_lag_seconds", stream ? to_seconds(stream->lag) : 0,
                    "The age of the watermark of the continuous backup; 0 while that is disabled.");
  writer.add_metric("continuous_backup_needs_base", stream && !stream->progress.earliest_restore_time,
                    "1 until a base backup has followed the start or the last gap of the continuous backup.");
}

}  // namespace

Task<Result<>> add_diagnostics_metrics(MetricWriter& writer, const Command& command) {
  CO_RETURN_IF_ERROR(co_await add_load_metrics(writer, command));
  CO_RETURN_IF_ERROR(co_await add_client_metrics(writer, command));
  CO_ASSIGN_OR_RETURN(const auto ages,
                      co_await call_local_shards(command.context, RepairAgeRequest{}, command.stop));
  writer.add_metric("repair_age_max_seconds", to_seconds(std::ranges::max(ages)),
                    "Longest time since the last complete repair of a tablet on this node.");
  co_await add_backup_age_metrics(writer, command);
  co_await add_continuous_backup_metrics(writer, command);
  const ClockStatus clock = get_clock_status(command.context.runtime);
  writer.add_metric("clock_synchronized", clock.is_synchronized, "1 while the node knows the cluster time.");
  writer.add_metric("clock_skew_seconds", to_seconds(clock.skew),
                    "The node's wall time minus the cluster time.");
  writer.add_metric("clock_uncertainty_seconds", to_seconds(clock.uncertainty),
                    "Width of the bounds of the cluster time.");
  co_return {};
}

}  // namespace tabletdb::admin
