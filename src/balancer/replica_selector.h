// Decides which replicas may move for balance between two given nodes, and which of them is best.
#pragma once

#include "balancer/plan_draft.h"

namespace tabletdb::balancer {

// How much load one move may carry.
struct Allowance {
  double preferred = 0;  // More takes a node beyond its tolerance on the other side of its target.
  double maximum = 0;
};

struct Route {
  NodeModel& source;
  NodeModel& destination;  // Is `source` for a move between shards.
  Metric metric;
  Allowance allowance;
  bool may_move_again = false;  // The imbalance justifies copying a recently moved replica again.
  std::span<const std::uint32_t> receiving_racks;  // Those that have a node to fill.
};

[[nodiscard]] bool can_take_route(const PlanDraft& draft, const Route& route, ReplicaReference reference);

// Adds a move from the first of `source_shards` that has a candidate. Returns false if none has.
bool move_best_replica(PlanDraft& draft, const Route& route, std::span<const ShardIndex> source_shards,
                       ShardIndex destination_shard);

}  // namespace tabletdb::balancer
