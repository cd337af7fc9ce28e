// Calls on another shard, or in another scheduling class.
#pragma once

#include <type_traits>

#include "runtime/task.h"

namespace tabletdb {

namespace detail {

template <typename Function>
class RemoteCall : public std::suspend_always {
 public:
  using Value = std::invoke_result_t<Function&>::Value;

  RemoteCall(TaskContext target, Function& function) : target_(target), function_(function) {}

  template <typename Promise>
  void await_suspend(std::coroutine_handle<Promise> coroutine) {
    caller_ = Continuation(coroutine);
    target_.executor->post([this] { spawn_detached(target_, run()); });
  }
  Value await_resume() { return result_.take_value(); }

 private:
  Task<> run() {
    co_await store_result(function_, result_);
    caller_.post();
  }

  TaskContext target_;
  Function& function_;
  Continuation caller_;
  TaskResult<Value> result_;
};

}  // namespace detail

// Runs the task that `function()` returns on `target`, and resumes the caller on its own shard. The caller
// is suspended meanwhile, so `function` may refer to its local variables.
template <typename Function>
auto run_on(Executor& target, Function function) -> std::invoke_result_t<Function&> {
  const TaskContext caller = co_await get_task_context();
  co_return co_await detail::RemoteCall<Function>({&target, caller.scheduling_class, caller.priority},
                                                  function);
}

// The same on the caller's shard, in `scheduling_class`.
template <typename Function>
auto run_in_class(SchedulingClass scheduling_class, Function function) -> std::invoke_result_t<Function&> {
  const TaskContext caller = co_await get_task_context();
  co_return co_await detail::RemoteCall<Function>({caller.executor, scheduling_class}, function);
}

}  // namespace tabletdb
