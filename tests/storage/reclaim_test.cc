// R40: reclaiming space on a nearly full disk.
#include "storage/space/space_queue.h"
#include "tests/storage/test_node.h"

namespace tabletdb::storage {
namespace {

constexpr std::size_t value_bytes = 2000;

class ReclaimTest : public testing::Test {
 protected:
  ReclaimTest() {
    for (ReplicaPointer& replica : replicas) {
      replica = node.create_replica();
      replica->get_compactions().set_paused(false);
    }
  }

  double get_used_percent() {
    return 100.0 * static_cast<double>(node.get_budget().get_used_bytes()) /
           static_cast<double>(node.get_budget().get_capacity_bytes());
  }

  // Stands for the data of other shards.
  void occupy_until(std::uint64_t permille) {
    DiskBudget& budget = node.get_budget();
    get_value(other_data.grow((budget.get_capacity_bytes() / 1000 * permille) - budget.get_used_bytes()));
  }

  // Each replica ends with one run.
  void write_initial_rows(std::size_t row_count, std::uint32_t ttl_seconds = 0) {
    for (const ReplicaPointer& replica : replicas) {
      rows[replica] = node.write_rows(replica, row_count, value_bytes, ttl_seconds);
      node.flush(replica);
      node.run_major_compaction(replica);
    }
  }

  Task<Result<>> overwrite_row(ReplicaPointer replica) {
    const Partition& row = rows[replica].at(node.get_random()() % rows[replica].size());
    return node.write_partition(
        replica->get_descriptor().incarnation,
        create_insert(row.key.token, row.rows.at(0).clustering_key, node.create_random_bytes(value_bytes),
                      {node.get_next_timestamp()}));
  }

  Task<Result<>> append_row(const ReplicaPointer& replica) {
    return node.write_partition(replica->get_descriptor().incarnation,
                                node.create_random_insert({}, value_bytes));
  }

  std::size_t get_hit_count(const std::string& name) { return node.get_sync_points().get_hit_count(name); }

