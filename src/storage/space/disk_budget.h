// The allocator of a node's disk space. Every writer reserves here before it writes, so a full disk is a
// state and not an error in the middle of an operation. Thread-safe. Files count by inode, in 4 KiB blocks.
//
// Used space is of three kinds:
//   retained   Data that stays. Each priority may raise it to its own limit.
//   revocable  Dropped files with a durable pin, and free space that compactions have borrowed. It counts
//              against no priority's limit, because its holders return it before the disk is full.
//   reserve    The working space of compactions that cannot borrow. It lies above every priority's limit, so
//              a compaction can always run.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "base/result.h"
#include "base/time.h"
#include "model/ids.h"
#include "runtime/condition.h"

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

class DiskBudget;

// Space that is promised to a writer. Move-only.
class SpaceReservation {
 public:
  // Starts with no bytes.
  SpaceReservation(DiskBudget& budget, SpacePriority priority) : budget_(&budget), priority_(priority) {}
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
  void merge(SpaceReservation source) { bytes_ += std::exchange(source.bytes_, 0); }
  void release();

  // For working space. Takes back, up to its full size, the `bytes` of an input that has just been deleted.
  void refill_working_space(std::uint64_t bytes);
  // For working space. Gives up the `bytes` that have replaced an input which a pin keeps on disk.
  void shrink_working_space(std::uint64_t bytes);

 private:
  friend DiskBudget;

  DiskBudget* budget_;
  SpacePriority priority_;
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

// In the order in which they lose their space.
enum class RevocableHolder : std::uint8_t { compaction, durable_pin };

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

  explicit DiskBudget(std::uint64_t capacity_bytes)
      : capacity_bytes_(capacity_bytes), effective_capacity_bytes_(capacity_bytes) {}

  // True if freeing space is more urgent than the latency of requests.
  [[nodiscard]] bool is_nearly_full() const { return get_used_bytes() > get_capacity_bytes() / 10 * 9; }
  [[nodiscard]] std::uint64_t get_capacity_bytes() const { return capacity_bytes_; }
  // Written and reserved.
  [[nodiscard]] std::uint64_t get_used_bytes() const { return used_bytes_; }
  [[nodiscard]] std::uint64_t get_retained_bytes() const;
  [[nodiscard]] std::uint64_t get_pinned_bytes() const { return pinned_bytes_; }
  // The retained bytes up to which `priority` is admitted.
  [[nodiscard]] std::uint64_t get_limit_bytes(SpacePriority priority) const;
  [[nodiscard]] bool can_admit(SpacePriority priority, std::uint64_t bytes) const;
  [[nodiscard]] SpacePressure get_pressure() const;
  // True if a compaction may rewrite `bytes` of files with durable pins, which frees nothing until those
  // are released: the space is spare, or writes are about to be refused.
  [[nodiscard]] bool can_rewrite_pinned_files(std::uint64_t bytes) const;
  // True if moves are freeing this disk, or have just done so, and dropped files already have durable
  // pins. More of those would take the freed space, so that relief would depend on the owner of the pins.
  [[nodiscard]] bool should_limit_pinned_rewrites(TimePoint now) const;
  // Call before a rewrite of such `bytes` that could wait. While rewrites are limited, it admits a small
  // fraction of the moved bytes.
  [[nodiscard]] bool try_admit_pinned_rewrite(std::uint64_t bytes, TimePoint now);
  // Declares that a compaction that is expected to free space has made progress.
  void record_recovery_progress(TimePoint now) { last_recovery_time_ = now; }
  // An outgoing move of `bytes` holds the result while it runs.
  [[nodiscard]] std::shared_ptr<void> register_outgoing_move(std::uint64_t bytes, const Clock& clock);
  // True if a refused write is worth retrying soon.
  [[nodiscard]] bool expects_space(TimePoint now) const;
  // Takes the measured free space of the file system, which other programs may use too. The limits shrink
  // when it is less than the unused capacity.
  void set_available_bytes(std::uint64_t available_bytes);

  // For bulk data. Queues, by priority and then by arrival, until enough revocable space has been returned.
  // Fails with `disk_full` as soon as the retained bytes pass the limit of `priority`, or at `deadline`.
  Task<Result<SpaceReservation>> reserve(SpacePriority priority, std::uint64_t bytes, std::stop_token stop,
                                         TimePoint deadline = no_deadline);

