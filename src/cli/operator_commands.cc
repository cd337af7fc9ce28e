// The commands that go through the admin API. Each option becomes a JSON argument of the same name.
#include <boost/algorithm/string/replace.hpp>

#include "cli/cluster_file.h"
#include "cli/commands.h"
#include "cli/long_operations.h"
#include "cli/text_output.h"

namespace tabletdb::cli {

namespace {

using Action = std::function<Result<json::object>(Operation&)>;

// Defines one subcommand; CLI11 keeps the definition after this object is gone.
class OperatorCommand {
 public:
  OperatorCommand(CLI::App& parent, Invocation& invocation, const std::string& name,
                  const std::string& description, Action action, TextFormatter format_text)
      : command_(*parent.add_subcommand(name, description)) {
    CLI::Option* directory =
        command_.add_option("--directory", state_->directory, "Directory of a local cluster");
    command_.add_option("--admin", state_->admin_urls, "Admin URLs of any nodes")
        ->delimiter(',')
        ->allow_extra_args(false)
        ->excludes(directory);
    command_.callback(
        [&invocation, state = state_, action = std::move(action), format_text = std::move(format_text)] {
          if (state->directory.empty() && state->admin_urls.empty()) {
            throw CLI::RequiredError("--directory or --admin");
          }
          invocation.finish(run_action(invocation, *state, action), format_text);
        });
  }

  template <typename Value = std::string>
  CLI::Option* add_argument(const std::string& name, const std::string& description) {
    return command_.add_option_function<Value>(
        name, [state = state_, key = format_key(name)](const Value& value) { state->arguments[key] = value; },
        description);
  }

  void add_flag(const std::string& name, const std::string& description) {
    command_.add_flag_callback(
        name, [state = state_, key = format_key(name)] { state->arguments[key] = true; }, description);
  }

  OperatorCommand& add_target() {
    add_argument("target", "KEYSPACE or KEYSPACE.TABLE [all tables]");
    return *this;
  }

  OperatorCommand& add_tablet() {
    add_argument("target", "KEYSPACE.TABLE")->required();
    add_argument("range", "DEPTH-INDEX, as `tablet list` shows it")->required();
    return *this;
  }

  OperatorCommand& add_detach_flag() {
    command_.add_flag("--detach", state_->is_detached, "Return once the work has started");
    return *this;
  }

  // The nodes do not share this process's working directory, so a relative path is resolved here.
  OperatorCommand& add_location() {
    add_argument("location", "s3://BUCKET/PREFIX?endpoint=URL, or a directory that all nodes share")
        ->required()
        ->transform([](const std::string& location) {
          return location.empty() || location.contains("://")
                     ? location
                     : std::filesystem::absolute(location).lexically_normal().string();
        });
    return *this;
  }

 private:
  struct State {
    std::string directory;
    std::vector<std::string> admin_urls;
    json::object arguments;
    bool is_detached = false;
  };

  static std::string format_key(const std::string& name) {
    return boost::replace_all_copy(name.substr(name.find_first_not_of('-')), "-", "_");
  }

  static Result<json::object> run_action(Invocation& invocation, State& state, const Action& action) {
    if (state.admin_urls.empty()) {
      ASSIGN_OR_RETURN(const ClusterFile cluster, load_cluster_file(state.directory));
      std::ranges::transform(cluster.nodes, std::back_inserter(state.admin_urls), &LocalNode::get_admin_url);
    }
    Operation operation{invocation, AdminClient(state.admin_urls), state.arguments, state.is_detached};
    return action(operation);
  }

