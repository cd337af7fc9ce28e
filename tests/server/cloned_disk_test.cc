#include "tests/server/recovery_fixture.h"

namespace tabletdb::test {

namespace {

using testing::HasSubstr;

class ClonedDiskTest : public RecoveryFixture {
 protected:
  // Tries a clone under the node's name, under another name, and with the node's advertised address.
  void expect_refused_clones(const simulation::SimulatedDisk::Image& image, bool is_cut_off) {
    const std::string original = SimulatedCluster::get_host(2);
    const std::vector<SimulatedCluster::Configure> variants{
        {},
        [](server::NodeOptions& options) { options.name = "clone"; },
        [=](server::NodeOptions& options) {
          options.listen_address = std::exchange(options.host, original);
        }};
    for (const SimulatedCluster::Configure& variant : variants) {
      const std::string host = cluster_->begin_clone(2, image, variant);
      cluster_->get_simulation().set_link_blocked(host, original, is_cut_off);
      simulation::SimulatedDisk& disk = cluster_->get_simulation().get_disk(host);
      const auto contents = disk.create_image().contents;
      ASSERT_TRUE(cluster_->get_simulation().run_until([&] { return !!cluster_->get_clone_error(host); }));
      EXPECT_THAT(cluster_->get_clone_error(host)->message,
                  testing::AnyOf(HasSubstr("may be a copy"), HasSubstr("do not reach this process")));
      EXPECT_TRUE(disk.create_image().contents == contents);
    }
  }

  void set_cut_off(bool is_cut_off) {
    cluster_->set_metadata_reachable(2, !is_cut_off);
    for (const std::size_t peer : {0, 1}) {
      cluster_->get_simulation().set_link_blocked(SimulatedCluster::get_host(peer),
                                                  SimulatedCluster::get_host(2), is_cut_off);
    }
  }

  // Each of its two nodes has 20 MiB of replicas.
  void create_filled_cluster() {
    cluster_.emplace(ClusterOptions{.seed = GetParam(), .node_count = 2, .shard_count = 1});
    table_ = cluster_->create_table("rows", 2, 8, {.target_tablet_bytes = 8 * mebibyte});
    for (std::int64_t key = 0; key < 320; ++key) {
      for (Bytes& value = rows_[{key, 0}]; value.size() < 64 * kibibyte;) {
        ByteWriter(value).write_little_endian(cluster_->get_simulation().get_random()());
      }
    }
    cluster_->write_rows(table_, rows_);
    run_for(5s);
  }

  std::size_t begin_replacement(std::uint64_t capacity_bytes) {
    return cluster_->begin_add_node([=](auto& options) {
      options.replaces = "node1";
      options.disk_capacity_bytes = capacity_bytes;
    });
  }

