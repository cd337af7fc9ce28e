#include "storage/files/file_registry.h"
#include "tests/backup/backup_cluster.h"

namespace tabletdb::backup {
namespace {

// Node 0 is two thirds full, and a backup whose store is down pins all its files. Node 1 is empty.
class PinHandover : public testing::Test {
 protected:
  PinHandover() {
    cluster.write_rows(schema, rows);
    cluster.add_node();
    set_compaction_paused(true);
    cluster.set_upload_rate(stalled_rate);
    backup = cluster.run_until_transferring(cluster.start_backup()).id;
    cluster.set_store_down(true);
    cluster.set_upload_rate(0);
    // After these overwrites, the loss of any pin fails the backup.
    cluster.write_rows(schema, generate_rows(0, 200, 8));
    cluster.flush_all_replicas();
  }

  void set_compaction_paused(bool is_paused) {
    cluster.update_cluster(
        [&](topology::ClusterRecord& record) { record.background_work.is_compaction_paused = is_paused; });
  }

  [[nodiscard]] std::uint64_t get_held_bytes(std::size_t node_index) {
    return cluster.get_shard(node_index).storage->get_file_registry().get_space_usage().pinned_bytes;
  }

  void expect_complete_without_a_second_capture() {
    cluster.set_store_down(false);
    EXPECT_EQ(cluster.expect_complete(backup).message, "");
    EXPECT_EQ(get_held_bytes(0) + get_held_bytes(1), 0);
    BackupCluster target({.seed = 2, .node_count = 1});
    target.copy_store_from(cluster);
    EXPECT_TRUE(target.restore_rows("events") == rows);
  }

  BackupCluster cluster{{.node_count = 1, .shard_count = 1, .disk_capacity_bytes = 16 * mebibyte}};
  TableSchema schema = cluster.create_table("events", 1, 16, make_unsplit_options());
  std::vector<topology::TabletRecord> tablets = cluster.list_tablets(schema.id);
  RowMap rows = generate_rows(0, 1200, 8000);
  BackupId backup;
};

TEST_F(PinHandover, FreesTheSourceOfAMoveWhileTheStoreIsDown) {
  const std::size_t pin_count = cluster.list_pins().size();
  const std::uint64_t used_bytes = cluster.get_disk(0).get_used_bytes();
  for (const topology::TabletRecord& tablet : tablets | std::views::take(8)) {
    cluster.begin_move(schema.id, tablet.range, 0, 1);
  }
  ASSERT_TRUE(cluster.run_until_converged());
  cluster.get_simulation().run_for(200ms);
  EXPECT_EQ(get_held_bytes(0) + get_held_bytes(1), 0);
  EXPECT_LT(cluster.get_disk(0).get_used_bytes(), used_bytes - 4'000'000);
  EXPECT_EQ(cluster.list_pins().size(), pin_count);
  expect_complete_without_a_second_capture();
}

TEST_F(PinHandover, AShardWithSlowStepsRanksAndReportsItsPinsLessOften) {
  server::Shard& shard = cluster.get_shard(0);
  TaskGroup changes(shard.runtime.executor);
  changes.spawn([&]() -> Task<> {
    while (co_await sleep_for(10ms, changes.get_stop_token())) {
      shard.storage->get_durable_pins().get_change_condition().notify_all();
    }
  });
  cluster.get_simulation().set_step_duration(2ms);
  const std::size_t ranking_count = shard.runtime.sync_points.get_hit_count("backup.pins_ranked");
  const std::size_t report_count = shard.runtime.sync_points.get_hit_count("backup.progress_reported");
  cluster.get_simulation().run_for(10s);
  EXPECT_LT(shard.runtime.sync_points.get_hit_count("backup.pins_ranked") - ranking_count, 25);
  EXPECT_LT(shard.runtime.sync_points.get_hit_count("backup.progress_reported") - report_count, 10);
  cluster.get_simulation().set_step_duration({});
  cluster.run([&](server::Shard&) { return changes.close(); });
}

// Each step in the class of the uploads then takes 10 s on the leader.
class PinHandoverOnBusyLeader : public PinHandover {
 protected:
  PinHandoverOnBusyLeader() {
    cluster.get_simulation().set_step_duration(100us);
    for (int count = 0; count < 100'000; ++count) {
      busy_tasks.spawn([this]() -> Task<> {
        while (!busy_tasks.get_stop_token().stop_requested()) {
          co_await yield();
        }
      });
    }
  }
  ~PinHandoverOnBusyLeader() override {
    cluster.get_simulation().set_step_duration({});
    cluster.run([this](server::Shard&) { return busy_tasks.close(); });
  }

