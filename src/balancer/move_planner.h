// Chooses the moves that can start now, in three passes: live bytes between nodes; then, once those are
// balanced, the ring shares of small tables between nodes, and live bytes between the shards of each node.
//
// A node only sends while it is above its target and only receives while it is below, so no replica is
// relayed through a node that merely has a free slot.
#pragma once

#include "balancer/cluster_model.h"

namespace tabletdb::balancer {

// Applies the moves to `model`, and returns the moved replicas, the most urgent first.
Task<std::vector<ReplicaReference>> plan_moves(ClusterModel& model, PlannerInput input, Random& random);

}  // namespace tabletdb::balancer
