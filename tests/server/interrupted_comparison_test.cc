// A disk is rolled back during or after a repair or a rebuild, and no position on any other disk or in etcd
// reveals that.
#include "repair/range_repair.h"
#include "tests/server/recovery_fixture.h"
#include "topology/placement.h"

namespace tabletdb::test {
namespace {

class InterruptedComparisonTest : public RecoveryFixture {
 protected:
  using DiskImage = simulation::SimulatedDisk::Image;

  void create_table(std::size_t node_count, std::uint32_t tablet_count) {
    cluster_.emplace(ClusterOptions{.seed = GetParam(), .node_count = node_count, .shard_count = 1});
    table_ = cluster_->create_table("rows", node_count, tablet_count);
    write_new_rows();
    run_for(2s);
    old_id_ = cluster_->get_node_id(2);
  }

  SyncPoints& get_sync_points(std::size_t node_index) {
    return cluster_->get_process(node_index).get_runtime().sync_points;
  }

  void run_until_held(std::size_t node_index, const std::string& point) {
    SyncPoints& points = get_sync_points(node_index);
    ASSERT_TRUE(cluster_->get_simulation().run_until([&] { return points.get_held_count(point) > 0; }));
  }

  void restart_without_catch_up(std::size_t node_index) {
    cluster_->begin_restart_node(node_index);
    get_sync_points(node_index).hold("repair.catch_up.before_pull");
    ASSERT_TRUE(cluster_->get_simulation().run_until([&] { return cluster_->is_serving(node_index); }));
  }

  void restart_without_positions(std::size_t node_index, DiskImage image) {
    image.inode_numbers.erase("/data/positions");
    cluster_->replace_disk(node_index, image);
    restart_without_catch_up(node_index);
  }

  // Node 2 lacks rows that are too old for its confirmation. Node 0 repairs them, and is paused at `point`
  // while the disk of node 2 is rolled back to the start of the comparison. Returns when the repair has
  // ended.
  Result<std::uint64_t> roll_back_during_repair(const std::string& point) {
    create_table(3, 1);
    cluster_->stop_node(2);
    write_new_rows();
    flush_shard(0, 0);
    flush_shard(1, 0);
    run_for(10s);
    restart_without_catch_up(2);
    run_for(10s);
    server::Shard& shard = cluster_->get_shard(0);
    get_sync_points(0).hold("repair.before_sync");
    get_sync_points(0).hold(point);
    std::optional<Result<std::uint64_t>> result;
    TaskGroup tasks(shard.runtime.executor);
    tasks.spawn([&]() -> Task<> {
      result = co_await repair::repair_range(*shard.coordinator, *shard.catalog, table_.id, {}, {});
    });
    run_until_held(0, "repair.before_sync");
    run_for(2s);
    cluster_->set_metadata_reachable(2, false);
    const DiskImage image = cluster_->get_disk(2).create_image();
    get_sync_points(0).release("repair.before_sync");
    run_until_held(0, point);
    cluster_->get_process(0).set_paused(true);
    cluster_->replace_disk(2, image);
    cluster_->set_metadata_reachable(2, true);
    cluster_->crash_node(1);
    restart_without_positions(1, cluster_->get_disk(1).create_image());
    cluster_->begin_restart_node(2);
    get_sync_points(2).hold("repair.catch_up.before_pull");
    run_for(10s);
    cluster_->get_process(0).set_paused(false);
    run_for(20ms);
    get_sync_points(0).release(point);
    cluster_->run_on_shard(shard, [&](server::Shard&) { return tasks.join(); });
    return *result;
  }

  void repair_range(TabletRange range) {
    require(cluster_->run([&](server::Shard& shard) {
      return repair::repair_range(*shard.coordinator, *shard.catalog, table_.id, range, {});
    }));
  }

  // Leaves node 2 down.
  void restore_image_without_witness(const DiskImage& image) {
    crash_all_nodes();
    DiskImage disk = image;
    disk.inode_numbers.erase("/data/positions");
    cluster_->replace_disk(2, disk);
    for (const std::size_t index : {0, 1}) {
      restart_without_positions(index, cluster_->get_disk(index).create_image());
    }
  }

  std::size_t count_local_rows(std::size_t node_index) {
    server::Shard& shard = cluster_->get_shard(node_index);
    const ReadCommand command{.table = table_.id};
    RowMap rows;
    for (const auto& replica : shard.storage->list_replicas()) {
      const auto read_replica = [&](server::Shard&) { return replica->read(command); };
      add_rows(table_, require(cluster_->run_on_shard(shard, read_replica)), rows);
    }
    return rows.size();
  }

