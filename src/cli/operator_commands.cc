// The commands that report on the cluster and maintain it.
#include "cli/operator_command.h"

namespace tabletdb::cli {

namespace {

Result<json::object> get_status(Operation& operation) {
  ASSIGN_OR_RETURN(json::object status, operation.client.call("status"));
  if (!operation.invocation.is_json) {
    ASSIGN_OR_RETURN(const json::object listing, operation.client.call("tablet/moves"));
    status["moves"] = listing.at("moves");
  }
  return status;
}

void add_report_commands(CLI::App& app, Invocation& invocation) {
  const OperatorCommand status(app, invocation, "status", "Show disk use and work in progress", get_status,
                               format_status);
  const OperatorCommand space(app, invocation, "space", "Show who holds each node's disk space",
                              call_command("space"), format_space);
  OperatorCommand wait(app, invocation, "wait", "Return when the cluster is balanced and cleaned up",
                       wait_until_converged,
                       [](const json::object&) { return "The cluster is balanced and cleaned up."; });
  accept_duration(wait.add_argument<std::uint64_t>("--timeout", "Fail after this long, in s, m, h or d"),
                  CLI::AsNumberWithUnit::UNIT_OPTIONAL);
  wait.add_argument<std::uint64_t>("--nodes", "Also wait until the cluster has this many nodes");
}

void add_node_commands(CLI::App& app, Invocation& invocation) {
  CLI::App& node = add_group(app, "node", "List nodes, plan a scale-out, and take nodes out");
  node.footer("No command adds a node: `tabletdb server` joins the cluster of its etcd.");
  OperatorCommand plan(node, invocation, "plan", "Show what adding nodes would move; changes nothing",
                       call_command("node/plan"), format_plan);
  plan.add_argument<std::uint64_t>("--nodes", "Number of new nodes; 0 shows the remaining moves [1]");
  accept_size(
      plan.add_argument<std::uint64_t>("--disk-capacity", "Of each new node [that of the largest node]"));
  plan.add_argument("--rack", "Of all new nodes [for each, the rack with the least capacity]");
  accept_rate(plan.add_argument<std::uint64_t>("--bandwidth",
                                               "Bytes per second that a node can stream [measured for 3 s]"));
  const OperatorCommand list(
      node, invocation, "list", "List the nodes", call_command("status"),
      format_list("nodes", {"name", "is_up", "state", "host", "rack", "capacity_bytes", "id"}));
  const auto add_removal_command = [&](const std::string& name, const std::string& description,
                                       std::string_view command) {
    OperatorCommand removal(
        node, invocation, name, description,
        [command](Operation& operation) { return run_node_removal(operation, command); }, format_fields);
    removal.add_detach_flag().add_argument("name", "The node that leaves")->required();
    return removal;
  };
  OperatorCommand decommission = add_removal_command(
      "decommission", "Move all replicas off a running node, then remove it", "node/decommission");
  decommission.add_flag("--cancel", "Keep a decommissioning node");
  decommission.add_flag("--accept-fewer-racks", "Go on even if more replicas of a tablet then share a rack");
  OperatorCommand remove =
      add_removal_command("remove", "Rebuild the replicas of a dead node on the others", "node/remove");
  OperatorCommand replace =
      add_removal_command("replace", "Rebuild the replicas of a dead node on a new one", "node/remove");
  replace.add_argument("--with", "A running node")->required();
  for (OperatorCommand* command : {&remove, &replace}) {
    command->add_flag("--accept-data-loss", "Go on even if acknowledged writes can be lost");
  }
}

void add_tablet_commands(CLI::App& app, Invocation& invocation) {
  CLI::App& tablet = add_group(app, "tablet", "Inspect, move, split and merge tablets");
  OperatorCommand(tablet, invocation, "list", "List tablets and their replicas", call_command("tablet/list"),
                  format_tablets)
      .add_target();
  OperatorCommand(tablet, invocation, "show", "Show one tablet, and what it is waiting for",
                  call_command("tablet/show"), format_tablet)
      .add_tablet();
  const OperatorCommand moves(
      tablet, invocation, "moves", "List moves in flight and recent ones", call_command("tablet/moves"),
      format_list("moves", {"table", "range", "source", "destination", "stage", "sent_bytes", "total_bytes",
                            "start_time", "abort_reason"}));
  OperatorCommand move(tablet, invocation, "move", "Start to move one replica", call_command("tablet/move"),
                       format_fields);
  move.add_tablet().add_argument("--from", "Node that has the replica")->required();
  move.add_argument("--to", "Destination node; the same node moves it between shards")->required();
  move.add_argument<std::uint64_t>("--shard", "Destination shard [0]");
  OperatorCommand(tablet, invocation, "split", "Start to split one tablet", call_command("tablet/split"), {})
      .add_tablet();
  OperatorCommand(tablet, invocation, "merge", "Start to merge one tablet with its sibling",
                  call_command("tablet/merge"), {})
      .add_tablet();
  OperatorCommand(tablet, invocation, "accept-data-loss",
                  "Rebuild the tablets that have too few intact replicas from what remains",
                  call_command("tablet/accept-data-loss"), format_fields)
      .add_target();
}

void add_maintenance_commands(CLI::App& app, Invocation& invocation) {
  add_pause_commands(add_group(app, "balancer", "Pause or resume automatic moves"), invocation,
                     "the planning of moves");
  add_pause_commands(add_group(app, "compaction", "Pause or resume compactions"), invocation,
                     "all compactions");
  OperatorCommand throttle(app, invocation, "throttle",
                           "Limit background work, in bytes per second for each node",
                           call_command("throttle"), format_background_work);
  for (const char* name : {"--compaction", "--stream", "--upload"}) {
    accept_rate(throttle.add_argument<std::uint64_t>(name, "0 removes the limit"));
  }
  OperatorCommand(app, invocation, "flush", "Write memtables to SSTables", call_command("flush"),
                  format_maintenance)
      .add_target();
  OperatorCommand(app, invocation, "compact", "Run a major compaction", run_major_compaction,
                  format_maintenance)
      .add_target()
      .add_detach_flag();
  OperatorCommand(app, invocation, "repair", "Make all replicas equal", run_repair, format_fields)
      .add_target();
}

void add_metadata_commands(CLI::App& app, Invocation& invocation) {
  OperatorCommand(add_group(app, "metadata", "Recover etcd"), invocation, "rebuild",
                  "Write the nodes' newest records to a restored or wiped etcd",
                  call_command("metadata/rebuild"), format_fields)
      .add_flag("--skip-unreachable", "Give up the records of nodes that do not answer");
}

void add_upgrade_commands(CLI::App& app, Invocation& invocation) {
  const OperatorCommand finalize(add_group(app, "upgrade", "Complete a rolling upgrade"), invocation,
                                 "finalize",
                                 "Activate the formats of the new release; no node can go back afterwards",
                                 call_command("upgrade/finalize"), format_fields);
}

}  // namespace

void add_operator_commands(CLI::App& app, Invocation& invocation) {
  add_report_commands(app, invocation);
  add_node_commands(app, invocation);
  add_tablet_commands(app, invocation);
  add_maintenance_commands(app, invocation);
  add_metadata_commands(app, invocation);
  add_upgrade_commands(app, invocation);
}

}  // namespace tabletdb::cli
