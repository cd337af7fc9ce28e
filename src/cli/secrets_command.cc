// `tabletdb secrets generate`.
#include "cli/cluster_secrets.h"
#include "cli/commands.h"
#include "cli/text_output.h"

namespace tabletdb::cli {

namespace {

struct SecretsArguments {
  std::string directory;
  std::vector<std::string> node_hosts;
  std::vector<std::string> etcd_hosts;
  std::vector<std::string> alternative_names;
};

Result<json::object> generate_secrets(const SecretsArguments& arguments) {
  const ClusterSecrets secrets{arguments.directory};
  RETURN_IF_ERROR(
      secrets.generate_files(arguments.node_hosts, arguments.etcd_hosts, arguments.alternative_names));
  json::array directories;
  const auto add_directory = [&](const SecretsDirectory& directory, std::string_view usage) {
    directories.push_back(json::object{{"directory", directory.path.string()}, {"usage", usage}});
  };
  for (const std::string& host : arguments.node_hosts) {
    add_directory(secrets.get_node(host), "copy to that host for `tabletdb server --secrets`");
  }
  for (const std::string& host : arguments.etcd_hosts) {
    add_directory(secrets.get_etcd(host), "copy to that host for etcd");
  }
  add_directory(secrets.get_client(),
                "for --secrets of operator commands, for cqlsh, and admin.token for https://HOST:9180/");
  add_directory(secrets.get_authority(), "keep private; needed to add hosts and to renew certificates");
  return json::object{{"directories", std::move(directories)}};
}

}  // namespace

void add_secrets_command(CLI::App& app, Invocation& invocation) {
  const auto arguments = std::make_shared<SecretsArguments>();
  CLI::App& command = *app.add_subcommand("secrets", "Certificates and credentials")
                           ->require_subcommand(1)
                           ->add_subcommand("generate", "Create a cluster's secrets, or add or renew hosts");
  command.add_option("--directory", arguments->directory, "Receives the secrets")->required();
  command.add_option("--hosts", arguments->node_hosts, "IP addresses or DNS names of nodes")->delimiter(',');
  command
      .add_option("--alternative-names", arguments->alternative_names,
                  "More addresses, names or *.DOMAIN for which each node's certificate is valid")
      ->delimiter(',');
  command.add_option("--etcd-hosts", arguments->etcd_hosts, "IP addresses or DNS names of etcd members")
      ->delimiter(',');
  command.callback([&invocation, arguments] {
    if (arguments->node_hosts.empty() && arguments->etcd_hosts.empty()) {
      throw CLI::RequiredError("--hosts or --etcd-hosts");
    }
    invocation.finish(generate_secrets(*arguments), [](const json::object& result) {
      return format_table(result.at("directories"), {"directory", "usage"});
    });
  });
}

}  // namespace tabletdb::cli
