#include "storage/space/storage_sizes.h"
#include "tests/storage/test_node.h"

namespace tabletdb::storage {
namespace {

using testing::HasSubstr;

// Returns the path of the log segment that contains `bytes`, and their offset.
std::pair<std::string, std::size_t> find_in_log(TestNode& node, BytesView bytes) {
  for (const std::string& path : node.get_disk().list_files("/node/shard-0/log")) {
    if (const std::size_t offset = node.get_disk().get_file_contents(path)->find(bytes);
        offset != Bytes::npos) {
      return {path, offset};
    }
  }
  throw std::runtime_error("the log does not contain the bytes");
}

BytesView get_row_value(const Partition& partition) { return partition.rows[0].cells[0].value; }

testing::AssertionResult matches_model_after_crash(TestNode& node, const ReplicaPointer& replica) {
  node.crash_and_restart();
  return node.matches_model(replica);
}

TEST(CommitLog, ReplaysAcknowledgedWritesAfterPowerLoss) {
  TestNode node;
  const ReplicaPointer first = node.create_replica();
  const ReplicaPointer second = node.create_replica();
  for (int round = 0; round < 3; ++round) {
    node.write_rows(node.find_successor(first), 50);
    node.write_rows(node.find_successor(second), 50);
    node.crash_and_restart();
    EXPECT_TRUE(node.matches_model(first));
    EXPECT_TRUE(node.matches_model(second));
  }
  EXPECT_THAT(node.list_data_files(), testing::IsEmpty());
}

TEST(CommitLog, PrewriteAfterTheStartErasesNoWrite) {
  TestNode node({.capacity_bytes = 4 * gibibyte, .memory_bytes = 96 * mebibyte});
  const ReplicaPointer replica = node.create_replica();
  node.write_rows(replica, 4, 2 * mebibyte);
  std::size_t prewrite_count = 0;
  node.get_disk().set_fault_hook([&](std::string_view operation, const std::string& path) -> Result<> {
    prewrite_count += operation == "write_back" && path.contains("/log/") ? 1 : 0;
    return {};
  });
  node.run_for(10s);
  node.clear_faults();
  EXPECT_GT(prewrite_count, 0);
  node.crash_and_restart();
  EXPECT_THAT(node.list_data_files(), testing::IsEmpty());
  EXPECT_TRUE(node.matches_model(replica));
}

TEST(CommitLog, ConcurrentWritesShareSyncs) {
  TestNode node;
  const ReplicaPointer replica = node.create_replica();
  std::size_t sync_count = 0;
  node.get_disk().set_fault_hook([&](std::string_view operation, const std::string&) -> Result<> {
    sync_count += operation == "sync" ? 1 : 0;
    return {};
  });
  node.write_rows(replica, 160, 10);
  node.clear_faults();
  EXPECT_LE(sync_count, 21);
}

TEST(CommitLog, WriteIsInvisibleUntilApplied) {
  TestNode node;
  const ReplicaPointer replica = node.create_replica();
  LoggedWrite write = get_value(
      node.run(node.log_write(replica->get_descriptor().incarnation, node.create_random_insert({}, 10))));
  EXPECT_EQ(node.read_stored_data(replica).size(), 0);
  EXPECT_THAT(replica->apply(std::move(write)), IsOk());
  EXPECT_EQ(node.read_stored_data(replica).size(), 1);
}

TEST(CommitLog, ReplaySkipsFlushedRecordsAndStaleSegments) {
  TestNode node;
  const ReplicaPointer replica = node.create_replica();
  const std::uint64_t log_bytes = node.get_storage().get_statistics().log_bytes;
  node.write_rows(replica, 5 * log_bytes / 1000, 1000);
  node.flush(replica);
  node.crash_and_restart();
  EXPECT_EQ(node.get_storage().get_statistics().memtable_bytes, 0);
  EXPECT_EQ(node.get_storage().get_statistics().log_bytes, log_bytes);
  EXPECT_TRUE(node.matches_model(replica));
}

TEST(CommitLog, WriteAppliedAfterAFlushOfLaterWritesSurvives) {
  TestNode node;
  const ReplicaPointer replica = node.create_replica();
  const IncarnationId incarnation = replica->get_descriptor().incarnation;
  const Partition early_row = node.create_random_insert({}, 10);
  LoggedWrite early_write = get_value(node.run(node.log_write(incarnation, early_row)));
  // Many times the size of the log: one held write must not stop the others.
  node.write_and_flush(replica, 10, 300, 1000);
  ASSERT_THAT(replica->apply(std::move(early_write)), IsOk());
  merge_into(node.get_model(incarnation), early_row);
  EXPECT_TRUE(matches_model_after_crash(node, replica));
}

// R26
TEST(CommitLog, ReplayDoesNotUndoARemoval) {
  TestNode node;
  const ReplicaPointer replica = node.create_replica();
  node.write_rows(replica, 10);
  get_value(node.run(node.get_storage().remove_replica(replica)));
  const ReplicaPointer returned = node.create_replica();
  const ReplicaPointer recreated =
      get_value(node.run(node.get_storage().create_replica(replica->get_descriptor())));
  node.crash_and_restart();
  EXPECT_EQ(node.read_stored_data(returned).size(), 0);
  EXPECT_EQ(node.read_stored_data(recreated).size(), 0);
}

TEST(CommitLog, MutationLargerThanASegmentSurvives) {
  TestNode node;
  const ReplicaPointer replica = node.create_replica();
  for (int round = 0; round < 3; ++round) {
    node.write_rows(replica, 7);
    node.write_rows(replica, 1, node.get_storage().get_max_write_bytes() - 100);
  }
  EXPECT_TRUE(matches_model_after_crash(node, replica));
}

TEST(CommitLog, RefusesInvalidWrites) {
  TestNode node;
  const IncarnationId incarnation = node.create_replica({1, 0})->get_descriptor().incarnation;
  const std::uint64_t max_bytes = node.get_storage().get_max_write_bytes();
  const Result<> too_large =
      node.run(node.write_partition(incarnation, node.create_random_insert({1, 0}, max_bytes)));
  ASSERT_THAT(too_large, FailsWith(ErrorCode::invalid_argument));
  EXPECT_THAT(too_large.error().message, HasSubstr(std::to_string(max_bytes)));
  const std::array inputs{WriteInput{incarnation, "garbage"}};
  EXPECT_THAT(get_value(node.run(node.get_storage().log_writes(inputs, no_deadline))).front(),
              FailsWith(ErrorCode::invalid_argument));
  EXPECT_THAT(node.run(node.write_partition(incarnation, node.create_random_insert({1, 1}, 10))),
              FailsWith(ErrorCode::closed));
}

TEST(CommitLog, FailedSyncIsNotAcknowledgedAndLosesNoLaterWrite) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    TestNode node({.seed = seed});
    const ReplicaPointer replica = node.create_replica();
    node.write_rows(replica, 5);
    node.fail_operations("sync", "/log/", 1);
    const Partition failed_row = node.create_random_insert({}, 2000);
    ASSERT_THAT(node.run(node.write_partition(replica->get_descriptor().incarnation, failed_row)),
                FailsWith(ErrorCode::io));
    node.write_rows(replica, 5);
    node.write(replica, node.create_deletion(failed_row));
    EXPECT_TRUE(matches_model_after_crash(node, replica));
  }
}

