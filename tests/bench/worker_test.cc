#include "bench/worker.h"

#include <deque>

#include <gmock/gmock.h>

#include "simulation/simulation.h"
#include "tests/bench/fake_cql_server.h"

namespace tabletdb::bench {
namespace {

using testing::HasSubstr;

// One worker offers 1,000 requests/s for 10 s.
class WorkerTest : public testing::Test {
 protected:
  struct Server {
    Server(simulation::SimulatedProcess& process, FakeCluster& cluster, const std::string& host)
        : process(process), cql(process.get_runtime(), cluster, host) {}

    simulation::SimulatedProcess& process;
    FakeCqlServer cql;
  };

  WorkerTest() { add_server(); }

  void TearDown() override {
    simulation.run(client.executor, [&] { return worker->close(); });
    for (Server& server : servers) {
      simulation.run(server.process.get_runtime().executor, [&] { return server.cql.close(); });
    }
  }

  void add_server() {
    const std::string host = fmt::format("10.0.0.{}", servers.size() + 1);
    servers.emplace_back(simulation.start_process(host), cluster, host);
  }

  Result<> connect_worker() {
    worker.emplace(client, history, options, 0, 1);
    return simulation.run(client.executor, [&] { return worker->connect(); });
  }

  void start_load() {
    ASSERT_TRUE(connect_worker());
    spawn_detached({&client.executor}, run_load());
  }

  Task<> run_load() {
    co_await worker->run_load();
    is_finished = true;
  }

  Statistics finish_load() {
    EXPECT_TRUE(simulation.run_until([&] { return is_finished; }));
    return worker->take_statistics();
  }

  Statistics run_verification() {
    simulation.run(client.executor, [&] { return worker->run_verification(); });
    return worker->take_statistics();
  }

  void pause_server(Duration duration) {
    servers[0].process.set_paused(true);
    simulation.run_for(duration);
    servers[0].process.set_paused(false);
  }

  static std::uint64_t count_requests(const Statistics& statistics) {
    return statistics.write_latency.get_count() + statistics.read_latency.get_count();
  }

  static void expect_success(const Statistics& statistics) {
    EXPECT_FALSE(statistics.has_failure()) << statistics.first_failure;
    EXPECT_FALSE(statistics.has_wrong_answer()) << statistics.first_wrong_answer;
  }

  simulation::Simulation simulation{1};
  Runtime& client = simulation.start_process("10.0.1.1").get_runtime();
  FakeCluster cluster;
  std::deque<Server> servers;
  WriteHistory history{{.vehicle_count = 50, .rows_per_partition = 40, .payload_bytes = 100}};
  WorkerOptions options{.session = {.hosts = {"10.0.0.1"}, .port = FakeCluster::port},
                        .mix = {.read_fraction = 0.3},
                        .requests_per_second = 1000,
                        .duration = 10s};
  std::optional<Worker> worker;
  bool is_finished = false;
};

TEST_F(WorkerTest, OffersFixedRateAndReadsEveryRowBack) {
  start_load();
  const Statistics load = finish_load();
  expect_success(load);
  EXPECT_EQ(count_requests(load), 10'000);
  EXPECT_GT(load.returned_row_count, load.read_latency.get_count());
  const Statistics verification = run_verification();
  expect_success(verification);
  EXPECT_EQ(verification.returned_row_count, cluster.write_count);
  EXPECT_EQ(history.count_acknowledged_rows(), cluster.write_count);
}

TEST_F(WorkerTest, RetriesFailedRequests) {
  cluster.failed_write_interval = 100;
  options.max_retry_count = 2;
  start_load();
  const Statistics load = finish_load();
  expect_success(load);
  EXPECT_EQ(count_requests(load), 10'000);
  EXPECT_EQ(load.retry_count, cluster.write_count / cluster.failed_write_interval);
  EXPECT_EQ(history.count_acknowledged_rows(), load.write_latency.get_count());
}

TEST_F(WorkerTest, RunsAsFastAsPossibleForRequestCount) {
  options.requests_per_second.reset();
  options.request_count = 5000;
  start_load();
  const Statistics load = finish_load();
  expect_success(load);
  EXPECT_EQ(count_requests(load), 5000);
}

TEST_F(WorkerTest, ReportsLostWritesInLoadAndVerification) {
  cluster.lost_write_interval = 100;
  start_load();
  const Statistics load = finish_load();
  EXPECT_GT(load.stale_read_count, 0);
  EXPECT_THAT(load.first_wrong_answer, HasSubstr("missing"));
  EXPECT_EQ(run_verification().missing_row_count, cluster.write_count / 100);
}

TEST_F(WorkerTest, FailedWritesHaveUnknownOutcomes) {
  cluster.failed_write_interval = 10;
  cluster.lost_write_interval = 20;
  start_load();
  const Statistics load = finish_load();
  EXPECT_EQ(load.failed_write_count, cluster.write_count / 10);
  EXPECT_THAT(load.first_failure, HasSubstr("planted write timeout"));
  EXPECT_FALSE(load.has_wrong_answer()) << load.first_wrong_answer;
  expect_success(run_verification());
}

TEST_F(WorkerTest, StallDelaysEveryRequestThatWasDueDuringIt) {
  start_load();
  pause_server(2s);
  const Statistics load = finish_load();
  expect_success(load);
  EXPECT_EQ(count_requests(load), 10'000);
  EXPECT_NEAR(load.write_latency.compute_quantile(0.9) / 1ms, 1000, 100);
}

TEST_F(WorkerTest, LateResponseIsNotTakenForAnotherRequest) {
  options.session.timeout = 1s;
  start_load();
  pause_server(3s);
  const Statistics load = finish_load();
  EXPECT_NEAR(load.failed_write_count + load.failed_read_count, 2000, 50);
  EXPECT_THAT(load.first_failure, HasSubstr("timeout"));
  EXPECT_FALSE(load.has_wrong_answer()) << load.first_wrong_answer;
}

TEST_F(WorkerTest, DiscoversNewNodesAndPreparesAgain) {
  start_load();
  simulation.run_for(2s);
  add_server();
  servers[0].cql.clear_prepared_statements();
  expect_success(finish_load());
  EXPECT_GT(servers[1].cql.get_execute_count(), 2000);
}

TEST_F(WorkerTest, Reconnects) {
  start_load();
  simulation.run_for(1s);
  pause_server(100ms);
  simulation.reset_connections("10.0.0.1");
  const Statistics load = finish_load();
  EXPECT_NEAR(load.failed_write_count + load.failed_read_count, 100, 20);
  EXPECT_FALSE(load.has_wrong_answer()) << load.first_wrong_answer;
  expect_success(run_verification());
}

TEST_F(WorkerTest, StopsOnRequest) {
  options.duration.reset();
  start_load();
  simulation.run_for(1s);
  worker->request_stop();
  EXPECT_NEAR(count_requests(finish_load()), 1000, 2);
}

TEST_F(WorkerTest, NamesUnreachableNode) {
  options.session.port = FakeCluster::port + 1;
  const Result<> connected = connect_worker();
  ASSERT_FALSE(connected);
  EXPECT_THAT(connected.error().message, HasSubstr("10.0.0.1:9043"));
}

}  // namespace
}  // namespace tabletdb::bench
