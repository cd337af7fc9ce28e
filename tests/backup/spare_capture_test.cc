#include "tests/backup/backup_cluster.h"

namespace tabletdb::backup {
namespace {

class SpareCapture : public testing::Test {
 protected:
  SpareCapture() {
    cluster.write_rows(schema, rows);
    cluster.set_upload_rate(stalled_rate);
  }

  // Runs `change_tablet` after the captures of the other nodes, and before that of `late_node_index`.
  BackupId start_backup_during_change(std::size_t late_node_index,
                                      const std::function<void()>& change_tablet) {
    cluster.get_shard(late_node_index).runtime.sync_points.hold("backup.capture_flushed");
    const BackupId backup = cluster.start_backup();
    cluster.run_until_held("backup.capture_flushed");
    cluster.get_simulation().run_for(200ms);
    change_tablet();
    cluster.get_simulation().run_for(200ms);
    cluster.release_everywhere("backup.capture_flushed");
    return backup;
  }

  // The overwrite rules out a second capture.
  void expect_survives_pin_loss(BackupId backup, std::size_t node_index) {
    cluster.run_until_transferring(backup);
    cluster.get_simulation().run_for(2s);
    cluster.write_rows(schema, generate_rows(0, 40, 20));
    cluster.release_pins(cluster.get_shard(node_index));
    cluster.set_upload_rate(0);
    const JobStatus job = cluster.run_until_finished(backup);
    ASSERT_EQ(job.state, JobState::complete) << job.message;
    EXPECT_THAT(job.message, testing::Not(testing::HasSubstr("captured again")));
    EXPECT_EQ(cluster.restore_rows("events"), rows);
  }

