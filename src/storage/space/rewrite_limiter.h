// A compaction of files with durable pins adds its output to the disk and frees nothing. This decides when a
// node can afford that. Thread-safe.
#pragma once

#include <atomic>
#include <memory>

#include "runtime/clock.h"
#include "storage/space/disk_budget.h"

namespace tabletdb::storage {

class RewriteLimiter {
 public:
  explicit RewriteLimiter(const DiskBudget& budget) : budget_(budget) {}

  // True if a compaction may rewrite `bytes` of files with durable pins, which frees nothing until those
  // are released: the space is spare, or writes are about to be refused.
  [[nodiscard]] bool can_rewrite_pinned_files(std::uint64_t bytes) const;
  // True if moves are freeing this disk, or have just done so, and dropped files already have durable
  // pins. More of those would take the freed space, so that relief would depend on the owner of the pins.
  [[nodiscard]] bool should_limit_pinned_rewrites(TimePoint now) const;
  // Call before a rewrite of such `bytes` that could wait. While rewrites are limited, it admits a small
  // fraction of the moved bytes.
  [[nodiscard]] bool try_admit_pinned_rewrite(std::uint64_t bytes, TimePoint now);
  // An outgoing move of `bytes` holds the result while it runs.
  [[nodiscard]] std::shared_ptr<void> register_outgoing_move(std::uint64_t bytes, const Clock& clock);
  [[nodiscard]] bool has_outgoing_moves() const { return outgoing_move_count_ > 0; }

 private:
  const DiskBudget& budget_;
  std::atomic<std::size_t> outgoing_move_count_ = 0;
  std::atomic<std::int64_t> credit_bytes_ = 0;
  std::atomic<TimePoint> sending_start_time_{};
  std::atomic<TimePoint> rewrite_limit_end_time_ = TimePoint::min();
};

}  // namespace tabletdb::storage
