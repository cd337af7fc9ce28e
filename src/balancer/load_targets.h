// The load that each node would have if replicas were infinitely divisible: the same fraction of every node's
// capacity, as far as the placement rule allows. A node holds at most one replica of each tablet, and a rack
// can be forced to hold more or less than its share.
#pragma once

#include "balancer/cluster_model.h"

namespace tabletdb::balancer {

// Sets `target.*metric` of every counted node.
Task<> assign_targets(ClusterModel& model, Metric metric);

}  // namespace tabletdb::balancer
