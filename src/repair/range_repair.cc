#include "repair/range_repair.h"

#include <ranges>

#include "messages/purge_messages.h"
#include "repair/batch_log_barrier.h"
#include "repair/tablet_sync.h"
#include "replica/restart_detector.h"
#include "topology/loss_markers.h"
#include "topology/purge_time.h"

namespace tabletdb::repair {

namespace {

using topology::TabletRecord;

constexpr Duration step_timeout = 30s;
constexpr std::size_t max_repair_attempt_count = 3;

// The horizon then lags by at most a tenth of the grace period: three intervals of an hour.
constexpr std::chrono::seconds min_overlapping_gc_grace = 30h;
// Exceeds the time for which a backup takes captures.
constexpr std::chrono::seconds archived_purge_delay = 10min;

// What a repair publishes once the replicas have been compared and fenced again.
struct RepairOutcome {
  topology::RecordVersion fence = 0;
  WallSeconds purge_horizon;  // The epoch if a logged batch holds it back.
};

}  // namespace

// The later steps of a repair are the earlier steps of the next two.
struct RepairChain {
  replica::RestartDetector restarts;
  topology::RecordVersion version =
      0;                   // Of the record after the last repair. Any other change ends the chain.
  RepairOutcome compared;  // Lacks its second fence.
  RepairOutcome fenced;    // Its second fence is in the record.
};

namespace {

class RangeRepair {
 public:
  RangeRepair(coordinator::Coordinator& coordinator, topology::Catalog& catalog, topology::TablePointer table,
              TabletRange range, replica::RestartDetector& restarts, std::stop_token stop)
      : coordinator_(coordinator),
        context_(coordinator.get_context()),
        catalog_(catalog),
        table_(std::move(table)),
        range_(range),
        restarts_(restarts),
        stop_(std::move(stop)) {}

  Task<Result<RepairOutcome>> run() {
    CO_RETURN_IF_ERROR(co_await find_nanosecond_tablets());
    // After this fence, no tombstone from before the horizon can reach a replica except by repair.
    WallSeconds horizon = get_next_horizon();
    CO_RETURN_IF_ERROR(co_await update_tablets([&](TabletRecord& tablet) {
      begin_nanosecond_check(tablet);
      horizon = std::min(horizon, announce_horizon(tablet));
      if (tablet.repair_time == topology::rolled_back_repair_time) {
        rolled_back_ranges_.push_back(tablet.range);
      }
    }));
    CO_ASSIGN_OR_RETURN(const RepairOutcome outcome, co_await fence_and_sync(horizon));
    // After this fence, no read repair or replay can deliver data that it read before the tombstones had
    // spread.
    CO_RETURN_IF_ERROR(co_await update_tablets([](TabletRecord& /*tablet*/) {}));
    CO_RETURN_IF_ERROR(co_await raise_fences());
    // A rollback before the check is a restart, and a node that starts after it finds the bounds.
    if (context_.runtime.version_gate.is_active(4)) {
      CO_RETURN_IF_ERROR(co_await update_tablets([&](TabletRecord& tablet) { set_fence_bounds(tablet); }));
    }
    CO_RETURN_IF_ERROR(co_await check_restarts());
    CO_RETURN_IF_ERROR(co_await update_tablets([&](TabletRecord& tablet) { set_outcome(tablet, outcome); }));
    co_return outcome;
  }

  // The same steps with one fence and one change of the record, which each serve three consecutive repairs.
  // REQUIRES: `tablet` is the record that `chain` has left, and format version 4 is active.
  Task<Result<>> continue_chain(const TabletRecord& tablet, RepairChain& chain) {
    chain_ = &chain;
    CO_RETURN_IF_ERROR(co_await find_nanosecond_tablets());
    CO_ASSIGN_OR_RETURN(const RepairOutcome outcome,
                        co_await fence_and_sync(std::min(tablet.next_purge_horizon, get_next_horizon())));
    CO_RETURN_IF_ERROR(co_await check_restarts());
    CO_RETURN_IF_ERROR(co_await update_tablets([&](TabletRecord& replacement) {
      begin_nanosecond_check(replacement);
      set_next_horizon(replacement);
      set_fence_bounds(replacement);
      set_outcome(replacement, chain.fenced);
    }));
    chain.fenced = std::exchange(chain.compared, outcome);
    co_return {};
  }

  [[nodiscard]] std::uint64_t get_partition_count() const { return sync_.get_partition_count(); }
  [[nodiscard]] std::size_t get_update_count() const { return update_count_; }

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
    ++update_count_;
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

