// A scale-out with hundreds of small moves, on nodes that share one core with each other.
#include <gtest/gtest.h>

#include "tests/replica/fixed_rate_writer.h"
#include "tests/support/simulated_cluster.h"

namespace tabletdb::replica {
namespace {

// Without the throttle, the 90th percentile is about a second.
TEST(CpuShortage, ScaleOutYieldsToLateWritesAndMakesProgress) {
  constexpr std::size_t initial_node_count = 3;
  test::SimulatedCluster cluster({.node_count = initial_node_count});
  simulation::Simulation& simulation = cluster.get_simulation();
  const TableSchema schema = cluster.create_table("rows", 3, 256);
  test::RowMap rows;
  for (std::int64_t key = 0; key < 2000; ++key) {
    rows[{key, 0}] = Bytes(4000, 'v');
  }
  cluster.write_rows(schema, rows);
  cluster.add_node();
  cluster.add_node();

  simulation.set_step_duration(50us);
  Runtime& client = simulation.start_process("127.2.0.1").get_runtime();
  TaskGroup tasks(client.executor);
  std::vector<FixedRateWriter> writers(initial_node_count, FixedRateWriter(client));
  for (std::size_t index = 0; index < writers.size(); ++index) {
    const Endpoint endpoint{test::SimulatedCluster::get_host(index), server::NodeOptions().cql_port};
    tasks.spawn(writers[index].run(endpoint, 40ms, tasks.get_stop_token()));
  }
  simulation.run_for(2s);
  cluster.update_cluster(
      [](topology::ClusterRecord& record) { record.background_work.is_balancer_paused = false; });
  simulation.run_for(20s);
  simulation.run(client.executor, [&] { return tasks.close(); });
  simulation.set_step_duration({});

  std::vector<Duration> latencies;
  for (const FixedRateWriter& writer : writers) {
    latencies.append_range(writer.latencies);
    EXPECT_EQ(writer.failure_count, 0);
  }
  std::ranges::sort(latencies);
  ASSERT_GT(latencies.size(), 1500);
  EXPECT_LT(latencies[latencies.size() * 9 / 10] / 1ms, 500);
  std::size_t moved_count = 0;
  for (const topology::TabletRecord& tablet : cluster.list_tablets(schema.id)) {
    moved_count += std::ranges::count_if(tablet.replicas, [&](const topology::ReplicaLocation& replica) {
      return cluster.get_node_index(replica.node) >= initial_node_count;
    });
  }
  EXPECT_GE(moved_count, 60);  // The floor is one move per second for each of four shards.
  EXPECT_TRUE(cluster.run_until_converged());
}

// Keeps a shard's throttle at its floor, given a step duration at which its timers are late.
Task<> report_late_requests(Runtime& runtime, std::stop_token stop) {
  while (co_await sleep_for(50ms, stop)) {
    runtime.background_throttle.record_request(1s);
  }
}

TEST(CpuShortage, MoveLeavesTheQueueWhenItsSourceAccumulatesFiles) {
  test::SimulatedCluster cluster({.node_count = 2, .shard_count = 1});
  simulation::Simulation& simulation = cluster.get_simulation();
  const TableSchema schema = cluster.create_table("rows", 1, 1);
  const topology::TabletRecord tablet = cluster.list_tablets(schema.id).front();
  server::Shard& source = cluster.get_shard(tablet.replicas[0]);
  const std::size_t destination_index = 1 - cluster.get_node_index(tablet.replicas[0].node);
  Runtime& destination = cluster.get_shard(destination_index).runtime;
  BackgroundThrottle& throttle = destination.background_throttle;

  simulation.set_step_duration(500us);
  TaskGroup tasks(destination.executor);
  tasks.spawn(report_late_requests(destination, tasks.get_stop_token()));
  // Takes the rest of the core.
  tasks.spawn([&]() -> Task<> {
    while (!tasks.get_stop_token().stop_requested()) {
      co_await yield();
    }
  });
  ASSERT_TRUE(simulation.run_until([&] { return throttle.get_level() == BackgroundThrottle::max_level; }));
  for (int index = 0; index < 300; ++index) {
    tasks.spawn([&]() -> Task<> {
      std::ignore = co_await throttle.wait_for_job(BackgroundJob::move, tasks.get_stop_token());
    });
  }
  cluster.begin_move(schema.id, tablet.range, 0, destination_index);
  simulation.run_for(10s);
  EXPECT_TRUE(cluster.list_tablets(schema.id).front().move);

  const auto replica =
      source.storage->find_replica(tablet.replicas[0].incarnation, tablet.range.get_first_token());
  for (std::int64_t key = 0; key < 4; ++key) {
    cluster.write_rows(schema, {{{key, 0}, "value"}});
    test::require(cluster.run_on_shard(source, [&](server::Shard&) { return replica->flush({}); }));
  }
  simulation.run_for(10s);
  EXPECT_EQ(cluster.get_node_index(cluster.list_tablets(schema.id).front().replicas[0].node),
            destination_index);
  simulation.run(destination.executor, [&] { return tasks.close(); });
  simulation.set_step_duration({});
}

}  // namespace
}  // namespace tabletdb::replica
