// The behaviour of calls, on both the real and the simulated runtime.
#include <ranges>

#include "runtime/run_on.h"
#include "runtime/task_group.h"
#include "tests/rpc/test_node.h"
#include "tests/runtime/environment.h"
#include "tests/runtime/result_matchers.h"

namespace tabletdb::rpc {
namespace {

using test::FailsWith;

constexpr ClusterId cluster_id{1, 1};
constexpr Duration long_timeout = 2min;

struct UnregisteredRequest {
  static constexpr std::string_view verb = "test.unregistered";
  using Response = Acknowledgement;
};

class CallTest : public test::EnvironmentTest {
 protected:
  void SetUp() override {
    run([&]() -> Task<> {
      EXPECT_TRUE(co_await client.rpc.start());
      EXPECT_TRUE(co_await start_node(server));
    });
  }
  void TearDown() override {
    run([&]() -> Task<> {
      co_await client.rpc.close();
      co_await close_node(server);
    });
  }

  Endpoint find_free_endpoint() {
    return runtime.transport.listen({std::string(host), 0}).value()->get_local_endpoint();
  }
  static Task<Result<>> start_node(TestNode& node) {
    return run_on(node.runtimes[0]->executor, [&] { return node.rpc.start(); });
  }
  static Task<> close_node(TestNode& node) {
    return run_on(node.runtimes[0]->executor, [&] { return node.rpc.close(); });
  }
  static Task<> wait_until_blocked(TestNode& node, ShardIndex shard) {
    co_await run_on(node.runtimes[shard]->executor, [&]() -> Task<> {
      while (node.shards[shard].blocked_count == 0) {
        co_await sleep_for(1ms);
      }
    });
  }
  // The same shard, another shard of the same node, and both shards of another node.
  [[nodiscard]] std::vector<ShardAddress> list_targets() const {
    return {client.get_address(0), client.get_address(1), server.get_address(0), server.get_address(1)};
  }

