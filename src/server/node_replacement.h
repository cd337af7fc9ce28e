// Replaces a node's record by that of the starting process. Runs on shard 0.
#pragma once

#include "server/node_identity.h"
#include "server/node_options.h"
#include "server/shard.h"

namespace tabletdb::server {

struct Replacement {
  topology::NodeRecord node;
  topology::NodeRecord successor;
  std::uint64_t memory_bytes = 0;  // Of the successor.
  std::string reason;              // Begins the message of an error.
};

// Stores `identity`, removes the node and registers its successor, once the other nodes can rebuild every
// replica.
Task<Result<>> replace_node(Shard& shard, rpc::RpcService& rpc, const NodeOptions& options,
                            const StoredIdentity& identity, const storage::DiskBudget& budget,
                            Replacement replacement, std::stop_token stop);

// Until `stop`, clears NodeRecord::is_data_loss_accepted of the running `node`. One that was only cut off
// does not register again, which would clear it.
Task<> revoke_loss_acceptances(Shard& shard, NodeId node, std::stop_token stop);

}  // namespace tabletdb::server
