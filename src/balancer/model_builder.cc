#include "balancer/model_builder.h"

#include <cmath>
#include <ranges>
#include <set>

#include "base/prefetch.h"
#include "topology/batch_log_table.h"

namespace tabletdb::balancer {

namespace {

// A table is small if all its replicas take less than this fraction of the cluster's capacity.
constexpr double small_table_fraction = 0.05;
// A small table with fewer replicas for each shard has less weight, in proportion. Otherwise the nodes with
// its wide tablets would be relieved of all other small tables.
constexpr double full_weight_replicas_per_shard = 16;
// A replica of a small table below this fraction of the mean shard capacity counts as empty.
constexpr double negligible_fraction = 1e-4;

bool has_failed_for(const ShardStatus* status, Duration duration, TimePoint now) {
  return status != nullptr && status->failure_time && now - *status->failure_time >= duration;
}

// What the join with the records needs of one shard's report, in one cache line.
struct ReportCursor {
  std::span<const messages::ReplicaLoad> replicas;  // Those that no tablet has passed yet.
  bool has_lost_or_blocked_replica = false;
};

// While a node awaits its replacement, the log keeps as many slots as the tables. With one slot less it could
// not survive a loss that they survive.
std::uint32_t compute_batch_log_slot_count(const topology::Topology& topology) {
  std::uint32_t slot_count = topology::compute_batch_log_replication_factor(topology);
  for (const topology::TablePointer& table : topology.get_tables() | std::views::values) {
    const topology::KeyspaceRecord* keyspace = topology.find_keyspace(table->schema.keyspace);
    if (keyspace != nullptr && table->state == topology::TableState::serving &&
        !topology::is_batch_log(table->schema)) {
      slot_count = std::max(slot_count, keyspace->replication_factor);
    }
  }
  return slot_count;
}

class ModelBuilder {
 public:
  explicit ModelBuilder(const PlannerInput& input) : input_(input) {}

  Task<ClusterModel> build_model() {
    for (const auto& [record, domain] : std::views::zip(input_.topology.get_nodes() | std::views::values,
                                                        topology::list_failure_domains(input_.topology))) {
      add_node(record, domain);
    }
    model_.negligible_bytes = negligible_fraction * compute_mean_shard_capacity(input_.topology);
    find_successors();
    co_await add_tables();
    for (NodeModel& node : model_.nodes) {
      // A target for a stalled node would hold back the last moves between the others.
      // The load of a node that has replicas, but has not reported them, is unknown.
      node.is_counted =
          node.is_available() && !node.is_stalled && (has_all_reports(node) || node.location_count == 0);
    }
    co_return std::move(model_);
  }

 private:
  static bool has_all_reports(const NodeModel& node) {
    return std::ranges::all_of(node.shards,
                               [](const ShardModel& shard) { return shard.status && shard.status->report; });
  }

