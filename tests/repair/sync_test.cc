#include <gtest/gtest.h>

#include "coordinator/replica_writes.h"
#include "repair/replica_pull.h"
#include "repair/tablet_sync.h"
#include "storage/core/replica_state.h"
#include "tests/repair/tablet_fixture.h"

namespace tabletdb::test {
namespace {

class SyncTest : public TabletFixture {
 protected:
  // Returns the bytes that the two nodes have exchanged.
  std::uint64_t pull_from_first_replica(DirtyRange range = {}, WallSeconds next_purge_horizon = {},
                                        const std::vector<FileId>& copied_files = {}) {
    topology::TabletRecord tablet = get_tablet();
    tablet.next_purge_horizon = next_purge_horizon;
    const std::string source = SimulatedCluster::get_host(cluster.get_node_index(tablet.replicas[0].node));
    const std::string target = SimulatedCluster::get_host(cluster.get_node_index(tablet.replicas[1].node));
    const auto get_sent_bytes = [&] {
      return cluster.get_simulation().get_sent_bytes(source, target) +
             cluster.get_simulation().get_sent_bytes(target, source);
    };
    const std::uint64_t initial_bytes = get_sent_bytes();
    for (repair::PullPageRequest request{
             .tablet = tablet, .destination_slot = 1, .range = range, .copied_files = copied_files};
         request.resume_after != ReadPosition{max_token};) {
      request.resume_after =
          require(cluster.run([&](server::Shard& shard) {
            return repair::request_page_pull(shard.coordinator->get_context(), request, {});
          })).position;
    }
    return get_sent_bytes() - initial_bytes;
  }

  Task<std::vector<FileId>> start_file_copy(topology::TabletRecord tablet, MissedRows missed) {
    server::Shard& shard = cluster.get_shard(tablet.replicas[1]);
    return shard.replicas->copy_missed_files(std::make_shared<topology::TabletRecord>(std::move(tablet)), 1,
                                             0, missed, {});
  }

