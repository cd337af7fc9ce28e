#include "admin/command.h"

#include <array>

#include <fmt/ranges.h>

#include "topology/batch_log_table.h"

namespace tabletdb::admin {

namespace {

using topology::BackgroundWorkSettings;

template <bool BackgroundWorkSettings::* Flag, bool Value>
CommandResult set_flag(const Command& command) {
  return set_cluster_flag(command, Flag, Value);
}

}  // namespace

Result<CommandHandler> find_command(std::string_view name) {
  static constexpr auto commands = std::to_array<std::pair<std::string_view, CommandHandler>>({
      {"status", get_status},
      {"overview", get_overview},
      {"top", get_top_load},
      {"large-partitions", list_large_partitions},
      {"slow-queries", list_slow_queries},
      {"clients", list_clients},
      {"space", get_space},
      {"settlement", get_convergence_status},
      {"tablet/list", list_tablets},
      {"tablet/show", show_tablet},
      {"tablet/moves", list_moves},
      {"tablet/move", move_tablet},
      {"tablet/split", split_tablet},
      {"tablet/merge", merge_tablet},
      {"tablet/accept-data-loss", accept_data_loss},
      {"node/plan", plan_scale_out},
      {"node/remove", remove_node},
      {"node/decommission", decommission_node},
      {"node/progress", get_removal_progress},
      {"tablet/repair", repair_tablet},
      {"metadata/rebuild", rebuild_metadata},
      {"upgrade/finalize", finalize_upgrade},
      {"flush", flush_tables},
      {"compact/start", start_major_compaction},
      {"compact/status", count_major_compactions},
      {"throttle", set_throttles},
      {"balancer/pause", set_flag<&BackgroundWorkSettings::is_balancer_paused, true>},
      {"balancer/resume", set_flag<&BackgroundWorkSettings::is_balancer_paused, false>},
      {"compaction/pause", set_flag<&BackgroundWorkSettings::is_compaction_paused, true>},
      {"compaction/resume", set_flag<&BackgroundWorkSettings::is_compaction_paused, false>},
      {"backup/pause", set_flag<&BackgroundWorkSettings::is_upload_paused, true>},
      {"backup/resume", set_flag<&BackgroundWorkSettings::is_upload_paused, false>},
      {"backup/create", start_backup},
      {"backup/status", list_jobs},
      {"backup/list", list_backups},
      {"backup/verify", start_verification},
      {"backup/delete", start_deletion},
      {"backup/cancel", cancel_job},
      {"backup/schedule/set", set_schedule},
      {"backup/schedule/show", get_schedule},
      {"backup/schedule/clear", clear_schedule},
      {"backup/continuous/enable", enable_continuous_backup},
      {"backup/continuous/disable", disable_continuous_backup},
      {"backup/continuous/status", get_continuous_backup_status},
      {"restore", start_restore},
      {"standby", start_standby},
      {"promote", promote_standby},
  });
  const auto* command = std::ranges::find(commands, name, [](const auto& entry) { return entry.first; });
  if (command == commands.end()) {
    return make_error(ErrorCode::not_found, "unknown command; the commands are: {}",
                      fmt::join(commands | std::views::keys, ", "));
  }
  return command->second;
}

Result<std::string> Command::get_string(std::string_view name) const {
  const json::value* value = arguments.if_contains(name);
  if (value == nullptr) {
    return "";
  }
  if (!value->is_string()) {
    return make_error(ErrorCode::invalid_argument, "argument '{}' must be a string", name);
  }
  return std::string(value->get_string());
}

Result<std::optional<std::uint64_t>> Command::get_number(std::string_view name) const {
  const json::value* value = arguments.if_contains(name);
  if (value == nullptr) {
    return std::nullopt;
  }
  const auto number = value->try_to_number<std::uint64_t>();
  if (!number) {
    return make_error(ErrorCode::invalid_argument, "argument '{}' must be a non-negative integer", name);
  }
  return *number;
}

Result<bool> Command::get_flag(std::string_view name) const {
  const json::value* value = arguments.if_contains(name);
  if (value != nullptr && !value->is_bool()) {
    return make_error(ErrorCode::invalid_argument, "argument '{}' must be true or false", name);
  }
  return value != nullptr && value->get_bool();
}

Result<topology::NodeRecord> Command::get_node(std::string_view name) const {
  ASSIGN_OR_RETURN(const std::string node_name, get_string(name));
  for (const auto& [id, node] : get_topology()->get_nodes()) {
    if (node.name == node_name && !node.is_removed()) {
      return node;
    }
  }
  return make_error(ErrorCode::not_found, "no node is named '{}'", node_name);
}

Task<Result<std::vector<topology::TablePointer>>> Command::get_target_tables() const {
  // Sees a table that was just created through another node. Without etcd the local view has to do.
  std::ignore = co_await context.catalog.refresh_schema(stop);
  co_return get_known_target_tables();
}

Result<std::vector<topology::TablePointer>> Command::get_known_target_tables() const {
  ASSIGN_OR_RETURN(const std::string target, get_string("target"));
  const auto topology = get_topology();
  std::vector<topology::TablePointer> tables;
  for (const auto& [id, table] : topology->get_tables()) {
    if (table->state == topology::TableState::serving &&
        ((target.empty() && !topology::is_batch_log(table->schema)) || target == table->schema.keyspace ||
         target == get_table_name(*topology, id))) {
      tables.push_back(table);
    }
  }
  if (tables.empty() && !target.empty() && topology->find_keyspace(target) == nullptr) {
    return make_error(ErrorCode::not_found, "no keyspace or table is named '{}'", target);
  }
  return tables;
}

NodeCounts count_nodes(const Command& command) {
  constexpr Duration peer_timeout = 5s;
  NodeCounts counts;
  for (const auto& [id, node] : command.get_topology()->get_nodes()) {
    if (!node.is_removed()) {
      ++counts.total_count;
      counts.unresponsive_count += command.context.rpc.is_responsive(id, peer_timeout) ? 0 : 1;
    }
  }
  return counts;
}

Task<> wait_for_unresponsive_nodes(const Command& command) {
  constexpr Duration silence_timeout = 3s;
  constexpr Duration check_interval = 20ms;
  const Executor& executor = command.context.runtime.executor;
  const TimePoint deadline = executor.get_time() + silence_timeout;
  const std::vector<topology::NodeRecord> nodes = list_nodes(*command.get_topology());
  const auto is_responsive = [&](NodeId node) { return command.context.rpc.is_responsive(node); };
  while (!std::ranges::all_of(nodes, is_responsive, &topology::NodeRecord::id) &&
         executor.get_time() < deadline && !command.stop.stop_requested()) {
    co_await sleep_for(check_interval, command.stop);
  }
}

std::string get_table_name(const topology::Topology& topology, TableId table) {
  const topology::TablePointer record = topology.find_table(table);
  return record ? record->schema.keyspace + "." + record->schema.name : table.to_string();
}

std::vector<topology::NodeRecord> list_nodes(const topology::Topology& topology) {
  auto nodes = list_member_nodes(topology);
  std::ranges::sort(nodes, {}, [](const auto& node) { return std::pair(node.name.size(), node.name); });
  return nodes;
}

}  // namespace tabletdb::admin
