// Rebuilds of slot 0, begun by changing the record directly.
#include "replica/transfer/file_fetcher.h"
#include "storage/files/file_registry.h"
#include "tests/replica/scenario.h"

namespace tabletdb::test {
namespace {

using topology::ReplicaLocation;
using topology::TabletRecord;

// Besides the workload's rows, each survivor has rows that only the replaced replica shares with it.
class RebuildScenario : public Scenario {
 public:
  explicit RebuildScenario(ScenarioOptions options = {.replication_factor = 3})
      : Scenario(options), first(read_tablet()) {
    write_uneven_rows();
    flush_table(cluster, schema.id);
    write_uneven_rows();
  }

  void begin_rebuild() {
    update_tablet(
        [&](TabletRecord& tablet) { replace_slot(cluster, tablet, 0, destination_node, destination_shard); });
  }

  // Returns the shard at which the rebuild is held.
  server::Shard& hold_rebuild(const std::string& point) {
    std::vector shards = {&get_destination()};
    if (point.contains(".source.")) {
      shards = {&cluster.get_shard(first.replicas[1]), &cluster.get_shard(first.replicas[2])};
    }
    for (server::Shard* shard : shards) {
      shard->runtime.sync_points.hold(point);
    }
    begin_rebuild();
    const auto is_held = [&](server::Shard* shard) {
      return shard->runtime.sync_points.get_held_count(point) > 0;
    };
    EXPECT_TRUE(cluster.get_simulation().run_until([&] { return std::ranges::any_of(shards, is_held); }));
    std::ranges::partition(shards, is_held);
    for (server::Shard* other : shards | std::views::drop(1)) {
      other->runtime.sync_points.release(point);
    }
    return *shards.front();
  }

  testing::AssertionResult run_until_voting() {
    return poll_until(cluster, [&] { return testing::AssertionResult(read_tablet().has_only_voters()); });
  }

  // Checks the rebuilt replica on its own, and then the table.
  void verify_rebuild() {
    ASSERT_TRUE(run_until_voting());
    run_for(100ms);
    const TabletRecord tablet = read_tablet();
    RowMap rows;
    add_rows(schema, require(read_replica(tablet.replicas[0], tablet.version)).result, rows);
    for (const auto& [id, value] : uneven_rows_) {
      ASSERT_TRUE(rows.contains(id)) << "the rebuilt replica misses position " << id.second;
    }
    verify();
  }

  Result<messages::WriteResponse> write_replica(const ReplicaLocation& location,
                                                topology::RecordVersion version,
                                                const RowMap::value_type& row) {
    const Partition partition = make_row_write(schema, row.first.first, row.first.second, row.second, 1);
    const messages::WriteRequest write{.table = schema.id,
                                       .target = {location.incarnation, version},
                                       .token = partition.key.token,
                                       .partition = encode(partition)};
    return call(location, messages::make_single_write_batch(write)).and_then(messages::summarize_write_batch);
  }

  TabletRecord first;

 private:
  // A quorum for each slot but the first: the first slot, that one, and those after it.
  void write_uneven_rows() {
    const std::size_t survivor_count = first.replicas.size() - 1;
    for (std::size_t start = 0; start < survivor_count; ++start) {
      const auto& row = *uneven_rows_.insert(workload.add_attempted_row(32)).first;
      require(write_replica(origin, first.version, row));
      for (std::size_t index = 0; index < first.replicas.size() / 2; ++index) {
        require(write_replica(first.replicas[1 + ((start + index) % survivor_count)], first.version, row));
      }
    }
  }

