#include "repair/range_repair.h"
#include "tests/server/recovery_fixture.h"

namespace tabletdb::test {

namespace {

using testing::HasSubstr;
using Image = simulation::SimulatedDisk::Image;

class DiskRecoveryTest : public RecoveryFixture {
 protected:
  Image create_image(std::size_t node_index) { return cluster_->get_disk(node_index).create_image(); }

  topology::NodeRecord get_record(NodeId node) {
    return cluster_->run([&](server::Shard& shard) -> Task<topology::NodeRecord> {
      require(co_await shard.catalog->refresh_schema({}));
      co_return *shard.view.get_snapshot()->find_node(node);
    });
  }

  std::vector<std::string> list_sstables(std::size_t node_index) {
    std::vector<std::string> paths = cluster_->get_disk(node_index).list_files("/data");
    std::erase_if(paths, [](const std::string& path) { return !path.ends_with(".sst"); });
    return paths;
  }

  // Flushes all nodes and crashes node 2. Returns its disk with intact SSTables and truncated log segments.
  Image create_image_with_truncated_log() {
    run_for(2s);  // A write is acknowledged before its third replica has it.
    for (std::size_t index = 0; index < cluster_->get_node_count(); ++index) {
      flush_shard(index, 0);
      flush_shard(index, 1);
    }
    run_for(5s);
    cluster_->crash_node(2);
    Image image = create_image(2);
    for (const auto& [path, number] : image.inode_numbers) {
      if (path.contains("/log/segment-")) {
        image.contents.at(number).clear();
      }
    }
    return image;
  }

  // Starts node 2 from `image`, and expects a new id whose replicas are rebuilt.
  void expect_replacement(const Image& image) {
    const NodeId old_id = cluster_->get_node_id(2);
    cluster_->replace_disk(2, image);
    cluster_->restart_node(2);
    expect_rebuild(old_id);
  }

  // Moves each replica of the source node that is not moving to the other shard index of the destination
  // node.
  void begin_moves(std::size_t source_index, std::size_t destination_index) {
    for (const topology::TabletRecord& tablet : cluster_->list_tablets(table_.id)) {
      for (const auto& [slot, replica] : std::views::enumerate(tablet.replicas)) {
        if (!tablet.move && replica.node == cluster_->get_node_id(source_index)) {
          cluster_->begin_move(table_.id, tablet.range, slot, destination_index, 1 - replica.shard);
        }
      }
    }
  }

  // Calls `change_topology` many times between any two polls of node 2, which has stale data.
  void expect_replacement_during(const std::function<void()>& change_topology) {
    const NodeId old_id = cluster_->get_node_id(2);
    cluster_->replace_disk(2, create_image_with_truncated_log());
    cluster_->begin_restart_node(2);
    for (int change_count = 0; !get_record(old_id).is_removed(); ++change_count) {
      ASSERT_LT(change_count, 1000);
      change_topology();
      run_for(1ms);
    }
    ASSERT_TRUE(cluster_->get_simulation().run_until([&] { return cluster_->is_serving(2); }, 60s));
    expect_rebuild(old_id);
  }

