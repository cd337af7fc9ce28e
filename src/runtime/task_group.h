// Structured concurrency on one shard: every background task has an owner that can stop it and wait for it.
#pragma once

#include <algorithm>
#include <concepts>
#include <vector>

#include "runtime/gate.h"

namespace tabletdb {

// REQUIRES: close() or join() has completed before destruction, if a task was spawned.
class TaskGroup {
 public:
  explicit TaskGroup(Executor& executor, SchedulingClass scheduling_class = SchedulingClass::foreground)
      : context_{&executor, scheduling_class} {}
  explicit TaskGroup(TaskContext context) : context_(context) {}

  // Starts `task` in a later step. Returns false, and drops the task unstarted, once close() has begun.
  bool spawn(Task<> task) { return spawn_in_context(std::move(task), context_); }
  bool spawn(Task<> task, SchedulingClass scheduling_class) {
    return spawn_in_context(std::move(task), {context_.executor, scheduling_class});
  }
  bool spawn(Task<> task, Priority priority) {
    return spawn_in_context(std::move(task), {context_.executor, context_.scheduling_class, priority});
  }
  // The same for a coroutine lambda, which is kept alive until its task ends.
  template <std::invocable Function>
  bool spawn(Function function) {
    return spawn(invoke_function(std::move(function)));
  }

  [[nodiscard]] std::stop_token get_stop_token() const { return stop_source_.get_token(); }
  [[nodiscard]] std::size_t get_task_count() const { return gate_.get_holder_count(); }

  // Refuses new tasks and requests a stop, without waiting.
  void begin_close() {
    gate_.begin_close();
    stop_source_.request_stop();
  }
  Task<> close() {
    begin_close();
    co_await join();
  }
  // Waits until no task is running, without stopping any.
  Task<> join() { return gate_.wait_until_drained(); }

 private:
  bool spawn_in_context(Task<> task, TaskContext context) {
    auto holder = gate_.try_enter();
    if (!holder) {
      return false;
    }
    run_task(std::move(task), *std::move(holder)).schedule(context);
    return true;
  }
  static detail::DetachedTask run_task(Task<> task, Gate::Holder /*holder*/) {
    // The task's frame is destroyed before the holder, whatever the order in which parameters are.
    Task<> owned_task = std::move(task);
    co_await owned_task;
  }
  template <typename Function>
  static Task<> invoke_function(Function function) {
    co_await function();
  }

  TaskContext context_;
  Gate gate_;
  std::stop_source stop_source_;
};

// Awaits `function(element)`, a Task<Result<>>, for each element with at most `concurrency` (0 means 1)
// in flight.
// After an error it starts no more, waits for those in flight, and returns the first error.
template <typename Range, typename Function>
Task<Result<>> for_each_concurrently(Range&& elements, std::size_t concurrency, Function function) {
  Result<> outcome;
  auto next = std::ranges::begin(elements);
  TaskGroup workers(co_await get_task_context());
  for (std::size_t count = std::min<std::size_t>(std::max(concurrency, 1UZ), std::ranges::size(elements));
       count > 0; --count) {
    workers.spawn([&]() -> Task<> {
      while (outcome && next != std::ranges::end(elements)) {
        auto&& element = *next;
        ++next;
        if (Result<> result = co_await function(element); !result && outcome) {
          outcome = std::move(result);
        }
      }
    });
  }
  co_await workers.join();
  co_return outcome;
}

template <typename T>
Task<T> run_in_class(SchedulingClass scheduling_class, Task<T> task) {
  std::optional<T> value;
  TaskGroup worker(co_await get_task_context());
  const auto run_task = [&]() -> Task<> { value.emplace(co_await task); };
  worker.spawn(run_task(), scheduling_class);
  co_await worker.join();
  co_return *std::move(value);
}

// Runs all tasks concurrently and returns their values in order.
template <typename T>
Task<std::vector<T>> wait_for_all(std::vector<Task<T>> tasks) {
  std::vector<std::optional<T>> results(tasks.size());
  TaskGroup workers(co_await get_task_context());
  for (std::size_t index = 0; index < tasks.size(); ++index) {
    workers.spawn(
        [&result = results[index], &task = tasks[index]]() -> Task<> { result.emplace(co_await task); });
  }
  co_await workers.join();
  std::vector<T> values;
  values.reserve(results.size());
  for (auto& result : results) {
    values.push_back(*std::move(result));
  }
  co_return values;
}

}  // namespace tabletdb
