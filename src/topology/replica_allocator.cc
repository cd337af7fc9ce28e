#include "topology/replica_allocator.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <set>

#include <boost/unordered/unordered_flat_map.hpp>

#include "topology/load_distribution.h"
#include "topology/tablet_listing.h"

namespace tabletdb::topology {

namespace {

// A peer that has less than this fraction of a shard's tablets is not considered a member of its groups.
constexpr double min_peer_fraction = 0.05;
// The number of a rack's least loaded nodes that are compared for a new peer.
constexpr std::size_t max_new_peer_candidates = 64;
// A shard whose tablets all use the same racks could send none to a new node in one of them. So a shard
// varies the racks until it has the peers of this many groups.
constexpr std::size_t min_rack_combinations = 3;

class ReplicaAllocator {
 public:
  ReplicaAllocator(const Topology& topology, std::size_t tablet_count, std::size_t replication_factor,
                   Random& random)
      : remaining_tablet_count_(tablet_count), replication_factor_(replication_factor), random_(random) {
    nodes_.reserve(topology.get_nodes().size());
    for (const auto& [record, domain] :
         std::views::zip(topology.get_nodes() | std::views::values, list_failure_domains(topology))) {
      Node& node = nodes_.emplace_back(&record, domain);
      for (ShardIndex index = 0; index < record.shard_count; ++index) {
        node.shards.push_back({&node, index});
      }
    }
  }

  Task<std::vector<std::vector<ReplicaLocation>>> allocate_tablets(const Topology& topology) {
    co_await count_existing_replicas(topology);
    for (Node& node : nodes_) {
      racks_.resize(std::max<std::size_t>(racks_.size(), node.domain.rack + 1));
      if (node.record->is_active()) {
        enqueue_node(node);
      }
    }
    assign_quotas(remaining_tablet_count_);
    std::vector<std::vector<ReplicaLocation>> tablets(remaining_tablet_count_);
    for (std::vector<ReplicaLocation>& replicas : tablets) {
      replicas = allocate_tablet();
      co_await maybe_yield();
    }
    co_return tablets;
  }

 private:
  std::vector<ReplicaLocation> allocate_tablet() {
    group_.clear();
    domains_.clear();
    std::vector<ReplicaLocation> replicas;
    while (replicas.size() < replication_factor_) {
      Shard& shard = select_shard();
      add_to_group(shard);
      replicas.push_back(
          {shard.node->record->id, shard.index, IncarnationId::generate(random_), /*is_initial=*/true});
    }
    --remaining_tablet_count_;
    std::ranges::shuffle(replicas, random_);
    return replicas;
  }

  struct ReplicaCounts {
    std::uint64_t new_count = 0;
    std::uint64_t existing_count = 0;

    friend auto operator<=>(const ReplicaCounts&, const ReplicaCounts&) = default;
  };
  // The least is allocated first.
  struct Priority {
    double new_replicas_per_byte = 0;
    double existing_replicas_per_byte = 0;
    std::uint64_t random_rank = 0;
    std::uint32_t node_index = 0;

    friend auto operator<=>(const Priority&, const Priority&) = default;
  };
  struct Node;
  struct Shard {
    Node* node;
    ShardIndex index = 0;
    ReplicaCounts counts;
    std::vector<Shard*> peers;
  };
  struct Node {
    const NodeRecord* record;
    FailureDomain domain;
    ReplicaCounts counts;
    Priority priority;
    double shard_quota = 0;  // Each shard's share of the new replicas; 0 unless the node is active.
    std::size_t grouped_shard_count = 0;  // Those with a peer.
    std::vector<Shard> shards;
    boost::unordered_flat_map<std::uint32_t, std::uint32_t>
        peer_counts;  // Of all shards, by the peer's node.
  };

  static void add_peer(Shard& shard, Shard& peer) {
    if (!std::ranges::contains(shard.peers, &peer)) {
      shard.node->grouped_shard_count += shard.peers.empty() ? 1 : 0;
      shard.peers.push_back(&peer);
      ++shard.node->peer_counts[peer.node->domain.node];
    }
  }

