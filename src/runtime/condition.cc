#include "runtime/condition.h"

namespace tabletdb {

void Condition::Waiter::enqueue(Continuation continuation) {
  continuation_ = continuation;
  condition_.waiters_.push_back(*this);
  if (deadline_ != no_deadline) {
    timer_ = continuation_.get_executor().add_timer(deadline_, [this] { wake(WaitStatus::timed_out); });
  }
  if (stop_.stop_possible()) {
    stop_callback_.emplace(stop_, Canceller{this});
  }
}

void Condition::Waiter::wake(WaitStatus status) {
  if (!is_linked()) {
    return;
  }
  unlink();
  if (timer_ && status != WaitStatus::timed_out) {
    continuation_.get_executor().cancel_timer(*timer_);
  }
  status_ = status;
  continuation_.schedule();
}

void Condition::notify_one() {
  if (!waiters_.empty()) {
    waiters_.front().wake(WaitStatus::ready);
  }
}

void Condition::notify_all() {
  while (!waiters_.empty()) {
    notify_one();
  }
}

Task<bool> sleep_until(TimePoint deadline, std::stop_token stop) {
  Condition never_notified;
  co_await never_notified.wait(stop, deadline);
  co_return !stop.stop_requested();
}

Task<bool> sleep_for(Duration duration, std::stop_token stop) {
  const TaskContext context = co_await get_task_context();
  co_return co_await sleep_until(context.executor->get_deadline(duration), std::move(stop));
}

Result<> check_stop(const std::stop_token& stop) {
  if (stop.stop_requested()) {
    return make_error(ErrorCode::cancelled, "the operation was cancelled");
  }
  return {};
}

}  // namespace tabletdb
