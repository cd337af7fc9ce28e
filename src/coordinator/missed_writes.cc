#include "coordinator/missed_writes.h"

#include <algorithm>

#include "model/timestamp_range.h"

namespace tabletdb::coordinator {

namespace {

constexpr std::size_t partition_overhead_bytes = 160;

std::size_t estimate_bytes(const std::vector<ClusteringRange>& ranges) {
  return std::ranges::fold_left(ranges, 0UZ, [](std::size_t bytes, const ClusteringRange& range) {
    return bytes + sizeof range + range.start.size() + range.end.size();
  });
}

ClusteringRange get_row_range(const Bytes& clustering_key) { return {clustering_key, clustering_key + '\0'}; }

}  // namespace

std::vector<ClusteringRange> list_written_ranges(const Partition& partition) {
  std::vector<ClusteringRange> ranges;
  ranges.reserve(partition.rows.size() + partition.range_tombstones.size());
  for (const Row& row : partition.rows) {
    ranges.push_back(get_row_range(row.clustering_key));
  }
  for (const RangeTombstone& tombstone : partition.range_tombstones) {
    ranges.push_back(tombstone.range);
  }
  if (ranges.empty()) {
    ranges.push_back(get_row_range({}));
  }
  return ranges;
}

void normalize_ranges(std::vector<ClusteringRange>& ranges) {
  std::ranges::sort(ranges, {}, &ClusteringRange::start);
  std::vector<ClusteringRange> disjoint;
  for (ClusteringRange& range : ranges) {
    if (disjoint.empty() || disjoint.back().end < range.start) {
      disjoint.push_back(std::move(range));
    } else if (disjoint.back().end < range.end) {
      disjoint.back().end = std::move(range.end);
    }
  }
  ranges = std::move(disjoint);
}

ClusteringRange compute_hull(const std::vector<ClusteringRange>& ranges) {
  return {std::ranges::min_element(ranges, {}, &ClusteringRange::start)->start,
          std::ranges::max_element(ranges, {}, &ClusteringRange::end)->end};
}

void MissedWrites::add(const topology::TabletRecord& tablet, const Partition& partition) {
  add(tablet, Region{partition.key, list_written_ranges(partition), get_timestamp_range(partition).min});
}

void MissedWrites::add(const topology::TabletRecord& tablet, Region region) {
  std::pair key(tablet.table, std::move(region.key));
  if (used_bytes_ > max_bytes && !partitions_.contains(key)) {
    overflowed_tablets_.emplace(tablet.table, tablet.range);
    return;
  }
  const auto [entry, is_new] = partitions_.try_emplace(std::move(key));
  used_bytes_ += estimate_bytes(region.ranges) +
                 (is_new ? partition_overhead_bytes + entry->first.second.bytes.size() : 0);
  entry->second.min_timestamp = std::min(entry->second.min_timestamp, region.min_timestamp);
  std::vector<ClusteringRange>& ranges = entry->second.ranges;
  ranges.append_range(std::move(region.ranges));
  if (used_bytes_ > max_bytes / 2) {
    used_bytes_ -= estimate_bytes(ranges);
    ranges = std::vector{compute_hull(ranges)};
    used_bytes_ += estimate_bytes(ranges);
  }
}

std::vector<MissedWrites::Entry> MissedWrites::take_entries(
    const topology::Topology& topology, std::size_t count,
    const std::function<bool(const topology::TabletRecord&)>& is_ready) {
  std::vector<Entry> entries;
  for (auto next = partitions_.begin(); next != partitions_.end() && entries.size() < count;) {
    const auto [table, key] = next->first;
    const topology::TabletPointer tablet = topology.find_tablet(table, key.token);
    if (tablet && !is_ready(*tablet)) {
      // Skips the rest of the tablet. The loop handles the keys with its last token.
      const auto last = partitions_.lower_bound({table, {tablet->range.get_last_token()}});
      next = key.token == tablet->range.get_last_token() ? std::next(next) : last;
      continue;
    }
    used_bytes_ -= estimate_bytes(next->second.ranges) + partition_overhead_bytes + key.bytes.size();
    if (tablet) {
      normalize_ranges(next->second.ranges);
      entries.push_back({table, {key, std::move(next->second.ranges), next->second.min_timestamp}});
    }
    next = partitions_.erase(next);
  }
  return entries;
}

}  // namespace tabletdb::coordinator
