// A read does not wait for a slow replica, and no later read contradicts it.
#include <gtest/gtest.h>

#include "coordinator/replica_writes.h"
#include "tests/support/simulated_cluster.h"

namespace tabletdb::test {
namespace {

// Node 0 coordinates, and node 2 is the degraded one.
class SlowReplicaReadTest : public testing::Test {
 protected:
  // Returns the latency.
  Duration check_read(std::size_t node_index, std::int64_t key, const RowMap& expected) {
    const TimePoint start_time = get_time();
    EXPECT_EQ(
        require(cluster.run_on_shard(cluster.get_shard(node_index),
                                     [&](server::Shard& shard) { return read_rows(shard, schema, key); })),
        expected);
    return get_time() - start_time;
  }

  Duration measure_p99() {
    std::vector<Duration> latencies;
    while (latencies.size() < 2000) {
      latencies.push_back(check_read(0, 0, {}));
    }
    std::ranges::sort(latencies);
    return latencies[latencies.size() * 99 / 100];
  }

  // Past the coordinator, so that no catch-up follows.
  Result<> write_to_node(std::size_t node_index, const Partition& partition) {
    const topology::TabletRecord tablet = cluster.list_tablets(schema.id).at(0);
    const auto replica =
        std::ranges::find(tablet.replicas, cluster.get_node_id(node_index), &topology::ReplicaLocation::node);
    const std::array mutations{encode(partition)};
    return cluster.run([&](server::Shard& shard) {
      return coordinator::write_to_replica(shard.coordinator->get_context(), tablet,
                                           replica - tablet.replicas.begin(), mutations,
                                           messages::WriteOrigin::client, get_time() + 1s, {});
    });
  }

  void delay_responses(std::size_t node_index, Duration delay) {
    cluster.get_simulation().set_link_delay(SimulatedCluster::get_host(node_index),
                                            SimulatedCluster::get_host(0), delay);
  }

  TimePoint get_time() { return cluster.get_simulation().get_executor().get_time(); }

  SimulatedCluster cluster{{.shard_count = 1}};
  TableSchema schema = cluster.create_table("table", 3, 1, {.target_tablet_bytes = gibibyte});
};

TEST_F(SlowReplicaReadTest, ReadsAvoidASlowReplicaAndReturnToItWhenItRecovers) {
  const Duration steady_p99 = measure_p99();
  delay_responses(2, 50ms);
  const std::size_t initial_hedge_count = cluster.get_hit_counts()["coordinator.read.hedged"];
  EXPECT_LE(measure_p99(), 2 * steady_p99);
  EXPECT_LE(cluster.get_hit_counts()["coordinator.read.hedged"], (2 * initial_hedge_count) + 100);
  delay_responses(2, 0s);
  delay_responses(1, 10ms);
  measure_p99();
  EXPECT_LE(measure_p99(), 2 * steady_p99);
}

// Every coordinator sends these reads, so in a large cluster they would be most of the replica's work.
TEST_F(SlowReplicaReadTest, AVerySlowReplicaGetsFewProbesAndHedges) {
  const auto read_for = [&](Duration duration) {
    for (const TimePoint end_time = get_time() + duration; get_time() < end_time;) {
      check_read(0, 0, {});
      cluster.get_simulation().run_for(10ms);
    }
    return cluster.get_hit_counts();
  };
  delay_responses(1, 80ms);
  delay_responses(2, 400ms);
  auto initial_counts = read_for(30s);
  auto counts = read_for(20s);
  EXPECT_LE(counts["coordinator.read.probed"] - initial_counts["coordinator.read.probed"], 10);
  EXPECT_EQ(counts["coordinator.read.hedged"], initial_counts["coordinator.read.hedged"]);

  delay_responses(2, 0s);
  read_for(20s);
  EXPECT_LT(check_read(0, 0, {}), 80ms);
}

TEST_F(SlowReplicaReadTest, AReadRepairEndsOnTheMajorityThatStoresItFirst) {
  constexpr std::int64_t key_count = 10;
  for (std::int64_t key = 0; key < key_count; ++key) {
    require(write_to_node(0, make_row_write(schema, key, 0, Bytes(4 * kibibyte, 'x'), 1)));
  }
  // Node 2 serves reads, but its writes wait once its log is full.
  cluster.get_shard(2).runtime.sync_points.hold("storage.flush.before_publish");
  for (std::int64_t position = 0; write_to_node(2, make_row_write(schema, -1, position, Bytes(4000, 'x'), 1));
       ++position) {
  }
  const auto get_expected = [](std::int64_t key) { return RowMap{{{key, 0}, Bytes(4 * kibibyte, 'x')}}; };
  for (std::int64_t key = 0; key < key_count; ++key) {
    cluster.get_simulation().run_for(3s);
    EXPECT_LT(check_read(0, key, get_expected(key)), 200ms);
  }
  EXPECT_GT(cluster.get_hit_counts()["coordinator.read.repair_hedged"], 0);

  // Node 2 loses the repairs that wait, so only node 1 can have the rows.
  cluster.crash_node(2);
  cluster.restart_node(2);
  cluster.crash_node(0);
  for (std::int64_t key = 0; key < key_count; ++key) {
    check_read(1, key, get_expected(key));
  }
}

TEST_F(SlowReplicaReadTest, AReadRepairCanExceedTheLargestWrite) {
  RowMap expected;
  while (expected.size() * 1000 < 2 * cluster.get_shard(0).storage->get_max_write_bytes()) {
    const auto position = static_cast<std::int64_t>(expected.size());
    require(
        write_to_node(0, make_row_write(schema, 0, position, expected[{0, position}] = Bytes(1000, 'x'), 1)));
  }
  check_read(0, 0, expected);
  cluster.crash_node(0);
  check_read(1, 0, expected);
}

}  // namespace
}  // namespace tabletdb::test
