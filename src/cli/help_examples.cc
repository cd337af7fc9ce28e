// The example at the end of each command's --help.
#include <ranges>

#include "cli/commands.h"

namespace tabletdb::cli {

namespace {

constexpr auto examples = std::to_array<std::string_view>({
    "server --config /etc/tabletdb/tabletdb.yaml",
    "cluster up --directory /tmp/fleet --nodes 3 --shards 2 --disk-capacity 512MiB",
    "cluster add --directory /tmp/fleet --nodes 1",
    "cluster start node2 --directory /tmp/fleet",
    "cluster down --directory /tmp/fleet",
    "status --directory /tmp/fleet",
    "space --directory /tmp/fleet",
    "top fleet.positions --limit 20 --directory /tmp/fleet",
    "large-partitions fleet --directory /tmp/fleet",
    "slow-queries --last 10m --directory /tmp/fleet",
    "clients --node node2 --directory /tmp/fleet",
    "wait --timeout 2h --directory /tmp/fleet",
    "node list --directory /tmp/fleet",
    "node plan --nodes 20 --disk-capacity 7TB --bandwidth 1.2GB --directory /tmp/fleet",
    "node decommission node4 --directory /tmp/fleet",
    "node remove node4 --directory /tmp/fleet",
    "node replace node2 --with node5 --directory /tmp/fleet",
    "tablet list fleet.positions --directory /tmp/fleet",
    "tablet show fleet.positions 8-17 --directory /tmp/fleet",
    "tablet moves --directory /tmp/fleet",
    "tablet move fleet.positions 8-17 --from node1 --to node4 --directory /tmp/fleet",
    "tablet split fleet.positions 8-17 --directory /tmp/fleet",
    "tablet merge fleet.positions 8-17 --directory /tmp/fleet",
    "tablet accept-data-loss fleet.positions --directory /tmp/fleet",
    "balancer pause --directory /tmp/fleet",
    "balancer resume --directory /tmp/fleet",
    "compaction pause --directory /tmp/fleet",
    "compaction resume --directory /tmp/fleet",
    "throttle --stream 500MB --compaction 0 --directory /tmp/fleet",
    "flush fleet --directory /tmp/fleet",
    "compact fleet.positions --directory /tmp/fleet",
    "repair fleet --directory /tmp/fleet",
    "metadata rebuild --directory /tmp/fleet",
    "upgrade finalize --directory /tmp/fleet",
    "backup create s3://backups/fleet --directory /tmp/fleet",
    "backup status --directory /tmp/fleet",
    "backup list s3://backups/fleet --directory /tmp/fleet",
    "backup verify s3://backups/fleet --directory /tmp/fleet",
    "backup cancel ID --directory /tmp/fleet",
    "backup delete s3://backups/fleet ID --directory /tmp/fleet",
    "backup pause --directory /tmp/fleet",
    "backup resume --directory /tmp/fleet",
    "backup schedule set s3://backups/fleet --every 6h --keep 28 --directory /tmp/fleet",
    "backup schedule show --directory /tmp/fleet",
    "backup schedule clear --directory /tmp/fleet",
    "backup continuous enable s3://backups/fleet --directory /tmp/fleet",
    "backup continuous status --directory /tmp/fleet",
    "backup continuous disable --directory /tmp/fleet",
    "restore s3://backups/fleet --target-keyspace restored --directory /tmp/fleet",
    "standby s3://backups/fleet --directory /tmp/second-site",
    "promote --directory /tmp/second-site",
    "secrets generate --directory secrets --hosts 10.0.0.1,10.0.0.2,10.0.0.3 --etcd-hosts 10.0.0.9",
    "bench --hosts 127.0.0.1 --state fleet.state --rate 20000 --duration 60",
    "bench verify --hosts 127.0.0.1 --state fleet.state",
});

}  // namespace

void add_help_examples(CLI::App& app) {
  for (const std::string_view example : examples) {
    CLI::App* command = &app;
    for (const auto word : std::views::split(example, ' ')) {
      if (CLI::App* subcommand = command->get_subcommand_no_throw({std::from_range, word})) {
        command = subcommand;
      }
    }
    command->footer(fmt::format("Example: tabletdb {}", example));
  }
  app.get_formatter()->enable_footer_formatting(false);
  app.footer("Exit codes: 0 success, 1 failure, 2 usage error, 3 no node answers, 4 timeout.");
}

}  // namespace tabletdb::cli
