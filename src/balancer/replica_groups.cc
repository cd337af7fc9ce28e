#include "balancer/replica_groups.h"

#include <ranges>

namespace tabletdb::balancer {

ReplicaGroup get_scheduled_group(const TabletModel& tablet) {
  ReplicaGroup group;
  for (const ReplicaModel& replica : tablet.get_replicas()) {
    const ShardKey shard = replica.get_scheduled_shard();
    group.insert(std::ranges::lower_bound(group, shard), shard);
  }
  return group;
}

Task<std::vector<std::vector<std::uint32_t>>> divide_by_group(const ClusterModel& model,
                                                              std::vector<std::uint32_t> tablets) {
  std::vector<std::vector<std::uint32_t>> groups;
  boost::unordered_flat_map<std::array<std::uint32_t, topology::max_replication_factor>, std::uint32_t>
      indexes;
  for (const auto [position, tablet] : std::views::enumerate(tablets)) {
    decltype(indexes)::key_type key{};
    std::ranges::transform(get_scheduled_group(model.tablets[tablet]), key.begin(),
                           [&](ShardKey shard) { return model.get_shard_index(shard) + 1; });
    const auto [entry, is_new] = indexes.try_emplace(key, groups.size());
    (is_new ? groups.emplace_back() : groups[entry->second]).push_back(tablet);
    if (is_yield_due(position)) {
      co_await maybe_yield();
    }
  }
  Random random;
  std::ranges::shuffle(groups, random);
  for (std::vector<std::uint32_t>& group : groups) {
    std::ranges::shuffle(group, random);
  }
  co_return groups;
}

std::vector<ShardKey> list_peers(const ClusterModel& model, ShardKey shard) {
  std::vector<ShardKey> peers;
  for (const ReplicaReference reference : model.get_shard(shard).replicas) {
    for (const ReplicaModel& replica : model.tablets[reference.tablet].get_replicas()) {
      const ShardKey peer = replica.get_shard();
      const auto position = std::ranges::lower_bound(peers, peer);
      if (peer != shard && (position == peers.end() || *position != peer)) {
        peers.insert(position, peer);
      }
    }
  }
  return peers;
}

Task<PeerCounts> count_peers(const ClusterModel& model) {
  std::vector<boost::unordered_flat_map<std::uint32_t, double>> peers(model.shard_keys.size());
  for (const auto& [index, tablet] : std::views::enumerate(model.tablets)) {
    const ReplicaGroup group = get_scheduled_group(tablet);
    for (const auto [shard, peer] : std::views::cartesian_product(group, group)) {
      if (shard != peer) {
        ++peers[model.get_shard_index(shard)][model.get_shard_index(peer)];
      }
    }
    if (is_yield_due(index)) {
      co_await maybe_yield();
    }
  }
  PeerCounts counts;
  std::size_t shard_count = 0;
  for (const auto& shard_peers : peers) {
    double sum = 0;
    double square_sum = 0;
    for (const double tablet_count : shard_peers | std::views::values) {
      sum += tablet_count;
      square_sum += tablet_count * tablet_count;
    }
    const double peer_count = sum * sum / std::max(square_sum, 1.0);
    shard_count += shard_peers.empty() ? 0 : 1;
    counts.mean += peer_count;
    counts.maximum = std::max(counts.maximum, peer_count);
  }
  counts.mean /= static_cast<double>(std::max(shard_count, 1UZ));
  co_return counts;
}

}  // namespace tabletdb::balancer
