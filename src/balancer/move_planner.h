// Chooses the moves that can start now, in three passes: live bytes between nodes; then, once those are
// balanced, the ring shares of small tables between nodes, and live bytes between the shards of each node.
//
// A node only sends while it is above its target and only receives while it is below, so no replica is
// relayed through a node that merely has free quota.
#pragma once

#include "balancer/plan_draft.h"

namespace tabletdb::balancer {

// Adds the moves, the most urgent first. Returns false while the first pass has priority over all other
// moves.
Task<bool> plan_moves(PlanDraft& draft);

}  // namespace tabletdb::balancer
