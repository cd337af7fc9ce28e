#pragma once

#include "topology/records.h"

namespace tabletdb::topology {

// The number of responses that a read of `required_count` replicas needs if `unconfirmed_count` of them are
// from unconfirmed replicas (replica/unconfirmed_replicas.h). Those do not count, but all voters together
// have every write that any disk still has. That excludes `unneeded_count` voters, which have not responded
// and have no write that one of those replicas can have lost. A read of less than a majority may be stale
// anyway.
[[nodiscard]] inline std::size_t get_required_response_count(const TabletRecord& tablet,
                                                             std::size_t required_count,
                                                             std::size_t unconfirmed_count,
                                                             std::size_t unneeded_count = 0) {
  if (unconfirmed_count == 0 || required_count < tablet.get_majority_count()) {
    return required_count;
  }
  const std::size_t voter_count = std::ranges::count_if(tablet.replicas, &ReplicaLocation::is_voter);
  return std::max(required_count, std::min(required_count + unconfirmed_count, voter_count - unneeded_count));
}

}  // namespace tabletdb::topology
