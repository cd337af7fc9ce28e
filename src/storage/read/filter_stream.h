// A stream that edits each chunk of another. Single shard.
#pragma once

#include "model/reconcile.h"
#include "storage/table/partition_stream.h"

namespace tabletdb::storage {

class FilterStream final : public PartitionStream {
 public:
  FilterStream(std::unique_ptr<PartitionStream> source, std::function<void(Partition&)> filter)
      : source_(std::move(source)), filter_(std::move(filter)) {}

  Task<Result<std::optional<PartitionChunk>>> read_chunk() override {
    CO_ASSIGN_OR_RETURN(std::optional<PartitionChunk> chunk, co_await source_->read_chunk());
    if (chunk) {
      filter_(chunk->partition);
    }
    co_return chunk;
  }
  [[nodiscard]] bool has_overwrites() const override { return source_->has_overwrites(); }

 private:
  std::unique_ptr<PartitionStream> source_;
  std::function<void(Partition&)> filter_;
};

[[nodiscard]] inline std::unique_ptr<PartitionStream> filter_stream(std::unique_ptr<PartitionStream> source,
                                                                    std::function<void(Partition&)> filter) {
  return std::make_unique<FilterStream>(std::move(source), std::move(filter));
}

// Removes the values and row markers whose Liveness satisfies `is_removed`.
template <typename Predicate>
void remove_values_if(Partition& partition, Predicate is_removed) {
  const auto is_cell_removed = [&](const Cell& cell) {
    return cell.kind == CellKind::value && is_removed(cell.liveness);
  };
  std::erase_if(partition.static_cells, is_cell_removed);
  for (Row& row : partition.rows) {
    std::erase_if(row.cells, is_cell_removed);
    if (is_removed(row.marker)) {
      row.marker = {};
    }
  }
  remove_empty_rows(partition);
}

}  // namespace tabletdb::storage
