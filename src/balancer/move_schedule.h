// The moves that the planner intends to make, kept from one plan to the next.
//
// A tablet moves one replica at a time, and a plan starts only a few moves. If each plan chose its own
// replicas, the members of a replica group would give up different tablets to different shards. So all
// destinations are chosen at once, and plans only decide the order. The schedule is a preference: each move
// is checked again when it starts, and a new leader computes its own. A plain value.
#pragma once

#include <memory>
#include <vector>

#include "topology/records.h"

namespace tabletdb::balancer {

struct ShardKey {
  std::uint32_t node = 0;  // The index in Topology::get_nodes().
  ShardIndex shard = 0;

  friend auto operator<=>(const ShardKey&, const ShardKey&) = default;
};

// Also applies to the tablets into which `range` splits.
struct ScheduledMove {
  std::uint32_t table = 0;  // The index in ClusterModel::tables.
  TabletRange range;
  ShardKey source;
  ShardKey destination;
};

struct MoveSchedule {
  std::shared_ptr<const std::vector<ScheduledMove>> moves;  // In the order of tables and tokens; can be null.
  bool is_regrouping = false;                               // The moves reduce peers, and keep the loads.
  std::size_t membership_hash = 0;                          // Of the nodes and tables that it is valid for.
  double deviation = 0;  // The greatest distance of a node from its target level that the moves would leave.
  TimePoint next_check_time;
  TimePoint next_regroup_time;
};

}  // namespace tabletdb::balancer
