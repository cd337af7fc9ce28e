// Logged batches, and the check of their atomicity. Each batch has some writes to the tables of the workload,
// which their histories check, and two marker rows that nothing overwrites, which show whether it was
// applied.
#pragma once

#include "tests/cluster_simulator/run_state.h"

namespace tabletdb::simulator {

// Does nothing unless the seed has logged batches.
void create_marker_table(RunState& state);
void send_logged_batch(RunState& state, server::Shard& shard);
// Empties the batch log. Then every batch must be applied completely, or have no part that was or is visible.
// The next check_tables() checks the parts. REQUIRES: no request is running.
void check_batches_atomic(RunState& state);
void check_restored_batches_atomic(RunState& state, const TableSchema& restored_markers);

}  // namespace tabletdb::simulator
