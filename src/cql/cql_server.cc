#include "cql/cql_server.h"

#include <list>

#include "cql/execution/challenge_registry.h"
#include "cql/execution/removal_registry.h"
#include "cql/execution/schema_completion.h"
#include "cql/execution/schema_publisher.h"
#include "cql/server/client_connection.h"
#include "cql/server/client_drain.h"
#include "cql/system/system_tables.h"
#include "messages/drain_messages.h"
#include "runtime/run_on.h"

namespace tabletdb::cql {

struct CqlServer::State {
  State(Runtime& runtime, topology::Catalog& catalog, coordinator::Coordinator& coordinator,
        rpc::RpcService& rpc, PreparedStatementRegistry& registry, const RequestMemoryLimits& memory_limits,
        std::function<bool()> has_flush_backlog)
      : system_tables(rpc.get_local_address().node),
        schema_refresher(runtime, catalog),
        schema_publisher(runtime, catalog, rpc, schema_refresher),
        removals(runtime, catalog.get_view(), rpc),
        statements(catalog.get_view(), system_tables, registry),
        queue(runtime.executor, memory_limits, std::move(has_flush_backlog)),
        result_budget(memory_limits.result_bytes),
        shard{{runtime, catalog, coordinator, schema_refresher, schema_publisher, removals, role_locks,
               system_tables},
              statements,
              queue,
              result_budget,
              rpc.get_local_address(),
              memory_limits},
        events(
            runtime, catalog.get_view(), rpc,
            [this](EventType type, const Response& event, std::optional<DriverKind> driver_kind) {
              for (ClientConnection& connection : connections) {
                if (!driver_kind || driver_kind == connection.get_driver_kind()) {
                  connection.send_event(type, event);
                }
              }
            },
            [this] {
              return std::ranges::any_of(connections, [](const ClientConnection& connection) {
                return connection.is_registered_for(EventType::status_change);
              });
            },
            shard.drained_nodes),
        drain(runtime.executor, catalog.get_view(), rpc, connections, events),
        tasks(runtime.executor) {}

