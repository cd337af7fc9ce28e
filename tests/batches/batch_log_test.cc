#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "coordinator/batch_log_entry.h"
#include "repair/range_repair.h"
#include "tests/support/simulated_cluster.h"
#include "topology/batch_log_table.h"

namespace tabletdb::test {
namespace {

using coordinator::BatchResult;
using coordinator::Mutation;
using server::Shard;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::int64_t partition_count = 8;

// A batch writes the row `position` to each of partition_count partitions.
class BatchLogTest : public testing::Test {
 protected:
  explicit BatchLogTest(ClusterOptions options = {.node_count = 4}, std::uint32_t replication_factor = 3)
      : cluster(options), schema(cluster.create_table("table", replication_factor, 8, {.gc_grace = 0s})) {}

  std::vector<Mutation> create_batch(std::int64_t position, const Bytes& value = "value") {
    std::vector<Mutation> mutations;
    for (std::int64_t key = 0; key < partition_count; ++key) {
      mutations.push_back({&schema, make_row_write(schema, key, position, value, 1)});
    }
    return mutations;
  }

  // The result is set when the request ends.
  std::shared_ptr<std::optional<BatchResult>> begin_batch(Shard& shard, std::vector<Mutation> mutations,
                                                          Consistency consistency = Consistency::quorum) {
    auto result = std::make_shared<std::optional<BatchResult>>();
    const auto send = [](Shard& target, std::vector<Mutation> batch, Consistency level,
                         auto outcome) -> Task<> {
      *outcome = co_await target.coordinator->get_batch_coordinator().write_logged(
          *target.catalog, batch, level, target.runtime.executor.get_deadline(5s));
    };
    spawn_detached({&shard.runtime.executor}, send(shard, std::move(mutations), consistency, result));
    return result;
  }

  BatchResult write_batch(std::vector<Mutation> mutations, Consistency consistency = Consistency::quorum) {
    const auto result = begin_batch(cluster.get_shard(0), std::move(mutations), consistency);
    EXPECT_TRUE(simulation.run_until([&] { return result->has_value(); }));
    return **result;
  }

  void create_log() {
    ASSERT_TRUE(write_batch(create_batch(-1)));
    simulation.run_for(5s);
  }

  // Leaves an entry in the log of which no part is written, as a crash at that step does.
  void abandon_batch(std::vector<Mutation> mutations) {
    SyncPoints& points = cluster.get_shard(0).runtime.sync_points;
    const std::size_t held_count = points.get_held_count("batch.logged");
    points.hold("batch.logged", SyncPoints::HoldMode::cancellable, 1);
    begin_batch(cluster.get_shard(0), std::move(mutations));
    ASSERT_TRUE(simulation.run_until([&] { return points.get_held_count("batch.logged") > held_count; }));
  }

  // Holds the first task that reaches `name` on any shard, and returns that shard's node and sync points.
  std::pair<std::size_t, SyncPoints*> hold_first_task(const std::string& name) {
    std::vector<std::pair<std::size_t, SyncPoints*>> shards;
    for (std::size_t index = 0; index < 2 * cluster.get_node_count(); ++index) {
      shards.emplace_back(index / 2, &cluster.get_shard(index / 2, index % 2).runtime.sync_points);
      shards.back().second->hold(name, SyncPoints::HoldMode::cancellable, 1);
    }
    const auto is_holding = [&](const auto& shard) { return shard.second->get_held_count(name) > 0; };
    EXPECT_TRUE(simulation.run_until([&] { return std::ranges::any_of(shards, is_holding); }));
    const auto held = *std::ranges::find_if(shards, is_holding);
    for (const auto& shard : shards) {
      if (shard != held) {
        shard.second->release(name);
      }
    }
    return held;
  }

  std::int64_t count_rows(std::int64_t position) {
    return std::ranges::count(cluster.read_all_rows(schema), position,
                              [](const auto& row) { return row.first.second; });
  }

  void delete_rows(std::int64_t position) {
    for (std::int64_t key = 0; key < partition_count; ++key) {
      require(cluster.run([&](Shard& shard) {
        const Tombstone deletion{2, shard.runtime.executor.get_wall_seconds()};
        return write_partition(shard, schema, make_row_deletion(schema, key, position, deletion));
      }));
    }
    simulation.run_for(1100ms);
  }

