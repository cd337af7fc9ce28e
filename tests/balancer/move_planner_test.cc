// Every plan of these tests also passes the checks of PlannedCluster: the placement rule, the limits on moves
// in flight, and the load order (R39).
#include <ranges>

#include <gmock/gmock.h>

#include "tests/balancer/planned_cluster.h"

namespace tabletdb::balancer {
namespace {

using testing::AllOf;
using testing::Each;
using testing::Ge;
using testing::HasSubstr;
using testing::Le;
using testing::Pair;
using topology::TabletRecord;

constexpr double point = 0.01;

// Settles the cluster, and expects that it moved each replica at most once and close to the minimum bytes.
void expect_efficient_convergence(PlannedCluster& cluster, double max_overhead = 0.01) {
  const auto levels = cluster.compute_levels();
  cluster.statistics = {};
  ASSERT_TRUE(cluster.run_until_converged());
  EXPECT_EQ(cluster.statistics.repeated_move_count, 0);
  EXPECT_LE(cluster.statistics.moved_bytes, cluster.compute_gained_bytes(levels) * (1 + max_overhead));
}

// A full cluster of 6 nodes with 128 replicas on each shard.
class ScaleOutTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  PlannedCluster cluster{GetParam()};
  std::vector<NodeId> old_nodes = cluster.add_nodes(6);
  TableId table = cluster.add_table(3, 512, 0.9);
};
INSTANTIATE_TEST_SUITE_P(Seeds, ScaleOutTest, testing::Range<std::uint64_t>(1, 4));

TEST_P(ScaleOutTest, SixToEightNodesConvergeWithMinimalMoves) {
  cluster.add_nodes(2);
  expect_efficient_convergence(cluster);
  EXPECT_LE(cluster.compute_max_deviation(), point);
  EXPECT_EQ(cluster.statistics.shard_move_count, 0);
}

TEST_P(ScaleOutTest, KeepsEveryDestinationBusyFromSeveralSources) {
  cluster.add_nodes(2);
  // About 384 moves are needed. Each one that ends is replaced at once.
  while (cluster.statistics.move_count < 144) {
    cluster.poll_loads();
    std::map<NodeId, std::multiset<NodeId>> sources;
    for (const auto& [tablet, byte_count] : cluster.run_planner().moves) {
      sources[tablet.move->destination.node].insert(tablet.replicas[tablet.move->slot].node);
    }
    ASSERT_EQ(sources.size(), 2);
    for (const std::multiset<NodeId>& nodes : sources | std::views::values) {
      ASSERT_GE(nodes.size(), get_incoming_node_limits(2).move_count);
      ASSERT_GE(std::set(nodes.begin(), nodes.end()).size(), min_move_partner_count);
    }
    cluster.commit_moves(0.2);
  }
}

TEST_P(ScaleOutTest, ASlowNodeDelaysNoOtherDestination) {
  const std::vector<NodeId> new_nodes = cluster.add_nodes(2);
  // About 190 moves fill a new node, and each round must complete at least one.
  for (int round = 0; round < 160; ++round) {
    cluster.poll_loads();
    for (const auto& [tablet, byte_count] : cluster.run_planner().moves) {
      if (tablet.move->destination.node != new_nodes[0] &&
          tablet.replicas[tablet.move->slot].node != old_nodes[0]) {
        cluster.commit_move(tablet);
      }
    }
  }
  const std::map<NodeId, double> levels = cluster.compute_levels();
  EXPECT_GE(levels.at(new_nodes[1]), 0.5);
  for (const NodeId node : old_nodes | std::views::drop(1)) {
    EXPECT_LE(levels.at(node), 0.86);
  }
}

TEST(SmallMovesTest, ShareTheSlotsOfAShard) {
  PlannedCluster cluster(1);
  cluster.add_nodes(3, {.capacity_bytes = gibibyte});
  cluster.add_table(3, 256, 0.9);
  cluster.add_nodes(1, {.capacity_bytes = gibibyte});
  cluster.poll_loads();
  EXPECT_NEAR(cluster.run_planner().moves.size(),
              2 * incoming_shard_limits.small_move_bytes / (0.9 * gibibyte / 256), 6);
  expect_efficient_convergence(cluster);
}

TEST_P(ScaleOutTest, NoDestinationWaitsForTheOtherReplicasOfATablet) {
  cluster.add_nodes(2);

  std::size_t round_count = 0;
  for (cluster.poll_loads(); !cluster.run_planner().moves.empty(); cluster.poll_loads()) {
    cluster.commit_moves(1);
    ++round_count;
  }
  EXPECT_LE(round_count, (cluster.statistics.move_count / 2 / get_incoming_node_limits(2).move_count) + 3);
}

TEST_P(ScaleOutTest, RelievesTheFullestNodeFirst) {
  const auto levels = cluster.compute_levels();
  cluster.add_nodes(1);
  cluster.poll_loads();
  const TabletRecord first = cluster.run_planner().moves.at(0).tablet;
  EXPECT_EQ(levels.at(first.replicas[first.move->slot].node), std::ranges::max(levels | std::views::values));
}

TEST_P(ScaleOutTest, RelievesANodeThatFillsQuicklyBeforeFullerOnes) {
  const auto levels = cluster.compute_levels();
  const NodeId emptiest = std::ranges::min(old_nodes, {}, [&](NodeId node) { return levels.at(node); });
  const TableId growing_table = cluster.add_table(1, 1, 0);
  cluster.update_tablet(*cluster.topology.find_tablet(growing_table, 0),
                        [&](TabletRecord& record) { record.replicas[0].node = emptiest; });
  cluster.poll_loads();
  cluster.now += request_window;
  cluster.tablet_bytes[{growing_table, {}}] = 64 * mebibyte;
  ASSERT_LT(cluster.compute_levels()[emptiest], std::ranges::max(levels | std::views::values));
  cluster.add_nodes(1);
  cluster.poll_loads();
  const TabletRecord first = cluster.run_planner().moves.at(0).tablet;
  EXPECT_EQ(first.replicas[first.move->slot].node, emptiest);
}

TEST_P(ScaleOutTest, SendsFewBytesThatReliefDoesNotNeedBeforeIt) {
  const NodeId slower_node = cluster.add_nodes(2).front();
  constexpr double relief_level = 0.675 + 0.03;
  const auto initial_levels = cluster.compute_levels();
  std::map<NodeId, std::vector<TabletRecord>> queues;  // Each destination receives its moves in order.
  for (auto levels = initial_levels; std::ranges::max(levels | std::views::values) > relief_level;
       levels = cluster.compute_levels()) {
    cluster.poll_loads();
    for (const topology::TabletChange& change : cluster.run_planner().changes) {
      queues[change.replacements[0].move->destination.node].push_back(change.replacements[0]);
    }
    auto& queue = std::ranges::min_element(queues, {}, [&](const auto& entry) {
                    return levels.at(entry.first) * (entry.first == slower_node ? 1.1 : 1);
                  })->second;
    cluster.commit_move(queue.at(0));
    queue.erase(queue.begin());
  }
  for (const NodeId node : old_nodes) {
    EXPECT_GE(cluster.compute_levels()[node], relief_level - point);
  }
}

TEST_P(ScaleOutTest, RetriesAnAbortedMoveToTheSameShard) {
  cluster.add_nodes(2);
  cluster.poll_loads();
  const auto list_routes = [](const Plan& plan) {
    std::set<std::tuple<TabletRange, int, NodeId, ShardIndex>> routes;
    for (const auto& [tablet, byte_count] : plan.moves) {
      routes.emplace(tablet.range, tablet.move->slot, tablet.move->destination.node,
                     tablet.move->destination.shard);
    }
    return routes;
  };
  const auto aborted_routes = list_routes(cluster.run_planner());
  cluster.abort_moves();
  cluster.add_nodes(1);  // Replaces the schedule.
  auto routes = list_routes({});
  for (int round = 0; round < 10; ++round) {
    cluster.poll_loads();
    routes.merge(list_routes(cluster.run_planner()));
    cluster.commit_moves(1);
    cluster.now += 200ms;
  }
  EXPECT_TRUE(std::ranges::includes(routes, aborted_routes));
}

TEST_P(ScaleOutTest, MovesOfUnreachableNodesStayButBlockNoOthers) {
  cluster.add_nodes(1);
  cluster.poll_loads();
  const Plan plan = cluster.run_planner();
  for (const auto& [tablet, byte_count] : plan.moves | std::views::take(4)) {
    cluster.failure_times[tablet.replicas[tablet.move->slot].node] = cluster.now;
  }
  cluster.now += 10s;
  cluster.poll_loads();
  EXPECT_GE(cluster.run_planner().moves.size(), 4 + get_incoming_node_limits(2).move_count);
  EXPECT_EQ(cluster.statistics.abort_count, 0);
}

// Returns the total number of moves.
std::size_t run_request_windows(PlannedCluster& cluster, int window_count) {
  for (; window_count > 0; --window_count) {
    cluster.now += request_window;
    for (std::uint64_t& count : cluster.request_counts | std::views::values) {
      count += 9000;
    }
    EXPECT_TRUE(cluster.run_until_converged());
  }
  return cluster.statistics.move_count;
}

TEST_P(ScaleOutTest, HotTabletsThatArriveOnOneShardSeparateWithinAMinute) {
  cluster.should_check_load_order = false;
  const NodeId new_node = cluster.add_nodes(2).front();
  ASSERT_TRUE(cluster.run_until_converged());
  const auto list_arrivals = [&] {
    auto tablets = cluster.list_tablets();
    std::erase_if(tablets, [&](const auto& tablet) {
      return std::ranges::none_of(tablet->replicas, [&](const auto& replica) {
        return replica.node == new_node && replica.shard == 0;
      });
    });
    return tablets;
  };
  for (const auto& tablet : list_arrivals() | std::views::take(3)) {
    cluster.request_counts[{table, tablet->range}] = 0;
  }
  run_request_windows(cluster, 6);
  const auto is_hot = [&](const auto& tablet) {
    return cluster.request_counts.contains({table, tablet->range});
  };
  EXPECT_EQ(std::ranges::count_if(list_arrivals(), is_hot), 1);
}

TEST(RequestPlanner, SplitsOfEvenlyLoadedTabletsCauseNoMoves) {
  PlannedCluster cluster(1);
  cluster.should_check_load_order = false;
  const NodeId unsplit_node = cluster.add_nodes(6).front();
  cluster.add_table(3, 16, 0.001);
  cluster.are_all_splits_ready = true;
  ASSERT_TRUE(cluster.run_until_converged());
  const auto load_all_tablets = [&] {
    for (const auto& tablet : cluster.list_tablets()) {
      cluster.request_counts.try_emplace({tablet->table, tablet->range});
    }
  };
  load_all_tablets();
  const std::size_t move_count = run_request_windows(cluster, 4);
  for (const auto& tablet : cluster.list_tablets()) {
    if (!std::ranges::contains(tablet->replicas, unsplit_node, &topology::ReplicaLocation::node)) {
      cluster.update_tablet(*tablet, [](topology::TabletRecord& record) { record.is_splitting = true; });
    }
  }
  ASSERT_TRUE(cluster.run_until_converged());
  load_all_tablets();
  EXPECT_EQ(run_request_windows(cluster, 1), move_count);
}

TEST(RequestPlanner, TheStartAndTheEndOfAnEvenLoadCauseNoMoves) {
  PlannedCluster cluster(1);
  cluster.should_check_load_order = false;
  const std::vector<NodeId> nodes = cluster.add_nodes(6);
  cluster.add_table(3, 64, 0.001);
  // The request windows of three nodes begin half a window later.
  for (const NodeId node : nodes | std::views::take(3)) {
    cluster.failure_times[node] = cluster.now;
  }
  cluster.poll_loads();
  cluster.failure_times.clear();
  cluster.now += request_window / 2;
  ASSERT_TRUE(cluster.run_until_converged());
  const std::size_t move_count = cluster.statistics.move_count;
  // Each change comes at another time within the windows.
  for (int period = 0; period < 20; ++period) {
    const std::uint64_t requests_per_second = period % 2 == 0 ? 0 : 300;
    for (int second = 0; second < 41; ++second) {
      cluster.now += 1s;
      for (const auto& tablet : cluster.list_tablets()) {
        cluster.request_counts[{tablet->table, tablet->range}] += requests_per_second;
      }
      cluster.poll_loads();
      cluster.run_planner();
      cluster.commit_moves(1);
    }
  }
  EXPECT_EQ(cluster.statistics.move_count, move_count);
}

TEST_P(ScaleOutTest, HotTabletsSpreadOverTheNewNodes) {
  cluster.should_check_load_order = false;
  const std::vector<NodeId> new_nodes = cluster.add_nodes(2);
  ASSERT_TRUE(cluster.run_until_converged());
  // Five tablets of one shard that have not moved take 900 requests per second each.
  for (const auto& tablet : cluster.list_tablets()) {
    const auto is_on_shard = [&](const auto& replica) {
      return replica.node == old_nodes[0] && replica.shard == 0;
    };
    if (cluster.request_counts.size() < 5 && std::ranges::any_of(tablet->replicas, is_on_shard) &&
        std::ranges::all_of(tablet->replicas, &topology::ReplicaLocation::is_initial)) {
      cluster.request_counts[{table, tablet->range}] = 0;
    }
  }
  const std::size_t move_count = run_request_windows(cluster, 20);
  EXPECT_EQ(run_request_windows(cluster, 40), move_count);
  std::map<std::pair<NodeId, ShardIndex>, int> hot_counts;
  for (const TabletKey& key : cluster.request_counts | std::views::keys) {
    for (const auto& replica : cluster.topology.find_tablet(table, key.second.get_first_token())->replicas) {
      ++hot_counts[{replica.node, replica.shard}];
    }
  }
  EXPECT_GE(hot_counts.size(), 14);  // Of 16 shards, 12 of them old.
  EXPECT_LE(cluster.compute_max_deviation(), point);
}

TEST_P(ScaleOutTest, NodesThatRegisterLaterCauseNoSecondMoves) {
  const auto levels = cluster.compute_levels();
  cluster.is_node_set_stable = false;
  for (int node_count = 0; node_count < 6; ++node_count) {
    cluster.add_nodes(1);
    const std::size_t move_count = cluster.statistics.move_count;
    do {
      cluster.commit_moves(1);
      cluster.poll_loads();
    } while (!cluster.run_planner().moves.empty());
    EXPECT_GT(cluster.statistics.move_count, move_count);
  }
  EXPECT_THAT(cluster.run_planner().waiting_for, HasSubstr("register"));
  cluster.is_node_set_stable = true;
  ASSERT_TRUE(cluster.run_until_converged());
  EXPECT_EQ(cluster.statistics.repeated_move_count, 0);
  EXPECT_LE(cluster.statistics.moved_bytes, cluster.compute_gained_bytes(levels) * 1.01);
  EXPECT_LE(cluster.compute_max_deviation(), point);
}

TEST_P(ScaleOutTest, DoesNotOverfillADestinationWhoseReportsAreStale) {
  cluster.add_nodes(2);
  cluster.poll_loads();
  while (!cluster.run_planner().moves.empty()) {
    cluster.commit_moves(0.5);
  }
  EXPECT_LE(cluster.compute_max_deviation(), point);
}

TEST_P(ScaleOutTest, AdmitsOnFileSystemBytesIncludingMovesInFlight) {
  const NodeId node = cluster.add_nodes(1)[0];
  cluster.dead_bytes[node] = 80 * gibibyte;
  for (int round = 0; round < 40; ++round) {
    if (round % 4 == 0) {
      cluster.poll_loads();
    }
    cluster.run_planner();
    cluster.commit_moves(0.5);
  }
  EXPECT_THAT(cluster.compute_levels()[node], AllOf(Ge(0.13), Le(0.14)));
  EXPECT_THAT(cluster.run_planner().waiting_for, HasSubstr("disk space on node node6"));
  cluster.dead_bytes.clear();
  ASSERT_TRUE(cluster.run_until_converged());
  EXPECT_LE(cluster.compute_max_deviation(), point);
}

TEST_P(ScaleOutTest, MovesSplittingTabletsAsOftenAsOthers) {
  for (const auto& tablet : cluster.list_tablets()) {
    if (cluster.tablet_bytes[{table, tablet->range}] > 0.9 * 600 * gibibyte / 3 / 512) {
      cluster.update_tablet(*tablet, [](TabletRecord& record) { record.is_splitting = true; });
    }
  }
  cluster.add_nodes(2);
  do {
    cluster.commit_moves(1);
    cluster.poll_loads();
  } while (!cluster.run_planner().moves.empty());
  const auto& statistics = cluster.statistics;
  EXPECT_NEAR(static_cast<double>(statistics.splitting_move_count) / statistics.move_count, 0.5, 0.1);
}

TEST_P(ScaleOutTest, SendsNothingToANodeThatHasMissedWrites) {
  ASSERT_TRUE(cluster.run_until_converged());
  cluster.lagging_nodes = {old_nodes[0]};
  cluster.poll_loads();
  EXPECT_THAT(cluster.compute_next_plan().changes, testing::IsEmpty());
}

TEST_P(ScaleOutTest, SettledClusterIgnoresNoise) {
  cluster.add_nodes(2);
  ASSERT_TRUE(cluster.run_until_converged());
  const auto sizes = cluster.tablet_bytes;
  for (int round = 0; round < 20; ++round) {
    for (auto& [tablet, byte_count] : cluster.tablet_bytes) {
      byte_count = sizes.at(tablet) / 100 * (98 + cluster.get_random()() % 5);
    }
    cluster.poll_loads();
    EXPECT_EQ(cluster.run_planner().waiting_for, "");
  }
}

TEST_P(ScaleOutTest, SpreadsAnEmptyTableOfAFullCluster) {
  const TableId empty_table = cluster.add_table(3, 16, 0);
  cluster.should_check_load_order = false;
  cluster.add_nodes(2);
  expect_efficient_convergence(cluster);
  EXPECT_THAT(cluster.count_replicas(empty_table), Each(Pair(testing::_, 6)));
}

TEST_P(ScaleOutTest, SkipsARestoringTable) {
  cluster.update_table(table, [](topology::TableRecord& record) {
    record.state = topology::TableState::restoring;
    record.schema.options.target_tablet_bytes = mebibyte;
  });
  cluster.add_nodes(2);
  cluster.poll_loads();
  EXPECT_THAT(cluster.run_planner().changes, testing::IsEmpty());
}

TEST_P(ScaleOutTest, PausedBalancerSplitsButDoesNotMove) {
  cluster.set_paused(true);
  cluster.add_nodes(2);
  cluster.poll_loads();
  EXPECT_THAT(cluster.run_planner().waiting_for, HasSubstr("paused"));
  cluster.update_table(table, [](auto& record) { record.schema.options.target_tablet_bytes = mebibyte; });
  EXPECT_EQ(cluster.run_planner().changes.size(), 512);
  EXPECT_EQ(cluster.statistics.move_count, 0);
}

TEST_P(ScaleOutTest, AbortsOnlyTheMovesOfAnUnreachableNode) {
  const std::vector<NodeId> new_nodes = cluster.add_nodes(2);
  cluster.poll_loads();
  const Plan plan = cluster.run_planner();
  cluster.failure_times = {{old_nodes[0], cluster.now}, {new_nodes[0], cluster.now}};
  const auto is_affected = [&](const ActiveMove& move) {
    return move.tablet.replicas[move.tablet.move->slot].node == old_nodes[0] ||
           move.tablet.move->destination.node == new_nodes[0];
  };
  cluster.now += node_exclusion_timeout - 100ms;
  cluster.poll_loads();
  cluster.run_planner();
  EXPECT_EQ(cluster.statistics.abort_count, 0);
  cluster.now += 100ms;
  cluster.run_planner();
  EXPECT_EQ(cluster.statistics.abort_count, std::ranges::count_if(plan.moves, is_affected));
  EXPECT_TRUE(std::ranges::none_of(cluster.run_planner().moves, is_affected));

  cluster.now += node_exclusion_timeout;
  ASSERT_TRUE(cluster.run_until_converged());
  old_nodes[0] = new_nodes[1];
  EXPECT_LE(cluster.compute_max_deviation(old_nodes), point);
}

TEST_P(ScaleOutTest, NoMoveWaitsForTheExclusionOfAnUnreachableNode) {
  const NodeId paused_node = old_nodes.back();
  old_nodes.pop_back();
  cluster.poll_loads();
  cluster.failure_times[paused_node] = cluster.now;
  cluster.now += node_stall_timeout;
  const auto finish_moves = [&] {
    do {
      cluster.commit_moves(1);
      cluster.poll_loads();
    } while (!cluster.run_planner().moves.empty());
    return cluster.statistics.move_count;
  };
  old_nodes.append_range(cluster.add_nodes(2));
  const std::size_t move_count = finish_moves();
  EXPECT_LE(cluster.compute_max_deviation(old_nodes), point);
  cluster.now += node_exclusion_timeout;
  EXPECT_EQ(finish_moves(), move_count);
}

TEST_P(ScaleOutTest, ABriefOutageOfANewNodeCausesNoSecondMoves) {
  const NodeId late_node = cluster.add_nodes(2)[0];
  cluster.failure_times[late_node] = cluster.now;
  const auto levels = cluster.compute_levels();
  do {
    cluster.commit_moves(1);
    cluster.poll_loads();
  } while (!cluster.run_planner().moves.empty());
  cluster.failure_times.clear();
  ASSERT_TRUE(cluster.run_until_converged());
  EXPECT_LE(cluster.statistics.moved_bytes, cluster.compute_gained_bytes(levels) * 1.01);
}

TEST_P(ScaleOutTest, BacksOffWhileMovesKeepAborting) {
  cluster.add_nodes(2);
  cluster.poll_loads();
  std::size_t attempt_count = 0;
  for (const TimePoint end_time = cluster.now + 60s; cluster.now < end_time; cluster.now += 100ms) {
    const Plan plan = cluster.run_planner();
    ASSERT_NE(plan.waiting_for, "");
    attempt_count += plan.moves.empty() ? 0 : 1;
    cluster.abort_moves();
  }
  EXPECT_THAT(attempt_count, AllOf(Ge(8), Le(40)));
  cluster.now += 15s;
  ASSERT_TRUE(cluster.run_until_converged());
  EXPECT_LE(cluster.compute_max_deviation(), point);
}

TEST(MovePlannerTest, SixtyToEightyNodesInThreeRacks) {
  PlannedCluster cluster(1);
  std::array<std::vector<NodeId>, 3> racks;
  const auto add_nodes = [&](std::size_t rack, std::size_t node_count) {
    std::ranges::copy(cluster.add_nodes(node_count, {fmt::format("rack{}", rack), 16, 7000 * gibibyte}),
                      std::back_inserter(racks[rack]));
  };
  for (std::size_t rack = 0; rack < racks.size(); ++rack) {
    add_nodes(rack, 20);
  }
  cluster.add_table(3, 32768, 0.9);
  for (std::size_t rack = 0; rack < racks.size(); ++rack) {
    add_nodes(rack, rack == 0 ? 6 : 7);
  }
  expect_efficient_convergence(cluster);
  for (const auto& rack : racks) {
    EXPECT_LE(cluster.compute_max_deviation(rack), point);
  }
  EXPECT_EQ(cluster.statistics.shard_move_count, 0);
  const auto peers = cluster.count_peers();
  RecordProperty("final", fmt::format("peers {:.1f}, at most {}; peer nodes {:.1f}", peers.mean,
                                      peers.maximum, peers.mean_node_count));
  EXPECT_LE(peers.mean, 6);
  EXPECT_GE(peers.mean_node_count, 20);
}

class SmallTableScaleOutTest : public testing::TestWithParam<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, SmallTableScaleOutTest, testing::Range<std::uint64_t>(1, 7));

