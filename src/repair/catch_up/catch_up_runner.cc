#include "repair/catch_up/catch_up_runner.h"

#include <ranges>

#include "repair/catch_up/range_pull.h"
#include "runtime/retry.h"

namespace tabletdb::repair {

namespace {

// Enough for the scans of several sources to overlap with this shard's writes.
constexpr std::size_t catch_up_concurrency = 4;
constexpr Duration catch_up_poll_interval = 250ms;
// Lets a replica that keeps missing writes collect them, so that it does not scan for each few.
constexpr Duration min_catch_up_interval = 1s;
constexpr Duration backlog_call_timeout = 2s;
constexpr RetryPolicy catch_up_retry_policy{20ms, 20s};

// The number of other voters of which at least one has each write that a quorum has acknowledged.
std::size_t get_required_peer_count(const topology::TabletRecord& tablet) {
  const std::size_t slot_count = tablet.get_counted_slot_count();
  return std::min(std::max(slot_count - tablet.get_majority_count(), 1UZ), slot_count - 1);
}

std::vector<std::size_t> list_responsive_peers(const coordinator::RequestContext& context,
                                               const LocalTablet& tablet) {
  return std::views::iota(0UZ, tablet.record->replicas.size()) | std::views::filter([&](std::size_t slot) {
           return slot != tablet.slot && context.is_responsive(tablet.record->replicas[slot]);
         }) |
         std::ranges::to<std::vector>();
}

}  // namespace

CatchUpRunner::CatchUpRunner(const coordinator::RequestContext& context, replica::ReplicaService& replicas,
                             LocalTablets& tablets)
    : context_(context), replicas_(replicas), tablets_(tablets) {
  context.rpc.register_handler<AnnounceBacklogsRequest>(
      [this](AnnounceBacklogsRequest request, rpc::CallContext) -> Task<Result<Acknowledgement>> {
        for (const auto& [table, range] : request.tablets) {
          if (const auto tablet = tablets_.find_tablet(table, range); tablet && !tablet->catch_up_due_time) {
            tablet->catch_up_due_time = context_.runtime.executor.get_time();
            tablets_.get_catch_up_condition().notify_all();
          }
        }
        co_return Acknowledgement{};
      });
}

Task<> CatchUpRunner::run(std::stop_token stop) {
  TaskGroup catch_ups(co_await get_task_context());
  while (!stop.stop_requested()) {
    for (const auto& tablet : tablets_.list_tablets()) {
      while (can_start(*tablet) && catch_ups.get_task_count() >= catch_up_concurrency &&
             !stop.stop_requested()) {
        co_await tablets_.get_catch_up_condition().wait(stop);
      }
      if (can_start(*tablet) && !stop.stop_requested()) {
        tablet->is_catching_up = catch_ups.spawn(run_catch_up(tablet, stop));
      }
    }
    co_await tablets_.get_catch_up_condition().wait(
        stop, context_.runtime.executor.get_deadline(catch_up_poll_interval));
  }
  co_await catch_ups.join();
}

bool CatchUpRunner::can_start(const LocalTablet& tablet) const {
  const auto is_voter = [&](std::size_t slot) { return tablet.record->replicas[slot].is_voter(); };
  return tablet.catch_up_due_time && tablet.record && !tablet.is_catching_up && is_voter(tablet.slot) &&
         context_.runtime.executor.get_time() >= tablet.next_catch_up_time &&
         std::cmp_greater_equal(std::ranges::count_if(list_responsive_peers(context_, tablet), is_voter),
                                get_required_peer_count(*tablet.record));
}

Task<> CatchUpRunner::run_catch_up(std::shared_ptr<LocalTablet> tablet, std::stop_token stop) {
  if (const Result<> result = co_await catch_up_tablet(*tablet, stop)) {
    // The holders announce again what was missed since the claim.
    tablet->catch_up_due_time.reset();
    tablet->catch_up_failure_count = 0;
  } else if (tablet->record) {
    context_.runtime.sync_points.mark("repair.catch_up_failed");
    tablet->catch_up_error = result.error().message;
    context_.runtime.logger.debug("catch-up of tablet {} of table {} is postponed: {}", tablet->record->range,
                                  tablet->record->table, result.error());
    tablet->next_catch_up_time = context_.runtime.executor.get_deadline(
        catch_up_retry_policy.draw_delay(tablet->catch_up_failure_count++, context_.runtime.random));
  }
  tablet->is_catching_up = false;
  tablets_.get_catch_up_condition().notify_all();
}

Task<Result<>> CatchUpRunner::catch_up_tablet(LocalTablet& tablet, std::stop_token stop) {
  const topology::TabletPointer record = tablet.record;
  if (!record) {
    co_return {};
  }
  const BacklogKey key{record->table, record->range, record->replicas[tablet.slot].incarnation};
  CO_ASSIGN_OR_RETURN(Plan plan, co_await claim_backlogs(tablet, key, stop));
  tablet.catch_up_error.clear();
  // Entries of the batch log live for milliseconds, and its replay reads a quorum.
  const topology::TablePointer batch_log = context_.view.get_snapshot()->find_batch_log();
  if (!plan.writes.ranges.ranges.empty() && (!batch_log || batch_log->schema.id != record->table)) {
    co_await context_.runtime.sync_points.reach("repair.catch_up.before_pull", stop);
    for (const std::size_t source_slot : plan.source_slots) {
      CO_RETURN_IF_ERROR(co_await pull_backlog(tablet, source_slot, plan, stop));
    }
    context_.runtime.sync_points.mark("repair.caught_up");
    tablet.next_catch_up_time = context_.runtime.executor.get_deadline(min_catch_up_interval);
  }
  // A holder that does not get this announces its backlog again.
  const ReleaseBacklogRequest request{key};
  const rpc::CallOptions options{.timeout = backlog_call_timeout, .stop = stop};
  co_return co_await for_each_concurrently(
      plan.backlog_holders, plan.backlog_holders.size(), [&](const ShardAddress& holder) -> Task<Result<>> {
        std::ignore = co_await context_.rpc.call(holder, request, options);
        co_return {};
      });
}

Task<Result<CatchUpRunner::Plan>> CatchUpRunner::claim_backlogs(LocalTablet& tablet, BacklogKey key,
                                                                std::stop_token stop) {
  const topology::TabletPointer record = tablet.record;
  const ClaimBacklogRequest request{key};
  const rpc::CallOptions options{.timeout = backlog_call_timeout, .stop = std::move(stop)};
  const std::vector<std::size_t> peer_slots = list_responsive_peers(context_, tablet);
  Plan plan;
  std::size_t complete_count = 0;
  std::vector<NodeId> current_nodes;
  const Result<> claimed =
      co_await for_each_concurrently(peer_slots, peer_slots.size(), [&](std::size_t slot) -> Task<Result<>> {
        CO_ASSIGN_OR_RETURN(const ShardAddress address, context_.find_address(record->replicas[slot]));
        const auto backlog = co_await context_.rpc.call(address, request, options);
        if (backlog) {
          plan.backlog_holders.push_back(address);
          plan.writes.add(backlog->writes);
          plan.row_count = std::max(plan.row_count, backlog->writes.row_count);
        }
        if (backlog && record->replicas[slot].is_voter()) {
          plan.source_slots.push_back(slot);
          current_nodes.append_range(backlog->current_nodes);
          complete_count += backlog->is_incomplete ? 0 : 1;
        }
        // A holder with another record soon has the same one, and may spare the comparison of everything.
        co_return !backlog && backlog.error().code == ErrorCode::closed ? std::unexpected(backlog.error())
                                                                        : Result<>();
      });
  const std::size_t required_count = get_required_peer_count(*record);
  const topology::TablePointer table = context_.view.get_snapshot()->find_table(record->table);
  // With consistency_floor ONE, any voter can have the only copy of a write, and the only backlog.
  const std::size_t required_holder_count = table && table->get_stored_floor() == Consistency::one
                                                ? record->get_counted_slot_count() - 1
                                                : required_count;
  // A new replica so becomes a complete holder before the next move of its tablet can replace another one.
  for (const auto& [replica, peer] : std::views::zip(record->replicas, tablet.peers)) {
    peer.unclaimed.is_incomplete &=
        !tablet.has_arrived ||
        std::cmp_less(std::ranges::count(current_nodes, replica.node), required_holder_count);
  }
  if (plan.source_slots.size() < required_count) {
    co_return make_error(ErrorCode::unavailable, "{} other voters respond, but {} are required",
                         plan.source_slots.size(), required_count);
  }
  if (complete_count < required_holder_count) {
    CO_RETURN_IF_ERROR(claimed);
    context_.runtime.sync_points.mark("repair.backlog_lost");
    plan.writes.ranges.add(make_dirty_range(record->range));
    co_return plan;
  }
  // The sources are drawn, to share the work and to avoid one that keeps failing.
  if (!plan.writes.has_minority_write) {
    std::ranges::shuffle(plan.source_slots, context_.runtime.random);
    plan.source_slots.resize(required_count);
  }
  co_return plan;
}

Task<Result<>> CatchUpRunner::pull_backlog(const LocalTablet& tablet, std::size_t source_slot,
                                           const Plan& plan, std::stop_token stop) {
  PullPageRequest request{.destination_slot = tablet.slot,
                          .source_slot = source_slot,
                          .origin = messages::WriteOrigin::catch_up,
                          .scheduling_class = SchedulingClass::catch_up};
  MissedRows missed{.row_count = plan.row_count};
  for (const DirtyRange& range : plan.writes.ranges.ranges) {
    missed.timestamps.add({range.min_timestamp, range.max_timestamp});
  }
  if (tablet.record) {
    request.copied_files =
        co_await replicas_.copy_missed_files(tablet.record, tablet.slot, source_slot, missed, stop);
  }
  PullScope scope{plan.writes.ranges.ranges, plan.row_count};
  co_return co_await pull_ranges(context_, tablet, std::move(request), std::move(scope), stop);
}

}  // namespace tabletdb::repair
