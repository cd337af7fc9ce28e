#include "backup/restore/restore_placement.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "backup/restore/restore_plan.h"
#include "runtime/task_group.h"
#include "topology/placement.h"

namespace tabletdb::backup {

namespace {

constexpr std::size_t load_request_concurrency = 64;
constexpr Duration load_request_timeout = 2s;
// The metadata of an empty node can take a few blocks more than that of the source's node did.
constexpr std::uint64_t empty_node_margin_bytes = 64 * kibibyte;

using BytesByNode = std::map<NodeId, std::int64_t>;
using TabletSizes = std::vector<std::vector<std::int64_t>>;  // By table and tablet.

// Of the active nodes.
struct AvailableSpace {
  BytesByNode below_move_limit;
  BytesByNode below_restore_limit;
};

Task<Result<AvailableSpace>> measure_available_space(BackupContext& context, std::stop_token stop) {
  const auto nodes = context.list_nodes();
  AvailableSpace space;
  const auto measure_node = [&](const topology::NodeRecord& node) -> Task<Result<>> {
    CO_ASSIGN_OR_RETURN(const NodeSpace node_space, co_await measure_node_space(context, node.id, stop));
    if (node.is_active()) {
      space.below_move_limit[node.id] = node_space.below_move_limit;
      space.below_restore_limit[node.id] = node_space.below_restore_limit;
    }
    co_return {};
  };
  CO_RETURN_IF_ERROR(co_await for_each_concurrently(nodes, load_request_concurrency, measure_node));
  co_return space;
}

BytesByNode sum_bytes_by_node(const RestorePlacement& placement, const TabletSizes& sizes) {
  boost::unordered_flat_map<NodeId, std::int64_t> bytes;
  for (const auto& [replicas, size] : std::views::zip(std::views::join(placement), std::views::join(sizes))) {
    for (const topology::ReplicaLocation& replica : replicas) {
      bytes[replica.node] += size;
    }
  }
  return {bytes.begin(), bytes.end()};
}

bool has_space_for(const BytesByNode& available_bytes, const RestorePlacement& placement,
                   const TabletSizes& sizes) {
  return std::ranges::all_of(sum_bytes_by_node(placement, sizes), [&](const auto& entry) {
    return available_bytes.contains(entry.first) && entry.second <= available_bytes.at(entry.first);
  });
}

// The racks with the most nodes come first, and in each rack the nodes with the most bytes.
template <typename Function>
std::vector<std::vector<std::pair<std::int64_t, NodeId>>> group_by_rack(const BytesByNode& bytes,
                                                                        Function get_rack) {
  std::map<std::string, std::vector<std::pair<std::int64_t, NodeId>>> nodes_by_rack;
  for (const auto& [node, byte_count] : bytes) {
    nodes_by_rack[get_rack(node)].emplace_back(byte_count, node);
  }
  auto racks = std::ranges::to<std::vector>(nodes_by_rack | std::views::values);
  for (auto& nodes : racks) {
    std::ranges::sort(nodes, std::greater());
  }
  std::ranges::sort(racks, std::greater(),
                    [](const auto& nodes) { return std::pair(nodes.size(), nodes.front()); });
  return racks;
}

class RestorePlanner {
 public:
  RestorePlanner(BackupContext& context, const BackupManifest& manifest, BytesByNode available_bytes)
      : topology_(context.get_topology()),
        random_(context.runtime.random),
        manifest_(manifest),
        available_bytes_(std::move(available_bytes)) {}

  Task<Result<RestorePlacement>> place_evenly() {
    RestorePlacement placement;
    for (const TableBackup& table : manifest_.tables) {
      CO_ASSIGN_OR_RETURN(
          auto tablets, co_await topology::place_tablets(*topology_, table.schema,
                                                         get_replication_factor(*topology_, manifest_, table),
                                                         table.ranges, random_));
      auto& replica_sets = placement.emplace_back();
      for (topology::TabletPointer& tablet : tablets) {
        replica_sets.push_back(std::exchange(tablet, nullptr)->replicas);
        co_await maybe_yield();
      }
    }
    co_return placement;
  }

