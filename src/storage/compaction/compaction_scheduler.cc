#include "storage/compaction/compaction_scheduler.h"

#include "runtime/scoped_timer.h"
#include "storage/compaction/compaction_planner.h"
#include "storage/compaction/space_policy.h"
#include "storage/core/shard_core.h"
#include "storage/files/file_stream.h"
#include "storage/retry_policy.h"
#include "storage/space/space_queue.h"

namespace tabletdb::storage {

namespace {

constexpr std::size_t max_jobs_per_kind = 4;
// Jobs take turns at the rate limiter in pieces of this size.
constexpr std::uint64_t throttle_quantum_bytes = 16 * kibibyte;
// A job that has waited this long for the reserve cancels the shard's less urgent users of it.
constexpr Duration preemption_delay = 1s;
// Each flush can waste a block of the last free space until its group has been merged.
constexpr std::size_t max_dead_data_flush_count = 8;
// A merge of deletions has paid for itself if it has freed this fraction of the group.
constexpr std::uint64_t deletion_yield_divisor = 8;

bool may_have_work(const GroupContents& group, CompactionKind kind) {
  if (group.policy.is_paused || group.is_merging || group.compaction.is_delayed[kind] ||
      group.compaction.has_claim(kind)) {
    return false;
  }
  if (kind == CompactionKind::expiry) {
    return !group.files.empty();
  }
  if (kind == CompactionKind::split) {
    return !group.children.empty() && !group.files.empty();
  }
  return group.children.empty() && (kind == CompactionKind::regular || group.compaction.is_major_pending());
}

// A tombstone is small whatever it hides, so sizes cannot tell what a merge would free.
bool may_hold_deleted_data(const GroupContents& group) {
  return group.compaction.has_unmerged_deletions && !group.compaction.is_major_pending() &&
         group.children.empty() &&
         std::ranges::any_of(group.files, &FileInfo::may_have_deletions, &FilePin::get_info) &&
         group_into_runs(group.list_files()).size() > 1;
}

void check_deletion_yield(GroupContents& group) {
  CompactionState& state = group.compaction;
  if (state.size_before_deletion_merge == 0 || state.is_major_pending()) {
    return;
  }
  const std::uint64_t old_bytes = std::exchange(state.size_before_deletion_merge, 0);
  if (group.files.get_size_bytes() + (old_bytes / deletion_yield_divisor) <= old_bytes) {
    state.dead_data_flushes = state.deletion_merges = {};
  }
}

// A split comes first, because a move may wait for it.
SpacePriority get_reserve_priority(const CompactionPlan& plan) {
  if (plan.kind == CompactionKind::split) {
    return SpacePriority::reclaim;
  }
  return plan.kind == CompactionKind::major || plan.is_urgent ? SpacePriority::recovery
                                                              : SpacePriority::write;
}

}  // namespace

void CompactionScheduler::start() { shard_.tasks.spawn(handle_revocations()); }

void CompactionScheduler::schedule(const std::weak_ptr<CompactionGroup>& group) {
  const std::optional<GroupHolder> holder = try_enter(group);
  for (const CompactionKind kind : compaction_kinds) {
    if (holder && may_have_work(**holder, kind) &&
        !std::exchange((*holder)->compaction.is_queued[kind], true)) {
      queues_[kind].push_back(group);
      request_dispatch();
    }
  }
}

Task<> CompactionScheduler::check_groups(std::vector<std::shared_ptr<CompactionGroup>> groups) {
  const WallSeconds now = shard_.runtime.cluster_clock.get_lower_bound_seconds();
  const bool is_new_second = std::exchange(last_check_time_, now) != now;
  const SpacePressure pressure = shard_.budget.get_pressure();
  const auto has_expired_values = [&](const FilePin& file) {
    return file.get_info().min_expiry_time <= now && estimate_expired_value_bytes(file.get_info(), now) > 0;
  };
  if (pressure != SpacePressure::none) {
    shard_.has_few_volatile_files = co_await has_few_volatile_files(shard_, groups);
  }
  const auto try_begin_attempt = [this](ReclaimBackoff& backoff) {
    const TimePoint time = shard_.runtime.executor.get_time();
    if (time >= backoff.next_time) {
      backoff.record_attempt(time);
      return true;
    }
    return is_write_limit_near(shard_.budget);
  };
  std::size_t flush_count = 0;
  for (const std::shared_ptr<CompactionGroup>& pointer : groups) {
    co_await maybe_yield();
    const std::optional<GroupHolder> holder = pointer->try_enter();
    if (!holder || (*holder)->policy.is_paused) {
      continue;
    }
    GroupContents& group = **holder;
    check_deletion_yield(group);
    if (pressure == SpacePressure::critical) {
      if (may_hold_deleted_data(group) && try_begin_attempt(group.compaction.deletion_merges)) {
        group.compaction.size_before_deletion_merge = group.files.get_size_bytes();
        shard_.runtime.sync_points.mark("storage.compaction.reclaims_deletions");
        ++group.compaction.requested_major_count;
        group.compaction.was_reclaim_unproductive = false;
      } else if (flush_count < max_dead_data_flush_count &&
                 (!group.compaction.is_major_pending() ||
                  group.compaction.is_delayed[CompactionKind::major]) &&
                 group.flush.running_count == 0 && group.memtables.may_have_dead_data(now) &&
                 try_begin_attempt(group.compaction.dead_data_flushes)) {
        ++flush_count;
        flusher_.request_flush(*holder);
      }
    }
    if (std::exchange(group.compaction.is_blocked, false) || pressure != SpacePressure::none ||
        (is_new_second && group.files.get_min_expiry_time() <= now &&
         std::ranges::any_of(group.files, has_expired_values))) {
      schedule(pointer);
    }
  }
}

void CompactionScheduler::request_dispatch() {
  if (!is_dispatching_) {
    is_dispatching_ = shard_.tasks.spawn(dispatch(), SchedulingClass::compaction);
  }
}

Task<> CompactionScheduler::dispatch() {
  // Dropping files takes only a manifest edit, and concurrent edits share a sync.
  const auto is_runnable = [this](CompactionKind kind) {
    return !queues_[kind].empty() &&
           (kind == CompactionKind::expiry || job_counts_[kind] < max_jobs_per_kind);
  };
  for (auto kind = std::ranges::find_if(compaction_kinds, is_runnable); kind != compaction_kinds.end();
       kind = std::ranges::find_if(compaction_kinds, is_runnable)) {
    std::optional<GroupHolder> group = try_enter(queues_[*kind].front());
    queues_[*kind].pop_front();
    if (group) {
      (*group)->compaction.is_queued[*kind] = false;
      try_start(*std::move(group), *kind);
    }
    co_await maybe_yield();
  }
  is_dispatching_ = false;
}

void CompactionScheduler::try_start(GroupHolder group, CompactionKind kind) {
  if (!may_have_work(*group, kind)) {
    return;
  }
  if (shard_.registry.get_damage_monitor().has_damaged_files() && group->has_damaged_file()) {
    group->compaction.is_blocked = true;  // A file that was only unreadable can recover.
    return;
  }
  auto [plan, needs_flush, is_blocked] = plan_compaction(shard_, *group, kind);
  group->compaction.is_blocked |= is_blocked;
  if (needs_flush) {
    flusher_.request_flush(group);
  }
  if (!plan) {
    return;
  }
  const auto claim = std::make_shared<CompactionClaim>(collect_ids(list_files(plan->inputs)),
                                                       collect_ids(group->list_files()));
  group->compaction.claims[kind] = claim;
  ++job_counts_[kind];
  ++shard_.statistics.running_compaction_count;
  shard_.tasks.spawn(run_job(std::move(group), *std::move(plan), claim), SchedulingClass::compaction);
}

void CompactionScheduler::delay(const GroupHolder& group, CompactionKind kind, Duration duration) {
  if (std::exchange(group->compaction.is_delayed[kind], true)) {
    return;
  }
  shard_.tasks.spawn([this, kind, duration, target = std::weak_ptr(group.get_group())]() -> Task<> {
    co_await sleep_for(duration, shard_.tasks.get_stop_token());
    if (const std::optional<GroupHolder> holder = try_enter(target)) {
      (*holder)->compaction.is_delayed[kind] = false;
      schedule(target);
    }
  });
}

Task<Result<SpaceReservation>> CompactionScheduler::acquire_space(const CompactionPlan& plan,
                                                                  SpaceUser& user) {
  if (plan.action != CompactionAction::rewrite) {
    co_return SpaceReservation(shard_.budget, SpacePriority::background);
  }
  const std::uint64_t working_bytes = plan.is_incremental
                                          ? estimate_working_bytes(plan.inputs, shard_.sizes) +
                                                plan.fragment_bytes - shard_.sizes.fragment_bytes
                                          : sum_sizes(plan.inputs) + block_bytes;
  if (Result<SpaceReservation> space = shard_.budget.get_queue().borrow_working_space(working_bytes)) {
    user.priority = SpacePriority::background;
    space_borrowed_.notify_all();
    co_return space;
  }
  shard_.runtime.sync_points.mark("storage.compaction.uses_reserve");
  const SpacePriority priority = get_reserve_priority(plan);
  user.priority = priority;
  Executor& executor = shard_.runtime.executor;
  const ScopedTimer preemption(executor, executor.get_deadline(preemption_delay),
                               [this, priority] { cancel_space_users(SpacePriority::write, priority); });
  co_return co_await shard_.budget.get_queue().reserve_working_space(priority, working_bytes,
                                                                     user.claim->stop.get_token());
}

// `last` is exclusive.
void CompactionScheduler::cancel_space_users(SpacePriority first, SpacePriority last) {
  for (const SpaceUser& user : space_users_) {
    if (user.priority >= first && user.priority < last && user.claim->stop.request_stop()) {
      shard_.runtime.sync_points.mark("storage.compaction.yielded_space");
    }
  }
}

Task<> CompactionScheduler::handle_revocations() {
  const std::stop_token stop = shard_.tasks.get_stop_token();
  const auto has_borrower = [this] {
    return std::ranges::any_of(space_users_, [](const SpaceUser& user) {
      return user.priority == SpacePriority::background && !user.claim->stop.stop_requested();
    });
  };
  while (co_await space_borrowed_.wait_until(has_borrower, stop) == WaitStatus::ready) {
    if (!co_await shard_.budget.get_queue().wait_for_revocation(RevocableHolder::compaction, stop)) {
      co_return;
    }
    cancel_space_users(SpacePriority::background, SpacePriority::write);
  }
}

// An urgent job can wait for the reserve or the turn of others, so their progress counts as its own.
bool CompactionScheduler::has_urgent_work() const {
  constexpr CompactionKind kind = CompactionKind::regular;
  return std::ranges::any_of(space_users_, &SpaceUser::is_urgent) ||
         (shard_.budget.get_pressure() != SpacePressure::none && job_counts_[kind] >= max_jobs_per_kind &&
          !queues_[kind].empty());
}

Task<Result<>> CompactionScheduler::throttle(const CompactionPlan& plan, std::uint64_t byte_count,
                                             std::stop_token stop) {
  // A move can wait for a split, and a write for the space that an urgent job frees.
  if (!plan.is_urgent && plan.kind != CompactionKind::split) {
    CO_RETURN_IF_ERROR(co_await shard_.runtime.background_throttle.wait_for_cpu(stop));
  }
  for (std::uint64_t offset = 0; offset < byte_count; offset += throttle_quantum_bytes) {
    if (has_urgent_work()) {
      shard_.budget.record_recovery_progress(shard_.runtime.executor.get_time());
    }
    CO_RETURN_IF_ERROR(
        co_await rate_limiter_.acquire(std::min(throttle_quantum_bytes, byte_count - offset), stop));
  }
  co_return {};
}

Task<Result<>> CompactionScheduler::execute_plan(const GroupHolder& group, const CompactionPlan& plan,
                                                 SpaceUser& user) {
  CO_ASSIGN_OR_RETURN(SpaceReservation space, co_await acquire_space(plan, user));
  CompactionResources resources{std::move(space), [&](std::uint64_t byte_count) {
                                  return throttle(plan, byte_count, user.claim->stop.get_token());
                                }};
  ++group->compaction.running_counts[plan.kind];
  Result<> outcome = co_await run_compaction(shard_, group, plan, *user.claim, std::move(resources));
  --group->compaction.running_counts[plan.kind];
  co_return outcome;
}

Task<> CompactionScheduler::run_job(GroupHolder group, CompactionPlan plan,
                                    std::shared_ptr<CompactionClaim> claim) {
  const auto user = space_users_.emplace(space_users_.end(), claim, plan.is_urgent);
  const Result<> outcome = co_await execute_plan(group, plan, *user);
  space_users_.erase(user);
  --job_counts_[plan.kind];
  --shard_.statistics.running_compaction_count;
  // After a cancellation, another job may have taken over.
  const bool is_current = group->compaction.claims[plan.kind] == claim;
  if (is_current) {
    group->compaction.claims[plan.kind].reset();
  }
  if (!outcome) {
    record_failure(group, plan.kind, outcome.error());
  } else if (++shard_.statistics.compaction_count; is_current) {
    record_completion(shard_, *group, plan, *claim);
  }
  schedule(group.get_group());
  request_dispatch();
}

void CompactionScheduler::record_failure(const GroupHolder& group, CompactionKind kind, const Error& error) {
  if (error.code == ErrorCode::cancelled || error.code == ErrorCode::closed) {
    ++shard_.statistics.cancelled_compaction_count;
    return;
  }
  shard_.health.record_error(error);
  if (error.code == ErrorCode::disk_full || error.code == ErrorCode::conflict) {
    shard_.runtime.logger.debug("compaction of tablet {} stopped: {}", group->key.range, error);
  } else {
    shard_.runtime.logger.error("compaction of tablet {} failed: {}", group->key.range, error);
  }
  if (kind == CompactionKind::major || kind == CompactionKind::split) {
    group->compaction.major_error = error;
  }
  delay(group, kind,
        background_retry_policy.draw_delay(++group->compaction.failure_counts[kind], shard_.runtime.random));
}

}  // namespace tabletdb::storage