  TaskGroup busy_tasks{cluster.get_shard(0).runtime.executor, SchedulingClass::backup};
};

TEST_F(PinHandoverOnBusyLeader, FreesTheSourceOfAMove) {
  const MoveId move = cluster.begin_move(schema.id, tablets[0].range, 0, 1);
  cluster.run_until([&] { return get_held_bytes(0) > 0; }, fmt::format("the cleanup of move {}", move));
  EXPECT_TRUE(cluster.get_simulation().run_until([&] { return get_held_bytes(0) == 0; }, 2s));
}

TEST_F(PinHandoverOnBusyLeader, ReleasesAFileRightAfterItsUpload) {
  cluster.set_store_down(false);
  const auto get_statistics = [&] { return cluster.get_shard(0).backup->get_statistics(); };
  cluster.run_until([&] { return get_statistics().max_release_delay > Duration(); }, "a file is released",
                    10min);
  EXPECT_LT(get_statistics().max_release_delay, 1s);
}

TEST_F(PinHandoverOnBusyLeader, DriverReleasesThePinsOfACancelledBackup) {
  require(cluster.call_operator(CancelJobRequest{backup}));
  EXPECT_TRUE(cluster.get_simulation().run_until([&] { return cluster.list_pins().empty(); }, 3s));
}

TEST_F(PinHandover, CopiesHeldFilesFromANodeThatListensOnAllAddresses) {
  cluster.stop_node(0);
  cluster.configure_node(0, [](server::NodeOptions& options) { options.listen_address = "0.0.0.0"; });
  cluster.restart_node(0);
  set_compaction_paused(false);
  cluster.compact_replica(tablets[0], 0);
  ASSERT_GT(get_held_bytes(0), 0);
  EXPECT_TRUE(cluster.get_simulation().run_until([&] { return get_held_bytes(0) == 0; }, 30s));
  expect_complete_without_a_second_capture();
}

TEST_F(PinHandover, ANodeThatIsDeniedAccessAdoptsPinsOnlyIfTheSenderIsDeniedToo) {
  // Of the two uploaders, only the receiver asks for the probe object.
  std::string denied_path = "/pending/";
  cluster.get_store_disk().set_fault_hook([&](std::string_view, const std::string& path) -> Result<> {
    return make_error(ErrorCode::io, "HEAD failed: HTTP {}", path.contains(denied_path) ? 403 : 503);
  });
  cluster.begin_move(schema.id, tablets[0].range, 0, 1);
  ASSERT_TRUE(cluster.run_until_converged());
  cluster.get_simulation().run_for(10s);
  EXPECT_GT(get_held_bytes(0), 0);
  denied_path = "/";
  cluster.get_simulation().run_for(10s);
  EXPECT_EQ(get_held_bytes(0), 0);
  expect_complete_without_a_second_capture();
}

TEST_F(PinHandover, ADestinationDoesNotRewriteFilesBeforeTheirOffer) {
  cluster.hold_everywhere("replica.move.before_handoff");
  cluster.hold_everywhere("backup.handover.before_offer");
  cluster.begin_split(schema.id, tablets[0].range);
  cluster.begin_move(schema.id, tablets[0].range, 0, 1);
  cluster.run_until_held("replica.move.before_handoff");
  set_compaction_paused(false);
  cluster.release_everywhere("replica.move.before_handoff");
  cluster.run_until_held("backup.handover.before_offer");
  cluster.get_simulation().run_for(1s);
  cluster.release_everywhere("backup.handover.before_offer");
  cluster.get_simulation().run_for(500ms);
  EXPECT_EQ(
      std::ranges::count(cluster.list_pins(), storage::FileState::cleaned_up, &storage::DurablePin::state),
      0);
  expect_complete_without_a_second_capture();
}

TEST_F(PinHandover, ASourceDefersSplitsOfPinnedFilesUntilItsMovesEnd) {
  cluster.hold_everywhere("backup.handover.before_offer");
  cluster.hold_everywhere("replica.move.before_handoff");
  cluster.begin_move(schema.id, tablets[0].range, 0, 1);
  cluster.run_until_held("replica.move.before_handoff");
  set_compaction_paused(false);
  for (const topology::TabletRecord& tablet : tablets | std::views::drop(12)) {
    cluster.begin_split(schema.id, tablet.range);
    cluster.get_simulation().run_for(500ms);
  }
  const std::uint64_t held_bytes = get_held_bytes(0);
  EXPECT_GT(held_bytes, 0);
  EXPECT_LT(held_bytes, 1'600'000);  // One tablet has about 600 KB.
  cluster.release_everywhere("replica.move.before_handoff");
  cluster.run_until([&] { return get_held_bytes(0) > held_bytes; }, "another split has rewritten its files");
  cluster.release_everywhere("backup.handover.before_offer");
  expect_complete_without_a_second_capture();
}

// Node 0 learns of the adoption only after the tablet has come back, and node 1 has offered the same pins.
TEST_F(PinHandover, CrossingOffersKeepAPin) {
  cluster.get_shard(0).runtime.sync_points.hold("backup.handover.confirmed");
  cluster.begin_move(schema.id, tablets[0].range, 0, 1);
  cluster.run_until_held("backup.handover.confirmed");
  ASSERT_TRUE(cluster.run_until_converged());
  cluster.begin_move(schema.id, tablets[0].range, 0, 0);
  ASSERT_TRUE(cluster.run_until_converged());
  cluster.get_simulation().run_for(1s);
  cluster.release_everywhere("backup.handover.confirmed");
  cluster.get_simulation().run_for(10s);
  EXPECT_EQ(get_held_bytes(1), 0);
  expect_complete_without_a_second_capture();
}

TEST_F(PinHandover, AnAdoptionAfterTheEndOfTheBackupLeavesNoPin) {
  cluster.hold_everywhere("backup.handover.files_present");
  cluster.begin_move(schema.id, tablets[0].range, 0, 1);
  cluster.run_until_held("backup.handover.files_present");
  require(cluster.call_operator(CancelJobRequest{backup}));
  cluster.run_until_finished(backup);
  cluster.release_everywhere("backup.handover.files_present");
  cluster.get_simulation().run_for(1s);
  EXPECT_EQ(cluster.count_hits("backup.handover.adopted"), 1);
  EXPECT_THAT(cluster.list_pins(), testing::IsEmpty());
}

// The step, the node that loses power at it, and whether compaction has dropped the files, so that they are
// copied.
class PinHandoverCrash : public PinHandover,
                         public testing::WithParamInterface<std::tuple<std::string, std::size_t, bool>> {};

TEST_P(PinHandoverCrash, LosesAndLeaksNoPin) {
  const auto& [step, node_index, is_copy] = GetParam();
  const std::string sync_point = "backup.handover." + step;
  cluster.hold_everywhere(sync_point);
  if (is_copy) {
    set_compaction_paused(false);
    cluster.compact_replica(tablets[0], 0);
  } else {
    cluster.begin_move(schema.id, tablets[0].range, 0, 1);
  }
  cluster.run_until_held(sync_point);
  cluster.crash_node(node_index);
  cluster.release_everywhere(sync_point);
  cluster.get_simulation().run_for(1s);
  cluster.restart_node(node_index);
  ASSERT_TRUE(cluster.run_until_converged());
  cluster.run_until([&] { return get_held_bytes(0) == 0; }, "node 0 holds no dropped file");
  expect_complete_without_a_second_capture();
}

INSTANTIATE_TEST_SUITE_P(Steps, PinHandoverCrash,
                         testing::Combine(testing::Values("before_offer", "files_present", "adopted",
                                                          "confirmed", "released"),
                                          testing::Values(0, 1), testing::Bool()));

// The parameter is the number of racks.
class PinHandoverWithRacks : public testing::TestWithParam<std::size_t> {};

INSTANTIATE_TEST_SUITE_P(Counts, PinHandoverWithRacks, testing::Values(1, 3));

TEST_P(PinHandoverWithRacks, GivesNoPinToAnotherReplicaThatHasTheSameFile) {
  BackupCluster cluster({.shard_count = 1, .rack_count = GetParam()});
  const TableSchema schema = cluster.create_table("events", 3, 8, make_unsplit_options());
  cluster.write_rows(schema, generate_rows(0, 200, 1000));
  cluster.flush_all_replicas();
  cluster.update_cluster(
      [](topology::ClusterRecord& record) { record.background_work.is_compaction_paused = true; });
  // The rebuilt replicas share their files with the other nodes.
  cluster.replace_disk(0);
  cluster.restart_node(0);
  cluster.get_simulation().run_for(30s);
  const std::size_t destination = cluster.add_node();
  cluster.set_upload_rate(stalled_rate);
  cluster.run_until_transferring(cluster.start_backup());
  const std::size_t expected_pin_count = cluster.list_pins().size();
  for (const topology::TabletRecord& tablet : cluster.list_tablets(schema.id)) {
    const auto replica =
        std::ranges::find(tablet.replicas, cluster.get_node_id(0), &topology::ReplicaLocation::node);
    cluster.begin_move(schema.id, tablet.range, replica - tablet.replicas.begin(), destination);
  }
  ASSERT_TRUE(cluster.run_until_converged());
  cluster.get_simulation().run_for(1s);
  EXPECT_THAT(cluster.get_shard(0).storage->get_durable_pins().list_pins(), testing::IsEmpty());
  EXPECT_EQ(cluster.list_pins().size(), expected_pin_count);
}

}  // namespace
}  // namespace tabletdb::backup
