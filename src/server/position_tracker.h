// Lets others remember how much this node has made durable, so that it can recognize its own disk as rolled
// back. Every RPC response tells its caller; this class also tells two peers and etcd. Runs on shard 0.
#pragma once

#include "model/durable_position.h"
#include "server/boot_witness.h"

namespace tabletdb::server {

// Returns an empty string if `positions` include what is `expected`.
[[nodiscard]] std::string describe_position_gap(const PositionList& positions, const PositionList& expected);

// The highest positions of `node` that etcd and the reachable peers have seen.
Task<Result<PositionList>> fetch_seen_positions(Shard& shard, rpc::RpcService& rpc, NodeId node,
                                                std::stop_token stop);

Task<PositionList> get_local_positions(const ShardList& shards);

class PositionTracker {
 public:
  // REQUIRES: the storage and the RPC service of every shard exist.
  PositionTracker(const ShardList& shards, BootWitness& witness, std::optional<topology::BootId> boot_id);

  void start();
  // Returns when etcd has that position, or a peer if etcd is slow. Fails after a timeout.
  Task<Result<>> wait_until_published(ShardIndex shard, std::uint64_t manifest_position);
  // The peers then keep their reports of this node.
  void clear_boot_id() { boot_id_.reset(); }
  // Publishes once more.
  Task<> close();

 private:
  Task<Result<>> publish_to_peers(PositionList positions, std::stop_token stop);
  Task<Result<>> publish_to_etcd(PositionList positions, std::stop_token stop);
  using Publisher = Task<Result<>> (PositionTracker::*)(PositionList, std::stop_token);
  Task<> run_publisher(Publisher publish, PositionList& published, Duration min_interval,
                       Duration interval_per_node);

  const ShardList& shards_;
  Shard& first_;
  BootWitness& witness_;
  std::optional<topology::BootId> boot_id_;
  std::map<NodeId, PositionList> received_;
  PositionList etcd_positions_;
  PositionList peer_positions_;
  PositionList awaited_positions_;
  Condition awaited_changed_;
  Condition published_changed_;
  TaskGroup tasks_;
};

}  // namespace tabletdb::server
