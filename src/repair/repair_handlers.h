// The replica's side of a repair.
#pragma once

#include "replica/replica_service.h"

namespace tabletdb::repair {

// Serves the calls of repair/repair_messages.h on this shard.
void register_repair_handlers(rpc::RpcService& rpc, replica::ReplicaService& replicas);

}  // namespace tabletdb::repair
