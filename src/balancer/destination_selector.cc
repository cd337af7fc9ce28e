#include "balancer/destination_selector.h"

#include <ranges>

namespace tabletdb::balancer {

using topology::FailureDomain;

std::optional<ShardIndex> find_open_shard(const NodeModel& node, TransferKind kind) {
  std::optional<ShardIndex> best_index;
  for (const auto& [index, shard] : std::views::enumerate(node.shards)) {
    const bool is_open =
        kind == TransferKind::move ? node.can_receive(index) : shard.rebuild_count < max_rebuilds_per_shard;
    if (is_open && (!best_index || shard.load < node.shards[*best_index].load)) {
      best_index = index;
    }
  }
  return best_index;
}

DestinationSelector::DestinationSelector(ClusterModel& model, TransferKind kind)
    : model_(model), kind_(kind), racks_(model.rack_count), levels_(model.nodes.size()) {
  for (const NodeModel& node : model.nodes) {
    racks_[node.domain.rack].available_count += node.is_available() ? 1 : 0;
    update_node(node);
  }
}

std::optional<std::size_t> DestinationSelector::count_min_rack_peers(OtherReplicas others) const {
  std::optional<std::size_t> min_count;
  for (const auto& [index, rack] : std::views::enumerate(racks_)) {
    std::size_t peer_count = 0;
    std::size_t occupied_count = 0;
    for (const FailureDomain other : others) {
      peer_count += other.rack == index ? 1 : 0;
      occupied_count += other.rack == index && model_.nodes[other.node].is_available() ? 1 : 0;
    }
    if (occupied_count < rack.available_count) {
      min_count = std::min(peer_count, min_count.value_or(peer_count));
    }
  }
  return min_count;
}

NodeModel* DestinationSelector::select_node(
    OtherReplicas others, std::size_t peer_count, double byte_count,
    const std::function<bool(const NodeModel&)>& is_acceptable) const {
  NodeModel* best_node = nullptr;
  for (const auto& [index, rack] : std::views::enumerate(racks_)) {
    if (std::cmp_not_equal(std::ranges::count(others, index, &FailureDomain::rack), peer_count)) {
      continue;
    }
    for (const auto& [level, node_index] : rack.open_nodes) {
      NodeModel& node = model_.nodes[node_index];
      if (best_node != nullptr && level >= levels_[best_node->domain.node]) {
        break;
      }
      if (byte_count <= node.admissible_bytes && topology::count_rack_peers(others, node.domain) &&
          (!is_acceptable || is_acceptable(node))) {
        best_node = &node;
      }
    }
  }
  return best_node;
}

NodeModel* DestinationSelector::find_scheduled_node(const TabletModel& tablet, std::size_t slot) const {
  const ReplicaModel& replica = tablet.replicas[slot];
  NodeModel& node = model_.nodes[replica.get_scheduled_shard().node];
  if (!replica.scheduled_destination || !node.is_eligible() || replica.bytes > node.admissible_bytes) {
    return nullptr;
  }
  const FailureDomains others = tablet.list_other_domains(slot);
  const std::optional<std::size_t> peer_count = topology::count_rack_peers(others, node.domain);
  return peer_count && peer_count == count_min_rack_peers(others) ? &node : nullptr;
}

void DestinationSelector::update_node(const NodeModel& node) {
  auto& open_nodes = racks_[node.domain.rack].open_nodes;
  open_nodes.erase({std::exchange(levels_[node.domain.node], node.get_byte_level()), node.domain.node});
  if (node.is_eligible() && find_open_shard(node, kind_)) {
    open_nodes.emplace(node.get_byte_level(), node.domain.node);
  }
}

}  // namespace tabletdb::balancer
