// Counts a node's used disk space, and admits more up to a limit. Every writer reserves here before it
// writes, so a full disk is a state and not an error in the middle of an operation. Thread-safe. Files count
// by inode, in 4 KiB blocks. A writer that can wait for space uses the SpaceQueue.
//
// Used space is of three kinds:
//   retained   Data that stays. Each priority may raise it to its own limit.
//   revocable  Dropped files with a durable pin, and free space that compactions have borrowed. It counts
//              against no priority's limit, because its holders return it before the disk is full.
//   reserve    The working space of compactions that cannot borrow. It lies above every priority's limit, so
//              a compaction can always run.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <utility>

#include "base/bytes.h"
#include "base/result.h"
#include "base/time.h"
#include "model/ids.h"

namespace tabletdb::storage {

inline constexpr std::uint64_t block_bytes = 4 * kibibyte;

[[nodiscard]] constexpr std::uint64_t round_up_to_blocks(std::uint64_t bytes) {
  return (bytes + block_bytes - 1) / block_bytes * block_bytes;
}

// In the order of their limits.
enum class SpacePriority : std::uint8_t {
  background,  // Incoming moves.
  write,       // Client writes, catch-up and repair.
  recovery,    // Data that another disk has accepted: rebuilds, restores, forwarded writes and read repair.
  reclaim,     // Deletions.
  // What admitted data needs beyond its reservation: the last blocks of a flush, and a larger manifest.
  // Limits the used bytes, unless the retained bytes alone are past that limit, as after a reduction of the
  // capacity.
  overhead,
  committed,  // Has no limit. For memtables and replay, whose writes have been logged.
};

class ChargeTable;
class DiskBudget;
class RewriteLimiter;
class SpaceQueue;

// Space that is promised to a writer. Move-only.
class SpaceReservation {
 public:
  // Starts with no bytes.
  SpaceReservation(DiskBudget& budget, SpacePriority priority) : budget_(&budget), priority_(priority) {}
  // For the blocks that a file has on the file system before it is charged. Has no limit.
  [[nodiscard]] static SpaceReservation create_for_file(DiskBudget& budget);
  SpaceReservation(SpaceReservation&& other) noexcept;
  SpaceReservation& operator=(SpaceReservation&& other) noexcept;
  ~SpaceReservation() { release(); }

  [[nodiscard]] std::uint64_t get_bytes() const { return bytes_; }

  // Never waits. Fails with `disk_full` if the disk would pass the limit of this reservation's priority.
  Result<> grow(std::uint64_t bytes);
  // As grow(), for the flush of `partition`, a valid encode(Partition). One that only deletes has the
  // priority `reclaim`. Above the priority `write`, the free space of the file system does not matter,
  // because the commit log is pre-written.
  Result<> grow_for_write(std::uint64_t bytes, BytesView partition);
  // Moves `bytes` from `source`, which first grows if it has fewer.
  Result<> take_from(SpaceReservation& source, std::uint64_t bytes);
  void merge(SpaceReservation source) { set_bytes(bytes_ + source.set_bytes(0)); }
  void release();

  // For working space. Takes back, up to its full size, the `bytes` of an input that has just been deleted.
  void refill_working_space(std::uint64_t bytes);
  // For working space. Gives up the `bytes` that have replaced an input which a pin keeps on disk.
  void shrink_working_space(std::uint64_t bytes);
  // For working space. Moves up to `bytes` of what files have taken to the result, which has no unused bytes.
  [[nodiscard]] SpaceReservation split_working_space(std::uint64_t bytes);

 private:
  friend DiskBudget;
  friend SpaceQueue;

  // Returns the previous bytes. The caller changes the budget's used bytes.
  std::uint64_t set_bytes(std::uint64_t bytes);

  DiskBudget* budget_;
  SpacePriority priority_;
  bool is_file_ = false;
  bool is_working_space_ = false;  // Borrowed at the priority `background`, else from the reserve.
  std::uint64_t bytes_ = 0;
  std::uint64_t working_bytes_ = 0;  // Includes what output files have taken.
};

// Names a file across shards. An inode number alone can be reused before its charge has been released.
struct ChargeKey {
  FileId file;
  std::uint64_t inode = 0;
  std::uint64_t allocated_bytes = 0;

