// Client writes on nodes whose disks are slow.
#include <gtest/gtest.h>

#include "tests/replica/fixed_rate_writer.h"
#include "tests/support/simulated_cluster.h"

namespace tabletdb::replica {
namespace {

// Writes to node 0 for `duration`, and returns the latency at `percentile`.
Duration measure_write_latency(test::SimulatedCluster& cluster, Duration interval, Duration duration,
                               std::size_t percentile) {
  simulation::Simulation& simulation = cluster.get_simulation();
  Runtime& client = simulation.start_process("127.2.0.1").get_runtime();
  TaskGroup tasks(client.executor);
  FixedRateWriter writer(client);
  tasks.spawn(writer.run({test::SimulatedCluster::get_host(0), server::NodeOptions().cql_port}, interval,
                         tasks.get_stop_token()));
  simulation.run_for(duration);
  simulation.run(client.executor, [&] { return tasks.close(); });
  EXPECT_EQ(writer.failure_count, 0);
  std::ranges::sort(writer.latencies);
  return writer.latencies.at(writer.latencies.size() * percentile / 100);
}

void set_disk_speeds(test::SimulatedCluster& cluster, std::size_t node_count, simulation::DeviceSpeed speed) {
  for (std::size_t index = 0; index < node_count; ++index) {
    cluster.get_disk(index).set_speed(speed);
  }
}

TEST(LimitedDisk, CommitsStayBelowTheOperationsOfAThrottle) {
  test::SimulatedCluster cluster({.node_count = 3});
  cluster.create_table("rows", 3, 16);
  set_disk_speeds(cluster, 3, {.operations_per_second = 1000, .throttle_period = 100ms});
  std::ignore = measure_write_latency(cluster, 1ms, 2s, 0);
  EXPECT_LT(measure_write_latency(cluster, 1ms, 5s, 95) / 1ms, 20);
}

// The period includes the learning of the limits. Without them, the 90th percentile is about 105 ms.
TEST(LimitedDisk, ScaleOutYieldsToWrites) {
  test::SimulatedCluster cluster({.node_count = 3, .disk_capacity_bytes = 256 * mebibyte});
  const TableSchema schema = cluster.create_table("rows", 3, 16);
  Random random(1);
  for (std::int64_t key = 0; key < 1200; ++key) {
    Bytes value(64 * kibibyte, '\0');
    std::ranges::generate(value, std::ref(random));
    cluster.write_rows(schema, {{{key, 0}, std::move(value)}});
  }
  for (int index = 0; index < 3; ++index) {
    cluster.add_node();
  }
  set_disk_speeds(cluster, 6, {.bytes_per_second = 20 * mebibyte});
  cluster.update_cluster(
      [](topology::ClusterRecord& record) { record.background_work.is_balancer_paused = false; });
  EXPECT_LT(measure_write_latency(cluster, 5ms, 3s, 90) / 1ms, 80);
  EXPECT_TRUE(cluster.run_until_converged());
}

}  // namespace
}  // namespace tabletdb::replica
