#include "topology/placement.h"

#include <ranges>
#include <set>

#include "simulation/simulation.h"
#include "tests/runtime/result_matchers.h"

namespace tabletdb::topology {
namespace {

using test::FailsWith;
using testing::Each;
using testing::Pair;
using testing::SizeIs;
constexpr ErrorCode invalid_argument = ErrorCode::invalid_argument;

class PlacementTest : public testing::Test {
 protected:
  NodeId add_node(std::string rack = "rack", std::uint64_t capacity_bytes = gibibyte,
                  ShardIndex shard_count = 2) {
    const NodeId id = NodeId::generate(random);
    topology.apply({.nodes = {{.version = 1,
                               .id = id,
                               .rack = std::move(rack),
                               .shard_count = shard_count,
                               .capacity_bytes = capacity_bytes}}});
    return id;
  }

  Result<std::vector<TabletPointer>> add_table(std::uint32_t replication_factor, std::uint32_t tablet_count,
                                               std::vector<TabletRange> ranges = {}) {
    const TableSchema schema{.id = TableId::generate(random),
                             .options = {.initial_tablet_count = tablet_count}};
    simulation::Simulation simulation(1);
    ASSIGN_OR_RETURN(auto tablets, simulation.run(simulation.get_executor(), [&] {
      return place_tablets(topology, schema, replication_factor, std::move(ranges), random);
    }));
    topology.apply(
        {.tables = {std::make_shared<TableRecord>(1, TableState::serving, schema)}, .tablets = tablets});
    for (const TabletPointer& tablet : tablets) {
      for (const ReplicaLocation& replica : tablet->replicas) {
        ++shard_counts[{replica.node, replica.shard}];
        for (const ReplicaLocation& peer : tablet->replicas) {
          if (peer.node != replica.node) {
            peers[{replica.node, replica.shard}].emplace(peer.node, peer.shard);
            peer_nodes[replica.node].insert(peer.node);
          }
        }
      }
    }
    return tablets;
  }

  void add_racks(const std::vector<int>& node_counts, ShardIndex shard_count) {
    for (const auto [rack, node_count] : std::views::enumerate(node_counts)) {
      for (int index = 0; index < node_count; ++index) {
        add_node(std::to_string(rack), gibibyte, shard_count);
      }
    }
  }

  [[nodiscard]] double compute_mean_peer_count() const {
    return static_cast<double>(std::ranges::distance(peers | std::views::values | std::views::join)) /
           peers.size();
  }

  using ShardKey = std::pair<NodeId, ShardIndex>;

