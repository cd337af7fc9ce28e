// Fills a replica without a vote from the voters of its tablet, and makes it a voter
// (docs/internals/migration.md). Single shard.
//
// It adopts the snapshot of one voter, and pulls what that lacks from enough others to intersect every
// quorum. All are fenced first, so they have every write that was acknowledged under an earlier record. A
// later write has a quorum without this replica.
//
// An incarnation gets only one attempt that changes it. What a failed attempt left can have a row without its
// tombstone, which the sources may purge before the next attempt. So the slot then gets a new incarnation,
// which reuses the received files.
#pragma once

#include "replica/rebuild/voter_snapshots.h"
#include "replica/restart_detector.h"
#include "replica/transfer/incoming_transfer.h"

namespace tabletdb::replica {

class Rebuild {
 public:
  // `is_new` is false for a replica that an earlier run of this shard created.
  Rebuild(ReplicaContext shard, Receiver& receiver, ReplicaPointer replica, bool is_new);

  // On success the view shows the replica as a voter, or no longer lists it. Call again after a failure.
  Task<Result<>> run(std::stop_token stop);
  // Call once the replica votes.
  void release_files() { transfer_.release_files(); }
  [[nodiscard]] bool is_filled() const { return state_ == State::filled; }

 private:
  enum class State : std::uint8_t { unchanged, recovered, partly_filled, filled };

  // Returns nullptr unless the view lists the replica without a vote.
  [[nodiscard]] topology::TabletPointer find_tablet() const;
  Task<Result<>> update_slot(std::stop_token stop);

  Task<Result<>> fill(std::stop_token stop);
  Task<Result<>> copy_intact_voters(topology::TabletPointer tablet,
                                    std::vector<topology::ReplicaLocation> voters, RestartDetector& restarts,
                                    std::stop_token stop);
  Task<Result<>> merge_damaged_voters(OpenSnapshotRequest request, std::stop_token stop);

  ReplicaContext shard_;
  Receiver& receiver_;
  ReplicaPointer replica_;
  State state_;
  topology::RecordVersion compared_repaired_version_ = 0;
  IncomingTransfer transfer_;
};

}  // namespace tabletdb::replica
