// Threads for system calls that may never return. Nothing joins them; they start on demand and end when idle.
// The queue is bounded by the number of suspended callers and of open files.
#pragma once

#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>

#include "runtime/condition.h"

namespace tabletdb::real {

class DetachedThreadPool : public std::enable_shared_from_this<DetachedThreadPool> {
 public:
  // Thread-safe. `function` runs, and is destroyed, on one of the threads.
  void submit_call(Executor::Callback function);
  // The same, and waits for its end. After `stop` it abandons a call that is slow, and fails with
  // `cancelled`. An abandoned call may still be running, but does not start later.
  // REQUIRES: `function` owns all that it uses.
  Task<Result<>> run_call(Executor::Callback function, std::stop_token stop);

 private:
  struct Call {
    Executor::Callback function;
    Executor* caller = nullptr;  // Null if nobody waits. Guarded by `mutex_`.
    bool has_ended = false;      // These two belong to the caller's shard.
    Condition ended;
  };

  // Returns false if the pool has no thread and cannot start one; the call then stays queued.
  bool enqueue_call(std::shared_ptr<Call> call);
  void abandon_call(const std::shared_ptr<Call>& call);
  void run_queued_calls();

  std::mutex mutex_;
  std::condition_variable call_added_;
  std::deque<std::shared_ptr<Call>> calls_;
  std::size_t thread_count_ = 0;
  std::size_t running_call_count_ = 0;
};

}  // namespace tabletdb::real