  void repair(const TableSchema& table) {
    require(cluster.run([&](Shard& shard) {
      return repair::repair_range(*shard.coordinator, *shard.catalog, table.id, {}, {});
    }));
  }

  // Returns the number of rows at `position`, live or deleted, that the replicas still store.
  std::size_t compact_and_count_stored_rows(std::int64_t position) {
    simulation.run_for(100ms);
    const Bytes key = make_row_write(schema, 0, position, "", 1).rows.at(0).clustering_key;
    std::size_t row_count = 0;
    for_each_replica(schema.id, [&](Shard& shard, storage::TabletReplica& replica) {
      require(cluster.run_on_shard(shard, [&](Shard&) { return replica.flush({}); }));
      replica.get_compactions().request_major();
      EXPECT_TRUE(simulation.run_until([&] { return !replica.get_compactions().is_major_pending(); }));
      const ReadCommand command{.table = schema.id,
                                .first_token = replica.get_descriptor().range.get_first_token()};
      const auto result = require(cluster.run_on_shard(shard, [&](Shard&) { return replica.read(command); }));
      for (const Partition& partition : result.partitions) {
        row_count += std::ranges::count(partition.rows, key, &Row::clustering_key);
      }
    });
    return row_count;
  }

  void for_each_replica(TableId table, const std::function<void(Shard&, storage::TabletReplica&)>& function) {
    for (const topology::TabletRecord& tablet : cluster.list_tablets(table)) {
      for (const topology::ReplicaLocation& location : tablet.replicas) {
        Shard& shard = cluster.get_shard(location);
        function(shard, *shard.storage->find_replica(location.incarnation, tablet.range.get_first_token()));
      }
    }
  }

  void move_first_replica(const topology::TabletRecord& tablet) {
    std::set<std::size_t> other_nodes{0, 1, 2, 3};
    for (const topology::ReplicaLocation& replica : tablet.replicas) {
      other_nodes.erase(cluster.get_node_index(replica.node));
    }
    cluster.begin_move(tablet.table, tablet.range, 0, *other_nodes.begin());
  }

  const topology::Topology& get_topology() { return *cluster.get_shard(0).view.get_snapshot(); }
  TableId get_log_id() { return get_topology().find_batch_log()->schema.id; }

