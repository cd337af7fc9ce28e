#include "tests/cluster_simulator/staged_races.h"

#include "tests/cluster_simulator/cluster_checks.h"
#include "tests/cluster_simulator/operations.h"
#include "tests/cluster_simulator/workload.h"

namespace tabletdb::simulator {

namespace {

using test::SimulatedCluster;
using topology::TabletRecord;

constexpr std::chrono::seconds gc_grace = 6s;
constexpr Duration step_timeout = 3s;
constexpr std::size_t high_deletion_percent = 80;

// A step that does not happen in time is skipped; the run then only misses the race.
class StagedTable {
 public:
  StagedTable(RunState& state, std::string_view keyspace)
      : state_(state), table_(create_idle_table(state, keyspace)) {}

  [[nodiscard]] std::vector<TabletRecord> list_tablets() {
    return state_.cluster.list_tablets(table_.schema.id);
  }

  std::size_t draw_replica_node() {
    const TabletRecord tablet = list_tablets().front();
    return state_.cluster.get_node_index(state_.draw_element(tablet.replicas).node);
  }

  bool run_until(const std::function<bool()>& is_satisfied) {
    for (const TimePoint end = state_.get_time() + step_timeout; !is_satisfied(); state_.run_for(10ms)) {
      if (state_.get_time() >= end) {
        return false;
      }
    }
    return true;
  }

  void send_writes(server::Shard& shard, std::size_t write_count, WriteMix mix = {}) {
    for (std::size_t index = 0; index < write_count; ++index) {
      send_random_write(state_, table_, shard, mix);
      state_.run_for(1ms);
    }
  }

  void read_table() {
    send_table_read(state_, table_);
    run_until([&] { return state_.get_task_count() <= held_task_count_; });
  }

  // Requests a split or a merge, and waits for the new number of tablets on every shard.
  bool resize(bool TabletRecord::* request, std::size_t tablet_count) {
    const TabletRecord tablet = list_tablets().front();
    TabletRecord replacement = tablet;
    replacement.*request = true;
    change_tablet(state_, *state_.draw_shard(), tablet, replacement);
    return run_until([&] { return list_replicas({}).size() == tablet_count * tablet.replicas.size(); });
  }

  void compact_replicas(TabletRange range) {
    for (const LocalReplica& local : list_replicas(range)) {
      state_.spawn(*local.shard, [local]() -> Task<> {
        std::ignore = co_await local.replica->flush({});
        local.replica->get_compactions().request_major();
      });
    }
    state_.run_for(200ms);
  }

  // Afterwards a repair moves the purge horizon past every deletion so far, on most clocks.
  void wait_for_gc_grace() { state_.run_for(gc_grace + max_clock_offset + 2s); }
  void start_repair() { simulator::start_repair(state_, table_.schema.id); }

  void purge_range(TabletRange range) {
    wait_for_gc_grace();
    start_repair();
    state_.run_for(300ms);
    compact_replicas(range);
  }

  void hold_tasks(const std::string& point, std::optional<std::size_t> exempt_node = std::nullopt) {
    for (server::Shard* shard : state_.list_shards()) {
      if (state_.get_node_index(*shard) != exempt_node) {
        shard->runtime.sync_points.hold(point);
      }
    }
  }

  bool run_until_held(const std::string& point) {
    const bool is_held = run_until([&] {
      return std::ranges::any_of(state_.list_shards(), [&](server::Shard* shard) {
        return shard->runtime.sync_points.get_held_count(point) > 0;
      });
    });
    held_task_count_ = state_.get_task_count();
    return is_held;
  }

  void release_tasks(const std::string& point) {
    for (server::Shard* shard : state_.list_shards()) {
      shard->runtime.sync_points.release(point);
    }
  }

  // `shard` coordinates deletions that do not reach `isolated_node`, or that reach only it if it is the
  // shard's own. It then loses power, and with it the record of what the other replicas have missed.
  void send_missed_deletions(server::Shard& shard, std::size_t isolated_node) {
    const auto set_isolated = [&](bool is_isolated) {
      for (std::size_t node = 0; node < state_.nodes.size(); ++node) {
        if (node != isolated_node) {
          const std::array hosts{SimulatedCluster::get_host(node), SimulatedCluster::get_host(isolated_node)};
          state_.cluster.get_simulation().set_link_blocked(hosts[0], hosts[1], is_isolated);
          state_.cluster.get_simulation().set_link_blocked(hosts[1], hosts[0], is_isolated);
        }
      }
    };
    set_isolated(true);
    send_writes(shard, 10, {high_deletion_percent});
    state_.run_for(20ms);
    state_.cluster.crash_node(state_.get_node_index(shard));
    state_.cluster.get_simulation().reset_connections(SimulatedCluster::get_host(isolated_node));
    state_.run_for(20ms);
    set_isolated(false);
    state_.run_for(2s);
  }

