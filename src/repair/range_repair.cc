#include "repair/range_repair.h"

#include <ranges>

#include "repair/batch_log_barrier.h"
#include "repair/tablet_sync.h"
#include "replica/restart_detector.h"
#include "topology/loss_markers.h"

namespace tabletdb::repair {

namespace {

using topology::TabletRecord;

constexpr Duration step_timeout = 30s;
constexpr std::size_t max_repair_attempt_count = 3;

class RangeRepair {
 public:
  RangeRepair(coordinator::Coordinator& coordinator, topology::Catalog& catalog, topology::TablePointer table,
              TabletRange range, std::stop_token stop)
      : coordinator_(coordinator),
        context_(coordinator.get_context()),
        catalog_(catalog),
        table_(std::move(table)),
        range_(range),
        stop_(std::move(stop)) {}

  Task<Result<std::uint64_t>> run() {
    if (!context_.runtime.cluster_clock.get_bounds().is_synchronized) {
      co_return make_error(ErrorCode::unavailable,
                           "repair needs the cluster time, which this node does not know yet");
    }
    const WallSeconds start_time = context_.runtime.cluster_clock.get_lower_bound_seconds();
    const WallSeconds horizon = start_time - table_->schema.options.gc_grace;
    std::vector<TabletRange> rolled_back_ranges;
    // After this fence, no tombstone from before the horizon can reach a replica except by repair.
    CO_RETURN_IF_ERROR(co_await update_tablets([&](TabletRecord& tablet) {
      tablet.next_purge_horizon = std::max(tablet.next_purge_horizon, horizon);
      if (tablet.repair_time == topology::rolled_back_repair_time) {
        rolled_back_ranges.push_back(tablet.range);
      }
    }));
    CO_ASSIGN_OR_RETURN(const topology::RecordVersion fence, co_await raise_fences());
    CO_RETURN_IF_ERROR(co_await for_each_tablet(std::bind_front(&RangeRepair::sync_tablet, this), true));
    // A logged batch from before the tombstones must not be replayed after their purge.
    const Result<> batches =
        co_await wait_for_logged_batches(coordinator_, catalog_, table_->schema.id, stop_);
    if (!batches) {
      context_.runtime.sync_points.mark("repair.horizon_held_by_batch");
      context_.runtime.logger.info("the purge horizon of tablet {} of {}.{} is not advanced: {}", range_,
                                   table_->schema.keyspace, table_->schema.name, batches.error());
    }
    // After this fence, no read repair or replay can deliver data that it read before the tombstones had
    // spread.
    CO_RETURN_IF_ERROR(co_await update_tablets([](TabletRecord& /*tablet*/) {}));
    CO_RETURN_IF_ERROR(co_await raise_fences());
    // A rollback before the check is a restart, and a node that starts after it finds the bounds.
    CO_RETURN_IF_ERROR(co_await publish_fence_bounds());
    const Result<> checked = co_await restarts_.check_observed_nodes(stop_);
    is_interrupted_ = !checked;
    CO_RETURN_IF_ERROR(checked);
    co_await context_.runtime.sync_points.reach("repair.before_publish", stop_);
    CO_RETURN_IF_ERROR(co_await update_tablets([&](TabletRecord& tablet) {
      // A replica can have been rolled back since its comparison.
      if (tablet.repair_time == topology::rolled_back_repair_time &&
          std::ranges::none_of(rolled_back_ranges,
                               [&](TabletRange range) { return range.contains(tablet.range); })) {
        return;
      }
      if (fence >= tablet.required_repair_version) {
        tablet.repaired_version = std::max(tablet.repaired_version, fence);
      }
      // A replica that joined after the first fence can lack tombstones that this repair wrote to the voters.
      if (batches && !tablet.is_repair_required()) {
        tablet.purge_horizon = std::max(tablet.purge_horizon, horizon);
      }
      tablet.repair_time = start_time;
      topology::clear_rollback_markers(tablet);
    }));
    co_return sync_.get_partition_count();
  }

  // True if run() has failed because a replica may have lost what the comparison had seen or sent.
  [[nodiscard]] bool is_interrupted() const { return is_interrupted_; }

 private:
  [[nodiscard]] TimePoint get_step_deadline() const {
    return context_.runtime.executor.get_time() + step_timeout;
  }

  // Calls `step` with the newest record for `token`, again after a transient failure. Returns the last token
  // of the record with which it succeeded.
  template <typename Step>
  Task<Result<Token>> run_step(Token token, Step& step, bool allows_joining_replica) {
    TimePoint deadline = get_step_deadline();
    while (true) {
      CO_RETURN_IF_ERROR(check_stop(stop_));
      const auto tablet = context_.view.get_snapshot()->find_tablet(table_->schema.id, token);
      if (!tablet || !range_.contains(tablet->range)) {
        co_return make_error(ErrorCode::not_found, "table {}.{} has no tablet {}", table_->schema.keyspace,
                             table_->schema.name, range_);
      }
      if (!can_repair(context_, *tablet, allows_joining_replica)) {
        co_return make_error(
            ErrorCode::unavailable,
            "repair needs every replica, but one of tablet {} of {}.{} is down or being rebuilt",
            tablet->range, table_->schema.keyspace, table_->schema.name);
      }
      const std::uint64_t page_count = sync_.get_page_count();
      const Result<> result = co_await step(*tablet);
      deadline = sync_.get_page_count() > page_count ? get_step_deadline() : deadline;
      if (result) {
        co_return tablet->range.get_last_token();
      }
      if (result.error().code != ErrorCode::conflict && !is_transient(result.error().code)) {
        co_return std::unexpected(result.error());
      }
      if (!co_await wait_for_retry(context_, *tablet, token, deadline, stop_)) {
        co_return std::unexpected(result.error());
      }
      CO_RETURN_IF_ERROR(co_await catalog_.refresh_tablets(tablet->table, tablet->range, stop_));
    }
  }

