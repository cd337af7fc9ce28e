#include "base/codec.h"
#include "storage/log/manifest_state.h"
#include "storage/log/record_file.h"
#include "tests/storage/test_node.h"

namespace tabletdb::storage {
namespace {

// Uses few keys and ids, so that edits replace and remove what others have added.
ManifestEdit draw_edit(Random& random, std::uint64_t key_count) {
  const auto draw_key = [&] { return RangeKey{IncarnationId{0, random() % key_count}}; };
  const auto draw_id = [&] { return FileId{0, random() % (4 * key_count)}; };
  const auto draw_file = [&] { return FileInfo{.id = draw_id(), .size_bytes = random() % 1000}; };
  ManifestEdit edit{.stored_replicas = {{.incarnation = draw_key().incarnation}},
                    .groups = {{draw_key(), {}, {draw_file(), draw_file()}, {draw_id()}}},
                    .durable_pins = {{PinOwnerId{0, random() % 2}, {}, {draw_file()}, {draw_id()}}}};
  edit.stored_replicas[0].fence = random() % 1000;
  if (random() % 4 == 0) {
    edit.removed_keys = {draw_key()};
  }
  return edit;
}

TEST(Manifest, ACheckpointInPiecesEqualsTheStateAfterTheNewEdits) {
  TestNode node;
  Random& random = node.get_random();
  for (const std::uint64_t key_count : {1, 3, 30, 300, 1000}) {
    SCOPED_TRACE(fmt::format("key_count {}", key_count));
    ManifestState state;
    for (int round = 0; round < 10; ++round) {
      std::vector<ManifestEdit> new_edits(random() % (key_count + 2));
      std::ranges::generate(new_edits, [&] { return draw_edit(random, key_count); });
      ManifestState restored;
      std::size_t entry_count = 0;
      node.run(state.visit_checkpoint(new_edits, [&](const ManifestEdit& edit) {
        restored.apply(edit);
        entry_count += edit.count_entries();
        EXPECT_LT(edit.count_entries(), 400);
      }));
      std::ranges::for_each(new_edits, [&](const ManifestEdit& edit) { state.apply(edit); });
      ASSERT_TRUE(encode(restored) == encode(state));
      EXPECT_EQ(entry_count, state.count_entries());
    }
  }
}

TEST(Manifest, SurvivesCheckpointsAndPowerLoss) {
  TestNode node({.capacity_bytes = 4 * mebibyte});
  const ReplicaPointer replica = node.create_replica();
  replica->get_compactions().set_paused(false);
  node.write_and_flush(replica, 400, 1);
  EXPECT_GE(node.get_sync_points().get_hit_count("storage.manifest.checkpoint"), 3);
  node.crash_and_restart();
  EXPECT_TRUE(node.matches_model(replica));
  EXPECT_TRUE(node.has_consistent_space());
}

TEST(Manifest, ConcurrentEditsShareSyncsAndTheSlotsGrowAndShrink) {
  TestNode node({.capacity_bytes = 4 * mebibyte});
  const std::uint64_t initial_bytes = node.get_storage().get_statistics().log_bytes;
  std::vector<Task<Result<ReplicaPointer>>> creations;
  creations.reserve(1600);
  while (creations.size() < 1600) {
    creations.push_back(
        node.get_storage().create_replica({.incarnation = IncarnationId::generate(node.get_random())}));
  }
  const TimePoint start_time = node.get_time();
  EXPECT_THAT(node.run(wait_for_all(std::move(creations))), testing::Each(IsOk()));
  EXPECT_LT(node.get_time() - start_time, 50ms);
  EXPECT_GT(node.get_storage().get_statistics().log_bytes, initial_bytes);
  node.crash_and_restart();
  EXPECT_EQ(node.get_storage().list_replicas().size(), 1600);
  EXPECT_TRUE(node.has_consistent_space());
  for (const ReplicaPointer& replica : node.get_storage().list_replicas() | std::views::drop(100)) {
    ASSERT_THAT(node.run(node.get_storage().remove_replica(replica)), IsOk());
  }
  EXPECT_EQ(node.get_storage().get_statistics().log_bytes, initial_bytes);
  node.crash_and_restart();
  EXPECT_EQ(node.get_storage().list_replicas().size(), 100);
  EXPECT_TRUE(node.has_consistent_space());
}

// R37
TEST(Manifest, RestartAndRemovalWorkWithNoFreeBlock) {
  TestNode node({.capacity_bytes = 4 * mebibyte});
  const ReplicaPointer replica = node.create_replica();
  node.write_and_flush(replica, 3);
  node.write_rows(replica, 10);
  node.get_disk().set_capacity(node.get_disk().get_used_bytes());
  node.crash_and_restart();
  EXPECT_TRUE(node.matches_model(replica));
  for (std::uint64_t fence = 1; fence < 1000; ++fence) {
    ASSERT_THAT(node.run(node.find_successor(replica)->raise_fence(fence)), IsOk());
  }
  EXPECT_THAT(node.run(node.get_storage().remove_replica(node.find_successor(replica))), IsOk());
  EXPECT_THAT(node.list_data_files(), testing::IsEmpty());
}

TEST(Manifest, SlotsThatCannotGrowRefuseAdditionsButNotRemovalsOrRestarts) {
  // With the most free blocks, one slot can grow and the other cannot.
  for (std::uint64_t free_block_count = 0; free_block_count < 6; ++free_block_count) {
    TestNode node({.capacity_bytes = 4 * mebibyte});
    node.get_disk().set_capacity(node.get_disk().get_used_bytes() + (free_block_count * block_bytes));
    const auto create_replica = [&] {
      return node.run(node.get_storage().create_replica(
          {TableId::generate(node.get_random()), IncarnationId::generate(node.get_random())}));
    };
    std::size_t replica_count = 0;
    Result<ReplicaPointer> result = create_replica();
    for (; result; result = create_replica()) {
      ++replica_count;
    }
    EXPECT_THAT(result, FailsWith(ErrorCode::disk_full));
    node.crash_and_restart();
    node.crash_and_restart();
    ASSERT_EQ(node.get_storage().list_replicas().size(), replica_count);
    for (const ReplicaPointer& replica : node.get_storage().list_replicas()) {
      ASSERT_THAT(node.run(replica->raise_fence(1000)), IsOk());
    }
    for (const ReplicaPointer& replica : node.get_storage().list_replicas()) {
      ASSERT_THAT(node.run(node.get_storage().remove_replica(replica)), IsOk());
    }
    EXPECT_THAT(create_replica(), IsOk());
  }
}

TEST(Manifest, OutputOfAFailedEditStaysUntilThatEditCannotSurface) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    TestNode node({.seed = seed});
    const ReplicaPointer replica = node.create_replica();
    node.write_rows(replica, 10);
    node.fail_operations("sync", "manifest");
    ASSERT_THAT(node.run(replica->flush({})), FailsWith(ErrorCode::io));
    node.run_for(10ms);
    EXPECT_EQ(node.list_data_files().size(), 1);
    node.stop();
    node.clear_faults();
    ASSERT_THAT(node.start(), IsOk());
    EXPECT_TRUE(node.matches_model(replica));
    EXPECT_TRUE(node.has_consistent_space());
  }
}

