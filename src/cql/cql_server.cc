#include "cql/cql_server.h"

#include <list>

#include "cql/execution/schema_synchronizer.h"
#include "cql/server/client_connection.h"
#include "cql/server/event_publisher.h"
#include "cql/system/system_tables.h"

namespace tabletdb::cql {

struct CqlServer::State {
  State(Runtime& runtime, topology::Catalog& catalog, coordinator::Coordinator& coordinator,
        rpc::RpcService& rpc, PreparedStatementRegistry& registry)
      : system_tables(rpc.get_local_address().node),
        schema_synchronizer(SchemaSynchronizer::create(runtime, catalog, rpc)),
        statements(catalog.get_view(), system_tables, registry),
        shard{{runtime, catalog, coordinator, *schema_synchronizer, system_tables}, statements},
        events(runtime, catalog.get_view(), rpc,
               [this](EventType type, const Response& event) {
                 for (ClientConnection& connection : connections) {
                   connection.send_event(type, event);
                 }
               }),
        tasks(runtime.executor) {}

  SystemTables system_tables;
  std::shared_ptr<SchemaSynchronizer> schema_synchronizer;
  StatementCache statements;
  ShardContext shard;
  std::list<ClientConnection> connections;
  EventPublisher events;
  std::unique_ptr<Listener> listener;
  TaskGroup tasks;
};

CqlServer::CqlServer(Runtime& runtime, topology::Catalog& catalog, coordinator::Coordinator& coordinator,
                     rpc::RpcService& rpc, PreparedStatementRegistry& registry)
    : state_(std::make_unique<State>(runtime, catalog, coordinator, rpc, registry)) {}

CqlServer::~CqlServer() = default;

Result<> CqlServer::start(const Endpoint& endpoint) {
  ASSIGN_OR_RETURN(state_->listener, state_->shard.services.runtime.transport.listen(endpoint));
  state_->events.start();
  state_->tasks.spawn(accept_connections());
  return {};
}

Task<> CqlServer::close() {
  if (state_->listener) {
    state_->listener->shut_down();
  }
  co_await state_->events.close();
  co_await state_->tasks.close();
  co_await state_->schema_synchronizer->close();
}

Task<> CqlServer::accept_connections() {
  while (true) {
    Result<std::unique_ptr<Connection>> socket = co_await state_->listener->accept();
    if (!socket) {
      co_return;
    }
    state_->tasks.spawn(serve_connection(*std::move(socket)));
  }
}

Task<> CqlServer::serve_connection(std::unique_ptr<Connection> socket) {
  auto& connections = state_->connections;
  if (connections.size() >= max_shard_connection_count) {
    // Stream 0 is that of a driver's first request. The write fits into the empty socket buffer.
    const auto error = make_cql_error(CqlErrorCode::overloaded, "The shard already has {} client connections",
                                      max_shard_connection_count);
    Bytes frame;
    append_response_frame(frame, 0, Opcode::error, encode_error(error.error()).body);
    std::ignore = co_await socket->write(frame);
    socket->shut_down();
    co_return;
  }
  const auto connection = connections.emplace(connections.end(), state_->shard, std::move(socket));
  co_await connection->run(state_->tasks.get_stop_token());
  connections.erase(connection);
}

}  // namespace tabletdb::cql
