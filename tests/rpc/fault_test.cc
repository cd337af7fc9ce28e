// Timing, limits and faults, on the simulator.
#include <deque>

#include "rpc/frame.h"
#include "runtime/task_group.h"
#include "simulation/simulation.h"
#include "tests/rpc/test_node.h"
#include "tests/runtime/result_matchers.h"

namespace tabletdb::rpc {
namespace {

using test::FailsWith;

struct SimulatedNode : TestNode {
  SimulatedNode(simulation::SimulatedProcess& node_process, const NodeIdentity& node_identity)
      : TestNode(node_process.get_runtimes(), node_identity), process(node_process) {}

  simulation::SimulatedProcess& process;
};

class Cluster {
 public:
  explicit Cluster(std::uint64_t seed = 1) : simulation(seed) {}
  ~Cluster() {
    for (SimulatedNode& node : nodes_) {
      node.process.set_paused(false);
      run(node, node.rpc.close());
    }
  }

  SimulatedNode& start_node(std::uint64_t number) {
    const std::string host = fmt::format("10.0.0.{}", number);
    SimulatedNode& node = nodes_.emplace_back(simulation.start_process(host, 2),
                                              NodeIdentity{{1, 1}, {0, number}, {host, 7000}});
    EXPECT_TRUE(run(node, node.rpc.start()));
    return node;
  }
  template <typename T>
  T run(SimulatedNode& node, Task<T> task) {
    return simulation.run(node.runtimes[0]->executor, [&] { return std::move(task); });
  }
  TimePoint get_time() { return simulation.get_executor().get_time(); }

  simulation::Simulation simulation;

 private:
  std::deque<SimulatedNode> nodes_;
};

class FaultTest : public testing::Test, protected Cluster {
 protected:
  // Stores the time that the call took in call_duration.
  Result<EchoResponse> call_server(const EchoRequest& request = {}, const CallOptions& options = {}) {
    const TimePoint start_time = get_time();
    auto result = run(client, service.call(server.get_address(), request, options));
    call_duration = get_time() - start_time;
    return result;
  }
  // Counts the result in outcome_counts; a success has no code.
  template <typename Request>
  void start_call(const Request& request, const CallOptions& options = {}) {
    spawn_detached({&client.runtimes[0]->executor},
                   count_outcome(service.call(server.get_address(), request, options), outcome_counts));
  }
  bool wait_until_responsive(bool is_expected, Duration timeout) {
    const TimePoint deadline = get_time() + timeout;
    while (service.is_responsive(server.identity.node) != is_expected && get_time() < deadline) {
      simulation.run_for(1ms);
    }
    return service.is_responsive(server.identity.node) == is_expected;
  }
  void block_links() {
    simulation.set_link_blocked("10.0.0.1", "10.0.0.2", true);
    simulation.set_link_blocked("10.0.0.2", "10.0.0.1", true);
  }
  void TearDown() override {
    run(client, client.rpc.close());
    simulation.run_for(0s);
  }

  using OutcomeCounts = std::map<std::optional<ErrorCode>, std::size_t>;
  template <typename Response>
  static Task<> count_outcome(Task<Result<Response>> call, OutcomeCounts& counts) {
    const auto result = co_await call;
    ++counts[result ? std::nullopt : std::optional(result.error().code)];
  }

