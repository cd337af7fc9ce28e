// Expired data leaves the disk without a repair, and a major compaction works for any number of windows.
#include "tests/storage/test_node.h"

namespace tabletdb::storage {
namespace {

class ExpiryTest : public testing::Test {
 protected:
  ExpiryTest() {
    replica->get_compactions().set_options({CompactionStrategy::time_window, 10s});
    replica->get_compactions().set_paused(false);
  }

  Timestamp get_timestamp() {
    return std::chrono::microseconds(node.get_wall_seconds().time_since_epoch()).count() +
           node.get_next_timestamp();
  }

  void write_row(Token token, std::chrono::seconds ttl, std::size_t byte_count = 2000) {
    const Liveness liveness{get_timestamp(), static_cast<std::uint32_t>(ttl.count()),
                            ttl > 0s ? node.get_wall_seconds() + ttl : WallSeconds()};
    node.write(replica, create_insert(token, std::to_string(liveness.timestamp),
                                      node.create_random_bytes(byte_count), liveness));
  }

  void write_file(std::chrono::seconds ttl) {
    for (Token token = -25; token < 25; ++token) {
      write_row(token, ttl);
    }
    node.flush(replica);
  }

  void confirm_bound(Lifetime bound, std::chrono::seconds gc_grace = 1h) {
    replica->get_compactions().set_lifetime_horizon(
        make_lifetime_horizon(bound, node.get_wall_seconds(), gc_grace));
    node.run_for(100ms);
  }

  std::uint64_t get_compacted_bytes() { return node.get_storage().get_statistics().compacted_bytes; }

  TestNode node;
  ReplicaPointer replica = node.create_replica();
};

TEST_F(ExpiryTest, ValuesLeaveAnIdleDiskAndTheirMarkersStay) {
  write_file(60s);
  node.run_for(55s);
  EXPECT_GT(replica->get_live_bytes(), 100'000);
  node.run_for(7s);
  EXPECT_EQ(replica->get_live_bytes(), block_bytes);
  EXPECT_EQ(node.read_stored_data(replica).size(), 50);
  EXPECT_EQ(node.run(node.get_storage().estimate_reclaimable_space()).repair_bytes, block_bytes);

  node.crash_and_restart();
  node.find_successor(replica)->get_compactions().set_paused(false);
  node.run_for(10s);
  EXPECT_EQ(get_compacted_bytes(), 0);
}

TEST_F(ExpiryTest, AFewLargeValuesAmongPermanentRowsLeaveTheDisk) {
  for (Token token = 0; token < 100; ++token) {
    write_row(token, token < 10 ? 60s : 0s, token < 10 ? 10'000 : 5);
  }
  node.flush(replica);
  node.run_for(62s);
  EXPECT_LE(replica->get_live_bytes(), 2 * block_bytes);
  EXPECT_TRUE(node.matches_model(replica));
}

TEST_F(ExpiryTest, AFileBehindTheLifetimeHorizonIsDroppedUnread) {
  write_file(60s);
  for (int second = 0; second < 60; ++second) {
    node.run_for(1s);
    confirm_bound(62s);
  }
  EXPECT_EQ(replica->get_file_count(), 0);
  EXPECT_EQ(get_compacted_bytes(), 0);
}

TEST_F(ExpiryTest, MarkersStayWhileAnOlderValueCanLive) {
  write_file(10s);
  node.run_for(50s);
  confirm_bound(60s);
  node.run_major_compaction(replica);
  EXPECT_EQ(node.read_stored_data(replica).size(), 50);
  node.run_for(11s);
  confirm_bound(60s);
  EXPECT_EQ(replica->get_file_count(), 0);
}

TEST_F(ExpiryTest, ATombstoneKeepsItsGracePeriodBehindTheLifetimeHorizon) {
  node.write(replica, create_partition_deletion(100, {get_timestamp(), node.get_wall_seconds()}));
  write_file(10s);
  node.run_for(20s);
  confirm_bound(12s, 100s);
  node.run_major_compaction(replica);
  EXPECT_EQ(node.read_stored_data(replica).size(), 1);
  node.run_for(82s);
  confirm_bound(12s, 100s);
  EXPECT_EQ(replica->get_file_count(), 0);
}

TEST_F(ExpiryTest, AFileOfManyWindowsIsCutWhenItsFirstValuesExpire) {
  for (Token window = 0; window < 40; ++window) {
    write_row(-window, 500s, 2000);  // The flush meets the newest windows first.
    node.run_for(10s);
  }
  node.flush(replica);
  node.run_for(90s);
  EXPECT_EQ(replica->get_file_count(), 5);
  node.run_for(25s);
  const FileInfo oldest = std::ranges::min(node.list_live_files(replica), {}, &FileInfo::min_timestamp);
  EXPECT_EQ(oldest.row_count, 1);
  EXPECT_LT(replica->get_file_count(), 20);
}

TEST_F(ExpiryTest, ASplittingParentExpires) {
  for (int index = 0; index < 4; ++index) {
    const ReplicaPointer other = node.create_replica();
    node.write_and_flush(other, 1);
    node.get_storage().set_compaction_paused(true);
    other->get_compactions().set_paused(false);
    get_value(node.run(other->begin_split()));
  }
  write_file(10s);
  get_value(node.run(replica->begin_split()));
  node.run_for(20s);
  ASSERT_FALSE(replica->is_split_ready());
  EXPECT_GT(node.run(node.get_storage().estimate_reclaimable_space()).paused_bytes, 100'000);
  confirm_bound(12s);
  EXPECT_EQ(replica->get_file_count(), 0);
}

TEST_F(ExpiryTest, ASnapshotOfAPausedReplicaLeavesOutExpiredFiles) {
  replica->get_compactions().set_paused(true);
  write_file(10s);
  node.run_for(20s);
  write_file(10s);
  confirm_bound(12s);
  EXPECT_EQ(replica->get_file_count(), 2);
  EXPECT_EQ(get_value(replica->get_exporter().take_snapshot(FileHolder::stream)).files.size(), 1);
}

TEST_F(ExpiryTest, AMajorCompactionFreesDeletedRowsInEveryWindow) {
  for (int window = 0; window < 90; ++window) {
    write_file(0s);
    node.run_for(10s);
  }
  const std::uint64_t initial_bytes = replica->get_live_bytes();
  for (Token token = -25; token < 20; ++token) {
    node.write(replica, create_partition_deletion(token, {get_timestamp(), node.get_wall_seconds()}));
  }
  node.flush(replica);
  node.run_major_compaction(replica);
  EXPECT_GT(node.get_sync_points().get_hit_count("storage.compaction.read_shadows"), 1);
  EXPECT_LT(replica->get_live_bytes(), initial_bytes / 7);
  EXPECT_TRUE(node.matches_model(replica));
  EXPECT_TRUE(node.has_consistent_space());
}

TEST(ExpiryOfLargeRunsTest, LeavesOneFileOfKeysInsteadOfOneForEachFragment) {
  TestNode node;
  const ReplicaPointer replica = node.create_replica();
  node.write_rows(replica, 250, 4000, 60);
  node.flush(replica);
  node.run_major_compaction(replica);
  ASSERT_GE(replica->get_file_count(), 8);
  node.run_for(70s);
  EXPECT_EQ(replica->get_file_count(), 1);
  const std::uint64_t compaction_count = node.get_storage().get_statistics().compaction_count;
  node.run_for(10s);
  EXPECT_EQ(node.get_storage().get_statistics().compaction_count, compaction_count);
  EXPECT_TRUE(node.matches_model(replica));
}

}  // namespace
}  // namespace tabletdb::storage
