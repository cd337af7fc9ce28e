#include <gtest/gtest.h>

#include "coordinator/replica_writes.h"
#include "model/reconcile.h"
#include "repair/range_repair.h"
#include "tests/support/simulated_cluster.h"

namespace tabletdb::test {
namespace {

using server::Shard;

constexpr std::int64_t partition_count = 40;

struct Traffic {
  std::uint64_t read_bytes = 0;
  std::uint64_t sent_bytes = 0;
};

std::set<std::size_t> list_lagging_nodes(SimulatedCluster& cluster) {
  std::set<std::size_t> nodes;
  for (const auto& [id, node] : cluster.get_shard(0).view.get_snapshot()->get_nodes()) {
    for (ShardIndex shard = 0; shard < node.shard_count; ++shard) {
      for (const repair::ReplicaLag& lag : cluster.get_shard({id, shard}).repair->list_replica_lags()) {
        nodes.insert(cluster.get_node_index(lag.node));
      }
    }
  }
  return nodes;
}

// Three nodes that each hold all of an RF 3 table.
class ReplicatedTable {
 public:
  explicit ReplicatedTable(TableOptions options = {}, FormatVersion version = newest_format_version)
      : cluster({.disk_capacity_bytes = 256 * mebibyte,
                 .shard_memory_bytes = 8 * mebibyte,
                 .binary_version = version}),
        schema(cluster.create_table("table", 3, 4, std::move(options))) {}

  // Appends `row_count` incompressible rows to each partition.
  void append_rows(std::int64_t row_count) {
    RowMap rows;
    for (std::int64_t key = 0; key < partition_count; ++key) {
      for (std::int64_t position = next_position_; position < next_position_ + row_count; ++position) {
        Bytes& value = rows[{key, position}];
        while (value.size() < 500) {
          ByteWriter(value).write_little_endian(cluster.get_simulation().get_random()());
        }
      }
    }
    next_position_ += row_count;
    cluster.write_rows(schema, rows);
    expected.merge(rows);
  }

  // Appends a row to each partition on nodes 0 and 1, past the coordinator, so that no catch-up follows.
  void append_untracked_rows(std::int64_t key_count = partition_count,
                             std::optional<Timestamp> timestamp = {}) {
    for (std::int64_t key = 0; key < key_count; ++key) {
      const Bytes& value = expected[{key, next_position_}] = "value";
      const Partition partition =
          make_row_write(schema, key, next_position_, value,
                         timestamp.value_or(cluster.get_shard(0).coordinator->generate_timestamp()));
      const std::array mutations{encode(partition)};
      const auto tablet =
          cluster.get_shard(0).view.get_snapshot()->find_tablet(schema.id, partition.key.token);
      for (std::size_t slot = 0; slot < 3; ++slot) {
        if (tablet->replicas[slot].node != cluster.get_node_id(2)) {
          require(cluster.run([&](Shard& shard) {
            return coordinator::write_to_replica(shard.coordinator->get_context(), *tablet, slot, mutations,
                                                 messages::WriteOrigin::client,
                                                 shard.runtime.executor.get_deadline(5s), {});
          }));
        }
      }
    }
    ++next_position_;
  }

  void flush_node(std::size_t node_index) {
    for_each_replica(node_index, [&](Shard& shard, storage::TabletReplica& replica) {
      require(cluster.run_on_shard(shard, [&](Shard&) { return replica.flush({}); }));
    });
  }

  // A flush can start a split, which closes a listed replica and adds one that the pass omits.
  void compact_all_replicas() {
    ASSERT_TRUE(cluster.run_until_converged());
    for (std::size_t tablet_count = 0; tablet_count != cluster.list_tablets(schema.id).size();) {
      tablet_count = cluster.list_tablets(schema.id).size();
      compact_replicas(std::nullopt);
      ASSERT_TRUE(cluster.run_until_converged());
    }
  }

