// Joins the records with the load reports.
#pragma once

#include "balancer/cluster_model.h"

namespace tabletdb::balancer {

// Leaves the targets at zero, and schedules no move.
Task<ClusterModel> build_cluster_model(PlannerInput input);

}  // namespace tabletdb::balancer
