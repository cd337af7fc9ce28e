// A node that restarts can have an older disk than before, whether or not anything reveals that. So work that
// takes several calls to a replica is valid only if one process has served all of them. Single shard.
#pragma once

#include <map>

#include "rpc/rpc_service.h"
#include "topology/topology_view.h"

namespace tabletdb::replica {

// Lets other shards observe this one.
void serve_process_id(Runtime& runtime, rpc::RpcService& rpc);

// Detects nothing if format version 4 was not active at its construction.
class RestartDetector {
 public:
  RestartDetector(const Runtime& runtime, rpc::RpcService& rpc, const topology::TopologyView& view)
      : rpc_(rpc), view_(view), is_enabled_(runtime.version_gate.is_active(4)) {}

  // Notes the process that runs as `node`, unless an earlier call has.
  Task<Result<>> observe_node(NodeId node, std::stop_token stop);
  // Fails with `conflict` unless `node` was observed, and that process still responds.
  Task<Result<>> check_node(NodeId node, std::stop_token stop);
  Task<Result<>> check_observed_nodes(std::stop_token stop);

 private:
  Task<Result<std::uint64_t>> fetch_process_id(NodeId node, std::stop_token stop);

  rpc::RpcService& rpc_;
  const topology::TopologyView& view_;
  bool is_enabled_;
  std::map<NodeId, std::uint64_t> process_ids_;
};

}  // namespace tabletdb::replica
