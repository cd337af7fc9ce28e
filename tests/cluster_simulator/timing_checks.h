// P4, P5 and P6 are bounds on time, so they are measured without faults: tablets move under load while every
// compaction is stalled and a throttled backup holds their files.
#pragma once

#include "tests/cluster_simulator/run_state.h"

namespace tabletdb::simulator {

// REQUIRES: the cluster has settled. Leaves the balancer paused and uploads throttled.
void check_timing(RunState& state);

}  // namespace tabletdb::simulator