  void add_node(const topology::NodeRecord& record, topology::FailureDomain domain) {
    NodeModel node{
        .record = &record, .domain = domain, .capacity = static_cast<double>(record.capacity_bytes)};
    node.shards.resize(record.shard_count);
    node.first_shard_index = model_.shard_keys.size();
    for (ShardIndex shard = 0; shard < record.shard_count; ++shard) {
      model_.shard_keys.push_back({domain.node, shard});
    }
    node.is_excluded = record.is_removed();
    if (const auto statuses = input_.loads.find(record.id);
        statuses != input_.loads.end() && !record.is_removed()) {
      for (const auto& [shard, status] : std::views::zip(node.shards, statuses->second)) {
        shard.status = &status;
      }
    }
    node.is_reachable = has_all_reports(node);
    auto& cursors = cursors_.emplace_back(record.shard_count);
    TimePoint newest_time = TimePoint::min();
    for (const auto& [shard, cursor] : std::views::zip(node.shards, cursors)) {
      node.is_reachable &= !has_failed_for(shard.status, 0s, input_.now);
      node.is_stalled |= has_failed_for(shard.status, node_stall_timeout, input_.now);
      node.is_excluded |= has_failed_for(shard.status, node_exclusion_timeout, input_.now);
      const ShardReport* report = shard.status != nullptr ? shard.status->report.get() : nullptr;
      if (report == nullptr) {
        continue;
      }
      cursor = {report->load.replicas,
                !report->load.lost_replicas.empty() || !report->load.blocked_replicas.empty()};
      shard.replicas.reserve(cursor.replicas.size());
      if (shard.status->rates) {
        add_rates(node, *shard.status->rates);
      }
      if (report->request_time >= newest_time) {
        newest_time = report->request_time;
        node.stream_limit_bytes = static_cast<double>(report->load.node_stream_limit_bytes);
        node.rebuild_margin_bytes = std::max(
            0.0, static_cast<double>(report->load.node_rebuild_limit_bytes) - node.stream_limit_bytes);
        node.used_bytes = static_cast<double>(report->load.node_used_bytes);
        node.admissible_bytes = node.stream_limit_bytes - node.used_bytes;
      }
    }
    if (record.is_active()) {
      total_capacity_ += node.capacity;
      model_.active_shard_count += record.shard_count;
      model_.active_rack_count += active_racks_.insert(domain.rack).second ? 1 : 0;
    }
    node_indexes_[record.id] = domain.node;
    model_.rack_count = std::max<std::size_t>(model_.rack_count, domain.rack + 1);
    model_.nodes.push_back(std::move(node));
  }

  void add_rates(NodeModel& node, const ShardRates& rates) {
    node.growth_bytes_per_second += rates.growth_bytes_per_second;
    for (const ReplicaRate& replica :
         rates.busiest_replicas | std::views::take_while(&ReplicaRate::is_busy)) {
      hot_counts_[{replica.table, replica.range}] += replica.is_hot ? 1 : 0;
    }
  }

  // The node that the operator has named, or else the active node with the same name or address.
  void find_successors() {
    for (NodeModel& node : model_.nodes) {
      const topology::NodeRecord& removed = *node.record;
      const auto is_successor = [&](const NodeModel& other) {
        const topology::NodeRecord& record = *other.record;
        return record.is_active() &&
               (removed.replacement ? record.id == removed.replacement
                                    : record.name == removed.name || (record.rpc_port == removed.rpc_port &&
                                                                      record.host == removed.host));
      };
      if (!removed.is_removed()) {
        continue;
      }
      if (const auto successor = std::ranges::find_if(model_.nodes, is_successor);
          successor != model_.nodes.end()) {
        node.successor = successor->domain.node;
      }
    }
  }

  Task<> add_tables() {
    std::vector<std::pair<topology::TablePointer, std::vector<topology::TabletPointer>>> tables;
    std::size_t tablet_count = 0;
    for (const auto& [id, table] : input_.topology.get_tables()) {
      if (table->state != topology::TableState::dropped) {
        tablet_count += tables.emplace_back(table, input_.topology.list_tablets(id)).second.size();
        co_await maybe_yield();
      }
    }
    model_.tablets.reserve(tablet_count);
    for (auto& [table, tablets] : tables) {
      co_await add_table(*table, std::move(tablets));
    }
  }