  SystemTables system_tables;
  SchemaRefresher schema_refresher;
  SchemaPublisher schema_publisher;
  RemovalRegistry removals;
  RoleStatementLocks role_locks;
  ChallengeRegistry challenges;  // All shards use that of the first.
  StatementCache statements;
  RequestQueue queue;
  ResultBudget result_budget;
  ShardContext shard;
  std::list<ClientConnection> connections;
  EventPublisher events;
  ClientDrain drain;
  ListenOptions listen_options;
  std::vector<CqlServer*> shard_servers;
  std::size_t max_serving_shard_count = SIZE_MAX;
  std::vector<std::unique_ptr<Listener>> listeners;
  TaskGroup tasks;
};

CqlServer::CqlServer(Runtime& runtime, topology::Catalog& catalog, coordinator::Coordinator& coordinator,
                     rpc::RpcService& rpc, PreparedStatementRegistry& registry,
                     const RequestMemoryLimits& memory_limits, std::function<bool()> has_flush_backlog)
    : state_(std::make_unique<State>(runtime, catalog, coordinator, rpc, registry, memory_limits,
                                     std::move(has_flush_backlog))) {
  rpc.register_handler<messages::DrainClientsRequest>(
      [this](messages::DrainClientsRequest request, const rpc::CallContext&) {
        return drain_all_shards(std::move(request.node));
      });
}

CqlServer::~CqlServer() = default;

void CqlServer::start(const ListenOptions& options, std::vector<CqlServer*> shard_servers) {
  state_->shard.supported = encode_supported(get_routing_options(
      {state_->shard.address.shard, shard_servers.size(), options.shard_aware_port, options.uses_tls}));
  state_->shard.services.password_hasher = options.password_hasher;
  state_->shard.services.challenges = &shard_servers.front()->state_->challenges;
  state_->listen_options = options;
  state_->shard_servers = std::move(shard_servers);
  state_->system_tables.track_truncations(state_->shard.services.catalog.get_view());
  state_->events.start();
}

Result<> CqlServer::open_ports(const Endpoint& endpoint, std::uint16_t shard_aware_port) {
  if (!state_->listeners.empty()) {
    return {};
  }
  if (shard_aware_port != 0) {
    RETURN_IF_ERROR(open_port({endpoint.host, shard_aware_port}));
  }
  return open_port(endpoint);
}

Result<> CqlServer::listen() {
  RETURN_IF_ERROR(open_ports(state_->listen_options.endpoint, state_->listen_options.shard_aware_port));
  for (const auto& listener : state_->listeners) {
    state_->tasks.spawn(accept_connections(*listener));
  }
  state_->events.set_serving(true);
  return {};
}

void CqlServer::limit_serving_shards(std::size_t shard_count) {
  state_->max_serving_shard_count = shard_count;
}

void CqlServer::set_fence_check(std::function<bool()> has_local_fence) {
  state_->shard.services.has_local_fence = std::move(has_local_fence);
}

void CqlServer::start_schema_completion(const topology::LeaderElection& election) {
  TaskGroup& tasks = state_->schema_publisher.get_tasks();
  tasks.spawn(complete_schema_changes(state_->shard.services, election, tasks.get_stop_token()));
}

Task<> CqlServer::close() {
  for (const auto& listener : state_->listeners) {
    listener->shut_down();
  }
  co_await state_->drain.close();
  co_await state_->events.close();
  co_await state_->tasks.close();
  co_await state_->removals.close();
  co_await state_->schema_refresher.close();
  co_await state_->schema_publisher.close();
}

Task<Result<Acknowledgement>> CqlServer::drain_all_shards(topology::NodeRecord node) {
  state_->shard.services.runtime.logger.info("closing the client connections, because this node leaves");
  std::vector<Task<Result<>>> drains;
  for (CqlServer* server : state_->shard_servers) {
    drains.push_back(
        run_on(server->state_->shard.services.runtime.executor, [server, &node]() -> Task<Result<>> {
          topology::TopologyView& view = server->state_->shard.services.catalog.get_view();
          view.apply({.nodes = {node}});
          co_await server->state_->drain.drain_connections();
          co_return {};
        }));
  }
  std::ignore = co_await wait_for_all(std::move(drains));
  co_return Acknowledgement{};
}

const ClientStatistics& CqlServer::get_statistics() const { return state_->shard.statistics; }

const RequestStatistics& CqlServer::get_request_statistics() const { return state_->shard.requests; }

const SlowQueryLog& CqlServer::get_slow_query_log() const { return state_->shard.slow_queries; }

std::vector<std::pair<ClientIdentity, ClientLoad>> CqlServer::list_connections() {
  return std::ranges::to<std::vector>(
      std::views::transform(state_->connections, &ClientConnection::describe_client));
}

Result<> CqlServer::open_port(const Endpoint& endpoint) {
  ASSIGN_OR_RETURN(auto listener, state_->shard.services.runtime.transport.listen(endpoint));
  state_->listeners.push_back(std::move(listener));
  return {};
}

Task<> CqlServer::accept_connections(Listener& listener) {
  const bool is_shard_aware = listener.get_local_endpoint().port == state_->listen_options.shard_aware_port;
  for (std::size_t accepted_count = 0;; ++accepted_count) {
    Result<std::unique_ptr<Connection>> socket = co_await listener.accept();
    if (!socket) {
      co_return;
    }
    const std::size_t selector = is_shard_aware ? (*socket)->get_peer().port : accepted_count;
    const std::size_t shard_index = selector % state_->shard_servers.size() % state_->max_serving_shard_count;
    CqlServer& server = *state_->shard_servers[shard_index];
    Runtime& runtime = server.state_->shard.services.runtime;
    co_await run_on(runtime.executor, [&]() -> Task<> {
      server.state_->tasks.spawn(
          server.serve_connection(runtime.transport.adopt_connection(*std::move(socket))));
      co_return;
    });
  }
}

Task<> CqlServer::serve_connection(std::unique_ptr<Connection> socket) {
  auto& connections = state_->connections;
  if (state_->drain.get_stop_token().stop_requested()) {
    socket->shut_down();
    co_return;
  }
  if (connections.size() >=
      std::min(max_shard_connection_count, state_->listen_options.max_connection_count)) {
    // Stream 0 is that of a driver's first request. The write fits into the empty socket buffer.
    const auto error = make_cql_error(CqlErrorCode::overloaded, "The shard already has {} client connections",
                                      connections.size());
    Bytes frame;
    append_response_frame(frame, 0, Opcode::error, encode_error(error.error()).body);
    std::ignore = co_await socket->write(frame);
    socket->shut_down();
    co_return;
  }
  const auto connection = connections.emplace(connections.end(), state_->shard, std::move(socket));
  ++state_->shard.statistics.connection_count;
  co_await connection->run(state_->drain.get_stop_token());
  --state_->shard.statistics.connection_count;
  connections.erase(connection);
  state_->drain.notify_connection_closed();
}

}  // namespace tabletdb::cql