// Such a table can have all the requests. Its replicas would fill the gaps that large tablets leave.
TEST_P(SmallTableScaleOutTest, GivesNewNodesOnlyTheirShare) {
  PlannedCluster cluster(GetParam());
  const auto add_nodes = [&](std::size_t count) {
    for (const std::string rack : {"a", "b", "c"}) {
      cluster.add_nodes(count, {rack, 1, 2 * gibibyte});
    }
  };
  add_nodes(6);
  cluster.add_table(3, 512, 0.87, 1.2);
  const TableId small_table = cluster.add_table(3, 128, 0.004);
  cluster.should_check_load_order = false;
  ASSERT_TRUE(cluster.run_until_converged());
  const auto count_most_replicas = [&] {
    return std::ranges::max(cluster.count_replicas(small_table) | std::views::values);
  };
  const std::size_t initial_count = count_most_replicas();
  add_nodes(2);
  for (cluster.poll_loads(); !cluster.run_planner().moves.empty(); cluster.poll_loads()) {
    cluster.commit_moves(0.3);
    ASSERT_LE(count_most_replicas(), initial_count);
  }
  EXPECT_THAT(cluster.count_replicas(small_table), Each(Pair(testing::_, Le(19))));
  EXPECT_LE(cluster.compute_max_deviation(), point);
}