  Task<> add_table(const topology::TableRecord& record, std::vector<topology::TabletPointer> tablets) {
    const std::size_t first_index = model_.tablets.size();
    TableModel& table = model_.tables.emplace_back(&record);
    table.ring_shares.resize(model_.nodes.size());
    const topology::KeyspaceRecord* keyspace = input_.topology.find_keyspace(record.schema.keyspace);
    if (tablets.empty()) {
      co_return;
    }
    const TableOptions& options = record.schema.options;
    table.replication_factor =
        keyspace != nullptr ? keyspace->replication_factor : tablets.front()->replicas.size();
    table.tablet_count = tablets.size();
    table.initial_depth = topology::compute_initial_depth(input_.topology, options.initial_tablet_count,
                                                          table.replication_factor);
    table.target_tablet_bytes = static_cast<double>(
        options.target_tablet_bytes != 0 ? options.target_tablet_bytes : default_tablet_bytes_);
    table.ring_share_weight = std::min(
        1.0, static_cast<double>(table.tablet_count * table.replication_factor) /
                 (full_weight_replicas_per_shard * std::max<std::size_t>(model_.active_shard_count, 1)));
    if (topology::is_batch_log(record.schema)) {
      table.is_batch_log = true;
      table.replication_factor = compute_batch_log_slot_count(input_.topology);
      // Its tablets must not displace those of the small tables of users.
      table.ring_share_weight /= 256;
      table.initial_depth = std::countr_zero(topology::compute_batch_log_tablet_count(input_.topology));
    }
    double replica_bytes = 0;
    for (const auto& [index, tablet_record] : std::views::enumerate(tablets)) {
      prefetch_tablets(std::span(tablets).subspan(index));
      if (const std::optional<TabletModel> tablet = create_tablet(*tablet_record)) {
        for (const ReplicaModel& replica : tablet->get_replicas()) {
          replica_bytes += replica.bytes;
          table.bytes += replica.bytes / tablet->replica_count;
          table.ring_share_per_byte += tablet->ring_share / total_capacity_;
        }
        model_.tablets.push_back(*tablet);
      }
      if (is_yield_due(index)) {
        co_await maybe_yield();
      }
    }
    table.is_small = replica_bytes < small_table_fraction * total_capacity_;
    for (std::size_t index = first_index; index < model_.tablets.size(); ++index) {
      place_tablet(index);
      if (is_yield_due(index)) {
        co_await maybe_yield();
      }
    }
  }

  // A tablet costs three dependent misses of the cache and the TLB: its record, its slots and their reports.
  [[gnu::always_inline]] void prefetch_tablets(std::span<const topology::TabletPointer> next_tablets) {
    constexpr std::size_t distance = 4;
    if (next_tablets.size() <= 3 * distance) {
      return;
    }
    prefetch_object(*next_tablets[3 * distance]);
    const std::span slots(next_tablets[2 * distance]->replicas);
    prefetch_bytes(slots.data(), slots.size_bytes());
    for (const topology::ReplicaLocation& location : next_tablets[distance]->replicas) {
      if (const NodeModel* node = find_node(location)) {
        const auto reported = cursors_[node->domain.node][location.shard].replicas;
        prefetch_bytes(reported.data(), reported.first(std::min(reported.size(), 3UZ)).size_bytes());
      }
    }
  }

  NodeModel* find_node(const topology::ReplicaLocation& location) {
    const auto index = node_indexes_.find(location.node);
    return index != node_indexes_.end() && location.shard < model_.nodes[index->second].shards.size()
               ? &model_.nodes[index->second]
               : nullptr;
  }

  // Returns the reported replica that covers the tablet: itself, or its parent if the report is older than a
  // split. REQUIRES: calls are in the order of tables and tokens.
  const messages::ReplicaLoad* find_reported(const NodeModel& node, const topology::TabletRecord& tablet,
                                             const topology::ReplicaLocation& location) {
    std::span<const messages::ReplicaLoad>& cursor = cursors_[node.domain.node][location.shard].replicas;
    const std::pair position(tablet.table, tablet.range.get_first_token());
    while (!cursor.empty() &&
           std::pair(cursor.front().table, cursor.front().range.get_last_token()) < position) {
      cursor = cursor.subspan(1);
    }
    for (const messages::ReplicaLoad& replica : cursor) {
      if (std::pair(replica.table, replica.range.get_first_token()) > position) {
        break;
      }
      if (replica.incarnation == location.incarnation && replica.range.contains(tablet.range)) {
        return &replica;
      }
    }
    return nullptr;
  }

