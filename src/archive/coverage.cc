#include "archive/coverage.h"

#include "topology/batch_log_table.h"

namespace tabletdb::archive {

namespace {

void add_tablet(backup::QuorumPlacement& placement, const topology::Topology& topology,
                const topology::TabletRecord& tablet, std::uint32_t quorum_size) {
  placement.min_quorum_size = std::min(placement.min_quorum_size, quorum_size);
  std::map<std::string_view, std::set<std::size_t>> rack_slots;
  const auto add_replica = [&](NodeId node, std::size_t slot) {
    const topology::NodeRecord* record = topology.find_node(node);
    if (record == nullptr || record->is_removed()) {
      return;
    }
    placement.replica_nodes.insert(node);
    std::set<std::size_t>& slots = rack_slots[record->rack];
    slots.insert(slot);
    if (slots.size() >= quorum_size) {
      placement.quorum_racks.insert(record->rack);
    }
  };
  for (std::size_t slot = 0; slot < tablet.replicas.size(); ++slot) {
    add_replica(tablet.replicas[slot].node, slot);
  }
  if (tablet.move) {
    add_replica(tablet.move->destination.node, tablet.move->slot);
  }
}

bool is_covered(const ShardReport& report, TimeInterval interval) {
  return interval.end <= interval.start ||
         std::ranges::any_of(report.covered_intervals, [&](const TimeInterval& covered) {
           return covered.start <= interval.start && interval.end <= covered.end;
         });
}

}  // namespace

bool can_be_quorum(const std::set<NodeId>& nodes, const backup::QuorumPlacement& placement,
                   const topology::Topology& topology) {
  if (nodes.size() < placement.min_quorum_size) {
    return false;
  }
  std::set<std::string> racks;
  for (const NodeId node : nodes) {
    const topology::NodeRecord* record = topology.find_node(node);
    racks.insert(record != nullptr ? record->rack : "");
  }
  return racks.size() > 1 || placement.quorum_racks.contains(*racks.begin());
}

Task<backup::QuorumPlacement> compute_placement(std::shared_ptr<const topology::Topology> topology) {
  backup::QuorumPlacement placement;
  for (const auto& [id, table] : topology->get_tables()) {
    if (table->state != topology::TableState::serving) {
      continue;
    }
    const bool needs_majority = table->schema.options.consistency_floor != Consistency::one;
    for (const topology::TabletPointer& tablet : topology->list_tablets(id)) {
      add_tablet(placement, *topology, *tablet, needs_majority ? tablet->get_majority_count() : 1);
      co_await maybe_yield();
    }
  }
  co_return placement;
}

Task<topology::PrimaryHorizons> collect_purge_horizons(std::shared_ptr<const topology::Topology> topology) {
  topology::PrimaryHorizons horizons;
  for (const auto& [id, table] : topology->get_tables()) {
    if (table->state != topology::TableState::serving || topology::is_batch_log(table->schema)) {
      continue;
    }
    topology::PrimaryHorizon horizon{WallSeconds::max(), true};
    for (const topology::TabletPointer& tablet : topology->list_tablets(id)) {
      horizon.purge_horizon = std::min(horizon.purge_horizon, tablet->purge_horizon);
      horizon.includes_nanoseconds &= tablet->purges_nanoseconds();
      co_await maybe_yield();
    }
    if (horizon.purge_horizon > WallSeconds() && horizon.purge_horizon < WallSeconds::max()) {
      horizons[id] = horizon;
    }
  }
  co_return horizons;
}

void add_listed_segments(ListedIntervals& listed_intervals, const backup::Checkpoint& checkpoint) {
  const auto [start, end] = checkpoint.interval;
  for (const SegmentInfo& segment : checkpoint.segments) {
    TimeInterval& listed = listed_intervals[segment.key];
    listed = {listed.end == start ? listed.start : start, end};
  }
  std::erase_if(listed_intervals,
                [&](const auto& entry) { return entry.second.end + backup::max_arrival_spread < end; });
}

void withdraw_empty_holes(backup::Checkpoint& checkpoint, const NodeReports& reports,
                          const ListedIntervals& listed_intervals) {
  std::erase_if(checkpoint.hole_end_times, [&](const auto& hole) {
    const TimeInterval interval{checkpoint.interval.end - backup::max_arrival_spread, hole.second};
    const auto is_unlisted = [&](const SegmentInfo& segment) {
      const auto entry = listed_intervals.find(segment.key);
      return segment.overlaps(interval) &&
             (entry == listed_intervals.end() ||
              !entry->second.contains(std::max(segment.min_arrival_time, interval.start + 1us)) ||
              !entry->second.contains(std::min(segment.max_arrival_time, interval.end)));
    };
    const auto is_complete = [&](const ShardReport& shard) {
      return is_covered(shard, interval) && std::ranges::none_of(shard.segments, is_unlisted);
    };
    const auto report = reports.find(hole.first);
    return report != reports.end() && std::ranges::all_of(report->second.shards, is_complete);
  });
}

Coverage compute_coverage(const backup::Checkpoint& previous, const Boundary& boundary,
                          const NodeReports& reports, const topology::Topology& topology) {
  const TimeInterval interval{previous.interval.end, boundary.time};
  Coverage coverage;
  for (const auto& [node, report] : reports) {
    if (previous.retired_nodes.contains(node)) {
      continue;
    }
    // A node that never completes its start must not hold back the watermark.
    const bool may_have_writes = !report.is_silent || previous.placement.replica_nodes.contains(node) ||
                                 boundary.placement.replica_nodes.contains(node);
    for (const ShardReport& shard : report.shards) {
      const bool is_reported = shard.end_time >= interval.end;
      if (!is_covered(shard, {interval.start, std::min(interval.end, shard.end_time)}) ||
          (!is_reported && may_have_writes && report.is_final)) {
        coverage.hole_nodes.insert(node);
      } else if (!is_reported && may_have_writes) {
        coverage.pending_nodes.insert(node);
      }
    }
  }
  std::erase_if(coverage.pending_nodes, [&](NodeId node) { return coverage.hole_nodes.contains(node); });

  std::set<NodeId> nodes = coverage.hole_nodes;
  for (const auto& [node, end_time] : previous.hole_end_times) {
    // The next report of a node that has just returned can withdraw its hole.
    const bool may_be_withdrawn =
        coverage.pending_nodes.contains(node) && !reports.at(node).is_silent &&
        std::ranges::all_of(reports.at(node).shards, &std::string::empty, &ShardReport::error);
    if (end_time + backup::max_arrival_spread > interval.start && !may_be_withdrawn) {
      nodes.insert(node);
    }
  }
  const auto has_gap = [&] {
    return can_be_quorum(nodes, previous.placement, topology) ||
           can_be_quorum(nodes, boundary.placement, topology);
  };
  if (has_gap()) {
    coverage.gap_nodes = nodes;
  }
  nodes.insert(coverage.pending_nodes.begin(), coverage.pending_nodes.end());
  coverage.may_have_gap = has_gap();
  return coverage;
}

}  // namespace tabletdb::archive
