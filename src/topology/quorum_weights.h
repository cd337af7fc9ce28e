// Which sets of nodes can decide on a change of the records. A pure function.
#pragma once

#include <set>

#include "topology/topology.h"

namespace tabletdb::topology {

inline constexpr std::size_t node_quorum_weight = 2;

// A quorum has more than half of the total weight. Each node that is not removed has the weight 2, and the
// one whose name sorts first has 3, so exactly one of two halves is a quorum. `voters` restricts the nodes.
[[nodiscard]] inline std::map<NodeId, std::size_t> assign_quorum_weights(
    const Topology& topology, const std::optional<std::set<NodeId>>& voters) {
  std::map<NodeId, std::size_t> weights;
  const NodeRecord* first = nullptr;
  for (const auto& [id, node] : topology.get_nodes()) {
    if (!node.is_removed() && (!voters || voters->contains(id))) {
      weights.emplace_hint(weights.end(), id, node_quorum_weight);
      first = first == nullptr || node.name < first->name ? &node : first;
    }
  }
  if (first != nullptr) {
    ++weights[first->id];
  }
  return weights;
}

}  // namespace tabletdb::topology
