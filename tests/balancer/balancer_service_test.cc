// The balancer with whole nodes on the simulator.
#include <ranges>

#include <gmock/gmock.h>

#include "balancer/planner.h"
#include "simulation/scheduler.h"
#include "tests/support/simulated_cluster.h"

namespace tabletdb::balancer {
namespace {

using test::require;
using testing::HasSubstr;
using topology::TabletRecord;

constexpr std::uint64_t capacity_bytes = 64 * mebibyte;

// Four nodes, which fill_table() takes to about 20%.
class BalancerServiceTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  void fill_table() {
    for (std::int64_t key = 0; key < 4000; ++key) {
      Bytes& value = rows[{key, 0}];
      for (ByteWriter writer(value); value.size() < 4 * kibibyte;) {
        writer.write_little_endian(simulation.get_random()());
      }
    }
    cluster.write_rows(schema, rows);
    ASSERT_TRUE(cluster.run_until_converged());
  }

  void set_stream_rate(std::uint64_t bytes_per_second) {
    cluster.update_cluster(
        [=](auto& record) { record.background_work.stream_bytes_per_second = bytes_per_second; });
  }

  void set_target_tablet_bytes(std::uint64_t byte_count) {
    const auto update = [=](topology::TableRecord& table) {
      table.schema.options.target_tablet_bytes = byte_count;
      return Result<>();
    };
    require(cluster.run(
        [&](server::Shard& shard) { return shard.catalog->update_table(schema.id, update, {}); }));
  }

  // Returns when moves that last for seconds are in flight.
  std::size_t begin_slow_scale_out() {
    fill_table();
    set_stream_rate(32 * kibibyte);
    const std::size_t node_index = cluster.add_node();
    simulation.run_for(500ms);
    EXPECT_GT(count_moves_to(node_index), 0);
    return node_index;
  }

  std::size_t count_moves_to(std::size_t node_index) {
    return std::ranges::count_if(cluster.list_tablets(schema.id), [&](const TabletRecord& tablet) {
      return tablet.move && tablet.move->destination.node == cluster.get_node_id(node_index);
    });
  }

  std::size_t count_replicas(std::size_t node_index) {
    return std::ranges::count_if(cluster.list_tablets(schema.id), [&](const TabletRecord& tablet) {
      return std::ranges::contains(tablet.replicas, cluster.get_node_id(node_index),
                                   &topology::ReplicaLocation::node);
    });
  }

  template <typename Request>
  Request::Response call_shard(std::size_t node_index, std::size_t shard_index, Request request) {
    return require(cluster.run_on_shard(
        cluster.get_shard(node_index, shard_index),
        [&](server::Shard& shard) { return shard.rpc->call(shard.rpc->get_local_address(), request); }));
  }
  BalancerStatus get_status(std::size_t node_index) {
    return call_shard(node_index, 0, BalancerStatusRequest{});
  }

  void expect_balanced_and_intact() {
    set_stream_rate(0);
    ASSERT_TRUE(cluster.run_until_converged());
    std::vector<double> levels(cluster.get_node_count());
    for (const auto [node_index, shard_index] :
         std::views::cartesian_product(std::views::iota(0UZ, levels.size()), std::views::iota(0UZ, 2UZ))) {
      for (const auto& replica : call_shard(node_index, shard_index, messages::LoadRequest{}).replicas) {
        levels[node_index] += static_cast<double>(replica.live_bytes) / capacity_bytes;
      }
    }
    const double mean_level = std::ranges::fold_left(levels, 0.0, std::plus()) / levels.size();
    EXPECT_THAT(levels, testing::Each(testing::DoubleNear(mean_level, 0.01)));
    EXPECT_TRUE(cluster.read_all_rows(schema) == rows);
  }

  SyncPoints& get_leader_sync_points() { return cluster.get_shard(0).runtime.sync_points; }

