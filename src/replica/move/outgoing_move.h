// The source's side of one move: it freezes its purges, lets the destination pull, and hands over its vote
// (docs/internals/migration.md; checked by models/handoff.pml). Cleanup, and removing an abandoned move from
// its record, are left to the Reconciler. Single shard.
#pragma once

#include "replica/move/move_server.h"
#include "replica/tablet_records.h"

namespace tabletdb::replica {

class OutgoingMove {
 public:
  // REQUIRES: `tablet` is in the view, has the range of `replica`, and has a move whose source it is.
  OutgoingMove(ReplicaContext shard, MoveServer& server, ReplicaPointer replica,
               const topology::TabletRecord& tablet, const std::shared_ptr<MoveReport>& report);

  // Pauses the replica's compaction and leaves it paused. On success the view has the committed record. After
  // a failure the move can never commit to this destination, unless `stop` was requested.
  // REQUIRES: Admission::close() precedes a request of `stop`.
  Task<Result<>> run(std::stop_token stop);
  // True if a major compaction is pending that the destination has not been told of.
  [[nodiscard]] bool has_unsent_major_compaction() const {
    return !session_->has_sent_major_compaction && replica_->get_compactions().is_major_pending();
  }

 private:
  Task<Result<>> run_stages();
  Task<Result<>> wait_for_catch_up();
  Task<Result<>> wait_for_metadata_store();
  Task<Result<>> hand_off();
  Task<Result<>> commit(TimePoint handoff_deadline);
  Task<Result<>> reach_sync_point(std::string_view name);

  Task<> monitor_destination(std::stop_token stop);
  Task<> track_backup_pins(std::stop_token stop);
  [[nodiscard]] bool has_committed() const;
  [[nodiscard]] std::stop_token get_stop_token() const { return session_->stopped.get_token(); }

  ReplicaContext shard_;
  MoveServer& server_;
  ReplicaPointer replica_;
  MoveReport& report_;
  MoveKey key_;
  std::shared_ptr<MoveSession> session_;
  bool has_requested_commit_ = false;
};

}  // namespace tabletdb::replica