  void compact_replicas(std::optional<std::size_t> node_index) {
    for_each_replica(node_index, [&](Shard& shard, storage::TabletReplica& replica) {
      const Result<> flushed = cluster.run_on_shard(shard, [&](Shard&) { return replica.flush({}); });
      if (!flushed) {
        ASSERT_EQ(flushed.error().code, ErrorCode::closed) << flushed.error().message;
        return;
      }
      replica.get_compactions().request_major();
      ASSERT_TRUE(
          cluster.get_simulation().run_until([&] { return !replica.get_compactions().is_major_pending(); }));
    });
  }

  // Reads past the coordinator, which would repair what it returns.
  RowMap read_local_rows(std::size_t node_index) {
    RowMap rows;
    for_each_replica(node_index, [&](Shard& shard, storage::TabletReplica& replica) {
      const TabletRange range = replica.get_descriptor().range;
      const ReadCommand command{.table = schema.id,
                                .first_token = range.get_first_token(),
                                .last_token = range.get_last_token(),
                                .row_limit = UINT32_MAX,
                                .byte_limit = UINT32_MAX};
      ReadResult result = require(cluster.run_on_shard(shard, [&](Shard&) { return replica.read(command); }));
      for (Partition& partition : result.partitions) {
        remove_dead_data(partition, shard.runtime.executor.get_wall_seconds());
      }
      add_rows(schema, result, rows);
    });
    return rows;
  }

  std::uint64_t get_live_bytes() {
    std::uint64_t live_bytes = 0;
    for_each_replica(std::nullopt, [&](Shard&, storage::TabletReplica& replica) {
      live_bytes += replica.get_live_bytes();
    });
    return live_bytes;
  }

  std::uint64_t repair() {
    return require(cluster.run([&](Shard& shard) {
      return repair::repair_range(*shard.coordinator, *shard.catalog, schema.id, {}, {});
    }));
  }

  Traffic measure_traffic(const std::function<void()>& action) {
    const Traffic before = get_total_traffic();
    action();
    const Traffic after = get_total_traffic();
    return {after.read_bytes - before.read_bytes, after.sent_bytes - before.sent_bytes};
  }

  void set_catch_up_held(std::size_t node_index, bool is_held,
                         const std::string& point = "repair.catch_up.before_pull") {
    for (const std::size_t shard : {0, 1}) {
      SyncPoints& points = cluster.get_shard(node_index, shard).runtime.sync_points;
      is_held ? points.hold(point) : points.release(point);
    }
  }

  void run_for(Duration duration) { cluster.get_simulation().run_for(duration); }

  SimulatedCluster cluster;
  TableSchema schema;
  RowMap expected;

 private:
  void for_each_replica(std::optional<std::size_t> node_index,
                        const std::function<void(Shard&, storage::TabletReplica&)>& visit) {
    for (const auto& tablet : cluster.list_tablets(schema.id)) {
      for (const auto& location : tablet.replicas) {
        if (!node_index || location.node == cluster.get_node_id(*node_index)) {
          Shard& shard = cluster.get_shard(location);
          visit(shard, *shard.storage->find_replica(location.incarnation, tablet.range.get_first_token()));
        }
      }
    }
  }

  Traffic get_total_traffic() {
    Traffic traffic;
    for (std::size_t source = 0; source < 3; ++source) {
      traffic.read_bytes += cluster.get_disk(source).get_read_bytes();
      for (std::size_t target = 0; target < 3; ++target) {
        traffic.sent_bytes += cluster.get_simulation().get_sent_bytes(SimulatedCluster::get_host(source),
                                                                      SimulatedCluster::get_host(target));
      }
    }
    return traffic;
  }

