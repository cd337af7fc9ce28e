#include "model/timestamp_range.h"
#include "storage/compaction/compaction_picker.h"
#include "tests/storage/test_node.h"

namespace tabletdb::storage {
namespace {

const std::string major_sync_point = "storage.compaction.major.before_publish";
const CompactionOptions time_window_options{CompactionStrategy::time_window, 10s};

std::size_t count_runs(TestNode& node, const ReplicaPointer& replica) {
  return group_into_runs(node.list_live_files(replica)).size();
}

void write_in_window(TestNode& node, const ReplicaPointer& replica, std::int64_t window,
                     std::uint32_t ttl_seconds = 0) {
  for (int index = 0; index < 5; ++index) {
    Partition partition = node.create_random_insert({}, 100, ttl_seconds);
    Row& row = partition.rows[0];
    row.cells[0].liveness.timestamp = row.marker.timestamp += window * 10'000'000;
    node.write(replica, partition);
  }
}

bool is_in_one_window(const FileInfo& file) {
  return get_time_window(file.min_timestamp, time_window_options) ==
         get_time_window(file.max_timestamp, time_window_options);
}

TEST(Compaction, SizeTieredBoundsRunsAndWriteAmplification) {
  TestNode node({.capacity_bytes = 128 * mebibyte});
  const ReplicaPointer replica = node.create_replica();
  replica->get_compactions().set_paused(false);
  for (int index = 0; index < 200; ++index) {
    node.write_and_flush(replica, 1, 10, 1000);
    ASSERT_LE(count_runs(node, replica), 24);
  }
  EXPECT_TRUE(node.has_consistent_space());
  const StorageStatistics statistics = node.get_storage().get_statistics();
  EXPECT_LE(statistics.compacted_bytes, 3 * statistics.flushed_bytes);
  EXPECT_TRUE(node.matches_model(replica));
}

TEST(Compaction, MajorCompactionOfMostOfTheDiskNeedsAtMostTwoPercent) {
  constexpr std::uint64_t capacity_bytes = 32 * mebibyte;
  TestNode node({.capacity_bytes = capacity_bytes});
  const ReplicaPointer replica = node.create_replica();
  node.write_and_flush(replica, 100, 25, 10000);
  const std::uint64_t initial_bytes = node.get_disk().get_used_bytes();
  ASSERT_GT(initial_bytes, capacity_bytes * 3 / 4);

  std::uint64_t peak_bytes = 0;
  replica->get_compactions().set_paused(false);
  replica->get_compactions().request_major();
  ASSERT_TRUE(node.run_until([&] {
    peak_bytes = std::max(peak_bytes, node.get_disk().get_used_bytes());
    return !replica->get_compactions().is_major_pending();
  }));
  EXPECT_LE(peak_bytes - initial_bytes, capacity_bytes / 50);
  EXPECT_EQ(count_runs(node, replica), 1);
  EXPECT_TRUE(node.matches_model(replica));
}

// R38
TEST(Compaction, PauseCancelsAtOnceAndResumingRedoesTheWork) {
  TestNode node;
  const ReplicaPointer replica = node.create_replica();
  node.write_and_flush(replica, 4, 100, 1000);
  node.get_storage().set_compaction_rate(100 * kibibyte);
  replica->get_compactions().set_paused(false);
  replica->get_compactions().request_major();
  ASSERT_TRUE(node.run_until([&] { return node.get_storage().get_statistics().compacted_bytes > 0; }));
  replica->get_compactions().set_paused(true);
  EXPECT_TRUE(node.run_until([&] { return !replica->get_activity().is_major_compacting; }, 20ms));
  EXPECT_TRUE(node.has_consistent_space());
  EXPECT_TRUE(replica->get_compactions().is_major_pending());
  EXPECT_TRUE(node.matches_model(replica));

  replica->get_compactions().set_paused(false);
  EXPECT_TRUE(node.run_until([&] { return !replica->get_compactions().is_major_pending(); }));
  EXPECT_EQ(count_runs(node, replica), 1);
  EXPECT_TRUE(node.matches_model(replica));
}

TEST(Compaction, ObeysTheRateLimit) {
  TestNode node;
  const ReplicaPointer replica = node.create_replica();
  node.write_and_flush(replica, 4, 100, 1000);
  const double expected_seconds = static_cast<double>(replica->get_live_bytes()) / 50'000;
  node.get_storage().set_compaction_rate(50'000);
  const TimePoint start_time = node.get_time();
  node.run_major_compaction(replica);
  EXPECT_NEAR(std::chrono::duration<double>(node.get_time() - start_time).count(), expected_seconds,
              expected_seconds / 5);
}

TEST(Compaction, NewFilesAreMergedWhileAMajorCompactionIsHeld) {
  TestNode node;
  const ReplicaPointer replica = node.create_replica();
  node.write_and_flush(replica, 2);
  node.get_sync_points().hold(major_sync_point);
  replica->get_compactions().set_paused(false);
  replica->get_compactions().request_major();
  node.wait_until_held(major_sync_point);
  node.write_and_flush(replica, 30);
  EXPECT_LT(replica->get_file_count(), 16);
  node.get_sync_points().release_all();
  EXPECT_TRUE(node.has_consistent_space());
  EXPECT_TRUE(node.matches_model(replica));
}

// R37
TEST(Compaction, FailedOutputBacksOffAndResumesWithoutARestart) {
  TestNode node;
  const ReplicaPointer replica = node.create_replica();
  node.write_and_flush(replica, 2);
  std::size_t failure_count = 0;
  node.get_disk().set_fault_hook([&](std::string_view operation, const std::string&) -> Result<> {
    if (operation != "write") {
      return {};
    }
    ++failure_count;
    return make_error(ErrorCode::io, "injected write error");
  });
  replica->get_compactions().set_paused(false);
  replica->get_compactions().request_major();
  node.run_for(60s);
  node.clear_faults();
  EXPECT_GT(failure_count, 1);
  EXPECT_LT(failure_count, 100);
  EXPECT_FALSE(replica->is_corrupt());
  EXPECT_EQ(node.list_data_files().size(), 2);

  EXPECT_TRUE(node.run_until([&] { return !replica->get_compactions().is_major_pending(); }));
  EXPECT_TRUE(node.matches_model(replica));
}

// R37
TEST(Compaction, CorruptInputStopsCompactionUntilARestartAndLeavesNoOutput) {
  TestNode node;
  const ReplicaPointer replica = node.create_replica();
  node.write_and_flush(replica, 2);
  const std::string path = node.list_data_files().at(0);
  node.get_disk().flip_bit(path, 100);
  std::size_t read_count = 0;
  node.get_disk().set_fault_hook([&](std::string_view operation, const std::string&) -> Result<> {
    read_count += operation == "read" ? 1 : 0;
    return {};
  });
  replica->get_compactions().set_paused(false);
  replica->get_compactions().request_major();
  node.run_for(60s);
  node.clear_faults();
  EXPECT_LE(read_count, 2);
  EXPECT_TRUE(replica->is_corrupt());
  EXPECT_EQ(node.list_data_files().size(), 2);

  node.get_disk().flip_bit(path, 100);
  node.crash_and_restart();
  node.run_major_compaction(node.find_successor(replica));
  EXPECT_TRUE(node.matches_model(replica));
}

// R32
TEST(TimeWindow, FlushIsCutIntoBoundedOutputsAndMajorCompactionSeparatesAllWindows) {
  TestNode node;
  const ReplicaPointer replica = node.create_replica();
  replica->get_compactions().set_options(time_window_options);
  for (std::int64_t window = 0; window < 12; ++window) {
    write_in_window(node, replica, window);
  }
  node.flush(replica);
  EXPECT_EQ(replica->get_file_count(), 5);
  EXPECT_EQ(std::ranges::count_if(node.list_live_files(replica), is_in_one_window), 4);
  node.run_major_compaction(replica);
  EXPECT_EQ(replica->get_file_count(), 12);
  EXPECT_TRUE(std::ranges::all_of(node.list_live_files(replica), is_in_one_window));
  EXPECT_TRUE(node.matches_model(replica));
}

TEST(TimeWindow, FirstReadOfManyWindowsLoadsTheirRootsConcurrently) {
  const auto measure_first_read = [](std::int64_t window_count) {
    TestNode node;
    ReplicaPointer replica = node.create_replica();
    replica->get_compactions().set_options(time_window_options);
    for (std::int64_t window = 0; window < window_count; ++window) {
      const Liveness liveness{window * 10'000'000};
      for (const Token token : {min_token + 1, Token{window}, max_token}) {
        node.write(replica, create_insert(token, std::to_string(window), "value", liveness));
      }
      node.flush(replica);
    }
    const PartitionKey key = create_insert(0, "", "", {}).key;
    const ReadCommand command{.first_token = 0, .last_token = 0, .partition_key = key.bytes};
    const TimePoint start_time = node.get_time();
    const ReadResult result = get_value(node.run(replica->read(command)));
    EXPECT_EQ(result.partitions.at(0).rows.size(), 1);
    return node.get_time() - start_time;
  };
  EXPECT_LT(measure_first_read(60), 10 * measure_first_read(1));
}

TEST(TimeWindow, PastWindowsBecomeOneRunEachAndAMajorCompactionOfManyEnds) {
  TestNode node;
  const ReplicaPointer replica = node.create_replica();
  replica->get_compactions().set_options(time_window_options);
  replica->get_compactions().set_paused(false);
  for (std::int64_t index = 0; index < 40 * 3; ++index) {
    write_in_window(node, replica, index / 3);
    node.flush(replica);
  }
  EXPECT_TRUE(node.has_consistent_space());
  EXPECT_EQ(replica->get_file_count(), 39 + 3);
  node.run_major_compaction(replica);
  EXPECT_EQ(replica->get_file_count(), 40);
  EXPECT_TRUE(node.matches_model(replica));
}

TEST(TimeWindow, ExpiredWindowsAreDroppedWithoutRewritingOnceTheHorizonPasses) {
  TestNode node;
  const ReplicaPointer replica = node.create_replica();
  replica->get_compactions().set_options(time_window_options);
  replica->get_compactions().set_paused(false);
  for (std::int64_t window = 0; window < 3; ++window) {
    write_in_window(node, replica, window, 25);
    node.flush(replica);
    node.run_for(10s);
  }
  node.run_for(8s);
  EXPECT_EQ(replica->get_file_count(), 3);
  const std::uint64_t marker_bytes = node.get_storage().get_statistics().compacted_bytes;
  replica->get_compactions().set_purge_horizon(node.get_wall_seconds());
  node.run_for(1s);
  EXPECT_EQ(node.list_data_files().size(), 1);
  EXPECT_EQ(node.get_storage().get_statistics().compacted_bytes, marker_bytes);
  EXPECT_TRUE(node.matches_model(replica));
}

}  // namespace
}  // namespace tabletdb::storage
