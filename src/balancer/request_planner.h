// Moves the busiest replicas off the shards that serve far more requests than the mean. A replica of about
// the same size goes the other way, so the bytes stay balanced.
#pragma once

#include "balancer/plan_draft.h"

namespace tabletdb::balancer {

// REQUIRES: the byte targets are assigned.
Task<> plan_request_moves(PlanDraft& draft);

}  // namespace tabletdb::balancer
