#include "bench/cql_session.h"

#include <charconv>

#include <arpa/inet.h>

namespace tabletdb::bench {

namespace {

constexpr Duration reconnect_delay = 200ms;
constexpr Duration discovery_interval = 1s;
constexpr int max_prepare_count = 3;  // For one request.
constexpr int max_shard_attempt_count = 64;
constexpr std::size_t ring_replication_factor = 3;

// Returns nothing for a null or malformed inet value.
std::optional<std::string> format_address(BytesView address) {
  if (address.size() != sizeof(in_addr) && address.size() != sizeof(in6_addr)) {
    return std::nullopt;
  }
  std::array<char, INET6_ADDRSTRLEN> text{};
  return inet_ntop(address.size() == sizeof(in_addr) ? AF_INET : AF_INET6, address.data(), text.data(),
                   text.size());
}

}  // namespace

CqlSession::CqlSession(Runtime& runtime, SessionOptions options, std::vector<std::string> statements)
    : runtime_(runtime),
      options_(std::move(options)),
      statements_(std::move(statements)),
      statement_ids_(statements_.size()),
      tasks_(runtime.executor) {}

Task<Result<>> CqlSession::start() {
  const auto is_every_node_tried = [this] { return first_attempt_count_ == 0; };
  for (const std::string& host : options_.hosts) {
    add_node(host);
  }
  co_await attempt_ended_.wait_until(is_every_node_tried);
  if (connections_.empty()) {
    co_return make_error(ErrorCode::unavailable, "no node is usable: {}", last_connection_error_);
  }
  co_await discover_nodes();
  co_await attempt_ended_.wait_until(is_every_node_tried);
  tasks_.spawn([this]() -> Task<> {
    while (co_await sleep_for(discovery_interval, tasks_.get_stop_token())) {
      co_await discover_nodes();
    }
  });
  co_return {};
}

Task<> CqlSession::close() { return tasks_.close(); }

Task<Result<Bytes>> CqlSession::execute(std::size_t statement_index, const ExecuteParameters& parameters,
                                        TimePoint deadline, std::optional<Route> route) {
  ConnectionPointer connection = route ? find_replica_connection(*route) : nullptr;
  if (!connection) {
    connection = find_connection();
  }
  if (!connection) {
    CO_ASSIGN_OR_RETURN(connection, co_await wait_for_connection(deadline));
  }
  const Opcode opcode = parameters.batch_size > 0 ? Opcode::batch : Opcode::execute;
  for (int prepare_count = 0;; ++prepare_count) {
    const Bytes& statement_id = statement_ids_[statement_index];
    const Bytes body = opcode == Opcode::batch
                           ? encode_batch(statement_id, parameters)
                           : encode_execute(statement_id, parameters, runtime_.executor.get_wall_time());
    Bytes tablet_payload;
    Result<Bytes> result = co_await connection->call(opcode, body, deadline, &tablet_payload);
    if (route && !tablet_payload.empty()) {
      CO_RETURN_IF_ERROR(tablet_routes_[route->table_index].add_tablet(tablet_payload, host_ids_));
    }
    if (result || result.error().code != ErrorCode::not_found || prepare_count == max_prepare_count) {
      co_return result;
    }
    CO_RETURN_IF_ERROR(co_await prepare(*connection, statement_index, deadline));
  }
}

Task<Result<Bytes>> CqlSession::query(std::string_view statement) {
  CO_ASSIGN_OR_RETURN(const ConnectionPointer connection, co_await wait_for_connection(get_deadline()));
  last_query_connection_ = connection;
  co_return co_await connection->call(Opcode::query, encode_query(statement), get_deadline());
}

Task<Result<std::vector<Bytes>>> CqlSession::query_values(std::vector<std::string_view> statements) {
  ConnectionPointer connection = last_query_connection_;
  if (!connection || !connection->is_open()) {
    CO_ASSIGN_OR_RETURN(connection, co_await wait_for_connection(get_deadline()));
  }
  std::vector<Bytes> values;
  for (const std::string_view statement : statements) {
    CO_ASSIGN_OR_RETURN(const Bytes result,
                        co_await connection->call(Opcode::query, encode_query(statement), get_deadline()));
    CO_ASSIGN_OR_RETURN(const RowsPage page, decode_rows(result));
    for (ByteReader reader(page.rows); !reader.get_remaining().empty();) {
      values.emplace_back(read_value(reader));
    }
  }
  co_return values;
}

// Round robin, except that a connection is passed over for a random one that is less busy, so that a paused
// node cannot absorb all the requests that may be in flight.
CqlSession::ConnectionPointer CqlSession::find_connection() {
  for (std::size_t count = connections_.size(); count > 0; --count) {
    const ConnectionPointer& next = connections_[next_connection_index_++ % connections_.size()];
    const ConnectionPointer& other = connections_[runtime_.random() % connections_.size()];
    if (next->is_open()) {
      return other->is_open() && other->get_in_flight_count() < next->get_in_flight_count() ? other : next;
    }
  }
  return nullptr;
}

// The less busy connection of two replicas, starting at a random one. Null if no replica is connected.
CqlSession::ConnectionPointer CqlSession::find_replica_connection(Route route) {
  const RoutingTable& routes = ring_.empty() ? tablet_routes_[route.table_index] : ring_routes_;
  const std::span<const Replica> replicas = routes.find_replicas(route.token);
  const std::uint64_t random = runtime_.random();
  const ConnectionPointer* first = nullptr;
  for (std::size_t step = 0; step < replicas.size(); ++step) {
    const Replica& replica = replicas[((random >> 32) + step) % replicas.size()];
    const auto& shards = nodes_[replica.node_index].shard_connections;
    if (replica.shard >= shards.size() || shards[replica.shard].empty()) {
      continue;
    }
    const ConnectionPointer& candidate = shards[replica.shard][random % shards[replica.shard].size()];
    if (!candidate->is_open()) {
      continue;
    }
    if (first != nullptr) {
      return candidate->get_in_flight_count() < (*first)->get_in_flight_count() ? candidate : *first;
    }
    first = &candidate;
  }
  return first != nullptr ? *first : nullptr;
}

Task<Result<CqlSession::ConnectionPointer>> CqlSession::wait_for_connection(TimePoint deadline) {
  ConnectionPointer connection;
  const auto has_connection = [&] { return (connection = find_connection()) != nullptr; };
  if (co_await attempt_ended_.wait_until(has_connection, tasks_.get_stop_token(), deadline) !=
      WaitStatus::ready) {
    co_return make_error(ErrorCode::unavailable, "no node is connected: {}", last_connection_error_);
  }
  co_return connection;
}

Task<Result<>> CqlSession::prepare(CqlConnection& connection, std::size_t statement_index,
                                   TimePoint deadline) {
  const std::string& statement = statements_[statement_index];
  const Result<Bytes> result = co_await connection.call(Opcode::prepare, encode_prepare(statement), deadline);
  if (!result) {
    co_return make_error(result.error().code, "preparing \"{}\": {}", statement, result.error());
  }
  CO_ASSIGN_OR_RETURN(statement_ids_[statement_index], decode_statement_id(*result));
  co_return {};
}

Task<Result<Sharding>> CqlSession::initialize(CqlConnection& connection, std::size_t node_index) {
  const TimePoint deadline = get_deadline();
  Sharding sharding;
  if (options_.uses_routing) {
    CO_ASSIGN_OR_RETURN(const Bytes supported, co_await connection.call(Opcode::options, {}, deadline));
    CO_ASSIGN_OR_RETURN(sharding, decode_supported(supported));
  }
  CO_ASSIGN_OR_RETURN(
      const Bytes authenticator,
      co_await connection.call(Opcode::startup, encode_startup(sharding.has_tablets, options_.application),
                               deadline));
  if (!authenticator.empty()) {  // READY has no body.
    if (options_.login.empty()) {
      co_return make_error(ErrorCode::invalid_argument, "the server requires authentication; pass --secrets");
    }
    CO_RETURN_IF_ERROR(co_await connection.call(Opcode::auth_response, options_.login, deadline));
  }
  if (options_.uses_routing) {
    CO_RETURN_IF_ERROR(co_await read_node_identity(connection, node_index, sharding.has_tablets));
  }
  for (std::size_t index = 0; index < statements_.size(); ++index) {
    CO_RETURN_IF_ERROR(co_await prepare(connection, index, deadline));
  }
  co_return sharding;
}

Task<Result<>> CqlSession::read_node_identity(CqlConnection& connection, std::size_t node_index,
                                              bool has_tablets) {
  // For its tokens, a node goes through all tablets of the largest table.
  const Bytes request = encode_query(
      fmt::format("SELECT host_id{} FROM system.local WHERE key = 'local'", has_tablets ? "" : ", tokens"));
  CO_ASSIGN_OR_RETURN(const Bytes result, co_await connection.call(Opcode::query, request, get_deadline()));
  CO_ASSIGN_OR_RETURN(const RowsPage page, decode_rows(result));
  ByteReader reader(page.rows);
  host_ids_[node_index] = read_value(reader);
  if (!has_tablets) {
    for (const BytesView text : split_collection(read_value(reader))) {
      Token token = 0;
      std::from_chars(text.begin(), text.end(), token);
      ring_[token] = node_index;
    }
    ring_routes_ = RoutingTable::from_ring(ring_, ring_replication_factor);
  }
  co_return {};
}

void CqlSession::add_node(const std::string& host) {
  const Endpoint endpoint{host, options_.port};
  if (!std::ranges::contains(nodes_, endpoint, &Node::endpoint)) {
    nodes_.push_back({endpoint});
    host_ids_.emplace_back();
    add_connections(nodes_.size() - 1, options_.connections_per_node);
  }
}

void CqlSession::add_connections(std::size_t node_index, std::size_t min_connection_count) {
  while (nodes_[node_index].connection_count < min_connection_count) {
    ++nodes_[node_index].connection_count;
    ++first_attempt_count_;
    tasks_.spawn(maintain_connection(node_index));
  }
}

// Returns when the connection has closed. Fails with `already_exists` if its shard has enough connections.
Task<Result<>> CqlSession::serve_requests(ConnectionPointer connection, std::size_t node_index,
                                          bool& is_first_attempt) {
  CO_ASSIGN_OR_RETURN(const Sharding sharding, co_await initialize(*connection, node_index));
  Node& node = nodes_[node_index];
  const std::size_t count_per_shard = ((node.connection_count - 1) / sharding.shard_count) + 1;
  add_connections(node_index, count_per_shard * sharding.shard_count);
  node.shard_connections.resize(std::max<std::size_t>(node.shard_connections.size(), sharding.shard_count));
  if (node.shard_connections[sharding.shard].size() >= count_per_shard) {
    co_return make_error(ErrorCode::already_exists, "shard {} has {} connections", sharding.shard,
                         count_per_shard);
  }
  node.shard_connections[sharding.shard].push_back(connection);
  connections_.push_back(connection);
  end_attempt(is_first_attempt);
  co_await connection->wait_until_closed();
  std::erase(connections_, connection);
  std::erase(node.shard_connections[sharding.shard], connection);
  co_return {};
}

// The server chooses the shard, so this connects again until it reaches one that lacks a connection.
Task<Error> CqlSession::connect_until_failure(std::size_t node_index, bool& is_first_attempt) {
  for (int attempt_count = 1;; ++attempt_count) {
    auto socket = co_await runtime_.transport.connect(nodes_[node_index].endpoint, get_deadline(),
                                                      tasks_.get_stop_token());
    if (!socket) {
      co_return socket.error();
    }
    const auto connection = std::make_shared<CqlConnection>(runtime_.executor, *std::move(socket));
    const std::stop_callback on_close(tasks_.get_stop_token(),
                                      [&] { connection->shut_down({ErrorCode::closed, "closed"}); });
    const Result<> served = co_await serve_requests(connection, node_index, is_first_attempt);
    if (!served) {
      connection->shut_down(served.error());
    }
    Error cause = co_await connection->wait_until_closed();
    if (served || served.error().code != ErrorCode::already_exists ||
        attempt_count == max_shard_attempt_count) {
      co_return cause;
    }
  }
}

Task<> CqlSession::maintain_connection(std::size_t node_index) {
  bool is_first_attempt = true;
  do {
    last_connection_error_ = co_await connect_until_failure(node_index, is_first_attempt);
    end_attempt(is_first_attempt);
  } while (co_await sleep_for(reconnect_delay, tasks_.get_stop_token()));
}

void CqlSession::end_attempt(bool& is_first_attempt) {
  first_attempt_count_ -= std::exchange(is_first_attempt, false) ? 1 : 0;
  if (first_attempt_count_ == 0 || !connections_.empty()) {
    attempt_ended_.notify_all();
  }
}

// A failure is ignored, because the next poll repeats the query.
Task<> CqlSession::discover_nodes() {
  if (!options_.discovers_nodes) {
    co_return;
  }
  std::vector<std::string_view> statements{"SELECT rpc_address FROM system.peers"};
  const auto addresses = co_await query_values(std::move(statements));
  for (const Bytes& address : addresses.value_or(std::vector<Bytes>())) {
    if (const auto host = format_address(address)) {
      add_node(*host);
    }
  }
}

}  // namespace tabletdb::bench