TEST(MovePlannerTest, OneNewNodeAmongManyIsFilledConcurrently) {
  PlannedCluster cluster(1);
  cluster.add_nodes(200);
  cluster.add_table(3, 8192, 0.8);
  ASSERT_TRUE(cluster.run_until_converged());
  cluster.add_nodes(1);
  cluster.poll_loads();
  EXPECT_EQ(cluster.compute_next_plan().moves.size(), get_incoming_node_limits(2).move_count);
  ASSERT_TRUE(cluster.run_until_converged());
  EXPECT_LE(cluster.compute_max_deviation(), 1.5 * point);
}

TEST(MovePlannerTest, ALargeNodeHoldsAtMostOneReplicaOfEachTablet) {
  PlannedCluster cluster(1);
  const std::vector<NodeId> small_nodes = cluster.add_nodes(4);
  const TableId table = cluster.add_table(3, 512, 0.9);
  const NodeId large_node = cluster.add_nodes(1, {.capacity_bytes = 1000 * gibibyte})[0];
  ASSERT_TRUE(cluster.run_until_converged());
  EXPECT_GE(cluster.count_replicas(table)[large_node], 500);
  EXPECT_LE(cluster.compute_max_deviation(small_nodes), point);
}

TEST(MovePlannerTest, RelievesEveryNodeWithFewLargeTablets) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    PlannedCluster cluster(seed);
    cluster.should_check_load_order = false;
    cluster.add_nodes(3, {.shard_count = 1});
    cluster.add_table(1, 32, 0.88, 1.05);
    cluster.add_nodes(1, {.shard_count = 1});
    expect_efficient_convergence(cluster);
    EXPECT_LE(cluster.compute_max_deviation(), 2.5 * point);
  }
}

