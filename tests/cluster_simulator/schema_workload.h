// CQL clients that write and read one table by its name, while it is truncated, dropped and created again,
// and its consistency_floor is lowered and raised.
#pragma once

#include "tests/cluster_simulator/truncation_history.h"

namespace tabletdb::simulator {

class RunState;

struct SchemaWorkload {
  TruncationHistory history;
  std::vector<TickInterval> acknowledged_writes;  // The key of each row is the start of its write.
  bool is_statement_running = false;
  bool may_be_dropped = false;
  std::size_t quorum_floor_tick = 0;   // Reads that start later are not stale.
  bool may_lower_floor_later = false;  // Such a statement has lost its client.
};

// These do nothing unless the seed has the action `change_schema`.
void create_changing_table(RunState& state);
void send_schema_request(RunState& state);
// Also drops the table. REQUIRES: no fault is active and no request is running.
void check_schema_changes(RunState& state);

}  // namespace tabletdb::simulator
