// The dry run of a scale-out.
#include "admin/command.h"
#include "admin/json_conversion.h"
#include "admin/shard_service.h"
#include "admin/stream_rate.h"
#include "balancer/balancer_service.h"
#include "topology/rack_warning.h"

namespace tabletdb::admin {

namespace {

using topology::NodeRecord;

constexpr std::uint64_t max_new_node_count = 1000;
constexpr Duration status_timeout = 3s;

struct NodePlan {
  std::string name;
  std::string rack;
  std::uint64_t capacity_bytes = 0;
  std::uint64_t used_bytes = 0;
  std::uint64_t sent_bytes = 0;
  std::uint64_t received_bytes = 0;
  std::uint64_t resulting_bytes = 0;
  std::uint64_t backup_bytes = 0;  // Held only by backups. Part of used_bytes and resulting_bytes.
  bool is_up = true;
};

struct ScaleOutPlan {
  std::uint64_t move_count = 0;
  std::uint64_t moved_bytes = 0;
  std::uint64_t node_bytes_per_second = 0;
  std::chrono::duration<double> duration{};
  std::vector<NodePlan> nodes;
  std::string warning;
};

// A rate of 0 is unlimited.
std::chrono::duration<double> compute_duration(std::uint64_t byte_count, std::uint64_t bytes_per_second) {
  return bytes_per_second == 0 ? 0.0s : 1.0s * byte_count / bytes_per_second;
}

// New nodes get only a third of their bytes until the node set is stable.
std::chrono::duration<double> add_registration_wait(std::chrono::duration<double> duration) {
  return duration == 0s ? duration
                        : std::max<std::chrono::duration<double>>(
                              duration, balancer::node_set_stability_timeout + (duration * 2 / 3));
}

// The space that belongs to no replica.
struct SpaceOverhead {
  std::uint64_t max_log_bytes = 0;
  std::map<NodeId, std::uint64_t> backup_bytes;
};

Task<SpaceOverhead> collect_space_overhead(const Command& command) {
  SpaceOverhead overhead;
  for (const auto& [node, shards] : co_await call_all_nodes(command, ShardStatusRequest{}, status_timeout)) {
    for (const ShardStatus& shard : shards.value_or(std::vector<ShardStatus>())) {
      overhead.max_log_bytes = std::max(overhead.max_log_bytes, shard.storage.log_bytes * node.shard_count);
      overhead.backup_bytes[node.id] += shard.space.pinned_bytes;
    }
  }
  co_return overhead;
}

topology::Topology remove_down_nodes(topology::Topology topology, const balancer::ClusterLoads& loads) {
  for (NodeRecord node : list_nodes(topology)) {
    if (!loads.contains(node.id)) {
      node.state = topology::NodeState::removed;
      ++node.version;
      topology.apply({.nodes = {node}});
    }
  }
  return topology;
}

// By default each is like the largest node, and joins the rack with the least capacity.
Result<std::vector<NodeRecord>> create_new_nodes(const Command& command, const topology::Topology& topology) {
  ASSIGN_OR_RETURN(const auto node_count, command.get_number("nodes"));
  ASSIGN_OR_RETURN(const auto capacity_bytes, command.get_number("disk_capacity"));
  ASSIGN_OR_RETURN(const std::string rack, command.get_string("rack"));
  if (node_count > max_new_node_count || capacity_bytes == 0) {
    return make_error(ErrorCode::invalid_argument, "nodes must be at most {}, and disk_capacity above 0",
                      max_new_node_count);
  }
  NodeRecord node{.version = 1, .shard_count = 1};
  std::map<std::string, std::uint64_t> rack_bytes;
  for (const NodeRecord& other : topology.get_nodes() | std::views::values) {
    if (!other.is_removed()) {
      rack_bytes[other.rack] += other.capacity_bytes;
      node.capacity_bytes = capacity_bytes.value_or(std::max(node.capacity_bytes, other.capacity_bytes));
      node.shard_count = std::max(node.shard_count, other.shard_count);
    }
  }
  if (!rack.empty() || rack_bytes.empty()) {
    rack_bytes = {{rack, 0}};
  }
  std::vector<NodeRecord> nodes;
  while (nodes.size() < node_count.value_or(1)) {
    const auto smallest =
        std::ranges::min_element(rack_bytes, {}, [](const auto& entry) { return entry.second; });
    smallest->second += node.capacity_bytes;
    node.rack = smallest->first;
    node.id = NodeId::generate(command.context.runtime.random);
    node.name = fmt::format("(new {})", nodes.size() + 1);
    nodes.push_back(node);
  }
  return nodes;
}

}  // namespace

CommandResult plan_scale_out(const Command& command) {
  CO_ASSIGN_OR_RETURN(const auto bandwidth, command.get_number("bandwidth"));
  if (bandwidth == 0) {
    co_return make_error(ErrorCode::invalid_argument, "bandwidth must be above 0");
  }
  const balancer::ClusterLoads loads = co_await collect_loads(command);
  const auto topology = command.get_topology();
  CO_ASSIGN_OR_RETURN(const std::vector<NodeRecord> new_nodes, create_new_nodes(command, *topology));
  CO_ASSIGN_OR_RETURN(balancer::MovePreview preview, co_await command.run_on_control_thread([&] {
    return balancer::preview_moves(*topology, loads, new_nodes, command.stop);
  }));

  ScaleOutPlan plan{preview.move_count, preview.moved_bytes};
  // Without new nodes the moves are running already, and a trial would only slow them down.
  if (!bandwidth && !new_nodes.empty()) {
    const topology::Topology running_nodes = remove_down_nodes(*topology, loads);
    CO_ASSIGN_OR_RETURN(const auto cluster_rate,
                        co_await measure_stream_rate(command, running_nodes, preview));
    plan.duration = add_registration_wait(compute_duration(plan.moved_bytes, cluster_rate));
  }
  SpaceOverhead overhead = co_await collect_space_overhead(command);
  std::uint64_t max_node_bytes = 0;
  std::vector<NodeRecord> nodes = list_nodes(*topology);
  nodes.append_range(new_nodes);
  for (const NodeRecord& node : nodes) {
    const auto [sent_bytes, received_bytes] = preview.nodes[node.id];
    const auto shards = loads.find(node.id);
    const std::uint64_t used_bytes =
        shards == loads.end()
            ? 0
            : shards->second.front().report->load.node_used_bytes + overhead.backup_bytes[node.id];
    plan.nodes.push_back({node.name, node.rack, node.capacity_bytes, used_bytes, sent_bytes, received_bytes,
                          std::max(used_bytes + received_bytes, sent_bytes) - sent_bytes,
                          overhead.backup_bytes[node.id],
                          shards != loads.end() || topology->find_node(node.id) == nullptr});
    max_node_bytes = std::max({max_node_bytes, sent_bytes, received_bytes});
    plan.duration = std::max(
        {plan.duration, compute_duration(max_node_bytes, bandwidth.value_or(0)),
         compute_duration(sent_bytes, topology->get_cluster().background_work.stream_bytes_per_second)});
  }
  if (!new_nodes.empty()) {
    plan.warning = topology::describe_new_rack(*topology, new_nodes.front().rack);
    // A new node starts with a log like that of the present ones, of at most 2% of its capacity.
    for (NodePlan& node : std::span(plan.nodes).last(new_nodes.size())) {
      node.resulting_bytes += std::min(overhead.max_log_bytes, node.capacity_bytes / 50);
    }
  }
  if (plan.duration > 0s) {
    plan.node_bytes_per_second = std::llround(static_cast<double>(max_node_bytes) / plan.duration.count());
  }
  co_return to_json_object(plan);
}

}  // namespace tabletdb::admin
