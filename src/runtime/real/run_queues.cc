#include "runtime/real/run_queues.h"

#include <algorithm>
#include <utility>

namespace tabletdb::real {

namespace {

// A longer slice means that the thread was descheduled or paused, for which the class is not responsible.
constexpr Duration max_charged_time = 5ms;

}  // namespace

void RunQueues::push_task(std::coroutine_handle<> coroutine, SchedulingClass scheduling_class,
                          Priority priority) {
  (priority == Priority::low ? low_priority_tasks_ : queues_[std::to_underlying(scheduling_class)].tasks)
      .push_back(coroutine);
}

std::coroutine_handle<> RunQueues::pop_task(SchedulingClass scheduling_class, Priority priority) {
  auto& tasks =
      priority == Priority::low ? low_priority_tasks_ : queues_[std::to_underlying(scheduling_class)].tasks;
  if (tasks.empty()) {
    return nullptr;
  }
  const std::coroutine_handle<> coroutine = tasks.front();
  tasks.pop_front();
  return coroutine;
}

bool RunQueues::has_tasks() const {
  return !low_priority_tasks_.empty() ||
         std::ranges::any_of(queues_, [](const Queue& queue) { return !queue.tasks.empty(); });
}

bool RunQueues::has_tasks(SchedulingClass scheduling_class) const {
  return !queues_[std::to_underlying(scheduling_class)].tasks.empty() ||
         (scheduling_class == SchedulingClass::foreground && !low_priority_tasks_.empty());
}

SchedulingClass RunQueues::choose_class() {
  const auto chosen = std::ranges::min_element(queues_, {}, [this](const Queue& queue) {
    return has_tasks(static_cast<SchedulingClass>(&queue - queues_.data())) ? queue.virtual_time : UINT64_MAX;
  });
  const std::uint64_t origin = chosen->virtual_time;
  for (Queue& queue : queues_) {
    queue.virtual_time -= std::min(queue.virtual_time, origin);
  }
  return static_cast<SchedulingClass>(chosen - queues_.begin());
}

Priority RunQueues::choose_priority(SchedulingClass scheduling_class) const {
  const bool is_low = scheduling_class == SchedulingClass::foreground && !low_priority_tasks_.empty() &&
                      (queues_[std::to_underlying(scheduling_class)].tasks.empty() ||
                       low_priority_credit_ >= low_priority_slice);
  return is_low ? Priority::low : Priority::normal;
}

void RunQueues::charge_time(SchedulingClass scheduling_class, Duration cpu_time, Priority priority) {
  constexpr Duration max_foreground_burst = 5ms;
  constexpr int backlogged_catch_up_cost = 5;
  cpu_time = std::min(cpu_time, max_charged_time);
  const std::size_t index = std::to_underlying(scheduling_class);
  usage_.busy_times[index] += cpu_time;
  if (scheduling_class == SchedulingClass::foreground) {
    foreground_backlog_time_ = has_tasks(scheduling_class) ? foreground_backlog_time_ + cpu_time : Duration();
    update_low_priority_credit(cpu_time, priority);
  } else if (scheduling_class == SchedulingClass::catch_up &&
             foreground_backlog_time_ > max_foreground_burst) {
    cpu_time *= backlogged_catch_up_cost;
  }
  queues_[index].virtual_time += cpu_time.count() / scheduling_weights[index];
}

void RunQueues::update_low_priority_credit(Duration cpu_time, Priority priority) {
  constexpr int normal_priority_weight = 4;
  Duration& credit = low_priority_credit_;
  if (priority == Priority::low) {
    credit -= std::clamp(credit, Duration(), cpu_time);
  } else {
    credit += cpu_time / normal_priority_weight;
    if (queues_[std::to_underlying(SchedulingClass::foreground)].tasks.empty()) {
      credit = std::max(credit, std::min(credit + low_priority_slice, low_priority_slice));
    }
  }
  if (low_priority_tasks_.empty()) {
    credit = std::min(credit, Duration());
  }
}

void RunQueues::charge_submission_time(Duration cpu_time, Priority priority) {
  constexpr Duration max_low_priority_debt = 2ms;
  usage_.busy_times[std::to_underlying(SchedulingClass::foreground)] += std::min(cpu_time, max_charged_time);
  if (priority == Priority::low) {
    low_priority_credit_ = std::max(low_priority_credit_ - cpu_time, -max_low_priority_debt);
  }
}

void RunQueues::record_timer(Duration lateness) {
  usage_.total_delay += lateness + foreground_backlog_time_;
  ++usage_.delay_sample_count;
}

}  // namespace tabletdb::real
