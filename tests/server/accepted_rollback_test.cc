#include "balancer/decommission_check.h"
#include "repair/range_repair.h"
#include "tests/server/recovery_fixture.h"
#include "topology/loss_markers.h"
#include "topology/placement.h"

namespace tabletdb::test {
namespace {

class AcceptedRollbackTest : public RecoveryFixture {
 protected:
  using DiskImage = simulation::SimulatedDisk::Image;

  DiskImage create_image(std::size_t node_index) {
    run_for(1s);
    return cluster_->get_disk(node_index).create_image();
  }

  DiskImage create_image_before_flushed_rows() {
    create_cluster(3, 3);
    const auto flush_nodes = [&] {
      run_for(1s);
      for (std::size_t index = 0; index < 6; ++index) {
        flush_shard(index / 2, index % 2);
      }
    };
    flush_nodes();
    DiskImage image = create_image(2);
    write_new_rows();
    flush_nodes();
    return image;
  }

  void accept_rollback(std::size_t node_index, const DiskImage& image) {
    cluster_->replace_disk(node_index, image);
    cluster_->configure_node(node_index, [](auto& options) { options.accept_rollback = true; });
    cluster_->restart_node(node_index);
    cluster_->configure_node(node_index, [](auto& options) { options.accept_rollback = false; });
  }

  Task<Result<std::uint64_t>> repair_table(server::Shard& shard) {
    return repair::repair_range(*shard.coordinator, *shard.catalog, table_.id, {}, {});
  }

  // As `tabletdb wait` does, also while the balancer is paused.
  bool wait_until_balancer_settled() {
    for (int attempt = 0; attempt < 1000; ++attempt) {
      server::Shard& node = cluster_->get_shard(attempt % cluster_->get_node_count());
      const auto status = cluster_->run_on_shard(node, [](server::Shard& shard) {
        return shard.rpc->call(shard.rpc->get_local_address(), balancer::BalancerStatusRequest{});
      });
      if (status && status->is_leader && status->is_settled) {
        return true;
      }
      run_for(20ms);
    }
    return false;
  }

  void merge_halves(const topology::TabletRecord& lower, const topology::TabletRecord& upper) {
    const topology::TabletChange merge{lower, {topology::merge_tablets(lower, upper).value()}, upper};
    require(cluster_->run([&](server::Shard& shard) { return shard.catalog->change_tablets({merge}, {}); }));
  }

  void accept_data_loss() {
    std::vector<topology::TabletChange> changes;
    for (const topology::TabletRecord& tablet : cluster_->list_tablets(table_.id)) {
      changes.push_back({tablet, {tablet}});
      changes.back().replacements[0].is_data_loss_accepted = true;
    }
    require(cluster_->run([&](server::Shard& shard) { return shard.catalog->change_tablets(changes, {}); }));
  }

  // Two nodes, and one replica with flushed rows. Returns the index of its node.
  std::size_t create_sole_replica() {
    cluster_.emplace(ClusterOptions{.seed = GetParam(), .node_count = 2, .shard_count = 1});
    table_ = cluster_->create_table("rows", 1, 1);
    write_new_rows();
    const std::size_t index = cluster_->get_node_index(cluster_->list_tablets(table_.id)[0].replicas[0].node);
    flush_shard(index, 0);
    return index;
  }

  void damage_first_sstable(std::size_t node_index) {
    auto paths = cluster_->get_disk(node_index).list_files("/data");
    std::erase_if(paths, [](const std::string& path) { return !path.ends_with(".sst"); });
    cluster_->get_disk(node_index).flip_bit(paths.at(0), 0);
  }

  // Rolls every node back to before `change_topology`.
  void expect_rows_after_rollback_of(const std::function<void()>& change_topology) {
    const std::array images{create_image(0), create_image(1), create_image(2)};
    change_topology();
    run_for(5s);
    crash_all_nodes();
    for (const std::size_t index : {0, 1, 2}) {
      accept_rollback(index, images[index]);
    }
    run_for(5s);
    restart_all_nodes();
    run_for(5s);
    accept_data_loss();
    run_for(60s);
    EXPECT_EQ(cluster_->read_all_rows(table_), rows_);
    EXPECT_TRUE(cluster_->run_until_converged());
    for (const std::size_t index : {0, 1, 2}) {
      EXPECT_FALSE(cluster_->get_disk(index).has_file("/data/rolled-back"));
    }
  }

