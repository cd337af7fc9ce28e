// A copy of a data directory has the id of its original, so a node that starts must prove that no other
// process serves under its id. Silence proves nothing, because the other process can be paused or cut off.
// Each check fails with a transient error while its result is open. Runs on shard 0.
#pragma once

#include "server/shard.h"

namespace tabletdb::server {

void register_probe_handler(rpc::RpcService& rpc);

// Succeeds if calls to `advertised` arrive at this process, which listens on `local` meanwhile. If so, no
// other process serves at that address.
Task<Result<>> check_advertised_address(Shard& shard, NodeId local_node, Endpoint local, Endpoint advertised,
                                        std::stop_token stop);
// Fails with `invalid_argument` if `node` answers this process or any peer.
Task<Result<>> check_unreachable(Shard& shard, rpc::RpcService& rpc, topology::NodeRecord node,
                                 std::stop_token stop);
// Succeeds if the IP address of `node` refuses connections, or now belongs to another node. If its name
// `is_redirected` to this process, it may also be unreachable.
Task<Result<>> check_address_vacated(Shard& shard, rpc::RpcService& rpc, topology::NodeRecord node,
                                     bool is_redirected, std::stop_token stop);

}  // namespace tabletdb::server
