#include "tests/balancer/planned_cluster.h"

#include <random>
#include <ranges>

#include <gtest/gtest.h>

#include "balancer/decommission_check.h"
#include "topology/placement.h"

namespace tabletdb::balancer {

using topology::ReplicaLocation;
using topology::TabletPointer;
using topology::TabletRecord;

namespace {

std::pair<NodeId, ShardIndex> get_shard_key(const ReplicaLocation& replica) {
  return {replica.node, replica.shard};
}

}  // namespace

std::vector<NodeId> PlannedCluster::add_nodes(std::size_t node_count,
                                              const NodeSpecification& specification) {
  topology::TopologyUpdate update;
  for (std::size_t index = 0; index < node_count; ++index) {
    update.nodes.push_back({.version = 1,
                            .id = NodeId::generate(random_),
                            .name = fmt::format("node{}", topology.get_nodes().size() + index),
                            .host = fmt::format("host{}", topology.get_nodes().size() + index),
                            .rack = specification.rack,
                            .shard_count = specification.shard_count,
                            .capacity_bytes = specification.capacity_bytes});
  }
  topology.apply(update);
  return update.nodes | std::views::transform(&topology::NodeRecord::id) | std::ranges::to<std::vector>();
}

TableId PlannedCluster::add_table(std::uint32_t replication_factor, std::uint32_t tablet_count,
                                  double fill_fraction, double size_ratio) {
  topology::TableRecord table{.version = 1, .schema = {.id = TableId::generate(random_)}};
  table.schema.name = table.schema.id.to_string();
  table.schema.keyspace = table.schema.name;
  table.schema.options.initial_tablet_count = tablet_count;
  table.schema.options.target_tablet_bytes = std::uint64_t{1} << 60;
  const auto tablets =
      simulation_
          .run(simulation_.get_executor(),
               [&] {
                 return topology::place_tablets(topology, table.schema, replication_factor, {}, random_);
               })
          .value();
  topology.apply({.tables = {std::make_shared<topology::TableRecord>(table)}, .tablets = tablets});
  set_replication_factor(table.schema.id, replication_factor);
  double capacity = 0;
  for (const NodeId node : topology.get_nodes() | std::views::keys) {
    capacity += get_capacity(node);
  }
  const double base_bytes =
      fill_fraction * capacity / replication_factor / tablets.size() / ((1 + size_ratio) / 2);
  for (const TabletPointer& tablet : tablets) {
    tablet_bytes[{tablet->table, tablet->range}] =
        base_bytes * std::uniform_real_distribution(1.0, size_ratio)(random_);
  }
  return table.schema.id;
}

void PlannedCluster::scatter_replicas() {
  std::vector<TabletRecord> records;
  for (const TabletPointer& tablet : list_tablets()) {
    records.push_back(*tablet);
  }
  for (std::size_t count = 0; count < 50 * records.size(); ++count) {
    TabletRecord& first = records[random_() % records.size()];
    TabletRecord& second = records[random_() % records.size()];
    ReplicaLocation& left = first.replicas[random_() % first.replicas.size()];
    ReplicaLocation& right = second.replicas[random_() % second.replicas.size()];
    if (first.table == second.table &&
        topology.find_node(left.node)->rack == topology.find_node(right.node)->rack &&
        (left.node == right.node ||
         (!std::ranges::contains(first.replicas, right.node, &ReplicaLocation::node) &&
          !std::ranges::contains(second.replicas, left.node, &ReplicaLocation::node)))) {
      std::swap(left, right);
    }
  }
  for (const TabletRecord& record : records) {
    update_tablet(record, [](TabletRecord&) {});
  }
}

void PlannedCluster::change_leader() {
  history_ = {};
  moves_.clear();
  loads_.clear();
  poll_loads();
}

void PlannedCluster::update_table(TableId table, const std::function<void(topology::TableRecord&)>& update) {
  auto record = std::make_shared<topology::TableRecord>(*topology.find_table(table));
  update(*record);
  ++record->version;
  topology.apply({.tables = {record}});
}

void PlannedCluster::update_tablet(const TabletRecord& tablet,
                                   const std::function<void(TabletRecord&)>& update) {
  auto record = std::make_shared<TabletRecord>(tablet);
  update(*record);
  record->version = tablet.version + 1;
  topology.apply({.tablets = {record}});
}

void PlannedCluster::update_node(NodeId node, const std::function<void(topology::NodeRecord&)>& update) {
  topology::NodeRecord record = *topology.find_node(node);
  update(record);
  ++record.version;
  topology.apply({.nodes = {record}});
}

void PlannedCluster::set_node_state(NodeId node, topology::NodeState state) {
  update_node(node, [=](topology::NodeRecord& record) { record.state = state; });
}

void PlannedCluster::set_replication_factor(TableId table, std::uint32_t replication_factor) {
  const topology::KeyspaceRecord* keyspace = topology.find_keyspace(table.to_string());
  topology.apply({.keyspaces = {{keyspace != nullptr ? keyspace->version + 1 : 1, table.to_string(),
                                 replication_factor}}});
}

void PlannedCluster::set_paused(bool is_paused) {
  topology.apply({.cluster = topology::ClusterRecord{.version = topology.get_cluster().version + 1,
                                                     .background_work = {.is_balancer_paused = is_paused}}});
}

void PlannedCluster::poll_loads() {
  now += 1ms;
  std::map<std::pair<NodeId, ShardIndex>, messages::ShardLoad> shard_loads;
  std::map<NodeId, std::uint64_t> used_bytes = dead_bytes;
  for (const TabletPointer& tablet : list_tablets()) {
    const auto add_replica = [&](const ReplicaLocation& replica, std::uint64_t byte_count) {
      messages::ShardLoad& load = shard_loads[get_shard_key(replica)];
      const auto request_count = request_counts.find({tablet->table, tablet->range});
      if (lost_replicas.contains(replica.incarnation)) {
        load.lost_replicas.push_back({tablet->table, tablet->range, replica.incarnation});
      } else if (replica.merged_incarnation && unmerged_replicas.contains(replica.incarnation)) {
        load.replicas.push_back(
            {tablet->table, tablet->range.get_child(0), replica.incarnation, byte_count / 2});
        load.replicas.push_back(
            {tablet->table, tablet->range.get_child(1), *replica.merged_incarnation, byte_count / 2});
      } else {
        load.replicas.push_back({tablet->table, tablet->range, replica.incarnation, byte_count,
                                 are_all_splits_ready || split_ready_replicas.contains(replica.incarnation),
                                 request_count != request_counts.end() ? request_count->second : 0});
      }
      used_bytes[replica.node] += byte_count;
    };
    const std::uint64_t byte_count = get_bytes(*tablet);
    for (const ReplicaLocation& replica : tablet->replicas) {
      add_replica(replica,
                  replica.is_voter() && !lagging_nodes.contains(replica.node) ? byte_count : byte_count / 2);
    }
    if (tablet->move) {
      add_replica(tablet->move->destination, byte_count / 2);
    }
  }
  for (const auto& [id, node] : topology.get_nodes()) {
    loads_[id].resize(node.shard_count);
    for (const auto& [shard, status] : std::views::enumerate(loads_[id])) {
      messages::ShardLoad& load = shard_loads[{id, shard}];
      load.node_used_bytes = used_bytes[id];
      load.node_stream_limit_bytes = stream_limit_fraction * get_capacity(id);
      load.node_rebuild_limit_bytes = rebuild_limit_fraction * get_capacity(id);
      if (failure_times.contains(id)) {
        status.failure_time = failure_times[id];
      } else {
        status.add_report(std::make_shared<ShardReport>(now, std::move(load)));
      }
    }
  }
}

Plan PlannedCluster::compute_next_plan() {
  now += 1ms;
  history_.record_moves(std::exchange(moves_, {}), topology, now);
  Plan plan = simulation_.run(simulation_.get_executor(), [&] {
    return compute_plan({topology, loads_, history_, now, is_node_set_stable}, random_);
  });
  moves_ = plan.moves;
  history_.record_merge_candidates(plan.merge_candidates, now);
  history_.record_request_moves(plan.request_moves, now);
  history_.record_schedule(plan.schedule);
  return plan;
}

Result<> PlannedCluster::check_decommission(NodeId node, topology::NodeState state,
                                            bool is_data_loss_accepted, bool accepts_fewer_racks) {
  topology::NodeRecord record = *topology.find_node(node);
  record.state = state;
  record.is_data_loss_accepted = is_data_loss_accepted;
  poll_loads();
  return simulation_.run(simulation_.get_executor(), [&] {
    return balancer::check_decommission(topology, loads_, record, accepts_fewer_racks);
  });
}

Plan PlannedCluster::run_planner() {
  Plan plan = compute_next_plan();
  check_plan(plan);
  for (const topology::TabletChange& change : plan.changes) {
    if (change.expected_sibling) {
      commit_merge(change);
    } else {
      commit_change(change);
    }
  }
  for (const NodeId node : plan.drained_nodes) {
    EXPECT_EQ(topology::count_node_replicas(topology, node), 0);
    set_node_state(node, topology::NodeState::removed);
  }
  return plan;
}

void PlannedCluster::check_plan(const Plan& plan) {
  std::map<NodeId, double> levels = compute_levels();
  std::map<std::pair<NodeId, ShardIndex>, std::vector<double>> outgoing_moves;
  std::map<std::pair<NodeId, ShardIndex>, std::vector<double>> incoming_moves;
  std::map<NodeId, std::vector<double>> incoming_node_moves;
  // Apart from the exception for further nodes, a move beyond move_count is admitted only while the others
  // are small together.
  const auto add_move = [](std::vector<double>& sizes, double byte_count, MoveLimits limits) {
    constexpr std::size_t exception_count = min_move_partner_count - 1;
    sizes.insert(std::ranges::lower_bound(sizes, byte_count, std::greater()), byte_count);
    EXPECT_LE(sizes.size(), limits.small_move_count + exception_count);
    if (sizes.size() > limits.move_count + exception_count) {
      EXPECT_LT(std::ranges::fold_left(sizes | std::views::drop(exception_count + 1), 0.0, std::plus()),
                limits.small_move_bytes);
    }
  };
  // The moves in flight precede the new ones.
  for (const TabletRecord& tablet : plan.moves | std::views::transform(&ActiveMove::tablet)) {
    const ReplicaLocation& source = tablet.replicas[tablet.move->slot];
    const ReplicaLocation& destination = tablet.move->destination;
    if (!failure_times.contains(source.node) && !failure_times.contains(destination.node)) {
      add_move(outgoing_moves[get_shard_key(source)], get_bytes(tablet), outgoing_shard_limits);
      add_move(incoming_moves[get_shard_key(destination)], get_bytes(tablet), incoming_shard_limits);
      if (source.node != destination.node) {
        add_move(incoming_node_moves[destination.node], get_bytes(tablet),
                 get_incoming_node_limits(topology.find_node(destination.node)->shard_count));
      }
    }
    levels[source.node] -= get_bytes(tablet) / get_capacity(source.node);
    levels[destination.node] += get_bytes(tablet) / get_capacity(destination.node);
    const TabletPointer current = topology.find_tablet(tablet.table, tablet.range.get_first_token());
    if (current->move) {
      continue;
    }
    const auto checked = topology::add_move(topology, *current, tablet.move->slot, destination.node,
                                            destination.shard, random_);
    EXPECT_TRUE(checked || (can_drain_join_more_peers && !topology.find_node(source.node)->is_active() &&
                            checked.error().message.contains("rack")))
        << checked.error().message;
    if (should_check_load_order && !is_rack_improved(tablet)) {
      EXPECT_GE(levels[source.node] + 1e-6, levels[destination.node]);
    }
  }
}

bool PlannedCluster::is_rack_improved(const TabletRecord& tablet) const {
  const auto count_rack_replicas = [&](const ReplicaLocation& location) {
    return std::ranges::count(
        tablet.replicas, topology.find_node(location.node)->rack,
        [&](const ReplicaLocation& replica) { return topology.find_node(replica.node)->rack; });
  };
  return count_rack_replicas(tablet.move->destination) + 1 <
         count_rack_replicas(tablet.replicas[tablet.move->slot]);
}

void PlannedCluster::check_slots(const TabletRecord& expected, const TabletRecord& replacement) {
  std::set<NodeId> nodes;
  for (const ReplicaLocation& replica : replacement.replicas) {
    const bool is_new =
        !std::ranges::contains(expected.replicas, replica.incarnation, &ReplicaLocation::incarnation);
    EXPECT_TRUE(nodes.insert(replica.node).second);
    EXPECT_TRUE(!is_new ||
                (!replica.is_voter() && topology.find_node(replica.node)->is_active() && !replacement.move));
    statistics.rebuild_count += is_new ? 1 : 0;
  }
  if (replacement.get_counted_slot_count() != expected.get_counted_slot_count()) {
    EXPECT_EQ(replacement.get_counted_slot_count() + 1, expected.get_counted_slot_count());
    EXPECT_FALSE(expected.is_repair_required());
    EXPECT_EQ(replacement.required_repair_version, expected.version + 1);
  }
}

void PlannedCluster::commit_merge(const topology::TabletChange& change) {
  const TabletRecord& lower = change.expected;
  const TabletRecord& upper = *change.expected_sibling;
  const TabletRecord& parent = change.replacements.at(0);
  for (const TabletRecord* half : {&lower, &upper}) {
    ASSERT_EQ(*topology.find_tablet(half->table, half->range.get_first_token()), *half);
    EXPECT_TRUE(
        std::ranges::is_permutation(half->replicas, parent.replicas, {}, get_shard_key, get_shard_key));
  }
  tablet_bytes[{parent.table, parent.range}] = get_bytes(lower) + get_bytes(upper);
  update_tablet(lower.version > upper.version ? lower : upper,
                [&](TabletRecord& record) { record = parent; });
  ++statistics.merge_count;
}

void PlannedCluster::commit_change(const topology::TabletChange& change) {
  const TabletRecord& expected = change.expected;
  ASSERT_EQ(*topology.find_tablet(expected.table, expected.range.get_first_token()), expected);
  statistics.abort_count += expected.move ? 1 : 0;
  for (const TabletRecord& replacement : change.replacements) {
    check_slots(expected, replacement);
    tablet_bytes[{expected.table, replacement.range}] = get_bytes(expected) / change.replacements.size();
    update_tablet(expected, [&](TabletRecord& record) { record = replacement; });
    if (!replacement.move) {
      continue;
    }
    const ReplicaLocation& source = replacement.replicas[replacement.move->slot];
    const bool is_local = source.node == replacement.move->destination.node;
    ++statistics.move_count;
    statistics.shard_move_count += is_local ? 1 : 0;
    statistics.repeated_move_count += source.is_initial ? 0 : 1;
    statistics.splitting_move_count += replacement.is_splitting ? 1 : 0;
    statistics.moved_bytes += is_local ? 0 : get_bytes(expected);
    statistics.repeated_bytes += is_local || source.is_initial ? 0 : get_bytes(expected);
  }
}

void PlannedCluster::commit_move(const TabletRecord& tablet) {
  update_tablet(tablet, [](TabletRecord& record) {
    record.replicas[record.move->slot] = record.move->destination;
    record.move.reset();
  });
}

void PlannedCluster::commit_moves(double probability) {
  for (const TabletPointer& tablet : list_tablets()) {
    if (tablet->move && std::bernoulli_distribution(probability)(random_)) {
      commit_move(*tablet);
    }
  }
}

void PlannedCluster::abort_moves() {
  for (const TabletPointer& tablet : list_tablets()) {
    if (tablet->move) {
      update_tablet(*tablet, [](TabletRecord& record) { record.move.reset(); });
    }
  }
}

void PlannedCluster::finish_rebuilds(double probability) {
  for (const TabletPointer& tablet : list_tablets()) {
    if ((tablet->has_only_voters() && !tablet->is_repair_required()) ||
        !std::bernoulli_distribution(probability)(random_)) {
      continue;
    }
    update_tablet(*tablet, [](TabletRecord& record) {
      const auto replica = std::ranges::find_if_not(record.replicas, &ReplicaLocation::is_voter);
      if (replica == record.replicas.end()) {
        record.repaired_version = record.version;
      } else if (std::exchange(replica->role, topology::ReplicaRole::voter) ==
                 topology::ReplicaRole::joining) {
        record.required_repair_version = record.version + 1;
      }
    });
  }
}

bool PlannedCluster::run_until_converged() {
  constexpr int max_plan_count = 2000;
  poll_loads();
  for (int plan_count = 0; plan_count < max_plan_count && !testing::Test::HasFailure(); ++plan_count) {
    if (run_planner().waiting_for.empty()) {
      return true;
    }
    if (random_() % 3 == 0) {
      poll_loads();
    }
    commit_moves(0.4);
    finish_rebuilds(0.4);
    now += 10ms;
  }
  return false;
}

std::vector<TabletPointer> PlannedCluster::list_tablets() const {
  std::vector<TabletPointer> tablets;
  for (const TableId table : topology.get_tables() | std::views::keys) {
    std::ranges::move(topology.list_tablets(table), std::back_inserter(tablets));
  }
  return tablets;
}

std::map<std::pair<NodeId, ShardIndex>, double> PlannedCluster::compute_shard_bytes() const {
  std::map<std::pair<NodeId, ShardIndex>, double> shard_bytes;
  for (const auto& [id, node] : topology.get_nodes()) {
    for (ShardIndex shard = 0; shard < node.shard_count && !node.is_removed(); ++shard) {
      shard_bytes[{id, shard}] = 0;
    }
  }
  for (const TabletPointer& tablet : list_tablets()) {
    const double byte_count = get_bytes(*tablet);
    for (const ReplicaLocation& replica : tablet->replicas) {
      shard_bytes[get_shard_key(replica)] += byte_count;
    }
  }
  return shard_bytes;
}

std::map<NodeId, double> PlannedCluster::compute_levels() const {
  std::map<NodeId, double> levels;
  for (const auto& [shard, byte_count] : compute_shard_bytes()) {
    levels[shard.first] += byte_count / get_capacity(shard.first);
  }
  return levels;
}

std::map<NodeId, std::size_t> PlannedCluster::count_replicas(TableId table) const {
  std::map<NodeId, std::size_t> counts;
  for (const TabletPointer& tablet : topology.list_tablets(table)) {
    for (const ReplicaLocation& replica : tablet->replicas) {
      ++counts[replica.node];
    }
  }
  return counts;
}

double PlannedCluster::compute_max_deviation(const std::vector<NodeId>& nodes) const {
  std::map<NodeId, double> levels = compute_levels();
  std::erase_if(levels, [&](const auto& entry) {
    return !nodes.empty() && !std::ranges::contains(nodes, entry.first);
  });
  double byte_count = 0;
  double capacity = 0;
  for (const auto& [node, level] : levels) {
    byte_count += level * get_capacity(node);
    capacity += get_capacity(node);
  }
  const auto [min_level, max_level] = std::ranges::minmax(levels | std::views::values);
  return std::max(max_level - (byte_count / capacity), (byte_count / capacity) - min_level);
}

double PlannedCluster::compute_gained_bytes(std::map<NodeId, double> levels) const {
  double byte_count = 0;
  for (const auto& [node, level] : compute_levels()) {
    byte_count += std::max(level - levels[node], 0.0) * get_capacity(node);
  }
  return byte_count;
}

PlannedCluster::PeerStatistics PlannedCluster::count_peers() const {
  std::map<std::pair<NodeId, ShardIndex>, std::set<std::pair<NodeId, ShardIndex>>> peers;
  std::map<NodeId, std::set<NodeId>> peer_nodes;
  for (const TabletPointer& tablet : list_tablets()) {
    for (const auto& [replica, peer] : std::views::cartesian_product(tablet->replicas, tablet->replicas)) {
      if (replica.node != peer.node) {
        peers[get_shard_key(replica)].insert(get_shard_key(peer));
        peer_nodes[replica.node].insert(peer.node);
      }
    }
  }
  PeerStatistics counts;
  for (const auto& shards : peers | std::views::values) {
    counts.mean += static_cast<double>(shards.size()) / peers.size();
    counts.maximum = std::max(counts.maximum, shards.size());
  }
  for (const auto& nodes : peer_nodes | std::views::values) {
    counts.mean_node_count += static_cast<double>(nodes.size()) / peer_nodes.size();
  }
  return counts;
}

double PlannedCluster::get_bytes(const TabletRecord& tablet) const {
  return static_cast<double>(tablet_bytes.at({tablet.table, tablet.range}));
}

double PlannedCluster::get_capacity(NodeId node) const {
  return static_cast<double>(topology.find_node(node)->capacity_bytes);
}

}  // namespace tabletdb::balancer
