#include "balancer/regroup_scheduler.h"

#include <random>
#include <ranges>
#include <set>

#include "balancer/replica_groups.h"

namespace tabletdb::balancer {

namespace {

// Regrouping starts when the mean shard, or any shard, has the peers of more than this many groups. A
// scale-out stays below both.
constexpr double max_mean_group_count = 4.5;
constexpr double max_group_count = 16;
// The moves must reduce the peer count that exceeds its limit to this fraction.
constexpr double max_remaining_peer_fraction = 2.0 / 3;
// A group with this fraction of a member's load keeps its tablets.
constexpr double large_group_fraction = 0.2;
// A shard whose tablets all use the same racks could send none to a new node in one of them. So with up to
// this many racks every tablet keeps its racks, and a shard has a group for each combination of them.
constexpr std::size_t max_fixed_rack_count = 4;
// Where tablets have a choice of racks, a shard may therefore have this many times the groups.
constexpr double rack_choice_group_factor = 1.5;

// Tablets that can share groups.
struct TabletClass {
  bool is_small = false;
  boost::container::static_vector<std::uint32_t, topology::max_replication_factor>
      racks;  // Sorted, or all 0.

  friend bool operator<(const TabletClass& left, const TabletClass& right) {
    return left.is_small != right.is_small ? right.is_small : left.racks < right.racks;
  }
};

// Packs the tablets of one TabletClass.
class GroupPacker {
 public:
  // `groups` has those of the tablets that were packed before, and receives the new ones.
  GroupPacker(ClusterModel& model, Metric metric, std::vector<std::uint32_t> tablets,
              std::set<ReplicaGroup>& groups)
      : model_(model),
        metric_(metric),
        tablets_(std::move(tablets)),

        groups_(groups),
        nodes_(model.nodes.size()),
        shards_(model.shard_keys.size()),
        is_packed_(model.tablets.size()) {}

  Task<> pack_tablets() {
    co_await compute_quotas();
    std::vector<std::vector<std::uint32_t>> present_groups = co_await divide_by_group(model_, tablets_);
    std::ranges::stable_sort(present_groups, std::greater(), std::ranges::size);
    for (const std::vector<std::uint32_t>& tablets : present_groups) {
      keep_if_large(tablets);
      co_await maybe_yield();
    }
    for (const ReplicaGroup& group : groups_) {
      fill_group(group);
      co_await maybe_yield();
    }
    for (const std::uint32_t tablet : tablets_) {
      pack_remaining_tablet(tablet);
      co_await maybe_yield();
    }
  }

 private:
  struct ShardState {
    double free_load = 0;  // What it has yet to be given.
    std::vector<std::uint32_t> tablets;
  };

  struct NodeState {
    double quota = 0;
    double packed_load = 0;
  };

  [[nodiscard]] ShardState& get_state(ShardKey shard) { return shards_[model_.get_shard_index(shard)]; }

  [[nodiscard]] double get_load(std::uint32_t index) const {
    const TabletModel& tablet = model_.tablets[index];
    return metric_ == &Load::bytes ? tablet.reported_bytes : model_.get_load(tablet, 0).ring_share;
  }
  [[nodiscard]] double get_free_load(const ReplicaGroup& group) {
    return std::ranges::min(
        group | std::views::transform([this](ShardKey shard) { return get_state(shard).free_load; }));
  }
  [[nodiscard]] std::uint32_t get_rack(ShardKey shard) const { return model_.nodes[shard.node].domain.rack; }

  // True if the tablet would keep its racks or, with many racks, be spread over them as well.
  [[nodiscard]] bool can_join(std::uint32_t tablet, const ReplicaGroup& group) const {
    const ReplicaGroup present = get_scheduled_group(model_.tablets[tablet]);
    const auto list_racks = [this](const ReplicaGroup& shards) {
      return shards | std::views::transform([&](ShardKey shard) -> std::size_t {
               return model_.active_rack_count <= max_fixed_rack_count
                          ? get_rack(shard)
                          : std::ranges::count(shards, get_rack(shard),
                                               [this](ShardKey other) { return get_rack(other); });
             });
    };
    return std::ranges::is_permutation(list_racks(present), list_racks(group));
  }

