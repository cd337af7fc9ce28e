// The runnable tasks of one shard, and weighted fair sharing between their scheduling classes.
//
// Each class accumulates virtual time: its CPU time divided by its weight. The runnable class with the least
// runs next. A class earns no credit while it is idle.
//
// A shard whose requests queue up is skipped by coordinators, and must then catch up itself. So catch-up
// gives up most of its share while the foreground queue does not drain.
//
// The foreground class has a second queue for Priority::low. That runs when the first one is empty, or when
// it has earned a time slice. It earns a fifth of the time, and a slice whenever the first queue drains:
// events accumulate meanwhile, and a client that keeps up would otherwise fill the core with batches of one
// request. Single thread.
#pragma once

#include <array>
#include <deque>

#include "runtime/executor.h"

namespace tabletdb::real {

// Indexed by SchedulingClass. Flushes free memory and log space, on which foreground writes wait.
inline constexpr std::array<std::uint64_t, scheduling_class_count> scheduling_weights{20, 10, 5, 4, 2, 5, 2};
// Delays the other requests at each of their steps. A shorter one makes their batches smaller.
inline constexpr Duration low_priority_slice = std::chrono::microseconds(250);

class RunQueues {
 public:
  // REQUIRES, here and below: only the foreground class has Priority::low.
  void push_task(std::coroutine_handle<> coroutine, SchedulingClass scheduling_class,
                 Priority priority = Priority::normal);
  // Returns a null handle if the class has no runnable task.
  [[nodiscard]] std::coroutine_handle<> pop_task(SchedulingClass scheduling_class,
                                                 Priority priority = Priority::normal);
  [[nodiscard]] bool has_tasks() const;
  [[nodiscard]] bool has_tasks(SchedulingClass scheduling_class) const;

  // REQUIRES: has_tasks().
  [[nodiscard]] SchedulingClass choose_class();
  [[nodiscard]] Priority choose_priority(SchedulingClass scheduling_class) const;
  void charge_time(SchedulingClass scheduling_class, Duration cpu_time, Priority priority = Priority::normal);
  // For the system call after a foreground slice, in which the kernel does the I/O that the slice has
  // requested.
  void charge_submission_time(Duration cpu_time, Priority priority);
  // Samples the delay of a foreground task that a timer wakes, which has fired `lateness` after its deadline.
  void record_timer(Duration lateness);
  [[nodiscard]] const CpuUsage& get_usage() const { return usage_; }

 private:
  struct Queue {
    std::deque<std::coroutine_handle<>> tasks;
    // Relative to the class that was chosen last, so it is never negative and cannot overflow.
    std::uint64_t virtual_time = 0;
  };

  void update_low_priority_credit(Duration cpu_time, Priority priority);

  std::array<Queue, scheduling_class_count> queues_;
  std::deque<std::coroutine_handle<>> low_priority_tasks_;
  Duration low_priority_credit_{};
  Duration foreground_backlog_time_{};  // Foreground CPU time since that queue was last empty.
  CpuUsage usage_;
};

}  // namespace tabletdb::real
