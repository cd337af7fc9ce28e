// Keeps the MoveSchedule valid, and starts the moves of one that regroups.
#pragma once

#include "balancer/plan_draft.h"

namespace tabletdb::balancer {

// Sets plan.schedule, and enters its remaining moves in the model. It is that of the last plan unless the
// nodes or tables have changed, or the loads have drifted from it.
Task<> update_schedule(PlanDraft& draft);

// Starts at most one move from and to each node, in an order that keeps every shard within a few tablets of
// its load. REQUIRES: plan.schedule.is_regrouping.
Task<> plan_regrouping(PlanDraft& draft);

// True if `tablet` has a move that is part of such a schedule.
[[nodiscard]] bool is_regrouping_move(const PlanDraft& draft, const topology::TabletRecord& tablet);

}  // namespace tabletdb::balancer
