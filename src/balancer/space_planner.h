// Frees disk space for the rebuilds, drains, restores and splits that fit nowhere although the cluster has
// free capacity, by evicting replicas: moving them off one node, whatever the balance. See
// docs/internals/balancer.md.
#pragma once

#include "balancer/plan_draft.h"

namespace tabletdb::balancer {

// Serves draft.space_requests, restores and splitting tablets. It withholds the space from the later passes.
Task<> plan_evictions(PlanDraft& draft);

// Keeps later moves out of the space that a restore has yet to fill, which makes a node that imports slowly
// look underused. An empty replica of a restoring table is expected to reach the mean size of the filled
// ones.
void reserve_import_space(ClusterModel& model);

}  // namespace tabletdb::balancer
