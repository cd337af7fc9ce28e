#include "cql/execution/schema_synchronizer.h"

#include <ranges>
#include <set>

#include <fmt/ranges.h>

#include "messages/replica_messages.h"
#include "topology/record_history.h"

namespace tabletdb::cql {

namespace {

constexpr Duration refresh_timeout = 1s;
constexpr Duration watch_timeout = 200ms;
constexpr Duration publish_timeout = 1500ms;
// A joining node has a record some time before it answers.
constexpr Duration confirm_timeout = 4s;
constexpr Duration confirm_interval = 100ms;
// Covers the removal of a shard's replicas from its disk.
constexpr Duration removal_timeout = 8s;
constexpr std::size_t publish_concurrency = 1024;
constexpr std::size_t max_named_node_count = 8;

struct AwaitSchemaRequest {
  static constexpr std::string_view verb = "cql.await_schema";
  using Response = Acknowledgement;

  Bytes schema_version;
};

// REQUIRES: `table` is committed in etcd.
struct ApplyTableRequest {
  static constexpr std::string_view verb = "cql.apply_table";
  using Response = Acknowledgement;

  topology::TableRecord table;
};

// REQUIRES: `cluster` is committed in etcd.
struct ApplyClusterRequest {
  static constexpr std::string_view verb = "cql.apply_cluster";
  using Response = Acknowledgement;

  topology::ClusterRecord cluster;
};

struct AwaitRemovalsRequest {
  static constexpr std::string_view verb = "cql.await_removals";
  using Response = Acknowledgement;

