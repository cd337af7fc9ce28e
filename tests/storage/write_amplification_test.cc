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

// `replica` is size-tiered.
class SmallTableAmplificationTest : public testing::Test {
 protected:
  void write_static_table() {
    const ReplicaPointer static_replica = node.create_replica();
    static_replica->get_compactions().set_options({CompactionStrategy::time_window, time_window});
    node.write_and_flush(static_replica, 10, 150, 10'000);
  }

  void occupy_until(std::uint64_t permille) {
    DiskBudget& budget = node.get_budget();
    other_data.release();
    get_value(other_data.grow((budget.get_capacity_bytes() / 1000 * permille) - budget.get_used_bytes()));
  }

  // Flushes after each call of `write_rows`, once a second.
  double measure_amplification(std::uint64_t used_permille, const std::function<void()>& write_rows) {
    replica->get_compactions().set_paused(false);
    const StorageStatistics start = node.get_storage().get_statistics();
    for (int second = 0; second < 300; ++second) {
      occupy_until(used_permille);
      write_rows();
      node.flush(replica);
      node.run_for(1s);
    }
    EXPECT_TRUE(node.matches_model(replica));
    const StorageStatistics end = node.get_storage().get_statistics();
    const double amplification = 1 + (static_cast<double>(end.compacted_bytes - start.compacted_bytes) /
                                      static_cast<double>(end.flushed_bytes - start.flushed_bytes));
    RecordProperty("amplification", fmt::format("{:.2f}", amplification));
    return amplification;
  }

  TestNode node{{.capacity_bytes = 256 * mebibyte}};
  SpaceReservation other_data{node.get_budget(), SpacePriority::committed};
  ReplicaPointer replica = node.create_replica();
};

TEST_F(SmallTableAmplificationTest, ExpiredValuesAreRewrittenEagerlyOnlyNearTheWriteLimit) {
  write_static_table();
  EXPECT_LE(measure_amplification(955, [&] { node.write_rows(replica, 10, 1000, 100); }), 5);
  node.run_major_compaction(replica);
  occupy_until(955);
  const std::uint64_t live_bytes = replica->get_live_bytes();
  node.run_for(10s);
  EXPECT_EQ(replica->get_live_bytes(), live_bytes);
  occupy_until(960);
  EXPECT_TRUE(node.run_until([&] { return replica->get_live_bytes() < live_bytes; }, 1s));
}

TEST_F(SmallTableAmplificationTest, OverwritesDoNotRaiseItOnAFullDisk) {
  write_static_table();
  const std::vector<Partition> rows = node.write_rows(replica, 1000, 1000);
  const auto overwrite_rows = [&] {
    for (int index = 0; index < 10; ++index) {
      const Partition& row = rows.at(node.get_random()() % rows.size());
      node.write(replica, create_insert(row.key.token, row.rows.at(0).clustering_key,
                                        node.create_random_bytes(1000), {node.get_next_timestamp()}));
    }
  };
  EXPECT_LE(measure_amplification(955, overwrite_rows), 5);
}

TEST_F(SmallTableAmplificationTest, SmallDeletionsAreMergedRarelyAndLargeOnesStillFreeSpace) {
  std::vector<Partition> rows;
  const auto write_and_delete_rows = [&] {
    rows.append_range(node.write_rows(replica, 10, 1000));
    node.write(replica, node.create_deletion(rows.back()));
  };
  // The merges at growing intervals add about 1 to the amplification of size-tiered compaction.
  EXPECT_LE(measure_amplification(955, write_and_delete_rows), 6);
  occupy_until(961);
  for (const Partition& row : rows) {
    node.write(replica, node.create_deletion(row));
  }
  EXPECT_TRUE(
      node.run_until([&] { return node.get_budget().can_admit(SpacePriority::write, mebibyte); }, 5s));
}

INSTANTIATE_TEST_SUITE_P(HasFutureRow, WriteAmplificationTest, testing::Bool());

}  // namespace
}  // namespace tabletdb::storage
