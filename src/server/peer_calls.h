// One call to shard 0 of every other node.
#pragma once

#include <map>

#include "rpc/rpc_service.h"
#include "runtime/task_group.h"
#include "topology/node_list.h"

namespace tabletdb::server {

inline constexpr Duration boot_call_timeout = 1s;
inline constexpr std::size_t peer_call_concurrency = 256;

// The nodes that are not removed, other than `local_node`, in the order of their ids.
[[nodiscard]] inline std::vector<topology::NodeRecord> list_peers(const topology::Topology& topology,
                                                                  NodeId local_node) {
  std::vector<topology::NodeRecord> peers = list_member_nodes(topology);
  std::erase_if(peers, [local_node](const topology::NodeRecord& node) { return node.id == local_node; });
  return peers;
}

// Returns the responses of the peers that answered. Appends the others' errors to `errors` unless it is null.
template <typename Request>
Task<std::vector<typename Request::Response>> call_peers(rpc::RpcService& rpc,
                                                         std::vector<topology::NodeRecord> peers,
                                                         Request request, rpc::CallOptions options,
                                                         std::vector<Error>* errors = nullptr) {
  std::vector<typename Request::Response> responses;
  std::ignore = co_await for_each_concurrently(
      peers, peer_call_concurrency, [&](const topology::NodeRecord& peer) -> Task<Result<>> {
        if (auto response = co_await rpc.call(peer.get_address(0), request, options)) {
          responses.push_back(*std::move(response));
        } else if (errors != nullptr) {
          errors->push_back(add_context(response.error(), "{}", peer.name).error());
        }
        co_return {};
      });
  co_return responses;
}

}  // namespace tabletdb::server
