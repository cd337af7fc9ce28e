// Decides when the background I/O of a node goes to its device, so that no queue stands in front of the
// commit log and of client reads.
//
// Foreground I/O never waits here, but it is charged. Background I/O gets what remains of the limits that the
// CapacityEstimator has learned, and at least a floor, in weighted shares for the scheduling classes. Without
// a limit, or without clients, only the bytes that each shard has in flight are bounded.
// docs/internals/background-work.md has the rules. Thread-safe: the shards of a node share one.
#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "runtime/condition.h"
#include "runtime/disk/capacity_estimator.h"
#include "runtime/disk/request_sizer.h"
#include "runtime/disk/shard_window.h"

namespace tabletdb {

struct DiskStatistics {
  struct ClassTotals {
    DiskCost cost;
    Duration wait_time{};  // In the foreground class, that of the commit logs.
    std::size_t waiter_count = 0;
  };

  PerDiskResource<std::optional<double>> limits;  // For each second.
  std::uint64_t request_bytes = 0;
  Duration delay_threshold{};
  std::uint64_t saturation_count = 0;
  std::array<ClassTotals, scheduling_class_count> classes;  // Indexed by SchedulingClass.
};

// REQUIRES: it outlives the executors of its callers, or they have stopped.
class DiskScheduler {
 public:
  struct Request {
    DiskCost cost;
    ShardWindow* window = nullptr;  // Null for a request that does not count against one.
    DiskDirection direction = DiskDirection::write;
  };

  // The largest size that a background request should have.
  [[nodiscard]] std::uint64_t get_request_bytes() const {
    return request_bytes_.load(std::memory_order_relaxed);
  }

  // Waits until the request may go to the device. REQUIRES: complete_request() follows.
  Task<> admit_request(Request request);
  // `latency` is 0 if it says nothing about the device's queue.
  void complete_request(TaskContext context, Request request, Duration latency);
  // Waits as admit_request() does, but charges nothing. For background work that holds up requests while it
  // runs, and that therefore does its I/O in the foreground class.
  Task<> wait_for_turn(SchedulingClass scheduling_class, DiskCost cost);
  // Awaited before a commit log closes a batch. Under a limit on operations, larger batches keep the syncs
  // below it.
  Task<> wait_for_commit();
  // Call with 1 when writes begin to wait for a flush, and with -1 afterwards. Meanwhile flushes go first,
  // and ignore the limits.
  void add_flush_waiters(Executor& executor, int count);
  // Enclose a wait for the cancelled flushes and compactions of the shard of `executor`. Meanwhile those
  // classes of that shard go first, within the limits.
  void begin_drain(const Executor& executor);
  void end_drain(const Executor& executor);
  void record_client_activity(TimePoint now);

  [[nodiscard]] DiskStatistics get_statistics() const;

 private:
  struct Waiter {
    Request request;
    bool is_charged = true;
    TaskContext context;
    TimePoint start_time;
    bool is_admitted = false;  // This and the next belong to the waiter's shard.
    Condition admitted;
  };
  struct ClassQueue {
    std::deque<std::shared_ptr<Waiter>> waiters;
    double virtual_time = 0;  // The cost that was admitted, divided by the weight.
  };
  // The times at which the limit, and the floor, will have paid for the requests so far.
  struct Pacer {
    TimePoint limit_time;
    TimePoint floor_time;
  };

  // The mean wait of a shard's tasks for its core, in the last period.
  struct CpuDelay {
    TimePoint period_start_time;
    CpuUsage period_start_usage;
    Duration mean{};
  };

  Task<> wait_in_queue(Request request, bool is_charged);

  // The rest requires the mutex.

  void advance_time(const Executor& executor);
  Duration measure_cpu_delay(const Executor& executor);
  [[nodiscard]] bool has_clients() const;
  [[nodiscard]] std::optional<double> get_enforced_rate(DiskResource resource) const;
  void charge_cost(SchedulingClass scheduling_class, DiskCost cost);
  void update_request_bytes();
  // Returns the time at which the limits allow the next background request.
  TimePoint check_limits();
  // Returns null if no request fits its shard's window.
  [[nodiscard]] std::shared_ptr<Waiter> choose_waiter() const;
  // `caller` is the waiter of the running task, if there is one.
  void admit_waiters(Executor& executor, const Waiter* caller = nullptr);
  void admit_waiter(ClassQueue& queue, std::shared_ptr<Waiter> waiter, bool is_running);
  void start_timer(Executor& executor, TimePoint deadline);

  std::atomic<std::uint64_t> request_bytes_ = RequestSizer::max_request_bytes;
  std::atomic<TimePoint> client_time_;
  std::atomic<TimePoint> commit_time_;

  mutable std::mutex mutex_;
  TimePoint now_;
  CapacityEstimator estimator_;
  RequestSizer sizer_;
  std::map<const Executor*, CpuDelay> cpu_delays_;
  PerDiskResource<Pacer> pacers_;
  std::array<ClassQueue, scheduling_class_count> queues_;
  int flush_waiter_count_ = 0;
  std::vector<const Executor*> draining_shards_;  // Each once for every waiter.
  double virtual_time_ = 0;                       // Of the last admitted request.
  TimePoint timer_deadline_;
  std::array<DiskStatistics::ClassTotals, scheduling_class_count> class_totals_;
};

}  // namespace tabletdb
