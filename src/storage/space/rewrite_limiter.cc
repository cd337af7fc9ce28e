#include "storage/space/rewrite_limiter.h"

#include <algorithm>
#include <utility>

#include "storage/space/space_limits.h"

namespace tabletdb::storage {

namespace {

constexpr std::uint64_t moved_bytes_per_rewritten_byte = 20;

}  // namespace

bool RewriteLimiter::can_rewrite_pinned_files(std::uint64_t bytes) const {
  return bytes == 0 || budget_.get_pressure() == SpacePressure::critical ||
         budget_.can_admit(SpacePriority::background, budget_.get_pinned_bytes() + bytes);
}

bool RewriteLimiter::should_limit_pinned_rewrites(TimePoint now) const {
  return (outgoing_move_count_ > 0 || now < rewrite_limit_end_time_.load()) &&
         budget_.get_pinned_bytes() > budget_.scale_capacity(negligible_pinned_basis_points) &&
         budget_.get_pressure() != SpacePressure::critical;
}

bool RewriteLimiter::try_admit_pinned_rewrite(std::uint64_t bytes, TimePoint now) {
  if (bytes == 0 || !should_limit_pinned_rewrites(now)) {
    return true;
  }
  if (credit_bytes_ <= 0) {
    return false;
  }
  credit_bytes_ -= static_cast<std::int64_t>(bytes);
  return true;
}

std::shared_ptr<void> RewriteLimiter::register_outgoing_move(std::uint64_t bytes, const Clock& clock) {
  if (std::cmp_less(credit_bytes_.load(), budget_.scale_capacity(negligible_pinned_basis_points))) {
    credit_bytes_ += static_cast<std::int64_t>(bytes / moved_bytes_per_rewritten_byte);
  }
  if (outgoing_move_count_ == 0) {
    sending_start_time_ = clock.get_time();
  }
  ++outgoing_move_count_;
  // The limit lasts as long again as the moves did. Otherwise the deferred rewrites would
  // refill_working_space the disk at once.
  const auto end_move = [&clock](RewriteLimiter* limiter) {
    const TimePoint now = clock.get_time();
    limiter->rewrite_limit_end_time_ =
        std::max(limiter->rewrite_limit_end_time_.load(), now + (now - limiter->sending_start_time_.load()));
    --limiter->outgoing_move_count_;
  };
  return {this, end_move};
}

}  // namespace tabletdb::storage