  std::int64_t next_position_ = 0;
};

Traffic measure_catch_up(std::int64_t stored_row_count, bool is_compacted_during_outage = false,
                         bool is_power_lost = false) {
  // No tablet splits, because the totals would count split compactions and longer load reports.
  ReplicatedTable table({.target_tablet_bytes = gibibyte});
  table.append_rows(stored_row_count);
  table.compact_all_replicas();
  if (is_power_lost) {
    table.run_for(10s);  // Otherwise the stored rows count as recent.
    table.cluster.crash_node(2);
  } else {
    table.cluster.crash_disk(2);
  }
  for (int second = 0; second < 60; second += 2) {
    table.append_rows(1);
    table.run_for(2s);
  }
  table.flush_node(0);
  table.flush_node(1);
  if (is_compacted_during_outage) {
    table.compact_replicas(0);
    table.compact_replicas(1);
  }
  const std::uint64_t own_read_bytes = table.cluster.get_disk(2).get_read_bytes();
  const Traffic start_traffic = table.measure_traffic([&] {
    table.cluster.begin_restart_node(2);
    EXPECT_TRUE(table.cluster.get_simulation().run_until([&] { return table.cluster.is_serving(2); }));
  });
  Traffic traffic = table.measure_traffic([&] { table.run_for(5s); });
  if (is_power_lost) {
    // Any part of a confirmation can precede serving. The node's own reads include its log and manifests.
    traffic.sent_bytes += start_traffic.sent_bytes;
    traffic.read_bytes += start_traffic.read_bytes;
    traffic.read_bytes -= table.cluster.get_disk(2).get_read_bytes() - own_read_bytes;
  }
  EXPECT_TRUE(table.read_local_rows(2) == table.expected);
  fmt::print("catch-up with {} stored bytes: {} read, {} sent\n", table.get_live_bytes(), traffic.read_bytes,
             traffic.sent_bytes);
  return traffic;
}

TEST(CatchUp, CostDoesNotGrowWithTenTimesTheStoredData) {
  const Traffic small = measure_catch_up(200);
  const Traffic large = measure_catch_up(2000);
  EXPECT_GT(small.sent_bytes, 30 * partition_count * 500);
  EXPECT_GT(small.read_bytes, 30 * partition_count * 500);
  EXPECT_LE(large.sent_bytes, small.sent_bytes * 11 / 10);
  EXPECT_LE(large.read_bytes, small.read_bytes * 11 / 10);
}

TEST(CatchUp, CostAfterAPowerLossDoesNotGrowWithTenTimesTheUnrepairedData) {
  const Traffic small = measure_catch_up(200, false, /*is_power_lost=*/true);
  const Traffic large = measure_catch_up(2000, false, /*is_power_lost=*/true);
  EXPECT_LE(large.sent_bytes, small.sent_bytes * 11 / 10);
  EXPECT_LE(large.read_bytes, small.read_bytes * 11 / 10);
}

// The missed rows then share blocks with older ones. How many bytes that adds depends on where the blocks
// end, but is at most one block and one index read for each missed partition and each of the two intact
// replicas.
TEST(CatchUp, CostAfterAMajorCompactionIsBoundedByTheMissedPartitions) {
  constexpr std::uint64_t missed_bytes = 30 * partition_count * 500;
  for (const std::int64_t row_count : {20, 200, 2000}) {
    const Traffic traffic = measure_catch_up(row_count, true);
    EXPECT_LE(traffic.sent_bytes, missed_bytes * 5 / 2);
    EXPECT_LE(traffic.read_bytes, 2 * (missed_bytes + (partition_count * 64 * kibibyte)));
  }
}

// One node has no space for its catch-up or for repairs, and another one was down.
TEST(CatchUp, FailingTabletsBackOffAndDelayNoOthers) {
  SimulatedCluster cluster({.node_count = 5, .shard_count = 1});
  constexpr std::size_t tablet_count = 16;
  const TableSchema schema = cluster.create_table("table", 5, tablet_count, {.gc_grace = 0s});
  RowMap rows;
  for (std::int64_t key = 0; key < 4000; ++key) {
    rows[{key, 0}] = "value";
  }
  storage::DiskBudget& budget = cluster.get_shard(3).storage->get_budget();
  storage::SpaceReservation filler(budget, storage::SpacePriority::committed);
  require(filler.grow(budget.get_capacity_bytes()));
  cluster.crash_node(4);
  cluster.write_rows(schema, rows);
  cluster.restart_node(4);
  cluster.get_simulation().run_for(10s);
  EXPECT_EQ(list_lagging_nodes(cluster), std::set{3UZ});
  cluster.get_simulation().run_for(5min);
  auto hit_counts = cluster.get_hit_counts();
  EXPECT_GT(hit_counts["repair.scheduled_failed"], 0);
  EXPECT_LE(hit_counts["repair.scheduled_failed"], 10 * tablet_count);
  EXPECT_LE(hit_counts["repair.catch_up_failed"], 30 * tablet_count);
  filler.release();
  cluster.get_simulation().run_for(70s);
  EXPECT_TRUE(list_lagging_nodes(cluster).empty());
}

// The parameter is the number of the other nodes that restart during the outage. The first is the
// coordinator, which then has had no time to report the missed writes.
class LostTrackingTest : public testing::TestWithParam<std::size_t> {};

TEST_P(LostTrackingTest, AReplicaCountsAsBehindUntilItHasEveryWrite) {
  ReplicatedTable table;
  table.append_rows(3);
  table.cluster.get_process(2).set_paused(true);
  table.run_for(30s);
  table.append_rows(3);
  for (std::size_t node = 0; node < GetParam(); ++node) {
    table.cluster.restart_node(node);
  }
  table.run_for(10s);
  EXPECT_TRUE(list_lagging_nodes(table.cluster).contains(2));
  table.cluster.restart_node(2);
  ASSERT_TRUE(
      table.cluster.get_simulation().run_until([&] { return list_lagging_nodes(table.cluster).empty(); }));
  EXPECT_TRUE(table.read_local_rows(2) == table.expected);
  EXPECT_EQ(table.cluster.get_hit_counts()["repair.scheduled"], 0);
}

INSTANTIATE_TEST_SUITE_P(CatchUp, LostTrackingTest, testing::Values(0, 1, 2));

TEST(CatchUp, FindsWritesAtOneWhoseOnlyReplicaHasRestarted) {
  ReplicatedTable table({.consistency_floor = Consistency::one});
  SimulatedCluster& cluster = table.cluster;
  table.run_for(10s);
  for (const std::size_t peer : {1, 2}) {
    cluster.get_simulation().set_link_blocked(SimulatedCluster::get_host(0), SimulatedCluster::get_host(peer),
                                              true);
  }
  table.run_for(30s);
  const Partition partition = make_row_write(table.schema, 0, 0, "value", 1);
  ASSERT_TRUE(cluster.run([&](Shard& shard) {
    return shard.coordinator->write(table.schema, partition, Consistency::one,
                                    shard.runtime.executor.get_deadline(5s));
  }));
  cluster.crash_node(0);
  cluster.get_simulation().unblock_all_links();
  cluster.restart_node(0);
  ASSERT_TRUE(cluster.get_simulation().run_until([&] { return list_lagging_nodes(cluster).empty(); }));
  EXPECT_EQ(table.read_local_rows(1).size(), 1);
  EXPECT_EQ(table.read_local_rows(2).size(), 1);
}

TEST(CatchUp, FollowsASplitAndSendsEachRowOnce) {
  ReplicatedTable table;
  table.cluster.crash_disk(2);
  table.append_rows(30);
  table.cluster.restart_node(2);
  table.set_catch_up_held(2, true);
  table.cluster.begin_split(table.schema.id, table.cluster.list_tablets(table.schema.id).at(0).range);
  table.run_for(5s);
  ASSERT_EQ(table.cluster.list_tablets(table.schema.id).size(), 5);
  table.set_catch_up_held(2, false);
  const Traffic traffic = table.measure_traffic([&] { table.run_for(3s); });
  EXPECT_TRUE(table.read_local_rows(2) == table.expected);
  EXPECT_NEAR(traffic.sent_bytes, 30 * partition_count * 600, 30 * partition_count * 100);
}

TEST(CatchUp, AConcurrentRepairReturnsOnlyOnceTheReplicaHasEveryRow) {
  for (const bool is_released_first : {false, true}) {
    ReplicatedTable table({.target_tablet_bytes = gibibyte});
    table.cluster.crash_disk(2);
    table.append_rows(30);
    table.cluster.restart_node(2);
    table.set_catch_up_held(2, true);
    table.run_for(5s);
    ASSERT_GT(table.cluster.get_hit_counts()["repair.catch_up.before_pull"], 0);
    ASSERT_TRUE(table.read_local_rows(2) != table.expected);
    table.set_catch_up_held(2, !is_released_first);
    table.repair();
    EXPECT_TRUE(table.read_local_rows(2) == table.expected);
    table.set_catch_up_held(2, false);
    table.run_for(5s);
    EXPECT_TRUE(list_lagging_nodes(table.cluster).empty());
    EXPECT_EQ(table.repair(), 0);
  }
}

TEST(CatchUp, DoesNotBringBackARowThatWasDeletedAndPurgedSince) {
  ReplicatedTable table({.gc_grace = 0s});
  table.cluster.crash_node(2);
  table.append_rows(1);
  table.cluster.get_process(0).set_paused(true);
  table.cluster.restart_node(2);
  Shard& coordinator = table.cluster.get_shard(1);
  const Tombstone deletion{coordinator.coordinator->generate_timestamp(),
                           coordinator.runtime.executor.get_wall_seconds()};
  table.run_for(2s);
  require(table.cluster.run_on_shard(coordinator, [&](Shard& shard) {
    return write_partition(shard, table.schema, make_row_deletion(table.schema, 0, 0, deletion));
  }));
  table.expected.erase({0, 0});
  table.run_for(10min);
  table.cluster.get_process(0).set_paused(false);
  table.run_for(2min);
  table.compact_all_replicas();
  for (std::size_t node = 0; node < 3; ++node) {
    EXPECT_TRUE(table.read_local_rows(node) == table.expected) << node;
  }
}

TEST(CatchUp, ALargeBacklogIsCopiedAsFilesBeforeTheConfirmation) {
  ReplicatedTable table({.target_tablet_bytes = gibibyte});
  table.cluster.crash_node(2);
  table.append_rows(2000);
  table.flush_node(0);
  table.flush_node(1);
  table.run_for(1s);
  table.cluster.restart_node(2);
  ASSERT_TRUE(
      table.cluster.get_simulation().run_until([&] { return list_lagging_nodes(table.cluster).empty(); }));
  for (const std::size_t shard : {0, 1}) {
    EXPECT_TRUE(table.cluster.get_shard(2, shard).unconfirmed_replicas.is_empty());
    EXPECT_EQ(table.cluster.get_shard(2, shard).storage->get_statistics().memtable_bytes, 0);
  }
}

// Node 2 has fetched the files with the rows that it missed, and is about to attach them.
class FileCatchUpTest : public testing::Test {
 protected:
  FileCatchUpTest() {
    table.cluster.crash_disk(2);
    table.append_rows(5);
    table.flush_node(0);
    table.flush_node(1);
    table.run_for(1s);
    table.cluster.begin_restart_node(2);
    EXPECT_TRUE(table.cluster.get_simulation().run_until([&] { return table.cluster.is_serving(2); }));
    table.set_catch_up_held(2, true, attach_point);
    table.run_for(3s);
    EXPECT_EQ(table.cluster.get_hit_counts()[attach_point], 4);
  }

