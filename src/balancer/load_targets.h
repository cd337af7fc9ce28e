// The load that each node would have if replicas were infinitely divisible: the same fraction of every node's
// capacity, as far as the placement rule allows. A node holds at most one replica of each tablet, and a rack
// can be forced to hold more or less than its share.
#pragma once

#include "balancer/cluster_model.h"

namespace tabletdb::balancer {

// A pass starts when a node is twice its tolerance from its target, and ends within the tolerance.
inline constexpr double byte_tolerance = 0.005;       // Of node capacity.
inline constexpr double ring_share_tolerance = 0.05;  // Of the target.
inline constexpr double shard_gap_tolerance = 0.04;   // Of a shard's part of the capacity.
// A node that exceeds its target by more than this fraction of its capacity needs relief.
inline constexpr double relief_margin = 0.025;

[[nodiscard]] inline double get_tolerance(const NodeModel& node, Metric metric) {
  return metric == &Load::bytes ? byte_tolerance * node.capacity
                                : ring_share_tolerance * node.target.ring_share;
}

// Whether the counted nodes also divide the load of the decommissioning and removed nodes.
enum class LeavingLoad : std::uint8_t { none, all };

// Sets `target.*metric` of every counted node.
Task<> assign_targets(ClusterModel& model, Metric metric, LeavingLoad leaving_load);

// The greatest distance of a counted node from its byte target after the scheduled moves, as a fraction of
// its capacity.
[[nodiscard]] double compute_scheduled_deviation(const ClusterModel& model);

}  // namespace tabletdb::balancer