  Task<Result<RepairOutcome>> fence_and_sync(WallSeconds horizon) {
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
    co_return RepairOutcome{fence, batches ? horizon : WallSeconds()};
  }

  Task<Result<>> check_restarts() {
    const Result<> checked = co_await restarts_.check_observed_nodes(stop_);
    is_interrupted_ = !checked;
    CO_RETURN_IF_ERROR(checked);
    co_await context_.runtime.sync_points.reach("repair.before_publish", stop_);
    co_return {};
  }

  [[nodiscard]] WallSeconds get_next_horizon() const {
    return std::min(start_time_ - table_->schema.options.gc_grace, horizon_limit_.purge_horizon);
  }

  // Returns the horizon that this repair may publish for `tablet`. A restore to a time replays the writes
  // from shortly before the captures of its base backup, which must still have the tombstones that hide
  // those. The next horizon makes such writes fail, so with a continuous backup it precedes the purge by one
  // repair.
  [[nodiscard]] WallSeconds announce_horizon(TabletRecord& tablet) const {
    const WallSeconds announced = tablet.next_purge_horizon;
    const bool is_archived = !context_.view.get_snapshot()->get_cluster().continuous_backup.empty();
    if (is_archived && announced + archived_purge_delay > get_next_horizon()) {
      return tablet.purge_horizon;
    }
    set_next_horizon(tablet);
    return is_archived ? announced : get_next_horizon();
  }

  // The purge of a timestamp in nanoseconds refuses the writes of all other units near it for good, so a
  // tablet that has such writes keeps those tombstones.
  Task<Result<>> find_nanosecond_tablets() {
    if (!context_.runtime.version_gate.is_active(5)) {
      co_return {};
    }
    co_return co_await for_each_tablet([&](const TabletRecord& tablet) -> Task<Result<>> {
      if (tablet.nanosecond_check_horizon) {
        co_return {};
      }
      // An earlier release can have purged everything on some replicas.
      for (const std::size_t slot : list_repaired_slots(*context_.view.get_snapshot(), tablet)) {
        messages::TimestampUnitRequest request{.table = tablet.table,
                                               .token = tablet.range.get_first_token()};
        CO_ASSIGN_OR_RETURN(const auto response,
                            co_await context_.call_replica(tablet, slot, request, get_step_deadline()));
        if (response.redirect) {
          co_return make_error(ErrorCode::closed, "tablet {} changed during its repair", tablet.range);
        }
        if (response.has_only_nanoseconds && horizon_limit_.includes_nanoseconds) {
          nanosecond_ranges_.insert(tablet.range);
        } else if (response.has_nanoseconds && tablet.repair_time < get_earlier_purge_end_time()) {
          partly_purged_ranges_.insert(tablet.range);
        }
      }
      co_return {};
    });
  }

  // After this time, no compaction purges by the rules of format version 4.
  [[nodiscard]] WallSeconds get_earlier_purge_end_time() const {
    constexpr std::chrono::seconds max_compaction_duration = 10min;
    const auto& upgrade_time = context_.view.get_snapshot()->get_cluster().format.activation_time;
    return upgrade_time ? *upgrade_time + max_compaction_duration : WallSeconds::min();
  }

  void begin_nanosecond_check(TabletRecord& tablet) const {
    if (!tablet.nanosecond_check_horizon && nanosecond_ranges_.contains(tablet.range)) {
      tablet.nanosecond_check_horizon = tablet.next_purge_horizon;
    }
  }

  void set_next_horizon(TabletRecord& tablet) const {
    tablet.next_purge_horizon = std::max(tablet.next_purge_horizon, get_next_horizon());
  }

  void set_fence_bounds(TabletRecord& tablet) const {
    // The tablet can have split or merged since it was fenced.
    const auto first = std::prev(fences_.upper_bound(tablet.range.get_first_token()));
    const auto fences = std::ranges::subrange(first, fences_.upper_bound(tablet.range.get_last_token()));
    const topology::RecordVersion fence = std::ranges::min(fences | std::views::values);
    // An accepted rollback can have lowered a fence again.
    if (tablet.repair_time != topology::rolled_back_repair_time &&
        fence > topology::get_fence_bound(tablet, tablet.range)) {
      tablet.fence_bounds = {{tablet.range, fence}};
    }
  }

