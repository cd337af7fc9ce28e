#include "runtime/real/run_queues.h"

#include <algorithm>
#include <utility>

namespace tabletdb::real {

void RunQueues::push_task(std::coroutine_handle<> coroutine, SchedulingClass scheduling_class) {
  queues_[std::to_underlying(scheduling_class)].tasks.push_back(coroutine);
}

std::coroutine_handle<> RunQueues::pop_task(SchedulingClass scheduling_class) {
  auto& tasks = queues_[std::to_underlying(scheduling_class)].tasks;
  if (tasks.empty()) {
    return nullptr;
  }
  const std::coroutine_handle<> coroutine = tasks.front();
  tasks.pop_front();
  return coroutine;
}

bool RunQueues::has_tasks() const {
  return std::ranges::any_of(queues_, [](const Queue& queue) { return !queue.tasks.empty(); });
}

bool RunQueues::has_tasks(SchedulingClass scheduling_class) const {
  return !queues_[std::to_underlying(scheduling_class)].tasks.empty();
}

SchedulingClass RunQueues::choose_class() {
  const auto chosen = std::ranges::min_element(
      queues_, {}, [](const Queue& queue) { return queue.tasks.empty() ? UINT64_MAX : queue.virtual_time; });
  const std::uint64_t origin = chosen->virtual_time;
  for (Queue& queue : queues_) {
    queue.virtual_time -= std::min(queue.virtual_time, origin);
  }
  return static_cast<SchedulingClass>(chosen - queues_.begin());
}

void RunQueues::charge_time(SchedulingClass scheduling_class, Duration cpu_time) {
  // A longer slice means that the thread was descheduled or paused, for which the class is not responsible.
  constexpr Duration max_charged_time = 5ms;
  constexpr Duration max_foreground_burst = 5ms;
  constexpr int backlogged_catch_up_cost = 5;
  cpu_time = std::min(cpu_time, max_charged_time);
  const std::size_t index = std::to_underlying(scheduling_class);
  usage_.busy_times[index] += cpu_time;
  if (scheduling_class == SchedulingClass::foreground) {
    foreground_backlog_time_ = has_tasks(scheduling_class) ? foreground_backlog_time_ + cpu_time : Duration();
  } else if (scheduling_class == SchedulingClass::catch_up &&
             foreground_backlog_time_ > max_foreground_burst) {
    cpu_time *= backlogged_catch_up_cost;
  }
  queues_[index].virtual_time += cpu_time.count() / scheduling_weights[index];
}

void RunQueues::record_timer(Duration lateness) {
  usage_.total_delay += lateness + foreground_backlog_time_;
  ++usage_.delay_sample_count;
}

}  // namespace tabletdb::real
