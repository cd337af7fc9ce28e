#include "runtime/semaphore.h"

#include <algorithm>

namespace tabletdb {

std::optional<Semaphore::Permit> Semaphore::try_acquire(std::size_t unit_count) {
  unit_count = std::min(unit_count, capacity_);
  if (!waiters_.empty() || unit_count > available_) {
    return std::nullopt;
  }
  available_ -= unit_count;
  return Permit(this, Release{unit_count});
}

Task<Result<Semaphore::Permit>> Semaphore::acquire(std::size_t unit_count, std::stop_token stop,
                                                   TimePoint deadline) {
  CO_RETURN_IF_ERROR(check_stop(stop));
  if (auto permit = try_acquire(unit_count)) {
    co_return *std::move(permit);
  }
  unit_count = std::min(unit_count, capacity_);
  const auto waiter = waiters_.emplace(waiters_.end());
  const WaitStatus status = co_await waiter->wait_until(
      [&] { return waiter == waiters_.begin() && unit_count <= available_; }, stop, deadline);
  waiters_.erase(waiter);
  wake_first_waiter();
  CO_RETURN_IF_ERROR(check_stop(stop));
  if (status == WaitStatus::timed_out) {
    co_return make_error(ErrorCode::timeout, "timed out waiting for {} of {} units", unit_count, capacity_);
  }
  available_ -= unit_count;
  co_return Permit(this, Release{unit_count});
}

void Semaphore::release(std::size_t unit_count) {
  available_ += unit_count;
  wake_first_waiter();
}

void Semaphore::wake_first_waiter() {
  if (!waiters_.empty()) {
    waiters_.front().notify_one();
  }
}

}  // namespace tabletdb
