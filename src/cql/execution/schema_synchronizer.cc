#include "cql/execution/schema_synchronizer.h"

#include <ranges>
#include <set>

namespace tabletdb::cql {

namespace {

constexpr Duration refresh_timeout = 1s;
constexpr Duration watch_timeout = 200ms;
constexpr Duration publish_timeout = 1500ms;
constexpr std::size_t publish_concurrency = 1024;

struct AwaitSchemaRequest {
  static constexpr std::string_view verb = "cql.await_schema";
  using Response = Acknowledgement;

  Bytes schema_version;
};

using ShardSet = std::set<std::pair<NodeId, ShardIndex>>;

Result<> check_drop_confirmed(const topology::Topology& previous, const TableSchema& table,
                              const ShardSet& confirmed_shards) {
  for (const topology::TabletPointer& tablet : previous.list_tablets(table.id)) {
    const std::size_t unconfirmed_count = std::ranges::count_if(tablet->replicas, [&](const auto& replica) {
      return !confirmed_shards.contains({replica.node, replica.shard});
    });
    if (unconfirmed_count > tablet->replicas.size() / 2) {
      return make_error(
          ErrorCode::timeout,
          "table {}.{} is dropped, but {} of the {} replicas of its tablet {} have not confirmed "
          "that they refuse writes",
          table.keyspace, table.name, unconfirmed_count, tablet->replicas.size(), tablet->range);
    }
  }
  return {};
}

}  // namespace

std::shared_ptr<SchemaSynchronizer> SchemaSynchronizer::create(Runtime& runtime, topology::Catalog& catalog,
                                                               rpc::RpcService& rpc) {
  auto synchronizer = std::make_shared<SchemaSynchronizer>(runtime, catalog, rpc);
  rpc.register_handler<AwaitSchemaRequest>(
      [synchronizer](AwaitSchemaRequest request, const rpc::CallContext&) {
        return synchronizer->await_schema(std::move(request.schema_version));
      });
  return synchronizer;
}

SchemaSynchronizer::SchemaSynchronizer(Runtime& runtime, topology::Catalog& catalog, rpc::RpcService& rpc)
    : runtime_(runtime), catalog_(catalog), rpc_(rpc), refresh_tasks_(runtime.executor) {}

Task<> SchemaSynchronizer::close() {
  handler_gate_.begin_close();
  co_await refresh_tasks_.close();
  co_await handler_gate_.close();
}

Task<Result<>> SchemaSynchronizer::refresh_schema() {
  if (requested_count_ == served_count_ && !refresh_tasks_.spawn(run_refreshes())) {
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
    last_result_ = co_await catalog_.refresh_schema(refresh_tasks_.get_stop_token());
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
      [&] { return view.get_snapshot()->get_schema_version() == schema_version; },
      refresh_tasks_.get_stop_token(), runtime_.executor.get_deadline(watch_timeout));
  if (status != WaitStatus::ready) {
    CO_RETURN_IF_ERROR(co_await refresh_schema());
  }
  co_return Acknowledgement{};
}

Task<Result<>> SchemaSynchronizer::publish_change(std::shared_ptr<const topology::Topology> previous) {
  const std::shared_ptr<const topology::Topology> current = catalog_.get_view().get_snapshot();
  std::vector<ShardAddress> targets;
  for (const auto& [id, node] : current->get_nodes()) {
    for (ShardIndex shard = 0; shard < node.shard_count && rpc_.is_responsive(id); ++shard) {
      targets.push_back(node.get_address(shard));
    }
  }
  const AwaitSchemaRequest request{current->get_schema_version()};
  ShardSet confirmed_shards;
  CO_RETURN_IF_ERROR(co_await for_each_concurrently(
      targets, publish_concurrency, [&](const ShardAddress& target) -> Task<Result<>> {
        const auto response = co_await rpc_.call(target, request, {.timeout = publish_timeout});
        if (response) {
          confirmed_shards.emplace(target.node, target.shard);
        }
        co_return {};
      }));
  for (const auto& [id, table] : previous->get_tables()) {
    if (const auto newest = current->find_table(id);
        newest && newest->state == topology::TableState::dropped) {
      CO_RETURN_IF_ERROR(check_drop_confirmed(*previous, table->schema, confirmed_shards));
    }
  }
  co_return {};
}

}  // namespace tabletdb::cql
