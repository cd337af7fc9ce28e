// The Executor of a real shard. Each iteration submits and completes I/O, runs posted callbacks and expired
// timers, and then gives one scheduling class a time slice. With nothing runnable it sleeps in the kernel.
#pragma once

#include <atomic>
#include <map>

#include "runtime/real/file_descriptor.h"
#include "runtime/real/io_ring.h"
#include "runtime/real/post_queue.h"
#include "runtime/real/process_usage.h"
#include "runtime/real/run_queues.h"
#include "runtime/real/stall_recorder.h"

namespace tabletdb::real {

enum class LoopMode : std::uint8_t {
  normal,
  polling,   // Polls for events before it sleeps.
  yielding,  // Offers its core to other threads after each time slice.
};

class EventLoop final : public Executor {
 public:
  // These three are called on the loop's thread.
  Result<> open();
  void run(LoopMode mode);
  // Makes run() return once no task is runnable.
  void request_stop() { is_stop_requested_ = true; }

  [[nodiscard]] IoRing& get_ring() { return ring_; }
  // Thread-safe.
  [[nodiscard]] StallStatistics get_stalls() const { return stalls_.get_statistics(); }

  // Cached: updated before each task resumes, and by should_yield().
  [[nodiscard]] TimePoint get_time() const override { return time_.load(std::memory_order_relaxed); }
  [[nodiscard]] WallTime get_wall_time() const override;
  void schedule(std::coroutine_handle<> coroutine, SchedulingClass scheduling_class) override;
  void schedule_with_low_priority(std::coroutine_handle<> coroutine) override;
  [[nodiscard]] Priority get_running_priority() const override { return running_priority_; }
  void post(Callback callback) override;
  TimerId add_timer(TimePoint deadline, Callback callback) override;
  void cancel_timer(TimerId timer) override { timers_.erase(timer); }
  [[nodiscard]] bool should_yield() override;
  [[nodiscard]] const CpuUsage& get_cpu_usage() const override { return run_queues_.get_usage(); }
  [[nodiscard]] CoreUsage read_core_usage() const override;
  [[nodiscard]] TimePoint get_ready_time() const override;

 private:
  TimePoint update_time();
  void push_task(std::coroutine_handle<> coroutine, SchedulingClass scheduling_class, Priority priority);
  void poll_for_events();
  void wait_for_events();
  void run_expired_timers();
  void run_time_slice();
  [[nodiscard]] bool has_pending_events(TimePoint now) const;

  IoRing ring_;
  RunQueues run_queues_;
  std::map<TimerId, Callback> timers_;
  std::uint64_t next_timer_sequence_ = 1;
  std::atomic<TimePoint> time_;
  TimePoint wake_up_time_;
  std::array<TimePoint, scheduling_class_count> backlog_start_times_;  // When each run queue was last empty.
  TimePoint timer_check_time_;
  TimePoint slice_start_time_;
  SchedulingClass running_class_ = SchedulingClass::foreground;
  Priority running_priority_ = Priority::normal;
  bool is_stop_requested_ = false;
  PostQueue posted_callbacks_;
  FileDescriptor wake_up_event_;
  StallRecorder stalls_;
  Duration running_time_{};
  RunQueueClock run_queue_clock_;
};

}  // namespace tabletdb::real
