// The ring that system.local and system.peers publish. It affects only speed: any node coordinates any
// request.
//
// A token-aware driver takes the owners of the tokens that follow a key as its replicas. So each voter of a
// tablet gets one token just before the tablet's end. Drivers have one ring for all tables, and this one
// describes the table with the most tablets. Pure function.
#pragma once

#include "topology/topology.h"

namespace tabletdb::cql {

// Has at least one token for every node of `topology`. The tokens of two nodes differ also between calls,
// because a driver combines rows that it has read at different times.
[[nodiscard]] std::map<NodeId, std::vector<Token>> compute_token_ring(const topology::Topology& topology);

}  // namespace tabletdb::cql