  static double scale_bytes(std::uint64_t byte_count, std::uint8_t measured_depth, TabletRange range) {
    return static_cast<double>(byte_count >> std::max(range.depth - measured_depth, 0));
  }
  static double get_bytes(const messages::ReplicaLoad* reported, TabletRange range) {
    return reported != nullptr ? scale_bytes(reported->live_bytes, reported->range.depth, range) : 0;
  }

  // The bytes of both halves of a replica that has yet to merge. REQUIRES: follows find_reported().
  [[nodiscard]] double sum_unmerged_bytes(const NodeModel& node, const topology::TabletRecord& tablet,
                                          const topology::ReplicaLocation& location) const {
    double byte_count = 0;
    for (const messages::ReplicaLoad& replica : cursors_[node.domain.node][location.shard].replicas) {
      if (replica.table != tablet.table || !replica.range.overlaps(tablet.range)) {
        break;
      }
      if (replica.incarnation == location.incarnation || replica.incarnation == location.merged_incarnation) {
        byte_count += static_cast<double>(replica.live_bytes);
      }
    }
    return byte_count;
  }

  // Returns nothing if the record names a node or shard that the topology does not have yet.
  std::optional<TabletModel> create_tablet(const topology::TabletRecord& record) {
    TabletModel tablet{.record = &record,
                       .range = record.range,
                       .table = static_cast<std::uint32_t>(model_.tables.size() - 1),
                       .is_intact = true,
                       .is_reported = true,
                       .is_split_ready = record.is_splitting && !record.has_unmerged_replica(),
                       .ring_share = 1 / static_cast<double>(std::uint64_t{1} << record.range.depth)};
    std::size_t exact_report_count = 0;
    for (const topology::ReplicaLocation& location : record.replicas) {
      NodeModel* node = find_node(location);
      if (node == nullptr) {
        return std::nullopt;
      }
      const messages::ReplicaLoad* reported = find_reported(*node, record, location);
      ReplicaModel replica = create_replica(*node, record, location, reported);
      const bool is_exact = replica.is_intact() && reported != nullptr && reported->range == record.range;
      if (is_exact) {
        tablet.reported_bytes += static_cast<double>(reported->live_bytes);
        ++exact_report_count;
      } else if (node->is_reachable && model_.missing_report.empty()) {
        model_.missing_report = fmt::format("node {} to report tablet {} of table {}", node->record->name,
                                            record.range, model_.tables.back().record->schema.name);
      }
      tablet.is_intact &= replica.is_intact();
      tablet.is_reported &= is_exact && node->is_reachable;
      replica.is_split_ready = is_exact && reported->is_split_ready;
      tablet.is_split_ready &= replica.is_split_ready;
      tablet.should_abort_move |= replica.is_failed;
      tablet.replicas[tablet.replica_count++] = replica;
    }
    tablet.reported_bytes /= static_cast<double>(std::max<std::size_t>(exact_report_count, 1));
    if (tablet.is_reported) {
      add_missed_bytes(tablet);
    } else {
      estimate_missing_bytes(tablet);
    }
    if (record.move && !add_move_destination(tablet)) {
      return std::nullopt;
    }
    if (const auto entry = hot_counts_.find({record.table, record.range}); entry != hot_counts_.end()) {
      tablet.is_busy = true;
      tablet.is_hot = 2 * entry->second > tablet.replica_count;
    }
    tablet.is_movable = model_.tables.back().is_serving() && !record.move && !tablet.is_split_ready &&
                        tablet.is_intact && !record.has_unmerged_replica() &&
                        !input_.history.is_tablet_backed_off(record.table, record.range, input_.now);
    return tablet;
  }

