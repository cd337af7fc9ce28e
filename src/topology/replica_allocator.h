// Chooses the shards of a new table's tablets.
//
// Two shards are peers if they have replicas of one tablet, and the shards of a tablet are a replica group. A
// shard batches its writes for each peer, so the tablets of all tables should lie on few groups. The least
// loaded shard therefore takes its present peers while they are below their share of the table. New peers are
// on nodes that share few groups with its node, so that many nodes take part in a rebuild.
#pragma once

#include "topology/placement.h"

namespace tabletdb::topology {

// Returns the replicas of each tablet. REQUIRES: there are at least `replication_factor` active nodes.
Task<std::vector<std::vector<ReplicaLocation>>> allocate_replicas(const Topology& topology,
                                                                  std::size_t tablet_count,
                                                                  std::size_t replication_factor,
                                                                  Random& random);

}  // namespace tabletdb::topology
