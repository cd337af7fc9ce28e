// The source's side of the calls of move_messages.h. It records what the destination of each running
// OutgoingMove has requested and confirmed. Single shard.
#pragma once

#include "replica/move/move_messages.h"
#include "replica/move_report.h"
#include "replica/transfer/snapshot_server.h"

namespace tabletdb::replica {

// The state that an OutgoingMove shares with the calls of its destination.
struct MoveSession {
  ReplicaPointer replica;
  std::shared_ptr<MoveReport> report;
  TimePoint last_call_time;
  TimePoint last_forward_time;
  ForwardQueue forwards;
  ForwardRound round = 0;
  std::uint64_t initial_flush_count = 0;
  bool is_confirmed = false;
  bool has_sent_major_compaction = false;
  std::optional<Error> failure;
  std::stop_source stopped;
  Condition changed;

  // Keeps the first error, and cancels every step of the move.
  void fail(Error error);
};

class MoveServer {
 public:
  // Registers the RPC handlers.
  MoveServer(ReplicaContext shard, Admission& admission, SnapshotServer& snapshots);

  // Serves the calls of `destination`, and gives the replica's writes to session->forwards, until the result
  // is destroyed. REQUIRES: the replica purges nothing for that time.
  [[nodiscard]] std::shared_ptr<void> serve_move(IncarnationId destination,
                                                 std::shared_ptr<MoveSession> session);
  // Ends the current round, whose writes the next one takes from a new snapshot. REQUIRES: it is not sealed.
  void discard_forwards(MoveSession& session);

 private:
  Task<Result<SnapshotInfo>> handle_begin_round(BeginRoundRequest request, rpc::CallContext context);
  Task<Result<ForwardBatch>> handle_read_forwards(ReadForwardsRequest request, rpc::CallContext context);
  Task<Result<SourceProgress>> handle_update(UpdateMoveRequest request, rpc::CallContext context);

  // Also restarts the idle timeout. Fails unless `round`, if it is given, is running.
  Result<std::shared_ptr<MoveSession>> find_session(IncarnationId destination,
                                                    std::optional<ForwardRound> round = {});

  ReplicaContext shard_;
  Admission& admission_;
  SnapshotServer& snapshots_;
  std::map<IncarnationId, std::shared_ptr<MoveSession>> sessions_;
  Condition session_added_;
};

}  // namespace tabletdb::replica
