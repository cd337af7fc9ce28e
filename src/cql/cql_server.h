// The CQL native protocol server of one shard.
//
// A request passes through server/ (connections, prepared statements), admission/ (the queue), protocol/
// (frames), parser/ (syntax), analysis/ (checks against the schema, once for a prepared statement) and
// execution/ (reads and writes).
#pragma once

#include <functional>
#include <memory>

#include "coordinator/coordinator.h"
#include "cql/client_description.h"
#include "cql/client_statistics.h"
#include "cql/request_statistics.h"
#include "cql/server/prepared_statement_registry.h"
#include "cql/slow_query_log.h"
#include "runtime/password_hasher.h"
#include "topology/catalog.h"
#include "topology/leader_election.h"

namespace tabletdb::cql {

struct ListenOptions {
  Endpoint endpoint;  // Its connections go to the shards in turn.
  // A connection to this port goes to the shard "source port modulo shard count". 0: no such port.
  std::uint16_t shard_aware_port = 0;
  PasswordHasher* password_hasher = nullptr;  // If set, every connection must log in.
  bool uses_tls = false;
  std::size_t max_connection_count =
      SIZE_MAX;  // Of this shard. It can only lower max_shard_connection_count.
};

class CqlServer {
 public:
  // For `has_flush_backlog`, see admission/concurrency_limit.h.
  // Registers RPC handlers. REQUIRES: RpcNode::start() was not yet called.
  CqlServer(Runtime& runtime, topology::Catalog& catalog, coordinator::Coordinator& coordinator,
            rpc::RpcService& rpc, PreparedStatementRegistry& registry,
            const RequestMemoryLimits& memory_limits, std::function<bool()> has_flush_backlog);
  ~CqlServer();

  // `shard_servers` has the server of each shard, which must outlive the close() of this one.
  // REQUIRES: the view has this node's record.
  void start(const ListenOptions& options, std::vector<CqlServer*> shard_servers);
  // Makes connections wait for listen(), instead of being refused. Does nothing if the ports are open.
  Result<> open_ports(const Endpoint& endpoint, std::uint16_t shard_aware_port);
  // Accepts the connections for all shards. REQUIRES: start() has run on every shard; one shard calls this.
  Result<> listen();
  // Later connections go only to the first `shard_count` shards. Call it on the shard that listens.
  void limit_serving_shards(std::size_t shard_count);
  // `has_local_fence` tells whether this shard knows of a fence, which the cluster record may still lack.
  void set_fence_check(std::function<bool()> has_local_fence);
  // Runs complete_schema_changes() until close(). One shard calls this.
  void start_schema_completion(const topology::LeaderElection& election);
  // Stops accepting, answers the requests in flight, and closes the connections.
  Task<> close();

  [[nodiscard]] const ClientStatistics& get_statistics() const;
  [[nodiscard]] const RequestStatistics& get_request_statistics() const;
  [[nodiscard]] const SlowQueryLog& get_slow_query_log() const;
  [[nodiscard]] std::vector<std::pair<ClientIdentity, ClientLoad>> list_connections();

 private:
  struct State;

  Task<Result<Acknowledgement>> drain_all_shards(topology::NodeRecord node);
  Result<> open_port(const Endpoint& endpoint);
  Task<> accept_connections(Listener& listener);
  Task<> serve_connection(std::unique_ptr<Connection> socket);

  std::unique_ptr<State> state_;
};

}  // namespace tabletdb::cql