TEST(CommitLog, WriteBehindAFailingFrameIsDurableOrFailsOnlyOnce) {
  std::size_t overlap_count = 0;
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    TestNode node({.seed = seed});
    const ReplicaPointer replica = node.create_replica();
    const IncarnationId incarnation = replica->get_descriptor().incarnation;
    node.write_rows(replica, 5);
    node.fail_operations(seed % 2 == 0 ? "sync" : "write", "/log/", 1);
    const Partition failed_row = node.create_random_insert({}, 2000);
    const auto failed_write = node.run_in_background(node.write_partition(incarnation, failed_row));
    node.run_for(seed * 10us);
    overlap_count += failed_write->has_value() ? 0 : 1;
    const Partition next_row = node.create_random_insert({}, 2000);
    if (!node.run(node.write_partition(incarnation, next_row))) {
      node.write(replica, next_row);
    }
    ASSERT_THAT(node.wait_for(failed_write), FailsWith(ErrorCode::io));
    node.write(replica, node.create_deletion(failed_row));
    EXPECT_TRUE(matches_model_after_crash(node, replica));
  }
  EXPECT_GE(overlap_count, 5);
}

TEST(CommitLog, WriteThatSurfacedAfterAFailedSyncSurvivesALaterPowerLoss) {
  TestNode node;
  const ReplicaPointer replica = node.create_replica();
  node.write_rows(replica, 1);
  node.fail_operations("sync", "/log/", 1);
  ASSERT_THAT(node.run(node.write_partition(replica->get_descriptor().incarnation,
                                            node.create_random_insert({}, 8000))),
              FailsWith(ErrorCode::io));
  node.stop();
  ASSERT_THAT(node.start(), IsOk());
  ASSERT_EQ(node.read_stored_data(replica).size(), 2);
  node.crash_and_restart();
  EXPECT_EQ(node.read_stored_data(replica).size(), 2);
}

TEST(CommitLog, DamagedLastFrameIsATornTail) {
  TestNode node;
  const ReplicaPointer replica = node.create_replica();
  node.write_rows(replica, 5);
  const auto [path, offset] = find_in_log(node, get_row_value(node.write_rows(replica, 1)[0]));
  node.get_disk().flip_bit(path, offset);
  node.crash_and_restart();
  EXPECT_EQ(node.read_stored_data(replica).size(), 5);
}

TEST(CommitLog, DamageBeforeTheTailFailsRecovery) {
  TestNode node;
  const ReplicaPointer replica = node.create_replica();
  const auto [path, offset] = find_in_log(node, get_row_value(node.write_rows(replica, 1)[0]));
  node.write_rows(replica, 1);
  node.stop();
  node.get_disk().flip_bit(path, offset);
  const Result<> result = node.start();
  ASSERT_THAT(result, FailsWith(ErrorCode::corruption));
  EXPECT_THAT(result.error().message, HasSubstr(path));
}