TEST(MovePlannerTest, NewRacksReceiveOneReplicaOfEachTablet) {
  PlannedCluster cluster(1);
  cluster.add_nodes(3);
  cluster.add_table(3, 256, 0.9);
  cluster.add_nodes(3, {.rack = "second"});
  cluster.add_nodes(3, {.rack = "third"});
  expect_efficient_convergence(cluster);
  EXPECT_LE(cluster.compute_max_deviation(), point);
}

TEST(MovePlannerTest, BalancesTheShardsOfANode) {
  PlannedCluster cluster(1);
  cluster.add_nodes(1, {.shard_count = 4});
  cluster.add_table(1, 512, 0.8);
  for (const auto& tablet : cluster.list_tablets()) {
    cluster.update_tablet(*tablet, [](TabletRecord& record) { record.replicas[0].shard /= 3; });
  }
  cluster.stream_limit_fraction = 0.5;  // Hard links need no space.
  expect_efficient_convergence(cluster);
  const auto [min_bytes, max_bytes] = std::ranges::minmax(cluster.compute_shard_bytes() | std::views::values);
  EXPECT_LE(max_bytes - min_bytes, 4 * point * 25 * gibibyte);
  EXPECT_LE(cluster.statistics.move_count, 270);
}

// R39. The reported size of a replica that is being rebuilt changes from one report to the next.
TEST(MovePlannerTest, ARebuildCausesNoMovesBetweenShards) {
  PlannedCluster cluster(1);
  cluster.add_nodes(3);
  cluster.add_table(3, 256, 0.5);
  const TableId table = cluster.add_table(3, 1, 0);
  ASSERT_TRUE(cluster.run_until_converged());
  const NodeId node = cluster.topology.find_tablet(table, 0)->replicas[0].node;
  cluster.update_tablet(*cluster.topology.find_tablet(table, 0), [](TabletRecord& record) {
    record.replicas[0].role = topology::ReplicaRole::rebuilding;
  });
  std::map<std::pair<TabletRange, NodeId>, int> move_counts;
  for (int round = 0; round < 100; ++round) {
    cluster.tablet_bytes[{table, {}}] = round % 4 < 2 ? 10 * gibibyte : 0;
    cluster.poll_loads();
    for (const auto& [tablet, byte_count] : cluster.run_planner().moves) {
      ASSERT_NE(tablet.move->destination.node, node);
      // The voters' sizes change too, but no replica follows them back and forth.
      ASSERT_EQ(++(move_counts[{tablet.range, tablet.move->destination.node}]), 1);
    }
    cluster.commit_moves(1);
    cluster.now += 100ms;
  }
}

