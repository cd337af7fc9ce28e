#include "tests/storage/test_node.h"

namespace tabletdb::storage {
namespace {

const std::string major_compaction_point = "storage.compaction.major.before_publish";

class Purge : public testing::Test {
 protected:
  void advance_horizon() {
    node.run_for(2s);
    replica->get_compactions().set_purge_horizon(node.get_wall_seconds());
  }
  void flush_deletion() {
    node.write(replica, node.create_deletion(row));
    node.flush(replica);
  }
  [[nodiscard]] bool has_tombstone() {
    const Dataset stored = node.read_stored_data(replica);
    return stored.contains(row.key) && stored.at(row.key).deletion.is_present();
  }
  // Runs a major compaction until it has written its output.
  void start_held_major_compaction() {
    node.get_sync_points().hold(major_compaction_point);
    replica->get_compactions().request_major();
    replica->get_compactions().set_paused(false);
    node.wait_until_held(major_compaction_point);
  }
  void expect_row_stays_deleted() {
    EXPECT_TRUE(node.matches_model(replica));
    node.crash_and_restart();
    EXPECT_TRUE(node.matches_model(replica));
  }

  TestNode node;
  ReplicaPointer replica = node.create_replica();
  IncarnationId incarnation = replica->get_descriptor().incarnation;
  Partition row = node.create_random_insert({}, 100);  // Older than every other write.
};

TEST_F(Purge, TombstoneStaysUntilTheHorizonPassesAndThenGoesWithoutNewWrites) {
  node.write(replica, row);
  node.flush(replica);
  flush_deletion();
  replica->get_compactions().set_purge_horizon(node.get_wall_seconds() - 1s);
  node.run_major_compaction(replica);
  EXPECT_TRUE(has_tombstone());
  advance_horizon();
  node.run_for(1s);
  EXPECT_EQ(replica->get_file_count(), 0);
  expect_row_stays_deleted();
}

TEST_F(Purge, ExpiredValuesAreDroppedBeforeTheHorizon) {
  node.write_rows(replica, 100, 1000, 5);
  node.flush(replica);
  node.run_for(10s);
  node.run_major_compaction(replica);
  EXPECT_LE(replica->get_live_bytes(), 2 * block_bytes);
  EXPECT_EQ(node.read_stored_data(replica).size(), 100);
}

TEST_F(Purge, HorizonInTheFutureDropsNoLiveData) {
  node.write_rows(replica, 10, 100, 3600);
  node.flush(replica);
  replica->get_compactions().set_purge_horizon(WallSeconds::max());
  node.run_major_compaction(replica);
  EXPECT_TRUE(node.matches_model(replica));
}

TEST_F(Purge, MostlyPurgeableFileIsCompactedWithTheFilesThatItHides) {
  const std::vector<Partition> rows = node.write_rows(replica, 200, 1000);
  node.flush(replica);
  for (const Partition& deleted_row : std::views::drop(rows, 10)) {
    node.write(replica, node.create_deletion(deleted_row));
  }
  node.write_and_flush(replica, 1, 5);
  replica->get_compactions().set_paused(false);
  advance_horizon();
  node.run_for(1s);
  EXPECT_EQ(node.read_stored_data(replica).size(), 15);
  EXPECT_LT(replica->get_live_bytes(), 32 * kibibyte);
  expect_row_stays_deleted();
}

// R31
TEST_F(Purge, OlderRowInAMemtableIsFlushedAndPurgedWithItsTombstone) {
  flush_deletion();
  node.write(replica, row);
  replica->get_compactions().set_paused(false);
  node.get_sync_points().hold("storage.flush.before_publish");
  advance_horizon();
  node.run_major_compaction(replica);
  EXPECT_TRUE(has_tombstone());
  node.get_sync_points().release_all();
  node.run_for(1s);
  EXPECT_FALSE(has_tombstone());
  expect_row_stays_deleted();
}

// R31
TEST_F(Purge, WaitsForAnUnappliedWrite) {
  flush_deletion();
  LoggedWrite write = get_value(node.run(node.log_write(incarnation, row)));
  advance_horizon();
  node.run_major_compaction(replica);
  ASSERT_THAT(replica->apply(std::move(write)), IsOk());
  expect_row_stays_deleted();
}

// R27
TEST_F(Purge, AllowsForAnAbandonedWriteThatReplayWouldApply) {
  flush_deletion();
  get_value(node.run(node.log_write(incarnation, row)));
  node.get_sync_points().hold("storage.flush.before_publish");
  advance_horizon();
  node.run_major_compaction(replica);
  expect_row_stays_deleted();
}

// R27
TEST_F(Purge, AllowsForAFlushedWriteThatReplayWouldApplyAgain) {
  flush_deletion();
  {
    const auto held_write = node.run(node.log_write(incarnation, node.create_random_insert({}, 10)));
    node.write(replica, row);
    node.flush(replica);
    advance_horizon();
    node.run_major_compaction(replica);
    node.get_process().crash();
  }
  node.crash_and_restart();
  EXPECT_FALSE(get_visible_data(node.read_stored_data(replica), node.get_wall_seconds()).contains(row.key));
}

TEST_F(Purge, IsRevalidatedAgainstAWriteThatArrivesDuringTheCompaction) {
  node.write_rows(replica, 10);
  flush_deletion();
  advance_horizon();
  start_held_major_compaction();
  node.write(replica, row);
  node.get_sync_points().release_all();
  ASSERT_TRUE(node.run_until([&] { return !replica->get_compactions().is_major_pending(); }));
  EXPECT_EQ(node.get_sync_points().get_hit_count("storage.compaction.purge_conflict"), 1);
  expect_row_stays_deleted();
}

// R30
TEST_F(Purge, ChildKeepsATombstoneWhileTheParentHasTheRow) {
  node.write(replica, row);
  node.write_and_flush(replica, 1);
  node.get_sync_points().hold("storage.compaction.split.before_publish");
  get_value(node.run(replica->begin_split()));
  replica->get_compactions().set_paused(false);
  flush_deletion();
  advance_horizon();
  node.run_for(1s);
  EXPECT_TRUE(has_tombstone());
  node.get_sync_points().release_all();
  node.run_for(1s);
  EXPECT_FALSE(has_tombstone());
  expect_row_stays_deleted();
}

// The tombstone's fragment is released in the first step, and the file with the row only in the last.
TEST_F(Purge, CancelledIncrementalCompactionRevivesNothing) {
  row = node.create_random_insert({8, 0}, 100);
  const Partition last_row = node.create_random_insert({8, 255}, 100);
  node.write(replica, node.create_deletion(row));
  node.write_and_flush(replica, 4, 200, 1000);
  node.run_major_compaction(replica);
  replica->get_compactions().set_paused(true);
  node.write(replica, row);
  node.write(replica, last_row);
  node.flush(replica);
  advance_horizon();

  const std::uint64_t compacted_bytes = node.get_storage().get_statistics().compacted_bytes;
  replica->get_compactions().request_major();
  replica->get_compactions().set_paused(false);
  ASSERT_TRUE(node.run_until([&] {
    return node.get_storage().get_statistics().compacted_bytes > compacted_bytes + (150 * kibibyte);
  }));
  replica->get_compactions().set_paused(true);
  EXPECT_TRUE(replica->get_compactions().is_major_pending());
  expect_row_stays_deleted();
}

}  // namespace
}  // namespace tabletdb::storage