  Task<> count_existing_replicas(const Topology& topology) {
    boost::unordered_flat_map<NodeId, Node*> nodes_by_id;
    for (Node& node : nodes_) {
      nodes_by_id[node.record->id] = &node;
    }
    boost::unordered_flat_map<std::pair<Shard*, Shard*>, std::uint32_t> shared_counts;
    std::vector<std::pair<Shard*, Shard*>> pairs;  // The keys of shared_counts, in a deterministic order.
    for (const TableId table : topology.get_tables() | std::views::keys) {
      std::vector<TabletPointer> tablets = co_await list_tablets_in_steps(topology, table);
      for (TabletPointer& entry : tablets) {
        const TabletPointer tablet = std::move(entry);
        group_.clear();
        for (const ReplicaLocation& replica : tablet->replicas) {
          if (Node* node = nodes_by_id[replica.node];
              node != nullptr && replica.shard < node->shards.size()) {
            ++node->counts.existing_count;
            ++group_.emplace_back(&node->shards[replica.shard])->counts.existing_count;
          }
        }
        for (const auto [shard, peer] : std::views::cartesian_product(group_, group_)) {
          if (shard != peer && shared_counts[{shard, peer}]++ == 0) {
            pairs.emplace_back(shard, peer);
          }
        }
        co_await maybe_yield();
      }
    }
    for (const auto& [shard, peer] : pairs) {
      if (shared_counts[{shard, peer}] >= min_peer_fraction * shard->counts.existing_count) {
        add_peer(*shard, *peer);
      }
    }
  }

  void assign_quotas(std::size_t tablet_count) {
    const auto count_replicas = [this](std::size_t rack_limit) {
      return std::ranges::fold_left(racks_, 0UZ, [=](std::size_t sum, const std::set<Priority>& rack) {
        return sum + std::min(rack.size(), rack_limit);
      });
    };
    std::size_t rack_limit = 1;
    while (count_replicas(rack_limit) < replication_factor_) {
      ++rack_limit;
    }
    std::vector<RackCapacity> capacities;
    for (const std::set<Priority>& rack : racks_) {
      RackCapacity& capacity = capacities.emplace_back();
      capacity.min_load = static_cast<double>(std::min(rack.size(), rack_limit - 1));
      capacity.max_load = static_cast<double>(std::min(rack.size(), rack_limit));
      for (const Priority& priority : rack) {
        capacity.node_capacities.push_back(
            static_cast<double>(nodes_[priority.node_index].record->capacity_bytes));
      }
    }
    const auto rack_shares = distribute_load(capacities, static_cast<double>(replication_factor_), 1);
    for (const auto& [rack, shares] : std::views::zip(racks_, rack_shares)) {
      for (const auto& [priority, share] : std::views::zip(rack, shares)) {
        constexpr double rounding_margin = 1 - 1e-6;
        Node& node = nodes_[priority.node_index];
        node.shard_quota = share * rounding_margin * tablet_count / node.shards.size();
      }
    }
  }

  void enqueue_node(Node& node) {
    const auto capacity = static_cast<double>(node.record->capacity_bytes);
    node.priority = {node.counts.new_count / capacity, node.counts.existing_count / capacity, random_(),
                     node.domain.node};
    racks_[node.domain.rack].insert(node.priority);
  }

  void add_to_group(Shard& shard) {
    Node& node = *shard.node;
    ++shard.counts.new_count;
    ++node.counts.new_count;
    racks_[node.domain.rack].erase(node.priority);
    enqueue_node(node);
    for (Shard* member : group_) {
      add_peer(*member, shard);
      add_peer(shard, *member);
    }
    group_.push_back(&shard);
    domains_.push_back(node.domain);
  }

  Shard& select_shard() {
    Node& node = select_node();
    if (Shard* peer = select_peer(node)) {
      return *peer;
    }
    return *std::ranges::min_element(
        (group_.empty() ? node : select_new_peer_node(node)).shards, {}, [](const Shard& shard) {
          double peer_load = 0;
          for (const Shard* peer : shard.peers) {
            peer_load += peer->node->priority.new_replicas_per_byte / shard.peers.size();
          }
          return std::tuple(shard.counts.new_count, peer_load, shard.counts.existing_count);
        });
  }

