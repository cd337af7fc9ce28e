#pragma once

#include "server/node_options.h"
#include "server/shard.h"

namespace tabletdb::server {

// Creates the role if the cluster has none or `superuser` is reset, and gives all shards the roles.
Task<Result<>> create_superuser(const ShardList& shards, const InitialSuperuser& superuser,
                                std::stop_token stop);

}  // namespace tabletdb::server
