// R4, R5, R10, R18: no topology change waits for a compaction or a flush.
#include "tests/replica/scenario.h"

namespace tabletdb::test {
namespace {

constexpr const char* major_point = "storage.compaction.major.before_publish";
constexpr const char* flush_point = "storage.flush.before_publish";
constexpr Duration max_compaction_wait = 250ms;

// All tablets start on the only shard of node 0, which has a major compaction and a flush that never end.
class HeldBackgroundWork : public testing::Test {
 protected:
  static constexpr TabletRange compacting{2, 0};
  static constexpr TabletRange flushing{2, 1};
  static constexpr TabletRange idle{2, 2};
  static constexpr TabletRange splitting{2, 3};

  void SetUp() override {
    for (int file = 0; file < 2; ++file) {
      workload.write_rows(400);
      flush_table(cluster, schema.id);
    }
    workload.write_rows(100);
    cluster.add_node();
    points.hold(major_point);
    find_replica(compacting)->get_compactions().request_major();
    ASSERT_TRUE(run_until_held(cluster, source, major_point));
    points.hold(flush_point, SyncPoints::HoldMode::cancellable, 1);
    spawn_detached({&source.runtime.executor}, flush_replica(find_replica(flushing)));
    ASSERT_TRUE(run_until_held(cluster, source, flush_point));
    workload.start(50ms);
  }

  static Task<> flush_replica(std::shared_ptr<storage::TabletReplica> replica) {
    std::ignore = co_await replica->flush({});
  }

  std::shared_ptr<storage::TabletReplica> find_replica(TabletRange range) {
    const auto tablet = source.view.get_snapshot()->find_tablet(schema.id, range.get_first_token());
    const topology::ReplicaLocation& location = tablet->replicas[0];
    return cluster.get_shard(location).storage->find_replica(location.incarnation, range.get_first_token());
  }

  replica::MoveReport move_tablet(TabletRange range) {
    const replica::MoveReport report =
        run_until_ended(cluster, source, cluster.begin_move(schema.id, range, 0, 1), 2s);
    EXPECT_EQ(report.stage, replica::MoveStage::done) << report.abort_reason;
    EXPECT_LT(report.compaction_wait, max_compaction_wait);
    return report;
  }

  SimulatedCluster cluster{{.node_count = 1, .shard_count = 1, .disk_capacity_bytes = 512 * mebibyte}};
  server::Shard& source = cluster.get_shard(0);
  SyncPoints& points = source.runtime.sync_points;
  TableSchema schema = cluster.create_table("held", 1, 4, make_table_options());
  Workload workload{cluster, source, schema};
};

TEST_F(HeldBackgroundWork, MovesSplitsAndTableCreationComplete) {
  Workload new_table(cluster, source, cluster.create_table("created", 1, 8, make_table_options()));
  new_table.write_rows(100);
  new_table.verify_table();
  move_tablet(idle);
  cluster.begin_split(schema.id, splitting);
  ASSERT_TRUE(cluster.run_until_converged(10s));
  EXPECT_EQ(cluster.list_tablets(schema.id).size(), 5);
  move_tablet(splitting.get_child(0));
  ASSERT_EQ(points.get_held_count(major_point), 1);
  ASSERT_EQ(points.get_held_count(flush_point), 1);

  // The tablets whose own work is held. That work is cancelled, not released.
  EXPECT_TRUE(move_tablet(flushing).overlapped_flush);
  EXPECT_EQ(points.get_held_count(flush_point), 0);
  SyncPoints& destination_points = cluster.get_shard(1).runtime.sync_points;
  destination_points.hold(major_point);
  EXPECT_TRUE(move_tablet(compacting).overlapped_major_compaction);
  EXPECT_EQ(points.get_held_count(major_point), 0);

  ASSERT_TRUE(run_until_held(cluster, cluster.get_shard(1), major_point));
  EXPECT_TRUE(find_replica(compacting)->get_compactions().is_major_pending());
  destination_points.release_all();
  cluster.get_simulation().run_for(1s);
  EXPECT_FALSE(find_replica(compacting)->get_compactions().is_major_pending());

  workload.verify_table();
  EXPECT_EQ(workload.get_failure_count(), 0);
  EXPECT_TRUE(run_until_clean(cluster));
}

TEST_F(HeldBackgroundWork, TheTabletWhoseCompactionIsHeldSplits) {
  cluster.begin_split(schema.id, compacting);
  ASSERT_TRUE(cluster.run_until_converged(10s));
  EXPECT_EQ(cluster.list_tablets(schema.id).size(), 5);
  workload.verify_table();
  EXPECT_EQ(workload.get_failure_count(), 0);
}

}  // namespace
}  // namespace tabletdb::test
