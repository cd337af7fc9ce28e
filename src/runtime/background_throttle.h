// Slows the background work of a shard while client requests are late and its core has no time to spare.
//
// The weights of the scheduling classes divide only the time that a shard has. They do not help when other
// processes take its core, or when background work causes foreground work elsewhere, as a move does on every
// node. So background work also asks this throttle, at points where it delays no request.
//
// Both conditions are needed. A request can be late for its size, a long path or a dead node, and slower
// background work does not change that. Otherwise the throttle is inactive, and no call suspends.
// docs/internals/background-work.md has the rules. Single shard.
#pragma once

#include <array>
#include <utility>

#include "runtime/semaphore.h"

namespace tabletdb {

// Background work whose fixed cost is mostly outside its scheduling class: in etcd, syncs and other nodes.
enum class BackgroundJob : std::uint8_t { move, rebuild, import };

class BackgroundThrottle {
 public:
  // Each level halves the rate of background work. 0 is unlimited, and this is the floor.
  static constexpr int max_level = 6;

  explicit BackgroundThrottle(Executor& executor);

  // For each read or write of a client that this shard has coordinated.
  void record_request(Duration latency);
  // True while many of those are late. The shard's calls tell their targets.
  [[nodiscard]] bool has_late_requests() const { return executor_.get_time() < late_requests_end_time_; }
  // For each call that this shard handles, with has_late_requests() of its caller.
  void record_call(bool has_caller_late_requests);

  [[nodiscard]] int get_level();
  // The time so far in which the level was above 0.
  [[nodiscard]] Duration get_active_time();
  // The least time between two jobs of one kind. Periodic work should be no more frequent.
  [[nodiscard]] Duration get_job_interval();

  // Awaited before each piece of work. Waits, for a second at most, while the caller's scheduling class has
  // used more than its share of the CPU. Fails only with `cancelled`.
  Task<Result<>> wait_for_cpu(std::stop_token stop);
  // Waits until the next job of this kind is due, in FIFO order. Fails only with `cancelled`.
  Task<Result<>> wait_for_job(BackgroundJob job, std::stop_token stop);

 private:
  struct SampleCounts {
    std::uint64_t total_count = 0;
    std::uint64_t late_count = 0;
  };
  struct CpuAccount {
    Duration credit{};
    Semaphore head{1};
  };
  struct JobQueue {
    TimePoint start_time = TimePoint::min();  // Of the last job.
    Semaphore head{1};
  };

  void update_late_latency(bool is_late);
  void update_level();
  void update_credits();

  Executor& executor_;
  int level_ = 0;
  bool was_core_shared_ = false;  // When the level last rose.
  Duration active_time_{};
  int late_period_count_ = 0;  // Rises in each period with late requests, and falls in the others.
  int low_period_count_ = 0;   // The periods in a row in which few requests were almost late.
  Duration late_latency_;
  std::uint64_t almost_late_count_ = 0;  // The requests of this period within the margin of late_latency_.
  TimePoint level_change_time_;
  TimePoint period_start_time_;
  CpuUsage period_start_usage_;
  CoreUsage period_start_core_usage_;
  SampleCounts requests_;
  SampleCounts calls_;
  TimePoint late_requests_end_time_ = TimePoint::min();
  TimePoint late_callers_end_time_ = TimePoint::min();
  TimePoint credit_time_;
  CpuUsage credited_usage_;
  std::array<CpuAccount, scheduling_class_count> accounts_;
  std::array<JobQueue, std::to_underlying(BackgroundJob::import) + 1> job_queues_;
};

}  // namespace tabletdb
