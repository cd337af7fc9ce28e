#include "repair/repair_service.h"

#include "repair/range_repair.h"
#include "repair/tablet_sync.h"
#include "runtime/retry.h"

namespace tabletdb::repair {

namespace {

constexpr RetryPolicy repair_retry_policy{2s, 60s};
constexpr Duration max_confirmation_wait = 3s;
constexpr Duration schedule_poll_interval = 2s;
constexpr std::chrono::seconds min_repair_interval = 20s;
constexpr std::chrono::seconds max_repair_interval = 1h;

}  // namespace

RepairService::RepairService(coordinator::Coordinator& coordinator, topology::Catalog& catalog,
                             replica::ReplicaService& replicas, storage::ShardStorage& storage)
    : coordinator_(coordinator),
      context_(coordinator.get_context()),
      catalog_(catalog),
      storage_(storage),
      start_time_(context_.runtime.executor.get_time()),
      tablets_(context_.runtime.executor, context_.view, context_.rpc.get_local_address()),
      pull_server_(context_, replicas, storage, tablets_),
      backlog_reporter_(coordinator, tablets_, replicas.get_recent_writes()),
      catch_up_runner_(context_, replicas, tablets_),
      confirmer_(context_, replicas, tablets_),
      tasks_(context_.runtime.executor, SchedulingClass::compaction) {}

void RepairService::start() {
  tablets_.start();
  pull_server_.start(tasks_);
  tasks_.spawn(backlog_reporter_.run(tasks_.get_stop_token()), SchedulingClass::foreground);
  tasks_.spawn(confirmer_.run(tasks_.get_stop_token()), SchedulingClass::flush);
  tasks_.spawn(run_catch_ups(), SchedulingClass::streaming);
  tasks_.spawn(run_schedule());
  tasks_.spawn(publish_repaired_versions());
}

Task<> RepairService::wait_for_confirmations() {
  return confirmer_.wait_until_idle(tasks_.get_stop_token(),
                                    context_.runtime.executor.get_deadline(max_confirmation_wait));
}

// After a restart of all nodes, the catch-ups compare all unrepaired data, which would delay the
// confirmations.
Task<> RepairService::run_catch_ups() {
  co_await confirmer_.wait_until_confirmed(tasks_.get_stop_token(),
                                           context_.runtime.executor.get_deadline(max_confirmation_wait));
  co_await catch_up_runner_.run(tasks_.get_stop_token());
}

Task<> RepairService::run_schedule() {
  while (co_await sleep_for(schedule_poll_interval, tasks_.get_stop_token())) {
    for (const auto& tablet : tablets_.list_tablets()) {
      if (tablet->record && is_due(*tablet) && can_repair(context_, *tablet->record)) {
        co_await repair_tablet(*tablet);
      }
    }
  }
}

Task<> RepairService::publish_repaired_versions() {
  do {
    for (const auto& tablet : tablets_.list_tablets()) {
      const topology::TabletRecord& record = *tablet->record;
      const auto replica =
          storage_.find_replica(record.replicas[tablet->slot].incarnation, record.range.get_first_token());
      if (replica && replica->get_descriptor().range == record.range) {
        replica->get_compactions().set_repaired_version(record.repaired_version);
      }
    }
  } while (co_await sleep_for(schedule_poll_interval, tasks_.get_stop_token()));
}

bool RepairService::is_due(const LocalTablet& local) const {
  const TimePoint now = context_.runtime.executor.get_time();
  if (now < local.next_repair_time || !context_.runtime.cluster_clock.get_bounds().is_synchronized) {
    return false;
  }
  const topology::TabletRecord& tablet = *local.record;
  if (tablet.is_repair_required()) {
    return local.slot == list_repaired_slots(*context_.view.get_snapshot(), tablet).front();
  }
  const TableOptions& options = context_.view.get_snapshot()->get_tables().at(tablet.table)->schema.options;
  const std::chrono::seconds interval =
      std::clamp(options.gc_grace / 3, min_repair_interval, max_repair_interval);
  // Spreads the first repairs of a table over one interval. A time from a fast clock counts as long ago.
  const std::chrono::seconds offset(tablet.replicas.front().incarnation.low % interval.count());
  const auto age =
      tablet.repair_time == WallSeconds()
          ? std::chrono::floor<std::chrono::seconds>(now - start_time_) - offset
          : std::chrono::abs(context_.runtime.cluster_clock.get_lower_bound_seconds() - tablet.repair_time);
  return local.slot == 0 && age >= interval;
}

Task<> RepairService::repair_tablet(LocalTablet& tablet) {
  const TableId table = tablet.record->table;
  const TabletRange range = tablet.record->range;
  const Result<std::uint64_t> partition_count = co_await repair_range(
      coordinator_, catalog_, table, range, tasks_.get_stop_token(), &tablet.repair_chain);
  if (!partition_count) {
    context_.runtime.sync_points.mark("repair.scheduled_failed");
    context_.runtime.logger.debug("repair of tablet {} of table {} is postponed: {}", range, table,
                                  partition_count.error());
    tablet.next_repair_time = context_.runtime.executor.get_deadline(
        repair_retry_policy.draw_delay(tablet.repair_failure_count++, context_.runtime.random));
    co_return;
  }
  tablet.repair_failure_count = 0;
  context_.runtime.sync_points.mark("repair.scheduled");
  if (*partition_count > 0) {
    context_.runtime.logger.info("repair of tablet {} of table {} sent {} partitions", range, table,
                                 *partition_count);
  }
}

}  // namespace tabletdb::repair
