// Starts the compactions of one shard. Each kind has its own FIFO queue of groups and its own job limit, so
// expiry and splits never wait for a major or regular compaction. Running jobs share the rate limit equally.
// A job borrows its working space while the disk has some to spare, and is cancelled if that is revoked;
// otherwise it queues for the reserve. Single shard.
#pragma once

#include <deque>
#include <list>

#include "runtime/rate_limiter.h"
#include "storage/compaction/compaction_job.h"
#include "storage/write/flusher.h"

namespace tabletdb::storage {

class CompactionScheduler {
 public:
  CompactionScheduler(ShardCore& shard, Flusher& flusher, Clock& clock)
      : shard_(shard), flusher_(flusher), rate_limiter_(clock) {}

  void start();
  // Call after any change that may make a compaction of the group due or possible.
  void schedule(const std::weak_ptr<CompactionGroup>& group);
  // Call periodically. Schedules the work that time or the state of the disk has made due.
  Task<> check_groups(std::vector<std::shared_ptr<CompactionGroup>> groups);
  // Starts no job of this kind for `duration`. Has no effect during another delay.
  void delay(const GroupHolder& group, CompactionKind kind, Duration duration);
  void set_rate(std::uint64_t bytes_per_second) { rate_limiter_.set_rate(bytes_per_second); }
  void set_paused(bool is_paused) { rate_limiter_.set_paused(is_paused_ = is_paused); }
  [[nodiscard]] bool is_paused() const { return is_paused_; }

 private:
  struct SpaceUser {
    std::shared_ptr<CompactionClaim> claim;
    bool is_urgent = false;
    // `background` if it has borrowed, and else its position in the queue for the reserve.
    std::optional<SpacePriority> priority;
  };

  Task<> dispatch();
  void request_dispatch();
  void try_start(GroupHolder group, CompactionKind kind);

  Task<Result<SpaceReservation>> acquire_space(const CompactionPlan& plan, SpaceUser& user);
  void cancel_space_users(SpacePriority first, SpacePriority last);
  Task<> handle_revocations();

  [[nodiscard]] bool has_urgent_work() const;
  Task<Result<>> throttle(const CompactionPlan& plan, std::uint64_t byte_count, std::stop_token stop);
  Task<Result<>> execute_plan(const GroupHolder& group, const CompactionPlan& plan, SpaceUser& user);
  Task<> run_job(GroupHolder group, CompactionPlan plan, std::shared_ptr<CompactionClaim> claim);
  void record_failure(const GroupHolder& group, CompactionKind kind, const Error& error);

  ShardCore& shard_;
  Flusher& flusher_;
  RateLimiter rate_limiter_;
  ByCompactionKind<std::deque<std::weak_ptr<CompactionGroup>>> queues_;
  ByCompactionKind<std::size_t> job_counts_;
  std::list<SpaceUser> space_users_;
  Condition space_borrowed_;
  bool is_dispatching_ = false;
  bool is_paused_ = false;
  WallSeconds last_check_time_;
};

}  // namespace tabletdb::storage
