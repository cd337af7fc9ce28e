// Merges the row slices of one partition by their keys. It builds only the rows that *conflict*: those that
// have the same key, but differ. Single shard.
#pragma once

#include <span>

#include "storage/table/row_columns.h"

namespace tabletdb::storage {

class SliceMerger {
 public:
  // REQUIRES: `slice` is not empty.
  void add_slice(RowSlice slice) { slices_.push_back(std::move(slice)); }

  // Cuts the added slices into ascending, disjoint ones. A row that several have, as the replicas of a
  // rebuild do, is kept once. Each key with a conflict gets a placeholder. Returns false, and leaves `output`
  // empty, if there are more than `max_conflict_count` such keys. REQUIRES: `output` is empty.
  [[nodiscard]] bool try_merge(std::size_t max_conflict_count, RowSlices& output);

  // The rest applies to the last call of try_merge(), which must have succeeded.

  [[nodiscard]] bool has_conflicts() const { return !placeholder_indexes_.empty(); }
  // Returns pieces without a partition key, whose merge has one row for each placeholder.
  // REQUIRES: the columns of the added slices still exist.
  [[nodiscard]] std::vector<Partition> build_conflicting_rows() const;
  // Replaces the placeholders by the rows of that merge.
  void resolve_conflicts(std::span<const Row> rows, RowSlices& output) const;

 private:
  struct Input {
    BytesView first_key;
    RowSlice* slice = nullptr;
  };
  struct ConflictingRow {
    const RowColumns* rows = nullptr;
    std::size_t index = 0;
    std::size_t piece = 0;
  };

  // Moves the least input to the row `first`.
  static void advance_input(std::span<Input>& inputs, std::size_t first);
  void take_conflict(std::span<Input>& inputs);

  std::vector<RowSlice> slices_;
  std::vector<Input> inputs_;
  std::vector<ConflictingRow> conflicting_rows_;
  std::vector<std::size_t> placeholder_indexes_;
};

}  // namespace tabletdb::storage
