// The bytes that flushes and compactions write for each byte flushed, in a long run of a time series.
#include "tests/storage/test_node.h"

namespace tabletdb::storage {
namespace {

constexpr std::size_t series_replica_count = 4;
constexpr std::size_t series_count = 10;
constexpr std::chrono::seconds time_window = 100s;
constexpr std::chrono::seconds run_duration = 6 * time_window;

// Each second, every partition gets a row, and every replica is flushed. One row in 20 is up to a window
// late.
double measure_write_amplification(std::uint64_t used_permille, bool has_future_row,
                                   bool has_collections = false) {
  TestNode node({.capacity_bytes = 256 * mebibyte});
  DiskBudget& budget = node.get_budget();
  SpaceReservation other_data(budget, SpacePriority::committed);
  const auto get_timestamp = [&] { return convert_to_timestamp(node.get_wall_seconds()); };
  std::vector<ReplicaPointer> replicas(series_replica_count);
  for (ReplicaPointer& replica : replicas) {
    replica = node.create_replica();
    replica->get_compactions().set_options({CompactionStrategy::time_window, time_window});
    replica->get_compactions().set_paused(false);
    if (has_future_row) {
      node.write(replica, create_insert(0, "future", "value", {get_timestamp() * 2}));
    }
  }
  for (auto second = 0s; second < run_duration; ++second) {
    other_data.release();
    get_value(
        other_data.grow((budget.get_capacity_bytes() / 1000 * used_permille) - budget.get_used_bytes()));
    for (const ReplicaPointer& replica : replicas) {
      for (std::size_t index = 0; index < series_count; ++index) {
        const auto delay =
            (node.get_random()() % 20 == 0 ? node.get_random()() % time_window.count() : 0) * 1s;
        const Timestamp timestamp = convert_to_timestamp(node.get_wall_seconds() - delay);
        Partition write =
            create_insert(compute_token(std::to_string(index)), fmt::format("{:06}", second.count()),
                          node.create_random_bytes(1000), {timestamp});
        if (has_collections) {
          write.rows[0].cells.push_back(
              {ColumnId{99}, CellKind::collection_deleted, {timestamp - 1, 0, node.get_wall_seconds()}});
        }
        node.write(replica, write);
      }
      node.flush(replica);
    }
    node.run_for(1s);
  }
  for (const ReplicaPointer& replica : replicas) {
    EXPECT_TRUE(node.matches_model(replica));
  }
  const StorageStatistics statistics = node.get_storage().get_statistics();
  const double amplification = static_cast<double>(statistics.flushed_bytes + statistics.compacted_bytes) /
                               static_cast<double>(statistics.flushed_bytes);
  testing::Test::RecordProperty(fmt::format("amplification_at_{}", used_permille),
                                fmt::format("{:.2f}", amplification));
  return amplification;
}

class WriteAmplificationTest : public testing::TestWithParam<bool> {};

TEST_P(WriteAmplificationTest, IsAtMostFiveAndDoesNotGrowOnAFullDisk) {
  const double amplification = measure_write_amplification(900, GetParam());
  EXPECT_LE(amplification, 5);
  // Writes are refused at 96%. The merge thresholds are random.
  EXPECT_LE(measure_write_amplification(958, GetParam()), amplification * 1.05);
}

// An INSERT writes a tombstone for each of its collections and nulls.
TEST(WriteAmplificationOfInsertsTest, TombstonesOfInsertsDoNotRaiseItOnAFullDisk) {
  EXPECT_LE(measure_write_amplification(958, false, true), 5);
}

INSTANTIATE_TEST_SUITE_P(HasFutureRow, WriteAmplificationTest, testing::Bool());

}  // namespace
}  // namespace tabletdb::storage
