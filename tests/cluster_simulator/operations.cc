#include "tests/cluster_simulator/operations.h"

#include "repair/range_repair.h"
#include "tests/cluster_simulator/scale_in.h"
#include "tests/cluster_simulator/workload.h"
#include "topology/placement.h"

namespace tabletdb::simulator {

namespace {

using topology::TabletRecord;
using topology::Topology;

constexpr std::size_t max_split_tablet_count = 12;
constexpr std::size_t max_added_node_count = 3;
constexpr std::size_t max_table_count = 5;
constexpr std::size_t max_backup_count = 3;

// Runs `function(shard)`, which returns a Task<Result<>>, on a random shard. A fault can make it fail.
template <typename Function>
void spawn_on_any_shard(RunState& state, Function function) {
  if (server::Shard* shard = state.draw_shard()) {
    state.spawn(*shard, [&state, shard, function]() -> Task<> {
      const auto result = co_await function(*shard);
      state.add_to_digest(result.has_value());
    });
  }
}

// `update(topology, tablet)` edits a random record of a random shard's view, which can be stale.
template <typename Update>
void update_random_tablet(RunState& state, Update update) {
  server::Shard* shard = state.draw_shard();
  if (shard == nullptr) {
    return;
  }
  const auto topology = shard->view.get_snapshot();
  const Table& table = state.draw_one_in(2) ? state.tables.front() : state.draw_element(state.tables);
  const TableId id =
      state.transaction_table && !state.draw_one_in(3) ? state.transaction_table->id : table.schema.id;
  if (const auto tablets = topology->list_tablets(id); !tablets.empty()) {
    const TabletRecord& tablet = *state.draw_element(tablets);
    TabletRecord replacement = tablet;
    update(*topology, replacement);
    if (replacement != tablet) {
      change_tablet(state, *shard, tablet, replacement);
    }
  }
}

void move_tablet(RunState& state) {
  update_random_tablet(state, [&](const Topology& topology, TabletRecord& tablet) {
    tablet = draw_move(state, topology, tablet).value_or(tablet);
  });
}

void abort_move(RunState& state) {
  update_random_tablet(state, [](const Topology&, TabletRecord& tablet) { tablet.move.reset(); });
}

void split_tablet(RunState& state) {
  update_random_tablet(state, [](const Topology& topology, TabletRecord& tablet) {
    tablet.is_splitting |= tablet.has_only_voters() && !tablet.has_unmerged_replica() &&
                           topology.list_tablets(tablet.table).size() < max_split_tablet_count;
  });
}

void merge_tablets(RunState& state) {
  update_random_tablet(state, [](const Topology& topology, TabletRecord& tablet) {
    const TabletRange upper_range = tablet.range.get_parent().get_child(1);
    const auto upper = topology.find_tablet(tablet.table, upper_range.get_first_token());
    tablet.is_merge_requested |= tablet.range != upper_range && upper && upper->range == upper_range;
  });
}

void compact_replica(RunState& state) {
  if (const auto replicas = state.list_replicas(); !replicas.empty()) {
    const LocalReplica& local = state.draw_element(replicas);
    state.spawn(*local.shard, [local]() -> Task<> {
      local.replica->get_compactions().request_major();
      co_return;
    });
  }
}

void flush_replica(RunState& state) {
  if (const auto replicas = state.list_replicas(); !replicas.empty()) {
    const LocalReplica& local = state.draw_element(replicas);
    state.spawn(*local.shard, [local]() -> Task<> { std::ignore = co_await local.replica->flush({}); });
  }
}

void repair_table(RunState& state) {
  start_repair(state, state.transaction_table ? state.transaction_table->id : state.tables.front().schema.id);
}

void update_cluster(RunState& state, const std::function<void(topology::ClusterRecord&)>& update) {
  spawn_on_any_shard(state, [update](server::Shard& shard) {
    return shard.catalog->update_cluster(
        [update](topology::ClusterRecord& cluster) -> Result<> {
          update(cluster);
          return {};
        },
        {});
  });
}

void toggle_balancer(RunState& state) {
  update_cluster(state, [](auto& cluster) {
    cluster.background_work.is_balancer_paused = !cluster.background_work.is_balancer_paused;
  });
}

void set_throughput_limit(RunState& state) {
  const auto limit = state.draw_value({&topology::BackgroundWorkSettings::compaction_bytes_per_second,
                                       &topology::BackgroundWorkSettings::stream_bytes_per_second,
                                       &topology::BackgroundWorkSettings::upload_bytes_per_second});
  const auto rate = state.draw_value<std::uint64_t>({0, 64 * kibibyte, mebibyte});
  update_cluster(state, [=](auto& cluster) { cluster.background_work.*limit = rate; });
}

void add_node(RunState& state) {
  if (state.nodes.size() < state.configuration.cluster.node_count + max_added_node_count) {
    state.add_node();
  }
}

void create_table(RunState& state) {
  if (state.tables.size() >= max_table_count) {
    return;
  }
  const TableSchema schema =
      draw_schema(state, scratch_keyspace, fmt::format("table{}", state.advance_sequence()));
  spawn_on_any_shard(state, [&state, schema](server::Shard& shard) -> Task<Result<>> {
    TableSchema created = schema;
    CO_ASSIGN_OR_RETURN(created.id,
                        co_await shard.catalog->create_table(schema, topology::TableState::serving, {}, {}));
    add_table(state, std::move(created), 16, 100);
    co_return {};
  });
}

void drop_table(RunState& state) {
  Table& table = state.draw_element(state.tables);
  if (table.schema.keyspace == scratch_keyspace) {
    table.is_dropped = true;
    spawn_on_any_shard(state,
                       [&](server::Shard& shard) { return shard.catalog->drop_table(table.schema.id, {}); });
  }
}

void decommission_node(RunState& state) {
  // `node decommission` refuses unless the data fits in the rack, so the node is replaced first.
  if (state.report.counters["nodes.decommissioned"] == 0) {
    state.count("nodes.decommissioned");
    const std::size_t node = state.draw(state.configuration.cluster.node_count);
    state.add_rack_peer(node);
    update_node(state, state.cluster.get_node_id(node), [](topology::NodeRecord& record) {
      record.state = record.is_active() ? topology::NodeState::decommissioning : record.state;
    });
  }
}

void change_replication_factor(RunState& state) {
  const Configuration& configuration = state.configuration;
  // A permanent loss is tolerated only from RF 3 on, and a disk that is filled has no room for more copies.
  const std::size_t minimum = configuration.replication_factor >= 3 ? 3 : 1;
  const std::size_t leaving_count = configuration.actions.count("scale_in");
  const std::size_t maximum = std::min<std::size_t>(configuration.cluster.node_count - leaving_count, 5);
  if (configuration.fill_percent > 0) {
    return;
  }
  set_replication_factor(state, main_keyspace,
                         static_cast<std::uint32_t>(minimum + state.draw(maximum - minimum + 1)));
}

void start_limited_backup(RunState& state) {
  if (state.report.counters["backups.requested"] < max_backup_count) {
    start_backup(state);
  }
}

constexpr auto operations = std::to_array<Action>({
    {"move", 500, move_tablet},
    {"abort_move", 40, abort_move},
    {"split", 20, split_tablet},
    {"merge", 15, merge_tablets},
    {"compact", 150, compact_replica},
    {"flush", 200, flush_replica},
    {"repair", 5, repair_table},
    {"toggle_balancer", 4, toggle_balancer},
    {"throttle", 4, set_throughput_limit},
    {"create_table", 3, create_table},
    {"drop_table", 4, drop_table},
    {"change_rf", 3, change_replication_factor},
    {"add_node", 3, add_node},
    {"backup", 4, start_limited_backup},
    {"decommission", 2, decommission_node},
    {"scale_in", 4, start_scale_in},
});

}  // namespace

std::span<const Action> list_operations() { return operations; }

std::span<const Action> list_tablet_operations() {
  return {operations.begin(), std::ranges::find(operations, "add_node", &Action::name)};
}

topology::KeyspaceRecord make_keyspace(std::string_view name, std::uint32_t replication_factor) {
  return {.name = std::string(name),
          .replication_factor = replication_factor,
          .replication = {{"class", "org.apache.cassandra.locator.SimpleStrategy"},
                          {"replication_factor", std::to_string(replication_factor)}}};
}

std::optional<TabletRecord> draw_move(RunState& state, const Topology& topology, const TabletRecord& tablet) {
  for (int attempt = 0; attempt < 4; ++attempt) {
    const NodeId node = state.draw_element(topology.get_nodes()).first;
    const std::size_t slot = state.draw(tablet.replicas.size());
    const auto shard = static_cast<ShardIndex>(state.draw(state.configuration.cluster.shard_count));
    if (auto moving = add_move(topology, tablet, slot, node, shard, state.random)) {
      return *std::move(moving);
    }
  }
  return std::nullopt;
}

void change_tablet(RunState& state, server::Shard& shard, const TabletRecord& expected,
                   const TabletRecord& replacement) {
  const std::vector<topology::TabletChange> changes = {{expected, {replacement}}};
  state.spawn(shard, [&shard, changes]() -> Task<> {
    std::ignore = co_await shard.catalog->change_tablets(changes, {});
  });
}

void update_node(RunState& state, NodeId node, const std::function<void(topology::NodeRecord&)>& update) {
  spawn_on_any_shard(state, [node, update](server::Shard& shard) {
    return shard.catalog->update_node(node,
                                      [update](topology::NodeRecord& record) -> Result<> {
                                        update(record);
                                        return {};
                                      },
                                      {});
  });
}

void start_repair(RunState& state, TableId table) {
  spawn_on_any_shard(state, [table](server::Shard& shard) {
    return repair::repair_range(*shard.coordinator, *shard.catalog, table, {}, {});
  });
}

void set_replication_factor(RunState& state, std::string_view keyspace, std::uint32_t replication_factor) {
  spawn_on_any_shard(state, [changed = make_keyspace(keyspace, replication_factor)](server::Shard& shard) {
    return shard.catalog->update_keyspace(changed.name,
                                          [changed](topology::KeyspaceRecord& record) -> Result<> {
                                            record.replication_factor = changed.replication_factor;
                                            record.replication = changed.replication;
                                            return {};
                                          },
                                          {});
  });
}

void restart_all_nodes(RunState& state) {
  state.log_event("all nodes lose power");
  for (std::size_t index = 0; index < state.nodes.size(); ++index) {
    state.cluster.crash_node(index);
  }
  state.run_for(1s);
}

void start_backup(RunState& state, bool may_meet_faults) {
  state.count("backups.requested");
  const BackupRecord record{.start_sequence = state.advance_sequence(),
                            .may_meet_faults = may_meet_faults,
                            .start_time = state.get_wall_time(),
                            .was_loss_pending = state.is_loss_pending,
                            .initial_hit_counts = state.cluster.get_hit_counts()};
  spawn_on_any_shard(state, [&state, record](server::Shard& shard) -> Task<Result<>> {
    ShardAddress address = shard.rpc->get_local_address();
    address.shard = 0;
    const backup::StartBackupRequest request{.location = std::string(backup_location),
                                             .keyspace = std::string(main_keyspace)};
    CO_ASSIGN_OR_RETURN(const auto job, co_await shard.rpc->call(address, request, {.timeout = 30s}));
    state.backups.emplace_back(record).id = job.id;
    co_return {};
  });
}

}  // namespace tabletdb::simulator
