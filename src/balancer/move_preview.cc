#include "balancer/move_preview.h"

#include <ranges>

namespace tabletdb::balancer {

namespace {

using messages::ShardLoad;
using topology::NodeRecord;
using topology::ReplicaLocation;

class Previewer {
 public:
  Previewer(topology::Topology topology, ClusterLoads loads)
      : topology_(std::move(topology)), loads_(std::move(loads)) {}

  Task<Result<MovePreview>> run(std::stop_token stop) {
    for (Random random;;) {
      CO_RETURN_IF_ERROR(check_stop(stop));
      const Plan plan = co_await compute_plan({topology_, loads_, history_, now_}, random);
      if (plan.moves.empty() || plan.schedule.is_regrouping) {
        co_return std::move(preview_);
      }
      for (const ActiveMove& move : plan.moves) {
        complete_move(move);
        co_await maybe_yield();
      }
      history_.record_moves(plan.moves, topology_, now_);
      history_.record_schedule(plan.schedule);
      now_ += 1ms;
      publish_loads();
    }
  }

 private:
  void complete_move(const ActiveMove& move) {
    auto tablet = std::make_shared<topology::TabletRecord>(move.tablet);
    const ReplicaLocation destination = tablet->move->destination;
    const ReplicaLocation source = tablet->replicas[tablet->move->slot];
    const bool is_aborted =
        !loads_.at(source.node).front().report || !loads_.at(destination.node).front().report;
    tablet->replicas[tablet->move->slot] = is_aborted ? source : destination;
    tablet->move.reset();
    ++tablet->version;
    topology_.apply({.tablets = {tablet}});
    if (is_aborted) {
      return;
    }

    std::erase_if(edit_load(source).replicas, [&](const messages::ReplicaLoad& load) {
      return load.incarnation == source.incarnation && load.range.overlaps(tablet->range);
    });
    edit_load(destination)
        .replicas.push_back({tablet->table, tablet->range, destination.incarnation, move.byte_count});
    if (source.node == destination.node) {
      return;
    }
    for (ShardLoad& load : edit_loads(source.node)) {
      load.node_used_bytes -= std::min(load.node_used_bytes, move.byte_count);
    }
    for (ShardLoad& load : edit_loads(destination.node)) {
      load.node_used_bytes += move.byte_count;
    }
    if (now_ == TimePoint()) {
      preview_.first_moves.push_back({source, destination});
    }
    ++preview_.move_count;
    preview_.moved_bytes += move.byte_count;
    preview_.nodes[source.node].sent_bytes += move.byte_count;
    preview_.nodes[destination.node].received_bytes += move.byte_count;
  }

  std::vector<ShardLoad>& edit_loads(NodeId node) {
    std::vector<ShardLoad>& loads = edited_loads_[node];
    if (loads.empty()) {
      for (const ShardStatus& shard : loads_.at(node)) {
        loads.push_back(shard.report->load);
      }
    }
    return loads;
  }

  // A record can name a shard beyond those of a node that has just restarted with fewer.
  ShardLoad& edit_load(const ReplicaLocation& replica) {
    std::vector<ShardLoad>& loads = edit_loads(replica.node);
    return loads[replica.shard % loads.size()];
  }

  void publish_loads() {
    for (auto& [node, loads] : std::exchange(edited_loads_, {})) {
      for (auto&& [shard, load] : std::views::zip(loads_.at(node), loads)) {
        shard.report = std::make_shared<ShardReport>(now_, std::move(load));
      }
    }
  }

  topology::Topology topology_;
  ClusterLoads loads_;
  std::map<NodeId, std::vector<ShardLoad>> edited_loads_;
  MoveHistory history_;
  TimePoint now_;
  MovePreview preview_;
};

}  // namespace

Task<Result<MovePreview>> preview_moves(topology::Topology topology, ClusterLoads loads,
                                        std::vector<NodeRecord> new_nodes, std::stop_token stop) {
  topology::ClusterRecord cluster = topology.get_cluster();
  cluster.background_work.is_balancer_paused = false;
  ++cluster.version;
  topology.apply({.cluster = std::move(cluster), .nodes = new_nodes});
  for (const auto& [id, node] : topology.get_nodes()) {
    if (loads[id].size() == node.shard_count) {
      continue;
    }
    if (!node.is_removed() && !std::ranges::contains(new_nodes, id, &NodeRecord::id)) {
      loads[id].assign(node.shard_count, {.failure_time = TimePoint() - node_exclusion_timeout});
      continue;
    }
    const ShardLoad empty_load{.node_stream_limit_bytes = node.capacity_bytes,
                               .node_rebuild_limit_bytes = node.capacity_bytes};
    loads[id].assign(node.shard_count, {std::make_shared<ShardReport>(TimePoint(), empty_load)});
  }
  Previewer previewer(std::move(topology), std::move(loads));
  co_return co_await previewer.run(std::move(stop));
}

}  // namespace tabletdb::balancer
