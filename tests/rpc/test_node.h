// An RpcNode with the handlers that the tests call.
#pragma once

#include <set>

#include <gtest/gtest.h>

#include "rpc/rpc_service.h"
#include "runtime/condition.h"

namespace tabletdb::rpc {

struct EchoResponse {
  Bytes payload;
  ShardIndex shard = 0;
  NodeId caller;
  Duration remaining_time{};
  SchedulingClass scheduling_class{};
  Priority priority{};
};

// Returns `payload` after `delay`, or `error`.
struct EchoRequest {
  static constexpr std::string_view verb = "test.echo";
  using Response = EchoResponse;

  Bytes payload;
  Duration delay{};
  std::optional<Error> error;
  std::optional<std::uint64_t> unique_id;  // The handler checks that it sees each value once.
};

// Blocks until the node closes.
struct BlockRequest {
  static constexpr std::string_view verb = "test.block";
  using Response = Acknowledgement;

  Bytes payload;
};

struct TestNode {
  struct ShardState {
    std::set<std::uint64_t> unique_ids;
    std::size_t blocked_count = 0;
  };

  TestNode(const std::vector<Runtime*>& node_runtimes, const NodeIdentity& node_identity)
      : runtimes(node_runtimes), identity(node_identity), shards(runtimes.size()), rpc(runtimes, identity) {
    for (std::size_t shard = 0; shard < runtimes.size(); ++shard) {
      rpc.get_service(shard).register_handler<EchoRequest>(std::bind_front(&TestNode::echo, this, shard),
                                                           SchedulingClass::backup);
      rpc.get_service(shard).register_handler<BlockRequest>(std::bind_front(&TestNode::block, this, shard));
    }
  }

  [[nodiscard]] ShardAddress get_address(ShardIndex shard = 0) const {
    return {identity.node, identity.endpoint, shard};
  }

  Task<Result<EchoResponse>> echo(ShardIndex shard, EchoRequest request, CallContext context) {
    const TaskContext task_context = co_await get_task_context();
    EXPECT_EQ(task_context.executor, &runtimes[shard]->executor);
    EXPECT_TRUE(!request.unique_id || shards[shard].unique_ids.insert(*request.unique_id).second);
    if (request.delay > 0s) {
      co_await sleep_for(request.delay, context.stop);
    }
    if (request.error) {
      co_return std::unexpected(*request.error);
    }
    co_return EchoResponse{std::move(request.payload),
                           shard,
                           context.caller,
                           context.deadline - task_context.executor->get_time(),
                           task_context.scheduling_class,
                           task_context.priority};
  }

  Task<Result<Acknowledgement>> block(ShardIndex shard, BlockRequest /*request*/, CallContext context) {
    ++shards[shard].blocked_count;
    co_await sleep_until(no_deadline, context.stop);
    co_await sleep_for(10ms);
    --shards[shard].blocked_count;
    co_return Acknowledgement{};
  }

  std::vector<Runtime*> runtimes;
  NodeIdentity identity;
  std::vector<ShardState> shards;
  RpcNode rpc;
};

}  // namespace tabletdb::rpc