  void expect_rebuild(NodeId old_id) {
    ASSERT_NE(cluster_->get_node_id(2), old_id);
    EXPECT_TRUE(get_record(old_id).is_removed());
    expect_rows_on_every_node();
    write_new_rows();
    const auto is_rebuilt = [&](const topology::TabletRecord& tablet) {
      return tablet.has_only_voters() &&
             !std::ranges::contains(tablet.replicas, old_id, &topology::ReplicaLocation::node);
    };
    for (int second = 0; !std::ranges::all_of(cluster_->list_tablets(table_.id), is_rebuilt); ++second) {
      ASSERT_LT(second, 30);
      run_for(1s);
    }
    cluster_->crash_node(0);
    expect_rows_on_every_node();
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, DiskRecoveryTest, testing::Range<std::uint64_t>(1, 4));

TEST_P(DiskRecoveryTest, EmptyDiskGetsNewIdAndOldDiskIsRefused) {
  create_cluster(3, 3);
  cluster_->crash_node(2);
  const Image old_disk = create_image(2);
  expect_replacement({});
  cluster_->replace_disk(2, old_disk);
  EXPECT_THAT(get_error_message(cluster_->try_restart_node(2)), HasSubstr("was removed from the cluster"));
}

TEST_P(DiskRecoveryTest, UndetectedDamageOfPeerPreventsDeletion) {
  create_cluster(3, 3);
  const NodeId old_id = cluster_->get_node_id(2);
  const Image image = create_image_with_truncated_log();
  const std::string damaged_path = list_sstables(0).at(0);
  cluster_->get_disk(0).flip_bit(damaged_path, 0);
  cluster_->replace_disk(2, image);
  const std::vector<std::string> sstables = list_sstables(2);
  ASSERT_FALSE(sstables.empty());
  EXPECT_THAT(get_error_message(cluster_->try_restart_node(2)), HasSubstr("has damaged or missing files"));
  EXPECT_EQ(list_sstables(2), sstables);
  EXPECT_FALSE(get_record(old_id).is_removed());

  cluster_->configure_node(2, [](auto& options) { options.accept_rollback = true; });
  cluster_->restart_node(2);
  ASSERT_TRUE(cluster_->get_simulation().run_until(
      [&] { return !cluster_->get_disk(0).has_file(damaged_path); }, 60s));
  cluster_->crash_node(1);
  expect_rows_on_every_node();
}

TEST_P(DiskRecoveryTest, DeletionWaitsForVerificationBeyondCheckTimeout) {
  create_cluster(3, 3);
  const NodeId old_id = cluster_->get_node_id(2);
  cluster_->replace_disk(2, create_image_with_truncated_log());
  const std::vector<std::string> sstables = list_sstables(2);
  cluster_->get_disk(0).set_bandwidth(10);
  cluster_->begin_restart_node(2);
  run_for(70s);
  EXPECT_FALSE(cluster_->get_start_error(2));
  EXPECT_EQ(list_sstables(2), sstables);
  cluster_->get_disk(0).set_bandwidth(0);
  ASSERT_TRUE(cluster_->get_simulation().run_until([&] { return cluster_->is_serving(2); }, 1200s));
  expect_rebuild(old_id);
}

TEST_P(DiskRecoveryTest, VerificationEndsWhileTablesAreTruncated) {
  create_cluster(3, 3);
  const TableSchema truncated = cluster_->create_table("truncated", 3, 2);
  expect_replacement_during([&] {
    require(cluster_->run([&](server::Shard& shard) {
      const TableId id = shard.view.get_snapshot()->find_table(truncated.keyspace, truncated.name)->schema.id;
      return shard.catalog->truncate_table(id, {});
    }));
  });
}

TEST_P(DiskRecoveryTest, VerificationEndsWhileReplicasMoveBetweenNodes) {
  create_cluster(3, 3);
  cluster_->add_node();
  expect_replacement_during([&] {
    begin_moves(0, 3);
    begin_moves(3, 0);
  });
}

TEST_P(DiskRecoveryTest, VerificationEndsWhileReplicasMoveBetweenShards) {
  create_cluster(3, 3);
  expect_replacement_during([&] { begin_moves(0, 0); });
}

TEST_P(DiskRecoveryTest, DamagedFileThatMovesBetweenShardsPreventsDeletion) {
  create_cluster(3, 3);
  const NodeId old_id = cluster_->get_node_id(2);
  cluster_->replace_disk(2, create_image_with_truncated_log());
  cluster_->get_disk(0).flip_bit(list_sstables(0).at(0), 0);
  SyncPoints& sync_points = cluster_->get_shard(0).runtime.sync_points;
  sync_points.hold("server.verification.files_listed");
  cluster_->begin_restart_node(2);
  run_for(5s);
  ASSERT_EQ(sync_points.get_held_count("server.verification.files_listed"), 1);
  const std::vector<std::string> listed_paths = list_sstables(0);
  begin_moves(0, 0);
  run_for(10s);
  ASSERT_THAT(list_sstables(0), testing::Each(testing::Not(testing::AnyOfArray(listed_paths))));
  sync_points.release("server.verification.files_listed");
  run_for(120s);
  EXPECT_TRUE(cluster_->get_start_error(2));
  EXPECT_FALSE(get_record(old_id).is_removed());
}

TEST_P(DiskRecoveryTest, EmptyDiskNeedsNoVerification) {
  create_cluster(3, 3);
  std::ignore = create_image_with_truncated_log();
  cluster_->get_disk(0).flip_bit(list_sstables(0).at(0), 0);
  cluster_->replace_disk(2);
  EXPECT_EQ(get_error_message(cluster_->try_restart_node(2)), "");
}

TEST_P(DiskRecoveryTest, EmptyDiskOfOnlyReplicaChangesNothing) {
  create_cluster(3, 1);
  cluster_->crash_node(2);
  const Image old_disk = create_image(2);
  cluster_->replace_disk(2);
  EXPECT_THAT(get_error_message(cluster_->try_restart_node(2)), HasSubstr("has no other replica"));
  EXPECT_THAT(cluster_->get_disk(2).list_files("/data"), testing::IsEmpty());
  cluster_->replace_disk(2, old_disk);
  cluster_->restart_node(2);
  expect_rows_on_every_node();
}

TEST_P(DiskRecoveryTest, TwoEmptyDisksAreRefusedAndCanReturn) {
  create_cluster(3, 3);
  crash_all_nodes();
  const std::array old_disks{create_image(0), create_image(1)};
  const std::array old_ids{cluster_->get_node_id(0), cluster_->get_node_id(1)};
  cluster_->replace_disk(0);
  cluster_->replace_disk(1);
  restart_all_nodes();
  for (const std::size_t index : {0, 1}) {
    EXPECT_THAT(cluster_->get_start_error(index).value_or(Error{}).message,
                HasSubstr("needs 2 intact replicas"));
    cluster_->replace_disk(index, old_disks[index]);
    cluster_->restart_node(index);
    EXPECT_EQ(cluster_->get_node_id(index), old_ids[index]);
  }
  expect_rows_on_every_node();
}

TEST_P(DiskRecoveryTest, EmptyDiskWaitsForPeersThatStartLater) {
  create_cluster(3, 3);
  const NodeId old_id = cluster_->get_node_id(2);
  crash_all_nodes();
  cluster_->replace_disk(2);
  cluster_->begin_restart_node(2);
  run_for(5s);
  cluster_->restart_node(0);
  EXPECT_FALSE(cluster_->is_serving(2));
  cluster_->restart_node(1);
  run_for(5s);
  expect_rebuild(old_id);
}

TEST_P(DiskRecoveryTest, BootCountRevealsImageOfEarlierBoot) {
  create_cluster(3, 3);
  cluster_->crash_node(2);
  const Image image = create_image(2);
  cluster_->restart_node(2);
  expect_replacement(image);
}

TEST_P(DiskRecoveryTest, TableWithConsistencyFloorOneIsNeitherDeletedNorRebuiltWithoutAcceptance) {
  create_cluster(3, 3);
  const TableSchema weak = cluster_->create_table("weak", 3, 2, {.consistency_floor = Consistency::one});
  cluster_->crash_node(2);
  const Image image = create_image(2);
  cluster_->restart_node(2);
  const NodeId old_id = cluster_->get_node_id(2);
  cluster_->replace_disk(2, image);
  EXPECT_THAT(get_error_message(cluster_->try_restart_node(2)), HasSubstr("consistency_floor ONE"));
  EXPECT_FALSE(get_record(old_id).is_removed());

  // The directory of a disk that is not mounted yet is empty too.
  cluster_->replace_disk(2);
  EXPECT_THAT(get_error_message(cluster_->try_restart_node(2)), HasSubstr("consistency_floor ONE"));
  EXPECT_FALSE(get_record(old_id).is_removed());

  set_node_state(old_id, topology::NodeState::removed);
  cluster_->restart_node(2);
  run_for(10s);
  for (const topology::TabletRecord& tablet : cluster_->list_tablets(weak.id)) {
    EXPECT_TRUE(std::ranges::contains(tablet.replicas, old_id, &topology::ReplicaLocation::node));
  }
  expect_rebuild(old_id);
}

TEST_P(DiskRecoveryTest, WriteResponsesRevealImageTakenJustBefore) {
  create_cluster(3, 3);
  const Image image = create_image(2);
  // The write needs node 2, which has no time to publish its position.
  cluster_->get_process(1).set_paused(true);
  write_new_rows();
  cluster_->crash_node(2);
  cluster_->get_process(1).set_paused(false);
  expect_replacement(image);
}

TEST_P(DiskRecoveryTest, EtcdRevealsImageAfterAllNodesRestart) {
  create_cluster(3, 3);
  const NodeId old_id = cluster_->get_node_id(2);
  const Image image = create_image(2);
  write_new_rows();
  run_for(2s);
  crash_all_nodes();
  cluster_->replace_disk(2, image);
  restart_all_nodes();
  expect_rebuild(old_id);
}

TEST_P(DiskRecoveryTest, RollbackOfAllNodesDeletesNothing) {
  create_cluster(3, 3);
  run_for(1s);
  const std::array images{create_image(0), create_image(1), create_image(2)};
  write_new_rows();
  run_for(2s);
  for (const std::size_t index : {0, 1, 2}) {
    cluster_->replace_disk(index, images[index]);
  }
  const auto list_shard_files = [&] { return cluster_->get_disk(1).list_files("/data/shard-0"); };
  const auto files = list_shard_files();
  restart_all_nodes();
  for (const std::size_t index : {0, 1, 2}) {
    EXPECT_THAT(cluster_->get_start_error(index).value_or(Error{}).message, HasSubstr("was rolled back"));
  }
  EXPECT_THAT(list_shard_files(), testing::IsSupersetOf(files));
}

TEST_P(DiskRecoveryTest, CrashesDuringReplacementNeverServeStaleData) {
  create_cluster(3, 3);
  const NodeId old_id = cluster_->get_node_id(2);
  const Image image = create_image(2);
  write_new_rows();
  run_for(100ms);  // Until node 2 has acknowledged a write, the image equals a power loss.
  cluster_->replace_disk(2, image);
  for (Duration delay = 1ms; !cluster_->is_serving(2); delay += 1ms) {
    cluster_->begin_restart_node(2);
    run_for(delay);
    ASSERT_LT(delay, 5s);
  }
  run_for(1s);
  expect_rebuild(old_id);
}

TEST_P(DiskRecoveryTest, UnreadableManifestIsReplaced) {
  create_cluster(3, 3);
  cluster_->crash_node(2);
  for (const char* name : {"manifest-0", "manifest-1"}) {
    for (std::uint64_t offset = 0; offset < 8 * kibibyte; offset += 16) {
      cluster_->get_disk(2).flip_bit(fmt::format("/data/shard-1/{}", name), offset);
    }
  }
  expect_replacement(create_image(2));
}

TEST_P(DiskRecoveryTest, PowerLossUnderLoadIsNoRollback) {
  create_cluster(3, 3);
  const NodeId id = cluster_->get_node_id(2);
  server::Shard& client = cluster_->get_shard(0);
  TaskGroup writers(client.runtime.executor);
  for (std::int64_t key = 0; key < 4; ++key) {
    writers.spawn([&, key]() -> Task<> {
      for (std::int64_t position = 0; co_await sleep_for(1ms, writers.get_stop_token()); ++position) {
        std::ignore = co_await write_row(client, table_, key, position, Bytes(2000, 'v'));
      }
    });
  }
  for (int round = 0; round < 30; ++round) {
    run_for(Duration(cluster_->get_simulation().get_random()() % Duration(200ms).count()));
    if (round % 3 == 0) {
      cluster_->kill_node(2);
    }
    cluster_->begin_restart_node(2);
  }
  cluster_->run_on_shard(client, [&](server::Shard&) { return writers.close(); });
  cluster_->restart_node(2);
  EXPECT_EQ(cluster_->get_node_id(2), id);
}

TEST_P(DiskRecoveryTest, RemovedNodeStopsServing) {
  create_cluster(4, 3);
  require(cluster_->run([&](server::Shard& shard) {
    const auto remove = [](topology::NodeRecord& node) -> Result<> {
      node.state = topology::NodeState::removed;
      return {};
    };
    return shard.catalog->update_node(cluster_->get_node_id(3), remove, {});
  }));
  run_for(1s);
  EXPECT_FALSE(cluster_->is_serving(3));
  EXPECT_THAT(get_error_message(cluster_->try_restart_node(3)), HasSubstr("was removed from the cluster"));
  expect_rows_on_every_node();
}

TEST_P(DiskRecoveryTest, DecommissioningGoesOnAfterARestartWithAnEmptyDisk) {
  create_cluster(4, 3);
  const NodeId old_id = cluster_->get_node_id(2);
  cluster_->replace_disk(2);
  set_node_state(old_id, topology::NodeState::decommissioning);
  cluster_->begin_restart_node(2);
  run_for(60s);
  EXPECT_TRUE(get_record(get_record(old_id).replacement.value()).is_removed());
  EXPECT_FALSE(cluster_->is_serving(2));
  cluster_->crash_node(0);
  expect_rows_on_every_node();
}

class RollbackWitnessTest : public DiskRecoveryTest {
 protected:
  // Stops all nodes. Only node 1 has the last rows, and only it knows that node 2 had them too.
  void roll_back_without_etcd() {
    create_cluster(3, 3);
    old_id_ = cluster_->get_node_id(2);
    cluster_->crash_disk(0);
    cluster_->set_metadata_reachable(2, false);
    run_for(2s);
    const Image image = create_image(2);
    write_new_rows();
    run_for(1s);
    cluster_->crash_disk(1);
    cluster_->crash_node(2);
    cluster_->set_metadata_reachable(2, true);
    cluster_->replace_disk(2, image);
  }

