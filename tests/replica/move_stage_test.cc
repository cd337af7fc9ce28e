// Each event at each stage of a move, under concurrent writes and reads. With one replica, any lost forward
// or stale read shows.
#include "tests/replica/scenario.h"

namespace tabletdb::test {
namespace {

using replica::MoveStage;

class MoveAtStage : public testing::TestWithParam<std::tuple<MovePoint, std::uint32_t>> {
 protected:
  void SetUp() override {
    workload.start();
    move = scenario.hold_move(point);
    scenario.run_for(100ms);
  }

  // The table must serve, and a new move must succeed, after the held one has failed.
  void expect_move_is_repeatable() {
    // Load during the whole retention time of the received files would split the tablet.
    workload.stop();
    ASSERT_TRUE(run_until_clean(scenario.cluster));
    workload.start();
    EXPECT_EQ(scenario.read_tablet().replicas[0], scenario.origin);
    EXPECT_TRUE(list_sstables(scenario.cluster, scenario.destination_node).empty());
    scenario.release_move(point);
    EXPECT_EQ(scenario.finish_move(scenario.begin_move()).stage, MoveStage::done);
    scenario.verify();
  }

  const MovePoint point = std::get<0>(GetParam());
  const std::uint32_t replication_factor = std::get<1>(GetParam());
  Scenario scenario{{.seed = point.name.size(), .replication_factor = replication_factor}};
  Workload& workload = scenario.workload;
  MoveId move;
};

INSTANTIATE_TEST_SUITE_P(AllStages, MoveAtStage,
                         testing::Combine(testing::ValuesIn(list_move_points()), testing::Values(1, 3)),
                         [](const auto& parameter) {
                           std::string name =
                               std::get<0>(parameter.param).name.substr(std::strlen("replica."));
                           std::ranges::replace(name, '.', '_');
                           return fmt::format("{}_rf{}", name, std::get<1>(parameter.param));
                         });

TEST_P(MoveAtStage, ClientsSeeNoFailure) {
  const std::size_t write_count = workload.get_write_count();
  const std::size_t read_count = workload.get_read_count();
  scenario.run_for(300ms);
  const bool is_blocked = point.is_in_handoff && replication_factor == 1;
  EXPECT_EQ(workload.get_write_count() == write_count, is_blocked);
  EXPECT_EQ(workload.get_read_count() == read_count, is_blocked);
  EXPECT_EQ(find_move_report(scenario.get_source(), move)->stage,
            point.is_in_handoff ? MoveStage::handoff : MoveStage::streaming);

  scenario.release_move(point);
  const replica::MoveReport report = scenario.finish_move(move);
  scenario.run_for(100ms);
  EXPECT_EQ(report.stage, MoveStage::done) << report.abort_reason;
  // Earlier writes are in the last snapshot.
  const bool is_in_last_round =
      !point.name.ends_with("begin") && !point.name.ends_with("read_file") && !point.name.ends_with("write");
  EXPECT_TRUE(point.is_in_handoff || !is_in_last_round || report.forwarded_write_count > 100);
  EXPECT_EQ(scenario.read_tablet().replicas[0].node, scenario.cluster.get_node_id(scenario.destination_node));
  EXPECT_TRUE(list_sstables(scenario.cluster, scenario.source_node).empty());
  scenario.verify();
  EXPECT_EQ(workload.get_failure_count(), 0);
}

TEST_P(MoveAtStage, OtherChangesOfTheRecordAreKept) {
  // The source then commits against an outdated record first.
  scenario.cluster.get_metadata_server().set_max_watch_delay(500ms);
  const WallSeconds horizon(1000s);
  scenario.update_tablet([&](topology::TabletRecord& tablet) { tablet.purge_horizon = horizon; });
  scenario.release_move(point);
  EXPECT_EQ(scenario.finish_move(move).stage, MoveStage::done);
  EXPECT_EQ(scenario.read_tablet().purge_horizon, horizon);
  scenario.verify();
  EXPECT_EQ(workload.get_failure_count(), 0);
}

TEST_P(MoveAtStage, SplitThatBeginsDuringTheMoveEndsAtTheDestination) {
  scenario.cluster.begin_split(scenario.schema.id, {});
  scenario.run_for(100ms);
  scenario.release_move(point);
  EXPECT_EQ(scenario.finish_move(move).stage, MoveStage::done);
  ASSERT_TRUE(scenario.cluster.run_until_converged());
  EXPECT_EQ(scenario.cluster.list_tablets(scenario.schema.id).size(), 2);
  scenario.verify();
  EXPECT_EQ(workload.get_failure_count(), 0);
}

TEST_P(MoveAtStage, AbortInTheRecordEndsTheMovePromptly) {
  scenario.update_tablet([](topology::TabletRecord& tablet) { tablet.move.reset(); });
  const replica::MoveReport report = run_until_ended(scenario.cluster, scenario.get_source(), move, 100ms);
  EXPECT_EQ(report.stage, MoveStage::aborted);
  EXPECT_EQ(report.abort_reason, "the move was removed from the tablet record");
  scenario.release_move(point);
  expect_move_is_repeatable();
  EXPECT_EQ(workload.get_failure_count(), 0);
}

TEST_P(MoveAtStage, GoesOnToANewIncarnationAfterASourceCrash) {
  const topology::ReplicaLocation first_destination = scenario.read_tablet().move->destination;
  scenario.cluster.restart_node(scenario.source_node);
  scenario.release_move(point);
  const replica::MoveReport report = scenario.finish_move(move);
  EXPECT_EQ(report.stage, MoveStage::done) << report.abort_reason;
  EXPECT_NE(scenario.read_tablet().replicas[0].incarnation, first_destination.incarnation);
  scenario.verify();
  EXPECT_TRUE(replication_factor == 1 || workload.get_failure_count() == 0);
}

TEST_P(MoveAtStage, DestinationCrashLosesNothing) {
  scenario.cluster.restart_node(scenario.destination_node);
  scenario.release_move(point);
  const replica::MoveReport report = scenario.finish_move(move);
  EXPECT_EQ(report.stage, MoveStage::done) << report.abort_reason;
  scenario.verify();
  EXPECT_EQ(workload.get_failure_count(), 0);
}

TEST_P(MoveAtStage, DropLeavesNoFile) {
  require(scenario.cluster.run(
      [&](server::Shard& shard) { return shard.catalog->drop_table(scenario.schema.id, {}); }));
  const replica::MoveReport report = run_until_ended(scenario.cluster, scenario.get_source(), move, 100ms);
  EXPECT_EQ(report.abort_reason, "the table was dropped");
  scenario.release_move(point);
  ASSERT_TRUE(run_until_clean(scenario.cluster));
  for (std::size_t index = 0; index < scenario.cluster.get_node_count(); ++index) {
    EXPECT_TRUE(list_sstables(scenario.cluster, index).empty());
  }
  EXPECT_EQ(scenario.read_replica(scenario.origin, 1).error().code, ErrorCode::not_found);
}

}  // namespace
}  // namespace tabletdb::test
