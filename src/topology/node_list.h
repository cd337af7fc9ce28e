// The nodes of a topology as commands and messages need them. Pure functions.
#pragma once

#include "topology/topology.h"

namespace tabletdb::topology {

// Those that are not removed, in the order of their ids.
[[nodiscard]] inline std::vector<NodeRecord> list_member_nodes(const Topology& topology) {
  std::vector<NodeRecord> nodes;
  for (const auto& [id, node] : topology.get_nodes()) {
    if (!node.is_removed()) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

// The id, if the node has no record.
[[nodiscard]] inline std::string get_node_name(const Topology& topology, NodeId node) {
  const NodeRecord* record = topology.find_node(node);
  return record != nullptr ? record->name : node.to_string();
}

}  // namespace tabletdb::topology
