#include "admin/stream_rate.h"

#include "replica/transfer/bandwidth_probe.h"

namespace tabletdb::admin {

namespace {

using balancer::MoveRoute;
using topology::NodeRecord;

constexpr double probe_seconds = std::chrono::duration<double>(replica::bandwidth_probe_duration).count();

// Redirects the first moves to existing nodes. Omits those that a node would send to itself.
std::vector<MoveRoute> select_probes(const topology::Topology& topology, balancer::MovePreview& preview) {
  const auto is_new = [&](NodeId node) { return topology.find_node(node) == nullptr; };
  const auto new_nodes =
      preview.nodes | std::views::keys | std::views::filter(is_new) | std::ranges::to<std::vector>();
  std::vector<NodeRecord> substitutes = list_nodes(topology);
  std::ranges::sort(substitutes, {},
                    [&](const NodeRecord& node) { return preview.nodes[node.id].sent_bytes; });
  const bool is_single_node = substitutes.size() == 1;
  substitutes.resize(std::min(substitutes.size(), new_nodes.size()));

  std::vector<MoveRoute> probes;
  for (MoveRoute route : preview.first_moves) {
    if (NodeId& destination = route.destination.node; is_new(destination)) {
      std::size_t index = std::ranges::find(new_nodes, destination) - new_nodes.begin();
      index += substitutes[index % substitutes.size()].id == route.source.node ? 1 : 0;
      destination = substitutes[index % substitutes.size()].id;
    }
    if (route.destination.node != route.source.node || is_single_node) {
      probes.push_back(route);
    }
  }
  return probes;
}

bool is_at_stream_limit(const topology::Topology& topology, const std::vector<MoveRoute>& probes,
                        std::uint64_t sent_bytes) {
  std::set<NodeId> sources;
  for (const MoveRoute& probe : probes) {
    sources.insert(probe.source.node);
  }
  const std::uint64_t limit = topology.get_cluster().background_work.stream_bytes_per_second * sources.size();
  // The last call of a probe is cancelled, and does not count.
  const std::uint64_t max_bytes = sent_bytes + (probes.size() * mebibyte);
  return limit > 0 && static_cast<double>(max_bytes) > 0.9 * probe_seconds * static_cast<double>(limit);
}

}  // namespace

Task<Result<std::uint64_t>> measure_stream_rate(const Command& command, const topology::Topology& topology,
                                                balancer::MovePreview preview) {
  const std::vector<MoveRoute> probes = select_probes(topology, preview);
  std::uint64_t sent_bytes = 0;
  const auto run_probe = [&](const MoveRoute& probe) -> Task<Result<>> {
    const NodeRecord& source = *topology.find_node(probe.source.node);
    const NodeRecord& destination = *topology.find_node(probe.destination.node);
    const replica::BandwidthProbeRequest request{source.get_address(probe.source.shard)};
    const rpc::CallOptions options{.timeout = replica::transfer_call_timeout, .stop = command.stop};
    const Result<std::uint64_t> byte_count = co_await command.context.rpc.call(
        destination.get_address(probe.destination.shard % destination.shard_count), request, options);
    if (!byte_count) {
      co_return make_error(byte_count.error().code,
                           "node {} cannot measure its stream rate: {}; --bandwidth skips the measurement",
                           source.name, byte_count.error());
    }
    sent_bytes += *byte_count;
    co_return {};
  };
  CO_RETURN_IF_ERROR(co_await for_each_concurrently(probes, probes.size(), run_probe));
  if (sent_bytes == 0 || is_at_stream_limit(topology, probes, sent_bytes)) {
    co_return 0;
  }
  // An omitted move adds a full share if the sources are the bottleneck, and nothing if the destination is.
  const double move_count = static_cast<double>(probes.size() + preview.first_moves.size()) / 2;
  co_return static_cast<std::uint64_t>(static_cast<double>(sent_bytes) / probe_seconds * move_count /
                                       static_cast<double>(probes.size()));
}

}  // namespace tabletdb::admin