  CLI::App& command_;
  std::shared_ptr<State> state_ = std::make_shared<State>();
};

Action call_command(std::string_view command) {
  return [command](Operation& operation) { return operation.client.call(command, operation.arguments); };
}

Action follow_job(std::string_view command) {
  return [command](Operation& operation) { return run_job(operation, command); };
}

TextFormatter format_list(std::string list_key, std::vector<std::string> keys) {
  return [list_key = std::move(list_key), keys = std::move(keys)](const json::object& result) {
    return format_table(result.at(list_key), keys);
  };
}

CLI::App& add_group(CLI::App& app, const std::string& name, const std::string& description) {
  return *app.add_subcommand(name, description)->require_subcommand(1);
}

void add_report_commands(CLI::App& app, Invocation& invocation) {
  const OperatorCommand status(app, invocation, "status", "Show disk use and work in progress",
                               call_command("status"), format_status);
  const OperatorCommand space(app, invocation, "space", "Show who holds each node's disk space",
                              call_command("space"),
                              format_list("nodes", {"name", "is_up", "capacity_bytes", "used_bytes",
                                                    "live_bytes", "log_bytes", "backup_bytes", "stream_bytes",
                                                    "compaction_bytes", "reader_bytes", "deleting_bytes"}));
  OperatorCommand(app, invocation, "wait", "Return when the cluster is balanced and cleaned up",
                  wait_until_settled,
                  [](const json::object&) { return "The cluster is balanced and cleaned up."; })
      .add_argument<std::uint64_t>("--timeout", "Fail after this many seconds");
}

void add_node_commands(CLI::App& app, Invocation& invocation) {
  CLI::App& node = add_group(app, "node", "List nodes, and take them out of the cluster");
  const OperatorCommand list(
      node, invocation, "list", "List the nodes", call_command("status"),
      format_list("nodes", {"name", "is_up", "state", "host", "rack", "capacity_bytes", "id"}));
  const auto add_departure = [&](const std::string& name, const std::string& description,
                                 std::string_view command) {
    OperatorCommand departure(
        node, invocation, name, description,
        [command](Operation& operation) { return run_node_departure(operation, command); }, format_fields);
    departure.add_detach_flag().add_argument("name", "The node that leaves")->required();
    return departure;
  };
  add_departure("decommission", "Move all replicas off a running node, then remove it", "node/decommission")
      .add_flag("--cancel", "Keep a decommissioning node");
  OperatorCommand remove =
      add_departure("remove", "Rebuild the replicas of a dead node on the others", "node/remove");
  OperatorCommand replace =
      add_departure("replace", "Rebuild the replicas of a dead node on a new one", "node/remove");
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

  CLI::App& balancer = add_group(app, "balancer", "Pause or resume automatic moves");
  const OperatorCommand pause(balancer, invocation, "pause", "Plan no new moves",
                              call_command("balancer/pause"), format_fields);
  const OperatorCommand resume(balancer, invocation, "resume", "Plan moves again",
                               call_command("balancer/resume"), format_fields);
}

void add_maintenance_commands(CLI::App& app, Invocation& invocation) {
  OperatorCommand throttle(app, invocation, "throttle",
                           "Limit background work, in bytes per second for each node",
                           call_command("throttle"), format_fields);
  for (const char* name : {"--compaction", "--stream", "--upload"}) {
    accept_size(throttle.add_argument<std::uint64_t>(name, "0 removes the limit"));
  }
  OperatorCommand(app, invocation, "flush", "Write memtables to SSTables", call_command("flush"),
                  format_fields)
      .add_target();
  OperatorCommand(app, invocation, "compact", "Run a major compaction", run_major_compaction, format_fields)
      .add_target()
      .add_detach_flag();
  OperatorCommand(app, invocation, "repair", "Make all replicas equal", run_repair, format_fields)
      .add_target();
}

void add_backup_commands(CLI::App& app, Invocation& invocation) {
  CLI::App& backup = add_group(app, "backup", "Take and follow backups");
  OperatorCommand(backup, invocation, "create", "Take a backup", follow_job("backup/create"), format_fields)
      .add_location()
      .add_detach_flag()
      .add_argument("--keyspace", "[all keyspaces]");
  OperatorCommand(backup, invocation, "status", "Show backups and restores", get_job_status, format_jobs)
      .add_argument("id", "One backup or restore [all]");
  OperatorCommand restore(app, invocation, "restore", "Restore a backup", follow_job("restore"),
                          format_fields);
  restore.add_location().add_detach_flag().add_argument("--backup", "Backup id [the newest]");
  restore.add_argument("--target-keyspace", "Restore under this keyspace name");
}

}  // namespace

void add_operator_commands(CLI::App& app, Invocation& invocation) {
  add_report_commands(app, invocation);
  add_node_commands(app, invocation);
  add_tablet_commands(app, invocation);
  add_maintenance_commands(app, invocation);
  add_backup_commands(app, invocation);
}

}  // namespace tabletdb::cli
