// A merge gives the parent the lower purge horizon of its halves, but Paxos needs one that never falls for a
// token: a proposal from before it is void, because some replicas may have purged it. Pure functions.
#pragma once

#include "topology/records.h"

namespace tabletdb::topology {

// REQUIRES: format version 4 is active.
void inherit_purge_horizons(TabletRecord& parent, const TabletRecord& half);
// Removes the entries of merged_horizons that a split or a repair has made redundant.
void prune_merged_horizons(TabletRecord& tablet);
// The latest purge horizon of any tablet that has held `token`.
[[nodiscard]] WallSeconds get_token_purge_horizon(const TabletRecord& tablet, Token token);

}  // namespace tabletdb::topology
