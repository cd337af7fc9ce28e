#include "topology/placement.h"

#include <ranges>
#include <set>

#include "tests/runtime/result_matchers.h"

namespace tabletdb::topology {
namespace {

using test::FailsWith;
using testing::Each;
using testing::Pair;
constexpr ErrorCode invalid_argument = ErrorCode::invalid_argument;

class PlacementTest : public testing::Test {
 protected:
  NodeId add_node(std::string rack = "rack", std::uint64_t capacity_bytes = gibibyte) {
    const NodeId id = NodeId::generate(random);
    topology.apply({.nodes = {{.version = 1,
                               .id = id,
                               .rack = std::move(rack),
                               .shard_count = 2,
                               .capacity_bytes = capacity_bytes}}});
    return id;
  }

  Result<std::vector<TabletPointer>> add_table(std::uint32_t replication_factor, std::uint32_t tablet_count,
                                               std::vector<TabletRange> ranges = {}) {
    const TableSchema schema{.id = TableId::generate(random),
                             .options = {.initial_tablet_count = tablet_count}};
    ASSIGN_OR_RETURN(auto tablets,
                     place_tablets(topology, schema, replication_factor, std::move(ranges), random));
    topology.apply(
        {.tables = {std::make_shared<TableRecord>(1, TableState::serving, schema)}, .tablets = tablets});
    for (const TabletPointer& tablet : tablets) {
      for (const ReplicaLocation& replica : tablet->replicas) {
        ++shard_counts[{replica.node, replica.shard}];
      }
    }
    return tablets;
  }

  Random random{1};
  Topology topology;
  std::map<std::pair<NodeId, ShardIndex>, std::size_t> shard_counts;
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
