// Splits and merges. A merge is requested in the record of the lower sibling; from then on both siblings move
// only towards each other, one replica at a time, until one transaction can replace them by their parent.
#pragma once

#include "balancer/plan_draft.h"

namespace tabletdb::balancer {

[[nodiscard]] bool should_start_split(const ClusterModel& model, const TabletModel& tablet);

// Co-locates, commits or withdraws the requested merges.
Task<> advance_merges(PlanDraft& draft);

// Starts splits, lists the candidates for a merge and, if `may_merge`, requests those that are old enough.
Task<> start_resizes(PlanDraft& draft, bool may_merge);

}  // namespace tabletdb::balancer