  // A replica that is smaller than the median has probably missed writes, which catch-up will bring. Its node
  // must not count as empty: it is slow or has just returned, and would get still more replicas.
  static void add_missed_bytes(TabletModel& tablet) {
    const std::span replicas(tablet.replicas.data(), tablet.replica_count);
    double median_bytes = 0;
    for (const ReplicaModel& replica : replicas) {
      const auto is_no_smaller = [&](const ReplicaModel& other) { return other.bytes >= replica.bytes; };
      if (2 * std::ranges::count_if(replicas, is_no_smaller) > tablet.replica_count) {
        median_bytes = std::max(median_bytes, replica.bytes);
      }
    }
    for (ReplicaModel& replica : replicas) {
      replica.bytes = std::max(replica.bytes, median_bytes);
    }
  }

  // A replica that is or will be rebuilt, or that was rebuilt since the last report, counts with the size of
  // the largest one.
  void estimate_missing_bytes(TabletModel& tablet) {
    const double byte_count = std::ranges::max(tablet.get_replicas(), {}, &ReplicaModel::bytes).bytes;
    for (ReplicaModel& replica : std::span(tablet.replicas.data(), tablet.replica_count)) {
      if (replica.is_intact() && (replica.is_reported || replica.has_moved || tablet.record->move)) {
        continue;
      }
      if (!replica.is_failed) {
        model_.nodes[replica.domain.node].admissible_bytes -= byte_count - replica.bytes;
      }
      replica.bytes = byte_count;
    }
  }

  ReplicaModel create_replica(NodeModel& node, const topology::TabletRecord& tablet,
                              const topology::ReplicaLocation& location,
                              const messages::ReplicaLoad* reported) {
    ++node.location_count;
    const TabletRange range = tablet.range;
    const Arrival* arrival = input_.history.find_arrival(location.incarnation);
    ReplicaModel replica{.bytes = get_bytes(reported, range),
                         .domain = node.domain,
                         .shard = location.shard,
                         .is_reported = reported != nullptr,
                         .has_moved = arrival != nullptr,
                         .is_voter = location.is_voter(),
                         .is_failed = node.record->is_removed()};
    if (arrival == nullptr && !location.merged_incarnation &&
        !cursors_[node.domain.node][location.shard].has_lost_or_blocked_replica) {
      return replica;
    }
    const ShardStatus* status = node.shards[location.shard].status;
    if (status == nullptr || !status->report) {
      return replica;
    }
    replica.is_failed = is_replica_lost(status->report->load, tablet, location);
    replica.is_corrupt = replica.is_failed && !is_replica_missing(status->report->load, tablet, location);
    const auto& blocked_replicas = status->report->load.blocked_replicas;
    const auto blocked =
        std::ranges::find(blocked_replicas, location.incarnation, &messages::ReplicaLoad::incarnation);
    const double needed_bytes =
        blocked != blocked_replicas.end() ? static_cast<double>(blocked->live_bytes) : 0;
    if (location.is_voter()) {
      node.restore_bytes = std::max(node.restore_bytes, needed_bytes);
    } else {
      replica.is_blocked = needed_bytes > 0 && node.used_bytes + needed_bytes >
                                                   node.stream_limit_bytes + node.rebuild_margin_bytes;
      replica.bytes += needed_bytes;
      node.admissible_bytes -= needed_bytes;
    }
    if (location.merged_incarnation && reported == nullptr) {
      replica.bytes = sum_unmerged_bytes(node, tablet, location);
    }
    if (arrival != nullptr && status->report->request_time <= arrival->commit_time) {
      // The report can be from the middle of the move.
      const double moved_bytes =
          std::max(scale_bytes(arrival->byte_count, arrival->depth, range), replica.bytes);
      node.admissible_bytes -= moved_bytes - replica.bytes;
      replica.bytes = moved_bytes;
    }
    return replica;
  }

