// Finds a node for a replica that has to go somewhere: the emptiest one in a rack that has the fewest of the
// tablet's other replicas. Single shard.
#pragma once

#include <functional>
#include <set>

#include "balancer/cluster_model.h"

namespace tabletdb::balancer {

enum class TransferKind : std::uint8_t { move, rebuild };

// The least loaded shard of `node` that can start one more transfer.
[[nodiscard]] std::optional<ShardIndex> find_open_shard(const NodeModel& node, TransferKind kind);

class DestinationSelector {
 public:
  using OtherReplicas = std::span<const topology::FailureDomain>;

  DestinationSelector(ClusterModel& model, TransferKind kind);

  // The least number of `others` that a new replica would have in its rack. Returns nothing if every
  // available node has one of them.
  [[nodiscard]] std::optional<std::size_t> count_min_rack_peers(OtherReplicas others) const;
  // Returns a reachable node with an open shard and space for `byte_count`, in a rack that has `peer_count`
  // of `others`, or null.
  [[nodiscard]] NodeModel* select_node(OtherReplicas others, std::size_t peer_count, double byte_count,
                                       const std::function<bool(const NodeModel&)>& is_acceptable = {}) const;
  // Returns the replica's scheduled destination if that is reachable, has the space, and is in a rack with
  // the fewest other replicas. It can be busy.
  [[nodiscard]] NodeModel* find_scheduled_node(const TabletModel& tablet, std::size_t slot) const;
  // Must follow every transfer to `node`.
  void update_node(const NodeModel& node);

 private:
  struct Rack {
    std::size_t available_count = 0;
    std::set<std::pair<double, std::uint32_t>> open_nodes;  // Level and index.
  };

  ClusterModel& model_;
  TransferKind kind_;
  std::vector<Rack> racks_;
  std::vector<double> levels_;  // By node, as in Rack::open_nodes.
};

}  // namespace tabletdb::balancer
