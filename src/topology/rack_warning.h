#pragma once

#include "topology/topology.h"

namespace tabletdb::topology {

// Says how a first node in `rack` changes the placement of existing tables. Returns an empty string if the
// rack has a node, or the cluster is still being formed.
[[nodiscard]] std::string describe_new_rack(const Topology& topology, const std::string& rack);

}  // namespace tabletdb::topology