  // Returns nothing unless the racks have enough nodes, and the replication factors are the same.
  std::optional<RestorePlacement> place_as_source(const TabletSizes& sizes) {
    RestorePlacement placement;
    for (const TableBackup& table : manifest_.tables) {
      const auto has_factor = [&](const auto& shards) {
        return shards.size() == get_replication_factor(*topology_, manifest_, table);
      };
      if (table.replica_shards.size() != table.ranges.size() ||
          !std::ranges::all_of(table.replica_shards, has_factor)) {
        return std::nullopt;
      }
      auto& tablets = placement.emplace_back();
      for (const auto& shards : table.replica_shards) {
        tablets.emplace_back(std::from_range, shards | std::views::transform([this](ShardKey shard) {
                                                return create_replica(shard);
                                              }));
      }
    }
    const std::map<NodeId, NodeId> targets = match_nodes(sum_bytes_by_node(placement, sizes));
    for (topology::ReplicaLocation& replica : placement | std::views::join | std::views::join) {
      if (!targets.contains(replica.node)) {
        return std::nullopt;
      }
      replica.node = targets.at(replica.node);
      replica.shard %= topology_->find_node(replica.node)->shard_count;
    }
    return placement;
  }

  // Replaces the replicas of `placement`, and keeps their number.
  Task<> place_largest_first(RestorePlacement& placement, const TabletSizes& sizes) {
    std::vector<std::pair<std::int64_t, std::vector<topology::ReplicaLocation>*>> tablets;
    for (auto&& [replicas, size] : std::views::zip(std::views::join(placement), std::views::join(sizes))) {
      tablets.emplace_back(size, &replicas);
    }
    std::ranges::stable_sort(tablets, std::greater(), [](const auto& tablet) { return tablet.first; });
    std::vector<Candidate> candidates = list_candidates();
    for (const auto& [size, replicas] : tablets) {
      std::vector<topology::FailureDomain> used_domains;
      for (topology::ReplicaLocation& replica : *replicas) {
        Candidate& best = *std::ranges::min_element(candidates, {}, [&](const Candidate& candidate) {
          return std::pair(topology::count_rack_peers(used_domains, candidate.domain).value_or(SIZE_MAX),
                           -candidate.available_bytes);
        });
        const auto shard = std::ranges::min_element(best.shard_bytes);
        // The extra byte spreads empty tablets.
        *shard += size + 1;
        best.available_bytes -= size + 1;
        used_domains.push_back(best.domain);
        replica = create_replica({best.node, static_cast<ShardIndex>(shard - best.shard_bytes.begin())});
      }
      co_await maybe_yield();
    }
  }

 private:
  struct Candidate {
    NodeId node;
    topology::FailureDomain domain;
    std::int64_t available_bytes = 0;
    std::vector<std::int64_t> shard_bytes;
  };

  topology::ReplicaLocation create_replica(ShardKey shard) {
    return {.node = shard.first,
            .shard = shard.second,
            .incarnation = IncarnationId::generate(random_),
            .is_initial = true};
  }

  // Gives each node of the source a distinct target, if its rack's counterpart has one.
  [[nodiscard]] std::map<NodeId, NodeId> match_nodes(const BytesByNode& source_bytes) const {
    const auto source_racks = group_by_rack(source_bytes, [this](NodeId node) {
      return manifest_.racks.contains(node) ? manifest_.racks.at(node) : "";
    });
    const auto target_racks =
        group_by_rack(available_bytes_, [this](NodeId node) { return topology_->find_node(node)->rack; });
    std::map<NodeId, NodeId> targets;
    for (const auto& [source_nodes, target_nodes] : std::views::zip(source_racks, target_racks)) {
      for (const auto& [source, target] : std::views::zip(source_nodes, target_nodes)) {
        targets.emplace(source.second, target.second);
      }
    }
    return targets;
  }

  [[nodiscard]] std::vector<Candidate> list_candidates() const {
    std::vector<Candidate> candidates;
    for (const auto& [node, domain] : std::views::zip(topology_->get_nodes() | std::views::values,
                                                      topology::list_failure_domains(*topology_))) {
      if (available_bytes_.contains(node.id)) {
        candidates.push_back(
            {node.id, domain, available_bytes_.at(node.id), std::vector<std::int64_t>(node.shard_count)});
      }
    }
    return candidates;
  }

