#include "tests/cluster_simulator/rolling_upgrade.h"

#include "tests/cluster_simulator/cluster_checks.h"
#include "tests/cluster_simulator/workload.h"
#include "tests/support/node_commands.h"

namespace tabletdb::simulator {

namespace {

constexpr int finalize_request_count = 20;

bool is_upgrade(const RunState& state) {
  return state.configuration.cluster.binary_version < newest_format_version;
}

FormatVersion get_binary_version(const server::Shard* shard) {
  return shard->runtime.version_gate.get_supported_range().newest;
}

}  // namespace

void change_binary(RunState& state) {
  if (!is_upgrade(state)) {
    return;
  }
  const FormatVersion version = newest_format_version - state.draw(2);
  state.cluster.set_binary_version(version);
  const server::Shard* shard = state.draw_shard();
  if (shard == nullptr) {
    return;
  }
  if (!std::ranges::all_of(state.list_shards(), std::bind_front(std::equal_to(), get_binary_version(shard)),
                           get_binary_version)) {
    state.count("upgrades.mixed_rounds");
  }
  if (state.configuration.has_faults && get_binary_version(shard) != version) {
    state.count(version < newest_format_version ? "upgrades.rollbacks" : "upgrades.installations");
    state.cluster.kill_node(state.get_node_index(*shard));
  }
}

void install_new_binary(RunState& state) { state.cluster.set_binary_version(newest_format_version); }

void finalize_upgrade(RunState& state) {
  if (!is_upgrade(state)) {
    return;
  }
  const auto try_finalize = [&]() -> std::optional<Violation> {
    const server::Shard* shard = state.draw_shard();
    if (shard == nullptr) {
      return Violation{"progress", "no node serves"};
    }
    for (int index = 0; index < finalize_request_count; ++index) {
      send_random_request(state);
    }
    const Result<> result = state.cluster.run_on_shard(state.cluster.get_shard(state.get_node_index(*shard)),
                                                       test::run_finalize_command);
    return result ? std::nullopt : std::optional(Violation{"progress", result.error().message});
  };
  if (wait_until_satisfied(state, 120s, try_finalize)) {
    state.count("upgrades.finalized");
  }
}

}  // namespace tabletdb::simulator