  Random random{1};
  Topology topology;
  std::map<ShardKey, std::size_t> shard_counts;
  std::map<ShardKey, std::set<ShardKey>> peers;
  std::map<NodeId, std::set<NodeId>> peer_nodes;
};

TEST_F(PlacementTest, SpreadsReplicasOverRacksAsFarAsTheyHaveNodes) {
  for (const char* rack : {"a", "a", "a", "b", "b", "b", "c"}) {
    add_node(rack);
  }
  const std::vector<std::multiset<std::size_t>> expected_counts{{1}, {1, 1}, {1, 1, 1}, {2, 1, 1}, {2, 2, 1}};
  for (std::uint32_t replication_factor = 1; replication_factor <= 5; ++replication_factor) {
    for (const TabletPointer& tablet : add_table(replication_factor, 32).value()) {
      std::map<std::string, std::set<NodeId>> racks;
      for (const ReplicaLocation& replica : tablet->replicas) {
        racks[topology.find_node(replica.node)->rack].insert(replica.node);
      }
      EXPECT_EQ(racks | std::views::values | std::views::transform(std::ranges::size) |
                    std::ranges::to<std::multiset>(),
                expected_counts[replication_factor - 1]);
    }
  }
}

TEST_F(PlacementTest, FollowsCapacityAndEvensOutShards) {
  const NodeId large_node = add_node("rack", 2 * gibibyte);
  for (int index = 0; index < 6; ++index) {
    add_node();
  }
  ASSERT_EQ(add_table(3, 200)->size(), 256);
  for (const auto& [shard, count] : shard_counts) {
    EXPECT_NEAR(count, shard.first == large_node ? 96 : 48, 1);
  }
}

TEST_F(PlacementTest, SmallTablesFillTheGapsOfEarlierOnes) {
  for (int index = 0; index < 6; ++index) {
    add_node();
  }
  ASSERT_EQ(add_table(3, 0)->size(), 16);
  for (int index = 0; index < 8; ++index) {
    ASSERT_TRUE(add_table(3, 1));
  }
  EXPECT_THAT(shard_counts, Each(Pair(testing::_, 6)));
}

TEST_F(PlacementTest, AllTablesShareOneGroupForEachShardOfEqualRacks) {
  add_racks({8, 8, 8}, 1);
  for (const std::uint32_t tablet_count : {4, 1024, 1, 0, 2}) {
    ASSERT_TRUE(add_table(3, tablet_count));
  }
  EXPECT_THAT(peers, Each(Pair(testing::_, SizeIs(2))));
}

TEST_F(PlacementTest, ShardsOfANodeHaveDifferentPeerNodes) {
  add_racks({20, 20, 20}, 16);
  for (const std::uint32_t tablet_count : {64, 32768, 0}) {
    ASSERT_TRUE(add_table(3, tablet_count));
  }
  EXPECT_THAT(peers, Each(Pair(testing::_, SizeIs(2))));
  EXPECT_THAT(peer_nodes, Each(Pair(testing::_, SizeIs(testing::Ge(24)))));
}

struct GroupCase {
  std::vector<int> node_counts;
  std::uint32_t replication_factor = 0;
};

class UnevenPlacementTest : public PlacementTest, public testing::WithParamInterface<GroupCase> {};
INSTANTIATE_TEST_SUITE_P(Racks, UnevenPlacementTest,
                         testing::Values(GroupCase{{26, 27, 27}, 3}, GroupCase{{10, 17, 23}, 3},
                                         GroupCase{{50}, 3}, GroupCase{{20, 20, 20}, 2},
                                         GroupCase{{20, 20, 20}, 5}, GroupCase{{15, 15, 15, 15}, 3},
                                         GroupCase{std::vector(20, 3), 3}));

TEST_P(UnevenPlacementTest, ShardsHaveFewPeersAndEqualShares) {
  add_racks(GetParam().node_counts, 4);
  for (const std::uint32_t tablet_count : {8192, 0}) {
    ASSERT_TRUE(add_table(GetParam().replication_factor, tablet_count));
  }
  EXPECT_LE(compute_mean_peer_count(), 5 * (GetParam().replication_factor - 1));
  std::map<std::string, std::set<double>> counts_by_rack;
  for (const auto& [shard, count] : shard_counts) {
    counts_by_rack[topology.find_node(shard.first)->rack].insert(count);
  }
  for (const std::set<double>& counts : counts_by_rack | std::views::values) {
    EXPECT_LE(*counts.rbegin() - *counts.begin(), 2 + (0.03 * *counts.rbegin()));
  }
}

TEST_F(PlacementTest, RejectsImpossibleTables) {
  add_node();
  EXPECT_THAT(add_table(3, 0),
              FailsWith(invalid_argument, "replication factor 3, but the number of nodes is 1"));
  EXPECT_THAT(add_table(1, 65537), FailsWith(invalid_argument, "65537, but the limit is 65536"));
  EXPECT_THAT(add_table(1, 0, {{1, 0}}), FailsWith(invalid_argument, "do not cover"));
  EXPECT_THAT(add_table(1, 0, {{1, 0}, {2, 3}}), FailsWith(invalid_argument, "gap"));
  EXPECT_THAT(add_table(1, 0, {{}, {}}), FailsWith(invalid_argument, "overlap"));
  EXPECT_THAT(add_table(1, 0, {{70, 0}}), FailsWith(invalid_argument, "out of bounds"));
  EXPECT_EQ(add_table(1, 0, {{2, 3}, {1, 0}, {2, 2}})->front()->range, TabletRange(1, 0));
}

// R15.
TEST_F(PlacementTest, ManualMovesObeyTheSameRule) {
  const NodeId source = add_node("a");
  const NodeId peer = add_node("b");
  const TabletRecord tablet = *add_table(2, 1)->front();
  const std::size_t slot = tablet.replicas[0].node == source ? 0 : 1;
  const ShardIndex source_shard = tablet.replicas[slot].shard;
  const auto move_to = [&](NodeId node, ShardIndex shard) {
    return add_move(topology, tablet, slot, node, shard, random);
  };
  EXPECT_TRUE(move_to(add_node("a"), 0));
  EXPECT_TRUE(move_to(add_node("c"), 0));
  EXPECT_THAT(move_to(add_node("b"), 0), FailsWith(invalid_argument, "in rack b"));
  EXPECT_THAT(move_to(peer, 0), FailsWith(invalid_argument, "already has a replica"));
  EXPECT_THAT(move_to(source, source_shard), FailsWith(invalid_argument, "already on shard"));
  EXPECT_THAT(move_to(source, 2), FailsWith(invalid_argument, "has 2 shards"));
  EXPECT_THAT(move_to({}, 0), FailsWith(invalid_argument, "unknown"));
  EXPECT_THAT(add_move(topology, tablet, 2, source, 0, random), FailsWith(invalid_argument, "slot is 2"));
  const TabletRecord moving = move_to(source, 1 - source_shard).value();
  EXPECT_FALSE(moving.move->destination.is_initial);
  EXPECT_THAT(add_move(topology, moving, slot, source, 0, random), FailsWith(ErrorCode::conflict));
}

}  // namespace
}  // namespace tabletdb::topology
