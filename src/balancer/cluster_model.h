// The planner's working copy of the cluster: the records joined with the load reports, in arrays. A replica
// that is moving already counts at its destination. It points into the PlannerInput. Single shard.
#pragma once

#include <array>

#include "balancer/planner.h"
#include "topology/placement.h"

namespace tabletdb::balancer {

// One quantity, measured in both ways in which the planner balances.
struct Load {
  double bytes = 0;
  double ring_share = 0;  // The sum of the token ring fractions of the replicas of small tables.
};
using Metric = double Load::*;

struct ReplicaReference {
  std::uint32_t tablet = 0;
  std::uint8_t slot = 0;
};

struct ShardModel {
  const ShardStatus* status = nullptr;
  Load load;
  std::uint32_t outgoing_count = 0;
  std::uint32_t incoming_count = 0;
  std::vector<ReplicaReference> replicas;  // Those that could move when the model was built.
};

struct NodeModel {
  const topology::NodeRecord* record = nullptr;
  topology::FailureDomain domain;
  double capacity = 0;
  bool is_reachable = false;
  bool is_excluded = false;  // Unreachable for node_exclusion_timeout.
  bool is_counted = false;   // Takes part in the targets: not excluded, and its load is known.
  bool is_sending = false;   // To another node.
  bool is_receiving = false;
  double admissible_bytes = 0;  // What further moves may bring.
  Load load;
  Load target;
  std::vector<ShardModel> shards;
};

struct TableModel {
  const topology::TableRecord* record = nullptr;
  double bytes = 0;                // Of one copy.
  bool is_small = false;           // Its bytes say little about its future ingest.
  double ring_share_per_byte = 0;  // Of node capacity, if the table were evenly spread.
  std::vector<float> ring_shares;  // By node.
};

struct ReplicaModel {
  double bytes = 0;
  topology::FailureDomain domain;
  ShardIndex shard = 0;
  bool is_reported = false;
  bool has_moved = false;
};

struct TabletModel {
  [[nodiscard]] std::span<const ReplicaModel> get_replicas() const {
    return {replicas.data(), replica_count};
  }

  const topology::TabletRecord* record = nullptr;
  std::uint32_t table = 0;
  std::uint8_t replica_count = 0;
  bool is_movable = false;
  bool is_split_ready = false;
  bool has_unreachable_move = false;
  double ring_share = 0;
  double reported_bytes = 0;  // The mean of the replicas that reported exactly this range.
  std::array<ReplicaModel, topology::max_replication_factor> replicas;
};

struct ClusterModel {
  [[nodiscard]] Load get_load(const TabletModel& tablet, std::size_t slot) const {
    return {tablet.replicas[slot].bytes, tables[tablet.table].is_small ? tablet.ring_share : 0};
  }
  // Updates the loads and the move counts.
  void move_replica(ReplicaReference reference, NodeModel& destination, ShardIndex destination_shard);
  // Adds (`sign` 1) or removes (-1) the load of a replica where it now is.
  void account_replica(const TabletModel& tablet, std::size_t slot, int sign);

  std::vector<NodeModel> nodes;  // Indexed by FailureDomain::node.
  std::size_t rack_count = 0;
  std::vector<TableModel> tables;
  std::vector<TabletModel> tablets;
  std::string missing_report;  // Describes one report that a reachable shard has not sent yet, if any.
};

// Leaves the targets at zero.
Task<ClusterModel> build_cluster_model(PlannerInput input);

}  // namespace tabletdb::balancer
