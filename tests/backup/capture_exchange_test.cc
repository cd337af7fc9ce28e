// Other nodes take over during the uploads: from a node that is lost or full, and from one that keeps the
// files of departed tablets.
#include "storage/files/file_registry.h"
#include "tests/backup/backup_cluster.h"

namespace tabletdb::backup {
namespace {

// Three racks have a node that is two thirds full and an empty one. The uploads are stalled, and after the
// overwrites no tablet can be captured again.
class StalledScaleOut : public testing::Test {
 protected:
  StalledScaleOut() {
    cluster.write_rows(schema, rows);
    cluster.flush_all_replicas();
    cluster.get_simulation().run_for(2s);
    set_compaction_paused(true);
    cluster.set_upload_rate(stalled_rate);
    backup = cluster.run_until_transferring(cluster.start_backup()).id;
    cluster.write_rows(schema, generate_rows(0, 200, 8));
    while (cluster.get_node_count() < 6) {
      cluster.add_node();
    }
  }

  void set_compaction_paused(bool is_paused) {
    cluster.update_cluster(
        [&](topology::ClusterRecord& record) { record.background_work.is_compaction_paused = is_paused; });
  }
  std::size_t find_slot(const topology::TabletRecord& tablet, std::size_t node_index) {
    return std::ranges::find(tablet.replicas, cluster.get_node_id(node_index),
                             &topology::ReplicaLocation::node) -
           tablet.replicas.begin();
  }
  // To the empty node of the rack.
  void begin_move(const topology::TabletRecord& tablet, std::size_t node_index) {
    cluster.begin_move(schema.id, tablet.range, find_slot(tablet, node_index), node_index + 3);
  }
  [[nodiscard]] std::uint64_t get_held_bytes(std::size_t node_index) {
    return cluster.get_shard(node_index).storage->get_budget().get_pinned_bytes();
  }
  void expect_restored_rows() {
    cluster.set_upload_rate(0);
    const JobStatus job = cluster.run_until_finished(backup);
    ASSERT_EQ(job.state, JobState::complete) << job.message;
    BackupCluster target({.seed = 2, .shard_count = 1});
    target.copy_store_from(cluster);
    EXPECT_TRUE(target.restore_rows("events") == rows);
  }

  BackupCluster cluster{{.shard_count = 1, .disk_capacity_bytes = 16 * mebibyte, .rack_count = 3}};
  TableSchema schema = cluster.create_table("events", 3, 64, make_unsplit_options());
  std::vector<topology::TabletRecord> tablets = cluster.list_tablets(schema.id);
  RowMap rows = generate_rows(0, 1200, 8000);
  BackupId backup;
};

TEST_F(StalledScaleOut, ReplacesTheCapturesOfALostNodeAtOnce) {
  cluster.get_simulation().run_for(10s);
  cluster.crash_node(2);
  cluster.get_simulation().run_for(15s);
  EXPECT_THAT(cluster.get_job(backup).message, testing::HasSubstr("were replaced by spare ones"));
  expect_restored_rows();
}

TEST_F(StalledScaleOut, KeepsTheCapturesOfANodeThatRestarts) {
  cluster.get_simulation().run_for(10s);
  cluster.crash_node(2);
  cluster.get_simulation().run_for(5s);
  cluster.restart_node(2);
  cluster.get_simulation().run_for(30s);
  EXPECT_EQ(cluster.get_job(backup).message, "");
}

// Compactions and new rows fill node 1, while the only other node of its rack receives a move.
TEST_F(StalledScaleOut, SurvivesAFullNodeAndALostOne) {
  cluster.hold_everywhere("backup.handover.before_offer");
  cluster.flush_all_replicas();
  set_compaction_paused(false);
  for (const auto& replica : cluster.get_shard(1).storage->list_replicas()) {
    replica->get_compactions().request_major();
  }
  cluster.get_simulation().run_for(60s);
  const storage::DiskBudget& budget = cluster.get_shard(1).storage->get_budget();
  ASSERT_GT(budget.get_used_bytes(), budget.get_capacity_bytes() / 100 * 85);
  set_compaction_paused(true);
  cluster.hold_everywhere("replica.move.before_handoff");
  begin_move(tablets.back(), 1);
  cluster.run_until_held("replica.move.before_handoff");
  cluster.release_everywhere("backup.handover.before_offer");
  for (std::int64_t key = 2000; key < 2240; key += 2) {
    cluster.write_rows(schema, generate_rows(key, 2, 8000));
    cluster.get_simulation().run_for(200ms);
  }
  EXPECT_EQ(cluster.count_hits("backup.pins_dropped"), 0);
  cluster.crash_node(2);
  expect_restored_rows();
}

// The parameter is the index of a node that is lost afterwards.
class StrandedFiles : public StalledScaleOut, public testing::WithParamInterface<std::size_t> {};

INSTANTIATE_TEST_SUITE_P(LostNodes, StrandedFiles, testing::Values(0, 2, 4));

// Node 1 hands over no pin, as if its successor had copied other replicas.
TEST_P(StrandedFiles, AreFreedWithoutAnUploadAndTheBackupSurvivesALostNode) {
  cluster.get_shard(1).runtime.sync_points.hold("backup.handover.before_offer");
  for (const topology::TabletRecord& tablet : tablets | std::views::take(5)) {
    begin_move(tablet, 1);
  }
  cluster.run_until([&] { return get_held_bytes(1) > 0; }, "node 1 holds files");
  ASSERT_TRUE(cluster.run_until_converged());
  cluster.get_simulation().run_for(3s);
  EXPECT_EQ(get_held_bytes(1), 0);
  cluster.crash_node(GetParam());
  expect_restored_rows();
}

}  // namespace
}  // namespace tabletdb::backup
