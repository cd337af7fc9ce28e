#include <ranges>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "model/reconcile.h"
#include "repair/range_repair.h"
#include "tests/support/simulated_cluster.h"

namespace tabletdb::test {
namespace {

using coordinator::RequestResult;
using server::Shard;
using testing::HasSubstr;

// Three nodes that each hold the one tablet of an RF 3 table.
class CoordinatorTest : public testing::Test {
 protected:
  explicit CoordinatorTest(std::uint64_t seed = 1) : cluster({.seed = seed}) {}

  // Writes past the coordinator, so that the replicas differ.
  void write_to_replica(std::size_t slot, const Partition& partition) {
    const topology::TabletRecord tablet =
        *cluster.get_shard(0).view.get_snapshot()->find_tablet(schema.id, partition.key.token);
    messages::WriteRequest request{
        .table = schema.id, .token = partition.key.token, .partition = encode(partition)};
    const auto response = require(cluster.run([&](Shard& shard) {
      return shard.coordinator->get_context().call_replica(tablet, slot, request, get_deadline(shard));
    }));
    ASSERT_FALSE(response.redirect);
  }

  // With tombstones.
  ReadResult read_from_replica(std::size_t slot) {
    const topology::TabletRecord tablet = cluster.list_tablets(schema.id).at(0);
    messages::ReadRequest request{.command = {.table = schema.id}};
    return require(cluster.run([&](Shard& shard) {
             return shard.coordinator->get_context().call_replica(tablet, slot, request, get_deadline(shard));
           }))
        .result;
  }

  RequestResult<> write(std::int64_t key, Consistency consistency) {
    const Partition partition = make_row_write(schema, key, 0, "value", 1);
    return cluster.run([&](Shard& shard) {
      return shard.coordinator->write(schema, partition, consistency, get_deadline(shard));
    });
  }

  Result<std::uint64_t> repair() {
    return cluster.run([&](Shard& shard) {
      return repair::repair_range(*shard.coordinator, *shard.catalog, schema.id, {}, {});
    });
  }

  void compact_all_replicas() {
    cluster.get_simulation().run_for(1s);
    for (const auto& location : cluster.list_tablets(schema.id).at(0).replicas) {
      const auto replica = cluster.get_shard(location).storage->find_replica(location.incarnation, 0);
      require(cluster.run_on_shard(cluster.get_shard(location), [&](Shard&) { return replica->flush({}); }));
      replica->get_compactions().request_major();
      ASSERT_TRUE(
          cluster.get_simulation().run_until([&] { return !replica->get_compactions().is_major_pending(); }));
    }
  }

  static TimePoint get_deadline(Shard& shard) { return shard.runtime.executor.get_time() + 5s; }
  TimePoint get_time() { return cluster.get_simulation().get_executor().get_time(); }
  WallSeconds get_wall_seconds() { return cluster.get_shard(0).runtime.executor.get_wall_seconds(); }

