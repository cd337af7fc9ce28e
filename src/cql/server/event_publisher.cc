#include "cql/server/event_publisher.h"

#include <ranges>

#include "cql/system/truncated_tables.h"
#include "topology/batch_log_table.h"

namespace tabletdb::cql {

namespace {

constexpr Duration probe_interval = 500ms;
constexpr Duration probe_timeout = 1s;
constexpr std::size_t probe_concurrency = 64;
constexpr std::size_t routine_probe_count = 16;  // In one round.
constexpr Duration down_delay = 10s;

struct CheckServingRequest {
  static constexpr std::string_view verb = "cql.check_serving";
  using Response = bool;
};

}  // namespace

EventPublisher::EventPublisher(Runtime& runtime, topology::TopologyView& view, rpc::RpcService& rpc,
                               EventSink sink, std::function<bool()> has_status_subscriber,
                               std::set<NodeId>& drained_nodes)
    : clock_(runtime.executor),
      sync_points_(runtime.sync_points),
      view_(view),
      rpc_(rpc),
      sink_(std::move(sink)),
      has_status_subscriber_(std::move(has_status_subscriber)),
      drained_nodes_(drained_nodes),
      tasks_(runtime.executor) {
  rpc.register_handler<CheckServingRequest>(
      [this](CheckServingRequest, const rpc::CallContext&) -> Task<Result<bool>> { co_return is_serving_; });
}

void EventPublisher::start() {
  previous_ = view_.get_snapshot();
  subscription_ = view_.subscribe([this](const topology::TopologyUpdate& update) { handle_update(update); });
  tasks_.spawn(monitor_nodes());
}

Task<> EventPublisher::close() {
  is_serving_ = false;
  subscription_.reset();
  co_await tasks_.close();
}

void EventPublisher::announce_drain(NodeId node) {
  const topology::NodeRecord* record = view_.get_snapshot()->find_node(node);
  if (record == nullptr || record->is_removed()) {
    return;
  }
  outages_.try_emplace(node, clock_.get_time());
  // A driver reconnects only to nodes that it knows, so it must keep most of them when the whole cluster
  // stops.
  if (!may_be_isolated()) {
    drained_nodes_.insert(node);
    for (const DriverKind kind : {DriverKind::java, DriverKind::rust}) {
      publish_node_event(EventType::topology_change, "REMOVED_NODE", *record, kind);
    }
  }
}

bool EventPublisher::may_be_isolated() const {
  const std::size_t node_count = std::ranges::count(view_.get_snapshot()->get_nodes() | std::views::values,
                                                    false, &topology::NodeRecord::is_removed);
  return 2 * outages_.size() >= node_count;
}

void EventPublisher::handle_update(const topology::TopologyUpdate& update) {
  const topology::Topology& current = *view_.get_snapshot();
  for (const topology::NodeRecord& node : update.nodes) {
    const topology::NodeRecord* previous = previous_->find_node(node.id);
    // NEW_NODE makes drivers read the addresses again.
    if ((previous == nullptr || previous->get_ip_address() != node.get_ip_address()) && !node.is_removed()) {
      new_nodes_.insert(node.id);
    } else if (previous != nullptr && !previous->is_removed() && node.is_removed()) {
      new_nodes_.erase(node.id);
      outages_.erase(node.id);
      drained_nodes_.erase(node.id);
      publish_node_event(EventType::topology_change, "REMOVED_NODE", node);
    } else if (previous != nullptr && !node.is_removed() && node.boot_count != previous->boot_count) {
      // A restart can fall between two probes, and without UP gocql avoids the node for a minute.
      outages_.try_emplace(node.id, clock_.get_time());
      last_return_time_ = clock_.get_time();
    }
  }
  for (const topology::KeyspaceRecord& keyspace : update.keyspaces) {
    if (keyspace.name != topology::batch_log_keyspace) {
      publish_keyspace_changes(keyspace);
    }
  }
  for (const topology::TablePointer& table : update.tables) {
    const TableSchema& schema = table->schema;
    if (const auto known = previous_->find_table(schema.id);
        known && known->state == topology::TableState::dropped) {
      continue;
    }
    const auto has_table = [&](const topology::Topology& topology) {
      return topology.find_table(schema.keyspace, schema.name) != nullptr ||
             is_awaiting_successor(topology, schema.keyspace, schema.name);
    };
    publish_schema_change(has_table(*previous_), has_table(current),
                          {.keyspace = schema.keyspace, .table = schema.name});
  }
  previous_ = view_.get_snapshot();
}

// The record of a keyspace also holds its user-defined types.
void EventPublisher::publish_keyspace_changes(const topology::KeyspaceRecord& keyspace) {
  const topology::KeyspaceRecord* previous = previous_->find_keyspace(keyspace.name);
  if (previous == nullptr || keyspace.is_dropped || previous->user_types == keyspace.user_types ||
      previous->replication != keyspace.replication) {
    publish_schema_change(previous != nullptr, !keyspace.is_dropped, {.keyspace = keyspace.name});
  }
  if (keyspace.is_dropped) {
    return;
  }
  auto unmatched_types = previous != nullptr ? previous->user_types : decltype(keyspace.user_types)();
  for (const auto& [name, type] : keyspace.user_types) {
    const auto old_type = unmatched_types.extract(name);
    if (old_type.empty() || old_type.mapped() != type) {
      publish_schema_change(!old_type.empty(), true, {.keyspace = keyspace.name, .user_type = name});
    }
  }
  for (const auto& [name, type] : unmatched_types) {
    publish_schema_change(true, false, {.keyspace = keyspace.name, .user_type = name});
  }
}

void EventPublisher::publish_schema_change(bool existed, bool exists, SchemaChange change) {
  if (existed || exists) {
    using enum SchemaChangeKind;
    change.kind = existed ? (exists ? updated : dropped) : created;
    sink_(EventType::schema_change, encode_schema_change_event(change), std::nullopt);
  }
}

Task<> EventPublisher::monitor_nodes() {
  while (co_await sleep_for(probe_interval, tasks_.get_stop_token())) {
    co_await sync_points_.reach("cql.before_node_probes", tasks_.get_stop_token());
    const std::vector<NodeId> targets = select_probe_targets();
    std::ignore = co_await for_each_concurrently(targets, probe_concurrency,
                                                 [this](NodeId node) { return probe_node(node); });
    announce_outages();
  }
}

std::vector<NodeId> EventPublisher::select_probe_targets() {
  const auto& nodes = view_.get_snapshot()->get_nodes();
  // A shard notices only the failure of a node that it calls, and a driver's control connection can be on an
  // idle shard. Such a shard probes all nodes in turn.
  const bool probes_in_turn = has_status_subscriber_();
  const std::size_t cycle_round_count = 1 + (nodes.size() / routine_probe_count);
  std::size_t turn = probe_round_++;
  std::vector<NodeId> targets;
  for (const auto& [id, node] : nodes) {
    if (node.is_removed()) {
      continue;
    }
    if (!rpc_.is_responsive(id)) {
      outages_.try_emplace(id, clock_.get_time());
    }
    const bool has_turn = turn++ % cycle_round_count == 0;
    if (new_nodes_.contains(id) || outages_.contains(id) || (probes_in_turn && has_turn)) {
      targets.push_back(id);
    }
  }
  return targets;
}

Task<Result<>> EventPublisher::probe_node(NodeId node) {
  const std::shared_ptr<const topology::Topology> topology = view_.get_snapshot();
  const topology::NodeRecord* record = topology->find_node(node);
  if (record == nullptr) {
    co_return {};
  }
  const rpc::CallOptions options{.timeout = probe_timeout, .stop = tasks_.get_stop_token()};
  const Result<bool> is_serving = co_await rpc_.call(record->get_address(0), CheckServingRequest{}, options);
  if (is_serving.value_or(false)) {
    end_drain(*record);
    const bool is_new = new_nodes_.erase(node) > 0;
    if (is_new) {
      publish_node_event(EventType::topology_change, "NEW_NODE", *record);
    }
    if (outages_.erase(node) > 0 || is_new) {
      last_return_time_ = is_new ? last_return_time_ : clock_.get_time();
      publish_node_event(EventType::status_change, "UP", *record);
    }
  }
  co_return {};
}

void EventPublisher::end_drain(const topology::NodeRecord& node) {
  if (drained_nodes_.erase(node.id) > 0) {
    publish_node_event(EventType::topology_change, "NEW_NODE", node, DriverKind::rust);
  }
}

void EventPublisher::announce_outages() {
  const topology::Topology& topology = *view_.get_snapshot();
  const bool is_uncertain = may_be_isolated();
  for (auto& [id, outage] : outages_) {
    if (is_uncertain) {
      outage.start_time = clock_.get_time();  // The peers get the full delay to become reachable again.
    }
    const topology::NodeRecord* node = topology.find_node(id);
    if (node != nullptr && is_uncertain) {
      end_drain(*node);  // The driver may need this node to reconnect.
    }
    if (node != nullptr && !new_nodes_.contains(id) && clock_.get_time() - outage.start_time >= down_delay &&
        !std::exchange(outage.is_announced, true)) {
      publish_node_event(EventType::status_change, "DOWN", *node);
    }
  }
}

void EventPublisher::publish_node_event(EventType type, std::string_view change,
                                        const topology::NodeRecord& node,
                                        std::optional<DriverKind> driver_kind) {
  sink_(type, encode_node_event(type, change, {node.get_ip_address(), node.cql_port}), driver_kind);
}

}  // namespace tabletdb::cql
