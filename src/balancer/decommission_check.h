// Tells an operator beforehand whether the cluster can do without a node.
#pragma once

#include "balancer/planner.h"

namespace tabletdb::balancer {

// `node` is the record as it would be: decommissioning or removed. Fails with `invalid_argument`, and the
// numbers, if too few nodes would remain, if a replica would have no destination or no space, or if
// acknowledged writes could be lost and the record does not accept that. A node without a report counts as
// unavailable. Unless `accepts_fewer_racks`, a replica has no destination where it would join more of its
// peers in one rack.
Task<Result<>> check_decommission(topology::Topology topology, ClusterLoads loads, topology::NodeRecord node,
                                  bool accepts_fewer_racks = false);

}  // namespace tabletdb::balancer
