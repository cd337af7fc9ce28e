// Reads of replicas that differ, on disks that cannot store a repair.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "repair/range_repair.h"
#include "tests/support/simulated_cluster.h"

namespace tabletdb::test {
namespace {

using server::Shard;
using storage::SpacePriority;

class FullDiskReadTest : public testing::Test {
 protected:
  void write_to_replicas(std::initializer_list<std::size_t> slots, const Partition& partition) {
    for (const std::size_t slot : slots) {
      messages::WriteRequest request{
          .table = schema.id, .token = partition.key.token, .partition = encode(partition)};
      require(cluster.run([&](Shard& shard) {
        return shard.coordinator->get_context().call_replica(tablet, slot, request,
                                                             shard.runtime.executor.get_time() + 5s);
      }));
    }
  }

  storage::DiskBudget& get_budget(std::size_t slot) { return get_shard(slot).storage->get_budget(); }
  Shard& get_shard(std::size_t slot) { return cluster.get_shard(tablet.replicas.at(slot)); }
  void crash_replica(std::size_t slot) {
    cluster.crash_node(cluster.get_node_index(tablet.replicas.at(slot).node));
  }

  // Afterwards the disks refuse `priority`, also once they have reclaimed their deleted rows.
  void fill_disks(std::initializer_list<std::size_t> slots, SpacePriority priority) {
    for (const std::size_t slot : slots) {
      storage::DiskBudget& budget = get_budget(slot);
      require(fillers.emplace_back(budget, SpacePriority::committed)
                  .grow(budget.get_limit_bytes(priority) - budget.get_used_bytes() + (64 * kibibyte)));
    }
  }

  coordinator::RequestResult<RowMap> read_at_replica(std::size_t slot) {
    return cluster.run_on_shard(get_shard(slot), [&](Shard& shard) { return read_rows(shard, schema); });
  }

  // A coordinator prefers its own replica, so these reads use every quorum.
  void expect_rows_from_every_quorum(const RowMap& expected) {
    for (std::size_t index = 0; index < 30; ++index) {
      ASSERT_EQ(require(read_at_replica(index % 3)), expected) << index;
    }
  }

  Partition make_row(std::int64_t key, std::int64_t position = 0) {
    return make_row_write(schema, key, position, "value", 1);
  }
  Partition make_deletion(std::int64_t key) {
    return make_row_deletion(schema, key, 0, {2, get_shard(0).runtime.executor.get_wall_seconds()});
  }

  SimulatedCluster cluster;
  TableSchema schema = cluster.create_table("table", 3, 1);
  topology::TabletRecord tablet = cluster.list_tablets(schema.id).at(0);
  std::vector<storage::SpaceReservation> fillers;
};

TEST_F(FullDiskReadTest, ReadRepairHasSpaceThatRepairCannotUse) {
  write_to_replicas({0}, make_row(1));
  fill_disks({1, 2}, SpacePriority::write);
  const auto repaired = cluster.run([&](Shard& shard) {
    return repair::repair_range(*shard.coordinator, *shard.catalog, schema.id, {}, {});
  });
  EXPECT_EQ(repaired.error().code, ErrorCode::disk_full);
  expect_rows_from_every_quorum({{{1, 0}, "value"}});
  EXPECT_EQ(cluster.get_hit_counts()["coordinator.read.asked_all_replicas"], 0);
}

class FullDiskSnapshotTest : public FullDiskReadTest {
 protected:
  // Replicas 0 and 1 open the snapshot. Replica 1 lacks the second of its two rows.
  FullDiskSnapshotTest() {
    write_to_replicas({0, 1, 2}, make_row(1, 0));
    write_to_replicas({0, 2}, make_row(1, 1));
    crash_replica(2);
    EXPECT_EQ(require(count_rows(1)), 1);
    cluster.restart_node(cluster.get_node_index(tablet.replicas[2].node));
    write_to_replicas({0, 1, 2}, make_row(1, 2));
  }

