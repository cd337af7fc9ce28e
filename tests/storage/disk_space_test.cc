#include <thread>

#include <xxhash.h>

#include "storage/files/file_registry.h"
#include "storage/space/space_queue.h"
#include "storage/write/received_files.h"
#include "tests/storage/test_node.h"

namespace tabletdb::storage {
namespace {

const BackupId backup{1, 1};

double get_disk_percent(TestNode& node) {
  return 100.0 * static_cast<double>(node.get_disk().get_used_bytes()) /
         static_cast<double>(node.get_budget().get_capacity_bytes());
}

// Takes the budget to a level without writing that much.
SpaceReservation occupy_until(DiskBudget& budget, std::uint64_t permille) {
  SpaceReservation space(budget, SpacePriority::committed);
  get_value(space.grow((budget.get_capacity_bytes() / 1000 * permille) - budget.get_used_bytes()));
  return space;
}

TEST(DiskBudget, ThreadsTogetherFillExactlyToTheLevel) {
  DiskBudget budget(100'000);
  std::vector<SpaceReservation> reservations;
  std::generate_n(std::back_inserter(reservations), 4,
                  [&] { return SpaceReservation(budget, SpacePriority::write); });
  {
    std::vector<std::jthread> threads;
    threads.reserve(reservations.size());
    for (SpaceReservation& space : reservations) {
      threads.emplace_back([&] {
        while (space.grow(1)) {
        }
      });
    }
  }
  EXPECT_EQ(budget.get_used_bytes(), 96'000);
  EXPECT_THAT(SpaceReservation(budget, SpacePriority::background).grow(1), FailsWith(ErrorCode::disk_full));
  EXPECT_THAT(SpaceReservation(budget, SpacePriority::recovery).grow(250), IsOk());
  EXPECT_THAT(SpaceReservation(budget, SpacePriority::recovery).grow(251), FailsWith(ErrorCode::disk_full));
  reservations.clear();
  EXPECT_EQ(budget.get_used_bytes(), 0);
}

TEST(DiskBudget, LimitsFollowTheAvailableSpace) {
  DiskBudget budget(100'000);
  const DiskBudget::Charge charge = budget.add_charge({.allocated_bytes = 20'000});
  budget.set_available_bytes(30'000);
  EXPECT_EQ(budget.get_limit_bytes(SpacePriority::write), 48'000);
  budget.set_available_bytes(UINT64_MAX);
  EXPECT_EQ(budget.get_limit_bytes(SpacePriority::write), 96'000);
}

TEST(DiskBudget, ADeletionDuringTheMeasurementOfTheAvailableSpaceLowersNoLimit) {
  DiskBudget budget(100'000);
  DiskBudget::Charge charge = budget.add_charge({.allocated_bytes = 20'000});
  const std::uint64_t stored_bytes = budget.get_stored_bytes();
  charge.reset();
  budget.set_available_bytes(80'000, stored_bytes);
  EXPECT_EQ(budget.get_limit_bytes(SpacePriority::write), 96'000);
}

TEST(DiskBudget, TheReserveIsGrantedByPriorityWhenEveryLimitIsReached) {
  TestNode node;
  DiskBudget& budget = node.get_budget();
  const SpaceReservation other_data = occupy_until(budget, 965);
  EXPECT_THAT(SpaceReservation(budget, SpacePriority::reclaim).grow(1), FailsWith(ErrorCode::disk_full));
  const auto request = [&](SpacePriority priority) {
    return node.run_in_background(budget.get_queue().reserve_working_space(priority, gibibyte, {}));
  };
  SpaceReservation first = get_value(node.wait_for(request(SpacePriority::write)));
  EXPECT_EQ(first.get_bytes(), budget.get_capacity_bytes() / 1000 * 14);
  const auto regular = request(SpacePriority::write);
  const auto urgent = request(SpacePriority::reclaim);
  node.run_for(1s);
  EXPECT_FALSE(regular->has_value() || urgent->has_value());
  first.release();
  SpaceReservation second = get_value(node.wait_for(urgent));
  EXPECT_FALSE(regular->has_value());
  second.release();
  EXPECT_TRUE(node.wait_for(regular).has_value());
}

TEST(DiskBudget, EachShardReleasesItsShareOfTheRevokedBackupSpace) {
  TestNode node({.shard_count = 2});
  for (const std::size_t shard : {0, 1}) {
    const ReplicaPointer replica = node.create_replica({}, shard);
    node.write_and_flush(replica, shard == 0 ? 2 : 6, 100, 1000);
    node.add_backup_pins(backup, replica);
    get_value(node.run(node.get_storage(shard).remove_replica(replica)));
  }
  const auto first = node.run_in_background(node.get_durable_pins(0).wait_for_revocation({}));
  const auto second = node.run_in_background(node.get_durable_pins(1).wait_for_revocation({}));
  const SpaceReservation other_data = occupy_until(node.get_budget(), 960);
  node.run_for(1s);
  EXPECT_FALSE(first->has_value() || second->has_value());
  SpaceReservation writes(node.get_budget(), SpacePriority::write);
  ASSERT_THAT(writes.grow(400'000), IsOk());
  EXPECT_NEAR(node.wait_for(first), 100'000, 5000);
  EXPECT_NEAR(node.wait_for(second), 300'000, 5000);
}

// R37
TEST(DiskSpace, FullDiskRefusesClientWritesAndServesEverythingElse) {
  TestNode node({.capacity_bytes = 16 * mebibyte});
  const ReplicaPointer replica = node.create_replica();
  const ReplicaPointer other_replica = node.create_replica();
  node.write_and_flush(other_replica, 5, 100, 1000);
  replica->get_compactions().set_paused(false);
  const auto write = [&](SpacePriority priority) {
    const auto incarnation = node.find_successor(replica)->get_descriptor().incarnation;
    return node.run(node.write_partition(incarnation, node.create_random_insert({}, 4000), priority));
  };
  for (int round = 0; round < 10; ++round) {
    while (write(SpacePriority::write)) {
      ASSERT_LT(get_disk_percent(node), 98);
    }
    ASSERT_TRUE(node.has_consistent_space());
  }
  EXPECT_GT(get_disk_percent(node), 95.5);
  EXPECT_THAT(write(SpacePriority::write), FailsWith(ErrorCode::disk_full));
  EXPECT_THAT(node.run(node.get_storage().stage_file({.size_bytes = 1})), FailsWith(ErrorCode::disk_full));
  while (write(SpacePriority::recovery)) {
  }
  node.crash_and_restart();
  EXPECT_TRUE(node.has_consistent_space());
  EXPECT_LT(get_disk_percent(node), 98);
  EXPECT_TRUE(node.matches_model(replica));
  get_value(node.run(node.get_storage().remove_replica(node.find_successor(other_replica))));
  EXPECT_THAT(write(SpacePriority::write), IsOk());
}

// R37
TEST(DiskSpace, FileSystemThatFillsWithoutTheBudgetsKnowledgeIsSurvived) {
  TestNode node({.capacity_bytes = 16 * mebibyte});
  ReplicaPointer replica = node.create_replica();
  const IncarnationId incarnation = replica->get_descriptor().incarnation;
  const ReplicaPointer other_replica = node.create_replica();
  node.write_and_flush(other_replica, 10, 100, 1000);
  node.write_and_flush(replica, 8);
  node.add_backup_pins(backup, replica);
  replica->get_compactions().set_paused(false);
  node.get_disk().set_capacity(node.get_disk().get_used_bytes());
  const auto write = [&] {
    return node.run(node.write_partition(incarnation, node.create_random_insert({}, 4000)));
  };
  get_value(node.run(node.log_write(incarnation, node.create_random_insert({}, 10))));
  while (write()) {
  }
  const TimePoint start_time = node.get_time();
  EXPECT_THAT(write(), FailsWith(ErrorCode::disk_full));
  EXPECT_LT(node.get_time() - start_time, 100ms);
  EXPECT_THAT(node.run(replica->flush({})), FailsWith(ErrorCode::disk_full));
  EXPECT_THAT(node.run(replica->raise_fence(1)), IsOk());
  node.run_for(60s);
  EXPECT_LT(node.get_sync_points().get_hit_count("storage.flush.out_of_space"), 100);

  node.crash_and_restart();
  replica = node.find_successor(replica);
  EXPECT_TRUE(node.matches_model(replica));
  EXPECT_THAT(write(), FailsWith(ErrorCode::disk_full));
  EXPECT_THAT(node.run(replica->get_exporter().verify_files({})), IsOk());
  EXPECT_THAT(
      node.run(node.get_durable_pins().release_pins(backup, {node.list_live_files(replica).at(0).id})),
      IsOk());
  get_value(node.run(node.get_storage().remove_replica(node.find_successor(other_replica))));
  node.run_for(1100ms);
  EXPECT_THAT(write(), IsOk());
  EXPECT_TRUE(node.has_consistent_space());
  EXPECT_TRUE(node.matches_model(replica));
}

// R35
TEST(DiskSpace, CompactionAvoidsPinnedInputsWhenSpaceIsShort) {
  TestNode node;
  const ReplicaPointer replica = node.create_replica();
  node.write_and_flush(replica, 8);
  node.add_backup_pins(backup, replica);
  node.write_and_flush(replica, 8);
  const SpaceReservation other_data = occupy_until(node.get_budget(), 930);
  replica->get_compactions().set_paused(false);
  replica->get_compactions().request_major();
  node.run_for(5s);
  EXPECT_EQ(replica->get_file_count(), 8 + 1);
  EXPECT_EQ(node.get_file_registry().get_space_usage().pinned_bytes, 0);
  EXPECT_TRUE(replica->get_compactions().is_major_pending());

  for (const DurablePin& pin : node.get_durable_pins().list_pins()) {
    get_value(node.run(node.get_durable_pins().release_pins(backup, {pin.file.id})));
  }
  EXPECT_TRUE(node.run_until([&] { return !replica->get_compactions().is_major_pending(); }, 1s));
  EXPECT_EQ(replica->get_file_count(), 1);
}

TEST(DiskSpace, PinsNeitherBlockCompactionNorRefuseWritesOnANearlyFullDisk) {
  TestNode node;
  const ReplicaPointer replica = node.create_replica();
  node.write_and_flush(replica, 8);
  node.add_backup_pins(backup, replica);
  const SpaceReservation other_data = occupy_until(node.get_budget(), 955);
  replica->get_compactions().set_paused(false);
  replica->get_compactions().request_major();
  ASSERT_TRUE(node.run_until([&] { return !replica->get_compactions().is_major_pending(); }, 1s));

  const SpaceReservation burst = occupy_until(node.get_budget(), 960);
  node.write(replica, node.create_random_insert({}, 100));
  EXPECT_GT(node.get_budget().get_queue().get_revoked_bytes(RevocableHolder::durable_pin), 0);
  for (const DurablePin& pin : node.get_durable_pins().list_pins()) {
    get_value(node.run(node.get_durable_pins().release_pins(backup, {pin.file.id})));
  }
  EXPECT_EQ(node.get_budget().get_pinned_bytes(), 0);
}

TEST(DiskSpace, RunningCompactionsYieldTheirSpaceToClientWrites) {
  TestNode node;
  node.get_storage().set_compaction_rate(100 * kibibyte);
  for (int index = 0; index < 4; ++index) {
    node.write_and_flush(node.create_replica(), 3, 100, 1000);
  }
  for (const ReplicaPointer& replica : node.get_storage().list_replicas()) {
    replica->get_compactions().set_paused(false);
    replica->get_compactions().request_major();
  }
  ASSERT_TRUE(
      node.run_until([&] { return node.get_storage().get_statistics().running_compaction_count == 4; }));
  const SpaceReservation other_data = occupy_until(node.get_budget(), 958);
  node.run_for(1s);
  EXPECT_GE(node.get_sync_points().get_hit_count("storage.compaction.yielded_space"), 1);
  DiskBudget& budget = node.get_budget();
  EXPECT_LT(budget.get_used_bytes(), budget.get_capacity_bytes() / 1000 * 953);
  EXPECT_EQ(budget.get_queue().get_revoked_bytes(RevocableHolder::compaction), 0);
}

TEST(DiskSpace, CompactionPastTheClientLevelRefusesNoClientWrite) {
  TestNode node;
  const ReplicaPointer replica = node.create_replica();
  node.write_and_flush(replica, 2, 200, 1000);
  const SpaceReservation other_data = occupy_until(node.get_budget(), 951);
  node.get_storage().set_compaction_rate(10 * kibibyte);
  replica->get_compactions().set_paused(false);
  replica->get_compactions().request_major();
  ASSERT_TRUE(node.run_until([&] { return replica->get_activity().is_major_compacting; }));
  ASSERT_GT(node.get_budget().get_used_bytes(), node.get_budget().get_limit_bytes(SpacePriority::write));
  node.write_rows(replica, 200, 1000);
  EXPECT_TRUE(node.matches_model(replica));
}

TEST(DiskSpace, TheOutputOfAFailedCompactionIsNotRetainedWhileItIsDeleted) {
  TestNode node({.capacity_bytes = 16 * mebibyte});
  DiskBudget& budget = node.get_budget();
  const ReplicaPointer replica = node.create_replica();
  for (int index = 0; index < 160; ++index) {
    node.write(replica, create_insert(0, fmt::format("{}", index), node.create_random_bytes(64 * kibibyte),
                                      {node.get_next_timestamp()}));
  }
  node.flush(replica);
  const std::uint64_t retained_bytes = budget.get_retained_bytes();
  replica->get_compactions().set_paused(false);
  replica->get_compactions().request_major();
  ASSERT_TRUE(node.run_until([&] { return get_disk_percent(node) > 90; }));
  node.get_sync_points().hold("storage.before_delete_file");
  node.wait_until_held("storage.before_delete_file");
  replica->get_compactions().set_paused(true);
  node.run_for(3s);
  ASSERT_GT(budget.get_used_bytes(), budget.get_limit_bytes(SpacePriority::write));
  EXPECT_LT(budget.get_retained_bytes(), retained_bytes + (64 * kibibyte));
  EXPECT_TRUE(budget.expects_space(node.get_time()));
  node.write_rows(replica, 1);

  node.get_sync_points().release_all();
  node.run_for(1s);
  EXPECT_EQ(budget.get_retained_bytes(), budget.get_used_bytes());
  EXPECT_TRUE(node.has_consistent_space());
}

TEST(DiskSpace, UnfinishedFilesCountOnceOnAFileSystemOfTheCapacitysSize) {
  TestNode node;
  DiskBudget& budget = node.get_budget();
  const std::uint64_t limit_bytes = budget.get_limit_bytes(SpacePriority::write);
  const auto expect_exact_accounting = [&] {
    EXPECT_EQ(budget.get_stored_bytes(), node.get_disk().get_used_bytes());
    budget.set_available_bytes(budget.get_capacity_bytes() - node.get_disk().get_used_bytes());
    EXPECT_EQ(budget.get_limit_bytes(SpacePriority::write), limit_bytes);
  };
  const Bytes contents(4 * mebibyte, 'x');
  for (const bool is_finished : {false, true}) {
    const FileInfo info{.id = FileId::generate(node.get_random()),
                        .size_bytes = contents.size(),
                        .checksum = XXH3_64bits(contents.data(), contents.size())};
    auto file =
        get_value(node.run(node.get_storage().get_received_files().take_file(info, SpacePriority::recovery)));
    expect_exact_accounting();
    get_value(node.run(file->append(contents)));
    expect_exact_accounting();
    if (is_finished) {
      get_value(node.run(file->finish()));
      expect_exact_accounting();
    }
    file.reset();
    node.run_for(1s);
    expect_exact_accounting();
  }
}

// One shard of the demo: 90% full, two thirds pinned, and throttled major and split compactions under load.
TEST(DiskSpace, BackupMajorCompactionAndSplitsAtNinetyPercentRefuseNoWrite) {
  TestNode node({.capacity_bytes = 64 * mebibyte});
  std::vector<ReplicaPointer> replicas(100);
  for (ReplicaPointer& replica : replicas) {
    replica = node.create_replica();
    replica->get_compactions().set_paused(false);
  }
  const auto write_to_every_replica = [&](std::size_t value_bytes) {
    return node.run(for_each_concurrently(replicas, 16, [&](const ReplicaPointer& replica) {
      return node.write_partition(replica->get_descriptor().incarnation,
                                  node.create_random_insert({}, value_bytes));
    }));
  };
  while (get_disk_percent(node) < 90) {
    ASSERT_THAT(write_to_every_replica(2000), IsOk());
    node.run_for(20ms);
  }
  node.get_storage().set_compaction_rate(200 * kibibyte);
  for (const auto& [index, replica] : std::views::enumerate(replicas)) {
    if (index % 3 != 0) {
      node.add_backup_pins(backup, replica);
    }
    replica->get_compactions().request_major();
  }

  std::size_t major_sample_count = 0;
  std::size_t split_sample_count = 0;
  for (std::size_t sample = 0; sample < 300; ++sample) {
    if (sample % 10 == 0) {
      get_value(node.run(replicas[sample / 10]->begin_split()));
    }
    ASSERT_THAT(write_to_every_replica(1), IsOk());
    ASSERT_FALSE(node.run_until([&] { return get_disk_percent(node) > 96; }, 200ms));
    const auto activities = std::views::transform(replicas, &TabletReplica::get_activity);
    major_sample_count += std::ranges::any_of(activities, &ReplicaActivity::is_major_compacting) ? 1 : 0;
    split_sample_count += std::ranges::any_of(activities, &ReplicaActivity::is_split_compacting) ? 1 : 0;
  }
  EXPECT_GE(major_sample_count, 100);
  EXPECT_GE(split_sample_count, 50);
  EXPECT_LE(node.get_storage().get_statistics().log_bytes, 64 * mebibyte / 50);
}

TEST(DiskSpace, AFlushThatExceedsItsReservationWaitsForWorkingSpace) {
  TestNode node({.capacity_bytes = 16 * mebibyte});
  DiskBudget& budget = node.get_budget();
  const ReplicaPointer replica = node.create_replica();
  replica->get_compactions().set_options({CompactionStrategy::time_window, 1s});
  for (Timestamp window = 1; window <= 5; ++window) {
    node.write(replica, create_insert(window, "", "", {window * 1'000'000}));
  }
  const SpaceReservation other_data = occupy_until(budget, 965);
  SpaceReservation reserve =
      get_value(node.run(budget.get_queue().reserve_working_space(SpacePriority::write, gibibyte, {})));
  EXPECT_THAT(node.run(replica->flush({})), FailsWith(ErrorCode::disk_full));
  reserve.release();
  node.flush(replica);
  EXPECT_EQ(replica->get_file_count(), 5);
}

TEST(DiskSpace, NewMemtablesStayWithinTheLimitOfADiskThatABackupFills) {
  TestNode node({.capacity_bytes = 16 * mebibyte});
  DiskBudget& budget = node.get_budget();
  std::vector<ReplicaPointer> replicas;
  std::generate_n(std::back_inserter(replicas), 64, [&] { return node.create_replica(); });
  const SpaceReservation other_data = occupy_until(budget, 959);
  budget.add_pinned_bytes(mebibyte);
  const SpaceReservation reserve =
      get_value(node.run(budget.get_queue().reserve_working_space(SpacePriority::write, gibibyte, {})));
  const auto start_write = [&](const ReplicaPointer& replica) {
    return node.run_in_background(
        node.write_partition(replica->get_descriptor().incarnation, node.create_random_insert({}, 10)));
  };
  const auto writes = replicas | std::views::transform(start_write) | std::ranges::to<std::vector>();
  EXPECT_THAT(node.wait_for(writes.front()), IsOk());
  EXPECT_FALSE(
      node.run_until([&] { return budget.get_used_bytes() > budget.get_capacity_bytes() / 100 * 98; }, 10s));
}

}  // namespace
}  // namespace tabletdb::storage