  test::SimulatedCluster cluster{{.seed = GetParam(),
                                  .node_count = 1,
                                  .disk_capacity_bytes = capacity_bytes,
                                  .is_balancer_paused = false}};
  simulation::Simulation& simulation = cluster.get_simulation();
  // Node 0 starts alone, so it is the leader.
  TableSchema schema = [this] {
    while (cluster.get_node_count() < 4) {
      cluster.add_node();
    }
    return cluster.create_table("trips", 3, 128);
  }();
  test::RowMap rows;
};
INSTANTIATE_TEST_SUITE_P(Seeds, BalancerServiceTest, testing::Values(1, 2));

TEST_P(BalancerServiceTest, NodesThatJoinOneAfterAnotherOnlyReceive) {
  fill_table();
  for (int count = 0; count < 3; ++count) {
    cluster.begin_add_node();
    simulation.run_for(300ms);
  }
  expect_balanced_and_intact();
  for (std::size_t node_index = 4; node_index < 7; ++node_index) {
    for (std::size_t shard_index = 0; shard_index < 2; ++shard_index) {
      EXPECT_EQ(cluster.get_shard(node_index, shard_index).replicas->get_status().moves.size(), 0);
    }
  }
}

TEST_P(BalancerServiceTest, SpreadsAnEmptyTable) {
  cluster.add_node();
  cluster.add_node();
  ASSERT_TRUE(cluster.run_until_converged());
  for (std::size_t node_index = 0; node_index < 6; ++node_index) {
    EXPECT_NEAR(count_replicas(node_index), 64, 4);
  }
}

TEST_P(BalancerServiceTest, PlansOnTheControlThreadWhileTheShardServes) {
  auto& control_executor =
      dynamic_cast<simulation::SimulatedExecutor&>(cluster.get_shard(0).runtime.control_executor);
  control_executor.set_paused(true);
  cluster.add_node();
  rows[{1, 0}] = "value";
  cluster.write_rows(schema, rows);
  simulation.run_for(5s);
  EXPECT_FALSE(get_status(0).is_settled);
  EXPECT_EQ(count_moves_to(4) + count_replicas(4), 0);
  control_executor.set_paused(false);
  expect_balanced_and_intact();
  EXPECT_GT(count_replicas(4), 0);
}

TEST_P(BalancerServiceTest, SplitsDuringAScaleOutWhenTheTargetIsLowered) {
  fill_table();
  cluster.begin_add_node();
  set_target_tablet_bytes(32 * kibibyte);
  expect_balanced_and_intact();
  EXPECT_GE(cluster.list_tablets(schema.id).size(), 256);
}

TEST_P(BalancerServiceTest, StatusNamesWhatItWaitsFor) {
  fill_table();
  EXPECT_TRUE(get_status(0).is_settled);
  EXPECT_FALSE(get_status(1).is_leader);
  cluster.update_cluster([](auto& record) { record.background_work.is_balancer_paused = true; });
  cluster.add_node();
  EXPECT_FALSE(get_status(0).is_settled);
  simulation.run_for(3s);
  EXPECT_THAT(get_status(0).waiting_for, HasSubstr("paused"));
  EXPECT_EQ(count_replicas(4), 0);
  cluster.update_cluster([](auto& record) { record.background_work.is_balancer_paused = false; });
  expect_balanced_and_intact();
}

TEST_P(BalancerServiceTest, AbortsTheMovesOfADeadSource) {
  begin_slow_scale_out();
  const auto is_source_dead = [&](const TabletRecord& tablet) {
    return tablet.move && tablet.replicas[tablet.move->slot].node == cluster.get_node_id(2);
  };
  ASSERT_TRUE(std::ranges::any_of(cluster.list_tablets(schema.id), is_source_dead));
  cluster.crash_node(2);
  simulation.run_for(node_exclusion_timeout + 3s);
  EXPECT_FALSE(std::ranges::any_of(cluster.list_tablets(schema.id), is_source_dead));
  EXPECT_GT(get_leader_sync_points().get_hit_count("balancer.move_aborted"), 0);
  cluster.restart_node(2);
  expect_balanced_and_intact();
}

TEST_P(BalancerServiceTest, APausedNodeDelaysNoOtherMove) {
  const std::size_t paused_index = begin_slow_scale_out();
  cluster.get_process(paused_index).set_paused(true);
  set_stream_rate(0);
  const std::size_t other_index = cluster.add_node();
  simulation.run_for(8s);
  EXPECT_EQ(count_moves_to(other_index), 0);
  EXPECT_GE(count_replicas(other_index), 55);
  cluster.get_process(paused_index).set_paused(false);
  expect_balanced_and_intact();
}

TEST_P(BalancerServiceTest, ADeadSourceDelaysNoOtherMoveOfItsTablets) {
  fill_table();
  cluster.crash_node(2);
  const std::size_t dead_count = count_replicas(2);
  const std::size_t node_index = cluster.begin_add_node();
  simulation.run_for(8s);
  for (const TabletRecord& tablet : cluster.list_tablets(schema.id)) {
    EXPECT_TRUE(!tablet.move || tablet.replicas[tablet.move->slot].node == cluster.get_node_id(2));
  }
  EXPECT_GE(count_replicas(node_index), 50);
  simulation.run_for(node_exclusion_timeout);
  EXPECT_EQ(count_moves_to(node_index), 0);
  EXPECT_EQ(count_replicas(2), dead_count);
  EXPECT_TRUE(cluster.read_all_rows(schema) == rows);
}

TEST_P(BalancerServiceTest, ANewLeaderFinishesTheScaleOutDespiteUnknownCommitOutcomes) {
  begin_slow_scale_out();
  ASSERT_TRUE(get_status(0).is_leader);
  set_stream_rate(0);
  cluster.set_metadata_reachable(0, false);
  simulation.run_for(4s);
  EXPECT_FALSE(get_status(0).is_leader);
  cluster.set_metadata_reachable(0, true);
  cluster.get_metadata_server().set_commit_timeout_probability(0.1);
  expect_balanced_and_intact();
}

TEST_P(BalancerServiceTest, ALeaderThatReachesOnlyEtcdResignsAndAbortsNoOtherMove) {
  const std::size_t new_index = begin_slow_scale_out();
  const auto set_isolated = [&](bool is_isolated) {
    for (std::size_t index = 1; index < cluster.get_node_count(); ++index) {
      simulation.set_link_blocked(cluster.get_host(0), cluster.get_host(index), is_isolated);
      simulation.set_link_blocked(cluster.get_host(index), cluster.get_host(0), is_isolated);
    }
  };
  set_isolated(true);
  simulation.run_for(20s);
  EXPECT_FALSE(get_status(0).is_leader);
  EXPECT_EQ(get_leader_sync_points().get_hit_count("balancer.move_aborted"), 0);
  const auto remove_limit = [](topology::ClusterRecord& record) {
    record.background_work.stream_bytes_per_second = 0;
    return Result<>();
  };
  test::require(cluster.run_on_shard(cluster.get_shard(1), [&](server::Shard& shard) {
    return shard.catalog->update_cluster(remove_limit, {});
  }));
  simulation.run_for(5s);
  EXPECT_GE(count_replicas(new_index), 50);
  set_isolated(false);
  expect_balanced_and_intact();
}

TEST_P(BalancerServiceTest, TheScaleOutGoesOnWithoutANodeWhoseDiskHangs) {
  const std::size_t hung_index = begin_slow_scale_out();
  cluster.get_disk(hung_index).set_hung(true);
  simulation.run_for(20s);
  const std::size_t healthy_index = cluster.add_node();
  set_stream_rate(0);
  simulation.run_for(30s);
  EXPECT_EQ(count_moves_to(hung_index), 0);
  EXPECT_GE(count_replicas(healthy_index), 60);
  cluster.get_disk(hung_index).set_hung(false);
  expect_balanced_and_intact();
}

TEST_P(BalancerServiceTest, ALeaderWhoseDiskHangsResigns) {
  cluster.get_disk(0).set_hung(true);
  simulation.run_for(30s);
  EXPECT_FALSE(get_status(0).is_leader);
  cluster.get_disk(0).set_hung(false);
}

TEST_P(BalancerServiceTest, ALeaderThatIsShortOfCpuResignsOnlyIfMostNodesAreNot) {
  const auto run_with_slow_nodes = [&](std::size_t node_count) {
    for (int cycle = 0; cycle < 600; ++cycle) {
      for (const bool is_preempted : {true, false}) {
        for (std::size_t index = 0; index < node_count; ++index) {
          cluster.get_process(index).set_preempted(is_preempted);
        }
        simulation.run_for(is_preempted ? 99ms : 1ms);
      }
    }
  };
  run_with_slow_nodes(3);
  EXPECT_EQ(get_leader_sync_points().get_hit_count("balancer.resigned"), 0);
  run_with_slow_nodes(1);
  EXPECT_FALSE(get_status(0).is_leader);
}

TEST_P(BalancerServiceTest, ALeaderThatIsShortOfCpuResignsWithinSeconds) {
  for (int cycle = 0; cycle < 80; ++cycle) {
    for (const bool is_preempted : {true, false}) {
      cluster.get_process(0).set_preempted(is_preempted);
      simulation.run_for(is_preempted ? 99ms : 1ms);
    }
  }
  EXPECT_EQ(cluster.get_shard(0).runtime.sync_points.get_hit_count("balancer.resigned"), 1);
}

TEST_P(BalancerServiceTest, TheLastRunningNodeResignsOnceAndThenLeads) {
  for (std::size_t index = 1; index < 4; ++index) {
    cluster.crash_node(index);
  }
  simulation.run_for(60s);
  EXPECT_TRUE(get_status(0).is_leader);
  EXPECT_EQ(get_leader_sync_points().get_hit_count("balancer.resigned"), 1);
}

TEST_P(BalancerServiceTest, ANewLeaderDoesNotResignForFailuresBeforeItsElection) {
  for (std::size_t index = 0; index < 3; ++index) {
    cluster.crash_node(index);
  }
  ASSERT_TRUE(simulation.run_until([&] { return get_status(3).is_leader; }));
  simulation.run_for(500ms);
  EXPECT_EQ(cluster.get_shard(3).runtime.sync_points.get_hit_count("balancer.resigned"), 0);
}

TEST(SplitByLoad, SplitsOnlyTheTabletThatTakesTheRequestsAndMergesItAfterwards) {
  test::SimulatedCluster cluster({.shard_count = 1, .is_balancer_paused = false});
  const TableSchema schema = cluster.create_table("trips", 3, 8, {.target_tablet_bytes = gibibyte});
  const TabletRange hot_range{3, 5};
  std::vector<std::int64_t> keys;
  for (std::int64_t key = 0; keys.size() < 16; ++key) {
    if (hot_range.contains(test::make_partition_key(key).token)) {
      keys.push_back(key);
    }
  }
  test::RowMap rows;
  const auto send_writes = [&](Duration interval, Duration duration) {
    require(cluster.run([&](server::Shard& shard) {
      const TimePoint start_time = shard.runtime.executor.get_time();
      return for_each_concurrently(keys, keys.size(), [&, start_time](std::int64_t key) -> Task<Result<>> {
        for (TimePoint time = start_time; time < start_time + duration; time += interval) {
          co_await sleep_until(time);
          const Bytes& value = rows[{key, 0}] = std::to_string(time.time_since_epoch().count());
          require(co_await test::write_row(shard, schema, key, 0, value));
        }
        co_return {};
      });
    }));
  };
  send_writes(40ms, 22s);  // 400 requests per second.
  EXPECT_EQ(cluster.list_tablets(schema.id).size(), 8);
  send_writes(12ms, 22s);  // 1,333 requests per second.
  const std::vector<TabletRecord> tablets = cluster.list_tablets(schema.id);
  EXPECT_EQ(tablets.size(), 9);
  for (const TabletRecord& tablet : tablets) {
    EXPECT_EQ(tablet.range.depth, hot_range.contains(tablet.range) ? 4 : 3);
  }
  cluster.get_simulation().run_for(merge_delay + 30s);
  EXPECT_EQ(cluster.list_tablets(schema.id).size(), 8);
  EXPECT_TRUE(cluster.read_all_rows(schema) == rows);
}

TEST_P(BalancerServiceTest, OneStaleChangeDoesNotBlockItsBatch) {
  fill_table();
  get_leader_sync_points().hold("balancer.before_commit");
  set_target_tablet_bytes(kibibyte);
  ASSERT_TRUE(simulation.run_until(
      [&] { return get_leader_sync_points().get_held_count("balancer.before_commit") == 1; }));
  cluster.begin_split(schema.id, {7, 5});
  get_leader_sync_points().release("balancer.before_commit");
  simulation.run_for(1ms);
  get_leader_sync_points().hold("balancer.before_commit");
  simulation.run_for(100ms);
  EXPECT_EQ(get_leader_sync_points().get_hit_count("balancer.change_conflicted"), 1);
  EXPECT_EQ(std::ranges::count_if(cluster.list_tablets(schema.id), &TabletRecord::is_splitting), 128);
}

}  // namespace
}  // namespace tabletdb::balancer
