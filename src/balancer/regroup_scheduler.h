// Chooses the moves that put the tablets of a balanced cluster on few replica groups.
//
// Every shard keeps its load. Large groups stay as they are. The other tablets are packed into them or into
// new groups, each until one member is full, and as far as possible where they already have a replica.
#pragma once

#include "balancer/cluster_model.h"

namespace tabletdb::balancer {

// Schedules nothing and returns false unless shards have many peers, and the moves remove a large part of
// them. REQUIRES: the targets are assigned, and no move is scheduled.
Task<bool> schedule_regrouping(ClusterModel& model);

}  // namespace tabletdb::balancer