TEST(Manifest, DamageFailsRecoveryAndDeletesNothing) {
  for (const std::uint64_t offset : {10, 60}) {
    TestNode node;
    node.write_and_flush(node.create_replica(), 2);
    node.stop();
    node.get_disk().flip_bit("/node/shard-0/manifest-1", offset);
    EXPECT_THAT(node.start(), FailsWith(ErrorCode::corruption));
    EXPECT_EQ(node.list_data_files().size(), 2);
  }
}

TEST(Manifest, OutputOfALostEditIsKeptWhileItsInputsAreMissing) {
  TestNode node;
  const ReplicaPointer replica = node.create_replica();
  node.write_and_flush(replica, 2);
  node.run_major_compaction(replica);
  node.run_for(1s);
  const Bytes output = get_value(node.get_disk().get_file_contents(node.list_data_files().at(0)));
  node.stop();
  const std::string path = "/node/shard-0/manifest-1";
  node.get_disk().flip_bit(path, node.get_disk().get_file_contents(path)->find_last_not_of('\0'));
  ASSERT_THAT(node.start(), IsOk());
  node.stop();
  ASSERT_THAT(node.start(), IsOk());
  EXPECT_TRUE(node.find_successor(replica)->is_corrupt());
  const auto list_files = [&] { return node.get_disk().list_files("/node/shard-0/data"); };
  ASSERT_EQ(list_files().size(), 1);
  EXPECT_EQ(node.get_disk().get_file_contents(list_files()[0]).value(), output);
  get_value(node.run(node.get_storage().remove_replica(node.find_successor(replica))));
  node.run_for(1s);
  EXPECT_THAT(list_files(), testing::IsEmpty());
}

