// The checks that need a cluster without faults. They run the simulation, and report to the RunState.
#pragma once

#include "tests/cluster_simulator/run_state.h"

namespace tabletdb::simulator {

// Runs until `find_violation()` returns nothing, and reports its last result after `timeout`. Returns false
// if the run has a violation.
bool wait_until_satisfied(RunState& state, Duration timeout,
                          const std::function<std::optional<Violation>()>& find_violation);

// Every node serves, all work has ended, and the disks hold exactly the files of the recorded replicas.
void check_settled(RunState& state);
// All replicas come to hold the same live data, without the help of client reads.
void check_replicas_equal(RunState& state);
// P1, by a read of every table.
void check_tables(RunState& state);
// Restores a complete backup, and checks it against the history. Calls `run_faults` once the job has started.
void check_restore(RunState& state, const std::function<void()>& run_faults);

template <typename Request>
Result<typename Request::Response> call_node(RunState& state, const Request& request) {
  return state.cluster.run([&](server::Shard& shard) {
    return shard.rpc->call(shard.rpc->get_local_address(), request, {.timeout = 30s});
  });
}

}  // namespace tabletdb::simulator
