#include "storage/compaction/shadow_merge.h"

#include "model/reconcile.h"
#include "storage/read/filter_stream.h"

namespace tabletdb::storage {

namespace {

void remove_newer_data(Partition& partition, Timestamp last_timestamp) {
  const auto clear_if_newer = [&](auto& stamped) {
    if (stamped.timestamp > last_timestamp) {
      stamped = {};
    }
  };
  // A row needs its original key for as long as it lasts.
  const auto is_newer = [&](const Cell& cell) {
    return cell.liveness.timestamp > last_timestamp && cell.column != original_key_column;
  };
  clear_if_newer(partition.deletion);
  std::erase_if(partition.static_cells, is_newer);
  std::erase_if(partition.range_tombstones,
                [&](const RangeTombstone& range) { return range.deletion.timestamp > last_timestamp; });
  for (Row& row : partition.rows) {
    clear_if_newer(row.marker);
    clear_if_newer(row.deletion);
    std::erase_if(row.cells, is_newer);
  }
  remove_empty_rows(partition);
}

}  // namespace

std::unique_ptr<PartitionStream> merge_with_shadows(std::vector<std::unique_ptr<PartitionStream>> inputs,
                                                    std::vector<std::unique_ptr<PartitionStream>> shadows,
                                                    Timestamp max_input_timestamp) {
  for (std::unique_ptr<PartitionStream>& shadow : shadows) {
    inputs.push_back(filter_stream(std::move(shadow), [=](Partition& partition) {
      remove_values_if(partition,
                       [=](const Liveness& liveness) { return liveness.timestamp <= max_input_timestamp; });
    }));
  }
  return filter_stream(merge_streams_detecting_overwrites(std::move(inputs)),
                       [=](Partition& partition) { remove_newer_data(partition, max_input_timestamp); });
}

}  // namespace tabletdb::storage