  topology::NodeRecord get_node(NodeId node) {
    return *cluster_->get_shard(0).view.get_snapshot()->find_node(node);
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, ClonedDiskTest, testing::Range<std::uint64_t>(1, 3));

TEST_P(ClonedDiskTest, CloneIsRefusedWhileTheOriginalRunsIsPausedOrIsCutOff) {
  create_cluster(3, 3);
  const topology::NodeRecord record = get_node(cluster_->get_node_id(2));
  const auto stale_image = cluster_->get_disk(2).create_image();
  write_new_rows();
  for (const std::string_view state : {"running", "paused", "cut off"}) {
    SCOPED_TRACE(state);
    run_for(5s);
    cluster_->get_process(2).set_paused(state == "paused");
    set_cut_off(state == "cut off");
    expect_refused_clones(cluster_->get_disk(2).create_image(), state == "cut off");
    expect_refused_clones(stale_image, state == "cut off");
  }
  set_cut_off(false);
  run_for(20s);
  EXPECT_EQ(get_node(record.id), record);
  cluster_->crash_node(0);
  expect_rows_on_every_node();
}

TEST_P(ClonedDiskTest, StaleCloneDoesNotRemoveAStoppedOriginal) {
  create_cluster(3, 3);
  const auto image = cluster_->get_disk(2).create_image();
  write_new_rows();
  run_for(2s);
  const NodeId id = cluster_->get_node_id(2);
  cluster_->crash_node(2);
  expect_refused_clones(image, false);
  cluster_->restart_node(2);
  EXPECT_EQ(cluster_->get_node_id(2), id);
}

TEST_P(ClonedDiskTest, OnlyOneOfTwoEqualCopiesStarts) {
  create_cluster(3, 3);
  cluster_->crash_node(2);
  const auto image = cluster_->get_disk(2).create_image();
  const std::array hosts{cluster_->begin_clone(2, image), cluster_->begin_clone(2, image)};
  run_for(60s);
  EXPECT_NE(cluster_->is_clone_serving(hosts[0]), cluster_->is_clone_serving(hosts[1]));
  EXPECT_NE(!cluster_->get_clone_error(hosts[0]), !cluster_->get_clone_error(hosts[1]));
  EXPECT_THAT(get_error_message(cluster_->try_restart_node(2)), HasSubstr("may be a copy"));
}

TEST_P(ClonedDiskTest, OriginalStopsAfterAnAcceptedAddressChange) {
  create_cluster(3, 3);
  run_for(2s);
  cluster_->get_process(2).set_paused(true);
  const std::string host = cluster_->begin_clone(2, cluster_->get_disk(2).create_image(),
                                                 [](auto& options) { options.accept_new_address = true; });
  run_for(20s);
  EXPECT_TRUE(cluster_->is_clone_serving(host));
  cluster_->get_process(2).set_paused(false);
  run_for(20s);
  EXPECT_FALSE(cluster_->is_serving(2));
}

TEST_P(ClonedDiskTest, NodesSwapAddressesAfterAPowerLoss) {
  create_cluster(3, 3);
  const std::array ids{cluster_->get_node_id(1), cluster_->get_node_id(2)};
  crash_all_nodes();
  const std::array images{cluster_->get_disk(2).create_image(), cluster_->get_disk(1).create_image()};
  for (const std::size_t index : {1, 2}) {
    cluster_->replace_disk(index, images[index - 1]);
    cluster_->configure_node(index, [](auto& options) { options.name.clear(); });
    cluster_->restart_node(index);
  }
  EXPECT_EQ(cluster_->get_node_id(1), ids[1]);
  EXPECT_EQ(cluster_->get_node_id(2), ids[0]);
  run_for(5s);
  write_new_rows();
  cluster_->restart_node(0);
  run_for(3s);
  cluster_->crash_node(0);  // The reads must use both nodes that have moved.
  expect_rows_on_every_node();
}

TEST_P(ClonedDiskTest, RemovalFailsIfAnotherNodeLeavesAfterTheCheck) {
  create_cluster(3, 3);
  const NodeId id = cluster_->get_node_id(2);
  cluster_->replace_disk(2);
  cluster_->begin_restart_node(2);
  SyncPoints& points = cluster_->get_process(2).get_runtime().sync_points;
  points.hold("server.boot.replacement");
  run_for(5s);
  ASSERT_EQ(points.get_hit_count("server.boot.replacement"), 1);
  require(cluster_->run([&](server::Shard& shard) {
    const auto remove = [](topology::NodeRecord& node) -> Result<> {
      node.state = topology::NodeState::removed;
      return {};
    };
    return shard.catalog->update_node(cluster_->get_node_id(1), remove, {});
  }));
  points.release_all();
  run_for(60s);
  EXPECT_THAT(cluster_->get_start_error(2).value_or(Error{}).message, HasSubstr("needs 2 intact replicas"));
  EXPECT_FALSE(get_node(id).is_removed());
}

TEST_P(ClonedDiskTest, NewNodeTakesExactlyTheReplicasOfTheNodeThatItReplaces) {
  create_cluster(5, 3);
  const NodeId old_id = cluster_->get_node_id(2);
  const auto old_tablets = cluster_->list_tablets(table_.id);
  const std::size_t index = cluster_->begin_add_node([](auto& options) { options.replaces = "node2"; });
  EXPECT_THAT(get_error_message(cluster_->try_restart_node(index)), HasSubstr("node2 is running"));
  cluster_->crash_node(2);
  cluster_->restart_node(index);
  run_for(30s);
  for (const auto& [old_tablet, tablet] : std::views::zip(old_tablets, cluster_->list_tablets(table_.id))) {
    for (const auto& [old_replica, replica] : std::views::zip(old_tablet.replicas, tablet.replicas)) {
      EXPECT_EQ(replica.node, old_replica.node == old_id ? cluster_->get_node_id(index) : old_replica.node);
      EXPECT_TRUE(replica.is_voter());
    }
  }
  expect_rows_on_every_node();
}

TEST_P(ClonedDiskTest, ReplacementIsRefusedIfTheReplicasDoNotFit) {
  create_filled_cluster();
  cluster_->crash_node(1);
  const std::size_t index = begin_replacement(16 * mebibyte);
  ASSERT_THAT(get_error_message(cluster_->try_restart_node(index)), HasSubstr("would not fit"));
  EXPECT_FALSE(get_node(cluster_->get_node_id(1)).is_removed());
  cluster_->configure_node(index, [](auto& options) {
    options.replaces = "node1";
    options.disk_capacity_bytes = 32 * mebibyte;
  });
  cluster_->restart_node(index);
  run_for(30s);
  EXPECT_TRUE(cluster_->read_all_rows(table_) == rows_);
}

// A rebuild may fill 96.25% of the disk, and the logs and manifests take 2%.
TEST_P(ClonedDiskTest, ReplacementNeedsSpaceForItsLogs) {
  create_filled_cluster();
  flush_shard(0, 0);
  run_for(60s);
  std::uint64_t live_bytes = 0;
  for (const auto& replica : cluster_->get_shard(0).storage->list_replicas()) {
    live_bytes += replica->get_live_bytes();
  }
  cluster_->crash_node(1);
  const std::size_t index = begin_replacement(live_bytes * 100 / 95);
  EXPECT_THAT(get_error_message(cluster_->try_restart_node(index)), HasSubstr("would not fit"));
}

TEST_P(ClonedDiskTest, ReplacementThatStartsBeforeItsPeersIsAcceptedOnlyIfTheReplicasFit) {
  create_filled_cluster();
  for (const bool has_space : {false, true}) {
    crash_all_nodes();
    const std::size_t index = begin_replacement((has_space ? 32 : 16) * mebibyte);
    run_for(4s);
    cluster_->restart_node(0);
    run_for(60s);
    ASSERT_EQ(get_node(cluster_->get_node_id(1)).is_removed(), has_space);
    if (!has_space) {
      EXPECT_THAT(cluster_->get_start_error(index).value_or(Error{}).message, HasSubstr("would not fit"));
    }
  }
  EXPECT_TRUE(cluster_->read_all_rows(table_) == rows_);
}

}  // namespace

}  // namespace tabletdb::test
