// Tells an operator beforehand what the balancer will move, by running the planner on a copy of the records
// in which every move completes at once.
#pragma once

#include "balancer/planner.h"

namespace tabletdb::balancer {

struct NodeTransfers {
  std::uint64_t sent_bytes = 0;
  std::uint64_t received_bytes = 0;
};

struct MoveRoute {
  topology::ReplicaLocation source;
  topology::ReplicaLocation destination;
};

// Omits moves between the shards of one node, which copy nothing.
struct MovePreview {
  std::uint64_t move_count = 0;
  std::uint64_t moved_bytes = 0;
  std::map<NodeId, NodeTransfers> nodes;
  std::vector<MoveRoute> first_moves;  // Those that start together.
};

// The moves in flight, and those that follow until the cluster is balanced, even if the balancer is paused.
// Tablets keep their present ranges and sizes. A node that `loads` lacks keeps its replicas and gets none.
Task<Result<MovePreview>> preview_moves(topology::Topology topology, ClusterLoads loads,
                                        std::vector<topology::NodeRecord> new_nodes, std::stop_token stop);

}  // namespace tabletdb::balancer