  // Each shard gets its target's part of the rack's load, so that the members of a group fill together.
  Task<> compute_quotas() {
    std::vector<double> rack_loads(model_.rack_count);
    for (const std::uint32_t tablet : tablets_) {
      mean_load_ += get_load(tablet) / tablets_.size();
      for (const ReplicaModel& replica : model_.tablets[tablet].get_replicas()) {
        get_state(replica.get_shard()).tablets.push_back(tablet);
        rack_loads[replica.domain.rack] += get_load(tablet);
      }
      co_await maybe_yield();
    }
    std::vector<double> rack_targets(model_.rack_count);
    for (const NodeModel& node : model_.nodes) {
      rack_targets[node.domain.rack] += node.target.*metric_;
    }
    for (const ShardKey shard : model_.shard_keys) {
      if (const NodeModel& node = model_.nodes[shard.node]; node.target.*metric_ > 0) {
        get_state(shard).free_load = rack_loads[node.domain.rack] * node.target.*metric_ /
                                     rack_targets[node.domain.rack] / node.shards.size();
        nodes_[shard.node].quota += get_state(shard).free_load;
      }
    }
  }

  void keep_if_large(const std::vector<std::uint32_t>& tablets) {
    const ReplicaGroup group = get_scheduled_group(model_.tablets[tablets.front()]);
    const auto is_large_for = [&](ShardKey shard) {
      return tablets.size() >= large_group_fraction * model_.get_shard(shard).replicas.size();
    };
    if (!groups_.contains(group) && std::ranges::none_of(group, is_large_for)) {
      return;
    }
    for (const std::uint32_t tablet : tablets) {
      if (get_free_load(group) >= get_load(tablet) / 2) {
        assign_tablet(tablet, group);
      }
    }
  }

  // Takes the tablets with the most replicas in `group`, and then those whose other shards are full.
  void fill_group(const ReplicaGroup& group) {
    std::set<std::tuple<int, double, std::uint32_t>> candidates;
    for (const ShardKey member : group) {
      for (const std::uint32_t tablet : get_state(member).tablets) {
        if (is_packed_[tablet] || !can_join(tablet, group)) {
          continue;
        }
        int move_count = 0;
        double other_free_load = 0;
        for (const ReplicaModel& replica : model_.tablets[tablet].get_replicas()) {
          if (!std::ranges::contains(group, replica.get_shard())) {
            ++move_count;
            other_free_load += get_state(replica.get_shard()).free_load;
          }
        }
        candidates.emplace(move_count, other_free_load, tablet);
      }
    }

    double free_load = get_free_load(group);
    for (const std::uint32_t tablet : candidates | std::views::elements<2>) {
      if (free_load >= get_load(tablet)) {
        free_load -= get_load(tablet);
        assign_tablet(tablet, group);
      }
    }
  }

  // Takes the group whose members have the most space together, unless a new one has far more.
  void pack_remaining_tablet(std::uint32_t tablet) {
    if (is_packed_[tablet]) {
      return;
    }
    const double load = get_load(tablet);
    const auto rank_group = [&](const ReplicaGroup& group) {
      return std::pair(std::min(get_free_load(group), 0.0),
                       std::ranges::fold_left(group, 0.0, [this](double sum, ShardKey shard) {
                         return sum + get_state(shard).free_load;
                       }));
    };
    const ReplicaGroup* best_group = nullptr;
    std::pair<double, double> best_rank;
    for (const ReplicaGroup& group : groups_) {
      if (const auto rank = rank_group(group);
          (best_group == nullptr || rank > best_rank) && can_join(tablet, group)) {
        best_group = &group;
        best_rank = rank;
      }
    }
    if (best_group == nullptr || get_free_load(*best_group) < load) {
      const ReplicaGroup group = create_group(tablet);
      if (best_group == nullptr || get_free_load(group) > 2 * mean_load_ ||
          rank_group(group) > std::pair(best_rank.first, best_rank.second + (2 * mean_load_))) {
        last_new_group_ = group;
        assign_tablet(tablet, group);
        fill_group(group);
        return;
      }
    }
    assign_tablet(tablet, *best_group);
  }

  std::optional<ShardKey> find_open_member(const NodeModel& node) {
    const auto member = std::ranges::find(last_new_group_, node.domain.node, &ShardKey::node);
    return member != last_new_group_.end() && get_state(*member).free_load > 2 * mean_load_
               ? std::optional(*member)
               : std::nullopt;
  }

