// A helper thread for the blocking system calls that io_uring lacks. Its queue is bounded by the number of
// suspended callers and of open files.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "runtime/task.h"

namespace tabletdb::real {

class BlockingThread {
 public:
  // The destructor waits for the queued jobs.
  BlockingThread();

  // Thread-safe. Jobs run, and are destroyed, on the helper thread in FIFO order.
  void submit(Executor::Callback job);

  // Returns `function()`, and resumes the caller on its own shard.
  template <typename Function>
  Task<std::invoke_result_t<Function&>> run(Function function) {
    std::optional<std::invoke_result_t<Function&>> result;
    co_await JobAwaiter{{}, *this, [&] { result.emplace(function()); }};
    co_return *std::move(result);
  }

 private:
  struct JobAwaiter : std::suspend_always {
    BlockingThread& thread;
    Executor::Callback job;

    template <typename Promise>
    void await_suspend(std::coroutine_handle<Promise> coroutine) {
      thread.submit([this, caller = Continuation(coroutine)] {
        job();
        caller.post();
      });
    }
  };

  void run_jobs(const std::stop_token& stop);

  std::mutex mutex_;
  std::condition_variable_any job_added_;
  std::deque<Executor::Callback> jobs_;
  std::jthread thread_;
};

}  // namespace tabletdb::real