  // Accounts for what the destination already has. place_tablet() then moves the replica.
  bool add_move_destination(TabletModel& tablet) {
    const topology::TabletRecord& record = *tablet.record;
    const topology::ReplicaLocation& location = record.move->destination;
    NodeModel* destination = find_node(location);
    if (destination == nullptr) {
      return false;
    }
    ++destination->location_count;
    ReplicaModel& replica = tablet.replicas[record.move->slot];
    const double received_bytes = get_bytes(find_reported(*destination, record, location), record.range);
    if (!replica.is_reported) {
      // The source has committed the move and cleaned up, and the topology does not show that yet.
      const Arrival* arrival = input_.history.find_arrival(location.incarnation);
      replica.bytes =
          std::max(received_bytes, arrival != nullptr ? static_cast<double>(arrival->byte_count) : 0);
    }
    if (replica.domain.node != destination->domain.node) {
      destination->admissible_bytes += std::min(received_bytes, replica.bytes);
    }
    tablet.should_abort_move |= !destination->is_available() || model_.nodes[replica.domain.node].is_excluded;
    return true;
  }

  void place_tablet(std::uint32_t index) {
    const TabletModel& tablet = model_.tablets[index];
    const auto get_rack = [](const ReplicaModel& replica) { return replica.domain.rack; };
    const auto is_unique = [&](std::uint32_t rack) {
      return std::ranges::count(tablet.get_replicas(), rack, get_rack) == 1;
    };
    const bool is_once_in_each_rack = tablet.replica_count == model_.rack_count &&
                                      std::ranges::all_of(tablet.get_replicas(), is_unique, get_rack);
    for (std::uint8_t slot = 0; slot < tablet.replica_count; ++slot) {
      model_.account_replica(tablet, slot, 1);
      model_.nodes[tablet.replicas[slot].domain.node].can_send_to_other_racks |=
          model_.rack_count > 1 && !is_once_in_each_rack;
      if (const ReplicaModel& replica = tablet.replicas[slot]; tablet.is_movable && replica.is_reported) {
        model_.nodes[replica.domain.node].shards[replica.shard].replicas.push_back({index, slot});
      }
    }
    if (const auto& move = tablet.record->move) {
      model_.move_replica({index, move->slot}, *find_node(move->destination), move->destination.shard);
    } else if (const AbortedMove* aborted =
                   input_.history.find_aborted_move({tablet.record->table, tablet.range})) {
      add_aborted_move(index, *aborted);
    }
    model_.is_fully_replicated &=
        tablet.is_intact && tablet.replica_count == model_.tables.back().replication_factor;
  }

  void add_aborted_move(std::uint32_t tablet, const AbortedMove& move) {
    const auto& replicas = model_.tablets[tablet].record->replicas;
    const auto source = std::ranges::find(replicas, move.source, &topology::ReplicaLocation::incarnation);
    const NodeModel* node = find_node(move.destination);
    if (source != replicas.end() && node != nullptr && node->is_available() && !node->is_stalled &&
        !std::ranges::contains(replicas, move.destination.node, &topology::ReplicaLocation::node)) {
      model_.aborted_moves.push_back({{tablet, static_cast<std::uint8_t>(source - replicas.begin())},
                                      {node->domain.node, move.destination.shard}});
    }
  }

  const PlannerInput& input_;
  ClusterModel model_;
  double total_capacity_ = 0;
  boost::unordered_flat_map<NodeId, std::uint32_t> node_indexes_;
  std::uint64_t default_tablet_bytes_ = compute_default_tablet_bytes(input_.topology);
  std::set<std::uint32_t> active_racks_;
  std::map<TabletKey, std::size_t> hot_counts_;     // Of hot replicas, for each tablet that has a busy one.
  std::vector<std::vector<ReportCursor>> cursors_;  // By node and shard.
};

}  // namespace

Task<ClusterModel> build_cluster_model(PlannerInput input) {
  ModelBuilder builder(input);
  co_return co_await builder.build_model();
}

}  // namespace tabletdb::balancer
