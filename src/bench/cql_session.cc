#include "bench/cql_session.h"

#include <arpa/inet.h>

namespace tabletdb::bench {

namespace {

constexpr Duration reconnect_delay = 200ms;
constexpr Duration discovery_interval = 1s;
constexpr int max_prepare_count = 3;  // For one request.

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
                                        TimePoint deadline) {
  ConnectionPointer connection = find_connection();
  if (!connection) {
    CO_ASSIGN_OR_RETURN(connection, co_await wait_for_connection(deadline));
  }
  for (int prepare_count = 0;; ++prepare_count) {
    const Bytes body =
        encode_execute(statement_ids_[statement_index], parameters, runtime_.executor.get_wall_time());
    Result<Bytes> result = co_await connection->call(Opcode::execute, body, deadline);
    if (result || result.error().code != ErrorCode::not_found || prepare_count == max_prepare_count) {
      co_return result;
    }
    CO_RETURN_IF_ERROR(co_await prepare(*connection, statement_index, deadline));
  }
}

Task<Result<Bytes>> CqlSession::query(std::string_view statement) {
  CO_ASSIGN_OR_RETURN(const ConnectionPointer connection, co_await wait_for_connection(get_deadline()));
  co_return co_await connection->call(Opcode::query, encode_query(statement), get_deadline());
}

Task<Result<std::vector<Bytes>>> CqlSession::query_values(std::vector<std::string_view> statements) {
  CO_ASSIGN_OR_RETURN(const ConnectionPointer connection, co_await wait_for_connection(get_deadline()));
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

Task<Result<>> CqlSession::initialize(CqlConnection& connection) {
  const TimePoint deadline = get_deadline();
  CO_RETURN_IF_ERROR(co_await connection.call(Opcode::startup, encode_startup(), deadline));
  for (std::size_t index = 0; index < statements_.size(); ++index) {
    CO_RETURN_IF_ERROR(co_await prepare(connection, index, deadline));
  }
  co_return {};
}

void CqlSession::add_node(const std::string& host) {
  if (hosts_.insert(host).second) {
    for (std::size_t count = options_.connections_per_node; count > 0; --count) {
      ++first_attempt_count_;
      tasks_.spawn(maintain_connection({host, options_.port}));
    }
  }
}

Task<Error> CqlSession::connect_until_failure(const Endpoint& endpoint, bool& is_first_attempt) {
  auto socket = co_await runtime_.transport.connect(endpoint, get_deadline(), tasks_.get_stop_token());
  if (!socket) {
    co_return socket.error();
  }
  const auto connection = std::make_shared<CqlConnection>(runtime_.executor, *std::move(socket));
  const std::stop_callback on_close(tasks_.get_stop_token(),
                                    [&] { connection->shut_down({ErrorCode::closed, "closed"}); });
  if (Result<> initialized = co_await initialize(*connection)) {
    connections_.push_back(connection);
    end_attempt(is_first_attempt);
  } else {
    connection->shut_down(std::move(initialized).error());
  }
  Error cause = co_await connection->wait_until_closed();
  std::erase(connections_, connection);
  co_return cause;
}

Task<> CqlSession::maintain_connection(Endpoint endpoint) {
  bool is_first_attempt = true;
  do {
    last_connection_error_ = co_await connect_until_failure(endpoint, is_first_attempt);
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
  std::vector<std::string_view> statements{"SELECT rpc_address FROM system.peers"};
  const auto addresses = co_await query_values(std::move(statements));
  for (const Bytes& address : addresses.value_or(std::vector<Bytes>())) {
    if (const auto host = format_address(address)) {
      add_node(*host);
    }
  }
}

}  // namespace tabletdb::bench
