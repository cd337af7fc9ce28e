// Faults while the replication factor falls, with whole simulated nodes.
#include <gmock/gmock.h>

#include "tests/support/simulated_cluster.h"

namespace tabletdb::balancer {
namespace {

// Every node has a replica of every tablet.
class ShrinkingCluster : public test::SimulatedCluster {
 public:
  ShrinkingCluster(std::uint32_t node_count, std::uint32_t tablet_count, Consistency floor)
      : SimulatedCluster({.node_count = node_count, .shard_count = 1, .is_balancer_paused = false}),
        schema(create_table("trips", node_count, tablet_count, {.consistency_floor = floor})) {}

  void lower_factor(std::uint32_t replication_factor) {
    const auto update = [=](topology::KeyspaceRecord& keyspace) -> Result<> {
      keyspace.replication_factor = replication_factor;
      return {};
    };
    test::require(run(
        [&](server::Shard& shard) { return shard.catalog->update_keyspace(schema.keyspace, update, {}); }));
  }

  topology::TabletRecord wait_for_shrinking_tablet(bool is_repaired) {
    topology::TabletPointer tablet;
    for (std::size_t node = 0; node < get_node_count(); ++node) {
      EXPECT_TRUE(get_simulation().run_until([&] {
        tablet = get_shard(node).view.get_snapshot()->find_tablet(schema.id, 0);
        return tablet->is_shrinking && tablet->is_repair_required() != is_repaired;
      }));
    }
    return *tablet;
  }

  void remove_node(std::size_t node_index, bool is_data_loss_accepted) {
    const auto update = [=](topology::NodeRecord& node) -> Result<> {
      node.state = topology::NodeState::removed;
      node.is_data_loss_accepted = is_data_loss_accepted;
      return {};
    };
    test::require(run([&](server::Shard& shard) {
      return shard.catalog->update_node(get_node_id(node_index), update, {});
    }));
  }

  // At ONE. Adds the row to acknowledged_rows if it returns true.
  bool try_write_row(std::size_t node_index, std::int64_t key) {
    const Partition partition = test::make_row_write(schema, key, 0, "value", 1);
    const auto result = run_on_shard(get_shard(node_index), [&](server::Shard& shard) {
      return shard.coordinator->write(schema, partition, Consistency::one,
                                      shard.runtime.executor.get_deadline(200ms));
    });
    if (result) {
      acknowledged_rows[{key, 0}] = "value";
    }
    return result.has_value();
  }

  void expect_all_rows(std::size_t replica_count) {
    get_simulation().run_for(60s);
    ASSERT_TRUE(run_until_converged());
    for (const topology::TabletRecord& tablet : list_tablets(schema.id)) {
      ASSERT_EQ(tablet.replicas.size(), replica_count);
      EXPECT_FALSE(tablet.is_repair_required() || tablet.is_data_loss_accepted);
    }
    EXPECT_EQ(read_all_rows(schema), acknowledged_rows);
  }

