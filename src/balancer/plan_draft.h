// The plan that the planner's passes fill in, together with the model that they update. Single shard.
#pragma once

#include "balancer/cluster_model.h"

namespace tabletdb::balancer {

// Keeps a burst of decisions of one kind from delaying the next moves.
inline constexpr std::size_t max_decisions_per_plan = 1024;

struct PlanDraft {
  // Adds a change and returns its replacement, which is valid until the next change.
  // REQUIRES: the plan has no change for this tablet yet.
  topology::TabletRecord& edit_tablet(TabletModel& tablet) {
    tablet.is_claimed = true;
    tablet.is_movable = false;
    return plan.changes.emplace_back(*tablet.record, std::vector{*tablet.record}).replacements.front();
  }

  void add_move(ReplicaReference replica, NodeModel& destination, ShardIndex shard) {
    model.move_replica(replica, destination, shard);
    moves.push_back(replica);
  }

  const PlannerInput& input;
  Random& random;
  ClusterModel model;
  Plan plan;
  std::vector<ReplicaReference> moves;  // New ones, which are in `model` but not yet in `plan`.
  std::string data_loss_obstacle;       // A rebuild that only an operator can release.
  std::string obstacle;                 // Some work that cannot start.
  // In flight, with the new ones.
  std::size_t rebuild_count = 0;
  std::size_t split_count = 0;
  std::size_t merge_count = 0;
};

}  // namespace tabletdb::balancer
