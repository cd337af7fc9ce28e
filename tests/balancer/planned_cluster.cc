#include "tests/balancer/planned_cluster.h"

#include <random>
#include <ranges>

#include <gtest/gtest.h>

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
                            .rack = specification.rack,
                            .shard_count = specification.shard_count,
                            .capacity_bytes = specification.capacity_bytes});
  }
  topology.apply(update);
  return update.nodes | std::views::transform(&topology::NodeRecord::id) | std::ranges::to<std::vector>();
}

TableId PlannedCluster::add_table(std::uint32_t replication_factor, std::uint32_t tablet_count,
                                  double fill_fraction, double size_ratio) {
  topology::TableRecord table{.version = 1, .schema = {.id = TableId::generate(random_), .keyspace = "test"}};
  table.schema.name = table.schema.id.to_string();
  table.schema.options.initial_tablet_count = tablet_count;
  table.schema.options.target_tablet_bytes = std::uint64_t{1} << 60;
  const auto tablets =
      topology::place_tablets(topology, table.schema, replication_factor, {}, random_).value();
  topology.apply({.tables = {std::make_shared<topology::TableRecord>(table)}, .tablets = tablets});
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

void PlannedCluster::set_paused(bool is_paused) {
  topology.apply({.cluster = topology::ClusterRecord{.version = topology.get_cluster().version + 1,
                                                     .is_balancer_paused = is_paused}});
}

void PlannedCluster::poll_loads() {
  now += 1ms;
  std::map<std::pair<NodeId, ShardIndex>, topology::ShardLoad> shard_loads;
  std::map<NodeId, std::uint64_t> used_bytes = dead_bytes;
  for (const TabletPointer& tablet : list_tablets()) {
    const auto add_replica = [&](const ReplicaLocation& replica, std::uint64_t byte_count) {
      shard_loads[get_shard_key(replica)].replicas.push_back(
          {tablet->table, tablet->range, replica.incarnation, byte_count,
           split_ready_replicas.contains(replica.incarnation)});
      used_bytes[replica.node] += byte_count;
    };
    const std::uint64_t byte_count = get_bytes(*tablet);
    for (const ReplicaLocation& replica : tablet->replicas) {
      add_replica(replica, byte_count);
    }
    if (tablet->move) {
      add_replica(tablet->move->destination, byte_count / 2);
    }
  }
  for (const auto& [id, node] : topology.get_nodes()) {
    loads_[id].resize(node.shard_count);
    for (const auto& [shard, status] : std::views::enumerate(loads_[id])) {
      topology::ShardLoad& load = shard_loads[{id, shard}];
      load.node_used_bytes = used_bytes[id];
      load.node_stream_limit_bytes = stream_limit_fraction * get_capacity(id);
      if (failure_times.contains(id)) {
        status.failure_time = failure_times[id];
      } else {
        status = {.report = std::make_shared<ShardReport>(now, std::move(load))};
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
  return plan;
}

Plan PlannedCluster::run_planner() {
  Plan plan = compute_next_plan();
  check_plan(plan);
  for (const topology::TabletChange& change : plan.changes) {
    commit_change(change);
  }
  return plan;
}

void PlannedCluster::check_plan(const Plan& plan) {
  std::map<NodeId, double> levels = compute_levels();
  std::map<std::pair<NodeId, ShardIndex>, std::uint32_t> outgoing_counts;
  std::map<std::pair<NodeId, ShardIndex>, std::uint32_t> incoming_counts;
  // The moves in flight precede the new ones.
  for (const TabletRecord& tablet : plan.moves | std::views::transform(&ActiveMove::tablet)) {
    const ReplicaLocation& source = tablet.replicas[tablet.move->slot];
    const ReplicaLocation& destination = tablet.move->destination;
    EXPECT_LE(++outgoing_counts[get_shard_key(source)], max_outgoing_moves_per_shard);
    EXPECT_LE(++incoming_counts[get_shard_key(destination)], max_incoming_moves_per_shard);
    levels[source.node] -= get_bytes(tablet) / get_capacity(source.node);
    levels[destination.node] += get_bytes(tablet) / get_capacity(destination.node);
    const TabletPointer current = topology.find_tablet(tablet.table, tablet.range.get_first_token());
    if (current->move) {
      continue;
    }
    const auto checked = topology::add_move(topology, *current, tablet.move->slot, destination.node,
                                            destination.shard, random_);
    EXPECT_TRUE(checked) << checked.error().message;
    if (should_check_load_order) {
      EXPECT_GE(levels[source.node] + 1e-6, levels[destination.node]);
    }
  }
}

void PlannedCluster::commit_change(const topology::TabletChange& change) {
  const TabletRecord& expected = change.expected;
  ASSERT_EQ(*topology.find_tablet(expected.table, expected.range.get_first_token()), expected);
  statistics.abort_count += expected.move ? 1 : 0;
  for (const TabletRecord& replacement : change.replacements) {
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

void PlannedCluster::commit_moves(double probability) {
  for (const TabletPointer& tablet : list_tablets()) {
    if (tablet->move && std::bernoulli_distribution(probability)(random_)) {
      update_tablet(*tablet, [](TabletRecord& record) {
        record.replicas[record.move->slot] = record.move->destination;
        record.move.reset();
      });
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

bool PlannedCluster::run_until_settled() {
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
    for (ShardIndex shard = 0; shard < node.shard_count; ++shard) {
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

double PlannedCluster::get_bytes(const TabletRecord& tablet) const {
  return static_cast<double>(tablet_bytes.at({tablet.table, tablet.range}));
}

double PlannedCluster::get_capacity(NodeId node) const {
  return static_cast<double>(topology.find_node(node)->capacity_bytes);
}

}  // namespace tabletdb::balancer
