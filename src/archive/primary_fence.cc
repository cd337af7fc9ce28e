#include "archive/primary_fence.h"

#include "archive/coverage.h"
#include "runtime/cluster_clock_wait.h"
#include "runtime/task_group.h"

namespace tabletdb::archive {

namespace {

constexpr Duration fence_poll_interval = 2s;
constexpr Duration local_fence_poll_interval = 10s;
constexpr Duration fence_call_timeout = 2s;
constexpr std::size_t fence_call_concurrency = 64;

Task<Result<>> fence_node(const ArchiveContext& context, topology::NodeRecord node, ApplyFenceRequest request,
                          std::stop_token stop) {
  const rpc::CallOptions options{.timeout = fence_call_timeout, .stop = std::move(stop)};
  for (ShardIndex shard = 0; shard < node.shard_count; ++shard) {
    CO_RETURN_IF_ERROR(co_await context.rpc.call(node.get_address(shard), request, options));
  }
  co_return {};
}

// Returns the nodes of which a shard has not confirmed the cluster record of `topology`.
Task<std::set<NodeId>> send_fence(const ArchiveContext& context,
                                  std::shared_ptr<const topology::Topology> topology, std::stop_token stop) {
  const ApplyFenceRequest request{context.settings.id, topology->get_cluster()};
  std::set<NodeId> unfenced_nodes;
  const auto send_to_node = [&](const topology::NodeRecord& node) -> Task<Result<>> {
    if (!node.is_removed()) {
      if (const Result<> result = co_await fence_node(context, node, request, stop); !result) {
        unfenced_nodes.insert(node.id);
      }
    }
    co_return {};
  };
  std::ignore = co_await for_each_concurrently(topology->get_nodes() | std::views::values,
                                               fence_call_concurrency, send_to_node);
  co_return unfenced_nodes;
}

Task<Result<>> fence_cluster(const ArchiveContext& context, std::stop_token stop) {
  const auto set_fence = [&](topology::ClusterRecord& cluster) -> Result<> {
    if (cluster.continuous_backup != encode_stored(context.settings)) {
      return make_error(ErrorCode::aborted, "the continuous backup has been disabled");
    }
    cluster.is_fenced = true;
    return {};
  };
  if (!context.get_topology()->get_cluster().is_fenced) {
    CO_RETURN_IF_ERROR(co_await context.catalog.update_cluster(set_fence, stop));
    context.runtime.logger.warn("continuous backup: a standby is promoted, so this cluster refuses writes");
  }
  // A node that gets a replica later has read the cluster record too.
  CO_RETURN_IF_ERROR(co_await context.catalog.refresh_schema(stop));
  const auto topology = context.get_topology();
  const backup::QuorumPlacement placement = co_await compute_placement(topology);
  std::set<NodeId> unfenced_nodes = co_await send_fence(context, topology, stop);
  std::erase_if(unfenced_nodes, [&](NodeId node) { return !placement.replica_nodes.contains(node); });
  if (can_be_quorum(unfenced_nodes, placement, *topology)) {
    co_return make_error(ErrorCode::unavailable, "{} nodes have not confirmed it, and can be a quorum",
                         unfenced_nodes.size());
  }
  CO_RETURN_IF_ERROR(co_await wait_for_synchronization(context.runtime));
  // An unfenced node can still complete the quorum of a write that the others have applied.
  const backup::StreamFence fence{context.runtime.cluster_clock.get_upper_bound() +
                                  (unfenced_nodes.empty() ? tabletdb::max_clock_uncertainty
                                                          : WallTime::duration(backup::max_arrival_spread))};
  const auto write_fence = [&](backup::ObjectStore& store, std::stop_token store_stop) {
    return write_archive_object(store, get_fence_key(context.settings.id), fence, store_stop);
  };
  co_return co_await context.use_store(write_fence, stop);
}

}  // namespace

Task<> enforce_fence(const ArchiveContext& context, const topology::LeaderElection& election,
                     std::stop_token stop) {
  const auto announce_support = [&](backup::ObjectStore& store, std::stop_token store_stop) {
    return write_compressed_object(store, get_fence_support_key(context.settings.id), {}, store_stop);
  };
  bool has_announced_support = false;
  bool has_stored_fence = false;
  while (co_await sleep_for(fence_poll_interval, stop)) {
    if (!election.is_leader() || !context.runtime.version_gate.is_active(5) || has_stored_fence) {
      continue;
    }
    // The watermark reports the failures of the store.
    if (!has_announced_support) {
      has_announced_support = (co_await context.use_store(announce_support, stop)).has_value();
    }
    if (const Result<bool> is_requested = co_await has_fence_request(context, stop);
        is_requested.value_or(false)) {
      const Result<> result = co_await fence_cluster(context, stop);
      has_stored_fence = result.has_value();
      if (!result && !stop.stop_requested()) {
        context.runtime.logger.warn("continuous backup: cannot complete the fence: {}", result.error());
      }
    }
  }
}

Task<> enforce_local_fence(const ArchiveContext& context, std::stop_token stop) {
  while (co_await sleep_for(local_fence_poll_interval, stop)) {
    const auto topology = context.get_topology();
    const topology::NodeRecord* node = topology->find_node(context.rpc.get_local_address().node);
    if (node == nullptr || topology->get_cluster().is_fenced || !context.runtime.version_gate.is_active(5)) {
      continue;
    }
    if (const Result<bool> is_requested = co_await has_fence_request(context, stop);
        is_requested.value_or(false)) {
      std::ignore = co_await fence_node(context, *node, {.stream = context.settings.id}, stop);
    }
  }
}

Task<Result<bool>> has_fence_request(const ArchiveContext& context, std::stop_token stop) {
  const auto find_request = [&](backup::ObjectStore& store, std::stop_token store_stop) {
    return has_object(store, get_fence_request_key(context.settings.id), std::move(store_stop));
  };
  co_return co_await context.use_store(find_request, std::move(stop));
}

}  // namespace tabletdb::archive