  TestNode node;
  std::vector<ReplicaPointer> replicas{32};
  std::map<ReplicaPointer, std::vector<Partition>> rows;
  SpaceReservation other_data{node.get_budget(), SpacePriority::committed};
};

TEST_F(ReclaimTest, OverwritesThatOutrunCompactionAreSlowedAndNeverRefused) {
  while (get_used_percent() < 90) {
    for (const ReplicaPointer& replica : replicas) {
      rows[replica].append_range(node.write_rows(replica, 4, value_bytes));
    }
  }
  node.get_storage().set_compaction_rate(4 * mebibyte);
  // A quarter of the capacity.
  for (int round = 0; round < 128; ++round) {
    ASSERT_THAT(node.run(for_each_concurrently(
                    replicas, 32, [&](const ReplicaPointer& replica) { return overwrite_row(replica); })),
                IsOk())
        << round;
    ASSERT_LT(node.get_disk().get_used_bytes(), node.get_budget().get_capacity_bytes() / 100 * 98);
  }
  EXPECT_GT(get_hit_count("test.write.retried"), 0);
  for (const ReplicaPointer& replica : replicas) {
    EXPECT_TRUE(node.matches_model(replica));
  }
}

TEST_F(ReclaimTest, ExpiredValuesAreDroppedBeforeThePurgeHorizon) {
  write_initial_rows(50, 60);
  occupy_until(940);
  node.run_for(61s);
  ASSERT_THAT(node.run(append_row(replicas[0])), IsOk());
  node.run_for(1s);
  EXPECT_LT(get_used_percent(), 93.1);
}

TEST_F(ReclaimTest, AppendedRowsAreOnlySampledAndThenRefusedWithoutADelay) {
  write_initial_rows(200);
  occupy_until(920);
  while (node.run(for_each_concurrently(
      replicas, 32, [&](const ReplicaPointer& replica) { return append_row(replica); }))) {
    node.run_for(100ms);
  }
  EXPECT_GT(get_hit_count("storage.compaction.found_few_overwrites"), 0);
  EXPECT_EQ(get_hit_count("storage.compaction.reclaimed"), 0);
  node.run_for(10s);
  occupy_until(965);
  const TimePoint start_time = node.get_time();
  EXPECT_THAT(node.run(append_row(replicas[0])), FailsWith(ErrorCode::disk_full));
  EXPECT_LT(node.get_time() - start_time, 10ms);
}

TEST_F(ReclaimTest, OverwritesInOneLargePartitionAmongSmallOnesAreFreed) {
  const ReplicaPointer& replica = replicas[0];
  const auto write_rows = [&](int first_row, int end_row) {
    for (int row = first_row; row < end_row; ++row) {
      node.write(replica, create_insert(1, fmt::format("{:03}", row), node.create_random_bytes(value_bytes),
                                        {node.get_next_timestamp()}));
    }
  };
  write_rows(0, 300);
  node.flush(replica);
  node.run_major_compaction(replica);
  write_rows(250, 300);
  // No token lies between this partition and the large one.
  node.write(replica, create_insert(0, "row", "value", {node.get_next_timestamp()}));
  node.write_and_flush(replica, 1, 50, 10);
  occupy_until(955);
  EXPECT_TRUE(node.run_until([&] { return get_hit_count("storage.compaction.reclaimed") > 0; }, 5s));
  EXPECT_TRUE(node.matches_model(replica));
}

TEST_F(ReclaimTest, ReadingFilesForAnotherNodePromisesNoSpace) {
  write_initial_rows(100);
  node.run_for(3s);
  occupy_until(961);
  const ReplicaSnapshot snapshot = get_value(replicas[0]->get_exporter().take_snapshot(FileHolder::stream));
  get_value(node.run(snapshot.files.at(0).read(0, 1)));
  EXPECT_FALSE(node.get_budget().expects_space(node.get_time()));
}

TEST_F(ReclaimTest, AFullDiskAcceptsDeletionsAndThenWritesResume) {
  write_initial_rows(200);
  occupy_until(961);
  ASSERT_THAT(node.run(append_row(replicas[0])), FailsWith(ErrorCode::disk_full));
  for (const ReplicaPointer& replica : replicas) {
    for (const Partition& row : std::views::take(rows[replica], 20)) {
      node.write(replica, node.create_deletion(row));
    }
  }
  EXPECT_TRUE(node.run_until([&] { return get_used_percent() < 95; }, 5s));
  EXPECT_THAT(node.run(append_row(replicas[0])), IsOk());
  for (const ReplicaPointer& replica : replicas) {
    EXPECT_TRUE(node.matches_model(replica));
  }
}

TEST_F(ReclaimTest, SplitsOnAFullDiskLeaveTheReserveAndApplyDeletions) {
  for (const ReplicaPointer& replica : replicas) {
    replica->get_compactions().set_options({CompactionStrategy::time_window, 1s});
    for (Timestamp window = 1; window <= 20; ++window) {
      for (const Token token : {-1, 1}) {
        node.write(replica, create_insert(token, std::to_string(window), "value", {window * 1'000'000}));
      }
      node.flush(replica);
    }
  }
  occupy_until(962);
  for (const ReplicaPointer& replica : replicas) {
    get_value(node.run(replica->begin_split()));
  }
  node.run_for(30s);
  EXPECT_TRUE(node.get_budget().can_admit(SpacePriority::recovery, 0));
  for (const ReplicaPointer& replica : std::views::take(replicas, 8)) {
    for (const Token token : {-1, 1}) {
      node.write(replica, create_partition_deletion(token, {30'000'000, node.get_wall_seconds()}));
    }
  }
  EXPECT_TRUE(node.run_until(
      [&] { return std::ranges::all_of(std::views::take(replicas, 8), &TabletReplica::is_split_ready); }));
  for (const ReplicaPointer& replica : replicas) {
    EXPECT_TRUE(node.matches_model(replica));
  }
}

TEST_F(ReclaimTest, ACompactionThatCannotFinishLeavesTheReserveFree) {
  for (int row = 0; row < 400; ++row) {
    node.write(replicas[0],
               create_insert(max_token, std::to_string(row), node.create_random_bytes(value_bytes),
                             {node.get_next_timestamp()}));
  }
  node.flush(replicas[0]);
  node.run_major_compaction(replicas[0]);
  replicas[0]->get_compactions().set_paused(true);
  for (int run = 0; run < 3; ++run) {
    node.write(replicas[0], create_insert(max_token, "last", "", {node.get_next_timestamp()}));
    node.write_and_flush(replicas[0], 1, 60, value_bytes);
  }
  occupy_until(962);
  replicas[0]->get_compactions().set_paused(false);
  replicas[0]->get_compactions().request_major();
  node.run_for(60s);
  EXPECT_TRUE(node.get_budget().can_admit(SpacePriority::recovery, 0));
  EXPECT_TRUE(node.matches_model(replicas[0]));
}

TEST_F(ReclaimTest, ADeletedPartitionLargerThanTheReserveIsFreed) {
  for (int row = 0; row < 1000; ++row) {
    node.write(replicas[0], create_insert(1, std::to_string(row), node.create_random_bytes(value_bytes),
                                          {node.get_next_timestamp()}));
  }
  node.flush(replicas[0]);
  node.run_major_compaction(replicas[0]);
  occupy_until(961);
  node.write(replicas[0], create_partition_deletion(1, {node.get_next_timestamp(), node.get_wall_seconds()}));
  EXPECT_TRUE(node.run_until([&] { return get_used_percent() < 91; }, 5s));
}

TEST_F(ReclaimTest, AMajorCompactionDropsAColumnWhenEveryLimitIsReached) {
  write_initial_rows(400);
  occupy_until(965);
  for (const ReplicaPointer& replica : replicas) {
    replica->get_compactions().set_dropped_columns({rows[replica].at(0).rows.at(0).cells.at(0).column});
    replica->get_compactions().request_major();
  }
  EXPECT_TRUE(node.run_until([&] {
    EXPECT_LT(get_used_percent(), 98);
    return get_used_percent() < 25;
  }));
}

TEST_F(ReclaimTest, AnIncomingFileMakesBackupsReleaseTheirDroppedFiles) {
  const BackupId backup{1, 1};
  write_initial_rows(200);
  for (const ReplicaPointer& replica : std::views::take(replicas, 3)) {
    node.add_backup_pins(backup, replica);
    get_value(node.run(node.get_storage().remove_replica(replica)));
  }
  occupy_until(960);
  EXPECT_THAT(node.run(node.get_storage().stage_file({.size_bytes = mebibyte})),
              FailsWith(ErrorCode::disk_full));
  EXPECT_EQ(node.get_budget().get_queue().get_revoked_bytes(RevocableHolder::durable_pin), 0);

  const auto staged = node.run_in_background(node.get_storage().stage_file({.size_bytes = 1}));
  node.run_for(100ms);
  EXPECT_GT(node.get_budget().get_queue().get_revoked_bytes(RevocableHolder::durable_pin), 0);
  for (const DurablePin& pin : node.get_durable_pins().list_pins()) {
    get_value(node.run(node.get_durable_pins().release_pins(backup, {pin.file.id})));
  }
  EXPECT_TRUE(node.wait_for(staged).has_value());
  EXPECT_EQ(node.get_budget().get_queue().get_revoked_bytes(RevocableHolder::durable_pin), 0);
}

}  // namespace
}  // namespace tabletdb::storage