  SimulatedCluster cluster;
  TableSchema schema = cluster.create_table("table", 3, 1, {.gc_grace = 0s});
};

TEST_F(CoordinatorTest, ServesWithOneReplicaDown) {
  cluster.crash_node(2);
  ASSERT_TRUE(write(1, Consistency::local_one));
  EXPECT_EQ(cluster.read_all_rows(schema), (RowMap{{{1, 0}, "value"}}));
  ASSERT_TRUE(cluster.get_simulation().run_until(
      [&] { return !cluster.get_shard(0).rpc->is_responsive(cluster.get_node_id(2)); }));
  EXPECT_EQ(write(2, Consistency::all).error().error.code, ErrorCode::unavailable);
}

TEST_F(CoordinatorTest, RaisesWeakLevelsToTheFloorAndNamesTheOption) {
  const TableSchema available =
      cluster.create_table("available", 3, 1, {.consistency_floor = Consistency::one});
  ASSERT_TRUE(write(0, Consistency::all));  // A shard monitors only the nodes that it has called.
  cluster.crash_node(1);
  cluster.crash_node(2);
  cluster.get_simulation().run_for(2s);
  const coordinator::RequestError failure = write(1, Consistency::local_one).error();
  EXPECT_EQ(failure.error.code, ErrorCode::unavailable);
  EXPECT_EQ(failure.error.outcome, RequestOutcome::not_applied);
  EXPECT_EQ(failure.consistency, Consistency::quorum);
  EXPECT_EQ(failure.required_count, 2);
  EXPECT_EQ(failure.received_count, 1);
  EXPECT_THAT(failure.error.message, HasSubstr("consistency_floor = 'ONE'"));
  schema = available;
  EXPECT_TRUE(write(1, Consistency::local_one));
}

TEST_F(CoordinatorTest, ReportsAnUnknownOutcome) {
  ASSERT_TRUE(write(1, Consistency::all));
  cluster.get_process(1).set_paused(true);
  cluster.get_process(2).set_paused(true);
  const Error error = write(2, Consistency::quorum).error().error;
  EXPECT_EQ(error.code, ErrorCode::timeout);
  EXPECT_TRUE(error.may_be_applied());
}

TEST_F(CoordinatorTest, LimitedReadDoesNotRepairADeletionWithoutTheRowsOfItsBatch) {
  for (const std::size_t slot : {0, 1, 2}) {
    write_to_replica(slot, make_row_write(schema, 1, 0, "old", 1));
  }
  Partition batch = make_row_deletion(schema, 1, 0, {2, get_wall_seconds()});
  merge_partition(batch, make_row_write(schema, 1, 1, "new", 2));
  write_to_replica(0, batch);
  const ReadCommand command{.table = schema.id, .row_limit = 1};
  require(cluster.run([&](Shard& shard) {
    return shard.coordinator->read_packed(schema, command, Consistency::all, get_deadline(shard));
  }));
  for (const std::size_t slot : {1, 2}) {
    EXPECT_TRUE(read_from_replica(slot).partitions == std::vector{batch}) << slot;
  }
}

TEST_F(CoordinatorTest, SliceReadDoesNotRepairADeletionWithoutTheRowsOfItsBatch) {
  Partition batch = make_row_write(schema, 1, 0, "selected", 3);
  batch.deletion = {2, get_wall_seconds()};
  const Partition selected = batch;
  merge_partition(batch, make_row_write(schema, 1, 1, "other", 3));
  write_to_replica(0, batch);
  const ReadCommand command{.table = schema.id,
                            .first_token = batch.key.token,
                            .last_token = batch.key.token,
                            .partition_key = batch.key.bytes,
                            .clustering_ranges = {{.end = batch.rows[1].clustering_key}}};
  const coordinator::ReconciledRead read = require(cluster.run([&](Shard& shard) {
    return shard.coordinator->read_packed(schema, command, Consistency::all, get_deadline(shard));
  }));
  EXPECT_TRUE(require(unpack_result(read.result)).partitions == std::vector{selected});
  EXPECT_TRUE(read_from_replica(1).partitions == std::vector{batch});
}

TEST_F(CoordinatorTest, ReadRepairStoresTheValuesThatTheReadOmitted) {
  const Partition partition = make_row_write(schema, 1, 0, "value", 1);
  write_to_replica(0, partition);
  const ReadCommand command{.table = schema.id, .omitted_column_ids = {partition.rows[0].cells[0].column}};
  const coordinator::ReconciledRead read = require(cluster.run([&](Shard& shard) {
    return shard.coordinator->read_packed(schema, command, Consistency::all, get_deadline(shard));
  }));
  EXPECT_EQ(require(unpack_result(read.result)).partitions.at(0).rows.at(0).cells.at(0).value, "");
  EXPECT_TRUE(read_from_replica(1).partitions == std::vector{partition});
}

TEST_F(CoordinatorTest, ReadOfOneRowRepairsItsWholeBatch) {
  Timestamp timestamp = 0;
  for (const int row_count : {2, 200}) {
    ++timestamp;
    Partition batch = make_row_write(schema, 1, 0, "selected", timestamp);
    for (int index = 1; index < row_count; ++index) {
      merge_partition(batch, make_row_write(schema, 1, index, Bytes(1000, 'v'), timestamp));
    }
    write_to_replica(0, batch);
    const ReadCommand command{.table = schema.id,
                              .clustering_ranges = {{.end = batch.rows[1].clustering_key}}};
    require(cluster.run([&](Shard& shard) {
      return shard.coordinator->read_packed(schema, command, Consistency::all, get_deadline(shard));
    }));
    EXPECT_TRUE(read_from_replica(1).partitions == std::vector{batch}) << row_count;
  }
}

class ReadSnapshotTest : public CoordinatorTest {
 protected:
  ReadSnapshotTest() { write_batch(1); }