TEST(MovePlannerTest, SpreadsEachNearlyEmptyTableByCount) {
  PlannedCluster cluster(1);
  cluster.should_check_load_order = false;
  cluster.add_nodes(6);
  const std::array tables{cluster.add_table(3, 16, 1e-5, 100), cluster.add_table(3, 16, 0),
                          cluster.add_table(3, 16, 1e-6)};
  cluster.poll_loads();
  EXPECT_EQ(cluster.run_planner().waiting_for, "");
  cluster.add_nodes(2);
  ASSERT_TRUE(cluster.run_until_converged());
  EXPECT_EQ(cluster.statistics.move_count, 36);
  for (const TableId table : tables) {
    EXPECT_THAT(cluster.count_replicas(table), Each(Pair(testing::_, AllOf(Ge(5), Le(7)))));
  }
}

TEST(MovePlannerTest, TablesOfOneTabletDoNotDisplaceOtherSmallTables) {
  PlannedCluster cluster(1);
  cluster.should_check_load_order = false;
  cluster.add_nodes(6);
  const TableId table = cluster.add_table(3, 1024, 0);
  cluster.add_table(3, 1, 0);
  ASSERT_TRUE(cluster.run_until_converged());
  EXPECT_THAT(cluster.count_replicas(table), Each(Pair(testing::_, AllOf(Ge(486), Le(538)))));
}

