// The destination's side of one move: it pulls the tablet's data, and follows the source's writes until the
// handoff (docs/internals/migration.md; checked by models/transfer.pml). Single shard.
//
// The incoming replica belongs to the Reconciler from its creation, so it stays, also across a restart, until
// a newer record decides.
#pragma once

#include "replica/move/move_messages.h"
#include "replica/reconciler.h"
#include "replica/tablet_records.h"
#include "replica/transfer/incoming_transfer.h"
#include "runtime/stop_scope.h"

namespace tabletdb::replica {

class IncomingMove {
 public:
  // REQUIRES: `tablet` has a move to this shard.
  IncomingMove(Receiver& receiver, Reconciler& reconciler, topology::TabletPointer tablet);

  // Runs until `stop` is requested. REQUIRES: it is requested as soon as the move is no longer pending.
  Task<> run(std::stop_token stop);

 private:
  // The data of the incoming replica.
  enum class Base : std::uint8_t {
    none,
    leaving_replica,  // Parts of its snapshots. It purges nothing, so its next snapshot completes them.
    other_voter,      // A complete snapshot.
    unusable,         // May have a value whose tombstone no later snapshot has. Needs a new incarnation.
  };

  Task<Result<>> run_attempt();
  Task<Result<>> fetch_base();
  Task<Result<>> adopt_other_voter(topology::ReplicaLocation voter);
  Task<> wait_for_last_round();
  Task<Result<>> run_last_round();
  Task<Result<>> complete_base(std::optional<RemoteSnapshot> snapshot, std::stop_token stop);
  Task<Result<>> apply_forwards(std::stop_token stop);
  Task<Result<>> create_replica(std::uint64_t fence);
  Task<> request_abort(Error reason);

  Task<Result<RemoteSnapshot>> open_snapshot(topology::ReplicaLocation voter, SnapshotScope scope);
  Task<Result<SnapshotInfo>> begin_round(std::optional<SnapshotScope> scope, ForwardRound round);
  Task<Result<SourceProgress>> update_source(MoveAction action, std::stop_token stop,
                                             Error abort_reason = {});
  Task<> report_progress();

  ReplicaContext shard_;
  Receiver& receiver_;
  Reconciler& reconciler_;
  topology::TabletPointer tablet_;       // The newest record when the attempt began.
  topology::TabletPointer base_tablet_;  // The same for the attempt that adopted another voter.
  MoveKey key_;
  topology::ReplicaLocation source_;
  IncomingTransfer transfer_;
  std::stop_token stop_;
  ReplicaPointer replica_;
  Base base_ = Base::none;
  ForwardRound round_ = 0;
  std::optional<LossWindow> source_window_;  // Set if the source was unconfirmed at its handoff.
  bool is_source_frozen_ = false;  // It purges nothing more, unless this incarnation can no longer commit.
  bool can_use_other_voters_ = true;
  std::optional<StopScope> throttle_wait_;  // Set during wait_for_last_round().
};

}  // namespace tabletdb::replica
