// A record of format version 1 can have a purge horizon from one node's fast clock. Coordinators date every
// deletion and expiry at or after the horizon, so such a horizon keeps rows beyond their TTL.
#pragma once

#include "topology/catalog.h"

namespace tabletdb::repair {

// Lowers the future horizons of the tablets that have a replica on `node`. Returns when none is left.
Task<> lower_future_horizons(Runtime& runtime, topology::Catalog& catalog, NodeId node, std::stop_token stop);

}  // namespace tabletdb::repair
