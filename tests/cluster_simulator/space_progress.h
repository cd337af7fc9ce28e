// A full cluster always has a way out.
#pragma once

#include "tests/cluster_simulator/run_state.h"

namespace tabletdb::simulator {

// For some seeds, fills the disks until writes are refused, and applies one remedy: expiry, deletion, a
// dropped table or new nodes. Writes must then resume by themselves, also with a stalled backup or a node
// that is down. REQUIRES: the last phase of the run.
void check_space_progress(RunState& state);

}  // namespace tabletdb::simulator
