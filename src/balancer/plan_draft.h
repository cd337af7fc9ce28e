// The plan that the planner's passes fill in, together with the model that they update. Single shard.
#pragma once

#include "balancer/cluster_model.h"

namespace tabletdb::balancer {

// Keeps a burst of decisions of one kind from delaying the next moves.
inline constexpr std::size_t max_decisions_per_plan = 1024;

inline constexpr std::size_t max_space_request_count = 8;

// A replica that must get a node, but got none in this plan.
struct SpaceRequest {
  FailureDomains others;           // Of the tablet's other replicas.
  std::size_t max_peer_count = 0;  // Of `others` in the rack of that node.
  double bytes = 0;
  std::optional<std::uint32_t> current_node;  // Where it already counts, if it is a blocked rebuild.
};

struct PlanDraft {
  void request_space(SpaceRequest request) {
    if (space_requests.size() < max_space_request_count) {
      space_requests.push_back(std::move(request));
    }
  }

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

  [[nodiscard]] bool is_route_backed_off(const NodeModel& source, const NodeModel& destination) const {
    return input.history.is_route_backed_off(source.record->id, destination.record->id, input.now);
  }

  // Checks the limits on moves in flight, and the backoff after aborted ones.
  [[nodiscard]] bool can_start_move(ShardKey source, ShardKey destination) const {
    return model.get_shard(source).outgoing.is_open(destination.node) &&
           model.nodes[destination.node].can_receive(destination.shard) &&
           !is_route_backed_off(model.nodes[source.node], model.nodes[destination.node]);
  }

  [[nodiscard]] bool has_moved_within(ReplicaReference replica, Duration duration) const {
    const TabletModel& tablet = model.tablets[replica.tablet];
    const Arrival* arrival = input.history.find_arrival(tablet.record->replicas[replica.slot].incarnation);
    return arrival != nullptr && arrival->commit_time > input.now - duration;
  }

  const PlannerInput& input;
  Random& random;
  ClusterModel model;
  Plan plan;
  std::vector<ReplicaReference> moves;       // New ones, which are in `model` but not yet in `plan`.
  std::vector<SpaceRequest> space_requests;  // The most urgent first.
  std::string data_loss_reason;              // A rebuild that only an operator can release.
  std::string blocked_reason;                // Some work that cannot start.
  // In flight, with the new ones.
  std::size_t rebuild_count = 0;
  std::size_t split_count = 0;
  std::size_t merge_count = 0;
};

}  // namespace tabletdb::balancer
