// The steps of a seed whose cluster was created by the previous binary. In other seeds they do nothing.
#pragma once

#include "tests/cluster_simulator/run_state.h"

namespace tabletdb::simulator {

// Selects the old or the new binary for the nodes that start next, and restarts one if the seed has faults.
void change_binary(RunState& state);
// For all nodes that start from now on.
void install_new_binary(RunState& state);
// Under load. REQUIRES: every node has been stopped since install_new_binary().
void finalize_upgrade(RunState& state);

}  // namespace tabletdb::simulator
