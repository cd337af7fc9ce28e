// The start of nodes in a cluster that is large enough to limit its listings of etcd.
#include "tests/server/recovery_fixture.h"
#include "tests/support/etcd_cost_model.h"

namespace tabletdb::test {
namespace {

class PeerListingTest : public RecoveryFixture {
 protected:
  static constexpr std::size_t node_count = server::max_unlimited_listing_node_count + 4;

  PeerListingTest() {
    cluster_.emplace(
        ClusterOptions{.seed = GetParam(),
                       .node_count = node_count,
                       .wrap_metadata_store = std::bind_front(&EtcdCostModel::wrap_store, &etcd_)});
    table_ = cluster_->create_table("rows", 3, 8);
    write_new_rows();
    run_for(2s);
  }
  ~PeerListingTest() override { cluster_.reset(); }

  // As nodes do that then lose power.
  void take_all_leases() {
    topology::Transaction transaction;
    for (std::size_t index = 0; index < server::listing_lease_count; ++index) {
      transaction.changes.push_back({topology::format_key(topology::listing_lease_prefix, index), "taken"});
    }
    require(
        cluster_->run([&](server::Shard& shard) { return shard.metadata_store->commit(transaction, {}); }));
  }

  std::size_t count_hits(const std::string& sync_point) { return cluster_->get_hit_counts()[sync_point]; }

  template <typename Request>
  Request::Response call_node(std::size_t node_index) {
    return require(cluster_->run_on_shard(cluster_->get_shard(node_index), [](server::Shard& shard) {
      return shard.rpc->call(shard.rpc->get_local_address(), Request{}, {.timeout = 60s});
    }));
  }

  std::size_t count_frozen_nodes() {
    return std::ranges::count_if(std::views::iota(0UZ, node_count), [this](std::size_t index) {
      return cluster_->is_serving(index) &&
             !call_node<messages::MetadataStatusRequest>(index).freeze_reason.empty();
    });
  }

  void expect_freeze_after_power_loss(const topology::SimulatedMetadataServer::Snapshot& snapshot) {
    crash_all_nodes();
    cluster_->get_metadata_server().restore_snapshot(snapshot);
    restart_all_nodes();
    EXPECT_EQ(count_frozen_nodes(), node_count);
    EXPECT_TRUE(call_node<messages::RebuildMetadataRequest>(0).was_frozen);
    run_for(5s);
    EXPECT_EQ(count_frozen_nodes(), 0);
    expect_rows_on_every_node();
  }

  EtcdCostModel etcd_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, PeerListingTest, testing::Values(1));

TEST_P(PeerListingTest, FewNodesListEtcdAfterAPowerLoss) {
  const std::size_t initial_count = count_hits("topology.all_records_listed");
  crash_all_nodes();
  etcd_.set_costs({.listed_record = 1ms, .tablet_weight = 2000});
  restart_all_nodes();
  // The second holders of the leases take them before the first ones serve.
  EXPECT_LE(count_hits("topology.all_records_listed") - initial_count, 2 * server::listing_lease_count);
  for (std::size_t index = 0; index < node_count; ++index) {
    EXPECT_TRUE(cluster_->is_serving(index)) << index;
  }
  EXPECT_EQ(count_frozen_nodes(), 0);
  expect_rows_on_every_node();
}

TEST_P(PeerListingTest, LeasesOfStoppedNodesExpire) {
  take_all_leases();
  restart_all_nodes();
  write_new_rows();
  expect_rows_on_every_node();
}

TEST_P(PeerListingTest, NewNodeCopiesTheTabletsOfATableThatIsBeingCreated) {
  server::Shard& creator = cluster_->get_shard(0);
  creator.runtime.sync_points.hold("topology.tablets_written");
  TableSchema schema = make_test_schema(table_.keyspace, "later");
  schema.options.initial_tablet_count = 2048;  // More than one page.
  TaskGroup creation(creator.runtime.executor);
  creation.spawn([&]() -> Task<> {
    schema.id =
        require(co_await creator.catalog->create_table(schema, topology::TableState::serving, {}, {}));
  });
  run_for(1s);
  take_all_leases();
  server::Shard& added = cluster_->get_shard(cluster_->add_node());
  EXPECT_EQ(added.runtime.sync_points.get_hit_count("topology.all_records_listed"), 0);
  creator.runtime.sync_points.release("topology.tablets_written");
  cluster_->run_on_shard(creator, [&](server::Shard&) { return creation.join(); });
  run_for(100ms);
  EXPECT_EQ(added.view.get_snapshot()->list_tablets(schema.id).size(), 2048);
}

TEST_P(PeerListingTest, NodeThatCopiesTheRecordsDetectsItsRolledBackDisk) {
  const NodeId old_id = cluster_->get_node_id(2);
  const auto image = cluster_->get_disk(2).create_image();
  cluster_->restart_node(2);
  cluster_->replace_disk(2, image);
  take_all_leases();
  cluster_->restart_node(2);
  EXPECT_EQ(cluster_->get_shard(2).runtime.sync_points.get_hit_count("server.listing.copied"), 1);
  EXPECT_EQ(count_hits("server.boot.rollback"), 1);
  EXPECT_NE(cluster_->get_node_id(2), old_id);
}

TEST_P(PeerListingTest, CopyFromBeforeARestoreOfEtcdIsRefused) {
  auto snapshot = cluster_->get_metadata_server().create_snapshot();
  cluster_->create_table("lost", 3, 2);
  run_for(1s);
  take_all_leases();
  cluster_->begin_restart_node(2);
  SyncPoints& points = cluster_->get_process(2).get_runtime().sync_points;
  const std::string point = "server.listing.first_page_received";
  points.hold(point);
  ASSERT_TRUE(cluster_->get_simulation().run_until([&] { return points.get_held_count(point) == 1; }));
  for (std::size_t index = 0; index < node_count; ++index) {
    if (index != 2) {
      cluster_->crash_node(index);
    }
  }
  // The revision does not decrease, and no other node can notice the restore.
  snapshot.revision = cluster_->get_metadata_server().create_snapshot().revision;
  cluster_->get_metadata_server().restore_snapshot(snapshot);
  points.release(point);
  ASSERT_TRUE(cluster_->get_simulation().run_until([&] { return cluster_->is_serving(2); }));
  EXPECT_EQ(count_frozen_nodes(), 1);
}

TEST_P(PeerListingTest, RestoreDuringAPowerLossFreezesEveryNode) {
  const auto snapshot = cluster_->get_metadata_server().create_snapshot();
  cluster_->create_table("lost", 3, 2);
  run_for(1s);
  expect_freeze_after_power_loss(snapshot);
}

TEST_P(PeerListingTest, WipeDuringAPowerLossFreezesEveryNode) { expect_freeze_after_power_loss({}); }

}  // namespace
}  // namespace tabletdb::test