  NodeId old_id_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, RollbackWitnessTest, testing::Range<std::uint64_t>(1, 4));

TEST_P(RollbackWitnessTest, WitnessThatHasRestartedRevealsTheImage) {
  roll_back_without_etcd();
  for (const std::size_t index : {0, 1, 2}) {
    cluster_->restart_node(index);
  }
  expect_rebuild(old_id_);
}

TEST_P(RollbackWitnessTest, WitnessThatStartsLastStopsTheNode) {
  roll_back_without_etcd();
  cluster_->restart_node(0);
  for (int round = 0; round < 3; ++round) {
    cluster_->restart_node(2);
    write_new_rows();
  }
  cluster_->restart_node(1);
  expect_rows_on_every_node();
  ASSERT_FALSE(cluster_->is_serving(2));
  cluster_->restart_node(2);
  expect_rebuild(old_id_);
}

TEST_P(RollbackWitnessTest, WitnessThatStartsAtTheSameTimeStopsTheNode) {
  roll_back_without_etcd();
  for (const std::size_t index : {0, 1, 2}) {
    cluster_->begin_restart_node(index);
  }
  run_for(10s);
  EXPECT_TRUE(!cluster_->is_serving(2) || cluster_->get_node_id(2) != old_id_);
  expect_rows_on_every_node();
  cluster_->restart_node(2);
  expect_rows_on_every_node();
}

TEST_P(RollbackWitnessTest, WitnessDoesNotRevokeAnAcceptedRollback) {
  roll_back_without_etcd();
  cluster_->configure_node(2, [](auto& options) { options.accept_rollback = true; });
  cluster_->restart_node(2);
  cluster_->configure_node(2, [](auto& options) { options.accept_rollback = false; });
  for (const std::size_t index : {0, 1, 2}) {
    ASSERT_TRUE(cluster_->is_serving(2));
    cluster_->restart_node(index);
  }
  EXPECT_EQ(cluster_->get_node_id(2), old_id_);
}

TEST_P(DiskRecoveryTest, ImageFromBeforeATableDoesNotCreateItsReplicasAgain) {
  cluster_.emplace(ClusterOptions{.seed = GetParam(), .node_count = 1});
  const Image image = create_image(0);
  table_ = cluster_->create_table("rows", 1, 8);
  write_new_rows();
  cluster_->replace_disk(0, image);
  EXPECT_THAT(get_error_message(cluster_->try_restart_node(0)), HasSubstr("was rolled back"));
}

TEST_P(DiskRecoveryTest, NewTableTakesWritesIfEtcdFailsBeforeItsReplicasExist) {
  cluster_.emplace(ClusterOptions{.seed = GetParam(), .node_count = 2});
  SyncPoints& sync_points = cluster_->get_shard(0).runtime.sync_points;
  sync_points.hold("replica.create.before_create");
  table_ = cluster_->create_table("rows", 2, 2);
  cluster_->get_metadata_server().set_available(false);
  sync_points.release_all();
  write_new_rows();
  expect_rows_on_every_node();
}

TEST_P(DiskRecoveryTest, FilesThatAreFlushedBeforeARebuildDoNotCountAsRepaired) {
  cluster_.emplace(ClusterOptions{.seed = GetParam(), .shard_count = 1});
  table_ = cluster_->create_table("rows", 3, 1);
  require(cluster_->run([&](server::Shard& shard) {
    return repair::repair_range(*shard.coordinator, *shard.catalog, table_.id, {}, {});
  }));
  server::Shard& destination = cluster_->get_shard(cluster_->add_node());
  destination.runtime.sync_points.hold("replica.rebuild.before_fence");
  cluster_->crash_node(2);
  set_node_state(cluster_->get_node_id(2), topology::NodeState::removed);
  run_for(30s);
  write_new_rows();
  run_for(1s);
  flush_shard(3, 0);
  const auto snapshot = require(
      destination.storage->list_replicas().at(0)->get_exporter().take_snapshot(storage::FileHolder::reader));
  EXPECT_GE(snapshot.files.at(0).get_info().epoch,
            cluster_->list_tablets(table_.id).front().repaired_version);
}

}  // namespace

}  // namespace tabletdb::test
