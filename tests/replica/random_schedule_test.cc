// Random moves, aborts, splits, merges, rebuilds and fences under load, with and without random faults. Node
// 0 is the client's and has no fault.
#include "tests/replica/scenario.h"
#include "topology/placement.h"

namespace tabletdb::test {
namespace {

constexpr std::size_t node_count = 5;
constexpr std::size_t max_tablet_count = 12;

class RandomSchedule : public testing::TestWithParam<std::uint64_t> {
 protected:
  std::size_t draw(std::size_t count) { return cluster.get_simulation().get_random()() % count; }
  void run_for_random_time(Duration limit) {
    cluster.get_simulation().run_for(Duration(draw(limit.count())));
  }

  // The record can be stale, and the outcome is of no interest.
  void change_random_tablet() {
    const auto topology = client.view.get_snapshot();
    const auto tablets = topology->list_tablets(schema.id);
    const topology::TabletRecord tablet = *tablets[draw(tablets.size())];
    topology::TabletRecord changed = tablet;
    const std::size_t slot = draw(tablet.replicas.size());
    const std::size_t choice = draw(has_merges_and_rebuilds ? 16 : 10);
    if (choice >= 14) {
      // At most one slot is without a vote, so no acknowledged write is lost.
      const auto rebuilding = std::ranges::find(tablet.replicas, false, &topology::ReplicaLocation::is_voter);
      const topology::ReplicaLocation& replaced =
          rebuilding == tablet.replicas.end() ? tablet.replicas[slot] : *rebuilding;
      if (tablet.replicas.size() > 1) {
        replace_slot(cluster, changed, &replaced - tablet.replicas.data(),
                     cluster.get_node_index(replaced.node), draw(2));
      }
    } else if (choice >= 10) {
      changed.is_merge_requested = tablet.range.depth > 0 && tablet.range.index % 2 == 0;
    } else if (!tablet.has_only_voters() || tablet.has_unmerged_replica()) {
      return;
    } else if (choice == 0) {
      changed.move.reset();
    } else if (choice == 1) {
      changed.is_splitting |= tablets.size() < max_tablet_count;
    } else if (choice == 2) {
      tasks.spawn(
          raise_fence(*topology->find_address(tablet.replicas[slot]),
                      {schema.id, {tablet.replicas[slot].incarnation, tablet.version}, tablet.range}));
    } else {
      const NodeId node = cluster.get_node_id(draw(node_count));
      changed = add_move(*topology, tablet, slot, node, draw(2), client.runtime.random).value_or(tablet);
    }
    tasks.spawn(change_tablet({tablet, {changed}}));
  }

  Task<> change_tablet(topology::TabletChange change) {
    std::vector changes = {std::move(change)};
    std::ignore = co_await client.catalog->change_tablets(std::move(changes), {});
  }

  Task<> raise_fence(ShardAddress address, messages::FenceRequest request) {
    std::ignore = co_await client.rpc->call(address, request);
  }

  // Returns the function that ends the fault.
  std::function<void()> inject_fault() {
    simulation::Simulation& simulation = cluster.get_simulation();
    const std::size_t node = 1 + draw(node_count - 1);
    switch (draw(6)) {
      case 0:
        cluster.get_process(node).set_paused(true);
        return [this, node] { cluster.get_process(node).set_paused(false); };
      case 1:
        simulation.set_link_blocked(SimulatedCluster::get_host(node), SimulatedCluster::get_host(draw(node)),
                                    true);
        return [&simulation] { simulation.unblock_all_links(); };
      case 2:
        cluster.set_metadata_reachable(node, false);
        return [this, node] { cluster.set_metadata_reachable(node, true); };
      case 3:
        simulation.reset_connections(SimulatedCluster::get_host(node));
        return [] {};
      default:
        cluster.crash_node(node);
        return [this, node] { cluster.restart_node(node); };
    }
  }

  void make_changes(std::size_t change_count) {
    for (std::size_t index = 0; index < change_count; ++index) {
      change_random_tablet();
      run_for_random_time(30ms);
    }
  }

  void run_with_faults() {
    cluster.get_metadata_server().set_commit_timeout_probability(0.1);
    cluster.get_metadata_server().set_max_watch_delay(50ms);
    workload.start(20ms);
    for (int round = 0; round < 12; ++round) {
      make_changes(15);
      const auto end_fault = inject_fault();
      make_changes(10);
      run_for_random_time(1s);
      end_fault();
    }
    cluster.get_metadata_server().set_commit_timeout_probability(0);
    cluster.get_simulation().run_for(10s);  // Commits that timed out can still be applied.
    EXPECT_GT(workload.get_write_count(), 100);
  }

  std::size_t count_hits(const std::string& sync_point) {
    std::size_t hit_count = 0;
    for (std::size_t node = 0; node < node_count; ++node) {
      for (Runtime* runtime : cluster.get_process(node).get_runtimes()) {
        hit_count += runtime->sync_points.get_hit_count(sync_point);
      }
    }
    return hit_count;
  }

  void SetUp() override {
    workload.write_rows(200);
    flush_table(cluster, schema.id);
  }

  void TearDown() override {
    workload.stop();
    cluster.run_on_shard(client, [this](server::Shard&) { return tasks.close(); });
    ASSERT_TRUE(run_until_clean(cluster));
    workload.verify_table();
  }

  SimulatedCluster cluster{
      {.seed = GetParam(), .node_count = node_count, .disk_capacity_bytes = 32 * mebibyte}};
  server::Shard& client = cluster.get_shard(0);
  TableSchema schema = cluster.create_table("random", GetParam() % 2 == 0 ? 3 : 1, 2, make_table_options());
  Workload workload{cluster, client, schema};
  bool has_merges_and_rebuilds = false;
  TaskGroup tasks{client.runtime.executor};
};

INSTANTIATE_TEST_SUITE_P(Seeds, RandomSchedule, testing::Range<std::uint64_t>(1, 13));

TEST_P(RandomSchedule, NoRequestFailsWithoutFaults) {
  cluster.get_metadata_server().set_max_watch_delay(GetParam() % 3 == 0 ? 100ms : 5ms);
  workload.start(2ms);
  make_changes(200);
  workload.stop();
  EXPECT_EQ(workload.get_failure_count(), 0);
  EXPECT_GT(count_hits("replica.move.before_commit"), 10);
  EXPECT_GT(count_hits("replica.request.held"), 0);
  EXPECT_GT(count_hits("replica.request.redirected"), 0);
  EXPECT_GT(count_hits("replica.write.stopped_after_log"), 0);
}

TEST_P(RandomSchedule, NoAnswerIsWrongUnderFaults) { run_with_faults(); }

TEST_P(RandomSchedule, NoRequestFailsWithMergesAndRebuilds) {
  has_merges_and_rebuilds = true;
  cluster.get_metadata_server().set_max_watch_delay(GetParam() % 3 == 0 ? 100ms : 5ms);
  workload.start(20ms);
  for (int round = 0; round < 30; ++round) {
    make_changes(8);
    run_for_random_time(1s);
  }
  workload.stop();
  EXPECT_EQ(workload.get_failure_count(), 0);
  EXPECT_GT(count_hits("replica.merge.before_merge"), 0);
  EXPECT_EQ(count_hits("replica.rebuild.before_vote") > 0, GetParam() % 2 == 0);
}

TEST_P(RandomSchedule, NoAnswerIsWrongWithMergesAndRebuildsUnderFaults) {
  has_merges_and_rebuilds = true;
  run_with_faults();
}

}  // namespace
}  // namespace tabletdb::test