TEST(MovePlannerTest, SpreadsTablesOfOneTablet) {
  PlannedCluster cluster(1);
  cluster.add_nodes(3);
  for (int table_count = 0; table_count < 8; ++table_count) {
    cluster.add_table(3, 1, 0);
  }
  cluster.add_nodes(1);
  ASSERT_TRUE(cluster.run_until_converged());
  EXPECT_EQ(cluster.statistics.move_count, 6);
}

// Random node counts, disks, shards, racks, replication factors and tablet sizes.
class RandomClusterTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  std::uint64_t draw_between(std::uint64_t min, std::uint64_t max) {
    return min + (cluster.get_random()() % (max - min + 1));
  }

  void add_nodes(std::size_t node_count) {
    for (; node_count > 0; --node_count) {
      const std::size_t rack = cluster.topology.get_nodes().size() % racks.size();
      const auto shard_count = static_cast<ShardIndex>(draw_between(2, 4));
      racks[rack].push_back(cluster.add_nodes(
          1, {std::to_string(rack), shard_count, shard_count * draw_between(45, 55) * gibibyte})[0]);
    }
  }

  PlannedCluster cluster{GetParam()};
  std::vector<std::vector<NodeId>> racks = std::vector<std::vector<NodeId>>(draw_between(1, 4));
};
INSTANTIATE_TEST_SUITE_P(Seeds, RandomClusterTest, testing::Range<std::uint64_t>(1, 25));