  // The least loaded node that the placement rule allows.
  Node& select_node() {
    std::optional<std::pair<std::size_t, Priority>> best;
    for (const std::set<Priority>& rack : racks_) {
      for (const Priority& priority : rack) {
        if (const auto rack_peer_count = count_rack_peers(domains_, nodes_[priority.node_index].domain)) {
          const std::pair candidate(*rack_peer_count, priority);
          best = std::min(best.value_or(candidate), candidate);
          break;
        }
      }
    }
    return nodes_[best->second.node_index];
  }

  // A node in the rack of `default_node`, preferably one that has a shard without a group.
  Node& select_new_peer_node(const Node& default_node) {
    const auto get_rank = [this](const Priority& priority) {
      const Node& node = nodes_[priority.node_index];
      const bool has_free_shard = node.grouped_shard_count < node.shards.size() &&
                                  node.counts.new_count < node.shard_quota * node.shards.size();
      return std::tuple(!count_rack_peers(domains_, node.domain), !has_free_shard,
                        has_free_shard ? 0 : priority.new_replicas_per_byte, count_peer_pairs(node));
    };
    return nodes_[std::ranges::min(
                      racks_[default_node.domain.rack] | std::views::take(max_new_peer_candidates), {},
                      get_rank)
                      .node_index];
  }

  // Between `node` and the nodes of group_.
  [[nodiscard]] std::size_t count_peer_pairs(const Node& node) const {
    std::size_t pair_count = 0;
    for (const FailureDomain member : domains_) {
      const auto entry = node.peer_counts.find(member.node);
      pair_count += entry != node.peer_counts.end() ? entry->second : 0;
    }
    return pair_count;
  }

  // Returns the shard below its quota that is a peer of the most members of group_, and that can take the
  // replica instead of `default_node`, or null.
  [[nodiscard]] Shard* select_peer(const Node& default_node) const {
    const auto rack_peer_count = count_rack_peers(domains_, default_node.domain);
    // A node takes one replica of a tablet, so it must not fall further behind than there are tablets left.
    const bool is_default_required = default_node.counts.new_count + remaining_tablet_count_ <=
                                     std::floor(default_node.shard_quota) * default_node.shards.size();
    Shard* best_peer = nullptr;
    std::pair<std::size_t, double> best_rank;
    for (const Shard* member : group_) {
      const bool allows_any_rack = member->peers.size() >= min_rack_combinations * (replication_factor_ - 1);
      for (Shard* peer : member->peers) {
        const Node& node = *peer->node;
        if (peer->counts.new_count >= node.shard_quota || (is_default_required && &node != &default_node) ||
            count_rack_peers(domains_, node.domain) != rack_peer_count ||
            (!allows_any_rack && node.domain.rack != default_node.domain.rack)) {
          continue;
        }
        const std::pair<std::size_t, double> rank(
            std::ranges::count_if(
                group_, [=](const Shard* other) { return std::ranges::contains(other->peers, peer); }),
            1 - (peer->counts.new_count / node.shard_quota));
        if (rank > best_rank) {
          best_peer = peer;
          best_rank = rank;
        }
      }
    }
    return best_peer;
  }

  std::size_t remaining_tablet_count_;
  std::size_t replication_factor_;
  Random& random_;
  std::vector<Node> nodes_;
  std::vector<std::set<Priority>> racks_;  // Of the active nodes.
  std::vector<Shard*> group_;              // Of the tablet that is being allocated.
  std::vector<FailureDomain> domains_;     // Of group_.
};

}  // namespace

Task<std::vector<std::vector<ReplicaLocation>>> allocate_replicas(const Topology& topology,
                                                                  std::size_t tablet_count,
                                                                  std::size_t replication_factor,
                                                                  Random& random) {
  ReplicaAllocator allocator(topology, tablet_count, replication_factor, random);
  co_return co_await allocator.allocate_tablets(topology);
}

}  // namespace tabletdb::topology