 private:
  static Table& create_idle_table(RunState& state, std::string_view keyspace) {
    TableSchema schema = draw_schema(state, keyspace, fmt::format("staged{}", state.advance_sequence()));
    schema.options.gc_grace = gc_grace;
    schema.options.initial_tablet_count = 1;
    schema.options.target_tablet_bytes = gibibyte;
    Table& table = create_table(state, std::move(schema), 8, 16);
    state.run_for(2s);  // Until its first scheduled repair.
    return table;
  }

  std::vector<LocalReplica> list_replicas(TabletRange range) {
    std::vector<LocalReplica> replicas = state_.list_replicas();
    std::erase_if(replicas, [&](const LocalReplica& local) {
      const storage::ReplicaDescriptor& descriptor = local.replica->get_descriptor();
      return descriptor.table != table_.schema.id || !range.contains(descriptor.range);
    });
    return replicas;
  }

  RunState& state_;
  Table& table_;
  std::size_t held_task_count_ = 0;
};

// One half of a tablet is flushed and purged while the other keeps old records in the log.
void replay_merged_tablet(RunState& state) {
  StagedTable table(state, scratch_keyspace);
  if (!table.resize(&TabletRecord::is_splitting, 2)) {
    return;
  }
  const std::size_t side = state.draw(2);
  table.send_writes(*state.draw_shard(), 40, {high_deletion_percent, TabletRange().get_child(side)});
  table.send_writes(*state.draw_shard(), 20, {0, TabletRange().get_child(1 - side)});
  table.purge_range(TabletRange().get_child(side));
  if (table.resize(&TabletRecord::is_merge_requested, 1)) {
    state.count("races.replay_merged_tablet.reached");
  }
  restart_all_nodes(state);
}

// A repair spreads old deletions to the voters after a new replica has copied them, and before it votes.
void repair_during_join(RunState& state) {
  const std::string keyspace = "staged";
  const std::uint32_t replication_factor = std::min(state.configuration.replication_factor, 3U);
  test::require(state.cluster.run([&](server::Shard& shard) {
    return shard.catalog->create_keyspace(make_keyspace(keyspace, replication_factor), {});
  }));
  StagedTable table(state, keyspace);
  table.send_writes(*state.draw_shard(), 100, {.deletion_percent = 0});
  const std::size_t node = table.draw_replica_node();
  table.send_missed_deletions(state.cluster.get_shard(node), node);
  table.wait_for_gc_grace();
  const std::array<std::string, 3> points{"repair.before_sync", "replica.rebuild.before_vote",
                                          "repair.after_sync"};
  for (const std::string& point : points) {
    table.hold_tasks(point);
  }
  table.start_repair();
  bool is_reached = table.run_until_held(points[0]);
  set_replication_factor(state, keyspace, replication_factor + 1);
  is_reached &= table.run_until_held(points[1]);
  table.release_tasks(points[0]);
  is_reached &= table.run_until_held(points[2]);
  table.read_table();
  table.hold_tasks(points[0]);  // Delays the repair that the new voter requires.
  table.release_tasks(points[1]);
  state.run_for(100ms);
  table.release_tasks(points[2]);
  state.run_for(300ms);
  table.compact_replicas({});
  table.release_tasks(points[0]);
  state.report.counters["races.repair_during_join.reached"] += is_reached ? 1 : 0;
}

// A backup captures a replica that has missed deletions, and the others only after they have purged them.
void purge_during_backup(RunState& state) {
  StagedTable table(state, main_keyspace);
  table.send_writes(*state.draw_shard(), 100, {.deletion_percent = 0});
  const std::size_t node = table.draw_replica_node();
  table.send_missed_deletions(*state.draw_shard(), node);
  const std::string point = "backup.capture_flushed";
  table.hold_tasks(point, node);
  const std::size_t backup_count = state.backups.size();
  start_backup(state);
  table.purge_range({});
  table.release_tasks(point);
  if (state.backups.size() > backup_count) {
    state.count("races.purge_during_backup.reached");
    std::swap(state.backups.front(), state.backups.back());  // The first is restored most often.
  }
}

constexpr auto staged_races = std::to_array<Action>({
    {"replay_merged_tablet", 1, replay_merged_tablet},
    {"repair_during_join", 1, repair_during_join},
    {"purge_during_backup", 1, purge_during_backup},
});

}  // namespace

std::span<const Action> list_staged_races() { return staged_races; }

}  // namespace tabletdb::simulator
