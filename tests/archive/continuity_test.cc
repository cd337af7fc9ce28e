// The stream across restarts, changes of the clock, and a leader that lacks etcd or the store.
#include "tests/archive/archive_fixture.h"

namespace tabletdb::archive {
namespace {

using testing::HasSubstr;

void run_until_gap(ArchiveCluster& cluster, Duration timeout) {
  const TimePoint deadline = cluster.get_time() + timeout;
  while (!cluster.get_status().progress.last_gap_end_time) {
    ASSERT_LT(cluster.get_time(), deadline)
        << "no gap is reported: " << cluster.get_status().progress.message;
    cluster.run_for(500ms);
  }
}

void restart_with_corrected_clock(ArchiveCluster& cluster) {
  cluster.get_process(0).set_wall_clock_offset(1min);
  cluster.run_for(20s);
  cluster.run_until_archived();
  cluster.stop_node(0);
  cluster.begin_restart_node(0);
  cluster.get_process(0).set_wall_clock_offset(0s);
}

TEST(ArchiveContinuity, AClockBehindTheWatermarkIsAGapAtOnce) {
  ArchiveCluster cluster({.node_count = 1}, 1);
  restart_with_corrected_clock(cluster);
  cluster.run_until([&] { return cluster.is_serving(0); }, "the node serves");
  run_until_gap(cluster, 15s);
  EXPECT_THAT(cluster.get_status().progress.last_gap_cause, HasSubstr("set back"));
  cluster.start_time = cluster.run_until_restorable();
  cluster.write_for(2s);
  cluster.expect_all_rows_archived();
}

TEST(ArchiveContinuity, ARepeatedIntervalThatNoLeaderHasSeenIsAGap) {
  ArchiveCluster cluster({.node_count = 1}, 1);
  restart_with_corrected_clock(cluster);
  cluster.set_store_down(true);
  cluster.run_until([&] { return cluster.is_serving(0); }, "the node serves");
  cluster.write_for(2s);
  cluster.run_for(2min);
  cluster.set_store_down(false);
  run_until_gap(cluster, 1min);
}

TEST(ArchiveContinuity, ABackupOfARepeatedIntervalIsNoBaseBackup) {
  ArchiveCluster cluster({.node_count = 1}, 1);
  restart_with_corrected_clock(cluster);
  cluster.run_until([&] { return cluster.is_serving(0); }, "the node serves");
  const BackupId backup = cluster.expect_complete(cluster.start_backup()).id;
  run_until_gap(cluster, 15s);
  cluster.run_until_restorable();
  EXPECT_FALSE(std::ranges::contains(cluster.list_bases(), backup, &backup::BaseBackup::id));
}

TEST(ArchiveContinuity, AShortRunWithACorrectedClockIsAGap) {
  ArchiveCluster cluster({.node_count = 1}, 1);
  restart_with_corrected_clock(cluster);
  cluster.run_until([&] { return cluster.is_serving(0); }, "the node serves");
  cluster.write_new_rows(10, 100);
  const auto count_gaps = [&] {
    return std::ranges::count_if(cluster.get_store_disk().list_files(test_location),
                                 [](const std::string& path) { return path.ends_with(".gap"); });
  };
  const auto earlier_gap_count = count_gaps();
  cluster.stop_node(0);
  EXPECT_GT(count_gaps(), earlier_gap_count);
}

// REQUIRES: the store is down.
void expect_gap_after_crash(ArchiveCluster& cluster) {
  const WallTime time = cluster.get_wall_time();
  cluster.write_new_rows(10, 100);
  cluster.crash_node(0);
  cluster.set_store_down(false);
  cluster.restart_node(0);
  EXPECT_FALSE(cluster.plan_replay({time, cluster.run_until_archived()}).gaps.empty());
}

void start_without_stored_boot(ArchiveCluster& cluster) {
  cluster.get_disk(0).set_fault_hook([](std::string_view operation, const std::string& path) {
    return operation == "write" && path.contains("identity")
               ? make_error(ErrorCode::disk_full, "injected full disk")
               : Result<>();
  });
  cluster.restart_node(0);
  cluster.get_disk(0).set_fault_hook([](std::string_view, const std::string&) { return Result<>(); });
}

class StartOnFullDisk : public testing::TestWithParam<bool> {};

INSTANTIATE_TEST_SUITE_P(IsStoreDown, StartOnFullDisk, testing::Bool());

TEST_P(StartOnFullDisk, DoesNotHideTheGapOfACrash) {
  ArchiveCluster cluster({.node_count = 1}, 1);
  cluster.stop_node(0);
  cluster.set_store_down(GetParam());
  start_without_stored_boot(cluster);
  cluster.run_for(40s);
  cluster.set_store_down(true);
  expect_gap_after_crash(cluster);
}

TEST(ArchiveContinuity, AProcessWithoutDiskSpaceEtcdAndTheStoreDoesNotHideTheGapOfItsCrash) {
  ArchiveCluster cluster({.node_count = 1}, 1);
  cluster.stop_node(0);
  cluster.set_store_down(true);
  cluster.set_metadata_reachable(0, false);
  start_without_stored_boot(cluster);
  const WallTime time = cluster.get_wall_time();
  cluster.write_new_rows(10, 100);
  cluster.crash_node(0);
  cluster.set_store_down(false);
  cluster.set_metadata_reachable(0, true);
  cluster.restart_node(0);
  EXPECT_FALSE(cluster.plan_replay({time, cluster.run_until_archived()}).gaps.empty());
}

TEST(ArchiveContinuity, ACrashBeforeTheReportIsConsumedIsAGap) {
  ArchiveCluster cluster({.node_count = 1}, 1);
  cluster.stop_node(0);
  cluster.set_store_down(true);
  cluster.restart_node(0);
  expect_gap_after_crash(cluster);
}

void spread_write_after_crash(ArchiveCluster& cluster, std::size_t value_bytes) {
  const Partition partition = test::make_row_write(cluster.schema, 1, 0, Bytes(value_bytes, 'v'),
                                                   cluster.get_wall_time().time_since_epoch().count());
  const auto tablet =
      cluster.get_shard(0).view.get_snapshot()->find_tablet(cluster.schema.id, partition.key.token);
  cluster.write_to_slots(cluster.schema.id, partition, {0});
  cluster.restart_node(cluster.get_node_index(tablet->replicas[0].node));
  cluster.run_for(40s);
  cluster.stop_node(cluster.get_node_index(tablet->replicas[1].node));
  cluster.run_for(2s);
  cluster.rows = cluster.read_all_rows(cluster.schema);
  ASSERT_EQ(cluster.rows.size(), 1);
}

TEST(ArchiveContinuity, HasAWriteThatSpreadsAfterTheCrashOfItsOnlyReplica) {
  ArchiveCluster cluster;
  spread_write_after_crash(cluster, 100);
  cluster.expect_all_rows_archived();
}

TEST(ArchiveContinuity, DISABLED_HasAWriteThatSpreadsAsAFile) {
  ArchiveCluster cluster({.disk_capacity_bytes = gibibyte});
  spread_write_after_crash(cluster, 5 * mebibyte);
  const TimeInterval interval{cluster.start_time, cluster.run_until_archived()};
  EXPECT_EQ(cluster.read_archived_rows(interval).size(), 1)
      << "the stream lacks a row that a read has returned";
}

TEST(ArchiveContinuity, ARestartWithMoreShardsLeavesNoGap) {
  ArchiveCluster cluster({.node_count = 1, .shard_count = 1}, 1);
  cluster.write_for(2s);
  cluster.stop_node(0);
  cluster.set_shard_count(2);
  cluster.run_for(5s);
  cluster.restart_node(0);
  cluster.write_for(2s);
  cluster.expect_all_rows_archived();
}

// The parameter is the index of a node. One of the nodes leads.
class FaultyNode : public testing::TestWithParam<std::size_t> {
 protected:
  void drop_table_through_other_node(TableId table) {
    require(cluster.run_on_shard(cluster.get_shard((GetParam() + 1) % 3),
                                 [&](server::Shard& shard) { return shard.catalog->drop_table(table, {}); }));
  }
  void refuse_writes_to_store() {
    // The name of an unfinished object starts with the id of its writer.
    const std::string name = fmt::format("temporary/{}", cluster.get_node_id(GetParam()));
    cluster.get_store_disk().set_fault_hook([name](std::string_view, const std::string& path) {
      return path.contains(name) ? make_error(ErrorCode::io, "injected refusal") : Result<>();
    });
  }
  // Returns a time that is 200 ms from both ends.
  WallTime run_for_400ms() {
    cluster.run_for(400ms);
    return cluster.get_wall_time() - 200ms;
  }