  // Working space is for output that replaces inputs of at least its size. Borrowing it fails on a nearly
  // full disk, and the borrower must react to wait_for_revocation().
  Result<SpaceReservation> borrow_working_space(std::uint64_t bytes);
  // Queues for the reserve, by `priority` and then by arrival. The result has fewer than `bytes` if the whole
  // reserve has. Fails only by `stop`. REQUIRES: `priority` is `write`, `recovery` or `reclaim`.
  Task<Result<SpaceReservation>> reserve_working_space(SpacePriority priority, std::uint64_t bytes,
                                                       std::stop_token stop);

  // The bytes that the node's holders of this kind must return.
  [[nodiscard]] std::uint64_t get_revoked_bytes(RevocableHolder holder) const;
  // Returns true once get_revoked_bytes() has been positive, or false if `stop` was requested.
  Task<bool> wait_for_revocation(RevocableHolder holder, std::stop_token stop);
  // Counts the dropped files that have durable pins, or that had one and are being deleted.
  void add_pinned_bytes(std::int64_t bytes);

  // Never fails. Charges with equal keys are hard links, and count once.
  [[nodiscard]] Charge add_charge(const ChargeKey& key);
  // The same, and releases `replaced` in the same atomic step.
  [[nodiscard]] Charge add_charge(const ChargeKey& key, SpaceReservation& replaced);

 private:
  friend SpaceReservation;
  struct Waiter;

  [[nodiscard]] std::uint64_t scale_capacity(std::uint64_t basis_points) const;
  [[nodiscard]] std::atomic<std::uint64_t>& get_working_counter(SpacePriority priority);
  [[nodiscard]] std::unexpected<Error> make_disk_full_error(const SpaceReservation& space,
                                                            std::uint64_t bytes) const;
  [[nodiscard]] std::uint64_t get_excess_bytes(RevocableHolder holder, std::uint64_t requested_bytes) const;
  // Notifies no waiter.
  [[nodiscard]] bool try_grow(SpaceReservation& space, std::uint64_t bytes, std::uint64_t capacity_bytes);
  void release_charge(const ChargeKey& key);

  Task<> wait_in_queue(std::shared_ptr<Waiter> waiter, std::stop_token stop, TimePoint deadline);
  // Call after every change of a counter. Takes no lock unless a waiter may be able to proceed.
  void notify_waiters();
  // These require `queue_mutex_`.
  void resolve_waiters();
  void summarize_waiters();
  [[nodiscard]] bool try_resolve_bulk_request(Waiter& waiter, bool is_first);
  [[nodiscard]] bool try_grant_reserve(Waiter& waiter);

  const std::uint64_t capacity_bytes_;
  std::atomic<std::uint64_t> effective_capacity_bytes_;
  std::atomic<std::uint64_t> used_bytes_ = 0;
  std::atomic<std::uint64_t> borrowed_bytes_ = 0;
  std::atomic<std::uint64_t> used_reserve_bytes_ = 0;
  std::atomic<std::uint64_t> pinned_bytes_ = 0;
  std::atomic<std::size_t> outgoing_move_count_ = 0;
  std::atomic<std::int64_t> credit_bytes_ = 0;
  std::atomic<TimePoint> sending_start_time_{};
  std::atomic<TimePoint> rewrite_limit_end_time_ = TimePoint::min();
  std::atomic<TimePoint> last_recovery_time_ = TimePoint::min();

  std::mutex queue_mutex_;  // Guards `waiters_`, and the writes to its summaries below.
  std::list<std::shared_ptr<Waiter>> waiters_;
  std::atomic<std::uint64_t> queued_bulk_bytes_ = 0;
  // The first request for the reserve cannot be granted unless fewer than this many of its bytes are in use.
  std::atomic<std::uint64_t> reserve_grant_threshold_ = 0;
  std::array<std::atomic<bool>, 2> is_revocation_awaited_{};  // Indexed by RevocableHolder.

  std::mutex charge_mutex_;  // Guards the members below.
  std::uint64_t charged_bytes_ = 0;
  std::map<ChargeKey, std::size_t> link_counts_;
};

}  // namespace tabletdb::storage