  void write_batch(Timestamp timestamp) {
    Partition batch = make_row_write(schema, 1, 0, "value", timestamp);
    merge_partition(batch, make_row_write(schema, 1, timestamp, "value", timestamp));
    for (const std::size_t slot : {0, 1, 2}) {
      write_to_replica(slot, batch);
    }
  }

  RequestResult<std::uint64_t> count_rows() {
    const PartitionKey key = make_row_write(schema, 1, 0, "value", 1).key;
    const ReadCommand command{schema.id, key.token, key.token, key.bytes};
    return cluster
        .run([&](Shard& shard) {
          return shard.coordinator->read_packed(schema, command, Consistency::quorum, get_deadline(shard),
                                                snapshot.get());
        })
        .transform([](const auto& read) { return read.result.partitions.at(0).row_count; });
  }

  std::unique_ptr<coordinator::QuorumSnapshot> snapshot =
      cluster.get_shard(0).coordinator->get_read_coordinator().create_snapshot();
};

TEST_F(ReadSnapshotTest, OutlastsWritesFlushesAndCompactions) {
  for (const Timestamp timestamp : {2, 3, 4}) {
    EXPECT_EQ(require(count_rows()), 2);
    write_batch(timestamp);
    compact_all_replicas();
  }
}

TEST_F(ReadSnapshotTest, OutlastsSplits) {
  const Token token = make_row_write(schema, 1, 0, "value", 1).key.token;
  const auto get_range = [&] {
    return cluster.get_shard(0).view.get_snapshot()->find_tablet(schema.id, token)->range;
  };
  EXPECT_EQ(require(count_rows()), 2);
  write_batch(2);
  for (int depth = 1; depth <= 3; ++depth) {
    cluster.begin_split(schema.id, get_range());
    ASSERT_TRUE(cluster.run_until_converged());
    ASSERT_EQ(get_range().depth, depth);
    ASSERT_EQ(count_rows().value_or(0), 2);
  }
}

TEST_F(ReadSnapshotTest, ExpiresWhenIdle) {
  EXPECT_EQ(require(count_rows()), 2);
  write_batch(2);
  cluster.get_simulation().run_for(61s);
  EXPECT_FALSE(count_rows());
  EXPECT_EQ(require(count_rows()), 3);
}

TEST_F(ReadSnapshotTest, IsLostWithinASecondIfItsReplicaPauses) {
  cluster.get_process(2).set_paused(true);
  EXPECT_EQ(require(count_rows()), 2);
  cluster.get_process(2).set_paused(false);
  write_batch(2);
  cluster.get_process(1).set_paused(true);
  const TimePoint start_time = get_time();
  EXPECT_FALSE(count_rows());
  EXPECT_EQ(require(count_rows()), 3);
  EXPECT_LT(get_time() - start_time, 1s);
  cluster.get_process(1).set_paused(false);
}

struct TimedWrite {
  bool is_acknowledged = false;
  Duration latency{};
};

template <typename WriteTask>
Task<TimedWrite> measure_write(Shard& shard, WriteTask write) {
  const TimePoint start_time = shard.runtime.executor.get_time();
  const auto result = co_await write;
  co_return TimedWrite{result.has_value(), shard.runtime.executor.get_time() - start_time};
}

class WriteBatchTest : public CoordinatorTest {
 protected:
  struct Write {
    topology::TabletRecord tablet;
    Duration timeout = 5s;
  };

