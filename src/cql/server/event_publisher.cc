#include "cql/server/event_publisher.h"

namespace tabletdb::cql {

namespace {

constexpr Duration probe_interval = 500ms;
constexpr Duration probe_timeout = 1s;
constexpr std::size_t probe_concurrency = 64;

struct CheckServingRequest {
  static constexpr std::string_view verb = "cql.check_serving";
  using Response = bool;
};

}  // namespace

EventPublisher::EventPublisher(Runtime& runtime, topology::TopologyView& view, rpc::RpcService& rpc,
                               EventSink sink)
    : view_(view), rpc_(rpc), sink_(std::move(sink)), tasks_(runtime.executor) {
  rpc.register_handler<CheckServingRequest>(
      [is_serving = is_serving_](CheckServingRequest, const rpc::CallContext&) -> Task<Result<bool>> {
        co_return *is_serving;
      });
}

void EventPublisher::start() {
  *is_serving_ = true;
  previous_ = view_.get_snapshot();
  subscription_ = view_.subscribe([this](const topology::TopologyUpdate& update) { handle_update(update); });
  tasks_.spawn(monitor_nodes());
}

Task<> EventPublisher::close() {
  *is_serving_ = false;
  subscription_.reset();
  co_await tasks_.close();
}

void EventPublisher::handle_update(const topology::TopologyUpdate& update) {
  const topology::Topology& current = *view_.get_snapshot();
  for (const topology::NodeRecord& node : update.nodes) {
    if (node.is_removed()) {
      new_nodes_.erase(node.id);
      unresponsive_nodes_.erase(node.id);
      sink_(EventType::topology_change,
            encode_node_event(EventType::topology_change, "REMOVED_NODE", {node.host, node.cql_port}));
    } else if (previous_->find_node(node.id) == nullptr) {
      new_nodes_.insert(node.id);
    }
  }
  for (const topology::KeyspaceRecord& keyspace : update.keyspaces) {
    publish_schema_change(previous_->find_keyspace(keyspace.name) != nullptr, !keyspace.is_dropped,
                          keyspace.name, std::nullopt);
  }
  for (const topology::TablePointer& table : update.tables) {
    const TableSchema& schema = table->schema;
    publish_schema_change(previous_->find_table(schema.keyspace, schema.name) != nullptr,
                          current.find_table(schema.keyspace, schema.name) != nullptr, schema.keyspace,
                          schema.name);
  }
  previous_ = view_.get_snapshot();
}

void EventPublisher::publish_schema_change(bool existed, bool exists, const std::string& keyspace,
                                           std::optional<std::string> table) {
  if (existed || exists) {
    using enum SchemaChangeKind;
    const SchemaChangeKind kind = existed ? (exists ? updated : dropped) : created;
    sink_(EventType::schema_change, encode_schema_change_event({kind, keyspace, std::move(table)}));
  }
}

Task<> EventPublisher::monitor_nodes() {
  while (co_await sleep_for(probe_interval, tasks_.get_stop_token())) {
    std::vector<NodeId> candidates;
    for (const auto& [id, node] : view_.get_snapshot()->get_nodes()) {
      if (!node.is_removed() && !rpc_.is_responsive(id)) {
        unresponsive_nodes_.insert(id);
      }
      if (new_nodes_.contains(id) || unresponsive_nodes_.contains(id)) {
        candidates.push_back(id);
      }
    }
    std::ignore = co_await for_each_concurrently(candidates, probe_concurrency,
                                                 [this](NodeId node) { return announce_if_serving(node); });
  }
}

Task<Result<>> EventPublisher::announce_if_serving(NodeId node) {
  const std::shared_ptr<const topology::Topology> topology = view_.get_snapshot();
  const topology::NodeRecord* record = topology->find_node(node);
  if (record == nullptr) {
    co_return {};
  }
  const rpc::CallOptions options{.timeout = probe_timeout, .stop = tasks_.get_stop_token()};
  const Result<bool> is_serving = co_await rpc_.call(record->get_address(0), CheckServingRequest{}, options);
  if (is_serving.value_or(false)) {
    const Endpoint endpoint{record->host, record->cql_port};
    if (new_nodes_.erase(node) > 0) {
      sink_(EventType::topology_change, encode_node_event(EventType::topology_change, "NEW_NODE", endpoint));
    }
    unresponsive_nodes_.erase(node);
    sink_(EventType::status_change, encode_node_event(EventType::status_change, "UP", endpoint));
  }
  co_return {};
}

}  // namespace tabletdb::cql