TEST_P(RandomClusterTest, ScaleOutBalancesEveryRack) {
  add_nodes(draw_between(16, 20));
  const auto replication_factor = static_cast<std::uint32_t>(draw_between(1, 5));
  for (int table_count = 0; table_count < 2; ++table_count) {
    cluster.add_table(replication_factor, 4096 / replication_factor, 0.35,
                      static_cast<double>(draw_between(2, 20)));
  }
  add_nodes(draw_between(1, 8));
  expect_efficient_convergence(cluster, 0.02);
  for (const auto& rack : racks) {
    EXPECT_LE(cluster.compute_max_deviation(rack), 1.2 * point);
  }
  if (racks.size() == 1 || replication_factor == 1) {
    EXPECT_LE(cluster.compute_max_deviation(), 1.2 * point);
  }
}

// Few large tablets of mixed tables: balance may be out of reach, but the three passes must not undo each
// other.
TEST_P(RandomClusterTest, TerminatesWithAnyTables) {
  cluster.should_check_load_order = false;
  add_nodes(draw_between(5, 9));
  for (std::uint64_t table_count = draw_between(1, 12); table_count > 0; --table_count) {
    cluster.add_table(draw_between(1, 5), draw_between(1, 128),
                      0.0001 * static_cast<double>(draw_between(0, 26) * draw_between(0, 26)), 50);
  }
  add_nodes(draw_between(0, 4));
  ASSERT_TRUE(cluster.run_until_converged());
  EXPECT_LE(cluster.statistics.repeated_bytes, 0.05 * cluster.statistics.moved_bytes);
  cluster.poll_loads();
  EXPECT_EQ(cluster.run_planner().waiting_for, "");
}

}  // namespace
}  // namespace tabletdb::balancer
