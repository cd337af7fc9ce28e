#include "coordinator/read_time.h"

#include "model/dead_data.h"

namespace tabletdb::coordinator {

namespace {

// Also counts a value that a compaction has dropped, since that replica may have missed its renewal.
bool has_expiry_within(const PackedPartition& partition, bool is_reversed, ReadPeriod period) {
  const auto is_within = [&](WallSeconds time) { return period.first < time && time <= period.last; };
  const auto expires = [&](const Cell& cell) {
    return !cell.is_tombstone() && is_within(cell.get_end_time());
  };
  Row row;
  for (PackedRowReader reader(partition, is_reversed);
       reader.get_remaining_count() > 0 && reader.read_row(row);) {
    if (is_within(row.marker.get_end_time()) || std::ranges::any_of(row.cells, expires)) {
      return true;
    }
  }
  return std::ranges::any_of(partition.header.static_cells, expires);
}

}  // namespace

WallSeconds get_last_possible_second(const Runtime& runtime) {
  const ClockBounds bounds = runtime.cluster_clock.get_bounds();
  return bounds.is_synchronized ? std::chrono::floor<std::chrono::seconds>(bounds.upper) : last_expiry_time;
}

bool has_expiry_within(const PackedResult& result, ReadPeriod period) {
  return period.first < period.last && std::ranges::any_of(
                                           result.partitions,
                                           [&](const PackedPartition& partition) {
                                             return has_expiry_within(partition, result.is_reversed, period);
                                           });
}

bool confirms_expiry(const PackedResult& repetition, const PackedResult& result, ReadPeriod period) {
  const auto get_key = [](const PackedPartition& partition) -> auto& { return partition.header.key; };
  return std::ranges::all_of(result.partitions, [&](const PackedPartition& partition) {
    const auto repeated = std::ranges::lower_bound(repetition.partitions, get_key(partition), {}, get_key);
    return (repeated != repetition.partitions.end() && *repeated == partition) ||
           !has_expiry_within(partition, result.is_reversed, period);
  });
}

}  // namespace tabletdb::coordinator
