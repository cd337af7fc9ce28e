// Tells whether a flush or compaction would write some data unchanged and to one time window, so that it can
// copy the data without building its rows. It can wrongly say no. A plain value.
#pragma once

#include <span>

#include "model/reconcile.h"
#include "model/schema.h"
#include "storage/table/data_block.h"

namespace tabletdb::storage {

class CopyCheck {
 public:
  // `dropped_column_ids` is sorted, and must outlive this object.
  explicit CopyCheck(std::span<const ColumnId> dropped_column_ids)
      : dropped_column_ids_(dropped_column_ids) {}

  // Adds those of `rows` that `times` covers.
  void add_rows(const RowColumns& rows, const RowTimes& times);
  // Needs only the outline.
  void add_block(const DataBlock& block);

  // True if there is data, and neither compact_partition() nor remove_dropped_cells() would change it.
  [[nodiscard]] bool is_unchanged(const PurgeLimits& limits) const;
  [[nodiscard]] const TimeBounds& get_bounds() const { return times_.bounds; }

 private:
  std::span<const ColumnId> dropped_column_ids_;
  RowTimes times_;
  bool needs_rewrite_ = false;
};

}  // namespace tabletdb::storage
