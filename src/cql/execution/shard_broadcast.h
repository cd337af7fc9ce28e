#pragma once

#include <set>

#include "rpc/rpc_service.h"
#include "runtime/task_group.h"
#include "topology/topology.h"

namespace tabletdb::cql {

inline constexpr Duration publish_timeout = 1500ms;
inline constexpr std::size_t publish_concurrency = 1024;

// Calls every shard of the nodes that are not removed, and returns the nodes of which a shard did not answer.
template <typename Request>
Task<std::set<NodeId>> call_all_shards(rpc::RpcService& rpc, const topology::Topology& topology,
                                       const Request& request, rpc::CallOptions options) {
  std::set<NodeId> unresponsive_nodes;
  std::vector<ShardAddress> targets;
  for (const auto& [id, node] : topology.get_nodes()) {
    for (ShardIndex shard = 0; shard < node.shard_count && !node.is_removed(); ++shard) {
      targets.push_back(node.get_address(shard));
    }
  }
  std::ignore = co_await for_each_concurrently(
      targets, publish_concurrency, [&](const ShardAddress& target) -> Task<Result<>> {
        bool has_answered = false;
        if (rpc.is_responsive(target.node)) {
          has_answered = (co_await rpc.call(target, request, options)).has_value();
        }
        if (!has_answered) {
          unresponsive_nodes.insert(target.node);
        }
        co_return {};
      });
  co_return unresponsive_nodes;
}

}  // namespace tabletdb::cql
