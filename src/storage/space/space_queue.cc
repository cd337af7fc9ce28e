#include "storage/space/space_queue.h"

#include <algorithm>

#include "storage/space/space_limits.h"

namespace tabletdb::storage {

struct SpaceQueue::Waiter {
  std::optional<RevocableHolder> holder;  // Set if it waits for a revocation, and not for `bytes`.
  SpaceReservation space;
  std::uint64_t bytes = 0;
  bool is_granted = false;
  Executor* executor = nullptr;
  Condition resolved;  // Used only on `executor`.
};

Task<Result<SpaceReservation>> SpaceQueue::reserve(SpacePriority priority, std::uint64_t bytes,
                                                   std::stop_token stop, TimePoint deadline) {
  const auto waiter = std::make_shared<Waiter>(std::nullopt, SpaceReservation(budget_, priority), bytes);
  // A request that cannot fit must revoke nothing.
  if (budget_.can_admit(priority, bytes)) {
    co_await wait_in_queue(waiter, stop, deadline);
  }
  if (!waiter->is_granted) {
    CO_RETURN_IF_ERROR(check_stop(stop));
    co_return budget_.make_disk_full_error(waiter->space, bytes);
  }
  co_return std::move(waiter->space);
}

Result<SpaceReservation> SpaceQueue::borrow_working_space(std::uint64_t bytes) {
  SpaceReservation space(budget_, SpacePriority::background);
  space.is_working_space_ = true;
  if (budget_.used_bytes_ + queued_bulk_bytes_ + bytes > budget_.scale_capacity(borrowing_basis_points)) {
    return make_error(ErrorCode::disk_full, "the disk has no {} spare bytes of working space", bytes);
  }
  RETURN_IF_ERROR(space.grow(bytes));
  return space;
}

Task<Result<SpaceReservation>> SpaceQueue::reserve_working_space(SpacePriority priority, std::uint64_t bytes,
                                                                 std::stop_token stop) {
  const auto waiter = std::make_shared<Waiter>(std::nullopt, SpaceReservation(budget_, priority), bytes);
  waiter->space.is_working_space_ = true;
  co_await wait_in_queue(waiter, std::move(stop), no_deadline);
  if (!waiter->is_granted) {
    co_return make_error(ErrorCode::cancelled, "the wait for {} bytes of working space was cancelled", bytes);
  }
  co_return std::move(waiter->space);
}

std::uint64_t SpaceQueue::get_revoked_bytes(RevocableHolder holder) const {
  return get_excess_bytes(holder, queued_bulk_bytes_);
}

std::uint64_t SpaceQueue::get_excess_bytes(RevocableHolder holder, std::uint64_t requested_bytes) const {
  const bool is_durable_pin = holder == RevocableHolder::durable_pin;
  const std::uint64_t allowed_bytes =
      budget_.scale_capacity(revocation_basis_points[std::to_underlying(holder)]) +
      budget_.used_reserve_bytes_ + (is_durable_pin ? budget_.borrowed_bytes_.load() : 0);
  return std::min<std::uint64_t>(subtract_saturating(budget_.used_bytes_ + requested_bytes, allowed_bytes),
                                 is_durable_pin ? budget_.pinned_bytes_ : budget_.borrowed_bytes_);
}

Task<bool> SpaceQueue::wait_for_revocation(RevocableHolder holder, std::stop_token stop) {
  const auto waiter = std::make_shared<Waiter>(holder, SpaceReservation(budget_, SpacePriority::background));
  co_await wait_in_queue(waiter, stop, no_deadline);
  co_return !stop.stop_requested();
}

Task<> SpaceQueue::wait_in_queue(std::shared_ptr<Waiter> waiter, std::stop_token stop, TimePoint deadline) {
  Executor* executor = (co_await get_task_context()).executor;
  {
    const std::scoped_lock lock(mutex_);
    const auto has_lower_priority = [&](const std::shared_ptr<Waiter>& other) {
      return other->space.priority_ < waiter->space.priority_;
    };
    waiters_.insert(std::ranges::find_if(waiters_, has_lower_priority), waiter);
    resolve_waiters();
    if (!std::ranges::contains(waiters_, waiter)) {
      co_return;
    }
    waiter->executor = executor;
  }
  co_await waiter->resolved.wait(std::move(stop), deadline);
  const std::scoped_lock lock(mutex_);
  if (waiters_.remove(waiter) > 0) {
    resolve_waiters();
  }
}

void SpaceQueue::notify_waiters() {
  const auto is_revocation_due = [this](RevocableHolder holder) {
    return is_revocation_awaited_[std::to_underlying(holder)] && get_revoked_bytes(holder) > 0;
  };
  if (queued_bulk_bytes_ > 0 || budget_.used_reserve_bytes_ < reserve_grant_threshold_ ||
      is_revocation_due(RevocableHolder::compaction) || is_revocation_due(RevocableHolder::durable_pin)) {
    const std::scoped_lock lock(mutex_);
    resolve_waiters();
  }
}

// The summaries are stored before the counters are read, and notify_waiters() follows the opposite order, so
// one of the two threads sees the other's change.
void SpaceQueue::resolve_waiters() {
  while (true) {
    summarize_waiters();
    bool is_first_bulk_request = true;
    bool is_first_reserve_request = true;
    const auto resolved = std::ranges::find_if(waiters_, [&](const std::shared_ptr<Waiter>& waiter) {
      if (waiter->holder) {
        return get_revoked_bytes(*waiter->holder) > 0;
      }
      return waiter->space.is_working_space_
                 ? std::exchange(is_first_reserve_request, false) && try_grant_reserve(*waiter)
                 : try_resolve_bulk_request(*waiter, std::exchange(is_first_bulk_request, false));
    });
    if (resolved == waiters_.end()) {
      return;
    }
    if (Executor* executor = (*resolved)->executor) {
      executor->post([waiter = *resolved] { waiter->resolved.notify_all(); });
    }
    waiters_.erase(resolved);
  }
}

void SpaceQueue::summarize_waiters() {
  std::array<bool, 2> is_revocation_awaited{};
  std::uint64_t bulk_bytes = 0;
  std::optional<std::uint64_t> grant_threshold;
  for (const std::shared_ptr<Waiter>& waiter : waiters_) {
    if (waiter->holder) {
      is_revocation_awaited[std::to_underlying(*waiter->holder)] = true;
    } else if (!waiter->space.is_working_space_) {
      bulk_bytes += waiter->bytes;
    } else if (!grant_threshold) {
      grant_threshold = subtract_saturating(budget_.scale_capacity(reserve_basis_points), waiter->bytes) + 1;
    }
  }
  std::ranges::copy(is_revocation_awaited, is_revocation_awaited_.begin());
  queued_bulk_bytes_ = bulk_bytes;
  reserve_grant_threshold_ = grant_threshold.value_or(0);
}

bool SpaceQueue::try_resolve_bulk_request(Waiter& waiter, bool is_first) {
  if (!budget_.can_admit(waiter.space.priority_, waiter.bytes)) {
    return true;
  }
  const bool needs_revocation = get_excess_bytes(RevocableHolder::compaction, waiter.bytes) > 0 ||
                                get_excess_bytes(RevocableHolder::durable_pin, waiter.bytes) > 0;
  waiter.is_granted = is_first && !needs_revocation &&
                      budget_.try_grow(waiter.space, waiter.bytes, budget_.effective_capacity_bytes_);
  return waiter.is_granted;
}

// The only user of the reserve gets whatever is left: its output may be far smaller than its estimate.
bool SpaceQueue::try_grant_reserve(Waiter& waiter) {
  const std::uint64_t reserve_bytes = budget_.scale_capacity(reserve_basis_points);
  std::uint64_t bytes = std::min(waiter.bytes, reserve_bytes);
  if (budget_.used_reserve_bytes_ + budget_.borrowed_bytes_ + budget_.pinned_bytes_ == 0) {
    const std::uint64_t free_bytes =
        subtract_saturating(budget_.scale_capacity(total_basis_points), budget_.used_bytes_);
    bytes = std::min(bytes, std::max(free_bytes, block_bytes));
  }
  waiter.is_granted = budget_.used_reserve_bytes_ + bytes <= reserve_bytes &&
                      budget_.try_grow(waiter.space, bytes, budget_.effective_capacity_bytes_);
  return waiter.is_granted;
}

}  // namespace tabletdb::storage
