// One call to every shard of this node.
#pragma once

#include "admin/admin_context.h"
#include "runtime/task_group.h"

namespace tabletdb::admin {

template <typename Request>
Task<Result<std::vector<typename Request::Response>>> call_local_shards(AdminContext& context,
                                                                        Request request,
                                                                        std::stop_token stop) {
  const std::shared_ptr<const topology::Topology> topology = context.catalog.get_view().get_snapshot();
  const topology::NodeRecord* node = topology->find_node(context.rpc.get_local_address().node);
  if (node == nullptr) {
    co_return make_error(ErrorCode::unavailable, "the cluster metadata has no record of this node");
  }
  std::vector<typename Request::Response> responses(node->shard_count);
  const rpc::CallOptions options{.stop = std::move(stop)};
  CO_RETURN_IF_ERROR(co_await for_each_concurrently(
      std::views::iota(ShardIndex{0}, node->shard_count), node->shard_count,
      [&](ShardIndex shard) -> Task<Result<>> {
        CO_ASSIGN_OR_RETURN(responses[shard],
                            co_await context.rpc.call(node->get_address(shard), request, options));
        co_return {};
      }));
  co_return responses;
}

}  // namespace tabletdb::admin
