// Advances the lifetime horizon (model/lifetime.h) of a shard's replicas. It needs etcd, and as many voters
// of a tablet as have every acknowledged write. Single shard.
#pragma once

#include "replica/replica_context.h"

namespace tabletdb::replica {

// Runs until `stop` is requested.
Task<> track_lifetime_horizons(ReplicaContext shard, std::stop_token stop);

}  // namespace tabletdb::replica