  BackupCluster cluster{{.shard_count = 1}};
  TableSchema schema = cluster.create_table("events", 3, 1, make_unsplit_options());
  RowMap rows = generate_rows(0, 40, 100);
};

TEST_F(SpareCapture, IsTakenOnANodeThatRestartsDuringTheCaptures) {
  cluster.crash_node(2);
  const BackupId backup = cluster.start_backup();
  cluster.run_until([&] { return !cluster.list_pins().empty(); }, "a replica is captured");
  cluster.get_simulation().run_for(5s);
  cluster.restart_node(2);
  expect_survives_pin_loss(backup, 1);
}

TEST_F(SpareCapture, IsAwaitedAfterSlowFirstCaptures) {
  cluster.crash_node(2);
  cluster.hold_everywhere("backup.capture_flushed");
  const BackupId backup = cluster.start_backup();
  cluster.get_simulation().run_for(35s);
  cluster.release_everywhere("backup.capture_flushed");
  cluster.get_simulation().run_for(5s);
  cluster.restart_node(2);
  expect_survives_pin_loss(backup, 1);
}

// Node 0 still holds the compacted files of its own capture when it receives another replica.
TEST_F(SpareCapture, DoesNotShareANodeWithAnotherCapture) {
  const std::size_t new_node_index = cluster.add_node();
  const BackupId backup = cluster.run_until_transferring(cluster.start_backup()).id;
  cluster.get_simulation().run_for(2s);
  const topology::TabletRecord tablet = cluster.list_tablets(schema.id).at(0);
  const std::size_t node_index = cluster.get_node_index(tablet.replicas[0].node);
  cluster.write_to_slots(schema.id, make_partition_deletion(1000, cluster.get_wall_time()), {0});
  cluster.flush_all_replicas();
  cluster.compact_replica(tablet, 0);
  for (const auto& [slot, destination] : {std::pair(0, new_node_index), std::pair(1, node_index)}) {
    cluster.begin_move(schema.id, tablet.range, slot, destination);
    ASSERT_TRUE(cluster.run_until_converged());
  }
  expect_survives_pin_loss(backup, node_index);
}

TEST_F(SpareCapture, IsNotAwaitedWhileLargeBatchesAreLogged) {
  cluster.write_logged_batch(schema, rows);
  cluster.crash_node(2);
  cluster.get_simulation().run_for(10s);
  const BackupId backup = cluster.start_backup();
  for (std::int64_t first_key = 100; cluster.get_job(backup).state == JobState::preparing; first_key += 2) {
    cluster.write_logged_batch(schema, generate_rows(first_key, 2, 100 * kibibyte));
    cluster.get_simulation().run_for(100ms);
  }
  const std::size_t row_count = cluster.read_newest_manifest(backup).tables.at(0).batch_partitions.size();
  EXPECT_GT(row_count, 0);
  EXPECT_LT(row_count, 60);
}

TEST_F(SpareCapture, IsNotAwaitedAfterATruncation) {
  cluster.write_logged_batch(schema, rows);
  cluster.crash_node(2);
  const BackupId backup = cluster.start_backup();
  cluster.run_until([&] { return !cluster.list_pins().empty(); }, "a replica is captured");
  cluster.get_simulation().run_for(5s);
  cluster.write_logged_batch(schema,
                             generate_rows(100, 5, 10));  // Must not be added to the earlier captures.
  require(cluster.run([&](server::Shard& shard) { return shard.catalog->truncate_table(schema.id, {}); }));
  cluster.set_upload_rate(0);
  const JobStatus job = cluster.run_until_finished(backup);
  ASSERT_EQ(job.state, JobState::complete) << job.message;
  cluster.restart_node(2);
  EXPECT_EQ(cluster.restore_rows("events"), rows);
}

TEST_F(SpareCapture, IsRepeatedAfterALongOutageOfTheBatchLog) {
  cluster.write_logged_batch(schema, rows);
  cluster.hold_everywhere("backup.tables_captured");
  cluster.crash_node(2);
  const BackupId backup = cluster.start_backup();
  const std::size_t follower_index = 1 - cluster.run_until_held("backup.tables_captured");
  cluster.release_everywhere("backup.tables_captured");
  cluster.get_simulation().run_for(3s);
  rows = generate_rows(0, 40, 20);
  cluster.write_logged_batch(schema, rows);
  cluster.crash_node(follower_index);
  cluster.get_simulation().run_for(62s);
  cluster.restart_node(follower_index);
  cluster.restart_node(2);
  cluster.set_upload_rate(0);
  const JobStatus job = cluster.run_until_finished(backup);
  ASSERT_EQ(job.state, JobState::complete) << job.message;
  EXPECT_EQ(cluster.restore_rows("events"), rows);
}

// The parameters are the indexes of the node that captures late, and of the node that loses its pins.
class LateSpareCapture : public SpareCapture,
                         public testing::WithParamInterface<std::tuple<std::size_t, std::size_t>> {};

TEST_P(LateSpareCapture, HasThePurgeHorizonOfTheOtherCaptures) {
  const auto [late_node_index, lost_node_index] = GetParam();
  const BackupId backup = start_backup_during_change(late_node_index, [&] {
    const topology::TabletRecord tablet = cluster.list_tablets(schema.id).at(0);
    topology::TabletRecord repaired_tablet = tablet;
    repaired_tablet.purge_horizon = repaired_tablet.next_purge_horizon = tablet.next_purge_horizon + 1s;
    require(cluster.run([&](server::Shard& shard) {
      return shard.catalog->change_tablets({{tablet, {repaired_tablet}}}, {});
    }));
  });
  expect_survives_pin_loss(backup, lost_node_index);
}

TEST_P(LateSpareCapture, ReplacesACaptureAcrossASplit) {
  const auto [late_node_index, lost_node_index] = GetParam();
  const BackupId backup = start_backup_during_change(late_node_index, [&] {
    cluster.begin_split(schema.id, {});
    ASSERT_TRUE(cluster.run_until_converged());
  });
  expect_survives_pin_loss(backup, lost_node_index);
}

INSTANTIATE_TEST_SUITE_P(Nodes, LateSpareCapture,
                         testing::Combine(testing::Range(0UZ, 3UZ), testing::Range(0UZ, 3UZ)));

}  // namespace
}  // namespace tabletdb::backup
