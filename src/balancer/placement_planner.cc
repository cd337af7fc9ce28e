#include "balancer/placement_planner.h"

#include <ranges>

#include "balancer/destination_selector.h"

namespace tabletdb::balancer {

namespace {

// A rack repair fills its destination up to this level, or that of its source. Replicas never return to a
// rack that has more of them, so a rack that is too small for its share could not be relieved.
constexpr double max_rack_repair_level = 0.7;

// A node that has reported no replica has also finished its cleanups.
// A backup can fail if it loses the files that it still holds on the node.
bool is_drained(const NodeModel& node) {
  const auto is_empty = [](const ShardModel& shard) {
    const messages::ShardLoad& load = shard.status->report->load;
    return load.replicas.empty() && load.node_backup_bytes == 0;
  };
  return node.location_count == 0 &&
         (node.is_excluded || (node.is_reachable && std::ranges::all_of(node.shards, is_empty)));
}

// Returns false if the replica needs another destination. It waits for one that is only busy.
bool follow_schedule(PlanDraft& draft, DestinationSelector& selector, ReplicaReference reference) {
  const TabletModel& tablet = draft.model.tablets[reference.tablet];
  const ReplicaModel& replica = tablet.replicas[reference.slot];
  NodeModel* node = selector.find_scheduled_node(tablet, reference.slot);
  if (node == nullptr || !topology::is_allowed(draft.model.check_placement(reference, node->domain)) ||
      draft.input.history.is_route_failing(draft.model.nodes[replica.domain.node].record->id,
                                           node->record->id)) {
    return false;
  }
  if (draft.can_start_move(replica.get_shard(), replica.get_scheduled_shard())) {
    draft.add_move(reference, *node, replica.get_scheduled_shard().shard);
    selector.update_node(*node);
  }
  return true;
}

Task<> drain_node(PlanDraft& draft, DestinationSelector& selector, const NodeModel& node) {
  std::string_view reason = node.is_reachable ? "" : ", but it is unreachable";
  for (const ShardModel& shard : node.shards) {
    for (const ReplicaReference replica : shard.replicas) {
      if (node.is_reachable && draft.model.tablets[replica.tablet].is_movable &&
          !follow_schedule(draft, selector, replica) && shard.outgoing.is_open()) {
        const TabletModel& tablet = draft.model.tablets[replica.tablet];
        const std::size_t peer_count = compute_max_drain_peer_count(draft.model, tablet, replica.slot);
        const MoveResult result = move_to_best_rack(draft, selector, replica, peer_count + 1);
        if (result == MoveResult::postponed) {
          draft.request_space(
              {tablet.list_other_domains(replica.slot), peer_count, tablet.replicas[replica.slot].bytes});
        }
        reason = result != MoveResult::forbidden
                     ? ", which need free disk space on other nodes"
                     : ", which the placement rule allows on no other available node";
        co_await maybe_yield();
      }
    }
  }
  if (draft.blocked_reason.empty()) {
    draft.blocked_reason = fmt::format("the decommissioning of node {}: it has {} replicas{}",
                                       node.record->name, node.location_count, reason);
  }
}

}  // namespace

std::size_t compute_max_drain_peer_count(const ClusterModel& model, const TabletModel& tablet,
                                         std::size_t slot) {
  const FailureDomains others = tablet.list_other_domains(slot);
  const std::size_t current_count = tablet.count_rack_peers(slot);
  std::size_t min_count = others.size();
  for (auto node = model.nodes.begin(); node != model.nodes.end() && min_count > current_count; ++node) {
    if (node->record->is_active()) {
      min_count = std::min(min_count, topology::count_rack_peers(others, node->domain).value_or(min_count));
    }
  }
  return std::max(current_count, min_count);
}

MoveResult move_to_best_rack(PlanDraft& draft, DestinationSelector& selector, ReplicaReference reference,
                             std::size_t peer_limit,
                             const std::function<bool(const NodeModel&)>& is_acceptable) {
  const TabletModel& tablet = draft.model.tablets[reference.tablet];
  const ReplicaModel& replica = tablet.replicas[reference.slot];
  const NodeModel& source = draft.model.nodes[replica.domain.node];
  const FailureDomains others = tablet.list_other_domains(reference.slot);
  const auto is_candidate = [&](const NodeModel& node) {
    return !draft.input.history.is_route_backed_off(source.record->id, node.record->id, draft.input.now) &&
           (!is_acceptable || is_acceptable(node));
  };
  const std::size_t min_peer_count = selector.count_min_rack_peers(others).value_or(peer_limit);
  for (std::size_t peer_count = min_peer_count; peer_count < peer_limit; ++peer_count) {
    if (NodeModel* destination = selector.select_node(others, peer_count, replica.bytes, is_candidate)) {
      draft.add_move(reference, *destination, *find_open_shard(*destination, TransferKind::move));
      selector.update_node(*destination);
      return MoveResult::planned;
    }
  }
  return min_peer_count < peer_limit ? MoveResult::postponed : MoveResult::forbidden;
}

Task<> plan_drains(PlanDraft& draft) {
  DestinationSelector selector(draft.model, TransferKind::move);
  for (const NodeModel& node : draft.model.nodes) {
    if (node.record->state != topology::NodeState::decommissioning) {
      continue;
    }
    if (is_drained(node)) {
      draft.plan.drained_nodes.push_back(node.record->id);
    }
    co_await drain_node(draft, selector, node);
  }
}

Task<> plan_rack_repairs(PlanDraft& draft) {
  ClusterModel& model = draft.model;
  DestinationSelector selector(model, TransferKind::move);
  for (std::uint32_t index = 0; index < model.tablets.size() && model.active_rack_count > 1; ++index) {
    const TabletModel& tablet = model.tablets[index];
    // The replica in the rack with the most others; there, the one on the fullest node.
    std::tuple<std::size_t, double, std::uint8_t> best;
    for (std::uint8_t slot = 0; tablet.is_movable && slot < tablet.replica_count; ++slot) {
      const ReplicaModel& replica = tablet.replicas[slot];
      const NodeModel& node = model.nodes[replica.domain.node];
      if (replica.is_reported && node.is_reachable && node.shards[replica.shard].outgoing.is_open()) {
        best = std::max(best, {tablet.count_rack_peers(slot), node.get_byte_level(), slot});
      }
    }
    if (const auto [peer_count, level, slot] = best; peer_count > 0) {
      const double max_level = std::max(max_rack_repair_level, level);
      move_to_best_rack(draft, selector, {index, slot}, peer_count, [&](const NodeModel& node) {
        return node.get_byte_level() + (tablet.replicas[slot].bytes / node.capacity) <= max_level;
      });
    }
    if (is_yield_due(index)) {
      co_await maybe_yield();
    }
  }
}

}  // namespace tabletdb::balancer
