#include "runtime/retry.h"

#include <algorithm>

namespace tabletdb {

namespace {

bool is_interruption(ErrorCode code) { return code == ErrorCode::timeout || code == ErrorCode::cancelled; }

}  // namespace

Duration RetryPolicy::get_mean_delay(std::size_t earlier_failure_count) const {
  Duration delay = min_delay;
  for (; earlier_failure_count > 0 && delay < max_delay; --earlier_failure_count) {
    delay *= 2;
  }
  return std::min(delay, max_delay);
}

Duration RetryPolicy::draw_delay(std::size_t earlier_failure_count, Random& random) const {
  const Duration mean = get_mean_delay(earlier_failure_count);
  return (mean / 2) + Duration(random() % mean.count());
}

void AttemptErrors::add_error(Error error) {
  if (!is_interruption(last_error_.code) || (earlier_cause_.empty() && last_error_.code != error.code)) {
    earlier_cause_ = std::move(last_error_.message);
  }
  error.set_may_be_applied(error.may_be_applied() || last_error_.may_be_applied());
  last_error_ = std::move(error);
}

Error AttemptErrors::combine_errors() const {
  Error error = last_error_;
  if (is_interruption(error.code) && !earlier_cause_.empty()) {
    error.message += "; an earlier attempt failed: " + earlier_cause_;
  }
  return error;
}

Task<bool> Retry::wait() {
  const TaskContext context = co_await get_task_context();
  const TimePoint now = context.executor->get_time();
  if (now >= deadline_ || failure_count_ + 1 >= policy_.max_attempt_count) {
    co_return false;
  }
  co_return co_await sleep_until(std::min(now + take_delay(), deadline_), stop_);
}

}  // namespace tabletdb