  TestNode client{runtimes, {cluster_id, {0, 1}, find_free_endpoint()}};
  TestNode server{add_machine(), {cluster_id, {0, 2}, find_free_endpoint()}};
  RpcService& service = client.rpc.get_service(0);
};

TEST_P(CallTest, CallsToBusyShardsStopTakingAHop) {
  run([&]() -> Task<> {
    std::size_t hop_count = 0;
    std::size_t previous_hop_count = 0;
    int round = 0;
    do {
      for (int index = 0; round > 0 && index < 400; ++index) {
        const ShardAddress target = server.get_address(index % 2);
        EXPECT_EQ((co_await service.call(target, EchoRequest{}, {long_timeout})).value().shard, target.shard);
      }
      previous_hop_count = std::exchange(hop_count, 0);
      for (Runtime* shard : server.runtimes) {
        hop_count += co_await run_on(shard->executor, [&]() -> Task<std::size_t> {
          shard->sync_points.enable();
          co_return shard->sync_points.get_hit_count("rpc.hop");
        });
      }
      ++round;
    } while (round < 2 || (hop_count > previous_hop_count && round < 100));
    EXPECT_GT(hop_count, 0);
    EXPECT_EQ(hop_count, previous_hop_count);
  });
}

TEST_P(CallTest, HandlerRunsOnTargetShardWithContext) {
  run([&]() -> Task<> {
    for (const ShardAddress& target : list_targets()) {
      const EchoResponse response = (co_await service.call(target, EchoRequest{"x"}, {long_timeout})).value();
      EXPECT_EQ(response.payload, "x");
      EXPECT_EQ(response.shard, target.shard);
      EXPECT_EQ(response.caller, client.identity.node);
      EXPECT_EQ(response.scheduling_class, SchedulingClass::backup);
      EXPECT_THAT(response.remaining_time, testing::AllOf(testing::Gt(1min), testing::Le(long_timeout)));
      EXPECT_TRUE(co_await service.call(target, EchoRequest{}, {Duration::max()}));
    }
  });
}

TEST_P(CallTest, ConcurrentCallsOfAllSizesGetTheirOwnResponses) {
  run([&]() -> Task<> {
    const auto targets = list_targets();
    EXPECT_TRUE(
        co_await for_each_concurrently(std::views::iota(0, 4000), 500, [&](int index) -> Task<Result<>> {
          const std::size_t size = runtime.random() % (index % 97 == 0 ? 3 * mebibyte : 2000);
          const EchoRequest request{Bytes(size, static_cast<char>(index)), index % 3 * 1ms, std::nullopt,
                                    index};
          const CallOptions options{long_timeout, static_cast<Channel>(runtime.random() % 2)};
          CO_ASSIGN_OR_RETURN(const auto response,
                              co_await service.call(targets[index % 4], request, options));
          EXPECT_TRUE(response.payload == request.payload) << index;
          co_return {};
        }));
  });
}

// The handler's error can be that of its second request.
TEST_P(CallTest, OnlyACallThatReachedNoHandlerIsNotApplied) {
  run([&]() -> Task<> {
    const EchoRequest request{.error = mark_not_applied({ErrorCode::unavailable, "the cause"})};
    for (const ShardAddress& target : list_targets()) {
      EXPECT_EQ((co_await service.call(target, request)).error().outcome, RequestOutcome::unknown);
      EXPECT_EQ((co_await service.call(target, UnregisteredRequest{})).error().outcome,
                RequestOutcome::not_applied);
    }
  });
}

TEST_P(CallTest, ErrorsReachTheCaller) {
  run([&]() -> Task<> {
    const EchoRequest failing_request{.error = Error{ErrorCode::disk_full, "the cause"}};
    for (ShardAddress target : list_targets()) {
      EXPECT_THAT(co_await service.call(target, failing_request),
                  FailsWith(ErrorCode::disk_full, "the cause"));
      EXPECT_THAT(co_await service.call(target, UnregisteredRequest{}),
                  FailsWith(ErrorCode::unavailable, "no handler"));
      EXPECT_THAT(co_await service.call_raw(target, EchoRequest::verb, "\x03\xff", {}),
                  FailsWith(ErrorCode::corruption));
      target.shard = 7;
      EXPECT_THAT(co_await service.call(target, EchoRequest{}),
                  FailsWith(ErrorCode::unavailable, "shard is 7"));
    }
    EXPECT_THAT(co_await service.call_raw(server.get_address(), EchoRequest::verb,
                                          Bytes(max_message_bytes + 1, 'x'), {}),
                FailsWith(ErrorCode::invalid_argument, "exceeds the limit"));
  });
}

TEST_P(CallTest, TimeoutAndStopEndTheCallButNotTheConnection) {
  run([&]() -> Task<> {
    for (const ShardAddress& target : list_targets()) {
      EXPECT_THAT(co_await service.call(target, BlockRequest{}, {10ms}),
                  FailsWith(ErrorCode::timeout, "test.block"));
      std::stop_source source;
      runtime.executor.add_timer(runtime.executor.get_deadline(5ms), [&] { source.request_stop(); });
      EXPECT_THAT(co_await service.call(target, BlockRequest{}, {.stop = source.get_token()}),
                  FailsWith(ErrorCode::cancelled));
      // The response to the first of these arrives during the second.
      std::ignore = co_await service.call(target, EchoRequest{"late", 10ms}, {1ms});
      EXPECT_EQ((co_await service.call(target, EchoRequest{"current", 20ms})).value().payload, "current");
    }
  });
}

TEST_P(CallTest, WrongNodeOrClusterIsUnavailableWithCause) {
  TestNode foreign_node{runtimes, {{9, 9}, {0, 3}, find_free_endpoint()}};
  run([&]() -> Task<> {
    const ShardAddress wrong_node{{0, 4}, server.identity.endpoint};
    EXPECT_THAT(co_await service.call(wrong_node, EchoRequest{}),
                FailsWith(ErrorCode::unavailable, "is node " + server.identity.node.to_string()));
    EXPECT_FALSE(service.is_responsive(wrong_node.node));
    EXPECT_THAT(co_await foreign_node.rpc.get_service(0).call(server.get_address(), EchoRequest{}),
                FailsWith(ErrorCode::unavailable, "belongs to cluster " + cluster_id.to_string()));
    co_await foreign_node.rpc.close();
  });
}

TEST_P(CallTest, CloseFailsCallsAndWaitsForHandlers) {
  run([&]() -> Task<> {
    TaskGroup calls(runtime.executor);
    for (TestNode* node : {&server, &client}) {
      calls.spawn([&]() -> Task<> {
        EXPECT_THAT(co_await service.call(node->get_address(1), BlockRequest{}),
                    FailsWith(ErrorCode::connection_lost));
      });
      co_await wait_until_blocked(*node, 1);
      co_await close_node(*node);
      EXPECT_EQ(node->shards[1].blocked_count, 0);
      co_await calls.join();
      EXPECT_THAT(co_await service.call(node->get_address(1), EchoRequest{}),
                  FailsWith(ErrorCode::unavailable));
    }
  });
}

TEST_P(CallTest, RestartedNodeIsCallableAtSameOrNewEndpoint) {
  TestNode restarted{server.runtimes, server.identity};
  TestNode moved{server.runtimes, {cluster_id, server.identity.node, find_free_endpoint()}};
  run([&]() -> Task<> {
    TestNode* previous = &server;
    for (TestNode* next : {&restarted, &moved}) {
      EXPECT_TRUE(co_await service.call(previous->get_address(), EchoRequest{}));
      co_await close_node(*previous);
      while (service.is_responsive(server.identity.node)) {
        co_await sleep_for(1ms);
      }
      EXPECT_TRUE(co_await start_node(*next));
      EXPECT_TRUE(co_await service.call(next->get_address(), EchoRequest{}));
      EXPECT_TRUE(service.is_responsive(server.identity.node));
      previous = next;
    }
    co_await close_node(moved);
  });
}

INSTANTIATE_FOR_ALL_ENVIRONMENTS(CallTest);

}  // namespace
}  // namespace tabletdb::rpc
