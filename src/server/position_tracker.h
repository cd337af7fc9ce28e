// Lets others remember how much this node has made durable, so that it can recognize its own disk as rolled
// back. Every RPC response tells its caller; this class also tells two peers and etcd. Runs on shard 0.
#pragma once

#include "model/durable_position.h"
#include "server/shard.h"

namespace tabletdb::server {

// The highest positions of `node` that etcd and the reachable peers have seen.
Task<Result<PositionList>> fetch_seen_positions(Shard& shard, rpc::RpcService& rpc, NodeId node,
                                                std::stop_token stop);

Task<PositionList> get_local_positions(const ShardList& shards);

class PositionTracker {
 public:
  // REQUIRES: the storage and the RPC service of every shard exist.
  explicit PositionTracker(const ShardList& shards);

  void start();
  // Publishes once more.
  Task<> close();

 private:
  Task<Result<>> publish_to_peers(PositionList positions, std::stop_token stop);
  Task<Result<>> publish_to_etcd(PositionList positions, std::stop_token stop);
  using Publisher = Task<Result<>> (PositionTracker::*)(PositionList, std::stop_token);
  Task<> run_publisher(Publisher publish, Duration min_interval, Duration interval_per_node);

  const ShardList& shards_;
  Shard& first_;
  std::map<NodeId, PositionList> received_;
  TaskGroup tasks_;
};

}  // namespace tabletdb::server