  // Continues with the members of the last new group that have space, so that none collects the remainders of
  // many. Otherwise takes the emptiest nodes that the tablet can use, so that the last free shards are not on
  // one node. Random ties give the shards of a node different peer nodes.
  ReplicaGroup create_group(std::uint32_t tablet) {
    FailureDomains others = model_.tablets[tablet].list_other_domains(topology::max_replication_factor);
    ReplicaGroup group;
    while (group.size() < others.size()) {
      const topology::FailureDomain present = others.front();
      others.erase(others.begin());
      std::pair best(std::numeric_limits<double>::lowest(), present.node);
      for (const auto& [node, state] : std::views::zip(model_.nodes, nodes_)) {
        if (state.quota > 0 &&
            (node.domain.rack == present.rack || model_.active_rack_count > max_fixed_rack_count) &&
            topology::check_placement(others, present, node.domain) ==
                topology::PlacementResult::keeps_racks) {
          const double noise = std::uniform_real_distribution(0.0, 0.5 / node.shards.size())(random_);
          best = std::max(best, {find_open_member(node) ? 1 : noise - (state.packed_load / state.quota),
                                 node.domain.node});
        }
      }
      const NodeModel& node = model_.nodes[best.second];
      others.push_back(node.domain);
      const ShardKey shard = find_open_member(node).value_or(std::ranges::max(
          model_.list_shards(node), {}, [this](ShardKey key) { return get_state(key).free_load; }));
      group.insert(std::ranges::lower_bound(group, shard), shard);
    }
    return group;
  }

  // A replica takes a member on its own node if there is one, and otherwise one in its own rack.
  void assign_tablet(std::uint32_t index, const ReplicaGroup& group) {
    is_packed_[index] = true;
    groups_.insert(group);
    const TabletModel& tablet = model_.tablets[index];
    ReplicaGroup members = group;
    std::array<bool, topology::max_replication_factor> is_matched{};
    for (int max_distance = 0; max_distance <= 2; ++max_distance) {
      for (std::uint8_t slot = 0; slot < tablet.replica_count; ++slot) {
        const ShardKey source = tablet.replicas[slot].get_shard();
        const auto member = std::ranges::find_if(members, [&](ShardKey shard) {
          return (shard.node != source.node ? 1 : 0) + (get_rack(shard) != get_rack(source) ? 1 : 0) <=
                 max_distance;
        });
        if (member == members.end() || std::exchange(is_matched[slot], true)) {
          continue;
        }
        get_state(*member).free_load -= get_load(index);
        nodes_[member->node].packed_load += get_load(index);
        if (*member != source) {
          model_.schedule_move({index, slot}, *member);
        }
        members.erase(member);
      }
    }
  }

  ClusterModel& model_;
  Metric metric_;
  std::vector<std::uint32_t> tablets_;

  std::set<ReplicaGroup>& groups_;
  double mean_load_ = 0;  // Of tablets_.
  ReplicaGroup last_new_group_;
  Random random_;
  std::vector<NodeState> nodes_;
  std::vector<ShardState> shards_;
  std::vector<bool> is_packed_;  // By tablet.
};

}  // namespace

Task<bool> schedule_regrouping(ClusterModel& model) {
  std::map<TabletClass, std::vector<std::uint32_t>> tablet_classes;
  std::set<std::size_t> replica_counts;
  for (const auto& [index, tablet] : std::views::enumerate(model.tablets)) {
    if (tablet.is_movable && tablet.is_reported && tablet.replica_count > 1) {
      TabletClass key{model.tables[tablet.table].is_small};
      for (const ReplicaModel& replica : tablet.get_replicas()) {
        const std::uint32_t rack = model.active_rack_count <= max_fixed_rack_count ? replica.domain.rack : 0;
        key.racks.insert(std::ranges::lower_bound(key.racks, rack), rack);
      }
      tablet_classes[key].push_back(index);
      replica_counts.insert(tablet.replica_count);
    }
    if (is_yield_due(index)) {
      co_await maybe_yield();
    }
  }
  // Each replication factor needs its own groups.
  double peers_per_group = 0;
  for (const std::size_t count : replica_counts) {
    peers_per_group += (count - 1) * (count % model.active_rack_count != 0 ? rack_choice_group_factor : 1);
  }
  const PeerCounts present = co_await count_peers(model);
  const bool is_mean_high = present.mean > max_mean_group_count * peers_per_group;
  const bool is_maximum_high = present.maximum > max_group_count * peers_per_group;
  if (!is_mean_high && !is_maximum_high) {
    co_return false;
  }
  std::set<ReplicaGroup> groups;
  for (auto& [tablet_class, tablets] : tablet_classes) {
    GroupPacker packer(model, tablet_class.is_small ? &Load::ring_share : &Load::bytes, std::move(tablets),
                       groups);
    co_await packer.pack_tablets();
  }
  const PeerCounts packed = co_await count_peers(model);
  const bool is_gain_sufficient =
      (is_mean_high && packed.mean <= max_remaining_peer_fraction * present.mean) ||
      (is_maximum_high && packed.mean < present.mean &&
       packed.maximum <= max_remaining_peer_fraction * present.maximum);
  if (!is_gain_sufficient) {
    model.clear_scheduled_moves();
  }
  co_return is_gain_sufficient;
}

}  // namespace tabletdb::balancer