  template <typename Step>
  Task<Result<>> for_each_tablet(Step step, bool allows_joining_replica = false) {
    for (Token token = range_.get_first_token();; ++token) {
      CO_ASSIGN_OR_RETURN(token, co_await run_step(token, step, allows_joining_replica));
      if (token == range_.get_last_token()) {
        co_return {};
      }
    }
  }

  // Every update raises the record's version.
  Task<Result<>> update_tablets(std::function<void(TabletRecord&)> update) {
    co_return co_await for_each_tablet([&](const TabletRecord& tablet) {
      TabletRecord replacement = tablet;
      update(replacement);
      return catalog_.change_tablets({{tablet, {std::move(replacement)}}}, stop_);
    });
  }

  // Returns the lowest of the new fences.
  Task<Result<topology::RecordVersion>> raise_fences() {
    topology::RecordVersion fence = UINT64_MAX;
    fences_.clear();
    CO_RETURN_IF_ERROR(co_await for_each_tablet([&](const TabletRecord& tablet) {
      fence = std::min(fence, tablet.version);
      fences_.insert_or_assign(tablet.range.get_first_token(), tablet.version);
      return raise_fence(tablet);
    }));
    co_return fence;
  }

  Task<Result<>> publish_fence_bounds() {
    if (!context_.runtime.version_gate.is_active(4)) {
      co_return {};
    }
    co_return co_await update_tablets([&](TabletRecord& tablet) {
      // The tablet can have split or merged since it was fenced.
      const auto first = std::prev(fences_.upper_bound(tablet.range.get_first_token()));
      const auto fences = std::ranges::subrange(first, fences_.upper_bound(tablet.range.get_last_token()));
      const topology::RecordVersion fence = std::ranges::min(fences | std::views::values);
      // An accepted rollback can have lowered a fence again.
      if (tablet.repair_time != topology::rolled_back_repair_time &&
          fence > topology::get_fence_bound(tablet, tablet.range)) {
        tablet.fence_bounds = {{tablet.range, fence}};
      }
    });
  }

  Task<Result<>> raise_fence(const TabletRecord& tablet) {
    const std::vector<std::size_t> slots = list_repaired_slots(*context_.view.get_snapshot(), tablet);
    co_return co_await for_each_concurrently(slots, slots.size(), [&](std::size_t slot) -> Task<Result<>> {
      messages::FenceRequest request{.table = tablet.table, .range = tablet.range};
      CO_ASSIGN_OR_RETURN(const auto response,
                          co_await context_.call_replica(tablet, slot, request, get_step_deadline()));
      if (response.redirect) {
        co_return make_error(ErrorCode::closed, "tablet {} changed during its repair", tablet.range);
      }
      co_return {};
    });
  }

  Task<Result<>> sync_tablet(const TabletRecord& tablet) {
    co_await context_.runtime.sync_points.reach("repair.before_sync", stop_);
    for (const std::size_t slot : list_repaired_slots(*context_.view.get_snapshot(), tablet)) {
      CO_RETURN_IF_ERROR(co_await restarts_.observe_node(tablet.replicas[slot].node, stop_));
    }
    CO_RETURN_IF_ERROR(co_await sync_.run(context_, tablet, stop_));
    co_await context_.runtime.sync_points.reach("repair.after_sync", stop_);
    co_return {};
  }

  coordinator::Coordinator& coordinator_;
  const coordinator::RequestContext& context_;
  topology::Catalog& catalog_;
  topology::TablePointer table_;
  TabletRange range_;
  std::stop_token stop_;
  TabletSync sync_;
  replica::RestartDetector restarts_{context_.runtime, context_.rpc, context_.view};
  std::map<Token, topology::RecordVersion>
      fences_;  // Of the last raise_fences(), by each tablet's first token.
  bool is_interrupted_ = false;
};

}  // namespace

bool can_repair(const coordinator::RequestContext& context, const TabletRecord& tablet,
                bool allows_joining_replica) {
  const auto is_responsive_voter = [&](std::size_t slot) {
    return tablet.replicas[slot].is_voter() && context.is_responsive(tablet.replicas[slot]);
  };
  return (allows_joining_replica || tablet.get_counted_slot_count() == tablet.replicas.size()) &&
         std::ranges::all_of(list_repaired_slots(*context.view.get_snapshot(), tablet), is_responsive_voter);
}

Task<Result<std::uint64_t>> repair_range(coordinator::Coordinator& coordinator, topology::Catalog& catalog,
                                         TableId table, TabletRange range, std::stop_token stop) {
  topology::TablePointer record = catalog.get_view().get_snapshot()->find_table(table);
  if (!record || record->state != topology::TableState::serving) {
    co_return make_error(ErrorCode::not_found, "table {} does not exist", table);
  }
  for (std::size_t attempt_count = 1;; ++attempt_count) {
    RangeRepair repair(coordinator, catalog, record, range, stop);
    Result<std::uint64_t> result = co_await repair.run();
    if (!repair.is_interrupted() || attempt_count == max_repair_attempt_count) {
      co_return result;
    }
  }
}

}  // namespace tabletdb::repair
