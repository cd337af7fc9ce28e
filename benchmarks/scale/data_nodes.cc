#include "benchmarks/scale/data_nodes.h"

#include <ranges>

namespace tabletdb::scale_benchmark {

namespace {

constexpr std::size_t commit_concurrency = 128;
constexpr double stream_limit_fraction = 0.92;
constexpr std::uint64_t capacity_bytes = 7'000'000'000'000;
constexpr double fill_fraction = 0.9;

}  // namespace

topology::NodeRecord create_node_record(std::size_t index, Random& random) {
  return {.id = NodeId::generate(random),
          .name = fmt::format("node{}", index),
          .host = fmt::format("host{}", index),
          .rack = fmt::format("rack{}", index % replication_factor),
          .shard_count = shard_count,
          .capacity_bytes = capacity_bytes};
}

double compute_mean_tablet_bytes(std::size_t node_count, std::size_t table_count) {
  return fill_fraction * capacity_bytes * node_count / (table_count * tablets_per_table * replication_factor);
}

Task<balancer::ClusterLoads> report_loads(const topology::Topology& topology, double mean_tablet_bytes,
                                          TimePoint now) {
  struct NodeLoad {
    std::vector<messages::ShardLoad> shards;
    std::uint64_t used_bytes = 0;
  };
  std::map<NodeId, NodeLoad> nodes;
  for (const auto& [id, node] : topology.get_nodes()) {
    nodes[id].shards.resize(node.shard_count);
  }
  for (const TableId table : topology.get_tables() | std::views::keys) {
    Random random(hash_value(table));
    for (const topology::TabletPointer& tablet : topology.list_tablets(table)) {
      const auto byte_count = static_cast<std::uint64_t>(mean_tablet_bytes) * (1000 + random() % 1000) / 1500;
      for (const topology::ReplicaLocation& replica : tablet->replicas) {
        NodeLoad& node = nodes[replica.node];
        node.shards[replica.shard].replicas.push_back(
            {table, tablet->range, replica.incarnation, byte_count});
        node.used_bytes += byte_count;
      }
      co_await maybe_yield();
    }
  }
  balancer::ClusterLoads loads;
  for (auto& [id, node] : nodes) {
    for (messages::ShardLoad& load : node.shards) {
      load.node_used_bytes = node.used_bytes;
      load.node_stream_limit_bytes = stream_limit_fraction * topology.find_node(id)->capacity_bytes;
      loads[id].emplace_back().add_report(std::make_shared<balancer::ShardReport>(now, std::move(load)));
    }
    co_await maybe_yield();
  }
  co_return loads;
}

MoveCommitter::MoveCommitter(MetadataShard& shard) : shard_(shard), tasks_(shard.runtime.executor) {
  subscription_ = shard.view.subscribe([this](const topology::TopologyUpdate& update) {
    for (const topology::TabletPointer& tablet : update.tablets) {
      if (!tablet->move) {
        continue;
      }
      ++counts_.move_count;
      counts_.repeated_move_count += tablet->replicas[tablet->move->slot].is_initial ? 0 : 1;
      moving_tablets_.push_back(tablet);
      if (tasks_.get_task_count() < commit_concurrency) {
        tasks_.spawn(commit_moves());
      }
    }
  });
}

Task<> MoveCommitter::commit_moves() {
  const std::stop_token stop = tasks_.get_stop_token();
  while (!moving_tablets_.empty() && !stop.stop_requested()) {
    const topology::TabletPointer tablet = std::move(moving_tablets_.front());
    moving_tablets_.pop_front();
    topology::TabletRecord committed = *tablet;
    committed.replicas[tablet->move->slot] = tablet->move->destination;
    committed.move.reset();
    std::vector<topology::TabletChange> changes{{*tablet, {committed}}};
    const Result<> result = co_await shard_.catalog.change_tablets(std::move(changes), stop);
    if (!result && result.error().code != ErrorCode::conflict) {
      moving_tablets_.push_back(tablet);
    }
  }
}

}  // namespace tabletdb::scale_benchmark
