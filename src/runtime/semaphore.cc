#include "runtime/semaphore.h"

#include <algorithm>

namespace tabletdb {

namespace {

// A waiter takes its units when it runs. If it woke only its successor, one waiter would proceed in each pass
// through the run queue, and on a busy shard the others would accumulate for ever. Waking this many lets the
// number in each pass grow geometrically, and bounds the wake-ups that find no unit.
constexpr int max_wake_count = 4;

}  // namespace

std::optional<Semaphore::Permit> Semaphore::try_acquire(std::size_t unit_count,
                                                        std::source_location location) {
  unit_count = std::min(unit_count, capacity_);
  if (!waiters_.empty() || unit_count > available_) {
    return std::nullopt;
  }
  return create_permit(unit_count, location);
}

Task<Result<Semaphore::Permit>> Semaphore::acquire(std::size_t unit_count, std::stop_token stop,
                                                   TimePoint deadline, std::source_location location) {
  CO_RETURN_IF_ERROR(check_stop(stop));
  if (auto permit = try_acquire(unit_count, location)) {
    co_return *std::move(permit);
  }
  unit_count = std::min(unit_count, capacity_);
  const auto waiter = waiters_.emplace(waiters_.end());
  if (first_suspended_waiter_ == waiters_.end()) {
    first_suspended_waiter_ = waiter;
  }
  WaitStatus status = co_await waiter->wait(stop, deadline);
  while (status == WaitStatus::ready && (waiter != waiters_.begin() || unit_count > available_)) {
    first_suspended_waiter_ = waiters_.begin();
    status = co_await waiter->wait(stop, deadline);
  }
  if (first_suspended_waiter_ == waiter) {
    ++first_suspended_waiter_;
  }
  const bool was_first = waiter == waiters_.begin();
  waiters_.erase(waiter);
  Permit permit = status == WaitStatus::ready ? create_permit(unit_count, location) : nullptr;
  if (was_first) {
    wake_waiters();
  }
  CO_RETURN_IF_ERROR(check_stop(stop));
  if (!permit) {
    co_return make_error(ErrorCode::timeout, "timed out waiting for {} of {} units", unit_count, capacity_);
  }
  co_return permit;
}

Semaphore::Permit Semaphore::create_permit(std::size_t unit_count, const std::source_location& location) {
  available_ -= unit_count;
  TaskObserver* observer = TaskObserver::current;
  return {this, Release{unit_count, observer != nullptr ? observer->record_acquisition(location) : 0}};
}

void Semaphore::release(std::size_t unit_count, std::uint64_t observed_id) {
  if (observed_id != 0 && TaskObserver::current != nullptr) {
    TaskObserver::current->record_release(observed_id);
  }
  available_ += unit_count;
  wake_waiters();
}

void Semaphore::wake_waiters() {
  if (!waiters_.empty()) {
    waiters_.front().notify_one();
  }
  for (int count = 0; count < max_wake_count && available_ > 0 && first_suspended_waiter_ != waiters_.end();
       ++count) {
    (first_suspended_waiter_++)->notify_one();
  }
}

}  // namespace tabletdb
