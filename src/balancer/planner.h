// Decides the next rebuilds, moves, splits and merges. The plan depends only on the input and the random
// generator; the planner is a task only so that it can yield. docs/internals/balancer.md describes its
// policy.
#pragma once

#include "balancer/cluster_loads.h"
#include "balancer/move_history.h"
#include "topology/catalog.h"

namespace tabletdb::balancer {

inline constexpr std::uint32_t max_rebuilds_per_shard = 4;
// Siblings merge only after they have been small and idle for this long.
inline constexpr Duration merge_delay = 60s;
// Regrouping starts only after the nodes and tables have been the same, and the bytes balanced, for this
// long.
inline constexpr Duration regroup_delay = 60s;
// A node whose polls have failed for this long no longer counts in the targets of the other nodes, and its
// moves no longer count in their limits. The moves stay in the records, so they resume if it returns, unless
// no other tablet can move in their place.
inline constexpr Duration node_stall_timeout = 3s;
// A node whose polls have failed for this long is no longer waited for. Its moves are aborted, and its
// rebuilds go elsewhere.
inline constexpr Duration node_exclusion_timeout = 30s;

// REQUIRES: nothing changes until the plan is complete.
struct PlannerInput {
  const topology::Topology& topology;
  const ClusterLoads& loads;
  const MoveHistory& history;
  TimePoint now;
  bool is_node_set_stable = true;        // False while more new nodes are likely to register.
  bool has_recent_registration = false;  // In the first part of that time.
};

struct Plan {
  std::vector<topology::TabletChange> changes;  // For distinct tablets; the most urgent first.
  std::vector<ActiveMove> moves;                // Those in flight and those in `changes`, for MoveHistory.
  std::vector<TabletKey> merge_candidates;      // The lower siblings, for MoveHistory.
  std::vector<SlotKey> request_moves;           // The replicas that `changes` moves for their requests.
  MoveSchedule schedule;                        // For MoveHistory.
  std::vector<NodeId> drained_nodes;            // Decommissioning, and without replicas.
  std::string waiting_for;                      // Empty if the cluster is settled, apart from regrouping.
};

Task<Plan> compute_plan(PlannerInput input, Random& random);

[[nodiscard]] double compute_mean_shard_capacity(const topology::Topology& topology);
// The target_tablet_bytes of a table that sets none.
[[nodiscard]] std::uint64_t compute_default_tablet_bytes(const topology::Topology& topology);

}  // namespace tabletdb::balancer