  // Starts all writes in one step. Write i has the key i.
  std::vector<TimedWrite> write_together(const std::vector<Write>& writes) {
    return cluster.run([&](Shard& shard) -> Task<std::vector<TimedWrite>> {
      coordinator::WriteCoordinator writer(shard.coordinator->get_context());
      std::vector<Task<TimedWrite>> tasks;
      for (const Write& write : writes) {
        tasks.push_back(measure_write(
            shard, writer.write_once(std::make_shared<topology::TabletRecord>(write.tablet),
                                     make_row_write(schema, std::ssize(tasks), 0, "value", 1),
                                     messages::WriteOrigin::client, get_time() + write.timeout)));
      }
      auto results = co_await wait_for_all(std::move(tasks));
      co_await writer.close();
      co_return results;
    });
  }

  // Through the shard's coordinator, which keeps its backlog between calls.
  std::vector<TimedWrite> write_concurrently(std::size_t write_count) {
    const Partition partition = make_row_write(schema, 1, 0, "value", 1);
    return cluster.run([&](Shard& shard) {
      std::vector<Task<TimedWrite>> tasks;
      while (tasks.size() < write_count) {
        tasks.push_back(measure_write(
            shard, shard.coordinator->write(schema, partition, Consistency::quorum, get_deadline(shard))));
      }
      return wait_for_all(std::move(tasks));
    });
  }

  std::size_t count_hits(const std::string& name) { return cluster.get_hit_counts()[name]; }