  // Returns the number of tablets that have attached files.
  std::size_t finish_catch_up() {
    table.set_catch_up_held(2, false, attach_point);
    EXPECT_TRUE(
        table.cluster.get_simulation().run_until([&] { return list_lagging_nodes(table.cluster).empty(); }));
    return table.cluster.get_hit_counts()["replica.sync.copied_files"];
  }

  const std::string attach_point = "replica.sync.before_attach";
  ReplicatedTable table{{.gc_grace = 0s}};
};

TEST_F(FileCatchUpTest, TheRowsAreDurableWithoutPassingThroughAMemtable) {
  EXPECT_EQ(finish_catch_up(), 4);
  for (const std::size_t shard : {0, 1}) {
    EXPECT_EQ(table.cluster.get_shard(2, shard).storage->get_statistics().memtable_bytes, 0);
  }
  table.cluster.crash_node(2);
  table.cluster.restart_node(2);
  EXPECT_TRUE(table.read_local_rows(2) == table.expected);
}

TEST_F(FileCatchUpTest, DoesNotBringBackARowThatWasPurgedAfterItsFileWasFetched) {
  require(table.cluster.run([&](Shard& shard) {
    const Tombstone deletion{shard.coordinator->generate_timestamp(),
                             shard.runtime.executor.get_wall_seconds()};
    return write_partition(shard, table.schema, make_row_deletion(table.schema, 0, 0, deletion));
  }));
  table.expected.erase({0, 0});
  table.run_for(2s);
  table.repair();
  table.run_for(1s);
  table.compact_replicas(std::nullopt);
  EXPECT_EQ(finish_catch_up(), 0);
  EXPECT_TRUE(table.read_local_rows(2) == table.expected);
}

TEST_F(FileCatchUpTest, TheSourceOfAMoveForwardsTheRowsInstead) {
  const std::string handoff_point = "replica.move.before_handoff";
  const topology::TabletRecord tablet = table.cluster.list_tablets(table.schema.id).at(0);
  const auto source =
      std::ranges::find(tablet.replicas, table.cluster.get_node_id(2), &topology::ReplicaLocation::node);
  table.set_catch_up_held(2, true, handoff_point);
  table.cluster.begin_move(table.schema.id, tablet.range, source - tablet.replicas.begin(), 2,
                           1 - source->shard);
  table.run_for(1s);
  ASSERT_EQ(table.cluster.get_hit_counts()[handoff_point], 1);
  EXPECT_EQ(finish_catch_up(), 3);
  table.set_catch_up_held(2, false, handoff_point);
  ASSERT_TRUE(table.cluster.run_until_converged());
  EXPECT_TRUE(table.read_local_rows(2) == table.expected);
}

TEST(ScheduledRepair, FindsMissedWritesThatNoBacklogHas) {
  ReplicatedTable table({.gc_grace = 60s});
  table.run_for(1min);
  table.append_untracked_rows();
  table.run_for(1min);
  EXPECT_TRUE(table.read_local_rows(2) == table.expected);
}

// Calls the repairs as the schedule does, without its interval of an hour.
class RepairChainTest : public testing::Test {
 protected:
  topology::TabletRecord get_tablet() { return table.cluster.list_tablets(table.schema.id).front(); }

