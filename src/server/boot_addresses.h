// Whether a starting node may serve at the addresses of its options. Runs on shard 0.
#pragma once

#include "server/node_options.h"
#include "server/shard.h"

namespace tabletdb::server {

[[nodiscard]] bool has_address_of(const NodeOptions& options, const topology::NodeRecord& record);
// Also requires that a host name resolves as it did.
[[nodiscard]] bool has_ip_address_of(const NodeOptions& options, const topology::NodeRecord& record);

// A node that cannot listen must not enter the records, where tablets would be placed on it. Success also
// proves that no earlier process serves at the listen address.
[[nodiscard]] Result<> check_ports(Transport& transport, const NodeOptions& options);

// Fails if another process may serve under the id `local_node` or at this node's address.
Task<Result<>> check_addresses(Shard& shard, rpc::RpcService& rpc, const NodeOptions& options,
                               NodeId local_node, const std::optional<topology::NodeRecord>& own_record,
                               std::stop_token stop);

}  // namespace tabletdb::server
