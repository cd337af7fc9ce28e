// Takes one node out of the cluster with the operator's command, and adds none for it.
#pragma once

#include "tests/cluster_simulator/run_state.h"

namespace tabletdb::simulator {

// Does nothing unless the command has refused every earlier call.
void start_scale_in(RunState& state);

// Restores the spare node that the timing phase and the staged races need. REQUIRES: the cluster is settled.
void replace_scaled_in_node(RunState& state);

}  // namespace tabletdb::simulator
