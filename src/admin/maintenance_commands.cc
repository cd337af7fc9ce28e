// Commands that start or pace background work on all nodes.
#include "admin/command.h"
#include "admin/json_conversion.h"
#include "admin/shard_service.h"

namespace tabletdb::admin {

namespace {

constexpr Duration maintenance_timeout = 10min;

CommandResult run_maintenance(const Command& command, Maintenance operation,
                              std::uint64_t compaction_id = 0) {
  CO_ASSIGN_OR_RETURN(const auto tables, co_await command.get_target_tables());
  MaintenanceRequest request{.operation = operation, .compaction_id = compaction_id};
  for (const auto& table : tables) {
    request.tables.push_back(table->schema.id);
  }
  std::uint64_t replica_count = 0;
  json::array skipped_nodes;
  co_await wait_for_unresponsive_nodes(command);
  for (const auto& node : co_await call_all_nodes(command, std::move(request), maintenance_timeout)) {
    if (!node.shards && (node.shards.error().code == ErrorCode::unavailable ||
                         !command.context.rpc.is_responsive(node.node.id))) {
      skipped_nodes.emplace_back(node.node.name);
      continue;
    }
    CO_RETURN_IF_ERROR(node.shards);
    replica_count = std::ranges::fold_left(*node.shards, replica_count, std::plus{});
  }
  json::object result;
  result["replica_count"] = replica_count;
  result["skipped_nodes"] = std::move(skipped_nodes);
  co_return result;
}

CommandResult describe_cluster(const Command& command) {
  json::object result;
  result["cluster"] = to_public_json(command.get_topology()->get_cluster());
  co_return result;
}

CommandResult update_cluster(const Command& command,
                             std::function<Result<>(topology::ClusterRecord&)> update) {
  CO_RETURN_IF_ERROR(co_await command.context.catalog.update_cluster(std::move(update), command.stop));
  co_return co_await describe_cluster(command);
}

}  // namespace

CommandResult flush_tables(const Command& command) { return run_maintenance(command, Maintenance::flush); }

CommandResult start_major_compaction(const Command& command) {
  // Fits the integers of every JSON parser.
  const std::uint64_t compaction_id = (command.context.runtime.random() >> 12U) + 1;
  CO_ASSIGN_OR_RETURN(
      json::object result,
      co_await run_maintenance(command, Maintenance::request_major_compaction, compaction_id));
  result["compaction_id"] = compaction_id;
  co_return result;
}

CommandResult count_major_compactions(const Command& command) {
  CO_ASSIGN_OR_RETURN(const auto compaction_id, command.get_number("compaction_id"));
  co_return co_await run_maintenance(command, Maintenance::count_pending_major_compactions,
                                     compaction_id.value_or(0));
}

CommandResult set_throttles(const Command& command) {
  if (command.arguments.empty()) {
    return describe_cluster(command);
  }
  return update_cluster(command, [&command](topology::ClusterRecord& cluster) -> Result<> {
    topology::BackgroundWorkSettings& settings = cluster.background_work;
    for (const auto& [name, rate] : {std::pair{"compaction", &settings.compaction_bytes_per_second},
                                     {"stream", &settings.stream_bytes_per_second},
                                     {"upload", &settings.upload_bytes_per_second}}) {
      ASSIGN_OR_RETURN(const auto new_rate, command.get_number(name));
      *rate = new_rate.value_or(*rate);
    }
    return {};
  });
}

CommandResult set_cluster_flag(const Command& command, bool topology::BackgroundWorkSettings::* flag,
                               bool value) {
  return update_cluster(command, [flag, value](topology::ClusterRecord& cluster) -> Result<> {
    cluster.background_work.*flag = value;
    return {};
  });
}

}  // namespace tabletdb::admin
