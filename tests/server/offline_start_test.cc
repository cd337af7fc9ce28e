// Nodes that restart while etcd is down.
#include "tests/server/metadata_loss_fixture.h"

namespace tabletdb::test {
namespace {

class OfflineStartTest : public MetadataLossFixture {
 protected:
  void set_etcd_available(bool is_available) { cluster_->get_metadata_server().set_available(is_available); }

  const topology::Topology& get_topology(std::size_t node_index) {
    return *cluster_->get_shard(node_index, 1).view.get_snapshot();
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, OfflineStartTest, testing::Range<std::uint64_t>(1, 4));

TEST_P(OfflineStartTest, WholeClusterServesAndJoinsLater) {
  for (const std::size_t node_count : {1, 3}) {
    rows_.clear();
    create_cluster(node_count, node_count);
    run_for(1s);
    const topology::NodeRecord record = *get_topology(0).find_node(cluster_->get_node_id(0));
    set_etcd_available(false);
    restart_all_nodes();
    write_new_rows();
    expect_rows_on_every_node();
    set_etcd_available(true);
    run_for(5s);
    expect_frozen(false);
    EXPECT_EQ(get_topology(0).find_node(record.id)->boot_count, record.boot_count + 1);
    require(set_upload_rate(node_count - 1, 1000));
    run_for(1s);
    EXPECT_EQ(get_upload_rate(0), 1000);
    const NodeId id = record.id;
    cluster_->restart_node(0);  // Finds no rollback, although etcd now has later positions.
    EXPECT_EQ(cluster_->get_node_id(0), id);
  }
}

TEST_P(OfflineStartTest, NodeLearnsTheChangesThatItHasMissedFromItsPeers) {
  create_cluster(3, 3);
  run_for(1s);
  cluster_->crash_node(2);
  const TableSchema later = cluster_->create_table("later", 3, 2);
  require(cluster_->run([&](server::Shard& shard) { return shard.catalog->drop_table(table_.id, {}); }));
  set_etcd_available(false);
  cluster_->restart_node(2);
  EXPECT_EQ(get_topology(2).find_table(table_.id)->state, topology::TableState::dropped);
  EXPECT_EQ(get_topology(2).list_tablets(later.id).size(), 2);
}

TEST_P(OfflineStartTest, MinorityWaitsForEtcdOrAPeer) {
  create_cluster(3, 3);
  run_for(1s);
  crash_all_nodes();
  set_etcd_available(false);
  cluster_->begin_restart_node(2);
  run_for(30s);
  EXPECT_FALSE(cluster_->is_serving(2));
  set_etcd_available(true);
  EXPECT_TRUE(cluster_->get_simulation().run_until([&] { return cluster_->is_serving(2); }, 10s));
}

TEST_P(OfflineStartTest, NodeThatMissedItsRemovalDoesNotStart) {
  create_cluster(3, 1);
  run_for(1s);
  cluster_->crash_node(2);
  set_node_state(cluster_->get_node_id(2), topology::NodeState::removed);
  set_etcd_available(false);
  EXPECT_THAT(get_error_message(cluster_->try_restart_node(2)), testing::HasSubstr("was removed"));
}

TEST_P(OfflineStartTest, SourceThatHasSavedNothingOfItsMoveDoesNotServeAgain) {
  cluster_.emplace(ClusterOptions{.seed = GetParam()});
  table_ = cluster_->create_table("rows", 1, 1);
  write_new_rows();
  run_for(1s);
  const topology::ReplicaLocation location = cluster_->list_tablets(table_.id).front().replicas[0];
  const std::size_t source = cluster_->get_node_index(location.node);
  cluster_->get_shard(location).runtime.sync_points.hold("replica.cleanup.before_remove");
  set_record_files_full(source, true);
  cluster_->begin_move(table_.id, {}, 0, (source + 1) % 3);
  run_for(1s);
  write_new_rows();
  set_etcd_available(false);
  cluster_->restart_node(source);
  expect_rows_on_every_node();
}

TEST_P(OfflineStartTest, RollbackThatOnlyEtcdKnowsIsFoundWhenItReturns) {
  create_cluster(1, 1);
  run_for(2s);
  const auto image = cluster_->get_disk(0).create_image();
  write_new_rows();
  run_for(2s);
  cluster_->replace_disk(0, image);
  set_etcd_available(false);
  cluster_->restart_node(0);
  write_new_rows();
  write_new_rows();
  set_etcd_available(true);
  run_for(5s);
  EXPECT_FALSE(cluster_->is_serving(0));
  EXPECT_THAT(get_error_message(cluster_->try_restart_node(0)), testing::HasSubstr("was rolled back"));
}

TEST_P(OfflineStartTest, FurtherStartsDoNotHideARollbackThatOnlyEtcdKnows) {
  create_cluster(1, 1);
  run_for(2s);
  const auto image = cluster_->get_disk(0).create_image();
  write_new_rows();
  run_for(2s);
  cluster_->replace_disk(0, image);
  set_etcd_available(false);
  for (int start_count = 0; start_count < 2; ++start_count) {
    cluster_->restart_node(0);
    write_new_rows();
    write_new_rows();
  }
  cluster_->crash_node(0);
  set_etcd_available(true);
  EXPECT_THAT(get_error_message(cluster_->try_restart_node(0)), testing::HasSubstr("was rolled back"));
}

TEST_P(OfflineStartTest, RolledBackNodeWaitsForEtcdAndIsRebuilt) {
  create_cluster(3, 3);
  run_for(2s);
  const NodeId old_id = cluster_->get_node_id(2);
  const auto image = cluster_->get_disk(2).create_image();
  write_new_rows();
  run_for(2s);
  cluster_->replace_disk(2, image);
  set_etcd_available(false);
  cluster_->begin_restart_node(2);
  run_for(60s);
  EXPECT_FALSE(cluster_->is_serving(2));
  set_etcd_available(true);
  ASSERT_TRUE(cluster_->get_simulation().run_until([&] { return cluster_->is_serving(2); }, 30s));
  EXPECT_NE(cluster_->get_node_id(2), old_id);
}

TEST_P(OfflineStartTest, EtcdThatReturnsWithLostChangesIsFrozen) {
  create_cluster(3, 3);
  const Snapshot snapshot = create_snapshot();
  require(set_upload_rate(0, 1000));
  set_etcd_available(false);
  restart_all_nodes();
  restore_snapshot(snapshot);
  set_etcd_available(true);
  run_for(5s);
  expect_frozen(true);
  require(call_node(0, messages::RebuildMetadataRequest{}));
  expect_frozen(false);
  require(set_upload_rate(1, 2000));
  expect_rows_on_every_node();
}

}  // namespace
}  // namespace tabletdb::test