  std::vector<FileId> copy_from_first_replica(MissedRows missed, WallSeconds next_purge_horizon = {}) {
    topology::TabletRecord tablet = get_tablet();
    tablet.next_purge_horizon = next_purge_horizon;
    return cluster.run_on_shard(get_shard(1),
                                [&](server::Shard&) { return start_file_copy(tablet, missed); });
  }
};

TEST_P(SyncTest, ARepairGivesEveryReplicaTheMergeOfRandomData) {
  PartitionGenerator generator(GetParam());
  // Partitions of several pages, rows that are sent cell by cell, and many small partitions.
  const int shape = GetParam() % 3;
  generator.key_count = std::array{20'000, 8, 6}[shape];
  generator.max_row_count = std::array{100, 4, 4}[shape];
  generator.max_value_bytes = std::array{500, 30'000, 1}[shape];
  generator.timestamp_count = 1000;
  std::map<PartitionKey, Partition> expected;
  for (int round = 0; round < 12; ++round) {
    std::vector<Partition> writes;
    while (writes.size() < std::array{30UZ, 10UZ, 300UZ}[shape]) {
      const PartitionKey key =
          make_partition_key(static_cast<std::int64_t>(generator.draw_below(shape == 2 ? 900 : 3)));
      writes.push_back(generator.draw_partition(key));
      merge_partition(expected.try_emplace(key, key).first->second, writes.back());
    }
    for (int copy = 0; copy < 3; ++copy) {
      write_partitions(generator.draw_below(3), writes);
    }
    flush_replica(generator.draw_below(3));
  }
  repair::TabletSync sync;
  const topology::TabletRecord tablet = get_tablet();
  require(cluster.run(
      [&](server::Shard& shard) { return sync.run(shard.coordinator->get_context(), tablet, {}); }));
  std::vector<Partition> partitions;
  for (Partition& partition : expected | std::views::values) {
    if (compact_partition(partition, limits); !partition.is_empty()) {
      partitions.push_back(partition);
    }
  }
  for (std::size_t slot = 0; slot < 3; ++slot) {
    EXPECT_TRUE(read_partitions(slot) == partitions) << slot;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, SyncTest, testing::Range(0, 9));

TEST_F(SyncTest, ARepairSpreadsWhatTheFirstReplicaReceivesBetweenItsComparisons) {
  const std::vector missed{make_row_write(schema, 0, 0, "missed", 1)};
  write_partitions(2, missed);
  repair::TabletSync sync;
  const topology::TabletRecord tablet = get_tablet();
  server::Shard& first = get_shard(0);  // The lookup can need the node that is paused below.
  const auto run_sync = [&] {
    return cluster.run_on_shard(
        first, [&](server::Shard& shard) { return sync.run(shard.coordinator->get_context(), tablet, {}); });
  };
  auto& last_process = cluster.get_process(cluster.get_node_index(tablet.replicas[2].node));
  last_process.set_paused(true);
  ASSERT_FALSE(run_sync());
  ASSERT_EQ(sync.get_page_count(), 1);
  last_process.set_paused(false);
  write_partitions(0, missed);
  require(run_sync());
  EXPECT_EQ(read_partitions(1), missed);
}

TEST_F(SyncTest, TheBytesSentFollowTheDifferenceWithinALargePartition) {
  constexpr std::int64_t row_count = 100'000;
  constexpr std::size_t value_bytes = 100;
  RandomSource random(1);
  std::array<std::vector<Partition>, 2> writes;
  for (std::int64_t position = 0; position < row_count; ++position) {
    writes[0].push_back(make_row_write(schema, 0, position, random.draw_bytes(value_bytes), 1));
    if (position % 10'000 != 77) {
      writes[1].push_back(writes[0].back());
    }
  }
  write_partitions(0, writes[0]);
  write_partitions(1, writes[1]);
  const std::uint64_t sent_bytes = pull_from_first_replica();
  fmt::print("{} bytes were sent\n", sent_bytes);
  EXPECT_LT(sent_bytes, row_count * value_bytes / 100);
  EXPECT_TRUE(read_partitions(1) == read_partitions(0));
}

// The destination may have purged the tombstone together with its row.
TEST_F(SyncTest, AnOldRowIsNotSentWithoutItsNewerTombstone) {
  write_partitions(0,
                   {make_row_write(schema, 0, 0, "deleted", 1), make_row_write(schema, 0, 1, "missed", 1)});
  flush_replica(0);
  write_partitions(
      0, {make_row_deletion(schema, 0, 0, {2, make_time(1)}), make_row_write(schema, 0, 2, "newer", 2)});
  for (int flush_count = 0; flush_count < 2; ++flush_count) {
    pull_from_first_replica({.max_timestamp = 1}, make_time(2));
    EXPECT_EQ(read_partitions(1), std::vector{make_row_write(schema, 0, 1, "missed", 1)});
    flush_replica(0);
  }
}

TEST_F(SyncTest, AFileIsNotCopiedWithoutAPurgeableTombstoneOfItsRows) {
  write_partitions(0, {make_row_write(schema, 0, 0, "deleted", 1)});
  flush_replica(0);
  const std::vector missed_rows{make_row_write(schema, 0, 1, "missed", 3)};
  write_partitions(0, missed_rows);
  flush_replica(0);
  write_partitions(0, {make_row_deletion(schema, 0, 0, {2, make_time(1)})});
  for (int flush_count = 0; flush_count < 2; ++flush_count) {
    EXPECT_EQ(copy_from_first_replica({{1, 3}, 3}, make_time(2)).size(), 1);
    EXPECT_EQ(read_partitions(1), missed_rows);
    flush_replica(0);
  }
}

// The destination has purged the tombstone since it copied the file.
TEST_F(SyncTest, ARowIsNotSentWithoutAPurgeableTombstoneOfACopiedFile) {
  write_partitions(0, {make_row_deletion(schema, 0, 0, {2, make_time(1)})});
  flush_replica(0);
  const FileId copied_file = get_replica(0)->get_exporter().list_copyable_files({}).at(0).id;
  write_partitions(0, {make_row_write(schema, 0, 0, "deleted", 1)});
  pull_from_first_replica({.max_timestamp = 1}, make_time(2), {copied_file});
  EXPECT_EQ(read_partitions(1), std::vector<Partition>());
}

TEST_F(SyncTest, AFileIsCopiedOnlyIfEnoughOfItsRowsWereMissed) {
  std::vector<Partition> writes;
  for (std::int64_t position = 1; position <= 100; ++position) {
    writes.push_back(make_row_write(schema, 0, position, "value", position));
  }
  write_partitions(0, writes);
  flush_replica(0);
  EXPECT_EQ(copy_from_first_replica({{1, 100}, 10}).size(), 0);
  EXPECT_EQ(copy_from_first_replica({{91, 200}, 110}).size(), 0);
  storage::DiskBudget& budget = get_shard(1).storage->get_budget();
  storage::SpaceReservation filler(budget, storage::SpacePriority::committed);
  require(filler.grow(budget.get_capacity_bytes() * 3 / 4));
  EXPECT_EQ(copy_from_first_replica({{51, 100}, 50}).size(), 0);
  filler.release();
  EXPECT_EQ(copy_from_first_replica({{51, 100}, 50}).size(), 1);
  EXPECT_EQ(read_partitions(1), read_partitions(0));
}

TEST_F(SyncTest, RowsAreNotCopiedAgainInAnotherFile) {
  for (std::int64_t position = 1; position <= 3; ++position) {
    write_partitions(0, {make_row_write(schema, 0, position, "value", position)});
    flush_replica(0);
  }
  const MissedRows missed{{1, 3}, 1000};
  EXPECT_EQ(copy_from_first_replica(missed).size(), 3);
  get_replica(0)->get_compactions().request_major();
  cluster.get_simulation().run_for(1s);
  ASSERT_EQ(get_replica(0)->get_file_count(), 1);
  EXPECT_EQ(copy_from_first_replica(missed).size(), 0);
}

TEST_F(SyncTest, AFileCopyWaitsBrieflyForDiskSpace) {
  write_partitions(0, {make_row_write(schema, 0, 0, "missed", 1)});
  flush_replica(0);
  storage::DiskBudget& budget = get_shard(1).storage->get_budget();
  storage::SpaceReservation expired_data(budget, storage::SpacePriority::committed);
  require(expired_data.grow(budget.get_limit_bytes(storage::SpacePriority::write)));
  Executor& executor = get_shard(1).runtime.executor;
  std::ignore = executor.add_timer(executor.get_deadline(2s), [&] { expired_data.release(); });
  EXPECT_EQ(copy_from_first_replica({{1, 1}, 1}).size(), 1);
  cluster.get_simulation().run_for(2s);
}

TEST_F(SyncTest, TheSourceFlushesOnlyAfterALongOutage) {
  write_partitions(0, {make_row_write(schema, 0, 0, "missed", 1)});
  EXPECT_EQ(copy_from_first_replica({{1, 1}, 100}).size(), 0);
  EXPECT_EQ(copy_from_first_replica({{1, 1}, 100'000}).size(), 1);
  EXPECT_EQ(read_partitions(1), read_partitions(0));
}

// A move can start while the manifest edit is in flight, and forwards only writes.
TEST_F(SyncTest, TheSnapshotOfAMoveHasTheFilesThatAreBeingAttached) {
  write_partitions(0, {make_row_write(schema, 0, 0, "missed", 1)});
  flush_replica(0);
  const topology::TabletRecord tablet = get_tablet();
  const auto replica = get_replica(1);
  // Otherwise an edit for the source's lifetime would precede that of the files.
  require(cluster.run_on_shard(get_shard(1), [&](server::Shard&) {
    return replica->get_purges().add_history({.max_lifetime = unbounded_lifetime});
  }));
  const std::size_t file_count =
      cluster.run_on_shard(get_shard(1), [&](server::Shard& shard) -> Task<std::size_t> {
        TaskGroup tasks(shard.runtime.executor);
        tasks.spawn([&]() -> Task<> { co_await start_file_copy(tablet, {{1, 1}, 1}); });
        while (replica->get_state().groups.front()->pending_edit_count == 0) {
          co_await sleep_for(1us);
        }
        EXPECT_EQ(replica->get_file_count(), 0);
        const std::size_t count =
            require(replica->get_exporter().take_snapshot(storage::FileHolder::stream)).files.size();
        co_await tasks.join();
        co_return count;
      });
  EXPECT_EQ(file_count, 1);
}

// Old and new data alternate, within partitions and between them, in runs of several blocks.
TEST_F(SyncTest, AScanThatSkipsOlderBlocksReturnsAllNewerData) {
  constexpr Timestamp step = 10'000'000;
  RandomSource random(1);
  std::vector<Partition> writes;
  Timestamp timestamp = 0;
  for (std::int64_t key = 0, position = 0; position < 30'000; ++position) {
    key += random.draw_chance(200) ? 1 : 0;
    timestamp =
        random.draw_chance(300) ? (static_cast<Timestamp>(random.draw_below(20)) - 10) * step : timestamp;
    Partition& write =
        writes.emplace_back(make_row_write(schema, key, position, random.draw_bytes(300), timestamp));
    if (random.draw_chance(1000)) {
      const Bytes start = write.rows[0].clustering_key + '\0';
      write.range_tombstones = {{{start, start + '\1'}, {-timestamp, make_time(1)}}};
    } else if (random.draw_chance(3000)) {
      write.static_cells = {{.liveness = {-timestamp}}};
    }
  }
  write_partitions(0, writes);
  flush_replica(0);
  get_replica(0)->get_compactions().request_major();
  cluster.get_simulation().run_for(10s);
  for (const Timestamp min_timestamp : {-5 * step, 0L, 1L, 9 * step, 10 * step}) {
    std::vector<Partition> expected = read_partitions(0);
    for (Partition& partition : expected) {
      remove_older_data(partition, min_timestamp);
    }
    std::erase_if(expected, std::mem_fn(&Partition::is_empty));
    EXPECT_TRUE(read_partitions(0, min_timestamp) == expected) << min_timestamp;
  }
}

TEST(ReplicaWrites, TwoMutationsThatEachFitTheLogAreAcceptedTogether) {
  SimulatedCluster cluster({.node_count = 1, .shard_count = 1, .disk_capacity_bytes = 16 * mebibyte});
  const TableSchema schema = cluster.create_table("table", 1, 1, {});
  const std::size_t max_write_bytes = cluster.get_shard(0).storage->get_max_write_bytes();
  const std::vector mutations{encode(make_row_write(schema, 0, 0, Bytes(10'000, 'x'), 1)),
                              encode(make_row_write(schema, 1, 0, Bytes(max_write_bytes - 1000, 'x'), 1))};
  const topology::TabletRecord tablet = cluster.list_tablets(schema.id).at(0);
  const Result<> result = cluster.run([&](server::Shard& shard) {
    return coordinator::write_to_replica(shard.coordinator->get_context(), tablet, 0, mutations,
                                         messages::WriteOrigin::read_repair,
                                         shard.runtime.executor.get_deadline(5s), {});
  });
  EXPECT_TRUE(result) << result.error().message;
}

}  // namespace
}  // namespace tabletdb::test
