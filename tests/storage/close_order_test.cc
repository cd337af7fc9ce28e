#include "runtime/run_on.h"
#include "storage/files/file_registry.h"
#include "tests/storage/test_node.h"

namespace tabletdb::storage {
namespace {

using testing::IsEmpty;

const std::string split_point = "storage.compaction.split.before_publish";
const std::string major_point = "storage.compaction.major.before_publish";
const std::string flush_point = "storage.flush.before_publish";

void expect_nothing_is_left(TestNode& node) {
  for (int run = 0; run < 2; ++run) {
    EXPECT_THAT(node.get_storage().list_replicas(), IsEmpty());
    EXPECT_THAT(node.list_data_files(), IsEmpty());
    EXPECT_EQ(node.get_budget().get_used_bytes(), node.get_storage().get_statistics().log_bytes);
    EXPECT_EQ(node.get_disk().get_used_bytes(), node.get_storage().get_statistics().log_bytes);
    node.crash_and_restart();
  }
}

// R1
TEST(CloseOrder, SplitCompactionFinishesAfterCleanupBegan) {
  for (const Duration hold_duration : {Duration(10ms), Duration(10s)}) {
    TestNode node;
    const ReplicaPointer replica = node.create_replica();
    node.write_and_flush(replica, 3);
    node.get_sync_points().hold(split_point, SyncPoints::HoldMode::uncancellable);
    replica->get_compactions().set_paused(false);
    get_value(node.run(replica->begin_split()));
    node.wait_until_held(split_point);
    ASSERT_EQ(node.list_data_files().size(), 3 + 2);

    const auto removal = node.run_in_background(node.get_storage().remove_replica(replica));
    node.run_for(hold_duration);
    EXPECT_EQ(node.get_sync_points().get_hit_count("storage.remove.begin"), 1);
    EXPECT_FALSE(removal->has_value());
    node.get_sync_points().release(split_point);

    EXPECT_EQ(get_value(node.wait_for(removal)).files.size(), 3);
    EXPECT_EQ(node.get_sync_points().get_hit_count("storage.output_discarded"), 1);
    expect_nothing_is_left(node);
  }
}

// R2
TEST(CloseOrder, LeavingReplicaGainsNoGroups) {
  for (const bool is_finishing : {false, true}) {
    TestNode node;
    const ReplicaPointer replica = node.create_replica();
    node.write_rows(replica, 10);
    if (is_finishing) {
      get_value(node.run(replica->begin_split()));
    }
    const auto split = node.run_in_background(is_finishing ? node.get_storage().finish_split(replica, 2)
                                                           : replica->begin_split());
    EXPECT_THAT(node.run(node.get_storage().remove_replica(replica)), IsOk());
    EXPECT_THAT(node.wait_for(split), FailsWith(ErrorCode::closed));
    expect_nothing_is_left(node);
  }
}

// R3
TEST(CloseOrder, StuckFlushOfALeavingReplicaIsDiscardedAndDoesNotHoldTheLog) {
  TestNode node;
  const ReplicaPointer replica = node.create_replica();
  node.get_sync_points().hold(flush_point, SyncPoints::HoldMode::uncancellable, 1);
  const std::size_t value_bytes = node.get_storage().get_max_write_bytes() - 100;
  node.write_rows(replica, 1, value_bytes);
  const auto flush = node.run_in_background(replica->flush({}));
  node.wait_until_held(flush_point);
  const auto removal = node.run_in_background(node.get_storage().remove_replica(replica));
  EXPECT_THAT(node.wait_for(flush), FailsWith(ErrorCode::closed));

  const ReplicaPointer other_replica = node.create_replica();
  node.write_rows(other_replica, 3, value_bytes);
  get_value(node.run(node.get_storage().remove_replica(other_replica)));
  EXPECT_FALSE(removal->has_value());
  node.get_sync_points().release_all();
  EXPECT_THAT(node.wait_for(removal), IsOk());
  expect_nothing_is_left(node);
}

// R5
TEST(CloseOrder, RemovalCancelsThrottledAndQueuedCompactionsAtOnce) {
  TestNode node;
  node.get_storage().set_compaction_rate(1);
  for (int index = 0; index < 6; ++index) {
    const ReplicaPointer replica = node.create_replica();
    node.write_and_flush(replica, 3);
    replica->get_compactions().set_paused(false);
    replica->get_compactions().request_major();
  }
  node.run_for(1s);
  EXPECT_EQ(node.get_storage().get_statistics().running_compaction_count, 4);
  for (const ReplicaPointer& replica : node.get_storage().list_replicas()) {
    EXPECT_LT(get_value(node.run(node.get_storage().remove_replica(replica))).drain_duration, 5ms);
  }
  EXPECT_EQ(node.get_storage().get_statistics().compaction_count, 0);
  expect_nothing_is_left(node);
}

TEST(CloseOrder, RemovalDoesNotWaitForACompactionThatWaitsForDeletions) {
  TestNode node;
  const ReplicaPointer replica = node.create_replica();
  node.write_and_flush(replica, 3);
  node.get_sync_points().hold("storage.before_delete_file");
  replica->get_compactions().set_paused(false);
  replica->get_compactions().request_major();
  node.wait_until_held("storage.before_delete_file", 2);
  const auto removal = node.run_in_background(node.get_storage().remove_replica(replica));
  node.run_for(3s);
  node.get_sync_points().release_all();
  EXPECT_LT(get_value(node.wait_for(removal)).drain_duration, 5ms);
  expect_nothing_is_left(node);
}

Task<bool> write_back_until_stopped(FileSystem& file_system, std::string path, std::stop_token stop) {
  const auto file = get_value(co_await file_system.open_file(path, OpenMode::create_new));
  const Bytes block(mebibyte, 'x');
  while (!stop.stop_requested()) {
    get_value(co_await file->write(0, block));
    get_value(co_await file->write_back(0, block.size(), PageRetention::keep));
  }
  co_return (co_await file_system.remove_file(path)).has_value();
}

// Removes a replica `delay` after its compaction has begun, on a disk that streaming saturates.
Duration measure_drain_beside_streaming(Duration delay) {
  TestNode node({.capacity_bytes = 256 * mebibyte});
  const ReplicaPointer replica = node.create_replica();
  node.write_and_flush(replica, 3, 20, 100 * kibibyte);
  node.get_disk().set_bandwidth(25 * mebibyte);
  std::stop_source writers;
  std::vector<Outcome<bool>> outcomes;
  for (int index = 0; index < 8; ++index) {
    outcomes.push_back(node.run_in_background(run_in_class(SchedulingClass::streaming, [&, index] {
      return write_back_until_stopped(node.get_runtime().file_system, fmt::format("/stream-{}", index),
                                      writers.get_token());
    })));
  }
  replica->get_compactions().set_paused(false);
  replica->get_compactions().request_major();
  node.run_for(delay);
  EXPECT_EQ(node.get_storage().get_statistics().running_compaction_count, 1);
  const Duration duration = get_value(node.run(node.get_storage().remove_replica(replica))).drain_duration;
  writers.request_stop();
  for (const Outcome<bool>& outcome : outcomes) {
    EXPECT_TRUE(node.wait_for(outcome));
  }
  return duration;
}

TEST(CloseOrder, CancelledCompactionDoesNotWaitBehindTheDiskRequestsOfMoves) {
  for (Duration delay = 100ms; delay <= 1s; delay += 100ms) {
    EXPECT_LT(measure_drain_beside_streaming(delay) / 1ms, 250) << delay / 1ms;
  }
}

// R4
TEST(CloseOrder, HeldMajorCompactionAndFlushBlockNoOtherOperation) {
  TestNode node;
  const ReplicaPointer replica = node.create_replica();
  node.write_and_flush(replica, 3);
  node.write_rows(replica, 10);
  node.get_sync_points().hold(major_point, SyncPoints::HoldMode::uncancellable, 1);
  node.get_sync_points().hold(flush_point, SyncPoints::HoldMode::uncancellable, 1);
  replica->get_compactions().set_paused(false);
  replica->get_compactions().request_major();
  node.run_in_background(replica->flush({}));
  node.wait_until_held(major_point);
  node.wait_until_held(flush_point);

  const TimePoint start_time = node.get_time();
  const ReplicaPointer other_replica = node.create_replica();
  node.write_and_flush(other_replica, 1);
  EXPECT_THAT(node.run(node.get_storage().remove_replica(other_replica)), IsOk());
  EXPECT_THAT(replica->get_exporter().take_snapshot(FileHolder::stream), IsOk());
  EXPECT_THAT(node.run(replica->raise_fence(1)), IsOk());
  EXPECT_THAT(node.run(replica->begin_split()), IsOk());
  ASSERT_TRUE(node.run_until([&] { return replica->is_split_ready(); }));
  EXPECT_THAT(node.run(node.get_storage().finish_split(replica, 2)), IsOk());
  EXPECT_LT(node.get_time() - start_time, 250ms);
  EXPECT_EQ(
      node.get_sync_points().get_held_count(major_point) + node.get_sync_points().get_held_count(flush_point),
      2);

  node.get_sync_points().release_all();
  EXPECT_TRUE(node.has_consistent_space());
  EXPECT_TRUE(node.matches_model(replica));
}

// R6, R7
TEST(CloseOrder, RemovalIsIdempotentAndLaterOperationsAreRefused) {
  TestNode node;
  const ReplicaPointer replica = node.create_replica();
  node.write_and_flush(replica, 1);
  {
    LoggedWrite write = get_value(
        node.run(node.log_write(replica->get_descriptor().incarnation, node.create_random_insert({}, 10))));
    const auto concurrent_removal = node.run_in_background(node.get_storage().remove_replica(replica));
    EXPECT_THAT(node.run(node.get_storage().remove_replica(replica)), IsOk());
    EXPECT_THAT(node.wait_for(concurrent_removal), IsOk());
    EXPECT_THAT(node.run(node.get_storage().remove_replica(replica)), IsOk());
    EXPECT_THAT(replica->apply(std::move(write)), FailsWith(ErrorCode::closed));
  }
  replica->get_compactions().set_paused(false);
  replica->get_compactions().request_major();
  EXPECT_FALSE(replica->get_compactions().is_major_pending());
  EXPECT_THAT(node.run(replica->read({})), FailsWith(ErrorCode::closed));
  EXPECT_THAT(node.run(replica->flush({})), FailsWith(ErrorCode::closed));
  EXPECT_THAT(node.run(replica->begin_split()), FailsWith(ErrorCode::closed));
  EXPECT_THAT(node.run(replica->raise_fence(1)), FailsWith(ErrorCode::closed));
  EXPECT_THAT(node.run(ReplicaImporter(*replica).attach_files({})), FailsWith(ErrorCode::closed));
  EXPECT_THAT(replica->get_exporter().take_snapshot(FileHolder::durable_pin), FailsWith(ErrorCode::closed));
  expect_nothing_is_left(node);
}

// R33, R36
TEST(CloseOrder, ReadInFlightCompletesAndThenReleasesItsFiles) {
  TestNode node;
  const ReplicaPointer replica = node.create_replica();
  node.write_and_flush(replica, 30, 5);
  const ReadCommand command;
  const auto read = node.run_in_background(replica->read(command));
  get_value(node.run(node.get_storage().remove_replica(replica)));
  EXPECT_GT(node.get_file_registry().get_space_usage().reader_bytes, 0);
  EXPECT_EQ(get_value(node.wait_for(read)).partitions.size(), 150);
  node.run_for(50ms);
  expect_nothing_is_left(node);
}

TEST(CloseOrder, FailedRemovalGoesOnInTheBackground) {
  TestNode node;
  const ReplicaPointer replica = node.create_replica();
  node.write_and_flush(replica, 2);
  node.fail_operations("write", "manifest", 3);
  EXPECT_THAT(node.run(node.get_storage().remove_replica(replica)), FailsWith(ErrorCode::io));
  EXPECT_EQ(node.list_data_files().size(), 2);
  node.run_for(2s);
  expect_nothing_is_left(node);
}

}  // namespace
}  // namespace tabletdb::storage