  ArchiveCluster cluster;
};

INSTANTIATE_TEST_SUITE_P(Nodes, FaultyNode, testing::Values(0, 1, 2));

// Each round begins in another phase of the leader's reads of the schema.
TEST_P(FaultyNode, WithoutEtcdDatesNoSchemaChangeEarly) {
  std::map<TableId, WallTime> times_before_drop;
  for (int round = 0; round < 12; ++round) {
    const TableId table = cluster.create_table(fmt::format("table{}", round), 3, 1).id;
    cluster.run_for(3s + (round * 170ms));
    cluster.set_metadata_reachable(GetParam(), false);
    cluster.run_for(600ms);
    times_before_drop[table] = run_for_400ms();
    drop_table_through_other_node(table);
    cluster.set_metadata_reachable(GetParam(), true);
  }
  cluster.run_until_archived();
  for (const auto& [table, time] : times_before_drop) {
    EXPECT_EQ(cluster.has_table(table, time), true);
  }
}

TEST_P(FaultyNode, ThatMissesASchemaGivesNoTimeAnEarlierOne) {
  const TableId first = cluster.create_table("first", 3, 1).id;
  const TableId second = cluster.create_table("second", 3, 1).id;
  cluster.run_until_archived();
  for (std::size_t node = 0; node < 3; ++node) {
    cluster.get_simulation().set_link_blocked(ArchiveCluster::get_host(node),
                                              ArchiveCluster::get_host(GetParam()), node != GetParam());
  }
  cluster.set_metadata_reachable(GetParam(), false);
  drop_table_through_other_node(first);
  const WallTime time = run_for_400ms();
  drop_table_through_other_node(second);
  cluster.set_metadata_reachable(GetParam(), true);
  require(cluster.run_on_shard(cluster.get_shard(GetParam()),
                               [](server::Shard& shard) { return shard.catalog->refresh_schema({}); }));
  cluster.get_simulation().unblock_all_links();
  cluster.expect_all_rows_archived();
  EXPECT_NE(cluster.has_table(first, time), true);
}

TEST_P(FaultyNode, ThatRestartsAfterTwoSchemaChangesLeavesNoGap) {
  cluster.create_table("first", 3, 1);
  cluster.run_for(1s);
  cluster.create_table("second", 3, 1);
  cluster.restart_node(GetParam());
  cluster.write_for(2s);
  cluster.expect_all_rows_archived();
}

TEST_P(FaultyNode, ThatWasStoppedBeforeAnotherCrashesLeavesNoGap) {
  cluster.write_for(2s);
  cluster.stop_node(GetParam());
  cluster.write_for(22s);
  cluster.restart_node(GetParam());
  cluster.restart_node((GetParam() + 1) % 3);
  cluster.write_for(2s);
  cluster.expect_all_rows_archived();
}

TEST_P(FaultyNode, ThatIsReplacedLeavesNoGap) {
  cluster.write_for(2s);
  cluster.replace_disk(GetParam());
  cluster.write_for(1s);
  cluster.restart_node(GetParam());
  cluster.write_for(20s);
  cluster.expect_all_rows_archived();
}

TEST_P(FaultyNode, ThatTheStoreRefusesDoesNotStopTheWatermark) {
  refuse_writes_to_store();
  cluster.write_for(70s);
  EXPECT_LT(cluster.get_status().lag, 40s);
  EXPECT_TRUE(cluster.read_archived_rows({cluster.start_time, cluster.run_until_archived()}) == cluster.rows);
}

TEST_P(FaultyNode, ThatCanOnlyReadTheStoreDoesNotStopTheWatermarkOfAnIdleCluster) {
  refuse_writes_to_store();
  cluster.run_for(70s);
  EXPECT_LT(cluster.get_status().lag, 40s);
}

// The round trip of 40 ms widens the bounds of the cluster time, but no write makes it.
TEST(ArchiveContinuity, ACutHasExactlyTheWritesThatWereAcknowledgedBeforeIt) {
  ArchiveCluster cluster({.node_count = 3}, 1);
  cluster.stop_node(0);
  for (const std::size_t node : {1, 2}) {
    const std::string host = ArchiveCluster::get_host(node);
    cluster.get_simulation().set_propagation_delay(ArchiveCluster::get_host(0), host, 20ms);
    cluster.get_simulation().set_propagation_delay(host, ArchiveCluster::get_host(0), 20ms);
  }
  cluster.restart_node(0);
  cluster.run_for(2s);
  std::vector<TimeInterval> request_intervals;
  for (int count = 0; count < 20; ++count) {
    const WallTime send_time = cluster.get_wall_time();
    cluster.write_new_rows(1, 100);
    request_intervals.push_back({send_time - 1ms, cluster.get_wall_time() + 1ms});
    cluster.run_for(100ms);
  }
  cluster.run_until_archived();
  for (const auto& [index, interval] : std::views::enumerate(request_intervals)) {
    EXPECT_EQ(cluster.read_archived_rows({cluster.start_time, interval.start}).size(), index);
    EXPECT_EQ(cluster.read_archived_rows({cluster.start_time, interval.end}).size(), index + 1);
  }
}

}  // namespace
}  // namespace tabletdb::archive
