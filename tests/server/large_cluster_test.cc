// The costs of a node that would otherwise grow with the size of the cluster.
#include <ranges>

#include <gtest/gtest.h>

#include "tests/support/simulated_cluster.h"

namespace tabletdb::test {
namespace {

constexpr std::size_t relay_count = server::WatchRelay::relay_count;
constexpr std::size_t follower_count = 3;

class WatchRelayTest : public testing::Test {
 protected:
  WatchRelayTest() {
    std::ranges::sort(nodes, {}, [this](std::size_t index) { return cluster.get_node_id(index); });
    cluster.get_simulation().run_for(12s);
  }

  // In the next two seconds.
  std::size_t count_following_nodes() {
    const auto count_batches = [this](std::size_t index) {
      return cluster.get_shard(index).runtime.sync_points.get_hit_count("server.changes_relayed");
    };
    std::map<std::size_t, std::size_t> initial_counts;
    for (const std::size_t index : nodes) {
      initial_counts[index] = count_batches(index);
    }
    cluster.get_simulation().run_for(2s);
    return std::ranges::count_if(
        nodes, [&](std::size_t index) { return count_batches(index) > initial_counts[index]; });
  }

  // Only the watch spreads these records.
  void expect_changes_to_reach_followers(Duration timeout) {
    server::Shard& writer = cluster.get_shard(nodes[relay_count - 1]);
    for (int index = 0; index < 20; ++index) {
      const topology::KeyspaceRecord keyspace{.name = fmt::format("keyspace{}", index),
                                              .replication_factor = 1};
      require(cluster.run_on_shard(
          writer, [&](server::Shard& shard) { return shard.catalog->create_keyspace(keyspace, {}); }));
    }
    cluster.get_simulation().run_for(timeout);
    for (const std::size_t index : nodes | std::views::drop(relay_count)) {
      EXPECT_EQ(cluster.get_shard(index).view.get_snapshot()->list_keyspace_records(),
                writer.view.get_snapshot()->list_keyspace_records());
    }
  }

  SimulatedCluster cluster{{.node_count = relay_count + follower_count, .shard_count = 1}};
  // Node indexes in the order of their ids.
  std::vector<std::size_t> nodes =
      std::views::iota(0UZ, cluster.get_node_count()) | std::ranges::to<std::vector>();
};

TEST_F(WatchRelayTest, OnlyTheRelaysWatchEtcd) {
  expect_changes_to_reach_followers(200ms);
  EXPECT_EQ(count_following_nodes(), follower_count);
}

TEST_F(WatchRelayTest, FollowersOfFailedRelaysMissNothingAndReturn) {
  cluster.crash_node(nodes[0]);
  cluster.set_metadata_reachable(nodes[1], false);
  expect_changes_to_reach_followers(1500ms);
  cluster.restart_node(nodes[0]);
  cluster.set_metadata_reachable(nodes[1], true);
  cluster.get_simulation().run_for(22s);
  EXPECT_EQ(count_following_nodes(), follower_count);
}

TEST_F(WatchRelayTest, PausedFollowerGetsTheChangesThatItsRelayHasDropped) {
  simulation::SimulatedProcess& follower = cluster.get_process(nodes.back());
  follower.set_paused(true);
  cluster.get_simulation().run_for(500ms);
  Executor& executor = cluster.get_simulation().get_executor();
  executor.add_timer(executor.get_deadline(8s), [&] { follower.set_paused(false); });
  expect_changes_to_reach_followers(9s);
}

TEST_F(WatchRelayTest, FollowersMissNothingAfterEtcdReusesRevisions) {
  const auto snapshot = cluster.get_metadata_server().create_snapshot();
  cluster.get_simulation().run_for(3s);
  cluster.get_metadata_server().restore_snapshot(snapshot);
  cluster.get_simulation().run_for(1s);
  expect_changes_to_reach_followers(1500ms);
}

TEST(LargeClusterTest, BootListsTheRecordsOnce) {
  SimulatedCluster cluster;
  cluster.create_table("trips", 3, 8);
  ASSERT_TRUE(cluster.run_until_converged());
  cluster.restart_node(1);
  EXPECT_EQ(cluster.get_shard(1).runtime.sync_points.get_hit_count("topology.all_records_listed"), 1);
}

TEST(LargeClusterTest, DiskBudgetCountsTheSavedRecords) {
  SimulatedCluster cluster;
  cluster.create_table("trips", 1, 512);
  ASSERT_TRUE(cluster.run_until_converged());
  cluster.get_simulation().run_for(2s);
  // The identity takes one block.
  EXPECT_NEAR(cluster.get_shard(0).storage->get_budget().get_used_bytes(),
              cluster.get_disk(0).get_used_bytes(), storage::block_bytes);
}

}  // namespace
}  // namespace tabletdb::test
