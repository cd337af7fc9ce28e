// The event loop of one shard, as seen by the code that runs on it.
// Only post() may be called from another thread.
#pragma once

#include <array>
#include <compare>
#include <coroutine>
#include <cstdint>
#include <functional>

#include "base/format_version.h"
#include "runtime/clock.h"

namespace tabletdb {

// When the core is saturated, each class that has runnable tasks gets a weighted share of it.
enum class SchedulingClass : std::uint8_t {
  foreground,
  flush,
  streaming,
  compaction,
  backup,
  catch_up,
  scan
};
inline constexpr std::size_t scheduling_class_count = 7;

constexpr FormatVersion get_first_format_version(SchedulingClass scheduling_class) {
  return scheduling_class == SchedulingClass::scan ? 4 : 1;
}

// Within the foreground class. Low is for the requests of a client that is above its share of a saturated
// shard. They run after the other tasks, but get at least a fifth of the class's time.
enum class Priority : std::uint8_t { normal, low };
inline constexpr std::size_t priority_count = 2;

// Totals since the start of an executor.
struct CpuUsage {
  std::array<Duration, scheduling_class_count> busy_times{};  // Indexed by SchedulingClass.
  // Samples of the time for which a foreground task waits for the core, in the kernel and in its run queue.
  Duration total_delay{};
  std::int64_t delay_sample_count = 0;
};

// How an executor has spent its time since its start. It was idle for the rest.
struct CoreUsage {
  Duration running_time{};  // Includes the time that a hypervisor has taken meanwhile.
  Duration waiting_time{};  // Runnable, while other threads had the core.
};

struct TimerId {
  TimePoint deadline;
  std::uint64_t sequence = 0;

  friend auto operator<=>(const TimerId&, const TimerId&) = default;
};

class Executor : public Clock {
 public:
  using Callback = std::move_only_function<void()>;

  // Resumes `coroutine` later, never inside this call. The order within one class and priority is FIFO.
  virtual void schedule(std::coroutine_handle<> coroutine, SchedulingClass scheduling_class) = 0;
  // The same for the foreground class with Priority::low.
  virtual void schedule_with_low_priority(std::coroutine_handle<> coroutine) = 0;
  // That with which the running task was scheduled.
  [[nodiscard]] virtual Priority get_running_priority() const = 0;
  // Thread-safe. Callbacks from one thread run in the order in which they were posted.
  virtual void post(Callback callback) = 0;
  virtual TimerId add_timer(TimePoint deadline, Callback callback) = 0;
  // Does nothing if the timer has fired.
  virtual void cancel_timer(TimerId timer) = 0;
  // True when the running task has used up its time slice.
  [[nodiscard]] virtual bool should_yield() = 0;
  [[nodiscard]] virtual const CpuUsage& get_cpu_usage() const = 0;
  // Makes a system call.
  [[nodiscard]] virtual CoreUsage read_core_usage() const = 0;
  // No later than the time at which the running task became runnable. A latency that ends here leaves out the
  // wait in the run queue.
  [[nodiscard]] virtual TimePoint get_ready_time() const { return get_time(); }
};

}  // namespace tabletdb
