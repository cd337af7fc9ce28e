#include "storage/space/disk_budget.h"

#include <algorithm>
#include <array>
#include <limits>
#include <utility>

#include "base/codec.h"
#include "model/lifetime.h"

namespace tabletdb::storage {

namespace {

struct PriorityLimit {
  std::string_view name;
  std::uint64_t basis_points;
};

// Indexed by SpacePriority. journal/disk-space-allocator.md explains these values.
constexpr std::array<PriorityLimit, 5> priority_limits = {{
    {"incoming moves", 9300},
    {"client writes", 9600},
    {"rebuilds and restores", 9625},
    {"deletions", 9650},
    {"flushes and metadata", 9795},
}};
constexpr std::uint64_t critical_basis_points = 9500;
constexpr std::uint64_t negligible_pinned_basis_points = 50;
constexpr std::uint64_t moved_bytes_per_rewritten_byte = 20;
// These apply to the used bytes.
constexpr std::uint64_t borrowing_basis_points = 9400;
constexpr std::array<std::uint64_t, 2> revocation_basis_points = {9500, 9600};  // By RevocableHolder.
constexpr std::uint64_t total_basis_points = 9790;
constexpr std::uint64_t reserve_basis_points =
    total_basis_points - priority_limits[std::to_underlying(SpacePriority::reclaim)].basis_points;

std::uint64_t scale_bytes(std::uint64_t bytes, std::uint64_t basis_points) {
  return bytes / 1000 * basis_points / 10;
}

std::uint64_t subtract_saturating(std::uint64_t minuend, std::uint64_t subtrahend) {
  return minuend - std::min(minuend, subtrahend);
}

}  // namespace

SpaceReservation::SpaceReservation(SpaceReservation&& other) noexcept
    : budget_(other.budget_),
      priority_(other.priority_),
      is_working_space_(other.is_working_space_),
      bytes_(std::exchange(other.bytes_, 0)),
      working_bytes_(std::exchange(other.working_bytes_, 0)) {}

SpaceReservation& SpaceReservation::operator=(SpaceReservation&& other) noexcept {
  std::swap(budget_, other.budget_);
  std::swap(priority_, other.priority_);
  std::swap(is_working_space_, other.is_working_space_);
  std::swap(bytes_, other.bytes_);
  std::swap(working_bytes_, other.working_bytes_);
  return *this;
}

Result<> SpaceReservation::grow(std::uint64_t bytes) {
  if (!budget_->try_grow(*this, bytes, budget_->effective_capacity_bytes_)) {
    return budget_->make_disk_full_error(*this, bytes);
  }
  budget_->notify_waiters();
  return {};
}

Result<> SpaceReservation::grow_for_write(std::uint64_t bytes, BytesView partition) {
  Result<> result = grow(bytes);
  if (result) {
    return result;
  }
  const Result<Partition> decoded = decode<Partition>(partition);
  SpaceReservation space(*budget_, decoded && !decoded->is_empty() && has_only_deletions(*decoded)
                                       ? SpacePriority::reclaim
                                       : priority_);
  if (space.priority_ <= SpacePriority::write) {
    return result;
  }
  if (!budget_->try_grow(space, bytes, budget_->capacity_bytes_)) {
    return budget_->make_disk_full_error(space, bytes);
  }
  merge(std::move(space));
  return {};
}

Result<> SpaceReservation::take_from(SpaceReservation& source, std::uint64_t bytes) {
  if (bytes > source.bytes_) {
    RETURN_IF_ERROR(source.grow(bytes - source.bytes_));
  }
  source.bytes_ -= bytes;
  bytes_ += bytes;
  return {};
}

void SpaceReservation::release() {
  if (bytes_ == 0 && working_bytes_ == 0) {
    return;
  }
  budget_->used_bytes_ -= std::exchange(bytes_, 0);
  shrink_working_space(working_bytes_);
}

void SpaceReservation::refill_working_space(std::uint64_t bytes) {
  bytes = std::min(bytes, working_bytes_ - bytes_);
  bytes_ += bytes;
  budget_->used_bytes_ += bytes;
  budget_->notify_waiters();
}

void SpaceReservation::shrink_working_space(std::uint64_t bytes) {
  if (is_working_space_) {
    bytes = std::min(bytes, working_bytes_ - bytes_);
    working_bytes_ -= bytes;
    budget_->get_working_counter(priority_) -= bytes;
  }
  budget_->notify_waiters();
}

struct DiskBudget::Waiter {
  std::optional<RevocableHolder> holder;  // Set if it waits for a revocation, and not for `bytes`.
  SpaceReservation space;
  std::uint64_t bytes = 0;
  bool is_granted = false;
  Executor* executor = nullptr;
  Condition resolved;  // Used only on `executor`.
};

std::uint64_t DiskBudget::scale_capacity(std::uint64_t basis_points) const {
  return scale_bytes(effective_capacity_bytes_, basis_points);
}

std::atomic<std::uint64_t>& DiskBudget::get_working_counter(SpacePriority priority) {
  return priority == SpacePriority::background ? borrowed_bytes_ : used_reserve_bytes_;
}

std::uint64_t DiskBudget::get_retained_bytes() const {
  return subtract_saturating(used_bytes_, borrowed_bytes_ + used_reserve_bytes_ + pinned_bytes_);
}

std::uint64_t DiskBudget::get_limit_bytes(SpacePriority priority) const {
  return priority == SpacePriority::committed
             ? std::numeric_limits<std::uint64_t>::max()
             : scale_capacity(priority_limits.at(std::to_underlying(priority)).basis_points);
}

bool DiskBudget::can_admit(SpacePriority priority, std::uint64_t bytes) const {
  const std::uint64_t limit_bytes = get_limit_bytes(priority);
  const std::uint64_t retained_bytes = get_retained_bytes();
  return retained_bytes <= limit_bytes && bytes <= limit_bytes - retained_bytes;
}

SpacePressure DiskBudget::get_pressure() const {
  const std::uint64_t retained_bytes = get_retained_bytes();
  if (retained_bytes > scale_capacity(critical_basis_points)) {
    return SpacePressure::critical;
  }
  return retained_bytes > get_limit_bytes(SpacePriority::background) ? SpacePressure::high
                                                                     : SpacePressure::none;
}

bool DiskBudget::can_rewrite_pinned_files(std::uint64_t bytes) const {
  return bytes == 0 || get_pressure() == SpacePressure::critical ||
         can_admit(SpacePriority::background, pinned_bytes_ + bytes);
}

bool DiskBudget::should_limit_pinned_rewrites(TimePoint now) const {
  return (outgoing_move_count_ > 0 || now < rewrite_limit_end_time_.load()) &&
         pinned_bytes_ > scale_capacity(negligible_pinned_basis_points) &&
         get_pressure() != SpacePressure::critical;
}

bool DiskBudget::try_admit_pinned_rewrite(std::uint64_t bytes, TimePoint now) {
  if (bytes == 0 || !should_limit_pinned_rewrites(now)) {
    return true;
  }
  if (credit_bytes_ <= 0) {
    return false;
  }
  credit_bytes_ -= static_cast<std::int64_t>(bytes);
  return true;
}

std::shared_ptr<void> DiskBudget::register_outgoing_move(std::uint64_t bytes, const Clock& clock) {
  if (std::cmp_less(credit_bytes_.load(), scale_capacity(negligible_pinned_basis_points))) {
    credit_bytes_ += static_cast<std::int64_t>(bytes / moved_bytes_per_rewritten_byte);
  }
  if (outgoing_move_count_ == 0) {
    sending_start_time_ = clock.get_time();
  }
  ++outgoing_move_count_;
  // The limit lasts as long again as the moves did. Otherwise the deferred rewrites would
  // refill_working_space the disk at once.
  const auto end_move = [&clock](DiskBudget* budget) {
    const TimePoint now = clock.get_time();
    budget->rewrite_limit_end_time_ =
        std::max(budget->rewrite_limit_end_time_.load(), now + (now - budget->sending_start_time_.load()));
    --budget->outgoing_move_count_;
  };
  return {this, end_move};
}

bool DiskBudget::expects_space(TimePoint now) const {
  return now - 2s < last_recovery_time_.load() || outgoing_move_count_ > 0 ||
         borrowed_bytes_ + pinned_bytes_ > 0 || used_reserve_bytes_ > scale_capacity(reserve_basis_points);
}

void DiskBudget::set_available_bytes(std::uint64_t available_bytes) {
  {
    const std::scoped_lock lock(charge_mutex_);
    effective_capacity_bytes_ =
        std::min(capacity_bytes_, charged_bytes_ + std::min(available_bytes, capacity_bytes_));
  }
  notify_waiters();
}

std::unexpected<Error> DiskBudget::make_disk_full_error(const SpaceReservation& space,
                                                        std::uint64_t bytes) const {
  const PriorityLimit limit = space.is_working_space_
                                  ? PriorityLimit{"compactions", total_basis_points}
                                  : priority_limits.at(std::to_underlying(space.priority_));
  return make_error(
      ErrorCode::disk_full,
      "the disk is full: {} bytes are needed, {} of {} bytes are used, and the limit for {} is {} bytes",
      bytes, get_used_bytes(), capacity_bytes_, limit.name, scale_capacity(limit.basis_points));
}

bool DiskBudget::try_grow(SpaceReservation& space, std::uint64_t bytes, std::uint64_t capacity_bytes) {
  const auto get_used_limit_bytes = [&] {
    if (space.priority_ == SpacePriority::committed) {
      return std::numeric_limits<std::uint64_t>::max();
    }
    const std::uint64_t total_bytes = scale_bytes(capacity_bytes, total_basis_points);
    const std::uint64_t basis_points = priority_limits[std::to_underlying(space.priority_)].basis_points;
    if (space.priority_ == SpacePriority::overhead) {
      const std::uint64_t limit_bytes = scale_bytes(capacity_bytes_, basis_points);
      return get_retained_bytes() > limit_bytes ? std::numeric_limits<std::uint64_t>::max() : limit_bytes;
    }
    return space.is_working_space_
               ? total_bytes
               : std::min(total_bytes, scale_bytes(capacity_bytes, basis_points) + borrowed_bytes_ +
                                           used_reserve_bytes_ + pinned_bytes_);
  };
  // Counted first, so that no other thread takes working space for retained bytes.
  if (space.is_working_space_) {
    get_working_counter(space.priority_) += bytes;
  }
  std::uint64_t used_bytes = used_bytes_;
  do {
    if (const std::uint64_t limit_bytes = get_used_limit_bytes();
        used_bytes > limit_bytes || bytes > limit_bytes - used_bytes) {
      if (space.is_working_space_) {
        get_working_counter(space.priority_) -= bytes;
      }
      return false;
    }
  } while (!used_bytes_.compare_exchange_weak(used_bytes, used_bytes + bytes));
  space.bytes_ += bytes;
  space.working_bytes_ += space.is_working_space_ ? bytes : 0;
  return true;
}

Task<Result<SpaceReservation>> DiskBudget::reserve(SpacePriority priority, std::uint64_t bytes,
                                                   std::stop_token stop, TimePoint deadline) {
  const auto waiter = std::make_shared<Waiter>(std::nullopt, SpaceReservation(*this, priority), bytes);
  // A request that cannot fit must revoke nothing.
  if (can_admit(priority, bytes)) {
    co_await wait_in_queue(waiter, stop, deadline);
  }
  if (!waiter->is_granted) {
    CO_RETURN_IF_ERROR(check_stop(stop));
    co_return make_disk_full_error(waiter->space, bytes);
  }
  co_return std::move(waiter->space);
}

Result<SpaceReservation> DiskBudget::borrow_working_space(std::uint64_t bytes) {
  SpaceReservation space(*this, SpacePriority::background);
  space.is_working_space_ = true;
  if (used_bytes_ + queued_bulk_bytes_ + bytes > scale_capacity(borrowing_basis_points)) {
    return make_error(ErrorCode::disk_full, "the disk has no {} spare bytes of working space", bytes);
  }
  RETURN_IF_ERROR(space.grow(bytes));
  return space;
}

Task<Result<SpaceReservation>> DiskBudget::reserve_working_space(SpacePriority priority, std::uint64_t bytes,
                                                                 std::stop_token stop) {
  const auto waiter = std::make_shared<Waiter>(std::nullopt, SpaceReservation(*this, priority), bytes);
  waiter->space.is_working_space_ = true;
  co_await wait_in_queue(waiter, std::move(stop), no_deadline);
  if (!waiter->is_granted) {
    co_return make_error(ErrorCode::cancelled, "the wait for {} bytes of working space was cancelled", bytes);
  }
  co_return std::move(waiter->space);
}

std::uint64_t DiskBudget::get_revoked_bytes(RevocableHolder holder) const {
  return get_excess_bytes(holder, queued_bulk_bytes_);
}

std::uint64_t DiskBudget::get_excess_bytes(RevocableHolder holder, std::uint64_t requested_bytes) const {
  const bool is_durable_pin = holder == RevocableHolder::durable_pin;
  const std::uint64_t allowed_bytes = scale_capacity(revocation_basis_points[std::to_underlying(holder)]) +
                                      used_reserve_bytes_ + (is_durable_pin ? borrowed_bytes_.load() : 0);
  return std::min<std::uint64_t>(subtract_saturating(used_bytes_ + requested_bytes, allowed_bytes),
                                 is_durable_pin ? pinned_bytes_ : borrowed_bytes_);
}

Task<bool> DiskBudget::wait_for_revocation(RevocableHolder holder, std::stop_token stop) {
  const auto waiter = std::make_shared<Waiter>(holder, SpaceReservation(*this, SpacePriority::background));
  co_await wait_in_queue(waiter, stop, no_deadline);
  co_return !stop.stop_requested();
}

void DiskBudget::add_pinned_bytes(std::int64_t bytes) {
  pinned_bytes_ += bytes;
  notify_waiters();
}

Task<> DiskBudget::wait_in_queue(std::shared_ptr<Waiter> waiter, std::stop_token stop, TimePoint deadline) {
  Executor* executor = (co_await get_task_context()).executor;
  {
    const std::scoped_lock lock(queue_mutex_);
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
  const std::scoped_lock lock(queue_mutex_);
  if (waiters_.remove(waiter) > 0) {
    resolve_waiters();
  }
}

void DiskBudget::notify_waiters() {
  const auto is_revocation_due = [this](RevocableHolder holder) {
    return is_revocation_awaited_[std::to_underlying(holder)] && get_revoked_bytes(holder) > 0;
  };
  if (queued_bulk_bytes_ > 0 || used_reserve_bytes_ < reserve_grant_threshold_ ||
      is_revocation_due(RevocableHolder::compaction) || is_revocation_due(RevocableHolder::durable_pin)) {
    const std::scoped_lock lock(queue_mutex_);
    resolve_waiters();
  }
}

// The summaries are stored before the counters are read, and notify_waiters() follows the opposite order, so
// one of the two threads sees the other's change.
void DiskBudget::resolve_waiters() {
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

void DiskBudget::summarize_waiters() {
  std::array<bool, 2> is_revocation_awaited{};
  std::uint64_t bulk_bytes = 0;
  std::optional<std::uint64_t> grant_threshold;
  for (const std::shared_ptr<Waiter>& waiter : waiters_) {
    if (waiter->holder) {
      is_revocation_awaited[std::to_underlying(*waiter->holder)] = true;
    } else if (!waiter->space.is_working_space_) {
      bulk_bytes += waiter->bytes;
    } else if (!grant_threshold) {
      grant_threshold = subtract_saturating(scale_capacity(reserve_basis_points), waiter->bytes) + 1;
    }
  }
  std::ranges::copy(is_revocation_awaited, is_revocation_awaited_.begin());
  queued_bulk_bytes_ = bulk_bytes;
  reserve_grant_threshold_ = grant_threshold.value_or(0);
}

bool DiskBudget::try_resolve_bulk_request(Waiter& waiter, bool is_first) {
  if (!can_admit(waiter.space.priority_, waiter.bytes)) {
    return true;
  }
  const bool needs_revocation = get_excess_bytes(RevocableHolder::compaction, waiter.bytes) > 0 ||
                                get_excess_bytes(RevocableHolder::durable_pin, waiter.bytes) > 0;
  waiter.is_granted =
      is_first && !needs_revocation && try_grow(waiter.space, waiter.bytes, effective_capacity_bytes_);
  return waiter.is_granted;
}

// The only user of the reserve gets whatever is left: its output may be far smaller than its estimate.
bool DiskBudget::try_grant_reserve(Waiter& waiter) {
  const std::uint64_t reserve_bytes = scale_capacity(reserve_basis_points);
  std::uint64_t bytes = std::min(waiter.bytes, reserve_bytes);
  if (used_reserve_bytes_ + borrowed_bytes_ + pinned_bytes_ == 0) {
    const std::uint64_t free_bytes = subtract_saturating(scale_capacity(total_basis_points), used_bytes_);
    bytes = std::min(bytes, std::max(free_bytes, block_bytes));
  }
  waiter.is_granted = used_reserve_bytes_ + bytes <= reserve_bytes &&
                      try_grow(waiter.space, bytes, effective_capacity_bytes_);
  return waiter.is_granted;
}

DiskBudget::Charge DiskBudget::add_charge(const ChargeKey& key) {
  SpaceReservation none(*this, SpacePriority::committed);
  return add_charge(key, none);
}

DiskBudget::Charge DiskBudget::add_charge(const ChargeKey& key, SpaceReservation& replaced) {
  {
    const std::scoped_lock lock(charge_mutex_);
    const std::uint64_t added_bytes = ++link_counts_[key] == 1 ? key.allocated_bytes : 0;
    charged_bytes_ += added_bytes;
    used_bytes_ += added_bytes - std::exchange(replaced.bytes_, 0);
  }
  notify_waiters();
  return {this, ReleaseCharge{key}};
}

void DiskBudget::release_charge(const ChargeKey& key) {
  {
    const std::scoped_lock lock(charge_mutex_);
    if (const auto entry = link_counts_.find(key); --entry->second == 0) {
      link_counts_.erase(entry);
      charged_bytes_ -= key.allocated_bytes;
      used_bytes_ -= key.allocated_bytes;
    }
  }
  notify_waiters();
}

}  // namespace tabletdb::storage
