// Commands that take a node out of the cluster, and the acceptance of data loss. They only change records;
// the balancer does the work.
#include "admin/command.h"
#include "admin/json_conversion.h"
#include "balancer/decommission_check.h"
#include "topology/placement.h"

namespace tabletdb::admin {

namespace {

using topology::NodeRecord;
using topology::NodeState;

constexpr Duration load_timeout = 3s;
constexpr int max_departure_check_count = 10;

Result<> check_node_version(const NodeRecord& node, const NodeRecord& current) {
  if (current.version != node.version) {
    return make_error(ErrorCode::conflict,
                      "node {} has restarted or changed meanwhile; run the command again", node.name);
  }
  return {};
}

// Stores `node` unless the record has changed since it was read.
CommandResult store_node(const Command& command, NodeRecord node,
                         std::optional<topology::Revision> checked_revision = std::nullopt) {
  const auto replace_record = [&](NodeRecord& stored) -> Result<> {
    RETURN_IF_ERROR(check_node_version(node, stored));
    stored = node;
    return {};
  };
  CO_RETURN_IF_ERROR(
      co_await command.context.catalog.update_node(node.id, replace_record, command.stop, checked_revision));
  json::object result;
  result["name"] = node.name;
  result["id"] = to_json(node.id);
  result["state"] = to_json(node.state);
  co_return result;
}

CommandResult check_and_store_node(const Command& command, NodeRecord node, balancer::ClusterLoads loads) {
  CO_ASSIGN_OR_RETURN(const bool accepts_fewer_racks, command.get_flag("accept_fewer_racks"));
  for (int check_count = 1;; ++check_count) {
    CO_ASSIGN_OR_RETURN(const topology::Revision revision,
                        co_await command.context.catalog.refresh_for_departure(command.stop));
    CO_RETURN_IF_ERROR(check_node_version(node, *command.get_topology()->find_node(node.id)));
    const auto topology = command.get_topology();
    const Result<> allowed = co_await command.run_on_control_thread(
        [&] { return balancer::check_decommission(*topology, loads, node, accepts_fewer_racks); });
    if (!allowed) {
      co_return add_context(allowed.error(), "node {} cannot leave", node.name);
    }
    auto result = co_await store_node(command, node, revision);
    if (result || result.error().code != ErrorCode::conflict || check_count == max_departure_check_count) {
      co_return result;
    }
  }
}

std::size_t count_rebuilding_replicas(const topology::Topology& topology) {
  std::size_t replica_count = 0;
  for (const TableId table : topology.get_tables() | std::views::keys) {
    for (const topology::TabletPointer& tablet : topology.list_tablets(table)) {
      replica_count += std::ranges::count(tablet->replicas, topology::ReplicaRole::rebuilding,
                                          &topology::ReplicaLocation::role);
    }
  }
  return replica_count;
}

bool is_rebuild_blocked(const topology::Topology& topology, const balancer::ClusterLoads& loads,
                        const topology::TabletRecord& tablet) {
  const auto is_intact = [&](const topology::ReplicaLocation& replica) {
    const NodeRecord* node = topology.find_node(replica.node);
    const auto shards = loads.find(replica.node);
    return replica.is_voter() && (node == nullptr || !node->is_removed()) &&
           (shards == loads.end() || replica.shard >= shards->second.size() ||
            !balancer::is_replica_lost(shards->second[replica.shard].report->load, tablet, replica));
  };
  // With consistency_floor ONE, any voter can have the only copy of a write.
  const std::size_t required_count =
      std::max<std::size_t>(tablet.get_required_source_count(),
                            topology.find_table(tablet.table)->get_stored_floor() == Consistency::one
                                ? std::ranges::count_if(tablet.replicas, &topology::ReplicaLocation::is_voter)
                                : 0);
  return !tablet.is_data_loss_accepted &&
         std::cmp_less(std::ranges::count_if(tablet.replicas, is_intact), required_count);
}

}  // namespace

Task<balancer::ClusterLoads> collect_loads(const Command& command) {
  co_await wait_for_unresponsive_nodes(command);
  balancer::ClusterLoads loads;
  for (auto& [node, shards] : co_await call_all_nodes(command, messages::LoadRequest{}, load_timeout)) {
    for (messages::ShardLoad& load : std::move(shards).value_or(std::vector<messages::ShardLoad>())) {
      loads[node.id].emplace_back().add_report(
          std::make_shared<balancer::ShardReport>(TimePoint(), std::move(load)));
    }
  }
  co_return loads;
}

CommandResult remove_node(const Command& command) {
  CO_RETURN_IF_ERROR(co_await command.context.catalog.refresh(command.stop));
  CO_ASSIGN_OR_RETURN(NodeRecord node, command.get_node("name"));
  CO_ASSIGN_OR_RETURN(node.is_data_loss_accepted, command.get_flag("accept_data_loss"));
  balancer::ClusterLoads loads = co_await collect_loads(command);
  if (loads.contains(node.id)) {
    co_return make_error(ErrorCode::invalid_argument,
                         "node {0} responds; use `tabletdb node decommission {0}`, or stop it first",
                         node.name);
  }
  if (command.arguments.contains("with")) {
    CO_ASSIGN_OR_RETURN(const NodeRecord replacement, command.get_node("with"));
    if (!replacement.is_active() || !loads.contains(replacement.id)) {
      co_return make_error(ErrorCode::invalid_argument, "the replacement {} must be active and respond",
                           replacement.name);
    }
    node.replacement = replacement.id;
  }
  NodeRecord removed = node;
  removed.state = NodeState::removed;
  auto result = co_await check_and_store_node(command, std::move(removed), std::move(loads));
  if (result || result.error().code != ErrorCode::invalid_argument || !node.is_data_loss_accepted ||
      node.replacement) {
    co_return result;
  }
  // The cluster needs a successor, which may start only once the loss is accepted.
  CO_RETURN_IF_ERROR(co_await store_node(command, node));
  co_return make_error(ErrorCode::invalid_argument,
                       "{}. The loss of its data is accepted until it serves again, so it can now start with "
                       "an empty directory",
                       result.error().message);
}

CommandResult decommission_node(const Command& command) {
  CO_RETURN_IF_ERROR(co_await command.context.catalog.refresh(command.stop));
  CO_ASSIGN_OR_RETURN(NodeRecord node, command.get_node("name"));
  CO_ASSIGN_OR_RETURN(const bool is_cancelled, command.get_flag("cancel"));
  if (is_cancelled) {
    if (node.is_active()) {
      co_return make_error(ErrorCode::invalid_argument, "node {} is not decommissioning", node.name);
    }
    node.state = NodeState::active;
    co_return co_await store_node(command, std::move(node));
  }
  balancer::ClusterLoads loads = co_await collect_loads(command);
  if (!loads.contains(node.id)) {
    co_return make_error(ErrorCode::invalid_argument,
                         "node {0} does not respond; start it, or use `tabletdb node remove {0}`", node.name);
  }
  node.state = NodeState::decommissioning;
  co_return co_await check_and_store_node(command, std::move(node), std::move(loads));
}

CommandResult get_removal_progress(const Command& command) {
  CO_RETURN_IF_ERROR(co_await command.context.catalog.refresh_schema(command.stop));
  CO_ASSIGN_OR_RETURN(const std::string id, command.get_string("id"));
  const auto topology = command.get_topology();
  for (const NodeRecord& node : topology->get_nodes() | std::views::values) {
    if (node.id.to_string() == id) {
      CO_ASSIGN_OR_RETURN(json::object progress, co_await get_convergence_status(command));
      // A leaving node that has lost its disk goes on leaving under a new id.
      const NodeRecord* successor = node.replacement ? topology->find_node(*node.replacement) : nullptr;
      progress["state"] =
          to_json(successor != nullptr && successor->name == node.name ? successor->state : node.state);
      progress["replica_count"] = topology::count_node_replicas(*topology, node.id);
      progress["rebuild_count"] = count_rebuilding_replicas(*topology);
      co_return progress;
    }
  }
  co_return make_error(ErrorCode::not_found, "no node has the id '{}'", id);
}

CommandResult accept_data_loss(const Command& command) {
  CO_RETURN_IF_ERROR(co_await command.context.catalog.refresh(command.stop));
  CO_ASSIGN_OR_RETURN(auto tables, co_await command.get_target_tables());
  CO_ASSIGN_OR_RETURN(const std::string target, command.get_string("target"));
  if (topology::TablePointer batch_log = command.get_topology()->find_batch_log();
      batch_log && target.empty()) {
    tables.push_back(std::move(batch_log));
  }
  const balancer::ClusterLoads loads = co_await collect_loads(command);
  const auto topology = command.get_topology();
  std::vector<topology::TabletChange> changes;
  for (const topology::TablePointer& table : tables) {
    for (const topology::TabletPointer& tablet : topology->list_tablets(table->schema.id)) {
      if (is_rebuild_blocked(*topology, loads, *tablet)) {
        changes.push_back({*tablet, {*tablet}});
        changes.back().replacements[0].is_data_loss_accepted = true;
      }
      co_await maybe_yield();
    }
  }
  for (const auto batch : changes | std::views::chunk(topology::Catalog::max_tablet_change_count)) {
    CO_RETURN_IF_ERROR(
        co_await command.context.catalog.change_tablets(std::ranges::to<std::vector>(batch), command.stop));
  }
  json::object result;
  result["tablet_count"] = changes.size();
  co_return result;
}

}  // namespace tabletdb::admin