  std::shared_ptr<const topology::Topology> topology_;
  Random& random_;
  const BackupManifest& manifest_;
  BytesByNode available_bytes_;
};

}  // namespace

Task<Result<NodeSpace>> measure_node_space(BackupContext& context, NodeId node, std::stop_token stop) {
  const rpc::CallOptions options{.timeout = load_request_timeout, .stop = stop};
  const auto load = co_await context.call_shard(node, 0, messages::LoadRequest{}, options);
  if (!load) {
    co_return make_error(ErrorCode::unavailable,
                         "a restore needs every node, but node {} does not answer: {}",
                         context.get_node_name(node), load.error());
  }
  // A restore is admitted one priority below the one at which it writes, which covers the error of its
  // estimate. An empty cluster admits all that a source can have held.
  const storage::DiskBudget& budget = context.storage.get_budget();
  const bool is_empty = !has_serving_tables(*context.get_topology());
  const auto priority = is_empty ? storage::SpacePriority::reclaim : storage::SpacePriority::write;
  const std::uint64_t margin_bytes = is_empty ? empty_node_margin_bytes : 0;
  const double limit_ratio = static_cast<double>(budget.get_limit_bytes(priority)) /
                             static_cast<double>(budget.get_limit_bytes(storage::SpacePriority::recovery));
  const auto get_free_bytes = [&](std::uint64_t limit_bytes) {
    return static_cast<std::int64_t>(limit_bytes - std::min(limit_bytes, load->node_used_bytes));
  };
  co_return NodeSpace{get_free_bytes(load->node_stream_limit_bytes),
                      get_free_bytes(static_cast<std::uint64_t>(
                                         limit_ratio * static_cast<double>(load->node_rebuild_limit_bytes)) +
                                     margin_bytes)};
}

Task<Result<RestorePlacement>> place_restored_tablets(BackupContext& context, const BackupManifest& manifest,
                                                      RowSelection rows, std::stop_token stop) {
  if (manifest.tables.empty()) {
    co_return RestorePlacement();
  }
  TabletSizes max_sizes;
  TabletSizes min_sizes;
  for (const TableBackup& table : manifest.tables) {
    const std::vector<SizeEstimate> estimates = co_await estimate_tablet_sizes(table, rows);
    max_sizes.emplace_back(std::from_range, estimates | std::views::transform(&SizeEstimate::max_bytes));
    min_sizes.emplace_back(std::from_range, estimates | std::views::transform(&SizeEstimate::min_bytes));
  }
  CO_ASSIGN_OR_RETURN(const AvailableSpace space, co_await measure_available_space(context, stop));
  const BytesByNode& available_bytes = space.below_restore_limit;
  RestorePlanner planner(context, manifest, available_bytes);
  CO_ASSIGN_OR_RETURN(RestorePlacement placement, co_await planner.place_evenly());
  if (has_space_for(space.below_move_limit, placement, max_sizes)) {
    co_return placement;
  }
  // `max_sizes` can add up to more than the source had, which must fit again with the same number of
  // replicas.
  std::vector<const TabletSizes*> size_estimates{&max_sizes};
  if (std::ranges::all_of(manifest.tables, [&](const TableBackup& table) {
        return get_replication_factor(*context.get_topology(), manifest, table) ==
               manifest.keyspaces.at(table.schema.keyspace).replication_factor;
      })) {
    size_estimates.push_back(&min_sizes);
  }
  for (const TabletSizes* sizes : size_estimates) {
    if (auto source = planner.place_as_source(*sizes);
        source && has_space_for(available_bytes, *source, *sizes)) {
      context.runtime.sync_points.mark("backup.placed_as_source");
      co_return *std::move(source);
    }
    if (!available_bytes.empty()) {
      co_await planner.place_largest_first(placement, *sizes);
    }
    if (has_space_for(available_bytes, placement, *sizes)) {
      co_return placement;
    }
  }
  const TabletSizes& sizes = *size_estimates.back();
  const auto add_values = [](const BytesByNode& bytes) {
    return std::ranges::fold_left(bytes | std::views::values, std::int64_t{0}, std::plus());
  };
  co_return make_error(ErrorCode::disk_full,
                       "backup {} does not fit: it needs {} bytes for all replicas and {} for the largest, "
                       "but the {} nodes have {} bytes available",
                       manifest.id, add_values(sum_bytes_by_node(placement, sizes)),
                       std::ranges::max(std::views::join(sizes)), available_bytes.size(),
                       add_values(available_bytes));
}

}  // namespace tabletdb::backup