  // Returns the number of changes of the record.
  std::uint64_t run_repair() {
    const topology::TabletRecord tablet = get_tablet();
    table.run_for(10s);
    require(table.cluster.run_on_shard(table.cluster.get_shard(0), [&](Shard& shard) {
      return repair::repair_range(*shard.coordinator, *shard.catalog, table.schema.id, tablet.range, {},
                                  &chain);
    }));
    return get_tablet().version - tablet.version;
  }

  ReplicatedTable table{{.target_tablet_bytes = gibibyte}};
  std::shared_ptr<repair::RepairChain> chain;
};

TEST_F(RepairChainTest, PublishesAnOutcomeAfterItsSecondFenceAndTheBoundOfThat) {
  EXPECT_EQ(run_repair(), 4);
  std::vector<topology::TabletRecord> records{get_tablet()};
  for (int count = 0; count < 5; ++count) {
    table.append_untracked_rows();
    EXPECT_EQ(run_repair(), 1);
    records.push_back(get_tablet());
    const auto is_in_tablet = [&](const auto& row) {
      return records[0].range.contains(make_partition_key(row.first.first).token);
    };
    EXPECT_EQ(std::ranges::count_if(table.read_local_rows(2), is_in_tablet),
              std::ranges::count_if(table.expected, is_in_tablet));
    table.compact_all_replicas();
  }
  for (std::size_t index = 3; index < records.size(); ++index) {
    EXPECT_EQ(records[index].repaired_version, records[index - 3].version);
    EXPECT_EQ(records[index].purge_horizon, records[index - 3].next_purge_horizon);
    EXPECT_GT(records[index].next_purge_horizon, records[index - 1].next_purge_horizon);
    EXPECT_GT(records[index - 1].fence_bounds.at(0).version, records[index].repaired_version);
  }
}

TEST_F(RepairChainTest, StartsAgainAfterARestartOrAnotherChangeOfTheRecord) {
  EXPECT_EQ(run_repair(), 4);
  EXPECT_EQ(run_repair(), 1);
  table.cluster.restart_node(2);
  EXPECT_EQ(run_repair(), 4);
  EXPECT_EQ(run_repair(), 1);
  table.repair();
  EXPECT_EQ(run_repair(), 4);
}

TEST(ScheduledRepair, FreesExpiredRowsWithoutAnOperator) {
  ReplicatedTable table({.gc_grace = 0s});
  for (std::int64_t key = 0; key < partition_count; ++key) {
    Partition partition = make_row_write(table.schema, key, 0, "value", 1);
    const Liveness liveness{1, 30, table.cluster.get_shard(0).runtime.executor.get_wall_seconds() + 30s};
    partition.rows[0].marker = partition.rows[0].cells[0].liveness = liveness;
    require(table.cluster.run([&](Shard& shard) { return write_partition(shard, table.schema, partition); }));
  }
  table.compact_all_replicas();
  EXPECT_GT(table.get_live_bytes(), 0);
  table.run_for(2min);
  EXPECT_EQ(table.get_live_bytes(), 0);
}

constexpr FormatVersion version_without_digests = 3;

TEST(DigestRepair, ReadsNothingOfEqualReplicasAndThenOnlyChanges) {
  ReplicatedTable table({.target_tablet_bytes = gibibyte});
  table.append_rows(1500);
  table.compact_all_replicas();
  const Traffic first = table.measure_traffic([&] { EXPECT_EQ(table.repair(), 0); });
  EXPECT_EQ(first.read_bytes, 0);
  EXPECT_LT(first.sent_bytes, table.get_live_bytes() / 1000);

  table.run_for(5s);
  table.append_untracked_rows();
  table.compact_all_replicas();
  const Traffic second = table.measure_traffic([&] { EXPECT_EQ(table.repair(), partition_count); });
  EXPECT_LT(second.read_bytes, table.get_live_bytes() / 5);
  EXPECT_TRUE(table.read_local_rows(2) == table.expected);
}

TEST(IncrementalRepair, SendsOnlyDifferencesAndReadsOnlyChanges) {
  ReplicatedTable table({}, version_without_digests);
  table.append_rows(500);
  table.compact_all_replicas();
  const Traffic first = table.measure_traffic([&] { EXPECT_EQ(table.repair(), 0); });
  EXPECT_GT(first.read_bytes, table.get_live_bytes() * 9 / 10);
  EXPECT_LT(first.sent_bytes, table.get_live_bytes() / 50);

  table.append_untracked_rows();
  const Traffic second = table.measure_traffic([&] { EXPECT_EQ(table.repair(), partition_count); });
  EXPECT_LT(second.read_bytes, first.read_bytes / 5);
  EXPECT_TRUE(table.read_local_rows(2) == table.expected);
}

TEST(IncrementalRepair, AMajorCompactionDoesNotMakeRepairedDataCountAsChanged) {
  ReplicatedTable table({.target_tablet_bytes = gibibyte}, version_without_digests);
  table.append_rows(1500);
  table.compact_all_replicas();
  const Traffic first = table.measure_traffic([&] { EXPECT_EQ(table.repair(), 0); });
  table.run_for(5s);
  table.append_rows(1);
  table.compact_all_replicas();
  const Traffic second = table.measure_traffic([&] { EXPECT_EQ(table.repair(), 0); });
  fmt::print("repairs read {} and {} bytes\n", first.read_bytes, second.read_bytes);
  EXPECT_LT(second.read_bytes, first.read_bytes / 10);
}

enum class BackdatedRowLocation : std::uint8_t { memtable, flushed_file, compacted_file };

class BackdatedRowTest : public testing::TestWithParam<BackdatedRowLocation> {};

TEST_P(BackdatedRowTest, ARepairComparesTheOldDataOfOnlyItsPartition) {
  ReplicatedTable table({.target_tablet_bytes = gibibyte});
  table.append_rows(1500);
  table.compact_all_replicas();
  EXPECT_EQ(table.repair(), 0);
  table.run_for(5s);
  table.append_rows(1);
  table.append_untracked_rows(1, 1);
  if (GetParam() == BackdatedRowLocation::flushed_file) {
    table.flush_node(0);
    table.flush_node(1);
  } else if (GetParam() == BackdatedRowLocation::compacted_file) {
    table.compact_all_replicas();
  }
  const Traffic traffic = table.measure_traffic([&] { EXPECT_EQ(table.repair(), 1); });
  fmt::print("the repair read {} of {} bytes\n", traffic.read_bytes, table.get_live_bytes());
  EXPECT_LT(traffic.read_bytes, table.get_live_bytes() / 4);
  EXPECT_TRUE(table.read_local_rows(2) == table.expected);
}

INSTANTIATE_TEST_SUITE_P(Locations, BackdatedRowTest,
                         testing::Values(BackdatedRowLocation::memtable, BackdatedRowLocation::flushed_file,
                                         BackdatedRowLocation::compacted_file));

TEST(RecentWrites, HasExactlyTheIntervalsSinceTheOldestUnfinishedWrite) {
  const auto take_after = [](bool is_second_write_finished, bool has_restarted) {
    coordinator::MissedWrites sender(1);
    replica::RecentWrites recent_writes;
    for (Timestamp timestamp = 1; timestamp <= 100; ++timestamp) {
      const std::uint64_t interval = sender.begin_write();
      recent_writes.record_writes({}, sender.get_progress(NodeId()), {timestamp, timestamp});
      if (timestamp != 2 || is_second_write_finished) {
        sender.end_write(interval);
      }
      sender.set_first_unfinished_interval(sender.advance_interval());
    }
    if (has_restarted) {
      recent_writes.record_writes({}, {2, 1000, 1000}, {101, 101});
    }
    const TimestampRange timestamps = recent_writes.take_timestamps([](NodeId) { return true; });
    return std::pair(timestamps.min, timestamps.max);
  };
  EXPECT_EQ(take_after(true, false), std::pair(100L, 100L));
  EXPECT_EQ(take_after(false, false), std::pair(2L, 100L));
  EXPECT_EQ(take_after(true, true), std::pair(100L, 101L));
}

TEST(MissedWrites, CollapseIntoAFewRangesThatCoverThemAll) {
  coordinator::MissedWrites missed_writes;
  const topology::TabletRecord tablet{.replicas = {{}}};
  for (std::int64_t key = 0; key < 300'000; ++key) {
    missed_writes.add(tablet, 0, make_partition_key(key).token, {-key, -key}, 0);
  }
  ASSERT_EQ(missed_writes.get_entries().size(), 1);
  const std::vector<DirtyRange>& ranges = missed_writes.get_entries().begin()->second.ranges.ranges;
  EXPECT_LE(ranges.size(), 8);
  for (std::int64_t key = 0; key < 300'000; ++key) {
    ASSERT_TRUE(
        std::ranges::any_of(ranges, [&, token = make_partition_key(key).token](const DirtyRange& range) {
          return range.first_token <= token && token <= range.last_token && range.min_timestamp <= -key &&
                 -key <= range.max_timestamp;
        }));
  }
}

}  // namespace
}  // namespace tabletdb::test
