// Races that need an idle cluster, a wait for gc_grace and several events in one order, which random rounds
// do not produce. Each orders the events on a new table with random data; the ordinary checks judge the
// result.
#pragma once

#include "tests/cluster_simulator/run_state.h"

namespace tabletdb::simulator {

// Each runs the simulation, and ends its own faults. REQUIRES: the cluster is settled, and not filled.
[[nodiscard]] std::span<const Action> list_staged_races();

}  // namespace tabletdb::simulator