TEST(Manifest, ImpossibleFileSizeIsCorruption) {
  const FileInfo file{.size_bytes = INT64_MAX};
  for (const ManifestEdit& edit : {ManifestEdit{.groups = {{.added_files = {file}}}},
                                   ManifestEdit{.durable_pins = {{.added_files = {file}}}}}) {
    ManifestState state;
    state.apply(edit);
    const Result<> result = state.validate();
    ASSERT_FALSE(result);
    EXPECT_EQ(result.error().code, ErrorCode::corruption);
  }
}

TEST(Manifest, LossFailsRecoveryAndDeletesNothing) {
  TestNode node;
  node.write_and_flush(node.create_replica(), 2);
  get_value(node.run(node.get_runtime().file_system.remove_file("/node/shard-0/manifest-1")));
  node.stop();
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_THAT(node.start(), FailsWith(ErrorCode::corruption));
    node.stop();
  }
  EXPECT_EQ(node.list_data_files().size(), 2);
}

TEST(Manifest, RefusesInvalidAndOverlappingReplicas) {
  TestNode node;
  ReplicaDescriptor descriptor = node.create_replica({2, 1})->get_descriptor();
  const auto create = [&](TabletRange range) {
    descriptor.range = range;
    return node.run(node.get_storage().create_replica(descriptor));
  };
  EXPECT_THAT(create({1, 0}), FailsWith(ErrorCode::already_exists));
  EXPECT_THAT(create({3, 3}), FailsWith(ErrorCode::already_exists));
  EXPECT_THAT(create({2, 4}), FailsWith(ErrorCode::invalid_argument));
  EXPECT_THAT(create({2, 0}), IsOk());
}

TEST(Manifest, GrowthStaysBelowTheLimitOfTheDisk) {
  TestNode node({.capacity_bytes = 4 * mebibyte});
  DiskBudget& budget = node.get_budget();
  SpaceReservation other_data(budget, SpacePriority::reclaim);
  get_value(other_data.grow(budget.get_limit_bytes(SpacePriority::reclaim) - budget.get_used_bytes()));
  while (node.run(node.get_storage().create_replica(
      {TableId::generate(node.get_random()), IncarnationId::generate(node.get_random())}))) {
    ASSERT_LT(budget.get_used_bytes(), budget.get_capacity_bytes() / 100 * 98);
  }
  EXPECT_GT(node.get_storage().list_replicas().size(), 1000);
}

TEST(Manifest, AnUnusedSlotOfAnInterruptedStartSurvivesALaterPowerLoss) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    TestNode node({.seed = seed, .capacity_bytes = 4 * mebibyte});
    const auto open_slot = [&] {
      RecordFile slot(node.get_runtime(), node.get_budget(), "/node/slot");
      get_value(node.run(slot.load_header()));
      const Result<> result = node.run(slot.make_writable(block_bytes));
      node.run(slot.close());
      return result;
    };
    node.fail_operations("sync", "/node/slot", 1);
    ASSERT_FALSE(open_slot());
    ASSERT_THAT(open_slot(), IsOk());
    get_value(node.run(node.get_runtime().file_system.sync_directory("/node")));
    node.crash_and_restart();
    EXPECT_EQ(node.get_disk().get_file_contents("/node/slot").value().size(), block_bytes);
  }
}

}  // namespace
}  // namespace tabletdb::storage
