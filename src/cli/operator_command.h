// Defines a command that goes through the admin API. Each option becomes a JSON argument of the same name.
#pragma once

#include <boost/algorithm/string.hpp>
#include <boost/json/value_from.hpp>

#include "cli/cluster_file.h"
#include "cli/cluster_secrets.h"
#include "cli/commands.h"
#include "cli/long_operations.h"
#include "cli/text_output.h"

namespace tabletdb::cli {

using Action = std::function<Result<json::object>(Operation&)>;

// Defines one subcommand; CLI11 keeps the definition after this object is gone.
class OperatorCommand {
 public:
  OperatorCommand(CLI::App& parent, Invocation& invocation, const std::string& name,
                  const std::string& description, Action action, TextFormatter format_text)
      : command_(*parent.add_subcommand(name, description)) {
    CLI::Option* directory =
        command_.add_option("--directory", state_->directory, "Directory of a local cluster");
    command_
        .add_option("--admin", state_->admin_urls, "Addresses or admin URLs of any nodes [$TABLETDB_ADMIN]")
        ->delimiter(',')
        ->allow_extra_args(false)
        ->excludes(directory);
    command_
        .add_option("--secrets", state_->secrets_directory,
                    "With --admin: the client directory of `secrets generate`")
        ->envname("TABLETDB_SECRETS");
    command_.callback(
        [&invocation, state = state_, action = std::move(action), format_text = std::move(format_text)] {
          if (state->directory.empty() && state->admin_urls.empty()) {
            // CLI11 would count the variable as a conflict with --directory.
            const char* urls = std::getenv("TABLETDB_ADMIN");
            if (urls == nullptr) {
              throw CLI::RequiredError("--directory, --admin or TABLETDB_ADMIN");
            }
            boost::split(state->admin_urls, std::string_view(urls), boost::is_any_of(","));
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

  // An option that may be repeated, with one value each time.
  void add_list(const std::string& name, const std::string& description) {
    const auto set_values = [state = state_, key = format_key(name)](const std::vector<std::string>& values) {
      state->arguments[key] = json::value_from(values);
    };
    command_.add_option_function<std::vector<std::string>>(name, set_values, description)
        ->allow_extra_args(false);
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
    std::string secrets_directory;
    json::object arguments;
    bool is_detached = false;
  };

  static std::string format_key(const std::string& name) {
    return boost::replace_all_copy(name.substr(name.find_first_not_of('-')), "-", "_");
  }

  static Result<json::object> run_action(Invocation& invocation, State& state, const Action& action) {
    if (state.admin_urls.empty()) {
      ASSIGN_OR_RETURN(const ClusterFile cluster, load_cluster_file(state.directory));
      for (const LocalNode& node : cluster.nodes) {
        state.admin_urls.push_back(cluster.get_admin_url(node));
      }
      const ClusterSecrets secrets{std::filesystem::path(state.directory) /
                                   ClusterFile::secrets_directory_name};
      state.secrets_directory = cluster.is_secure() ? secrets.get_client().path : "";
    }
    ASSIGN_OR_RETURN(AdminClient client, AdminClient::create(state.admin_urls, {state.secrets_directory}));
    Operation operation{invocation, std::move(client), state.arguments, state.is_detached};
    return action(operation);
  }

  CLI::App& command_;
  std::shared_ptr<State> state_ = std::make_shared<State>();
};

inline Action call_command(std::string command) {
  return [command = std::move(command)](Operation& operation) {
    return operation.client.call(command, operation.arguments);
  };
}

inline TextFormatter format_list(std::string list_key, std::vector<std::string> keys) {
  return [list_key = std::move(list_key), keys = std::move(keys)](const json::object& result) {
    return format_table(result.at(list_key), keys);
  };
}

inline CLI::App& add_group(CLI::App& app, const std::string& name, const std::string& description) {
  return *app.add_subcommand(name, description)->require_subcommand(1);
}

inline void add_pause_commands(CLI::App& group, Invocation& invocation, const std::string& work) {
  const OperatorCommand pause(group, invocation, "pause", "Pause " + work,
                              call_command(group.get_name() + "/pause"), format_background_work);
  const OperatorCommand resume(group, invocation, "resume", "Resume " + work,
                               call_command(group.get_name() + "/resume"), format_background_work);
}

}  // namespace tabletdb::cli
