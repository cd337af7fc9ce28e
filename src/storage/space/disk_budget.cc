#include "storage/space/disk_budget.h"

#include <algorithm>
#include <array>
#include <limits>
#include <utility>

#include "base/codec.h"
#include "model/lifetime.h"
#include "model/paxos_state.h"
#include "storage/space/charge_table.h"
#include "storage/space/rewrite_limiter.h"
#include "storage/space/space_limits.h"
#include "storage/space/space_queue.h"

namespace tabletdb::storage {

SpaceReservation::SpaceReservation(SpaceReservation&& other) noexcept
    : budget_(other.budget_),
      priority_(other.priority_),
      is_file_(other.is_file_),
      is_working_space_(other.is_working_space_),
      bytes_(std::exchange(other.bytes_, 0)),
      working_bytes_(std::exchange(other.working_bytes_, 0)) {}

SpaceReservation& SpaceReservation::operator=(SpaceReservation&& other) noexcept {
  std::swap(budget_, other.budget_);
  std::swap(priority_, other.priority_);
  std::swap(is_file_, other.is_file_);
  std::swap(is_working_space_, other.is_working_space_);
  std::swap(bytes_, other.bytes_);
  std::swap(working_bytes_, other.working_bytes_);
  return *this;
}

SpaceReservation SpaceReservation::create_for_file(DiskBudget& budget) {
  SpaceReservation space(budget, SpacePriority::committed);
  space.is_file_ = true;
  return space;
}

std::uint64_t SpaceReservation::set_bytes(std::uint64_t bytes) {
  if (is_file_) {
    budget_->unfinished_file_bytes_ += bytes - bytes_;
  }
  return std::exchange(bytes_, bytes);
}

Result<> SpaceReservation::grow(std::uint64_t bytes) {
  if (!budget_->try_grow(*this, bytes, budget_->effective_capacity_bytes_)) {
    return budget_->make_disk_full_error(*this, bytes);
  }
  budget_->queue_->notify_waiters();
  return {};
}

Result<> SpaceReservation::grow_for_write(std::uint64_t bytes, BytesView partition) {
  Result<> result = grow(bytes);
  if (result) {
    return result;
  }
  const Result<Partition> decoded = decode<Partition>(partition);
  const bool is_deletion =
      decoded && !decoded->is_empty() && has_only_deletions(*decoded) && !has_paxos_state(*decoded);
  SpaceReservation space(*budget_, is_deletion ? SpacePriority::reclaim : priority_);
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
  source.set_bytes(source.bytes_ - bytes);
  set_bytes(bytes_ + bytes);
  return {};
}

void SpaceReservation::release() {
  if (bytes_ == 0 && working_bytes_ == 0) {
    return;
  }
  budget_->used_bytes_ -= set_bytes(0);
  shrink_working_space(working_bytes_);
}

void SpaceReservation::refill_working_space(std::uint64_t bytes) {
  bytes = std::min(bytes, working_bytes_ - bytes_);
  bytes_ += bytes;
  budget_->used_bytes_ += bytes;
  budget_->queue_->notify_waiters();
}

void SpaceReservation::shrink_working_space(std::uint64_t bytes) {
  if (is_working_space_) {
    bytes = std::min(bytes, working_bytes_ - bytes_);
    working_bytes_ -= bytes;
    budget_->get_working_counter(priority_) -= bytes;
  }
  budget_->queue_->notify_waiters();
}

SpaceReservation SpaceReservation::split_working_space(std::uint64_t bytes) {
  SpaceReservation part(*budget_, priority_);
  if (is_working_space_) {
    part.is_working_space_ = true;
    part.working_bytes_ = std::min(bytes, working_bytes_ - bytes_);
    working_bytes_ -= part.working_bytes_;
  }
  return part;
}

DiskBudget::DiskBudget(std::uint64_t capacity_bytes)
    : capacity_bytes_(capacity_bytes),
      effective_capacity_bytes_(capacity_bytes),
      charges_(std::make_unique<ChargeTable>(used_bytes_)),
      queue_(std::make_unique<SpaceQueue>(*this)),
      rewrite_limiter_(std::make_unique<RewriteLimiter>(*this)) {}

DiskBudget::~DiskBudget() = default;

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

bool DiskBudget::expects_space(TimePoint now) const {
  return now - 2s < last_recovery_time_.load() || rewrite_limiter_->has_outgoing_moves() ||
         borrowed_bytes_ + pinned_bytes_ > 0 || used_reserve_bytes_ > scale_capacity(reserve_basis_points);
}

std::uint64_t DiskBudget::get_stored_bytes() const {
  return unfinished_file_bytes_ + charges_->get_charged_bytes();
}

void DiskBudget::set_available_bytes(std::uint64_t available_bytes, std::uint64_t earlier_stored_bytes) {
  const std::uint64_t stored_bytes = std::max(get_stored_bytes(), earlier_stored_bytes);
  effective_capacity_bytes_ =
      std::min(capacity_bytes_, stored_bytes + std::min(available_bytes, capacity_bytes_));
  queue_->notify_waiters();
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
  space.set_bytes(space.bytes_ + bytes);
  space.working_bytes_ += space.is_working_space_ ? bytes : 0;
  return true;
}

void DiskBudget::add_pinned_bytes(std::int64_t bytes) {
  pinned_bytes_ += bytes;
  queue_->notify_waiters();
}

DiskBudget::Charge DiskBudget::add_charge(const ChargeKey& key) {
  SpaceReservation none(*this, SpacePriority::committed);
  return add_charge(key, none);
}

DiskBudget::Charge DiskBudget::add_charge(const ChargeKey& key, SpaceReservation& replaced) {
  charges_->add_link(key, replaced.set_bytes(0));
  queue_->notify_waiters();
  return {this, ReleaseCharge{key}};
}

void DiskBudget::release_charge(const ChargeKey& key) {
  charges_->remove_link(key);
  queue_->notify_waiters();
}

}  // namespace tabletdb::storage