  SimulatedCluster cluster;
  simulation::Simulation& simulation = cluster.get_simulation();
  TableSchema schema;
};

TEST_F(BatchLogTest, TheLogIsCreatedByItsFirstUsersAndIsHidden) {
  repair(schema);
  ASSERT_EQ(get_topology().find_batch_log(), nullptr);
  const Bytes schema_version = get_topology().get_schema_version();
  std::vector<std::shared_ptr<std::optional<BatchResult>>> results;
  for (std::int64_t index = 0; index < 16; ++index) {
    results.push_back(begin_batch(cluster.get_shard(index % 4, index / 8), create_batch(index)));
  }
  simulation.run_for(10s);
  for (const auto& result : results) {
    EXPECT_TRUE(result->value()) << result->value().error().error.message;
  }
  EXPECT_EQ(cluster.read_all_rows(schema).size(), 16 * partition_count);
  EXPECT_EQ(get_topology().get_tables().size(), 2);
  EXPECT_EQ(get_topology().list_keyspaces().size(), 1);
  EXPECT_EQ(get_topology().find_table(topology::batch_log_keyspace, topology::batch_log_name), nullptr);
  EXPECT_EQ(get_topology().get_schema_version(), schema_version);
  EXPECT_EQ(cluster.get_hit_counts()["batch.replay.read"], 0);
}

TEST_F(BatchLogTest, ABatchIsAtomicWhenItsCoordinatorLosesItsDiskAtAnyStep) {
  create_log();
  std::map<std::string, std::size_t> outcome_counts;
  constexpr std::array outcomes{"not logged", "not applied", "partly applied", "applied", "acknowledged"};
  // An outcome can be possible for only a few steps, so further passes try the steps that the first omits.
  constexpr std::uint64_t stride = 7;
  std::uint64_t pass_count = 0;
  std::uint64_t step_offset = 0;
  for (std::int64_t position = 0;
       pass_count == 0 || (pass_count < stride && outcome_counts.size() < outcomes.size()); ++position) {
    const auto result = begin_batch(cluster.get_shard(3), create_batch(position));
    const std::uint64_t crash_step = simulation.get_step_count() + 1 + step_offset;
    ASSERT_TRUE(simulation.run_until([&] { return simulation.get_step_count() >= crash_step; }));
    const bool is_acknowledged = result->has_value() && result->value();
    cluster.replace_disk(3);
    simulation.run_for(20ms);
    const std::int64_t early_count = count_rows(position);
    simulation.run_for(15s);
    const std::int64_t final_count = count_rows(position);
    ASSERT_EQ(final_count, is_acknowledged || early_count + final_count > 0 ? partition_count : 0)
        << position;
    ++outcome_counts[is_acknowledged                 ? "acknowledged"
                     : final_count == 0              ? "not logged"
                     : early_count == 0              ? "not applied"
                     : early_count < partition_count ? "partly applied"
                                                     : "applied"];
    cluster.restart_node(3);
    ASSERT_TRUE(cluster.run_until_converged());
    const bool has_pass_ended = is_acknowledged && outcome_counts["acknowledged"] % 3 == 0;
    step_offset = has_pass_ended ? ++pass_count : step_offset + stride;
  }
  for (const char* outcome : outcomes) {
    EXPECT_GT(outcome_counts[outcome], 0) << outcome;
  }
}

TEST_F(BatchLogTest, AReplayIsCompletedWhenItsNodeLosesItsDiskAtAnyStep) {
  create_log();
  std::int64_t position = 0;
  for (const char* step : {"batch.pass.version_committed", "batch.pass.fenced", "batch.replay.read",
                           "batch.replay.copied", "batch.replay.applied", "batch.pass.scanned"}) {
    abandon_batch(create_batch(++position));
    const std::size_t node_index = hold_first_task(step).first;
    cluster.replace_disk(node_index);
    simulation.run_for(20s);
    EXPECT_EQ(count_rows(position), partition_count) << step;
    cluster.restart_node(node_index);
    ASSERT_TRUE(cluster.run_until_converged());
    simulation.run_for(20s);
  }
}

TEST_F(BatchLogTest, AReplayAfterAPowerLossKeepsTimestampsAndExpiryTimes) {
  create_log();
  std::vector<Mutation> mutations = create_batch(0);
  const Liveness liveness{77, 600, cluster.get_shard(0).runtime.executor.get_wall_seconds() + 600s};
  for (Mutation& mutation : mutations) {
    mutation.partition.rows.at(0).cells.at(0).liveness = liveness;
  }
  delete_rows(-1);
  abandon_batch(mutations);
  for (std::size_t index = 0; index < 4; ++index) {
    cluster.crash_node(index);
  }
  simulation.run_for(1min);
  for (std::size_t index = 0; index < 4; ++index) {
    cluster.begin_restart_node(index);
  }
  simulation.run_for(20s);
  for (const Mutation& mutation : mutations) {
    const PartitionKey& key = mutation.partition.key;
    const ReadCommand command{schema.id, key.token, key.token, key.bytes};
    const ReadResult result = require(cluster.run([&](Shard& shard) {
      return shard.coordinator->read(schema, command, Consistency::quorum,
                                     shard.runtime.executor.get_deadline(5s));
    }));
    EXPECT_EQ(result.partitions, std::vector{mutation.partition});
  }
}

TEST_F(BatchLogTest, BatchesAreWrittenAndReplayedWithoutEtcd) {
  create_log();
  cluster.get_metadata_server().set_available(false);
  simulation.run_for(100ms);
  ASSERT_TRUE(write_batch(create_batch(0)));
  abandon_batch(create_batch(1));
  simulation.run_for(20s);
  EXPECT_EQ(count_rows(1), partition_count);
}

TEST_F(BatchLogTest, TheFirstBatchIsUnavailableWithoutEtcd) {
  cluster.get_metadata_server().set_available(false);
  const auto error = write_batch(create_batch(0)).error().error;
  EXPECT_EQ(error.code, ErrorCode::unavailable);
  EXPECT_THAT(error.message, HasSubstr("creates the batch log"));
  EXPECT_EQ(count_rows(0), 0);
}

TEST_F(BatchLogTest, AnEntryFollowsTheMovesAndSplitsOfTheLog) {
  create_log();
  for (std::int64_t position = 0; position < 20; ++position) {
    abandon_batch(create_batch(position));
  }
  for (const topology::TabletRecord& tablet : cluster.list_tablets(get_log_id())) {
    move_first_replica(tablet);
    cluster.begin_split(tablet.table, tablet.range);
  }
  simulation.run_for(20s);
  EXPECT_EQ(cluster.list_tablets(get_log_id()).size(), 4);
  EXPECT_EQ(cluster.read_all_rows(schema).size(), 21 * partition_count);
}

TEST_F(BatchLogTest, AReplaySkipsTruncatedAndDroppedTables) {
  create_log();
  const TableSchema truncated = cluster.create_table("truncated", 3, 1);
  const TableSchema dropped = cluster.create_table("dropped", 3, 1);
  std::vector<Mutation> mutations = create_batch(0);
  for (const TableSchema* table : {&truncated, &dropped}) {
    mutations.push_back({table, make_row_write(*table, 0, 0, "value", 1)});
  }
  abandon_batch(mutations);
  require(cluster.run([&](Shard& shard) { return shard.catalog->truncate_table(truncated.id, {}); }));
  require(cluster.run([&](Shard& shard) { return shard.catalog->drop_table(dropped.id, {}); }));
  simulation.run_for(10s);
  EXPECT_EQ(count_rows(0), partition_count);
  EXPECT_THAT(cluster.read_all_rows(get_topology().find_table(truncated.keyspace, truncated.name)->schema),
              IsEmpty());
  EXPECT_EQ(cluster.get_hit_counts()["batch.replay.postponed"], 0);
}

TEST_F(BatchLogTest, ABatchThatCannotBeCompletedHoldsThePurgeOfOnlyItsTables) {
  create_log();
  const TableSchema unrelated = cluster.create_table("unrelated", 3, 1, {.gc_grace = 0s});
  const TableSchema fragile = cluster.create_table("fragile", 1, 1);
  std::vector<Mutation> mutations = create_batch(0);
  mutations.push_back({&fragile, make_row_write(fragile, 0, 0, "value", 1)});
  // A node with no replica of the other tables, so that their repairs can run while it is down.
  const std::size_t node_index = cluster.add_node();
  cluster.begin_move(fragile.id, {}, 0, node_index);
  ASSERT_TRUE(cluster.run_until_converged());
  abandon_batch(mutations);
  cluster.crash_node(node_index);
  simulation.run_for(10s);
  ASSERT_EQ(count_rows(0), partition_count);

  delete_rows(0);
  const WallSeconds deletion_time = cluster.get_shard(0).runtime.executor.get_wall_seconds();
  repair(schema);
  repair(unrelated);
  EXPECT_GE(cluster.list_tablets(unrelated.id).at(0).purge_horizon, deletion_time);
  EXPECT_EQ(compact_and_count_stored_rows(0), 3 * partition_count);

  cluster.restart_node(node_index);
  simulation.run_for(10s);
  EXPECT_EQ(cluster.read_all_rows(fragile).size(), 1);
  EXPECT_EQ(count_rows(0), 0);
  repair(schema);
  EXPECT_EQ(compact_and_count_stored_rows(0), 0);
}

class StalledReplayTest : public BatchLogTest, public testing::WithParamInterface<const char*> {};

TEST_P(StalledReplayTest, BringsBackNoPurgedData) {
  create_log();
  abandon_batch(create_batch(0));
  SyncPoints& points = *hold_first_task(GetParam()).second;
  // The stalled shard would not answer the repair, so its replicas of the log move away.
  for (const topology::TabletRecord& tablet : cluster.list_tablets(get_log_id())) {
    move_first_replica(tablet);
  }
  simulation.run_for(10s);
  ASSERT_EQ(count_rows(0), partition_count);
  delete_rows(0);
  repair(schema);
  ASSERT_EQ(compact_and_count_stored_rows(0), 0);
  points.release(GetParam());
  simulation.run_for(20s);
  EXPECT_EQ(count_rows(0), 0);
}

INSTANTIATE_TEST_SUITE_P(Steps, StalledReplayTest,
                         testing::Values("batch.replay.read", "batch.replay.copied"));

TEST_F(BatchLogTest, AStalledCoordinatorBringsBackNoPurgedData) {
  create_log();
  abandon_batch(create_batch(0));
  simulation.run_for(10s);
  delete_rows(0);
  repair(schema);
  ASSERT_EQ(compact_and_count_stored_rows(0), 0);
  cluster.get_shard(0).runtime.sync_points.release("batch.logged");
  simulation.run_for(10s);
  EXPECT_EQ(count_rows(0), 0);
}

TEST_F(BatchLogTest, TheLogReleasesItsSpaceWhenIdle) {
  create_log();
  Random& random = simulation.get_random();
  std::uint64_t peak_bytes = 0;
  const auto sum_log_bytes = [&] {
    std::uint64_t byte_count = 0;
    for_each_replica(get_log_id(), [&](Shard&, auto& replica) { byte_count += replica.get_live_bytes(); });
    return byte_count;
  };
  for (int index = 0; index < 400; ++index) {
    Bytes value(2000, 0);
    std::ranges::generate(value, [&] { return static_cast<char>(random()); });
    ASSERT_TRUE(write_batch(create_batch(0, value)));
    peak_bytes = std::max(peak_bytes, sum_log_bytes());
  }
  ASSERT_GT(peak_bytes, 100 * kibibyte);
  simulation.run_for(1min);
  EXPECT_LE(sum_log_bytes(), 6 * 4 * kibibyte);
}

TEST_F(BatchLogTest, AnUnavailablePartitionIsReportedBeforeAnythingIsWritten) {
  create_log();
  cluster.crash_node(3);
  simulation.run_for(2s);
  EXPECT_EQ(write_batch(create_batch(0), Consistency::all).error().error.code, ErrorCode::unavailable);
  ASSERT_TRUE(write_batch(create_batch(1)));
  cluster.restart_node(3);
  simulation.run_for(20s);
  EXPECT_EQ(count_rows(0), 0);
}

TEST_F(BatchLogTest, AFailureAfterTheLogWriteHasAnUnknownOutcome) {
  create_log();
  SyncPoints& points = cluster.get_shard(0).runtime.sync_points;
  points.hold("batch.logged");
  const auto result = begin_batch(cluster.get_shard(0), create_batch(0), Consistency::all);
  ASSERT_TRUE(simulation.run_until([&] { return points.get_held_count("batch.logged") > 0; }));
  cluster.kill_node(3);
  simulation.run_for(100ms);
  points.release("batch.logged");
  simulation.run_for(20s);
  EXPECT_TRUE(is_transient(result->value().error().error.code));
  EXPECT_TRUE(result->value().error().error.may_be_applied());
  EXPECT_TRUE(result->value().error().is_logged);
  EXPECT_EQ(count_rows(0), partition_count);
}

TEST_F(BatchLogTest, AnEntryThatIsTooLargeToCopyIsAppliedAndBlocksNoOther) {
  create_log();
  const std::uint64_t entry_bytes = cluster.get_shard(0).storage->get_max_write_bytes() / 10 * 9;
  abandon_batch(create_batch(0, Bytes(entry_bytes / partition_count, 'x')));
  constexpr std::int64_t batch_count = 16;
  for (std::int64_t position = 1; position < batch_count; ++position) {
    abandon_batch(create_batch(position));
  }
  for (std::size_t index = 0; index < cluster.get_node_count(); ++index) {
    cluster.crash_node(index);
    cluster.configure_node(index,
                           [](server::NodeOptions& options) { options.disk_capacity_bytes = 40 * mebibyte; });
    cluster.begin_restart_node(index);
  }
  simulation.run_for(1min);
  ASSERT_LT(cluster.get_shard(0).storage->get_max_write_bytes(), entry_bytes);
  for (std::int64_t position = 0; position < batch_count; ++position) {
    EXPECT_EQ(count_rows(position), partition_count) << position;
  }
  EXPECT_TRUE(cluster.run([&](Shard& shard) {
    return repair::wait_for_logged_batches(*shard.coordinator, *shard.catalog, schema.id, {});
  }));
}

class ThreeNodeBatchLogTest : public BatchLogTest {
 protected:
  ThreeNodeBatchLogTest() : BatchLogTest({.node_count = 3, .disk_capacity_bytes = 32 * mebibyte}) {}
};

TEST_F(ThreeNodeBatchLogTest, AnEntryThatOnlyAMinorityHadIsNotReplayedAfterASeal) {
  create_log();
  // The batch needs a quorum for its reads, so the nodes pause only once the entry is sent.
  SyncPoints& points = cluster.get_shard(0).runtime.sync_points;
  const std::size_t sent_count = points.get_hit_count("coordinator.write.batched");
  const auto result = begin_batch(cluster.get_shard(0), create_batch(0));
  ASSERT_TRUE(
      simulation.run_until([&] { return points.get_hit_count("coordinator.write.batched") > sent_count; }));
  cluster.get_process(1).set_paused(true);
  cluster.get_process(2).set_paused(true);
  simulation.run_for(100ms);
  std::size_t entry_count = 0;
  for (const topology::TabletPointer& tablet : get_topology().list_tablets(get_log_id())) {
    const auto location =
        std::ranges::find(tablet->replicas, cluster.get_node_id(0), &topology::ReplicaLocation::node);
    const Token token = tablet->range.get_first_token();
    const ReadCommand command{.table = tablet->table, .first_token = token};
    Shard& shard = cluster.get_shard(0, location->shard);
    const auto replica = shard.storage->find_replica(location->incarnation, token);
    ReadResult page = require(cluster.run_on_shard(shard, [&](Shard&) { return replica->read(command); }));
    entry_count += coordinator::extract_live_entries(std::move(page.partitions)).size();
  }
  ASSERT_EQ(entry_count, 1);
  cluster.crash_node(0);
  cluster.crash_disk(1);
  cluster.crash_disk(2);
  cluster.begin_restart_node(1);
  cluster.begin_restart_node(2);
  simulation.run_for(10s);
  EXPECT_TRUE(result->value().error().error.may_be_applied());
  EXPECT_FALSE(result->value().error().is_logged);
  require(cluster.run([&](Shard& shard) {
    return repair::wait_for_logged_batches(*shard.coordinator, *shard.catalog, schema.id, {});
  }));
  cluster.restart_node(0);
  simulation.run_for(1min);
  EXPECT_EQ(count_rows(0), 0);
}

class OneNodeBatchLogTest : public BatchLogTest {
 protected:
  OneNodeBatchLogTest()
      : BatchLogTest({.node_count = 1, .disk_capacity_bytes = 32 * mebibyte, .is_balancer_paused = false},
                     1) {}
};

TEST_F(OneNodeBatchLogTest, TheLogFollowsTheNumberOfNodes) {
  create_log();
  for (int count = 0; count < 5; ++count) {
    cluster.add_node();
  }
  ASSERT_TRUE(cluster.run_until_converged());
  std::set<NodeId> nodes;
  for (const topology::TabletRecord& tablet : cluster.list_tablets(get_log_id())) {
    EXPECT_EQ(tablet.range.depth, 2);
    EXPECT_EQ(tablet.replicas.size(), 3);
    nodes.insert_range(tablet.replicas | std::views::transform(&topology::ReplicaLocation::node));
  }
  EXPECT_GE(nodes.size(), 3);
  for (std::size_t index = 5; index > 0; --index) {
    abandon_batch(create_batch(static_cast<std::int64_t>(index)));
    const auto decommission = [](topology::NodeRecord& node) -> Result<> {
      node.state = topology::NodeState::decommissioning;
      return {};
    };
    const NodeId node = cluster.get_node_id(index);
    require(cluster.run([&](Shard& shard) { return shard.catalog->update_node(node, decommission, {}); }));
    ASSERT_TRUE(simulation.run_until([&] { return get_topology().find_node(node)->is_removed(); })) << index;
  }
  simulation.run_for(10s);
  EXPECT_EQ(cluster.read_all_rows(schema).size(), 6 * partition_count);
}

TEST_F(BatchLogTest, KeepsItsSlotsWhileATableHasMoreThanThereAreActiveNodes) {
  create_log();
  const auto decommission = [](topology::NodeRecord& node) -> Result<> {
    node.state = topology::NodeState::decommissioning;
    return {};
  };
  for (const NodeId node : {cluster.get_node_id(2), cluster.get_node_id(3)}) {
    require(cluster.run([&](Shard& shard) { return shard.catalog->update_node(node, decommission, {}); }));
  }
  simulation.run_for(30s);
  for (const topology::TabletRecord& tablet : cluster.list_tablets(get_log_id())) {
    EXPECT_EQ(tablet.replicas.size(), 3);
  }
}

// The parameter is the time in milliseconds from the start of the batch to that of the decommission.
class ShrinkingBatchLogTest : public BatchLogTest, public testing::WithParamInterface<int> {
 protected:
  ShrinkingBatchLogTest() : BatchLogTest({.node_count = 3}, 1) {}
};

TEST_P(ShrinkingBatchLogTest, TheFirstBatchSucceedsWhileANodeLeaves) {
  const auto result = begin_batch(cluster.get_shard(0), create_batch(0));
  simulation.run_for(std::chrono::milliseconds(GetParam()));
  const auto decommission = [](topology::NodeRecord& node) -> Result<> {
    node.state = topology::NodeState::decommissioning;
    return {};
  };
  const NodeId node = cluster.get_node_id(2);
  require(cluster.run([&](Shard& shard) { return shard.catalog->update_node(node, decommission, {}); }));
  ASSERT_TRUE(simulation.run_until([&] { return result->has_value(); }));
  EXPECT_TRUE(**result) << result->value().error().error.message;
}

INSTANTIATE_TEST_SUITE_P(Delays, ShrinkingBatchLogTest, testing::Range(0, 8));

TEST_F(OneNodeBatchLogTest, AFullDiskLeavesEveryBatchWholeOrAbsent) {
  create_log();
  Random& random = simulation.get_random();
  std::map<std::int64_t, BatchResult> results;
  std::size_t refusal_count = 0;
  for (std::int64_t position = 0; refusal_count < 50; ++position) {
    ASSERT_LT(position, 5000);
    std::vector<Mutation> mutations = create_batch(position, Bytes(4000, 0));
    for (Mutation& mutation : mutations) {
      std::ranges::generate(mutation.partition.rows[0].cells[0].value,
                            [&] { return static_cast<char>(random()); });
    }
    const BatchResult& result = results[position] = write_batch(std::move(mutations));
    refusal_count += !result && !result.error().error.may_be_applied() ? 1 : 0;
  }
  simulation.run_for(30s);
  std::map<std::int64_t, std::int64_t> row_counts;
  for (const auto& key : cluster.read_all_rows(schema) | std::views::keys) {
    ++row_counts[key.second];
  }
  for (const auto& [position, result] : results) {
    EXPECT_EQ(row_counts[position], result || result.error().is_logged ? partition_count : 0) << position;
  }
}

TEST_F(OneNodeBatchLogTest, AFullDiskAcceptsABatchOfDeletions) {
  create_log();
  storage::DiskBudget& budget = cluster.get_shard(0).storage->get_budget();
  storage::SpaceReservation other_data(budget, storage::SpacePriority::recovery);
  // The first rounds make the disk free what it can.
  for (int round = 0; round < 3; ++round) {
    simulation.run_for(5s);
    const std::uint64_t limit_bytes = budget.get_limit_bytes(storage::SpacePriority::recovery);
    if (budget.get_retained_bytes() < limit_bytes) {  // Metadata may grow past that limit.
      require(other_data.grow(limit_bytes - budget.get_retained_bytes()));
    }
  }
  std::vector<Mutation> deletions;
  const Tombstone deletion{2, cluster.get_shard(0).runtime.executor.get_wall_seconds()};
  for (std::int64_t key = 0; key < partition_count; ++key) {
    deletions.push_back({&schema, make_row_deletion(schema, key, -1, deletion)});
  }
  const BatchResult mixed_result = write_batch({deletions[0], create_batch(0)[1]});
  ASSERT_FALSE(mixed_result);
  EXPECT_FALSE(mixed_result.error().is_logged);
  const BatchResult result = write_batch(deletions);
  EXPECT_TRUE(result) << result.error().error.message;
  EXPECT_THAT(cluster.read_all_rows(schema), IsEmpty());
}

}  // namespace
}  // namespace tabletdb::test
