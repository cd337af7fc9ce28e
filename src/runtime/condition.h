// Condition is the one primitive that suspends a task until something happens on its own shard.
//
// Cancellation is std::stop_token: it is sticky, and it wakes queued waiters. A stop_source is used only
// on the shard of the tasks that it stops.
#pragma once

#include <optional>
#include <stop_token>

#include <boost/intrusive/list.hpp>

#include "base/result.h"
#include "runtime/task.h"

namespace tabletdb {

enum class WaitStatus : std::uint8_t { ready, cancelled, timed_out };

class Condition {
  using Hook = boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

 public:
  class [[nodiscard]] Waiter : public Hook {
   public:
    Waiter(Condition& condition, std::stop_token stop, TimePoint deadline)
        : condition_(condition), stop_(std::move(stop)), deadline_(deadline) {}

    [[nodiscard]] bool await_ready() const { return stop_.stop_requested(); }
    template <typename Promise>
    void await_suspend(std::coroutine_handle<Promise> coroutine) {
      enqueue(Continuation(coroutine));
    }
    WaitStatus await_resume() { return status_; }

   private:
    friend Condition;
    struct Canceller {
      Waiter* waiter;
      void operator()() const { waiter->wake(WaitStatus::cancelled); }
    };

    void enqueue(Continuation continuation);
    void wake(WaitStatus status);

    Condition& condition_;
    std::stop_token stop_;
    TimePoint deadline_;
    Continuation continuation_;
    std::optional<TimerId> timer_;
    std::optional<std::stop_callback<Canceller>> stop_callback_;
    WaitStatus status_ = WaitStatus::cancelled;
  };

  // Waits for the next notification. Notifications are not remembered.
  Waiter wait(std::stop_token stop = {}, TimePoint deadline = no_deadline) {
    return {*this, std::move(stop), deadline};
  }

  // Returns `ready` only in a step in which `is_satisfied()` is true.
  template <typename Predicate>
  Task<WaitStatus> wait_until(Predicate is_satisfied, std::stop_token stop = {},
                              TimePoint deadline = no_deadline) {
    while (!is_satisfied()) {
      if (const WaitStatus status = co_await wait(stop, deadline); status != WaitStatus::ready) {
        co_return status;
      }
    }
    co_return WaitStatus::ready;
  }

  // Waiters resume later, never inside these calls.
  void notify_one();
  void notify_all();

 private:
  boost::intrusive::list<Waiter, boost::intrusive::constant_time_size<false>> waiters_;
};

// Return false if `stop` was requested.
Task<bool> sleep_until(TimePoint deadline, std::stop_token stop = {});
Task<bool> sleep_for(Duration duration, std::stop_token stop = {});

// Returns ErrorCode::cancelled if `stop` was requested.
[[nodiscard]] Result<> check_stop(const std::stop_token& stop);

}  // namespace tabletdb
