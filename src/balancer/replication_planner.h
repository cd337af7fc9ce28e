// Keeps every tablet at the replication factor of its keyspace: replaces the slots whose data is gone, and
// adds or drops one slot at a time. The tablets with the fewest intact replicas come first.
#pragma once

#include "balancer/plan_draft.h"

namespace tabletdb::balancer {

Task<> plan_replication(PlanDraft& draft);

}  // namespace tabletdb::balancer