  coordinator::RequestResult<std::uint64_t> count_rows(std::uint32_t row_limit = 100) {
    const PartitionKey key = make_row(1).key;
    ReadCommand command{schema.id, key.token, key.token, key.bytes};
    command.row_limit = row_limit;
    return cluster
        .run_on_shard(get_shard(0),
                      [&](Shard& shard) {
                        return shard.coordinator->read_packed(schema, command, Consistency::quorum,
                                                              shard.runtime.executor.get_deadline(5s),
                                                              snapshot.get());
                      })
        .transform([](const auto& read) { return read.result.partitions.at(0).row_count; });
  }

  std::unique_ptr<coordinator::QuorumSnapshot> snapshot =
      get_shard(0).coordinator->get_read_coordinator().create_snapshot();
};

TEST_F(FullDiskSnapshotTest, OutlastsARepairThatASpareReplicaCompletes) {
  fill_disks({1}, SpacePriority::recovery);
  EXPECT_EQ(require(count_rows()), 2);
  EXPECT_GT(cluster.get_hit_counts()["coordinator.read.repair_hedged"], 0);
}

TEST_F(FullDiskSnapshotTest, IsOpenedOnAllReplicasIfNoneCanStoreARepair) {
  write_to_replicas({0}, make_row(1, 3));
  snapshot->record_loss();
  EXPECT_EQ(require(count_rows(1)), 1);
  fill_disks({1, 2}, SpacePriority::recovery);
  EXPECT_FALSE(count_rows());
  EXPECT_FALSE(snapshot->is_open());
  EXPECT_EQ(require(count_rows()), 3);
  fillers.clear();
  write_to_replicas({0, 1, 2}, make_row(1, 4));
  fill_disks({1, 2}, SpacePriority::recovery);
  EXPECT_EQ(require(count_rows()), 3);
}

TEST_F(FullDiskReadTest, ReadRepairUsesTheLogOfAFullFileSystem) {
  write_to_replicas({0}, make_row(1));
  for (const std::size_t slot : {1, 2}) {
    auto& disk = cluster.get_disk(cluster.get_node_index(tablet.replicas[slot].node));
    disk.set_capacity(disk.get_used_bytes());
  }
  cluster.get_simulation().run_for(2s);
  ASSERT_FALSE(storage::SpaceReservation(get_budget(1), SpacePriority::recovery).grow(1));
  expect_rows_from_every_quorum({{{1, 0}, "value"}});
}

TEST_F(FullDiskReadTest, ReturnsDataThatDifferentQuorumsHold) {
  RowMap expected;
  for (std::size_t slot = 0; slot < 3; ++slot) {
    const auto position = static_cast<std::int64_t>(slot);
    write_to_replicas({slot, (slot + 1) % 3}, make_row(1, position));
    expected[{1, position}] = "value";
  }
  write_to_replicas({0, 1, 2}, make_row(2));
  write_to_replicas({0, 1}, make_deletion(2));
  fill_disks({0, 1, 2}, SpacePriority::reclaim);
  expect_rows_from_every_quorum(expected);
}

TEST_F(FullDiskReadTest, OmitsWritesAndDeletionsThatNoQuorumCanHold) {
  RowMap expected;
  for (std::size_t slot = 0; slot < 3; ++slot) {
    const auto key = static_cast<std::int64_t>(slot);
    write_to_replicas({0, 1, 2}, make_row(key));
    write_to_replicas({slot}, make_deletion(key));
    write_to_replicas({slot}, make_row(key + 10));
    expected[{key, 0}] = "value";
  }
  fill_disks({0, 1, 2}, SpacePriority::reclaim);
  expect_rows_from_every_quorum(expected);
}

TEST_F(FullDiskReadTest, OneReplicaWithSpaceCompletesTheQuorums) {
  write_to_replicas({1}, make_row(1, 1));
  write_to_replicas({2}, make_row(1, 2));
  fill_disks({1, 2}, SpacePriority::reclaim);
  // Each of these reads includes its coordinator's row.
  ASSERT_TRUE(require(read_at_replica(1)).contains({1, 1}));
  ASSERT_EQ(require(read_at_replica(2)).size(), 2);
  expect_rows_from_every_quorum({{{1, 1}, "value"}, {{1, 2}, "value"}});
}

TEST_F(FullDiskReadTest, FailsOnlyUntilAQuorumCanHoldTheResult) {
  write_to_replicas({0, 1, 2}, make_row(1));
  write_to_replicas({0}, make_deletion(1));
  fill_disks({1}, SpacePriority::reclaim);
  crash_replica(2);
  const auto failure = read_at_replica(0);
  ASSERT_FALSE(failure);
  EXPECT_EQ(failure.error().error.code, ErrorCode::disk_full);
  EXPECT_THAT(failure.error().error.message,
              testing::HasSubstr("1 of the 2 that answered cannot store their read repair"));
  fillers.clear();
  EXPECT_THAT(require(read_at_replica(0)), testing::IsEmpty());
}

TEST_F(FullDiskReadTest, WaitsBrieflyForSpaceThatIsBeingFreed) {
  write_to_replicas({0}, make_row(1));
  crash_replica(2);
  cluster.get_simulation().run_for(3s);
  write_to_replicas({0}, make_deletion(1));
  fill_disks({1}, SpacePriority::reclaim);
  ASSERT_FALSE(read_at_replica(0));
  const auto free_space = [&]() -> Task<> {
    co_await sleep_for(500ms);
    fillers.clear();
  };
  const auto rows =
      cluster.run_on_shard(get_shard(0), [&](Shard& shard) -> Task<coordinator::RequestResult<RowMap>> {
        TaskGroup tasks(shard.runtime.executor);
        tasks.spawn(free_space());
        auto result = co_await read_rows(shard, schema);
        co_await tasks.close();
        co_return result;
      });
  ASSERT_TRUE(rows);
  EXPECT_THAT(*rows, testing::IsEmpty());
}

TEST_F(FullDiskReadTest, APausedReplicaDelaysTheReadOnlyUntilItIsUnresponsive) {
  write_to_replicas({0}, make_row(1));
  fill_disks({1}, SpacePriority::reclaim);
  cluster.get_process(cluster.get_node_index(tablet.replicas[2].node)).set_paused(true);
  const TimePoint start_time = get_shard(0).runtime.executor.get_time();
  EXPECT_EQ(read_at_replica(0).error().error.code, ErrorCode::disk_full);
  EXPECT_LT(get_shard(0).runtime.executor.get_time() - start_time, 2s);
}

TEST_F(FullDiskReadTest, SmallPagesReturnTheQuorumWritesInBothDirections) {
  Random& random = cluster.get_simulation().get_random();
  RowMap expected;
  for (std::int64_t position = 0; position < 200; ++position) {
    const auto key = static_cast<std::int64_t>(random() % 5);
    const std::size_t slot = random() % 3;
    if (random() % 3 == 0) {
      write_to_replicas({static_cast<std::size_t>(key % 3)}, make_row(key, position));
    } else {
      write_to_replicas({slot, (slot + 1) % 3}, make_row(key, position));
      expected[{key, position}] = "value";
    }
  }
  fill_disks({0, 1, 2}, SpacePriority::reclaim);
  for (const bool is_reversed : {false, true}) {
    ReadCommand command{.table = schema.id, .is_reversed = is_reversed};
    RowMap rows;
    do {
      command.row_limit = 1 + (random() % 5);
      const ReadResult page = require(cluster.run_on_shard(get_shard(random() % 3), [&](Shard& shard) {
        return shard.coordinator->read(schema, command, Consistency::quorum,
                                       shard.runtime.executor.get_time() + 5s);
      }));
      add_rows(schema, page, rows);
      command.resume_after = page.stopped_at;
    } while (command.resume_after);
    EXPECT_EQ(rows, expected);
  }
}

}  // namespace
}  // namespace tabletdb::test
