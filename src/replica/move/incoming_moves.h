// Runs an IncomingMove for each move to this shard that the view has. Single shard.
#pragma once

#include <map>

#include "replica/move/incoming_move.h"

namespace tabletdb::replica {

class IncomingMoves {
 public:
  // Registers the RPC handler.
  IncomingMoves(Receiver& receiver, Reconciler& reconciler);

  // REQUIRES: the Reconciler has started.
  void start();
  Task<> close();
  [[nodiscard]] std::size_t get_move_count() const { return moves_.size(); }

 private:
  struct RunningMove {
    MoveKey key;
    std::stop_source ended;
  };

  void handle_update(const topology::TopologyUpdate& update);
  void start_moves(const std::vector<topology::TabletPointer>& tablets);
  Task<> run_move(topology::TabletPointer tablet, std::stop_source ended);
  Task<Result<Acknowledgement>> handle_commit(NotifyCommitRequest request, rpc::CallContext context);

  ReplicaContext shard_;
  Receiver& receiver_;
  Reconciler& reconciler_;
  std::map<IncarnationId, RunningMove> moves_;  // By destination.
  Condition move_ended_;
  topology::TopologyView::Subscription subscription_;
  TaskGroup tasks_;
};

}  // namespace tabletdb::replica