  TableSchema schema;
  test::RowMap acknowledged_rows;
};

TEST(LoweredFactor, DropsNoReplicaWithTheOnlyCopyOfAWrite) {
  ShrinkingCluster cluster(2, 1, Consistency::one);
  ASSERT_TRUE(cluster.try_write_row(0, 0));
  cluster.lower_factor(1);
  // The leader must not drop the slot before both nodes have seen the repair.
  cluster.wait_for_shrinking_tablet(false);
  for (const std::size_t node : {0, 1}) {
    cluster.get_shard(node).runtime.sync_points.hold("balancer.before_commit");
  }
  const topology::TabletRecord repaired = cluster.wait_for_shrinking_tablet(true);
  const auto set_partitioned = [&](bool is_partitioned) {
    cluster.get_metadata_server().set_available(!is_partitioned);
    cluster.get_simulation().set_link_blocked(cluster.get_host(0), cluster.get_host(1), is_partitioned);
    cluster.get_simulation().set_link_blocked(cluster.get_host(1), cluster.get_host(0), is_partitioned);
  };
  set_partitioned(true);
  cluster.try_write_row(0, 1);
  cluster.try_write_row(1, 2);

  // The leader's decision from before the partition.
  cluster.get_metadata_server().set_available(true);
  topology::TabletRecord shrunk = repaired;
  shrunk.replicas.pop_back();
  shrunk.is_shrinking = false;
  test::require(cluster.run(
      [&](server::Shard& shard) { return shard.catalog->change_tablets({{repaired, {shrunk}}}, {}); }));
  for (const std::size_t node : {0, 1}) {
    cluster.get_shard(node).runtime.sync_points.release_all();
  }
  cluster.get_simulation().run_for(30s);
  cluster.crash_node(0);  // Discards the writes in flight.
  cluster.crash_node(1);
  set_partitioned(false);
  cluster.begin_restart_node(0);
  cluster.restart_node(1);
  cluster.get_simulation().run_for(30s);
  EXPECT_THAT(cluster.read_all_rows(cluster.schema), testing::IsSupersetOf(cluster.acknowledged_rows));
}

TEST(LoweredFactor, OneReplicaServesAtFloorOneWhileTheOtherIsDown) {
  ShrinkingCluster cluster(2, 1, Consistency::one);
  cluster.lower_factor(1);
  cluster.wait_for_shrinking_tablet(false);
  cluster.crash_node(1);
  cluster.get_simulation().run_for(15s);
  EXPECT_TRUE(cluster.try_write_row(0, 1));
  cluster.restart_node(1);
  cluster.expect_all_rows(1);
}

TEST(LoweredFactor, EndsIfANodeDiesBeforeTheRepair) {
  for (const std::uint32_t node_count : {2, 3, 4, 5}) {
    SCOPED_TRACE(node_count);
    ShrinkingCluster cluster(node_count, 8, Consistency::quorum);
    for (std::int64_t key = 0; key < 32; ++key) {
      ASSERT_TRUE(cluster.try_write_row(0, key));
    }
    cluster.lower_factor(node_count - 1);
    cluster.wait_for_shrinking_tablet(false);
    cluster.crash_node(1);
    cluster.remove_node(1, node_count == 2);
    cluster.expect_all_rows(node_count - 1);
  }
}

TEST(LoweredFactor, SpreadsTheOnlyRemainingCopyBeforeTwoDeadNodesLeave) {
  ShrinkingCluster cluster(5, 16, Consistency::quorum);
  cluster.crash_node(1);
  cluster.crash_node(2);
  for (std::int64_t key = 0; key < 64; ++key) {
    ASSERT_TRUE(cluster.try_write_row(0, key));
  }
  cluster.crash_node(3);
  cluster.crash_node(4);
  cluster.lower_factor(3);
  cluster.remove_node(3, false);
  cluster.remove_node(4, false);
  cluster.get_simulation().run_for(60s);
  for (const topology::TabletRecord& tablet : cluster.list_tablets(cluster.schema.id)) {
    EXPECT_EQ(tablet.get_majority_count(), 3);  // Every quorum includes node 0.
  }
  cluster.restart_node(1);
  cluster.restart_node(2);
  ASSERT_NO_FATAL_FAILURE(cluster.expect_all_rows(3));
  cluster.crash_node(0);
  EXPECT_EQ(cluster.read_all_rows(cluster.schema), cluster.acknowledged_rows);
}

TEST(LoweredFactor, BatchLogFollowsWithTwoDeadNodes) {
  ShrinkingCluster cluster(5, 4, Consistency::quorum);
  std::vector<coordinator::Mutation> batch;
  for (const std::int64_t key : {1, 2}) {
    batch.push_back({&cluster.schema, test::make_row_write(cluster.schema, key, 0, "value", 1)});
    cluster.acknowledged_rows[{key, 0}] = "value";
  }
  ASSERT_TRUE(cluster.run([&](server::Shard& shard) {
    return shard.coordinator->get_batch_coordinator().write_logged(*shard.catalog, batch, Consistency::quorum,
                                                                   shard.runtime.executor.get_deadline(5s));
  }));
  cluster.get_simulation().run_for(5s);
  cluster.crash_node(3);
  cluster.crash_node(4);
  cluster.lower_factor(3);
  cluster.remove_node(3, false);
  cluster.remove_node(4, false);
  cluster.expect_all_rows(3);
  const TableId log = cluster.get_shard(0).view.get_snapshot()->find_batch_log()->schema.id;
  EXPECT_THAT(cluster.list_tablets(log),
              testing::Each(testing::Field(&topology::TabletRecord::replicas, testing::SizeIs(3))));
}

}  // namespace
}  // namespace tabletdb::balancer
