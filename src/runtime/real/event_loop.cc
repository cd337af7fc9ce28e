#include "runtime/real/event_loop.h"

#include <thread>

#include <sys/eventfd.h>

#include "runtime/allocation_cache.h"
#include "runtime/system_error.h"

namespace tabletdb::real {

namespace {

// Sends and log writes are submitted between slices, so a busy shard makes fewer system calls with a long
// one.
constexpr Duration foreground_slice = 1ms;
constexpr Duration background_slice = 250us;
// A request waits for the loop several times, so a background class is preempted after this much of its slice
// if an event is pending.
constexpr Duration min_background_slice = 25us;
constexpr Duration idle_poll_duration = 300us;

}  // namespace

Result<> EventLoop::open() {
  RETURN_IF_ERROR(ring_.open());
  wake_up_event_ = FileDescriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!wake_up_event_.is_open()) {
    return make_system_error(ErrorCode::io, errno, "create", "an eventfd");
  }
  ring_.watch_event_descriptor(wake_up_event_.get_number());
  run_queue_clock_.open();
  update_time();
  return {};
}

void EventLoop::run(LoopMode mode) {
  const auto allocation_cache = std::make_unique<AllocationCache>();
  std::optional<Priority> foreground_priority;  // Set if the last iteration ran a foreground slice.
  while (!is_stop_requested_ || run_queues_.has_tasks()) {
    if (mode == LoopMode::polling && !run_queues_.has_tasks()) {
      poll_for_events();
    }
    TimePoint start_time = get_time();
    if (!run_queues_.has_tasks() && posted_callbacks_.begin_sleep()) {
      wait_for_events();
      posted_callbacks_.end_sleep();
      start_time = wake_up_time_ = update_time();
    } else {
      ring_.poll();
      if (const Duration poll_time = update_time() - start_time; foreground_priority) {
        run_queues_.charge_submission_time(poll_time, *foreground_priority);
      }
    }
    foreground_priority.reset();
    posted_callbacks_.run_callbacks();
    run_expired_timers();
    if (run_queues_.has_tasks()) {
      run_time_slice();
      if (const Priority priority = std::exchange(running_priority_, Priority::normal);
          running_class_ == SchedulingClass::foreground) {
        foreground_priority = priority;
      }
    } else {
      update_time();
    }
    stalls_.record_iteration(start_time, get_time());
    running_time_ += get_time() - start_time;
    if (mode == LoopMode::yielding && run_queues_.has_tasks()) {
      std::this_thread::yield();
    }
  }
  posted_callbacks_.wait_for_wake_ups();
}

WallTime EventLoop::get_wall_time() const {
  return std::chrono::floor<WallTime::duration>(std::chrono::system_clock::now());
}

void EventLoop::schedule(std::coroutine_handle<> coroutine, SchedulingClass scheduling_class) {
  push_task(coroutine, scheduling_class, Priority::normal);
}

void EventLoop::schedule_with_low_priority(std::coroutine_handle<> coroutine) {
  push_task(coroutine, SchedulingClass::foreground, Priority::low);
}

void EventLoop::push_task(std::coroutine_handle<> coroutine, SchedulingClass scheduling_class,
                          Priority priority) {
  if (!run_queues_.has_tasks(scheduling_class)) {
    backlog_start_times_[std::to_underlying(scheduling_class)] = get_time();
  }
  run_queues_.push_task(coroutine, scheduling_class, priority);
}

// A preemption within an iteration counts in both times, so the idle time is never overestimated.
CoreUsage EventLoop::read_core_usage() const { return {running_time_, run_queue_clock_.read_waiting_time()}; }

// A task that ends a sleep is scheduled with the time from before the sleep.
TimePoint EventLoop::get_ready_time() const {
  return std::max(backlog_start_times_[std::to_underlying(running_class_)], wake_up_time_);
}

void EventLoop::post(Callback callback) {
  posted_callbacks_.push(std::move(callback), [this] { eventfd_write(wake_up_event_.get_number(), 1); });
}

TimerId EventLoop::add_timer(TimePoint deadline, Callback callback) {
  const TimerId timer{deadline, next_timer_sequence_++};
  // Most timers are timeouts of one duration, so they arrive in order.
  timers_.emplace_hint(timers_.end(), timer, std::move(callback));
  return timer;
}

bool EventLoop::should_yield() {
  const TimePoint now = update_time();
  const Duration elapsed = now - slice_start_time_;
  if (running_priority_ == Priority::low) {
    return elapsed >= low_priority_slice;
  }
  if (running_class_ == SchedulingClass::foreground) {
    return elapsed >= foreground_slice;
  }
  return elapsed >= background_slice || (elapsed >= min_background_slice && has_pending_events(now));
}

TimePoint EventLoop::update_time() {
  const TimePoint now = std::chrono::steady_clock::now();
  time_.store(now, std::memory_order_relaxed);
  return now;
}

void EventLoop::poll_for_events() {
  ring_.poll();
  const TimePoint end_time = update_time() + idle_poll_duration;
  while (!run_queues_.has_tasks() && !has_pending_events(update_time()) && get_time() < end_time) {
    std::this_thread::yield();  // The kernel worker that syncs the log may need this core.
  }
}

void EventLoop::wait_for_events() {
  if (timers_.empty()) {
    ring_.wait(std::nullopt);
  } else {
    const TimePoint now = get_time();
    ring_.wait(std::clamp(timers_.begin()->first.deadline, now, now + 1h) - now);
  }
}

void EventLoop::run_expired_timers() {
  // A timer that a callback adds waits for the next iteration, even if it has expired.
  const std::uint64_t end_sequence = next_timer_sequence_;
  const TimePoint previous_time = std::exchange(timer_check_time_, get_time());
  while (!timers_.empty() && timers_.begin()->first.deadline <= get_time() &&
         timers_.begin()->first.sequence < end_sequence) {
    // A timer can be added with a deadline that has long passed.
    run_queues_.record_timer(get_time() - std::max(timers_.begin()->first.deadline, previous_time));
    timers_.extract(timers_.begin()).mapped()();
  }
}

void EventLoop::run_time_slice() {
  running_class_ = run_queues_.choose_class();
  running_priority_ = run_queues_.choose_priority(running_class_);
  slice_start_time_ = update_time();
  while (const std::coroutine_handle<> coroutine = run_queues_.pop_task(running_class_, running_priority_)) {
    coroutine.resume();
    if (should_yield()) {
      break;
    }
  }
  run_queues_.charge_time(running_class_, get_time() - slice_start_time_, running_priority_);
}

bool EventLoop::has_pending_events(TimePoint now) const {
  return run_queues_.has_tasks(SchedulingClass::foreground) || !posted_callbacks_.is_empty() ||
         ring_.has_completions() || (!timers_.empty() && timers_.begin()->first.deadline <= now);
}

}  // namespace tabletdb::real
