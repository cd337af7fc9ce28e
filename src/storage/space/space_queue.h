// Hands out the disk space for which a writer can wait: bulk data, and the working space of compactions. It
// also tells the holders of revocable space when to return it. Thread-safe.
#pragma once

#include <array>
#include <atomic>
#include <list>
#include <mutex>

#include "runtime/condition.h"
#include "storage/space/disk_budget.h"

namespace tabletdb::storage {

// In the order in which they lose their space.
enum class RevocableHolder : std::uint8_t { compaction, durable_pin };

class SpaceQueue {
 public:
  explicit SpaceQueue(DiskBudget& budget) : budget_(budget) {}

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

  // Call after every change of a counter of the budget. Takes no lock unless a waiter may be able to proceed.
  void notify_waiters();

 private:
  struct Waiter;

  [[nodiscard]] std::uint64_t get_excess_bytes(RevocableHolder holder, std::uint64_t requested_bytes) const;
  Task<> wait_in_queue(std::shared_ptr<Waiter> waiter, std::stop_token stop, TimePoint deadline);
  // These require `mutex_`.
  void resolve_waiters();
  void summarize_waiters();
  [[nodiscard]] bool try_resolve_bulk_request(Waiter& waiter, bool is_first);
  [[nodiscard]] bool try_grant_reserve(Waiter& waiter);

  DiskBudget& budget_;
  std::mutex mutex_;  // Guards `waiters_`, and the writes to its summaries below.
  std::list<std::shared_ptr<Waiter>> waiters_;
  std::atomic<std::uint64_t> queued_bulk_bytes_ = 0;
  // The first request for the reserve cannot be granted unless fewer than this many of its bytes are in use.
  std::atomic<std::uint64_t> reserve_grant_threshold_ = 0;
  std::array<std::atomic<bool>, 2> is_revocation_awaited_{};  // Indexed by RevocableHolder.
};

}  // namespace tabletdb::storage