  SimulatedNode& client = start_node(1);
  SimulatedNode& server = start_node(2);
  RpcService& service = client.rpc.get_service(0);
  Duration call_duration{};
  OutcomeCounts outcome_counts;
};

TEST_F(FaultTest, PeerThatKeepsAnsweringLateStaysResponsive) {
  ASSERT_TRUE(call_server());
  for (int cycle = 0; cycle < 30; ++cycle) {
    server.process.set_paused(true);
    simulation.run_for(900ms);
    EXPECT_EQ(service.is_responsive(server.identity.node), cycle > 0) << cycle;
    server.process.set_paused(false);
    simulation.run_for(50ms);
  }
  block_links();
  EXPECT_TRUE(wait_until_responsive(false, 5s));
}

TEST_F(FaultTest, PeerIsResponsiveDuringASlowFirstConnection) {
  block_links();
  start_call(EchoRequest{});
  simulation.run_for(1200ms);
  EXPECT_TRUE(service.is_responsive(server.identity.node));
  EXPECT_TRUE(wait_until_responsive(false, 500ms));
}

TEST_F(FaultTest, CrashedNodeFailsFastAndIsCallableAtOnceAfterRestart) {
  start_call(BlockRequest{});
  ASSERT_TRUE(simulation.run_until([&] { return server.shards[0].blocked_count == 1; }));
  server.process.crash();
  EXPECT_TRUE(wait_until_responsive(false, 3ms));
  EXPECT_EQ(outcome_counts, (OutcomeCounts{{ErrorCode::connection_lost, 1}}));

  simulation.run_for(30s);
  EXPECT_THAT(call_server(), FailsWith(ErrorCode::unavailable, "Connection refused"));
  EXPECT_LT(call_duration, 20ms);
  start_node(2);
  EXPECT_TRUE(call_server());
  EXPECT_LT(call_duration, 20ms);
}

TEST_F(FaultTest, RestartIsNoticedWithoutCalls) {
  EXPECT_TRUE(call_server());
  server.process.crash();
  simulation.run_for(1min);
  EXPECT_FALSE(service.is_responsive(server.identity.node));
  start_node(2);
  EXPECT_TRUE(wait_until_responsive(true, 210ms));
}

TEST_F(FaultTest, PauseAndResumptionAreNoticedWithoutCalls) {
  EXPECT_TRUE(call_server());
  for (const Duration pause : {0s, 3s, 25s}) {
    EXPECT_FALSE(wait_until_responsive(false, 1s));
    server.process.set_paused(true);
    EXPECT_TRUE(wait_until_responsive(false, 460ms));
    EXPECT_FALSE(wait_until_responsive(true, pause));
    server.process.set_paused(false);
    EXPECT_TRUE(wait_until_responsive(true, 20ms));
  }
}

TEST_F(FaultTest, IdleConnectionsToANodeShareOneHeartbeatAndAllNoticeAPause) {
  const auto count_responsive_shards = [&] {
    return std::ranges::count_if(std::array{0, 1}, [&](ShardIndex shard) {
      return client.rpc.get_service(shard).is_responsive(server.identity.node);
    });
  };
  const auto measure_sent_bytes = [&] {
    simulation.run_for(1s);
    const std::uint64_t initial_bytes = simulation.get_sent_bytes("10.0.0.1", "10.0.0.2");
    simulation.run_for(20s);
    return simulation.get_sent_bytes("10.0.0.1", "10.0.0.2") - initial_bytes;
  };
  ASSERT_TRUE(call_server());
  const std::uint64_t single_connection_bytes = measure_sent_bytes();
  for (const ShardIndex shard : {0, 1}) {
    for (const Channel channel : {Channel::foreground, Channel::bulk}) {
      ASSERT_TRUE(simulation.run(client.runtimes[shard]->executor, [&] {
        return client.rpc.get_service(shard).call(server.get_address(), EchoRequest{}, {.channel = channel});
      }));
    }
  }
  for (int round = 0; round < 3; ++round) {
    EXPECT_LT(measure_sent_bytes(), single_connection_bytes * 5 / 4);
    EXPECT_EQ(count_responsive_shards(), 2);
    server.process.set_paused(true);
    simulation.run_for(470ms);
    EXPECT_EQ(count_responsive_shards(), 0);
    simulation.run_for(1s);
    server.process.set_paused(false);
  }
}

TEST_F(FaultTest, IdleConnectionsShareTheirHeartbeatOnASlowNetworkToo) {
  constexpr std::size_t connection_count = 4;
  const auto measure_ping_count = [&] {
    simulation.run_for(5s);
    const std::uint64_t initial_bytes = simulation.get_sent_bytes("10.0.0.1", "10.0.0.2");
    simulation.run_for(20s);
    return (simulation.get_sent_bytes("10.0.0.1", "10.0.0.2") - initial_bytes) / frame_header_bytes;
  };
  for (std::size_t index = 0; index < connection_count; ++index) {
    const ShardIndex shard = index / 2;
    const Channel channel = index % 2 == 0 ? Channel::foreground : Channel::bulk;
    ASSERT_TRUE(simulation.run(client.runtimes[shard]->executor, [&] {
      return client.rpc.get_service(shard).call(server.get_address(), EchoRequest{}, {.channel = channel});
    }));
  }
  const std::uint64_t fast_ping_count = measure_ping_count();
  simulation.set_propagation_delay("10.0.0.1", "10.0.0.2", 100ms);
  EXPECT_LT(measure_ping_count(), fast_ping_count * 5 / 4);
  EXPECT_TRUE(service.is_responsive(server.identity.node));

  // The allowances of all connections return to the short round trip.
  simulation.set_propagation_delay("10.0.0.1", "10.0.0.2", {});
  simulation.run_for(5s);
  server.process.set_paused(true);
  simulation.run_for(470ms);
  for (const ShardIndex shard : {0, 1}) {
    EXPECT_FALSE(client.rpc.get_service(shard).is_responsive(server.identity.node));
  }
  server.process.set_paused(false);
}

TEST_F(FaultTest, HandlerHasThePriorityOfItsCaller) {
  for (const ShardAddress& target : {server.get_address(), client.get_address(1)}) {
    for (const Priority priority : {Priority::low, Priority::normal}) {
      const auto call_target = [&]() -> Task<Result<EchoResponse>> {
        co_await set_priority(priority);
        co_return co_await service.call(target, EchoRequest{});
      };
      EXPECT_EQ(run(client, call_target()).value().priority, priority);
    }
  }
}

TEST_F(FaultTest, SlowPeerFailsNoCallBeforeItsTimeout) {
  EXPECT_TRUE(call_server());
  server.process.set_paused(true);
  for (int second = 0; second < 40; ++second) {
    start_call(EchoRequest{.unique_id = second}, {.timeout = 1min});
    simulation.run_for(1s);
  }
  EXPECT_THAT(call_server({}, {.timeout = 15s}), FailsWith(ErrorCode::timeout, "15000 ms"));
  EXPECT_EQ(call_duration, 15s);
  server.process.set_paused(false);
  simulation.run_for(100ms);
  EXPECT_EQ(outcome_counts, (OutcomeCounts{{std::nullopt, 40}}));
}

TEST_F(FaultTest, PartitionedNodeFailsFastUntilItIsReachable) {
  EXPECT_TRUE(call_server());
  block_links();
  start_call(EchoRequest{}, {.timeout = 1min});
  simulation.run_for(10s);
  EXPECT_THAT(call_server(), FailsWith(ErrorCode::unavailable, "timed out"));
  EXPECT_EQ(call_duration, 0s);

  simulation.unblock_all_links();
  simulation.run_for(20ms);
  EXPECT_EQ(outcome_counts, (OutcomeCounts{{std::nullopt, 1}}));
  EXPECT_TRUE(call_server());
}

TEST_F(FaultTest, DownNodeIsForgottenAfterIdleTimeout) {
  server.process.crash();
  EXPECT_FALSE(call_server());
  simulation.run_for(11min);
  const std::uint64_t step_count = simulation.get_step_count();
  simulation.run_for(1min);
  EXPECT_EQ(simulation.get_step_count(), step_count);
  start_node(2);
  EXPECT_TRUE(call_server());
}

TEST_F(FaultTest, BlockedVerbIsLimitedByCountAndDoesNotStarveOthers) {
  for (std::size_t index = 0; index < max_running_calls_per_verb + 5; ++index) {
    start_call(BlockRequest{});
  }
  simulation.run_for(1s);
  EXPECT_EQ(outcome_counts, (OutcomeCounts{{ErrorCode::overloaded, 5}}));
  EXPECT_TRUE(call_server());
  EXPECT_TRUE(service.is_responsive(server.identity.node));
}

TEST_F(FaultTest, BlockedVerbIsLimitedByBytes) {
  for (int index = 0; index < 4; ++index) {
    start_call(BlockRequest{Bytes(max_running_bytes_per_verb / 4, 'x')}, {.timeout = 1min});
    simulation.run_for(5s);
  }
  EXPECT_EQ(server.shards[0].blocked_count, 3);
  EXPECT_EQ(outcome_counts, (OutcomeCounts{{ErrorCode::overloaded, 1}}));
}

TEST_F(FaultTest, RequestAboveTheVerbLimitRunsAlone) {
  server.rpc.get_service(0).limit_running_requests(BlockRequest::verb, kibibyte);
  start_call(BlockRequest{Bytes(2 * kibibyte, 'x')});
  start_call(BlockRequest{});
  simulation.run_for(1s);
  EXPECT_EQ(server.shards[0].blocked_count, 1);
  EXPECT_EQ(outcome_counts, (OutcomeCounts{{ErrorCode::overloaded, 1}}));
}

TEST_F(FaultTest, ResponsesToPausedCallerAreLimitedAndDoNotDelayOtherCallers) {
  constexpr std::size_t call_count = 32;
  for (const ShardIndex shard : {0, 1}) {
    server.rpc.get_service(shard).limit_unsent_responses(4 * mebibyte);
  }
  const Bytes payload(mebibyte, 'x');
  for (std::size_t index = 0; index < call_count; ++index) {
    start_call(EchoRequest{payload, 10s}, {.timeout = 1min});
  }
  simulation.run_for(5s);
  client.process.set_paused(true);
  simulation.run_for(15s);
  SimulatedNode& other = start_node(3);
  EXPECT_TRUE(run(other, other.rpc.get_service(0).call(server.get_address(), EchoRequest{payload})));
  client.process.set_paused(false);
  simulation.run_for(5s);
  EXPECT_GE(outcome_counts[std::nullopt], 2);
  EXPECT_LE(outcome_counts[std::nullopt], 8);
  EXPECT_EQ(outcome_counts[std::nullopt] + outcome_counts[ErrorCode::timeout], call_count);
  EXPECT_TRUE(call_server({payload}));
}

TEST_F(FaultTest, FullSendQueueRejectsCallsOfItsChannelOnly) {
  for (std::size_t index = 0; index < max_queued_bytes_per_channel / mebibyte + 3; ++index) {
    start_call(EchoRequest{Bytes(mebibyte, 'x')}, {.channel = Channel::bulk});
  }
  EXPECT_TRUE(call_server());
  EXPECT_EQ(outcome_counts, (OutcomeCounts{{ErrorCode::overloaded, 3}}));
  simulation.run_for(5s);
  EXPECT_EQ(outcome_counts[std::nullopt], max_queued_bytes_per_channel / mebibyte);
}

TEST_F(FaultTest, PendingCallCountIsLimitedAndTimeoutsReleaseIt) {
  server.process.set_paused(true);
  for (std::size_t index = 0; index < max_pending_calls_per_channel + 1; ++index) {
    start_call(EchoRequest{.unique_id = index});
  }
  simulation.run_for(6s);
  EXPECT_EQ(outcome_counts,
            (OutcomeCounts{{ErrorCode::overloaded, 1}, {ErrorCode::timeout, max_pending_calls_per_channel}}));
  server.process.set_paused(false);
  EXPECT_TRUE(call_server());
  EXPECT_THAT(server.shards[0].unique_ids, testing::IsEmpty());
}

TEST_F(FaultTest, ServerClosesConnectionOnInvalidInput) {
  Bytes early_request;
  append_frame(early_request, {.type = FrameType::request, .verb = get_verb_id(BlockRequest::verb)}, "");
  for (const Bytes& input : {Bytes(100, 'x'), early_request, Bytes("short")}) {
    const auto connection =
        run(client, client.runtimes[0]->transport.connect(server.identity.endpoint, no_deadline, {})).value();
    EXPECT_TRUE(run(client, connection->write(input)));
    std::array<char, 1> buffer{};
    EXPECT_THAT(run(client, connection->read_some(buffer)), FailsWith(ErrorCode::connection_lost));
  }
  EXPECT_TRUE(call_server());
}

// Checks that results match their requests, and records the ids of the calls that must not have run.
struct RandomWorkload {
  Task<> run_client(SimulatedNode& node, ShardIndex shard) {
    Runtime& runtime = *node.runtimes[shard];
    while (!is_stopping && !node.process.has_crashed()) {
      const std::uint64_t id = next_id++;
      const EchoRequest request{Bytes(runtime.random() % 50 == 0 ? 300'000 : id % 100, static_cast<char>(id)),
                                runtime.random() % 20 * 1ms, std::nullopt, id};
      const ShardAddress target = nodes[runtime.random() % nodes.size()]->get_address(runtime.random() % 2);
      const auto result = co_await node.rpc.get_service(shard).call(
          target, request, {.timeout = 500ms, .channel = static_cast<Channel>(runtime.random() % 2)});
      if (result) {
        EXPECT_EQ(result->payload, request.payload);
        EXPECT_EQ(result->shard, target.shard);
        ++success_count;
      } else if (!result.error().may_be_applied()) {
        unavailable_ids.insert(id);
      } else {
        EXPECT_THAT(result.error().code, testing::AnyOf(ErrorCode::timeout, ErrorCode::connection_lost));
      }
      co_await sleep_for(20ms);
    }
  }
  SimulatedNode& start_node(std::size_t index) {
    SimulatedNode& node = cluster.start_node(index + 1);
    started_nodes.push_back(&node);
    for (const ShardIndex shard : {0, 0, 1}) {
      spawn_detached({&node.runtimes[shard]->executor}, run_client(node, shard));
    }
    return node;
  }
  void inject_fault() {
    Random& random = cluster.simulation.get_random();
    const std::size_t index = random() % nodes.size();
    const std::string& host = nodes[index]->identity.endpoint.host;
    switch (random() % 5) {
      case 0:
        nodes[index]->process.crash();
        cluster.simulation.run_for(random() % 300 * 1ms);
        nodes[index] = &start_node(index);
        return;
      case 1:
        return nodes[index]->process.set_paused(random() % 2 == 0);
      case 2:
        return cluster.simulation.set_link_blocked(host, nodes[random() % 3]->identity.endpoint.host, true);
      case 3:
        return cluster.simulation.unblock_all_links();
      default:
        return cluster.simulation.reset_connections(host);
    }
  }

  Cluster& cluster;
  std::vector<SimulatedNode*> nodes;
  std::vector<SimulatedNode*> started_nodes;
  std::set<std::uint64_t> unavailable_ids;
  std::uint64_t next_id = 0;
  std::size_t success_count = 0;
  bool is_stopping = false;
};

// Returns the number of simulation steps.
std::uint64_t run_random_faults(std::uint64_t seed) {
  SCOPED_TRACE(seed);
  Cluster cluster(seed);
  RandomWorkload workload{cluster};
  for (std::size_t index = 0; index < 3; ++index) {
    workload.nodes.push_back(&workload.start_node(index));
  }
  for (int round = 0; round < 20; ++round) {
    cluster.simulation.run_for(cluster.simulation.get_random()() % 1000 * 1ms);
    workload.inject_fault();
  }
  workload.is_stopping = true;
  cluster.simulation.unblock_all_links();
  for (SimulatedNode* node : workload.nodes) {
    node->process.set_paused(false);
  }
  cluster.simulation.run_for(1s);

  EXPECT_GT(workload.success_count, 50);
  for (SimulatedNode* source : workload.nodes) {
    for (const SimulatedNode* target : workload.nodes) {
      EXPECT_TRUE(source->rpc.get_service(0).is_responsive(target->identity.node));
      EXPECT_TRUE(
          cluster.run(*source, source->rpc.get_service(0).call(target->get_address(), EchoRequest{})));
    }
  }
  for (const SimulatedNode* node : workload.started_nodes) {
    for (const auto& shard : node->shards) {
      EXPECT_TRUE(std::ranges::none_of(
          shard.unique_ids, [&](std::uint64_t id) { return workload.unavailable_ids.contains(id); }));
    }
  }
  return cluster.simulation.get_step_count();
}

TEST(RandomFaultTest, CallsRunAtMostOnceAndUnavailableMeansNotRun) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    run_random_faults(seed);
  }
}

TEST(RandomFaultTest, SeedReplaysExactly) { EXPECT_EQ(run_random_faults(7), run_random_faults(7)); }

}  // namespace
}  // namespace tabletdb::rpc
