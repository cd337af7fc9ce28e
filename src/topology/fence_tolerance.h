#pragma once

#include "topology/topology.h"

namespace tabletdb::topology {

// The number of nodes that can miss a change of `table` and still cannot serve a request among themselves.
// Replicas move, so any node counts as one that has a replica. Returns 0 if no tablet is known.
[[nodiscard]] std::uint32_t compute_fence_tolerance(const Topology& topology, const TableRecord& table);

}  // namespace tabletdb::topology