  std::size_t count_local_rows(std::size_t node_index) {
    std::size_t row_count = 0;
    for (const std::size_t shard_index : {0, 1}) {
      server::Shard& shard = cluster_->get_shard(node_index, shard_index);
      for (const auto& replica : shard.storage->list_replicas()) {
        const ReadCommand command{table_.id, replica->get_descriptor().range.get_first_token()};
        const ReadResult result =
            require(cluster_->run_on_shard(shard, [&](server::Shard&) { return replica->read(command); }));
        for (const Partition& partition : result.partitions) {
          row_count += partition.rows.size();
        }
      }
    }
    return row_count;
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, AcceptedRollbackTest, testing::Range<std::uint64_t>(1, 4));

TEST_P(AcceptedRollbackTest, TheNextRollbackIsDetected) {
  create_cluster(3, 3);
  const NodeId old_id = cluster_->get_node_id(2);
  const DiskImage first_image = create_image(2);
  for (int round = 0; round < 10; ++round) {
    cluster_->restart_node(2);
    write_new_rows();
    flush_shard(2, 0);
    flush_shard(2, 1);
  }
  run_for(2s);
  accept_rollback(2, first_image);
  write_new_rows();
  cluster_->restart_node(2);
  ASSERT_EQ(cluster_->get_node_id(2), old_id);

  const DiskImage second_image = create_image(2);
  write_new_rows();
  run_for(2s);
  cluster_->replace_disk(2, second_image);
  cluster_->restart_node(2);
  EXPECT_NE(cluster_->get_node_id(2), old_id);
}

TEST_P(AcceptedRollbackTest, RepairReturnsDataThatWasAlreadyRepaired) {
  const DiskImage image = create_image_before_flushed_rows();
  require(cluster_->run([&](server::Shard& shard) { return repair_table(shard); }));
  accept_rollback(2, image);
  run_for(1s);
  require(cluster_->run([&](server::Shard& shard) { return repair_table(shard); }));
  EXPECT_EQ(count_local_rows(2), rows_.size());
}

TEST_P(AcceptedRollbackTest, RowsOfReplicasThatHaveMovedSinceAreKept) {
  create_cluster(3, 1);
  expect_rows_after_rollback_of([&] {
    cluster_->begin_split(table_.id, cluster_->list_tablets(table_.id).front().range);
    ASSERT_TRUE(cluster_->run_until_converged());
    const auto tablets = cluster_->list_tablets(table_.id);
    for (const topology::TabletRecord& tablet : tablets | std::views::drop(1)) {
      const std::size_t source_index = cluster_->get_node_index(tablet.replicas[0].node);
      cluster_->begin_move(table_.id, tablet.range, 0, (source_index + 1) % 3);
    }
  });
}

TEST_P(AcceptedRollbackTest, RowsOfTabletsThatHaveMergedSinceAreKept) {
  cluster_.emplace(ClusterOptions{.seed = GetParam(), .shard_count = 1});
  table_ = cluster_->create_table("rows", 3, 2);
  write_new_rows();
  expect_rows_after_rollback_of([&] {
    const auto halves = cluster_->list_tablets(table_.id);
    merge_halves(halves[0], halves[1]);
  });
}

TEST_P(AcceptedRollbackTest, KeptRowsAreNotRefusedAsBackdatedWrites) {
  create_cluster(3, 1);
  require(cluster_->run([&](server::Shard& shard) {
    const auto set_purge_time =
        [time = shard.coordinator->generate_timestamp()](topology::TableRecord& table) -> Result<> {
      table.restored_purge_time = time;
      return {};
    };
    return shard.catalog->update_table(table_.id, set_purge_time, {});
  }));
  expect_rows_after_rollback_of([&] {
    for (const topology::TabletRecord& tablet : cluster_->list_tablets(table_.id)) {
      cluster_->begin_move(table_.id, tablet.range, 0,
                           (cluster_->get_node_index(tablet.replicas[0].node) + 1) % 3);
    }
  });
}

TEST_P(AcceptedRollbackTest, ARepairFromBeforeTheRollbackDoesNotCount) {
  for (const std::uint32_t replication_factor : {2, 3}) {
    create_cluster(replication_factor, replication_factor);
    const DiskImage image = create_image(1);
    server::Shard& first = cluster_->get_shard(0);
    first.runtime.sync_points.hold("repair.after_sync");
    TaskGroup repairs(first.runtime.executor);
    for (const topology::TabletRecord& tablet : cluster_->list_tablets(table_.id)) {
      repairs.spawn([&, range = tablet.range]() -> Task<> {
        std::ignore = co_await repair::repair_range(*first.coordinator, *first.catalog, table_.id, range, {});
      });
    }
    run_for(1s);
    const auto fenced_tablets = cluster_->list_tablets(table_.id);
    accept_rollback(1, image);
    first.runtime.sync_points.release_all();
    cluster_->run([&](server::Shard&) { return repairs.join(); });
    for (const auto& [tablet, fenced] : std::views::zip(cluster_->list_tablets(table_.id), fenced_tablets)) {
      EXPECT_TRUE(tablet.repaired_version == 0 || tablet.repaired_version > fenced.version)
          << replication_factor;
    }
  }
}

TEST_P(AcceptedRollbackTest, RowsThatIntactReplicasHaveDeletedDoNotReturn) {
  cluster_.emplace(ClusterOptions{.seed = GetParam(), .node_count = 2, .shard_count = 1});
  // These rollbacks precede the table, so it loses nothing by them.
  for (const std::size_t index : {0, 1}) {
    accept_rollback(index, create_image(index));
  }
  run_for(5s);
  table_ = cluster_->create_table("rows", 1, 1, {.gc_grace = 1s});
  write_new_rows();
  const std::size_t source = cluster_->get_node_index(cluster_->list_tablets(table_.id)[0].replicas[0].node);
  const DiskImage image = create_image(source);
  cluster_->begin_move(table_.id, {}, 0, 1 - source);
  ASSERT_TRUE(cluster_->run_until_converged());
  for (const auto& [key, position] : rows_ | std::views::keys) {
    require(cluster_->run([&](server::Shard& shard) {
      const Tombstone deletion{shard.coordinator->generate_timestamp(),
                               shard.runtime.cluster_clock.get_lower_bound_seconds()};
      return write_partition(shard, table_, make_row_deletion(table_, key, position, deletion));
    }));
  }
  flush_shard(1 - source, 0);
  run_for(5s);
  require(cluster_->run([&](server::Shard& shard) { return repair_table(shard); }));
  run_for(1s);
  const auto replica = cluster_->get_shard(1 - source).storage->list_replicas().at(0);
  replica->get_compactions().request_major();
  ASSERT_TRUE(cluster_->get_simulation().run_until([&] { return replica->get_file_count() == 0; }));

  accept_rollback(source, image);
  run_for(5s);
  EXPECT_TRUE(cluster_->get_shard(source).storage->list_replicas().empty());
  EXPECT_EQ(cluster_->read_all_rows(table_).size(), 0);
}

TEST_P(AcceptedRollbackTest, TheOnlyOtherReplicaReplacesItsDamagedFile) {
  create_cluster(2, 2);
  flush_shard(0, 0);
  const DiskImage image = create_image(1);
  cluster_->crash_node(1);
  const auto paths = cluster_->get_disk(0).list_files("/data");
  const auto path =
      std::ranges::find_if(paths, [](const std::string& name) { return name.ends_with(".sst"); });
  ASSERT_NE(path, paths.end());
  cluster_->get_disk(0).flip_bit(*path, 0);
  accept_rollback(1, image);
  ASSERT_TRUE(
      cluster_->get_simulation().run_until([&] { return !cluster_->get_disk(0).has_file(*path); }, 60s));
  run_for(1s);
  expect_rows_on_every_node();
}

TEST_P(AcceptedRollbackTest, OrphansThatExceedTheFreeSpaceAreCopied) {
  cluster_.emplace(ClusterOptions{
      .seed = GetParam(), .node_count = 1, .shard_count = 1, .disk_capacity_bytes = 32 * mebibyte});
  table_ = cluster_->create_table("rows", 1, 32, {.target_tablet_bytes = 4 * mebibyte});
  for (std::int64_t key = 0; key < 1000; ++key) {
    Bytes& value = rows_[{key, 0}] = Bytes(21 * kibibyte, '\0');
    std::ranges::generate(value,
                          [&] { return static_cast<char>(cluster_->get_simulation().get_random()()); });
    cluster_->write_rows(table_, {{{key, 0}, value}});
  }
  flush_shard(0, 0);
  const DiskImage image = create_image(0);
  const auto halves = cluster_->list_tablets(table_.id);
  for (std::size_t index = 0; index < halves.size(); index += 2) {
    merge_halves(halves[index], halves[index + 1]);
  }
  run_for(5s);
  accept_rollback(0, image);
  run_for(5s);
  SyncPoints& sync_points = cluster_->get_shard(0).runtime.sync_points;
  sync_points.hold("server.orphan.before_copy");
  accept_data_loss();
  run_for(30s);
  sync_points.release_all();
  ASSERT_TRUE(cluster_->run_until_converged());
  EXPECT_TRUE(cluster_->read_all_rows(table_) == rows_);
}

TEST_P(AcceptedRollbackTest, TheIntactBlocksOfTheOnlyCopyAreKept) {
  cluster_.emplace(ClusterOptions{.seed = GetParam(), .node_count = 2, .shard_count = 1});
  table_ = cluster_->create_table("rows", 2, 1, {.target_tablet_bytes = 8 * mebibyte});
  const DiskImage image = create_image(1);
  for (std::int64_t key = 0; key < 1000; ++key) {
    Bytes& value = rows_[{key, 0}] = Bytes(kibibyte, '\0');
    std::ranges::generate(value,
                          [&] { return static_cast<char>(cluster_->get_simulation().get_random()()); });
  }
  cluster_->write_rows(table_, rows_);
  flush_shard(0, 0);
  run_for(5s);
  cluster_->crash_node(1);
  std::vector<std::string> damaged_paths;
  for (const std::string& path : cluster_->get_disk(0).list_files("/data")) {
    if (path.ends_with(".sst")) {
      cluster_->get_disk(0).flip_bit(path, 0);
      damaged_paths.push_back(path);
    }
  }
  accept_rollback(1, image);
  for (const std::string& path : damaged_paths) {
    ASSERT_TRUE(
        cluster_->get_simulation().run_until([&] { return !cluster_->get_disk(0).has_file(path); }, 600s));
  }
  run_for(1s);
  EXPECT_GT(cluster_->read_all_rows(table_).size(), rows_.size() / 2);
}

TEST_P(AcceptedRollbackTest, AnOrphanIsDeletedWhileOneOfThreeReplicasIsDown) {
  cluster_.emplace(ClusterOptions{.seed = GetParam(), .shard_count = 1});
  table_ = cluster_->create_table("rows", 3, 1);
  const auto replicas = cluster_->list_tablets(table_.id)[0].replicas;
  const std::size_t source = cluster_->get_node_index(replicas[0].node);
  const DiskImage image = create_image(source);
  cluster_->begin_move(table_.id, {}, 0, cluster_->add_node());
  ASSERT_TRUE(cluster_->run_until_converged());
  cluster_->crash_node(cluster_->get_node_index(replicas[1].node));
  accept_rollback(source, image);
  EXPECT_TRUE(cluster_->get_simulation().run_until(
      [&] { return cluster_->get_shard(source).storage->list_replicas().empty(); }, 30s));
}

TEST_P(AcceptedRollbackTest, AnAcceptedLossSurvivesAWipeOfEtcd) {
  cluster_.emplace(ClusterOptions{.seed = GetParam(), .node_count = 2, .shard_count = 1});
  table_ = cluster_->create_table("rows", 1, 1);
  write_new_rows();
  const std::size_t source = cluster_->get_node_index(cluster_->list_tablets(table_.id)[0].replicas[0].node);
  const DiskImage image = create_image(source);
  cluster_->begin_move(table_.id, {}, 0, 1 - source);
  ASSERT_TRUE(cluster_->run_until_converged());
  const NodeId replacement = cluster_->get_node_id(cluster_->add_node());
  cluster_->crash_node(1 - source);
  const auto replace_node = [&](topology::NodeRecord& node) -> Result<> {
    node.state = topology::NodeState::removed;
    node.is_data_loss_accepted = true;
    node.replacement = replacement;
    return {};
  };
  require(cluster_->run([&](server::Shard& shard) {
    return shard.catalog->update_node(cluster_->get_node_id(1 - source), replace_node, {});
  }));
  run_for(30s);
  ASSERT_EQ(cluster_->read_all_rows(table_).size(), 0);

  cluster_->get_metadata_server().restore_snapshot({});
  require(cluster_->run([](server::Shard& shard) {
    return shard.rpc->call(shard.rpc->get_local_address(), messages::RebuildMetadataRequest{},
                           {.timeout = 60s});
  }));
  accept_rollback(source, image);
  run_for(10s);
  EXPECT_EQ(cluster_->read_all_rows(table_), rows_);
}

TEST_P(AcceptedRollbackTest, AnUnrepairedReplicaPermitsNeitherDeletionNorRemoval) {
  for (const std::uint32_t replication_factor : {2, 3}) {
    create_cluster(replication_factor, replication_factor);
    cluster_->add_node();
    const std::array images{create_image(0), create_image(1)};
    cluster_->restart_node(0);
    cluster_->crash_node(0);
    accept_rollback(1, images[1]);
    const auto check_removal = [&](server::Shard& shard) {
      topology::NodeRecord node = *shard.view.get_snapshot()->find_node(cluster_->get_node_id(0));
      node.state = topology::NodeState::removed;
      return balancer::check_decommission(*shard.view.get_snapshot(), {}, node);
    };
    EXPECT_THAT(get_error_message(cluster_->run(check_removal)), testing::HasSubstr("--accept-data-loss"));
    cluster_->replace_disk(0, images[0]);
    EXPECT_THAT(get_error_message(cluster_->try_restart_node(0)), testing::HasSubstr("is not repaired yet"));
  }
}

TEST_P(AcceptedRollbackTest, TwoReplicasAreNotSettledBeforeTheirRepair) {
  create_cluster(2, 2);
  const DiskImage image = create_image(1);
  accept_rollback(1, image);
  ASSERT_TRUE(wait_until_balancer_settled());
  for (const topology::TabletRecord& tablet : cluster_->list_tablets(table_.id)) {
    EXPECT_GT(tablet.repaired_version, 0);
  }
}

TEST_P(AcceptedRollbackTest, ARaisedFloorIsNotSettledBeforeItsRepair) {
  cluster_.emplace(ClusterOptions{.seed = GetParam()});
  table_ = cluster_->create_table("rows", 3, 2, {.consistency_floor = Consistency::one});
  ASSERT_TRUE(wait_until_balancer_settled());
  const auto raise_floor = [](topology::TableRecord& table) -> Result<> {
    table.schema.options.consistency_floor = Consistency::quorum;
    return {};
  };
  require(cluster_->run(
      [&](server::Shard& shard) { return shard.catalog->update_table(table_.id, raise_floor, {}); }));
  ASSERT_TRUE(wait_until_balancer_settled());
  EXPECT_FALSE(cluster_->get_shard(0).view.get_snapshot()->find_table(table_.id)->is_floor_repair_due);
}

TEST_P(AcceptedRollbackTest, RowsOfAHalfThatHasMovedSinceAreKept) {
  const std::size_t source = create_sole_replica();
  const std::array images{create_image(0), create_image(1)};
  cluster_->begin_split(table_.id, {});
  ASSERT_TRUE(cluster_->run_until_converged());
  cluster_->begin_move(table_.id, TabletRange().get_child(1), 0, 1 - source);
  ASSERT_TRUE(cluster_->run_until_converged());
  for (int round = 0; round < 20; ++round) {
    const topology::TabletRecord half = cluster_->list_tablets(table_.id).front();
    require(cluster_->run(
        [&](server::Shard& shard) { return shard.catalog->change_tablets({{half, {half}}}, {}); }));
  }
  accept_rollback(1 - source, images[1 - source]);
  run_for(5s);
  accept_data_loss();
  run_for(30s);
  accept_rollback(source, images[source]);
  run_for(30s);
  EXPECT_EQ(cluster_->read_all_rows(table_), rows_);
}

TEST_P(AcceptedRollbackTest, TheIntactFilesOfADamagedOrphanAreKept) {
  const std::size_t source = create_sole_replica();
  write_new_rows();
  flush_shard(source, 0);
  damage_first_sstable(source);
  const std::array images{cluster_->get_disk(0).create_image(), cluster_->get_disk(1).create_image()};
  damage_first_sstable(source);  // Restores the bit.
  cluster_->begin_move(table_.id, {}, 0, 1 - source);
  ASSERT_TRUE(cluster_->run_until_converged());
  crash_all_nodes();
  for (const std::size_t index : {0, 1}) {
    accept_rollback(index, images[index]);
  }
  run_for(5s);
  accept_data_loss();
  run_for(30s);
  EXPECT_GE(cluster_->read_all_rows(table_).size(), rows_.size() / 2);
  EXPECT_TRUE(cluster_->run_until_converged());
}

TEST_P(AcceptedRollbackTest, QuartersThatHaveMergedTwiceSinceAreRebuilt) {
  cluster_.emplace(ClusterOptions{.seed = GetParam(), .shard_count = 1});
  table_ = cluster_->create_table("rows", 3, 1);
  write_new_rows();
  for (const TabletRange range : {TabletRange(), TabletRange().get_child(0), TabletRange().get_child(1)}) {
    cluster_->begin_split(table_.id, range);
    ASSERT_TRUE(cluster_->run_until_converged());
  }
  const DiskImage image = create_image(2);
  for (const std::size_t index : {2, 0, 0}) {
    const auto tablets = cluster_->list_tablets(table_.id);
    merge_halves(tablets[index], tablets[index + 1]);
    run_for(5s);
  }
  accept_rollback(2, image);
  run_for(10s);
  ASSERT_TRUE(cluster_->run_until_converged());
  EXPECT_EQ(cluster_->get_shard(2).storage->list_replicas().size(), 1);
  cluster_->crash_node(0);
  EXPECT_EQ(cluster_->read_all_rows(table_), rows_);
}

TEST_P(AcceptedRollbackTest, AnOrphanIsKeptIfItsSuccessorHasUndetectedDamage) {
  const std::size_t source = create_sole_replica();
  const DiskImage image = create_image(source);
  cluster_->begin_move(table_.id, {}, 0, 1 - source);
  ASSERT_TRUE(cluster_->run_until_converged());
  damage_first_sstable(1 - source);
  accept_rollback(source, image);
  run_for(10s);
  ASSERT_EQ(cluster_->get_shard(source).storage->list_replicas().size(), 1);
  accept_data_loss();
  run_for(30s);
  EXPECT_EQ(cluster_->read_all_rows(table_), rows_);
}

TEST_P(AcceptedRollbackTest, AnUnrepairedReplicaThatHasMovedPermitsNoDeletion) {
  create_cluster(3, 3);
  const std::size_t destination = cluster_->add_node();
  const std::array images{create_image(0), create_image(1)};
  cluster_->restart_node(0);
  cluster_->crash_node(0);
  accept_rollback(1, images[1]);
  for (const topology::TabletRecord& tablet : cluster_->list_tablets(table_.id)) {
    const auto source =
        std::ranges::find(tablet.replicas, cluster_->get_node_id(1), &topology::ReplicaLocation::node);
    cluster_->begin_move(table_.id, tablet.range, source - tablet.replicas.begin(), destination);
  }
  run_for(10s);
  ASSERT_EQ(count_local_rows(destination), rows_.size());
  cluster_->replace_disk(0, images[0]);
  EXPECT_THAT(get_error_message(cluster_->try_restart_node(0)), testing::HasSubstr("is not repaired yet"));
}

TEST_P(AcceptedRollbackTest, ARepairedReplicaCountsDuringTheRollbackOfAnother) {
  create_cluster(3, 3);
  accept_rollback(0, create_image(0));
  ASSERT_TRUE(wait_until_balancer_settled());
  cluster_->crash_node(2);
  accept_rollback(1, create_image(1));
  for (const topology::TabletRecord& tablet : cluster_->list_tablets(table_.id)) {
    EXPECT_FALSE(topology::is_rolled_back(tablet, cluster_->get_node_id(0)));
    EXPECT_TRUE(topology::is_rolled_back(tablet, cluster_->get_node_id(1)));
  }
}

TEST_P(AcceptedRollbackTest, ALowerFactorKeepsTheIntactFilesOfTheOnlyCopy) {
  cluster_.emplace(ClusterOptions{.seed = GetParam(), .node_count = 2, .shard_count = 1});
  table_ = cluster_->create_table("rows", 2, 1);
  const DiskImage image = create_image(1);
  for (int file_count = 0; file_count < 2; ++file_count) {
    write_new_rows();
    flush_shard(0, 0);
  }
  cluster_->crash_node(1);
  damage_first_sstable(0);
  SyncPoints& sync_points = cluster_->get_shard(0).runtime.sync_points;
  sync_points.hold("replica.rebuild.before_fence");
  accept_rollback(1, image);
  ASSERT_TRUE(cluster_->get_simulation().run_until(
      [&] { return sync_points.get_held_count("replica.rebuild.before_fence") > 0; }, 600s));
  run_for(10s);  // The balancer learns of the damage.
  const auto lower_factor = [](topology::KeyspaceRecord& keyspace) -> Result<> {
    keyspace.replication_factor = 1;
    return {};
  };
  require(cluster_->run([&](server::Shard& shard) {
    return shard.catalog->update_keyspace(table_.keyspace, lower_factor, {});
  }));
  run_for(10s);
  sync_points.release_all();
  run_for(60s);
  ASSERT_TRUE(cluster_->run_until_converged());
  EXPECT_EQ(cluster_->list_tablets(table_.id).front().replicas.size(), 1);
  EXPECT_GE(cluster_->read_all_rows(table_).size(), rows_.size() / 2);
}

TEST_P(AcceptedRollbackTest, TheIntactFilesOfAnOrphanWithABadSectorAreKept) {
  const std::size_t source = create_sole_replica();
  auto paths = cluster_->get_disk(source).list_files("/data");
  std::erase_if(paths, [](const std::string& path) { return !path.ends_with(".sst"); });
  write_new_rows();
  flush_shard(source, 0);
  const std::array images{create_image(0), create_image(1)};
  cluster_->begin_move(table_.id, {}, 0, 1 - source);
  ASSERT_TRUE(cluster_->run_until_converged());
  crash_all_nodes();
  accept_rollback(source, images[source]);
  cluster_->get_disk(source).set_fault_hook(
      [paths](std::string_view operation, const std::string& path) -> Result<> {
        if (operation == "read" && path == paths.at(0)) {
          return make_error(ErrorCode::io, "bad sector in {}", path);
        }
        return {};
      });
  accept_rollback(1 - source, images[1 - source]);
  run_for(5s);
  accept_data_loss();
  run_for(120s);
  EXPECT_GE(cluster_->read_all_rows(table_).size(), rows_.size() / 2);
  EXPECT_TRUE(cluster_->run_until_converged());
}

TEST_P(AcceptedRollbackTest, ADamagedParentOfASplitIsRebuilt) {
  cluster_.emplace(ClusterOptions{.seed = GetParam(), .shard_count = 1});
  table_ = cluster_->create_table("rows", 3, 1);
  write_new_rows();
  run_for(1s);
  flush_shard(2, 0);
  damage_first_sstable(2);
  const DiskImage image = cluster_->get_disk(2).create_image();
  damage_first_sstable(2);  // Restores the bit.
  cluster_->begin_split(table_.id, {});
  ASSERT_TRUE(cluster_->run_until_converged());
  accept_rollback(2, image);
  run_for(30s);
  ASSERT_TRUE(cluster_->run_until_converged());
  cluster_->crash_node(0);
  const auto read_table = [&](server::Shard& shard) { return read_rows(shard, table_); };
  const auto rows = cluster_->run_on_shard(cluster_->get_shard(1), read_table);
  ASSERT_TRUE(rows) << "the damaged parent was not replaced";
  EXPECT_EQ(*rows, rows_);
}

TEST_P(AcceptedRollbackTest, ADamagedParentThatIsTheOnlyCopyKeepsItsIntactFiles) {
  const std::size_t index = create_sole_replica();
  write_new_rows();
  flush_shard(index, 0);
  damage_first_sstable(index);
  const DiskImage image = cluster_->get_disk(index).create_image();
  damage_first_sstable(index);  // Restores the bit.
  cluster_->begin_split(table_.id, {});
  ASSERT_TRUE(cluster_->run_until_converged());
  accept_rollback(index, image);
  run_for(30s);
  ASSERT_TRUE(cluster_->run_until_converged());
  EXPECT_GE(cluster_->read_all_rows(table_).size(), rows_.size() / 2);
  EXPECT_FALSE(cluster_->get_disk(index).has_file("/data/rolled-back"));
}

}  // namespace
}  // namespace tabletdb::test
