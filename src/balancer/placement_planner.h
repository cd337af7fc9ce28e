// The moves that placement demands, whatever the loads are.
#pragma once

#include "balancer/plan_draft.h"

namespace tabletdb::balancer {

// Moves replicas off decommissioning nodes, and lists the nodes that have none left.
Task<> plan_drains(PlanDraft& draft);

// Moves a replica out of a rack that has at least two more replicas of its tablet than another rack has.
Task<> plan_rack_repairs(PlanDraft& draft);

}  // namespace tabletdb::balancer
