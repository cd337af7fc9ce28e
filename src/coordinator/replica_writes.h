// Writes to one replica, for read repair, catch-up and repair.
#pragma once

#include <span>

#include "coordinator/quorum.h"

namespace tabletdb::coordinator {

// Returns when the replica in `slot` durably holds all `mutations`, each an encode(Partition). They are sent
// only under the version of `tablet`, and a redirect fails with `closed`: a fence that was raised since they
// were read may stand for the purge of a tombstone that covers them.
Task<Result<>> write_to_replica(const RequestContext& context, const topology::TabletRecord& tablet,
                                std::size_t slot, std::span<const Bytes> mutations,
                                messages::WriteOrigin origin, TimePoint deadline, std::stop_token stop);

}  // namespace tabletdb::coordinator
