// Tells the operator what the cluster is waiting for.
#pragma once

#include "balancer/plan_draft.h"

namespace tabletdb::balancer {

// Completes "waiting for". Empty if the cluster has converged. REQUIRES: the draft is complete.
[[nodiscard]] std::string describe_wait(const PlanDraft& draft, bool has_withheld_moves);

}  // namespace tabletdb::balancer
