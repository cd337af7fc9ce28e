// What operators and the balancer do to a running cluster. None waits for its result.
#pragma once

#include "tests/cluster_simulator/run_state.h"

namespace tabletdb::simulator {

inline constexpr std::string_view backup_location = "/backups";

[[nodiscard]] topology::KeyspaceRecord make_keyspace(std::string_view name, std::uint32_t replication_factor);
// Returns `tablet` with a move of a random replica to a random shard, if placement allows one.
[[nodiscard]] std::optional<topology::TabletRecord> draw_move(RunState& state,
                                                              const topology::Topology& topology,
                                                              const topology::TabletRecord& tablet);
void change_tablet(RunState& state, server::Shard& shard, const topology::TabletRecord& expected,
                   const topology::TabletRecord& replacement);
void update_node(RunState& state, NodeId node, const std::function<void(topology::NodeRecord&)>& update);
void start_backup(RunState& state, bool may_meet_faults = true);
void start_repair(RunState& state, TableId table);
void set_replication_factor(RunState& state, std::string_view keyspace, std::uint32_t replication_factor);
// A power loss of all nodes. Runs the simulation until they have begun to start.
void restart_all_nodes(RunState& state);

}  // namespace tabletdb::simulator
