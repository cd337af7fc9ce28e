// Sends a write to the replicas of its tablet, and retries until a quorum has it. Single shard.
#pragma once

#include <set>

#include "coordinator/backdated_writes.h"
#include "coordinator/write_sender.h"

namespace tabletdb::coordinator {

[[nodiscard]] std::vector<std::size_t> list_responsive_voters(const RequestContext& context,
                                                              const topology::TabletRecord& tablet);
[[nodiscard]] bool has_responsive_majority(const RequestContext& context,
                                           const topology::TabletRecord& tablet);

// Fails with `conflict` if `partition`, which was built from `schema`, would lose a write to a column that
// the view shows as dropped. REQUIRES: the view has the table.
[[nodiscard]] RequestResult<> check_columns(const RequestContext& context, const TableSchema& schema,
                                            const Partition& partition);

// A repair covers all tombstones before its horizon. One that is dated earlier by a slow clock or a long
// pause, but arrives later, could be purged before every replica has it; so it is dated at the horizon.
[[nodiscard]] Bytes encode_after_horizon(const Partition& partition, WallSeconds horizon);

// The commit log of every node takes a mutation of several times this size.
inline constexpr std::size_t small_write_bytes = 16 * kibibyte;
// Fails with `invalid_argument` if too few replicas for `quorum` take a mutation of `byte_count` bytes.
[[nodiscard]] RequestResult<> check_write_size(const RequestContext& context, const Quorum& quorum,
                                               std::size_t byte_count);
// The same for the current quorum of `partition`. Succeeds if there is none.
[[nodiscard]] RequestResult<> check_write_size(const RequestContext& context, TableId table,
                                               const Partition& partition, Consistency consistency);

// A write between its two steps. REQUIRES: it is passed to WriteCoordinator::finish_write().
class StartedWrite {
 public:
  // While this is true, the caller may await wait_for_replicas() in its own coroutine frame. That is faster
  // than waiting in finish_write(), because every frame that waits leaves the CPU cache.
  [[nodiscard]] bool is_waiting() const { return !round_->is_decided() && round_->skipped_slots.none(); }
  Condition::Waiter wait_for_replicas() { return round_->decided.wait(); }
  // Null if the write has not been sent.
  [[nodiscard]] const topology::TabletRecord* find_tablet() const { return round_->quorum.tablet.get(); }

 private:
  friend class WriteCoordinator;

  explicit StartedWrite(WriteRoundPointer round) : round_(std::move(round)) {}

  WriteRoundPointer round_;
};

class WriteCoordinator {
 public:
  explicit WriteCoordinator(const RequestContext& context);
  // Waits for the writes that continue to the remaining replicas after their quorum was reached.
  Task<> close() { return sender_.close(); }

  // Encodes `partition`, which the caller may then free, and sends it unless that must wait or fail.
  [[nodiscard]] StartedWrite start_write(const TableSchema& schema, const Partition& partition,
                                         Consistency consistency, TimePoint deadline);
  Task<RequestResult<>> finish_write(const TableSchema& schema, StartedWrite write, Consistency consistency);
  // Both steps.
  Task<RequestResult<>> write(const TableSchema& schema, const Partition& partition, Consistency consistency,
                              TimePoint deadline);
  // One attempt at QUORUM under exactly the record `tablet`. A redirect fails with `closed`.
  Task<RequestResult<>> write_once(topology::TabletPointer tablet, Partition partition,
                                   messages::WriteOrigin origin, TimePoint deadline);

  [[nodiscard]] MissedWrites& get_missed_writes() { return missed_writes_; }
  [[nodiscard]] BackdatedWriteChecker& get_backdated_write_checker() { return backdated_writes_; }

 private:
  class ReplacedRounds;

  // `round` is replaced whenever the record of its tablet or table has changed.
  Task<RequestResult<>> run_attempts(const TableSchema& schema, Consistency consistency,
                                     WriteRoundPointer& round);
  Task<RequestResult<>> send_again(const TableSchema& schema, Consistency consistency,
                                   WriteRoundPointer& round, ReplacedRounds& replaced_rounds);
  // Returns when the round has a quorum, or cannot get one without a retry.
  Task<> wait_for_attempt(const WriteRoundPointer& round);
  [[nodiscard]] bool is_retryable(const WriteRound& round) const;

  const RequestContext& context_;
  std::multiset<TimePoint> space_waiter_deadlines_;  // Of the writes that full disks keep refusing.
  BackdatedWriteChecker backdated_writes_{context_};
  MissedWrites missed_writes_;
  WriteSender sender_{context_, missed_writes_};
};

}  // namespace tabletdb::coordinator