  friend auto operator<=>(const ChargeKey&, const ChargeKey&) = default;
};

enum class SpacePressure : std::uint8_t {
  none,
  high,      // The retained bytes are past the limit of `background`.
  critical,  // They are close to the limit of `write`.
};

class DiskBudget {
  struct ReleaseCharge {
    ChargeKey key;
    void operator()(DiskBudget* budget) const { budget->release_charge(key); }
  };

 public:
  // Space that a complete file occupies.
  using Charge = std::unique_ptr<DiskBudget, ReleaseCharge>;

  explicit DiskBudget(std::uint64_t capacity_bytes);
  ~DiskBudget();

  [[nodiscard]] SpaceQueue& get_queue() { return *queue_; }
  [[nodiscard]] RewriteLimiter& get_rewrite_limiter() { return *rewrite_limiter_; }

  // True if freeing space is more urgent than the latency of requests.
  [[nodiscard]] bool is_nearly_full() const { return get_used_bytes() > get_capacity_bytes() / 10 * 9; }
  [[nodiscard]] std::uint64_t get_capacity_bytes() const { return capacity_bytes_; }
  // Written and reserved.
  [[nodiscard]] std::uint64_t get_used_bytes() const { return used_bytes_; }
  [[nodiscard]] std::uint64_t get_retained_bytes() const;
  [[nodiscard]] std::uint64_t get_pinned_bytes() const { return pinned_bytes_; }
  // A part of the capacity that the file system can provide.
  [[nodiscard]] std::uint64_t scale_capacity(std::uint64_t basis_points) const;
  // The retained bytes up to which `priority` is admitted.
  [[nodiscard]] std::uint64_t get_limit_bytes(SpacePriority priority) const;
  [[nodiscard]] bool can_admit(SpacePriority priority, std::uint64_t bytes) const;
  [[nodiscard]] SpacePressure get_pressure() const;
  // Declares that a compaction that is expected to free space has made progress.
  void record_recovery_progress(TimePoint now) { last_recovery_time_ = now; }
  // True if a refused write is worth retrying soon.
  [[nodiscard]] bool expects_space(TimePoint now) const;
  // Takes the measured free space of the file system, which other programs may use too. The limits shrink
  // when it is less than the unused capacity. `earlier_stored_bytes` is get_stored_bytes() from before the
  // measurement, so that a file that has been deleted since does not count as another program's.
  void set_available_bytes(std::uint64_t available_bytes, std::uint64_t earlier_stored_bytes = 0);
  // The used bytes that are on the file system, including those of unfinished files.
  [[nodiscard]] std::uint64_t get_stored_bytes() const;

  // Counts the dropped files that have durable pins, or that had one and are being deleted.
  void add_pinned_bytes(std::int64_t bytes);

  // Never fails. Charges with equal keys are hard links, and count once.
  [[nodiscard]] Charge add_charge(const ChargeKey& key);
  // The same, and releases `replaced` in the same atomic step.
  [[nodiscard]] Charge add_charge(const ChargeKey& key, SpaceReservation& replaced);

 private:
  friend SpaceReservation;
  friend SpaceQueue;

  [[nodiscard]] std::atomic<std::uint64_t>& get_working_counter(SpacePriority priority);
  [[nodiscard]] std::unexpected<Error> make_disk_full_error(const SpaceReservation& space,
                                                            std::uint64_t bytes) const;
  // Notifies no waiter.
  [[nodiscard]] bool try_grow(SpaceReservation& space, std::uint64_t bytes, std::uint64_t capacity_bytes);
  void release_charge(const ChargeKey& key);

  const std::uint64_t capacity_bytes_;
  std::atomic<std::uint64_t> effective_capacity_bytes_;
  std::atomic<std::uint64_t> used_bytes_ = 0;
  std::atomic<std::uint64_t> unfinished_file_bytes_ = 0;
  std::atomic<std::uint64_t> borrowed_bytes_ = 0;
  std::atomic<std::uint64_t> used_reserve_bytes_ = 0;
  std::atomic<std::uint64_t> pinned_bytes_ = 0;
  std::atomic<TimePoint> last_recovery_time_ = TimePoint::min();

  const std::unique_ptr<ChargeTable> charges_;
  const std::unique_ptr<SpaceQueue> queue_;
  const std::unique_ptr<RewriteLimiter> rewrite_limiter_;
};

}  // namespace tabletdb::storage
