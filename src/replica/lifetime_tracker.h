// Advances the lifetime horizon (model/lifetime.h) of a shard's replicas. It needs etcd, but no other node.
// Single shard.
#pragma once

#include "replica/admission.h"

namespace tabletdb::replica {

// Runs until `stop` is requested.
Task<> track_lifetime_horizons(ReplicaContext shard, const Admission& admission, std::stop_token stop);

}  // namespace tabletdb::replica
