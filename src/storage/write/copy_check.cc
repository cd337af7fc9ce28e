#include "storage/write/copy_check.h"

namespace tabletdb::storage {

void CopyCheck::add_rows(const RowColumns& rows, std::size_t first, std::size_t last) {
  needs_rewrite_ |=
      std::ranges::any_of(dropped_column_ids_, [&](ColumnId id) { return rows.has_column(id); });
  rows.visit_runs(first, last, [&](const RowRun& run) { times_.add(run.compute_times()); });
}

void CopyCheck::add_header(const Partition& header) {
  times_.bounds.add(compute_time_bounds(header.deletion));
  for (const RangeTombstone& tombstone : header.range_tombstones) {
    times_.bounds.add(compute_time_bounds(tombstone.deletion));
  }
  for (const Cell& cell : header.static_cells) {
    times_.add_cell(cell);
    needs_rewrite_ |= std::ranges::binary_search(dropped_column_ids_, cell.column);
  }
}

void CopyCheck::add_block(const DataBlock& block) {
  add_rows(block.get_rows(), 0, block.get_rows().get_row_count());
  if (const std::optional<std::vector<Partition>> headers = block.read_headers()) {
    std::ranges::for_each(*headers, [&](const Partition& header) { add_header(header); });
  } else {
    // The stream reports the malformed header when it reads the block's chunks.
    needs_rewrite_ = true;
    times_.bounds.add({no_timestamp, max_timestamp});
  }
}

bool CopyCheck::is_unchanged(const PurgeLimits& limits) const {
  const TimeBounds& bounds = times_.bounds;
  if (needs_rewrite_ || bounds.is_empty() || times_.min_value_expiry_time <= limits.now) {
    return false;
  }
  if (bounds.min_end_time == WallSeconds::max()) {
    return true;
  }
  // Apart from `write_times`, what is purged would also be with an earlier timestamp or end time. So it is
  // enough to test a tombstone and an expiring marker with the earliest of both.
  PurgeLimits wide_limits = limits;
  wide_limits.write_times = PurgeLimits{}.write_times;
  Partition probe{.deletion = {bounds.min_timestamp, bounds.min_end_time},
                  .rows = {{.marker = {bounds.min_timestamp, 1, bounds.min_end_time}}}};
  compact_partition(probe, wide_limits);
  return probe.deletion.is_present() && !probe.rows.empty();
}

}  // namespace tabletdb::storage