  RowMap uneven_rows_;
};

TEST(Rebuild, HasEveryQuorumWrite) {
  for (const std::uint32_t replication_factor : {2, 3, 4, 5}) {
    RebuildScenario scenario({.replication_factor = replication_factor});
    scenario.cluster.crash_node(scenario.source_node);
    scenario.begin_rebuild();
    ASSERT_TRUE(scenario.run_until_voting());
    scenario.run_for(100ms);
    EXPECT_EQ(scenario.get_destination().replicas->get_status().completed_rebuild_count, 1);
    scenario.cluster.restart_node(scenario.source_node);
    scenario.verify_rebuild();
  }
}

TEST(Rebuild, CutOffReplicaFormsNoQuorum) {
  RebuildScenario scenario;
  // The survivors' records still list them, so only their fences refuse the old version.
  scenario.cluster.set_metadata_reachable(scenario.source_node, false);
  scenario.hold_rebuild("replica.rebuild.before_vote");
  const auto row = scenario.workload.add_attempted_row(32);
  EXPECT_FALSE(require(scenario.write_replica(scenario.origin, scenario.first.version, row)).redirect);
  for (const std::size_t slot : {1, 2}) {
    const ReplicaLocation& survivor = scenario.first.replicas[slot];
    scenario.cluster.restart_node(scenario.cluster.get_node_index(survivor.node));
    EXPECT_TRUE(require(scenario.write_replica(survivor, scenario.first.version, row)).redirect);
    EXPECT_TRUE(require(scenario.read_replica(survivor, scenario.first.version)).redirect);
  }
  scenario.get_destination().runtime.sync_points.release_all();
  scenario.cluster.set_metadata_reachable(scenario.source_node, true);
  ASSERT_TRUE(scenario.run_until_voting());
  EXPECT_GT(scenario.find_replica(scenario.read_tablet().replicas[0])->get_descriptor().fence,
            scenario.first.version);
  scenario.verify_rebuild();
}

TEST(Rebuild, ServesOnlyWritesBeforeItVotes) {
  RebuildScenario scenario;
  scenario.hold_rebuild("replica.transfer.before_attach");
  const TabletRecord tablet = scenario.read_tablet();
  const ReplicaLocation& location = tablet.replicas[0];
  EXPECT_EQ(scenario.get_destination().replicas->get_status().rebuild_count, 1);
  EXPECT_TRUE(require(scenario.read_replica(location, tablet.version)).redirect);
  EXPECT_TRUE(require(scenario.raise_fence(tablet)).redirect);
  // A version that the shard has not seen does not prove that the replica votes.
  EXPECT_EQ(scenario.read_replica(location, tablet.version + 1).error().code, ErrorCode::unavailable);
  EXPECT_FALSE(
      require(scenario.write_replica(location, tablet.version + 1, scenario.workload.add_attempted_row(32)))
          .redirect);
  scenario.find_replica(location)->get_compactions().request_major();
  require(scenario.cluster.run_on_shard(scenario.get_destination(), [&](server::Shard&) {
    return scenario.find_replica(location)->flush({});
  }));
  scenario.run_for(1s);
  EXPECT_EQ(scenario.get_destination().storage->get_statistics().compaction_count, 0);
  scenario.get_destination().runtime.sync_points.release_all();
  scenario.verify_rebuild();
}

TEST(Rebuild, WaitsForEnoughVoters) {
  RebuildScenario scenario;
  const std::size_t survivor = scenario.cluster.get_node_index(scenario.first.replicas[2].node);
  scenario.cluster.crash_node(survivor);
  scenario.begin_rebuild();
  const TabletRecord tablet = scenario.read_tablet();
  scenario.run_for(30s);
  EXPECT_EQ(scenario.read_tablet(), tablet);
  scenario.cluster.restart_node(survivor);
  scenario.verify_rebuild();
}

TEST(Rebuild, StartsEmptyOnlyIfDataLossIsAccepted) {
  Scenario scenario;
  scenario.update_tablet(
      [&](TabletRecord& tablet) { replace_slot(scenario.cluster, tablet, 0, scenario.destination_node); });
  scenario.run_for(10s);
  EXPECT_FALSE(scenario.read_tablet().has_only_voters());
  scenario.update_tablet([](TabletRecord& tablet) { tablet.is_data_loss_accepted = true; });
  ASSERT_TRUE(run_until_clean(scenario.cluster));
  EXPECT_TRUE(scenario.cluster.read_all_rows(scenario.schema).empty());
}

TEST(Rebuild, WaitsForDiskSpace) {
  RebuildScenario scenario;
  std::vector<storage::SpaceReservation> fillers;
  for (std::size_t node = 0; node < scenario.cluster.get_node_count(); ++node) {
    storage::DiskBudget& budget = scenario.cluster.get_shard(node).storage->get_budget();
    require(fillers.emplace_back(budget, storage::SpacePriority::committed)
                .grow(budget.get_limit_bytes(storage::SpacePriority::recovery) - budget.get_used_bytes()));
  }
  // The replaced replica is not deleted, so its node stays full too.
  scenario.get_source().runtime.sync_points.hold("replica.cleanup.before_remove");
  scenario.begin_rebuild();
  const TabletRecord tablet = scenario.read_tablet();
  scenario.run_for(10s);
  EXPECT_EQ(scenario.read_tablet(), tablet);
  fillers.clear();
  scenario.get_source().runtime.sync_points.release_all();
  scenario.verify_rebuild();
}

TEST(Rebuild, CopiesASurvivorThatIsSplitting) {
  RebuildScenario scenario;
  scenario.workload.start();
  scenario.get_source().runtime.sync_points.hold("storage.compaction.split.before_publish");
  scenario.cluster.begin_split(scenario.schema.id, {});
  scenario.run_for(1s);
  ASSERT_TRUE(scenario.find_replica(scenario.first.replicas[1])->is_split_ready());
  scenario.begin_rebuild();
  scenario.verify();
  EXPECT_EQ(scenario.cluster.list_tablets(scenario.schema.id).size(), 2);
  EXPECT_EQ(scenario.workload.get_failure_count(), 0);
}

TEST(Rebuild, CopiesASurvivorThatHasNotLearnedOfItsMove) {
  RebuildScenario scenario;
  scenario.workload.start();
  scenario.cluster.get_metadata_server().set_max_watch_delay(500ms);
  const MoveId move = scenario.cluster.begin_move(scenario.schema.id, {}, 1, scenario.client_node, 1);
  run_until_ended(scenario.cluster, scenario.cluster.get_shard(scenario.first.replicas[1]), move);
  scenario.begin_rebuild();
  scenario.verify_rebuild();
  EXPECT_EQ(scenario.workload.get_failure_count(), 0);
}

TEST(Rebuild, ASnapshotThatIsNeverClosedEndsWhenItsDestinationVotes) {
  RebuildScenario scenario;
  scenario.hold_rebuild("replica.rebuild.before_vote");
  const TabletRecord tablet = scenario.read_tablet();
  const ReplicaLocation& source = tablet.replicas[1];
  const replica::OpenSnapshotRequest open{
      tablet, source.incarnation, tablet.replicas[0].incarnation, {min_token, max_token}};
  const replica::UpdateSnapshotRequest keep_alive{require(scenario.call(source, open)).id,
                                                  replica::SnapshotAction::keep_alive};
  scenario.run_for(1s);
  ASSERT_TRUE(scenario.call(source, keep_alive));
  scenario.get_destination().runtime.sync_points.release_all();
  ASSERT_TRUE(scenario.run_until_voting());
  scenario.run_for(1s);
  EXPECT_FALSE(scenario.call(source, keep_alive));
}

TEST(Rebuild, OutlastsTheIdleTimeoutWhenThrottled) {
  RebuildScenario scenario;
  scenario.cluster.update_cluster(
      [](topology::ClusterRecord& cluster) { cluster.background_work.stream_bytes_per_second = 400; });
  scenario.begin_rebuild();
  const IncarnationId incarnation = scenario.read_tablet().replicas[0].incarnation;
  scenario.run_for(50s);
  ASSERT_FALSE(scenario.read_tablet().has_only_voters());
  scenario.cluster.update_cluster(
      [](topology::ClusterRecord& cluster) { cluster.background_work.stream_bytes_per_second = 0; });
  scenario.verify_rebuild();
  EXPECT_EQ(scenario.read_tablet().replicas[0].incarnation, incarnation);
}

TEST(Rebuild, CopiesFewTabletsAtATimeAndKeepsOneCopy) {
  SimulatedCluster cluster({.node_count = 4, .shard_count = 1});
  const TableSchema schema = cluster.create_table("many", 3, 16, make_table_options());
  Workload workload(cluster, cluster.get_shard(0), schema);
  workload.write_rows(1000, 1024);
  flush_table(cluster, schema.id);
  const std::size_t node = cluster.add_node();
  server::Shard& destination = cluster.get_shard(node);
  destination.runtime.sync_points.hold("replica.transfer.before_compare");
  std::vector<topology::TabletChange> changes;
  for (const TabletRecord& tablet : cluster.list_tablets(schema.id)) {
    replace_slot(cluster, changes.emplace_back(tablet, std::vector{tablet}).replacements[0], 0, node);
  }
  require(cluster.run([&](server::Shard& shard) { return shard.catalog->change_tablets(changes, {}); }));
  cluster.get_simulation().run_for(2s);
  EXPECT_EQ(destination.replicas->get_status().rebuild_count, 16);
  EXPECT_EQ(destination.runtime.sync_points.get_held_count("replica.transfer.before_compare"),
            replica::Receiver::max_rebuild_count);
  destination.runtime.sync_points.release_all();
  ASSERT_TRUE(run_until_clean(cluster));
  EXPECT_LT(destination.storage->get_file_registry().get_space_usage().live_bytes, 1300 * kibibyte);
  workload.verify_table();
}

// Flips a bit in the first block of a file of the node.
void corrupt_file(SimulatedCluster& cluster, std::size_t node_index) {
  cluster.get_disk(node_index).flip_bit(list_sstables(cluster, node_index).at(0), 100);
}

testing::AssertionResult run_until_lost(Scenario& scenario, const ReplicaLocation& location) {
  return poll_until(scenario.cluster, [&] {
    const messages::ShardLoad load = require(scenario.call(location, messages::LoadRequest{}));
    return testing::AssertionResult(
        std::ranges::contains(load.lost_replicas, location.incarnation, &messages::ReplicaLoad::incarnation));
  });
}

TEST(Corruption, IsFoundByAMoveAndTheOnlyCopyIsKept) {
  Scenario scenario;
  corrupt_file(scenario.cluster, scenario.source_node);
  EXPECT_EQ(scenario.finish_move(scenario.begin_move()).stage, replica::MoveStage::aborted);
  ASSERT_TRUE(run_until_lost(scenario, scenario.origin));
  scenario.run_for(30s);
  EXPECT_EQ(scenario.read_tablet().replicas[0], scenario.origin);
  EXPECT_EQ(list_sstables(scenario.cluster, scenario.source_node).size(), 2);
  scenario.workload.write_rows(10);
}

TEST(Corruption, OfANeededSurvivorKeepsTheRebuildFromVoting) {
  RebuildScenario scenario;
  corrupt_file(scenario.cluster, scenario.cluster.get_node_index(scenario.first.replicas[1].node));
  scenario.begin_rebuild();
  ASSERT_TRUE(run_until_lost(scenario, scenario.first.replicas[1]));
  scenario.run_for(5s);
  const TabletRecord tablet = scenario.read_tablet();
  scenario.run_for(30s);
  EXPECT_FALSE(tablet.has_only_voters());
  EXPECT_EQ(scenario.read_tablet(), tablet);
}

TEST(Corruption, CostsOneRebuild) {
  RebuildScenario scenario;
  corrupt_file(scenario.cluster, scenario.source_node);
  scenario.workload.start();
  scenario.find_replica(scenario.origin)->get_compactions().request_major();
  ASSERT_TRUE(poll_until(scenario.cluster, [&] {
    return testing::AssertionResult(scenario.get_source().replicas->get_status().completed_rebuild_count ==
                                    1);
  }));
  EXPECT_EQ(scenario.read_tablet().replicas[0], scenario.origin);
  scenario.verify_rebuild();
  EXPECT_EQ(scenario.workload.get_failure_count(), 0);
}

TEST(Join, FillsEachNewSlotAndRequiresARepair) {
  Scenario scenario;
  scenario.workload.start(50ms);
  require(scenario.cluster.run([&](server::Shard& shard) {
    const auto raise_factor = [](topology::KeyspaceRecord& keyspace) -> Result<> {
      keyspace.replication_factor = 3;
      return {};
    };
    return shard.catalog->update_keyspace(scenario.schema.keyspace, raise_factor, {});
  }));
  ASSERT_TRUE(poll_until(scenario.cluster, [&] {
    const TabletRecord tablet = scenario.read_tablet();
    return testing::AssertionResult(tablet.get_counted_slot_count() == 3 && !tablet.is_repair_required());
  }));
  EXPECT_GT(scenario.read_tablet().required_repair_version, 0);
  scenario.cluster.crash_node(scenario.source_node);
  scenario.workload.verify_table();
}

TEST(RemovedNode, ServesNothingEvenIfItsRecordsStillListIt) {
  Scenario scenario;
  topology::NodeRecord node = *scenario.get_source().view.get_snapshot()->find_node(scenario.origin.node);
  node.state = topology::NodeState::removed;
  ++node.version;
  scenario.cluster.run_on_shard(scenario.get_source(), [&](server::Shard& shard) -> Task<> {
    shard.view.apply({.nodes = {node}});
    const auto replica = co_await shard.replicas->find_serving_replica(
        scenario.schema.id, {scenario.origin.incarnation, 1}, 0, {});
    EXPECT_TRUE(!replica && replica.error().message.contains("has been removed"));
  });
}

enum class Fault : std::uint8_t { none, crash_destination, crash_survivor, replace, drop };

class RebuildAtStage : public testing::TestWithParam<std::tuple<std::string, Fault>> {};

INSTANTIATE_TEST_SUITE_P(
    AllStages, RebuildAtStage,
    testing::Combine(testing::Values("rebuild.before_fence", "transfer.source.before_snapshot",
                                     "transfer.source.before_read_file", "transfer.before_write",
                                     "transfer.before_attach", "transfer.before_memtables",
                                     "transfer.source.before_read_memtables", "transfer.before_compare",
                                     "rebuild.before_vote"),
                     testing::Values(Fault::none, Fault::crash_destination, Fault::crash_survivor,
                                     Fault::replace, Fault::drop)));

TEST_P(RebuildAtStage, EndsCorrectly) {
  const auto& [point, fault] = GetParam();
  RebuildScenario scenario;
  SimulatedCluster& cluster = scenario.cluster;
  scenario.workload.start();
  server::Shard& held = scenario.hold_rebuild("replica." + point);
  scenario.run_for(100ms);
  if (fault == Fault::drop) {
    scenario.workload.stop();
    require(
        cluster.run([&](server::Shard& shard) { return shard.catalog->drop_table(scenario.schema.id, {}); }));
    scenario.run_for(100ms);
    held.runtime.sync_points.release_all();
    EXPECT_TRUE(run_until_clean(cluster));
    return;
  }
  const IncarnationId incarnation = scenario.read_tablet().replicas[0].incarnation;
  if (fault == Fault::crash_destination) {
    cluster.restart_node(scenario.destination_node);
  } else if (fault == Fault::crash_survivor) {
    cluster.restart_node(cluster.get_node_index(
        point.contains(".source.") ? held.rpc->get_local_address().node : scenario.first.replicas[1].node));
  } else if (fault == Fault::replace) {
    scenario.begin_rebuild();
    scenario.run_for(100ms);
  }
  held.runtime.sync_points.release_all();
  scenario.verify_rebuild();
  if (fault != Fault::crash_survivor) {
    // A partial copy is never completed.
    EXPECT_EQ(scenario.read_tablet().replicas[0].incarnation == incarnation, fault == Fault::none);
    EXPECT_EQ(scenario.workload.get_failure_count(), 0);
  }
}

}  // namespace
}  // namespace tabletdb::test
