#include "storage/files/file_registry.h"
#include "tests/storage/test_node.h"
#include "tests/support/collect_result.h"

namespace tabletdb::storage {
namespace {

const std::string flush_sync_point = "storage.flush.before_publish";

std::vector<ReplicaPointer> create_replicas(TestNode& node, std::size_t replica_count) {
  std::vector<ReplicaPointer> replicas(replica_count);
  std::ranges::generate(replicas, [&] { return node.create_replica(); });
  return replicas;
}

// Writes `log_count` times the size of the log, spread evenly.
void cycle_log(TestNode& node, const std::vector<ReplicaPointer>& replicas, std::size_t log_count) {
  const std::size_t row_count = log_count * node.get_storage().get_statistics().log_bytes / 200;
  get_value(
      node.run(for_each_concurrently(std::views::iota(std::size_t{0}, row_count), 32, [&](std::size_t index) {
        return node.write_partition(replicas[index % replicas.size()]->get_descriptor().incarnation,
                                    node.create_random_insert({}, 150));
      })));
}

// R28
TEST(Flush, LogPressureFlushesEachReplicaAboutOncePerLogCycle) {
  TestNode node({.capacity_bytes = 128 * mebibyte});
  cycle_log(node, create_replicas(node, 100), 5);
  EXPECT_THAT(node.get_storage().get_statistics().flush_count,
              testing::AllOf(testing::Ge(400), testing::Le(900)));
}

TEST(Flush, ReplicasThatTakeWritesTogetherDoNotFlushTogether) {
  TestNode node({.capacity_bytes = 128 * mebibyte});
  const std::vector<ReplicaPointer> replicas = create_replicas(node, 100);
  const auto count_flushes = [&] { return node.get_storage().get_statistics().flush_count; };
  while (count_flushes() < 3 * replicas.size()) {
    const std::uint64_t previous_count = count_flushes();
    // Together less than one segment.
    for (const ReplicaPointer& replica : replicas) {
      node.write_rows(replica, 1, 1000);
    }
    node.run_for(1s);
    ASSERT_LE(count_flushes() - previous_count, 20);
  }
}

TEST(Flush, SlowFlushIsNotRacedWhileItMakesProgress) {
  TestNode node({.capacity_bytes = 256 * mebibyte});
  const ReplicaPointer replica = node.create_replica();
  node.write_rows(replica, 2000, 1000);
  const TimePoint start_time = node.get_time();
  const auto outcome = node.run_in_background(replica->flush({}));
  while (!outcome->has_value()) {
    node.run_for(100us);
    node.run_in_background(
        node.write_partition(replica->get_descriptor().incarnation, node.create_random_insert({}, 1)));
    node.run_in_background(replica->flush({}));
    node.get_process().set_paused(true);
    node.run_for(200ms);
    node.get_process().set_paused(false);
  }
  EXPECT_GT(node.get_time() - start_time, 2s);
  EXPECT_EQ(node.get_sync_points().get_hit_count("storage.flush.second_attempt"), 0);
}

TEST(Flush, IdleReplicaIsFlushedOnceWhenItsRecordAges) {
  TestNode node;
  const ReplicaPointer idle_replica = node.create_replica();
  node.write_rows(idle_replica, 1);
  cycle_log(node, create_replicas(node, 1), 3);
  EXPECT_EQ(idle_replica->get_activity().started_flush_count, 1);
}

TEST(Flush, MemoryStaysBounded) {
  TestNode node({.capacity_bytes = 256 * mebibyte, .memory_bytes = mebibyte});
  const std::vector<ReplicaPointer> replicas = create_replicas(node, 10);
  for (int round = 0; round < 200; ++round) {
    node.write_rows(replicas[round % replicas.size()], 50, 1);
    ASSERT_LT(node.get_storage().get_statistics().memtable_bytes, mebibyte * 3 / 4);
  }
}

TEST(Flush, StuckFlushBlocksNeitherTheLogNorItsReplica) {
  TestNode node;
  const std::vector<ReplicaPointer> replicas = create_replicas(node, 4);
  node.get_sync_points().hold(flush_sync_point, SyncPoints::HoldMode::uncancellable, 1);
  cycle_log(node, replicas, 6);
  EXPECT_EQ(node.get_sync_points().get_held_count(flush_sync_point), 1);
  EXPECT_GE(node.get_sync_points().get_hit_count("storage.flush.second_attempt"), 1);

  node.get_sync_points().release_all();
  EXPECT_TRUE(node.has_consistent_space());
  EXPECT_EQ(node.get_sync_points().get_hit_count("storage.output_discarded"), 1);
  node.crash_and_restart();
  for (const ReplicaPointer& replica : replicas) {
    EXPECT_TRUE(node.matches_model(replica));
  }
}

TEST(Flush, WriteIsRefusedAtItsDeadlineWhenNoFlushCompletes) {
  TestNode node;
  const ReplicaPointer replica = node.create_replica();
  node.get_sync_points().hold(flush_sync_point);
  Result<> result;
  while (result) {
    result = node.run(
        node.write_partition(replica->get_descriptor().incarnation, node.create_random_insert({}, 10000)));
  }
  EXPECT_THAT(result, FailsWith(ErrorCode::overloaded));
  node.crash_and_restart();
  EXPECT_TRUE(node.matches_model(replica));
}

TEST(Flush, FailureIsReportedAndRetriedWithBackoff) {
  TestNode node;
  const ReplicaPointer replica = node.create_replica();
  node.write_rows(replica, 10);
  node.fail_operations("sync", "/data/");
  const TimePoint start_time = node.get_time();
  for (int attempt = 0; attempt < 5; ++attempt) {
    EXPECT_THAT(node.run(replica->flush({})), FailsWith(ErrorCode::io));
  }
  EXPECT_GT(node.get_time() - start_time, 500ms);
  node.clear_faults();
  EXPECT_TRUE(node.has_consistent_space());
  EXPECT_EQ(replica->get_file_count(), 1);
  EXPECT_TRUE(node.matches_model(replica));
}

// R22
TEST(Snapshot, HasAllDataWhileItsMemtablesFlushAndItsFilesAreCompacted) {
  TestNode node;
  const ReplicaPointer replica = node.create_replica();
  node.write_and_flush(replica, 2);
  node.write_rows(replica, 30);
  const ReplicaSnapshot snapshot = get_value(replica->get_exporter().take_snapshot(FileHolder::stream));
  node.flush(replica);
  node.run_major_compaction(replica);
  get_value(node.run(node.get_storage().remove_replica(replica)));

  EXPECT_EQ(get_value(node.run(collect_result(*snapshot.unflushed, {}))).partitions.size(), 30);
  ASSERT_EQ(snapshot.files.size(), 2);
  for (const FilePin& file : snapshot.files) {
    EXPECT_EQ(get_value(node.run(file.read(0, mebibyte))).size(), file.get_info().size_bytes);
  }
  EXPECT_EQ(node.get_file_registry().get_space_usage().stream_bytes, 2 * block_bytes);
}

}  // namespace
}  // namespace tabletdb::storage
