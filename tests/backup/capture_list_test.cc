// Faults between the first captures of a backup and the time at which the store has their list.
#include "tests/backup/backup_fixture.h"

namespace tabletdb::backup {
namespace {

class CaptureList : public BackupFixture {
 protected:
  void restart_all_nodes() {
    for (std::size_t index = 0; index < cluster.get_node_count(); ++index) {
      cluster.crash_node(index);
    }
    for (std::size_t index = 0; index < cluster.get_node_count(); ++index) {
      cluster.restart_node(index);
    }
  }
};

TEST_F(CaptureList, IsTakenAgainIfTheLeaderFailsDuringASlowWrite) {
  cluster.set_upload_rate(stalled_rate);
  cluster.hold_everywhere("backup.before_pending_manifest");
  const BackupId backup = cluster.start_backup();
  cluster.run_until_held("backup.before_pending_manifest");
  cluster.get_simulation().run_for(5s);
  cluster.write_rows(schema, generate_rows(0, 200, 8));
  restart_all_nodes();
  cluster.set_upload_rate(0);
  cluster.expect_complete(backup);
}

TEST_F(CaptureList, IsFoundIfTheLeaderFailsBeforeItRecordsTheWrite) {
  cluster.hold_everywhere("backup.pending_manifest_written");
  const BackupId backup = start_stalled_backup();
  cluster.write_rows(schema, generate_rows(0, 200, 8));
  restart_all_nodes();
  cluster.set_upload_rate(0);
  cluster.expect_complete(backup);
  EXPECT_TRUE(cluster.restore_rows("events") == rows);
}

TEST_F(CaptureList, StaysValidWhileTheLeaderCannotReachACoordinatorForTenSeconds) {
  cluster.write_logged_batch(schema, generate_rows(200, 2, 10));
  cluster.get_simulation().run_for(1s);
  cluster.hold_everywhere("backup.tables_captured");
  const BackupId backup = cluster.start_backup();
  const std::size_t leader_index = cluster.run_until_held("backup.tables_captured");
  const std::size_t coordinator_index = (leader_index + 1) % 3;
  const auto set_link_blocked = [&](bool is_blocked) {
    cluster.get_simulation().set_link_blocked(cluster.get_host(leader_index),
                                              cluster.get_host(coordinator_index), is_blocked);
  };
  cluster.write_logged_batch(schema, generate_rows(202, 2, 10), coordinator_index);
  set_link_blocked(true);
  cluster.get_simulation().run_for(10s);
  set_link_blocked(false);
  cluster.release_everywhere("backup.tables_captured");
  cluster.expect_complete(backup);
  EXPECT_EQ(cluster.count_hits("backup.batch_missed"), 0);
}

TEST_F(CaptureList, ReportsPinsThatWereDroppedBeforeARestart) {
  cluster.set_upload_rate(stalled_rate);
  cluster.hold_everywhere("backup.tables_captured");
  const BackupId backup = cluster.start_backup();
  cluster.run_until_held("backup.tables_captured");
  cluster.write_rows(schema, generate_rows(0, 200, 8));
  cluster.flush_all_replicas();
  const topology::TabletRecord tablet = cluster.list_tablets(schema.id).at(0);
  cluster.compact_replica(tablet, 0);
  cluster.get_shard(tablet.replicas[0]).storage->get_budget().set_available_bytes(0);
  cluster.run_until([&] { return cluster.count_hits("backup.pins_dropped") > 0; }, "pins are dropped");
  cluster.get_simulation().run_for(1s);
  restart_all_nodes();
  EXPECT_THAT(cluster.run_until_transferring(backup).message, testing::HasSubstr("dropped pins"));
}

}  // namespace
}  // namespace tabletdb::backup