  std::string object;
};

// Calls every shard of the nodes that are not removed, and returns the nodes of which a shard did not answer.
template <typename Request>
Task<std::set<NodeId>> call_all_shards(rpc::RpcService& rpc, const topology::Topology& topology,
                                       const Request& request, rpc::CallOptions options) {
  std::set<NodeId> silent_nodes;
  std::vector<ShardAddress> targets;
  for (const auto& [id, node] : topology.get_nodes()) {
    for (ShardIndex shard = 0; shard < node.shard_count && !node.is_removed(); ++shard) {
      targets.push_back(node.get_address(shard));
    }
  }
  std::ignore = co_await for_each_concurrently(
      targets, publish_concurrency, [&](const ShardAddress& target) -> Task<Result<>> {
        bool has_answered = false;
        if (rpc.is_responsive(target.node)) {
          has_answered = (co_await rpc.call(target, request, options)).has_value();
        }
        if (!has_answered) {
          silent_nodes.insert(target.node);
        }
        co_return {};
      });
  co_return silent_nodes;
}

// Repeats `request` until all but `tolerance` nodes have answered it.
template <typename Request>
Task<Result<>> confirm_change(const Clock& clock, rpc::RpcService& rpc, topology::Catalog& catalog,
                              Request request, std::uint32_t tolerance, std::string subject,
                              std::stop_token stop) {
  const TimePoint deadline = clock.get_deadline(confirm_timeout);
  const rpc::CallOptions options{.timeout = publish_timeout, .stop = std::move(stop)};
  while (true) {
    const std::shared_ptr<const topology::Topology> current = catalog.get_view().get_snapshot();
    const std::set<NodeId> silent_nodes = co_await call_all_shards(rpc, *current, request, options);
    if (silent_nodes.size() <= tolerance) {
      co_return {};
    }
    const bool is_running = co_await sleep_for(confirm_interval, options.stop);
    if (!is_running || clock.get_time() >= deadline) {
      const auto get_name = [&](NodeId node) { return current->find_node(node)->name; };
      co_return make_error(
          ErrorCode::unavailable, "{} nodes do not answer ({}), but at most {} may miss this change of {}",
          silent_nodes.size(),
          fmt::join(silent_nodes | std::views::take(max_named_node_count) | std::views::transform(get_name),
                    ", "),
          tolerance, subject);
    }
  }
}

// Succeeds if etcd holds `table` or a descendant of it.
Task<Result<>> check_stored(topology::MetadataStore& store, const topology::TableRecord& table,
                            std::stop_token stop) {
  topology::KeyValue entry{.key = topology::format_key(topology::table_prefix, table.schema.id)};
  CO_ASSIGN_OR_RETURN(entry.value, co_await store.get_value(entry.key, stop));
  if (entry.value) {
    CO_ASSIGN_OR_RETURN(const auto stored, topology::decode_entry<topology::TableRecord>(entry));
    if (stored.version >= table.version && !topology::have_diverged(stored, table)) {
      co_return {};
    }
  }
  co_return make_error(ErrorCode::unavailable, "etcd lacks version {} of table {}", table.version,
                       table.schema.id);
}

}  // namespace

std::shared_ptr<SchemaSynchronizer> SchemaSynchronizer::create(Runtime& runtime, topology::Catalog& catalog,
                                                               rpc::RpcService& rpc) {
  auto synchronizer = std::make_shared<SchemaSynchronizer>(runtime, catalog, rpc);
  rpc.register_handler<AwaitSchemaRequest>(
      [synchronizer](AwaitSchemaRequest request, const rpc::CallContext&) {
        return synchronizer->await_schema(std::move(request.schema_version));
      });
  rpc.register_handler<ApplyTableRequest>([synchronizer](ApplyTableRequest request, const rpc::CallContext&) {
    return synchronizer->apply_table(std::make_shared<topology::TableRecord>(std::move(request.table)));
  });
  rpc.register_handler<ApplyClusterRequest>(
      [synchronizer](ApplyClusterRequest request, const rpc::CallContext&) {
        return synchronizer->apply_cluster(std::move(request.cluster));
      });
  rpc.register_handler<AwaitRemovalsRequest>(
      [synchronizer](AwaitRemovalsRequest request, const rpc::CallContext&) {
        return synchronizer->await_local_removals(std::move(request.object));
      });
  return synchronizer;
}

SchemaSynchronizer::SchemaSynchronizer(Runtime& runtime, topology::Catalog& catalog, rpc::RpcService& rpc)
    : runtime_(runtime), catalog_(catalog), rpc_(rpc), tasks_(runtime.executor) {}

Task<> SchemaSynchronizer::close() {
  handler_gate_.begin_close();
  co_await tasks_.close();
  co_await handler_gate_.close();
}

Task<Result<>> SchemaSynchronizer::refresh_schema() {
  if (requested_count_ == served_count_ && !tasks_.spawn(run_refreshes())) {
    co_return make_error(ErrorCode::closed, "the node is shutting down");
  }
  const std::uint64_t request_number = ++requested_count_;
  const WaitStatus status = co_await refresh_finished_.wait_until(
      [&] { return served_count_ >= request_number; }, {}, runtime_.executor.get_deadline(refresh_timeout));
  if (status != WaitStatus::ready) {
    co_return make_error(ErrorCode::timeout, "the metadata store did not answer within {} s",
                         refresh_timeout / 1s);
  }
  co_return last_result_;
}

Task<> SchemaSynchronizer::run_refreshes() {
  while (served_count_ < requested_count_) {
    const std::uint64_t request_count = requested_count_;
    runtime_.sync_points.mark("cql.schema_refresh");
    last_result_ = co_await catalog_.refresh_schema(tasks_.get_stop_token());
    served_count_ = request_count;
    refresh_finished_.notify_all();
  }
}

// Versions have no order. If this one does not appear, a later change has replaced it or the watch is slow.
Task<Result<Acknowledgement>> SchemaSynchronizer::await_schema(Bytes schema_version) {
  const auto holder = handler_gate_.try_enter();
  if (!holder) {
    co_return make_error(ErrorCode::closed, "the node is shutting down");
  }
  topology::TopologyView& view = catalog_.get_view();
  const WaitStatus status = co_await view.get_change_condition().wait_until(
      [&] { return view.get_snapshot()->get_schema_version() == schema_version; }, tasks_.get_stop_token(),
      runtime_.executor.get_deadline(watch_timeout));
  if (status != WaitStatus::ready) {
    CO_RETURN_IF_ERROR(co_await refresh_schema());
  }
  co_return Acknowledgement{};
}

Task<Result<Acknowledgement>> SchemaSynchronizer::apply_table(topology::TablePointer table) {
  const auto holder = handler_gate_.try_enter();
  if (!holder) {
    co_return make_error(ErrorCode::closed, "the node is shutting down");
  }
  if (!catalog_.get_view().get_snapshot()->find_table(table->schema.id)) {
    CO_RETURN_IF_ERROR(co_await refresh_schema());  // Loads the tablets.
  }
  catalog_.get_view().apply({.tables = {table}});
  const topology::TablePointer known = catalog_.get_view().get_snapshot()->find_table(table->schema.id);
  if (table->state != topology::TableState::dropped &&
      (known->version > table->version || topology::have_diverged(*known, *table))) {
    // The sender is behind a concurrent change, or about to fork the record in a restored etcd.
    CO_RETURN_IF_ERROR(co_await check_stored(catalog_.get_store(), *known, tasks_.get_stop_token()));
  }
  co_return Acknowledgement{};
}

Task<Result<Acknowledgement>> SchemaSynchronizer::apply_cluster(topology::ClusterRecord cluster) {
  if (handler_gate_.is_closed()) {
    co_return make_error(ErrorCode::closed, "the node is shutting down");
  }
  catalog_.get_view().apply(topology::TopologyUpdate{.cluster = std::move(cluster)});
  co_return Acknowledgement{};
}

std::shared_ptr<void> SchemaSynchronizer::register_removal(std::string object) {
  const std::uint64_t number = removal_count_++;
  removed_objects_.emplace(number, std::move(object));
  return {this, [number](SchemaSynchronizer* synchronizer) {
            synchronizer->removed_objects_.erase(number);
            synchronizer->removal_ended_.notify_all();
          }};
}

Task<> SchemaSynchronizer::await_removals(std::string object) {
  const std::shared_ptr<const topology::Topology> current = catalog_.get_view().get_snapshot();
  const AwaitRemovalsRequest request{std::move(object)};
  co_await call_all_shards(rpc_, *current, request, {.timeout = publish_timeout});
}

Task<Result<Acknowledgement>> SchemaSynchronizer::await_local_removals(std::string object) {
  const auto holder = handler_gate_.try_enter();
  if (!holder) {
    co_return make_error(ErrorCode::closed, "the node is shutting down");
  }
  const auto is_awaited = [&object, end_number = removal_count_](const auto& removal) {
    return removal.first < end_number && removal.second == object;
  };
  co_await removal_ended_.wait_until([&] { return std::ranges::none_of(removed_objects_, is_awaited); },
                                     tasks_.get_stop_token(),
                                     runtime_.executor.get_deadline(publish_timeout));
  co_return Acknowledgement{};
}

Task<> SchemaSynchronizer::publish_roles() {
  const std::shared_ptr<const topology::Topology> current = catalog_.get_view().get_snapshot();
  const ApplyClusterRequest request{current->get_cluster()};
  for (const NodeId node : co_await call_all_shards(rpc_, *current, request, {.timeout = confirm_timeout})) {
    runtime_.logger.warn(
        "node {} has not confirmed a change of the roles; it applies it once it reaches etcd",
        current->get_nodes().at(node).name);
  }
}

Task<Result<>> SchemaSynchronizer::confirm_roles() {
  // Finds every node that joined before the change. The others get it even if this fails.
  const Result<> refreshed = co_await catalog_.refresh_schema(tasks_.get_stop_token());
  const ApplyClusterRequest request{catalog_.get_view().get_snapshot()->get_cluster()};
  CO_RETURN_IF_ERROR(co_await confirm_change(runtime_.executor, rpc_, catalog_, request, 0, "the roles",
                                             tasks_.get_stop_token()));
  co_return refreshed;
}

Task<Result<>> SchemaSynchronizer::confirm_table(topology::TablePointer table, std::uint32_t tolerance) {
  return confirm_change(runtime_.executor, rpc_, catalog_, ApplyTableRequest{*table}, tolerance,
                        fmt::format("table {}.{}", table->schema.keyspace, table->schema.name),
                        tasks_.get_stop_token());
}

Task<> SchemaSynchronizer::publish_change(std::vector<topology::TablePointer> dropped_tables) {
  const std::shared_ptr<const topology::Topology> current = catalog_.get_view().get_snapshot();
  const AwaitSchemaRequest request{current->get_schema_version()};
  co_await call_all_shards(rpc_, *current, request, {.timeout = publish_timeout});
  for (const topology::TablePointer& table : dropped_tables) {
    const messages::FenceTableRequest removal{*current->find_table(table->schema.id)};
    co_await call_all_shards(rpc_, *current, removal, {.timeout = removal_timeout});
  }
}

Task<Result<>> SchemaSynchronizer::fence_table(TableId table) {
  const auto find_record = [&] { return catalog_.get_view().get_snapshot()->find_table(table); };
  // An interrupted DROP KEYSPACE leaves tables behind.
  if (find_record()->state != topology::TableState::dropped) {
    const Result<> dropped = co_await catalog_.drop_table(table, tasks_.get_stop_token());
    if (!dropped && dropped.error().code != ErrorCode::not_found) {
      co_return dropped;
    }
  }
  // Finds every node that joined before the drop.
  CO_RETURN_IF_ERROR(co_await catalog_.refresh_schema(tasks_.get_stop_token()));
  if (const topology::TablePointer record = find_record(); record->fence_tolerance) {
    CO_RETURN_IF_ERROR(co_await confirm_table(record, *record->fence_tolerance));
  }
  co_await runtime_.sync_points.reach("cql.drop_confirmed", tasks_.get_stop_token());
  co_return co_await catalog_.mark_table_fenced(table, tasks_.get_stop_token());
}

}  // namespace tabletdb::cql
