// The commit of a move when etcd, the network or the source fails around it.
#include "tests/replica/scenario.h"

namespace tabletdb::test {
namespace {

using replica::MoveStage;

const MovePoint before_commit{"replica.move.before_commit"};

// A test whose outcome is random runs further seeds until it has seen each outcome.
constexpr std::uint64_t max_seed_count = 100;

// Returns when the source has sent one commit request that times out, and then has lost etcd.
MoveId make_commit_outcome_unknown(Scenario& scenario) {
  const MoveId move = scenario.hold_move(before_commit);
  scenario.cluster.get_metadata_server().set_commit_timeout_probability(1);
  scenario.release_move(before_commit);
  scenario.run_for(20ms);
  scenario.cluster.get_metadata_server().set_commit_timeout_probability(0);
  scenario.cluster.set_metadata_reachable(scenario.source_node, false);
  return move;
}

topology::TabletRecord read_tablet_at_client(Scenario& scenario) {
  server::Shard& client = scenario.get_client();
  require(
      scenario.cluster.run_on_shard(client, [](server::Shard& shard) { return shard.catalog->refresh({}); }));
  return *client.view.get_snapshot()->find_tablet(scenario.schema.id, 0);
}

TEST(Handoff, SourceServesNothingWhileTheOutcomeIsUnknown) {
  std::set<std::pair<bool, MoveStage>> outcomes;
  for (std::uint64_t seed = 1; seed <= (outcomes.size() < 3 ? max_seed_count : 12); ++seed) {
    SCOPED_TRACE(seed);
    Scenario scenario({.seed = seed});
    scenario.cluster.get_metadata_server().set_max_watch_delay(200ms);
    scenario.workload.start(50ms);
    const MoveId move = make_commit_outcome_unknown(scenario);
    scenario.run_for(8s);
    const auto response = scenario.read_replica(scenario.origin, 1);
    EXPECT_TRUE(!response || response->redirect);

    const bool was_applied = !read_tablet_at_client(scenario).move;
    if (!was_applied && seed % 2 == 0) {
      scenario.update_tablet([](topology::TabletRecord& tablet) { tablet.move.reset(); });
    }
    scenario.cluster.set_metadata_reachable(scenario.source_node, true);
    const MoveStage stage = scenario.finish_move(move).stage;
    EXPECT_EQ(stage == MoveStage::aborted, scenario.read_tablet().replicas[0] == scenario.origin);
    outcomes.emplace(was_applied, stage);
    scenario.run_for(500ms);
    scenario.verify();
  }
  EXPECT_TRUE(outcomes.contains({true, MoveStage::done}));
  EXPECT_TRUE(outcomes.contains({false, MoveStage::done}));
  EXPECT_TRUE(outcomes.contains({false, MoveStage::aborted}));
}

TEST(Handoff, RestartedSourceSettlesACommitThatIsStillInFlight) {
  std::set<bool> outcomes;
  for (std::uint64_t seed = 1; seed <= (outcomes.size() < 2 ? max_seed_count : 12); ++seed) {
    SCOPED_TRACE(seed);
    Scenario scenario({.seed = seed});
    scenario.workload.start(50ms);
    make_commit_outcome_unknown(scenario);
    const IncarnationId first_destination =
        scenario.get_destination().storage->list_replicas().at(0)->get_descriptor().incarnation;
    scenario.cluster.crash_node(scenario.source_node);
    scenario.cluster.set_metadata_reachable(scenario.source_node, true);
    scenario.cluster.restart_node(scenario.source_node);
    const topology::TabletRecord settled = scenario.read_tablet();
    const bool was_committed = settled.replicas[0].incarnation == first_destination;
    EXPECT_FALSE(settled.move && settled.move->destination.incarnation == first_destination);
    scenario.run_for(10s);
    EXPECT_EQ(scenario.read_tablet().replicas[0].incarnation == first_destination, was_committed);
    outcomes.insert(was_committed);
    scenario.verify();
  }
  EXPECT_EQ(outcomes.size(), 2);
}

TEST(Handoff, RestartedSourceServesNothingBeforeItHasSettledItsMove) {
  Scenario scenario;
  scenario.hold_move(before_commit);
  const topology::TabletRecord moving = scenario.read_tablet();
  scenario.cluster.begin_restart_node(scenario.source_node);
  SyncPoints& points =
      scenario.cluster.get_process(scenario.source_node).get_runtime(scenario.origin.shard).sync_points;
  points.hold("replica.start.before_restart");
  scenario.run_for(1s);
  ASSERT_EQ(points.get_held_count("replica.start.before_restart"), 1);
  EXPECT_FALSE(scenario.read_replica(scenario.origin, moving.version, 500ms));

  // The previous run's request arrives before the abort.
  scenario.update_tablet([](topology::TabletRecord& tablet) {
    tablet.replicas[0] = std::exchange(tablet.move, std::nullopt)->destination;
  });
  scenario.workload.start();
  points.release_all();
  scenario.run_for(2s);
  EXPECT_TRUE(require(scenario.read_replica(scenario.origin, moving.version)).redirect);
  EXPECT_EQ(scenario.read_tablet().replicas[0], moving.move->destination);
  scenario.verify();
}

TEST(Handoff, IsNotEnteredWhileEtcdIsDown) {
  Scenario scenario;
  scenario.workload.start(50ms);
  const MovePoint point{"replica.transfer.before_attach"};
  const MoveId move = scenario.hold_move(point);
  scenario.cluster.get_metadata_server().set_available(false);
  scenario.release_move(point);
  scenario.run_for(20s);
  EXPECT_EQ(find_move_report(scenario.get_source(), move)->stage, MoveStage::streaming);
  scenario.cluster.get_metadata_server().set_available(true);
  EXPECT_EQ(scenario.finish_move(move).stage, MoveStage::done);
  scenario.verify();
  EXPECT_EQ(scenario.workload.get_failure_count(), 0);
}

TEST(Handoff, OtherReplicasServeWhileEtcdIsDown) {
  std::set<MoveStage> stages;
  for (std::uint64_t seed = 1; seed <= (stages.size() < 2 ? max_seed_count : 6); ++seed) {
    SCOPED_TRACE(seed);
    Scenario scenario({.seed = seed, .replication_factor = 3});
    scenario.workload.start(100ms);
    const MoveId move = scenario.hold_move(before_commit);
    scenario.cluster.get_metadata_server().set_available(false);
    scenario.release_move(before_commit);
    scenario.run_for(15s);
    // A request that was refused lets the source serve again; one that timed out does not.
    const MoveStage stage = find_move_report(scenario.get_source(), move)->stage;
    EXPECT_EQ(scenario.read_replica(scenario.origin, 1, 500ms).has_value(), stage == MoveStage::aborted);
    stages.insert(stage);
    scenario.cluster.get_metadata_server().set_available(true);
    scenario.verify();
    EXPECT_EQ(scenario.workload.get_failure_count(), 0);
  }
  EXPECT_EQ(stages, (std::set{MoveStage::handoff, MoveStage::aborted}));
}

TEST(Handoff, EndsBeforeClientsTimeOutIfTheDestinationIsPaused) {
  Scenario scenario;
  scenario.workload.start();
  const MovePoint point{"replica.move.before_handoff"};
  const MoveId move = scenario.hold_move(point);
  scenario.cluster.get_process(scenario.destination_node).set_paused(true);
  scenario.release_move(point);
  const replica::MoveReport report = scenario.finish_move(move);
  EXPECT_EQ(report.stage, MoveStage::aborted);
  EXPECT_LT(report.handoff_duration, 2100ms);
  scenario.cluster.get_process(scenario.destination_node).set_paused(false);
  scenario.verify();
  EXPECT_EQ(scenario.workload.get_failure_count(), 0);
}

TEST(Handoff, RequestProvesTheCommitToADestinationThatHasNotHeardOfIt) {
  Scenario scenario;
  const MoveId move = scenario.hold_move(before_commit);
  const topology::TabletRecord moving = scenario.read_tablet();
  EXPECT_TRUE(require(scenario.read_replica(moving.move->destination, moving.version)).redirect);

  scenario.cluster.set_metadata_reachable(scenario.destination_node, false);
  scenario.cluster.get_simulation().set_link_blocked(SimulatedCluster::get_host(scenario.source_node),
                                                     SimulatedCluster::get_host(scenario.destination_node),
                                                     true);
  scenario.release_move(before_commit);
  ASSERT_EQ(scenario.finish_move(move).stage, MoveStage::done);
  const messages::ReadResponse response =
      require(scenario.read_replica(moving.move->destination, moving.version + 1));
  EXPECT_EQ(response.result.partitions.size(), Workload::key_count);
  EXPECT_TRUE(scenario.get_destination().view.get_snapshot()->find_tablet(scenario.schema.id, 0)->move);
}

TEST(Handoff, SourceTellsTheDestinationOfTheCommit) {
  Scenario scenario;
  const MoveId move = scenario.hold_move(before_commit);
  scenario.cluster.set_metadata_reachable(scenario.destination_node, false);
  scenario.release_move(before_commit);
  ASSERT_EQ(scenario.finish_move(move).stage, MoveStage::done);
  scenario.run_for(20ms);
  EXPECT_FALSE(scenario.get_destination().view.get_snapshot()->find_tablet(scenario.schema.id, 0)->move);
  EXPECT_EQ(scenario.get_destination().replicas->get_status().incoming_move_count, 0);
}

// The view then has a child without the move for one half, and the parent with the move for the other.
TEST(Handoff, GoesOnForTheHalfWhoseOutcomeIsUnknown) {
  Scenario scenario;
  scenario.cluster.begin_split(scenario.schema.id, {});
  scenario.hold_move(before_commit);
  const topology::TabletRecord moving = scenario.read_tablet();
  ASSERT_EQ(moving.range, TabletRange{});
  scenario.cluster.set_metadata_reachable(scenario.source_node, false);
  scenario.update_tablet([](topology::TabletRecord& tablet) {
    tablet.replicas[0] = std::exchange(tablet.move, std::nullopt)->destination;
  });
  ASSERT_TRUE(poll_until(scenario.cluster, [&] {
    return testing::AssertionResult(read_tablet_at_client(scenario).range.depth == 1);
  }));
  scenario.get_source().view.apply(
      *scenario.get_client().view.get_snapshot()->find_tablet(scenario.schema.id, min_token));

  messages::ReadRequest request{{scenario.origin.incarnation, moving.version}, {.table = scenario.schema.id}};
  EXPECT_TRUE(require(scenario.call(scenario.origin, request)).redirect);
  request.command.first_token = 0;
  EXPECT_FALSE(scenario.call(scenario.origin, request, 500ms));
  EXPECT_EQ(find_move_report(scenario.get_source(), moving.move->id)->stage, MoveStage::handoff);
  scenario.cluster.set_metadata_reachable(scenario.source_node, true);
  scenario.verify();
}

TEST(Handoff, SourceThatCrashesBeforeCleanupCleansUpAtBoot) {
  Scenario scenario;
  scenario.workload.start();
  scenario.hold_move({"replica.cleanup.before_remove"});
  const messages::ReadResponse response = require(scenario.read_replica(scenario.origin, 1));
  EXPECT_EQ(response.redirect->tablet, scenario.read_tablet());
  scenario.cluster.crash_node(scenario.source_node);
  EXPECT_FALSE(list_sstables(scenario.cluster, scenario.source_node).empty());
  scenario.cluster.restart_node(scenario.source_node);
  EXPECT_TRUE(list_sstables(scenario.cluster, scenario.source_node).empty());
  scenario.verify();
}

TEST(RedirectedWrite, ReachesTheDestinationWithoutACatchUp) {
  Scenario scenario({.replication_factor = 3});
  const MovePoint point{"replica.move.before_commit", true};
  const MoveId move = scenario.hold_move(point);
  scenario.workload.write_rows(10);
  scenario.release_move(point);
  ASSERT_EQ(scenario.finish_move(move).stage, replica::MoveStage::done);
  scenario.run_for(5s);
  auto hit_counts = scenario.cluster.get_hit_counts();
  EXPECT_EQ(hit_counts["coordinator.write.followed_redirect"], 10);
  EXPECT_EQ(hit_counts["repair.caught_up"], 0);
  const topology::TabletRecord tablet = scenario.read_tablet();
  EXPECT_TRUE(require(scenario.read_replica(tablet.replicas[0], tablet.version)).result.partitions ==
              require(scenario.read_replica(tablet.replicas[1], tablet.version)).result.partitions);
}

}  // namespace
}  // namespace tabletdb::test
