// The CQL native protocol server of one shard.
//
// A request passes through server/ (connections, prepared statements), protocol/ (frames), parser/ (syntax),
// analysis/ (checks against the schema, once for a prepared statement) and execution/ (reads and writes).
#pragma once

#include <memory>

#include "coordinator/coordinator.h"
#include "cql/server/prepared_statement_registry.h"
#include "topology/catalog.h"

namespace tabletdb::cql {

class CqlServer {
 public:
  // Registers RPC handlers, which may outlive this object. REQUIRES: RpcNode::start() was not yet called.
  CqlServer(Runtime& runtime, topology::Catalog& catalog, coordinator::Coordinator& coordinator,
            rpc::RpcService& rpc, PreparedStatementRegistry& registry);
  ~CqlServer();

  // Every shard listens on the same endpoint. REQUIRES: the view has this node's record.
  Result<> start(const Endpoint& endpoint);
  // Stops accepting, answers the requests in flight, and closes the connections.
  Task<> close();

 private:
  struct State;

  Task<> accept_connections();
  Task<> serve_connection(std::unique_ptr<Connection> socket);

  std::unique_ptr<State> state_;
};

}  // namespace tabletdb::cql
