// Connections from one shard to every node of a CQL cluster. It finds nodes in system.peers, reconnects, and
// prepares statements again when a node has forgotten them. It retries nothing else. With routing, it
// connects to every shard and sends a request to a replica of its token, which it learns from tablet payloads
// or else from the token ring. Single shard.
#pragma once

#include <deque>

#include "bench/cql_connection.h"
#include "bench/routing_table.h"
#include "runtime/runtime.h"

namespace tabletdb::bench {

struct SessionOptions {
  std::vector<std::string> hosts;
  std::uint16_t port = 9042;  // Of every node.
  std::size_t connections_per_node = 2;
  Duration timeout = 10s;
  bool uses_routing = false;
  bool discovers_nodes = true;
  Bytes login;  // The body of AUTH_RESPONSE; empty without credentials.
  std::string application;
};

// Where a request is best sent.
struct Route {
  std::size_t table_index = 0;
  Token token = 0;
};

class CqlSession {
 public:
  // Every connection prepares `statements` before it is used.
  CqlSession(Runtime& runtime, SessionOptions options, std::vector<std::string> statements);

  // Waits until every known node was tried. Fails if none is connected.
  Task<Result<>> start();
  // REQUIRES: has completed before destruction, if start() was called.
  Task<> close();

  // These wait for a connection until the deadline, and return the body of the RESULT.
  Task<Result<Bytes>> execute(std::size_t statement_index, const ExecuteParameters& parameters,
                              TimePoint deadline, std::optional<Route> route);
  Task<Result<Bytes>> query(std::string_view statement);
  // Runs each query, which selects one column, on one node and returns all their values. That node is the one
  // of the last query() if it is still connected, because only it is sure to know of a schema change.
  Task<Result<std::vector<Bytes>>> query_values(std::vector<std::string_view> statements);

 private:
  using ConnectionPointer = std::shared_ptr<CqlConnection>;

  struct Node {
    Endpoint endpoint;
    std::size_t connection_count = 0;  // That are maintained.
    std::vector<std::vector<ConnectionPointer>> shard_connections;
  };

  [[nodiscard]] TimePoint get_deadline() const { return runtime_.executor.get_time() + options_.timeout; }
  ConnectionPointer find_connection();
  ConnectionPointer find_replica_connection(Route route);
  Task<Result<ConnectionPointer>> wait_for_connection(TimePoint deadline);
  Task<Result<>> prepare(CqlConnection& connection, std::size_t statement_index, TimePoint deadline);
  Task<Result<Sharding>> initialize(CqlConnection& connection, std::size_t node_index);
  Task<Result<>> read_node_identity(CqlConnection& connection, std::size_t node_index, bool has_tablets);
  Task<Result<>> serve_requests(ConnectionPointer connection, std::size_t node_index, bool& is_first_attempt);
  void add_connections(std::size_t node_index, std::size_t min_connection_count);
  void add_node(const std::string& host);
  Task<Error> connect_until_failure(std::size_t node_index, bool& is_first_attempt);
  Task<> maintain_connection(std::size_t node_index);
  void end_attempt(bool& is_first_attempt);
  Task<> discover_nodes();

  Runtime& runtime_;
  SessionOptions options_;
  std::vector<std::string> statements_;
  std::vector<Bytes> statement_ids_;  // The same on every node.
  std::deque<Node> nodes_;
  std::vector<Bytes> host_ids_;        // By node index.
  std::map<Token, std::size_t> ring_;  // Of the nodes without tablets.
  RoutingTable ring_routes_;
  std::map<std::size_t, RoutingTable> tablet_routes_;  // By table index.
  std::vector<ConnectionPointer> connections_;         // Those that are ready for requests.
  ConnectionPointer last_query_connection_;
  std::size_t next_connection_index_ = 0;
  std::size_t first_attempt_count_ = 0;  // Connections whose first attempt has not ended.
  Error last_connection_error_;
  Condition attempt_ended_;
  TaskGroup tasks_;
};

}  // namespace tabletdb::bench