  topology::TabletRecord tablet = cluster.list_tablets(schema.id).at(0);
};

TEST_F(WriteBatchTest, WritesThatStartTogetherShareCallsAndSurviveAPowerLoss) {
  const auto results = write_together(std::vector<Write>(200, {tablet}));
  EXPECT_TRUE(std::ranges::all_of(results, &TimedWrite::is_acknowledged));
  EXPECT_EQ(count_hits("coordinator.write.batched"), 3 * 2);
  for (std::size_t node_index = 0; node_index < 3; ++node_index) {
    cluster.crash_node(node_index);
  }
  for (std::size_t node_index = 0; node_index < 3; ++node_index) {
    cluster.restart_node(node_index);
  }
  EXPECT_EQ(cluster.read_all_rows(schema).size(), 200);
}

TEST_F(WriteBatchTest, AWriteThatWaitsForItsReplicaDoesNotDelayTheOthers) {
  std::vector<Write> writes(5, {tablet});
  ++writes[2].tablet.version;
  for (topology::ReplicaLocation& replica : writes[2].tablet.replicas) {
    ++replica.incarnation.low;
  }
  const auto results = write_together(writes);
  for (std::size_t index = 0; index < results.size(); ++index) {
    EXPECT_EQ(results[index].is_acknowledged, index != 2) << index;
    EXPECT_EQ(results[index].latency > 1s, index == 2) << index;
  }
  EXPECT_EQ(count_hits("coordinator.write.deferred"), 3);
  EXPECT_EQ(cluster.read_all_rows(schema).size(), 4);
}

TEST_F(WriteBatchTest, APausedReplicaDoesNotStallAHighWriteRate) {
  ASSERT_TRUE(write(0, Consistency::all));
  cluster.get_process(1).set_paused(true);
  for (int round = 0; round < 60; ++round) {
    const auto results = write_concurrently(100);
    ASSERT_TRUE(std::ranges::all_of(results, &TimedWrite::is_acknowledged));
    ASSERT_LT(std::ranges::max(results, {}, &TimedWrite::latency).latency, 60ms) << round;
  }
}

TEST_F(WriteBatchTest, APausedReplicaIsSkippedOnceItsBacklogIsFull) {
  ASSERT_TRUE(write(0, Consistency::all));
  cluster.get_process(1).set_paused(true);
  const TimePoint pause_time = get_time();
  while (count_hits("coordinator.write.skipped_replica") == 0) {
    ASSERT_LT(get_time() - pause_time, rpc::responsiveness_timeout);
    const auto results = write_concurrently(1000);
    ASSERT_TRUE(std::ranges::all_of(results, &TimedWrite::is_acknowledged));
    ASSERT_LT(std::ranges::max(results, {}, &TimedWrite::latency).latency, 100ms);
  }
}

TEST_F(WriteBatchTest, EachWriteKeepsItsTimeout) {
  cluster.get_process(1).set_paused(true);
  cluster.get_process(2).set_paused(true);
  const std::vector<Write> writes{{tablet, 3s}, {tablet, 3s}, {tablet, 1s}, {tablet, 1s}, {tablet, 2s}};
  for (const auto& [write, result] : std::views::zip(writes, write_together(writes))) {
    EXPECT_FALSE(result.is_acknowledged);
    EXPECT_LT(std::chrono::abs(result.latency - write.timeout), 50ms);
  }
}

TEST_F(CoordinatorTest, APausedReplicaCostsMilliseconds) {
  ASSERT_TRUE(write(0, Consistency::all));
  cluster.get_process(1).set_paused(true);
  for (std::int64_t key = 1; key < 100; ++key) {
    const TimePoint start_time = get_time();
    ASSERT_TRUE(write(key, Consistency::quorum));
    ASSERT_EQ(require(cluster.run([&](Shard& shard) { return read_rows(shard, schema, key); })).size(), 1);
    ASSERT_LT(get_time() - start_time, 100ms);
  }
  EXPECT_GT(cluster.get_shard(0).runtime.sync_points.get_hit_count("coordinator.read.hedged"), 0);
}

TEST_F(CoordinatorTest, AReadRepairsWhatItReturns) {
  write_to_replica(0, make_row_write(schema, 1, 0, "new", 2));
  write_to_replica(1, make_row_write(schema, 1, 0, "old", 1));
  const ReadCommand command{.table = schema.id};
  const ReadResult result = require(cluster.run([&](Shard& shard) {
    return shard.coordinator->read(schema, command, Consistency::all, get_deadline(shard));
  }));
  EXPECT_EQ(result.partitions.at(0).rows.at(0).cells.at(0).value, "new");
  for (std::size_t slot = 0; slot < 3; ++slot) {
    EXPECT_EQ(read_from_replica(slot).partitions, result.partitions) << slot;
  }
}

TEST_F(CoordinatorTest, CompactionKeepsAnOldTombstoneThatNoRepairHasSpread) {
  const topology::TabletRecord tablet = cluster.list_tablets(schema.id).at(0);
  for (const topology::ReplicaLocation& location : tablet.replicas) {
    cluster.get_shard(location).runtime.sync_points.hold("repair.before_sync");
    cluster.get_shard(location).runtime.sync_points.hold("repair.catch_up.before_pull");
  }
  ASSERT_TRUE(write(1, Consistency::all));
  for (const std::size_t slot : {0, 1}) {
    write_to_replica(slot, make_row_deletion(schema, 1, 0, {2, get_wall_seconds()}));
  }
  cluster.get_simulation().run_for(1min);
  // A replica adopts the purge horizon of its record when it starts.
  for (const std::size_t slot : {1, 0}) {
    const std::size_t node_index = cluster.get_node_index(tablet.replicas[slot].node);
    cluster.crash_node(node_index);
    cluster.restart_node(node_index);
    cluster.get_shard(tablet.replicas[slot]).runtime.sync_points.hold("repair.before_sync");
  }
  compact_all_replicas();
  ASSERT_THAT(read_from_replica(2).partitions.at(0).rows.at(0).cells, testing::SizeIs(1));
  const ReadCommand command{.table = schema.id};
  const ReadResult result = require(cluster.run([&](Shard& shard) {
    return shard.coordinator->read(schema, command, Consistency::all, get_deadline(shard));
  }));
  EXPECT_EQ(result.partitions.size(), 0);
}

TEST_F(CoordinatorTest, ARepairPurgesNoTombstoneThatAJoiningReplicaMissed) {
  cluster.add_node();
  simulation::Simulation& simulation = cluster.get_simulation();
  SyncPoints& repair_points =
      cluster.get_shard(cluster.list_tablets(schema.id).at(0).replicas.at(0)).runtime.sync_points;
  const auto set_vote_held = [&](bool is_held) {
    for (std::size_t node_index = 0; node_index < cluster.get_node_count(); ++node_index) {
      for (const std::size_t shard_index : {0, 1}) {
        SyncPoints& points = cluster.get_shard(node_index, shard_index).runtime.sync_points;
        is_held ? points.hold("replica.rebuild.before_vote") : points.release("replica.rebuild.before_vote");
      }
    }
  };
  // The new replica copies two of the three voters, so it misses one of these tombstones.
  for (std::int64_t key = 0; key < 3; ++key) {
    ASSERT_TRUE(write(key, Consistency::all));
    write_to_replica(key, make_row_deletion(schema, key, 0, {2, get_wall_seconds() - 1s}));
  }
  repair_points.hold("repair.before_sync");
  repair_points.hold("repair.after_sync");
  set_vote_held(true);
  ASSERT_TRUE(simulation.run_until([&] { return repair_points.get_held_count("repair.before_sync") > 0; }));
  const auto raise_factor = [](topology::KeyspaceRecord& keyspace) -> Result<> {
    keyspace.replication_factor = 4;
    return {};
  };
  require(cluster.run(
      [&](Shard& shard) { return shard.catalog->update_keyspace(schema.keyspace, raise_factor, {}); }));
  simulation.run_for(10s);
  ASSERT_EQ(cluster.get_hit_counts()["replica.rebuild.before_vote"], 1);

  // The repair writes the tombstones to the voters only, and publishes its result after the vote.
  repair_points.release("repair.before_sync");
  ASSERT_TRUE(simulation.run_until([&] { return repair_points.get_held_count("repair.after_sync") > 0; }));
  repair_points.hold("repair.before_sync");
  set_vote_held(false);
  simulation.run_for(1s);
  ASSERT_EQ(cluster.list_tablets(schema.id).at(0).get_counted_slot_count(), 4);
  repair_points.release("repair.after_sync");
  ASSERT_TRUE(simulation.run_until([&] { return repair_points.get_hit_count("repair.scheduled") > 0; }));

  compact_all_replicas();
  const ReadCommand command{.table = schema.id};
  const ReadResult result = require(cluster.run([&](Shard& shard) {
    return shard.coordinator->read(schema, command, Consistency::all, get_deadline(shard));
  }));
  EXPECT_EQ(result.partitions.size(), 0);

  repair_points.release("repair.before_sync");
  simulation.run_for(1min);
  compact_all_replicas();
  EXPECT_EQ(read_from_replica(3).partitions.size(), 0);
}

TEST_F(CoordinatorTest, ADeletionThatWasReadStaysVisibleWhileOneDiskFails) {
  constexpr std::int64_t key_count = 20;
  const auto replicas = cluster.list_tablets(schema.id).at(0).replicas;
  for (std::int64_t key = 0; key < key_count; ++key) {
    ASSERT_TRUE(write(key, Consistency::all));
    write_to_replica(0, make_row_deletion(schema, key, 0, {2, get_wall_seconds()}));
  }
  cluster.get_disk(cluster.get_node_index(replicas[1].node))
      .set_fault_hook([](std::string_view operation, const std::string&) -> Result<> {
        return operation == "write" ? make_error(ErrorCode::disk_full, "no space") : Result<>();
      });
  for (std::int64_t key = 0; key < key_count; ++key) {
    const auto read_key = [&](Shard& shard) { return read_rows(shard, schema, key); };
    ASSERT_THAT(require(cluster.run_on_shard(cluster.get_shard(replicas[0]), read_key)), testing::IsEmpty());
    EXPECT_THAT(require(cluster.run_on_shard(cluster.get_shard(replicas[2]), read_key)), testing::IsEmpty())
        << key;
  }
}

TEST_F(CoordinatorTest, TombstonesArePurgedOnlyAfterARepairOfAllReplicas) {
  ASSERT_TRUE(write(1, Consistency::all));
  write_to_replica(0, make_row_deletion(schema, 1, 0, {2, get_wall_seconds()}));
  write_to_replica(1, make_row_deletion(schema, 1, 0, {2, get_wall_seconds()}));
  cluster.get_simulation().run_for(10s);
  compact_all_replicas();
  EXPECT_TRUE(read_from_replica(0).partitions.at(0).rows.at(0).deletion.is_present());

  cluster.crash_node(2);
  cluster.get_simulation().run_for(2s);
  EXPECT_THAT(repair().error().message, HasSubstr("repair needs every replica"));
  EXPECT_EQ(cluster.list_tablets(schema.id).at(0).purge_horizon, WallSeconds());

  cluster.restart_node(2);
  cluster.get_simulation().run_for(2s);
  require(repair());
  compact_all_replicas();
  for (std::size_t slot = 0; slot < 3; ++slot) {
    EXPECT_THAT(read_from_replica(slot).partitions, testing::IsEmpty()) << slot;
  }
}

TEST_F(CoordinatorTest, ATombstoneFromASlowClockIsNotBehindTheHorizon) {
  require(repair());
  const WallSeconds horizon = cluster.list_tablets(schema.id).at(0).purge_horizon;
  const Partition deletion = make_row_deletion(schema, 1, 0, {2, horizon - 1h});
  require(cluster.run([&](Shard& shard) { return write_partition(shard, schema, deletion); }));
  compact_all_replicas();
  EXPECT_EQ(read_from_replica(0).partitions.at(0).rows.at(0).deletion.deletion_time, horizon);
}

class DivergentReplicaTest : public CoordinatorTest, public testing::WithParamInterface<std::uint64_t> {
 protected:
  DivergentReplicaTest() : CoordinatorTest(GetParam()) {}
};

TEST_P(DivergentReplicaTest, SmallPagesReturnExactlyTheQuorumWritesInBothDirections) {
  Random& random = cluster.get_simulation().get_random();
  schema = cluster.create_table("divergent", 3, 4);
  RowMap expected;
  for (Timestamp timestamp = 1; timestamp <= 400; ++timestamp) {
    const std::pair<std::int64_t, std::int64_t> key(random() % 6, random() % 30);
    const bool is_deletion = random() % 2 == 0;
    expected[key] = std::to_string(timestamp);
    const Partition partition =
        is_deletion ? make_row_deletion(schema, key.first, key.second, {timestamp, get_wall_seconds()})
                    : make_row_write(schema, key.first, key.second, expected[key], timestamp);
    if (is_deletion) {
      expected.erase(key);
    }
    const std::size_t skipped_slot = random() % 3;
    write_to_replica((skipped_slot + 1) % 3, partition);
    write_to_replica((skipped_slot + 2) % 3, partition);
  }
  ReadCommand command{.table = schema.id, .is_reversed = GetParam() % 2 == 0};
  RowMap rows;
  do {
    command.row_limit = 1 + (random() % 5);
    const ReadResult page = require(cluster.run_on_shard(cluster.get_shard(random() % 3), [&](Shard& shard) {
      return shard.coordinator->read(schema, command, Consistency::one, get_deadline(shard));
    }));
    add_rows(schema, page, rows);
    command.resume_after = page.stopped_at;
  } while (command.resume_after);
  EXPECT_EQ(rows, expected);
}

INSTANTIATE_TEST_SUITE_P(Seeds, DivergentReplicaTest, testing::Range<std::uint64_t>(1, 9));

TEST(CoordinatorOverload, AWriteThatWaitsForAFlushOnEveryReplicaIsRefusedAndDoesNotTimeOut) {
  SimulatedCluster cluster({.shard_count = 1, .disk_capacity_bytes = 32 * mebibyte});
  const TableSchema schema = cluster.create_table("table", 3, 1);
  for (std::size_t node_index = 0; node_index < 3; ++node_index) {
    cluster.get_shard(node_index).runtime.sync_points.hold("storage.flush.before_publish");
  }
  std::int64_t key = 0;
  const auto write_next_row = [&] {
    return cluster.run([&](Shard& shard) { return write_row(shard, schema, ++key, 0, Bytes(4096, 'x')); });
  };
  while (write_next_row()) {
  }
  for (int write_count = 0; write_count < 10; ++write_count) {
    const RequestResult<> result = write_next_row();
    ASSERT_FALSE(result);
    EXPECT_EQ(result.error().error.code, ErrorCode::overloaded) << result.error().error.message;
  }
  for (std::size_t node_index = 0; node_index < 3; ++node_index) {
    cluster.get_shard(node_index).runtime.sync_points.release_all();
  }
  cluster.get_simulation().run_for(1s);
  EXPECT_FALSE(cluster.read_all_rows(schema).contains({key, 0}));
  EXPECT_TRUE(write_next_row());
}

}  // namespace
}  // namespace tabletdb::test
