#include "tests/cluster_simulator/simulator.h"

#include <fmt/ranges.h>

#include "messages/recovery_messages.h"
#include "tests/cluster_simulator/batch_workload.h"
#include "tests/cluster_simulator/cluster_checks.h"
#include "tests/cluster_simulator/operations.h"
#include "tests/cluster_simulator/rolling_upgrade.h"
#include "tests/cluster_simulator/scale_in.h"
#include "tests/cluster_simulator/space_progress.h"
#include "tests/cluster_simulator/staged_races.h"
#include "tests/cluster_simulator/timing_checks.h"
#include "tests/cluster_simulator/transaction_workload.h"
#include "tests/cluster_simulator/workload.h"

namespace tabletdb::simulator {

namespace {

constexpr std::uint64_t min_shard_capacity_bytes = 16 * mebibyte;
constexpr std::size_t fill_concurrency = 8;

// Swarm testing: a seed leaves out many actions altogether, so that the others reach deeper states.
Configuration draw_configuration(std::uint64_t seed, const std::set<std::string>& disabled_actions) {
  Random random(seed);
  const auto draw = [&](std::initializer_list<std::uint32_t> values) {
    return values.begin()[random() % values.size()];
  };
  Configuration configuration{.replication_factor = draw({1, 2, 3, 3, 3, 3, 3, 5}),
                              .fill_percent = random() % 12 == 0 ? draw({60, 85, 100}) : 0,
                              .round_count = draw({8, 12, 16}),
                              .has_faults = random() % 8 != 0};
  const bool is_filled = configuration.fill_percent > 0;
  const std::size_t shard_count = is_filled ? 1 : draw({1, 2, 2, 3});
  configuration.cluster = {.seed = seed,
                           .node_count = configuration.replication_factor + (is_filled ? 1 : draw({1, 1, 2})),
                           .shard_count = shard_count,
                           .disk_capacity_bytes = shard_count * min_shard_capacity_bytes,
                           .shard_memory_bytes = draw({1, 32}) * mebibyte,
                           .rack_count = draw({1, 1, 2, 3}),
                           .is_balancer_paused = random() % 3 == 0};
  configuration.cluster.min_purged_write_time.reset();
  for (const Action& operation : list_operations()) {
    if (random() % 3 != 0 || operation.name == "move") {
      configuration.actions.emplace(operation.name);
    }
  }
  for (const Action& fault : list_faults()) {
    if (random() % 5 < 2 && configuration.has_faults) {
      configuration.actions.emplace(fault.name);
    }
  }
  if (const std::size_t index = random() % (2 * list_staged_races().size());
      index < list_staged_races().size()) {
    configuration.actions.emplace(list_staged_races()[index].name);
  }
  configuration.has_logged_batches = random() % 3 == 0 && !disabled_actions.contains("logged_batch");
  if (random() % 2 == 0 && !is_filled) {
    configuration.actions.emplace("change_schema");
    if (random() % 2 == 0 && !configuration.actions.contains("io_errors")) {
      configuration.actions.emplace("change_floor");
    }
  }
  std::erase_if(configuration.actions,
                [&](const std::string& name) { return disabled_actions.contains(name); });
  if (configuration.actions.contains("scale_in") && configuration.actions.contains("decommission")) {
    configuration.actions.erase(random() % 2 == 0 ? "scale_in" : "decommission");
  }
  if (configuration.actions.contains("scale_in")) {
    configuration.actions.erase("add_node");
  }
  return configuration;
}

std::string describe_configuration(const Configuration& configuration) {
  const test::ClusterOptions& cluster = configuration.cluster;
  return fmt::format("{} nodes, {} shards, {} racks, RF {}, {}% full, {} MiB of memory, actions {}",
                     cluster.node_count, cluster.shard_count, cluster.rack_count,
                     configuration.replication_factor, configuration.fill_percent,
                     cluster.shard_memory_bytes / mebibyte, fmt::join(configuration.actions, ","));
}

void fill_disks(RunState& state) {
  TableSchema schema = draw_schema(state, main_keyspace, "fill");
  schema.options.initial_tablet_count = 32;
  schema.options.target_tablet_bytes = mebibyte;
  Table& table = create_table(state, std::move(schema), 512, 2 * kibibyte);
  const Configuration& configuration = state.configuration;
  const std::uint64_t target_bytes =
      configuration.cluster.disk_capacity_bytes * configuration.fill_percent / 100;
  for (std::size_t row_index = 0; row_index < table.keys.size() * position_count; ++row_index) {
    if (state.cluster.get_disk(0).get_used_bytes() >= target_bytes ||
        state.report.counters["requests.write.failed"] > 100) {
      break;
    }
    send_fill_write(state, table, row_index);
    do {
      state.run_for(500us);
    } while (state.get_task_count() >= fill_concurrency);
  }
}

void create_tables(RunState& state) {
  for (const std::string_view name : {main_keyspace, scratch_keyspace}) {
    const auto keyspace = make_keyspace(name, state.configuration.replication_factor);
    test::require(state.cluster.run(
        [&](server::Shard& shard) { return shard.catalog->create_keyspace(keyspace, {}); }));
  }
  TableSchema schema = draw_schema(state, main_keyspace, "busy");
  const std::size_t key_count = state.draw_value({16, 64, 256});
  create_table(state, std::move(schema), key_count, state.draw_value({16, 100, 600}));
  if (state.configuration.fill_percent > 0) {
    fill_disks(state);
  }
}

void run_random_action(RunState& state, std::span<const Action> actions, std::string_view kind) {
  auto enabled = actions | std::views::filter([&](const Action& action) {
                   return state.configuration.actions.contains(std::string(action.name));
                 });
  const auto weight_sum =
      std::ranges::fold_left(enabled | std::views::transform(&Action::weight), 0UZ, std::plus());
  std::size_t choice = state.draw(std::max(weight_sum, 1UZ));
  for (const Action& action : enabled) {
    if (choice < action.weight) {
      const std::string name = fmt::format("{}.{}", kind, action.name);
      state.log_event(name);
      state.count(name);
      action.run(state);
      return;
    }
    choice -= action.weight;
  }
}

// Each step sends one request. One step in 3 starts an operation, and one in `fault_period` a fault, if set.
void run_steps(RunState& state, std::size_t step_count, Duration mean_interval,
               std::optional<std::size_t> fault_period) {
  for (std::size_t step = 0; step < step_count && !state.report.violation; ++step) {
    send_random_request(state);
    send_schema_request(state);
    send_transaction_request(state);
    if (state.draw_one_in(3)) {
      run_random_action(state, fault_period ? list_operations() : list_tablet_operations(), "operations");
    }
    if (fault_period && state.draw_one_in(*fault_period)) {
      run_random_action(state, list_faults(), "faults");
    }
    state.run_for(Duration(state.draw(2 * mean_interval.count())));
  }
}

// Under load, but apart from other faults, node changes and backups, which docs/guide/recovery.md excludes.
void restore_metadata(RunState& state) {
  if (!state.configuration.actions.contains("etcd_restore")) {
    return;
  }
  state.count("faults.etcd_restore");
  state.may_requests_fail = true;
  topology::SimulatedMetadataServer& server = state.cluster.get_metadata_server();
  run_steps(state, 100, 1ms, std::nullopt);
  const auto snapshot =
      state.draw_one_in(4) ? decltype(server.create_snapshot())() : server.create_snapshot();
  run_steps(state, 200, state.draw_value<Duration>({1ms, 5ms}), std::nullopt);
  state.log_event("etcd is restored");
  server.restore_snapshot(snapshot);
  run_steps(state, 100, 20ms, std::nullopt);
  wait_until_satisfied(state, 60s, [&]() -> std::optional<Violation> {
    const auto report = call_node(state, messages::RebuildMetadataRequest{});
    return report ? std::nullopt : std::optional(Violation{"progress", report.error().message});
  });
}

// A move takes milliseconds and a purge takes tens of seconds, so dense and sparse periods alternate.
void run_rounds(RunState& state) {
  state.may_requests_fail = state.configuration.has_faults;
  const std::size_t fault_period = state.draw_value({80, 160, 320});
  for (std::size_t round = 0; round < state.configuration.round_count; ++round) {
    change_binary(state);
    run_steps(state, 200, state.draw_value<Duration>({300us, 1ms, 3ms}), fault_period);
    run_steps(state, 40, state.draw_value<Duration>({20ms, 50ms, 200ms}), fault_period);
  }
}

void lift_limits(RunState& state) {
  wait_until_satisfied(state, 180s, [&]() -> std::optional<Violation> {
    const auto lift = [](server::Shard& shard) {
      return shard.catalog->update_cluster(
          [](topology::ClusterRecord& cluster) -> Result<> {
            cluster.background_work = {};
            return {};
          },
          {});
    };
    server::Shard* shard = state.draw_shard();
    if (shard != nullptr && state.get_task_count() == 0 && state.cluster.run_on_shard(*shard, lift)) {
      return std::nullopt;
    }
    return Violation{"progress", fmt::format("{} requests have not ended, or no node serves and reaches etcd",
                                             state.get_task_count())};
  });
}

void end_faults(RunState& state) {
  state.end_transient_faults();
  if (state.configuration.fill_percent > 0) {
    // Relief for every rack.
    for (std::size_t index = 0; index < state.configuration.cluster.rack_count; ++index) {
      state.add_node();
    }
  }
  state.run_for(1s);
  lift_limits(state);
}

void run_timing_phase(RunState& state) {
  state.may_requests_fail = false;
  check_timing(state);
  state.fire_all_timers();
  lift_limits(state);
}

void run_staged_race(RunState& state) {
  if (state.configuration.fill_percent > 0) {
    return;
  }
  state.may_requests_fail = true;
  run_random_action(state, list_staged_races(), "races");
  state.end_transient_faults();
  state.run_for(100ms);
  check_settled(state);
}

// The restored keyspace tolerates no permanent loss.
void restore_under_faults(RunState& state) {
  check_restore(state, [&] {
    state.may_requests_fail = true;
    state.permanent_loss_count = SIZE_MAX;
    for (int fault_index = 0; fault_index < 4; ++fault_index) {
      state.run_for(state.draw_duration(100ms));
      run_random_action(state, list_faults(), "faults");
    }
    state.run_for(state.draw_duration(4s));
    state.end_transient_faults();
    state.run_for(1s);
  });
}

}  // namespace

std::set<std::string> list_action_names() {
  std::set<std::string> names{"logged_batch", "change_schema", "change_floor"};
  for (const Action& action :
       std::array{list_operations(), list_faults(), list_staged_races()} | std::views::join) {
    names.emplace(action.name);
  }
  return names;
}

SeedReport run_seed(std::uint64_t seed, const std::set<std::string>& disabled_actions, bool is_upgrade,
                    bool has_transactions) {
  Configuration configuration = draw_configuration(seed, disabled_actions);
  configuration.cluster.binary_version -= is_upgrade ? 1 : 0;
  configuration.has_transactions = has_transactions;
  RunState state(std::move(configuration));
  state.report.configuration = describe_configuration(state.configuration);
  state.log_event(state.report.configuration);
  const TimePoint start_time = state.get_time();
  for (const auto run_phase : {create_tables,        create_marker_table,    create_transaction_table,
                               restore_metadata,     create_changing_table,  run_rounds,
                               end_faults,           check_settled,          check_schema_changes,
                               check_batches_atomic, check_transactions,     check_replicas_equal,
                               check_tables,         replace_scaled_in_node, run_timing_phase,
                               check_settled,        run_staged_race,        install_new_binary,
                               restart_all_nodes,    finalize_upgrade,       check_settled,
                               check_transactions,   check_tables,           restore_under_faults,
                               check_space_progress}) {
    if (!state.report.violation) {
      run_phase(state);
    }
  }
  SeedReport report = state.report;
  for (const auto& [name, hit_count] : state.cluster.get_hit_counts()) {
    report.counters["marks." + name] = hit_count;
  }
  report.counters["simulated_seconds"] = (state.get_time() - start_time) / 1s;
  report.digest += state.cluster.get_simulation().get_step_count();
  state.fire_all_timers();
  return report;
}

}  // namespace tabletdb::simulator