  void set_outcome(TabletRecord& tablet, const RepairOutcome& outcome) const {
    // A replica can have been rolled back since its comparison.
    if (tablet.repair_time == topology::rolled_back_repair_time &&
        std::ranges::none_of(rolled_back_ranges_,
                             [&](TabletRange range) { return range.contains(tablet.range); })) {
      return;
    }
    if (outcome.fence >= tablet.required_repair_version) {
      tablet.repaired_version = std::max(tablet.repaired_version, outcome.fence);
    }
    // A replica that joined after the first fence can lack tombstones that this repair wrote to the voters.
    if (!tablet.is_repair_required()) {
      tablet.purge_horizon = std::max(tablet.purge_horizon, outcome.purge_horizon);
    }
    tablet.repair_time = start_time_;
    topology::clear_rollback_markers(tablet);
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

  Task<Result<>> sync_tablet(TabletRecord tablet) {
    co_await context_.runtime.sync_points.reach("repair.before_sync", stop_);
    for (const std::size_t slot : list_repaired_slots(*context_.view.get_snapshot(), tablet)) {
      CO_RETURN_IF_ERROR(co_await restarts_.observe_node(tablet.replicas[slot].node, stop_));
    }
    // If a replica has since lost what the previous repair compared, neither outcome is published.
    if (chain_ != nullptr && tablet.version == chain_->version) {
      tablet.repaired_version = std::max(tablet.repaired_version, chain_->compared.fence);
    }
    // A tombstone in nanoseconds that an earlier release has purged only on some replicas would hide a write
    // of another unit only on the others. No check refuses that write, so all replicas get the tombstone
    // back.
    if (std::ranges::any_of(partly_purged_ranges_,
                            [&](TabletRange range) { return range.overlaps(tablet.range); })) {
      tablet.purge_horizon = {};
      tablet.repaired_version = 0;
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
  replica::RestartDetector& restarts_;
  std::stop_token stop_;
  const WallSeconds start_time_ = context_.runtime.cluster_clock.get_lower_bound_seconds();
  const topology::PrimaryHorizon horizon_limit_ =
      get_horizon_limit(context_.view.get_snapshot()->get_cluster(), *table_);
  const RepairChain* chain_ = nullptr;  // If this repair continues one.
  std::vector<TabletRange> rolled_back_ranges_;
  std::set<TabletRange> nanosecond_ranges_;
  std::set<TabletRange> partly_purged_ranges_;
  std::size_t update_count_ = 0;
  TabletSync sync_;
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
                                         TableId table, TabletRange range, std::stop_token stop,
                                         std::shared_ptr<RepairChain>* saved_chain) {
  const coordinator::RequestContext& context = coordinator.get_context();
  std::shared_ptr<RepairChain> chain = saved_chain != nullptr ? std::move(*saved_chain) : nullptr;
  const topology::TablePointer record = catalog.get_view().get_snapshot()->find_table(table);
  if (!record || record->state != topology::TableState::serving) {
    co_return make_error(ErrorCode::not_found, "table {} does not exist", table);
  }
  const auto find_tablet = [&] {
    return context.view.get_snapshot()->find_tablet(table, range.get_first_token());
  };
  for (std::size_t attempt_count = 1;; ++attempt_count, chain.reset()) {
    if (!context.runtime.cluster_clock.get_bounds().is_synchronized) {
      co_return make_error(ErrorCode::unavailable,
                           "repair needs the cluster time, which this node does not know yet");
    }
    const topology::TabletPointer tablet = find_tablet();
    const bool continues_chain = chain && tablet && tablet->version == chain->version &&
                                 !tablet->is_repair_required() &&
                                 record->schema.options.gc_grace >= min_overlapping_gc_grace;
    const bool has_fence_bounds = context.runtime.version_gate.is_active(4);
    if (!continues_chain) {
      chain =
          std::make_shared<RepairChain>(replica::RestartDetector(context.runtime, context.rpc, context.view));
    }
    RangeRepair repair(coordinator, catalog, record, range, chain->restarts, stop);
    Result<> result;
    if (continues_chain) {
      result = co_await repair.continue_chain(*tablet, *chain);
    } else {
      const Result<RepairOutcome> outcome = co_await repair.run();
      result = outcome.transform([&](RepairOutcome value) { chain->compared = chain->fenced = value; });
    }
    if (result && saved_chain != nullptr && tablet && has_fence_bounds) {
      chain->version = tablet->version + repair.get_update_count();
      *saved_chain = std::move(chain);
    }
    if (!repair.is_interrupted() || attempt_count == max_repair_attempt_count) {
      co_return result.transform([&] { return repair.get_partition_count(); });
    }
  }
}

}  // namespace tabletdb::repair
