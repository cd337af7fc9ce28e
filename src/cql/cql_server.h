// The CQL native protocol server of one shard.
#pragma once

#include "coordinator/coordinator.h"
#include "topology/catalog.h"

namespace tabletdb::cql {

// The prepared statements of a node, shared by its shards so that a PREPARE is visible on every connection.
class PreparedStatementRegistry {};

class CqlServer {
 public:
  CqlServer(Runtime& runtime, topology::Catalog& catalog, coordinator::Coordinator& coordinator,
            rpc::RpcService& rpc, PreparedStatementRegistry& registry);
  ~CqlServer();

  // Every shard listens on the same endpoint. REQUIRES: the view has this node's record.
  Result<> start(const Endpoint& endpoint);
  // Stops accepting, answers the requests in flight, and closes the connections.
  Task<> close();
};

}  // namespace tabletdb::cql