TEST(CommitLog, DamagedLastFrameOfAnOlderSegmentFailsRecovery) {
  TestNode node;
  const ReplicaPointer replica = node.create_replica();
  const auto [path, offset] = find_in_log(node, get_row_value(node.write_rows(replica, 1)[0]));
  node.crash_and_restart();
  node.write_rows(replica, 1);
  node.stop();
  node.get_disk().flip_bit(path, offset);
  const Result<> result = node.start();
  ASSERT_THAT(result, FailsWith(ErrorCode::corruption));
  EXPECT_THAT(result.error().message, HasSubstr(path));
}

TEST(CommitLog, LogAndManifestTakeAtMostTwoPercent) {
  for (const std::uint64_t share_bytes : {4 * mebibyte, 32 * mebibyte, 256 * mebibyte, 437 * gibibyte}) {
    const StorageSizes sizes = derive_storage_sizes(share_bytes, 8 * gibibyte);
    EXPECT_LE((16 * sizes.log_segment_bytes) + (2 * sizes.manifest_slot_bytes),
              std::max(share_bytes / 50, 128 * kibibyte));
  }
  TestNode node({.capacity_bytes = 64 * mebibyte, .shard_count = 2});
  EXPECT_LE(node.get_disk().get_used_bytes(), 64 * mebibyte / 50);
}

TEST(Fence, IsDurableAndKeepsUnappliedWritesFromSurfacing) {
  TestNode node;
  const ReplicaPointer replica = node.create_replica();
  const IncarnationId incarnation = replica->get_descriptor().incarnation;
  node.write_rows(replica, 3);
  get_value(node.run(node.log_write(incarnation, node.create_random_insert({}, 10))));
  LoggedWrite held_write =
      get_value(node.run(node.log_write(incarnation, node.create_random_insert({}, 10))));
  const auto write_in_flight =
      node.run_in_background(node.write_partition(incarnation, node.create_random_insert({}, 10)));

  ASSERT_THAT(node.run(replica->raise_fence(7)), IsOk());
  EXPECT_THAT(node.wait_for(write_in_flight), IsOk());
  EXPECT_THAT(replica->apply(std::move(held_write)), FailsWith(ErrorCode::closed));
  ASSERT_THAT(node.run(replica->raise_fence(5)), IsOk());
  node.crash_and_restart();
  EXPECT_EQ(node.find_successor(replica)->get_descriptor().fence, 7);
  EXPECT_TRUE(node.matches_model(replica));
}

TEST(Fence, FlushesIfItCannotListAllUnappliedWrites) {
  TestNode node;
  const ReplicaPointer replica = node.create_replica();
  node.write_rows(replica, 3);
  for (int index = 0; index < 300; ++index) {
    get_value(
        node.run(node.log_write(replica->get_descriptor().incarnation, node.create_random_insert({}, 10))));
  }
  ASSERT_THAT(node.run(replica->raise_fence(1)), IsOk());
  EXPECT_TRUE(matches_model_after_crash(node, replica));
}

TEST(Fence, PositionOfADiscardedWriteIsNotReusedAfterARestart) {
  TestNode node;
  const ReplicaPointer replica = node.create_replica();
  node.write_rows(replica, 1);
  node.crash_and_restart();
  node.fail_operations("write", "segment");
  EXPECT_THAT(
      node.run(node.log_write(replica->get_descriptor().incarnation, node.create_random_insert({}, 10))),
      FailsWith(ErrorCode::io));
  ASSERT_THAT(node.run(node.find_successor(replica)->raise_fence(1)), IsOk());
  node.clear_faults();
  node.crash_and_restart();
  node.write_rows(replica, 1);
  EXPECT_TRUE(matches_model_after_crash(node, replica));
}

TEST(Fence, RevokesAWriteThatWaitsForLogSpace) {
  TestNode node;
  const ReplicaPointer busy_replica = node.create_replica();
  const ReplicaPointer replica = node.create_replica();
  node.get_sync_points().hold("storage.flush.before_publish");
  const std::size_t value_bytes = node.get_storage().get_max_write_bytes() - 100;
  node.write_rows(busy_replica, 1, value_bytes);
  const auto waiting_write = node.run_in_background(node.write_partition(
      replica->get_descriptor().incarnation, node.create_random_insert({}, value_bytes)));
  node.wait_until_held("storage.flush.before_publish");

  ASSERT_THAT(node.run(replica->raise_fence(1)), IsOk());
  node.get_sync_points().release_all();
  EXPECT_THAT(node.wait_for(waiting_write), FailsWith(ErrorCode::closed));
  node.crash_and_restart();
  EXPECT_EQ(node.read_stored_data(replica).size(), 0);
}

}  // namespace
}  // namespace tabletdb::storage