  NodeId old_id_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, InterruptedComparisonTest, testing::Range<std::uint64_t>(1, 4));

TEST_P(InterruptedComparisonTest, ARepairIsNotPublishedIfAReplicaHasLostIt) {
  std::ignore = roll_back_during_repair("repair.after_sync");
  ASSERT_EQ(cluster_->get_node_id(2), old_id_);
  const bool is_published = cluster_->list_tablets(table_.id).front().repaired_version > 0;
  EXPECT_EQ(is_published, count_local_rows(2) == rows_.size());
}

TEST_P(InterruptedComparisonTest, ARepairComparesAgainAfterARestartOfAReplica) {
  create_table(3, 1);
  server::Shard& shard = cluster_->get_shard(0);
  get_sync_points(0).hold("repair.after_sync");
  TaskGroup tasks(shard.runtime.executor);
  tasks.spawn([&]() -> Task<> {
    require(co_await repair::repair_range(*shard.coordinator, *shard.catalog, table_.id, {}, {}));
  });
  run_until_held(0, "repair.after_sync");
  cluster_->restart_node(2);
  run_for(3s);
  get_sync_points(0).release_all();
  cluster_->run_on_shard(shard, [&](server::Shard&) { return tasks.join(); });
  EXPECT_EQ(get_sync_points(0).get_hit_count("repair.after_sync"), 2);
}

TEST_P(InterruptedComparisonTest, ARollbackJustBeforeTheEndOfARepairIsFound) {
  std::ignore = roll_back_during_repair("repair.before_publish");
  EXPECT_GT(get_sync_points(2).get_hit_count("server.boot.rollback"), 0);
  run_for(30s);
  EXPECT_NE(cluster_->get_node_id(2), old_id_);
}

TEST_P(InterruptedComparisonTest, ADiskFromBeforeARepairAndAMergeIsRebuilt) {
  for (const std::size_t repaired_half : {0, 1}) {
    rows_.clear();
    create_table(3, 2);
    cluster_->set_metadata_reachable(2, false);
    const DiskImage image = cluster_->get_disk(2).create_image();
    repair_range(TabletRange().get_child(repaired_half));
    restore_image_without_witness(image);
    const std::vector<topology::TabletRecord> halves = cluster_->list_tablets(table_.id);
    require(cluster_->run([&](server::Shard& shard) {
      const topology::TabletChange merge{
          halves[0], {*topology::merge_tablets(halves[0], halves[1])}, halves[1]};
      return shard.catalog->change_tablets({merge}, {});
    }));
    cluster_->set_metadata_reachable(2, true);
    cluster_->restart_node(2);
    EXPECT_NE(cluster_->get_node_id(2), old_id_) << repaired_half;
    EXPECT_EQ(cluster_->read_all_rows(table_), rows_);
  }
}

TEST_P(InterruptedComparisonTest, ADiskFromBeforeARepairDoesNotStartWithoutEtcd) {
  create_table(3, 1);
  cluster_->set_metadata_reachable(2, false);
  const DiskImage image = cluster_->get_disk(2).create_image();
  repair_range({});
  restore_image_without_witness(image);
  EXPECT_THAT(get_error_message(cluster_->try_restart_node(2)), testing::HasSubstr("was rolled back"));
  cluster_->set_metadata_reachable(2, true);
  cluster_->restart_node(2);
  EXPECT_NE(cluster_->get_node_id(2), old_id_);
}

// A source can have lost a write that it shared only with the lost node 3 and with node 4, which is down.
TEST_P(InterruptedComparisonTest, ARebuildDoesNotCountASourceThatLostPowerDuringTheCopy) {
  create_table(5, 1);
  const std::size_t destination = cluster_->add_node();
  const std::string point = "replica.transfer.before_compare";
  get_sync_points(destination).hold(point);
  cluster_->crash_node(3);
  cluster_->crash_node(4);
  set_node_state(cluster_->get_node_id(3), topology::NodeState::removed);
  run_until_held(destination, point);
  // One of the two can be the source that has been copied already.
  for (const std::size_t index : {1, 2}) {
    cluster_->crash_node(index);
    restart_without_positions(index, cluster_->get_disk(index).create_image());
    ASSERT_FALSE(cluster_->get_shard(index).unconfirmed_replicas.is_empty());
  }
  get_sync_points(destination).release_all();
  run_for(30s);
  EXPECT_FALSE(cluster_->list_tablets(table_.id).front().has_only_voters());
  cluster_->restart_node(4);
  run_for(30s);
  EXPECT_TRUE(cluster_->list_tablets(table_.id).front().has_only_voters());
  EXPECT_EQ(count_local_rows(destination), rows_.size());
}

}  // namespace
}  // namespace tabletdb::test
