// Lets several rounds read one state of a partition. The replicas that answer the first round keep a
// snapshot, and the later rounds ask exactly those, because another quorum can have other unacknowledged
// writes. Single shard.
#pragma once

#include "coordinator/read_time.h"
#include "coordinator/replica_ranking.h"
#include "runtime/task_group.h"

namespace tabletdb::coordinator {

class QuorumSnapshot {
 public:
  // `senders` runs the requests that release the snapshot. Both arguments must outlive this object.
  QuorumSnapshot(const RequestContext& context, TaskGroup& senders) : context_(context), senders_(senders) {}
  QuorumSnapshot(const QuorumSnapshot&) = delete;
  QuorumSnapshot& operator=(const QuorumSnapshot&) = delete;
  ~QuorumSnapshot() { release_replicas(); }

  // Returns the reference for the requests of a round on `tablet`. It names a new snapshot unless is_open().
  [[nodiscard]] messages::ReadSnapshotReference begin_round(const topology::TabletPointer& tablet);
  // Records which replicas gave the result of the round. Returns the `period` of the first round.
  [[nodiscard]] ReadPeriod complete_round(std::span<const std::size_t> slots, ReadPeriod period);
  // The results so far are void, and the next round opens another snapshot.
  void record_loss();
  // The rounds from now on ask every responsive voter, because one could not store a read repair.
  void require_all_replicas() { needs_all_replicas_ = true; }

  [[nodiscard]] bool needs_all_replicas() const { return needs_all_replicas_; }
  [[nodiscard]] bool is_open() const { return !holders_.empty(); }
  [[nodiscard]] int get_loss_count() const { return loss_count_; }
  // The slots of the replicas that hold the snapshot. Fails unless they are a responsive quorum.
  [[nodiscard]] Result<ReplicaRanking::SlotList> find_slots(const Quorum& quorum) const;

 private:
  void release_replicas();

  const RequestContext& context_;
  TaskGroup& senders_;
  topology::TabletPointer tablet_;  // Of the first round. Any of its voters may have opened the snapshot.
  std::uint64_t id_ = 0;
  std::vector<IncarnationId> holders_;
  ReadPeriod period_;
  int loss_count_ = 0;
  bool needs_all_replicas_ = false;
};

}  // namespace tabletdb::coordinator
