// Chooses, for a whole scale-out, scale-in or correction, which replicas go to which shards.
//
// Only nodes above their target send and only nodes below it receive, so the moved bytes are minimal. Within
// that, the members of a replica group give up the same tablets, and a replica goes to a shard that is
// already a peer of the tablet's other shards. One destination is filled before the next, so each has few
// sources.
#pragma once

#include "balancer/cluster_model.h"

namespace tabletdb::balancer {

// Adds to the scheduled destinations of the replicas. REQUIRES: the targets include the load of the nodes
// that are leaving.
Task<> schedule_balance(ClusterModel& model);

}  // namespace tabletdb::balancer
