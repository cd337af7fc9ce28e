// Rows in the layout of a data block (storage/table/block_format.h): a column for each field, and a shape for
// each row. Building a Row costs more than compressing it, so rows that a flush or compaction leaves
// unchanged pass from the source to the writer in this form. A plain value.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include <boost/container/small_vector.hpp>

#include "model/partition_codec.h"
#include "model/time_bounds.h"
#include "storage/table/block_format.h"

namespace tabletdb::storage {

// Selects the table columns whose paths and values are decoded. Of the others, only the sizes are.
using ColumnFilter = std::function<bool(ColumnId)>;

// A number of, or an index into, the paths and the values of a CellColumn.
struct CellOffsets {
  std::size_t path = 0;
  std::size_t value = 0;
};

struct CellShape {
  ColumnId column{};
  std::uint8_t flags = 0;

  [[nodiscard]] bool has_flag(std::uint64_t flag) const { return (flags & flag) != 0; }
  [[nodiscard]] CellKind get_kind() const { return static_cast<CellKind>(flags & shape_flags::kind_mask); }
};

// The cells of a shape that belong to one table column.
struct ColumnShape {
  std::size_t column_index = 0;
  std::size_t cell_count = 0;
  CellOffsets counts;
};

struct RowShape {
  std::uint64_t flags = 0;
  std::size_t first_cell = 0;
  std::size_t cell_count = 0;
  std::size_t first_column = 0;
  std::size_t column_count = 0;
  std::size_t first_time_use = 0;
  std::size_t time_count = 0;
  bool is_inserted = false;  // See InsertedRow.
  bool is_deletion = false;  // See is_row_deletion().
};

// False for a row whose tombstones are only part of an overwrite.
[[nodiscard]] inline bool is_row_deletion(bool has_row_tombstone, bool has_cell_tombstone,
                                          bool has_live_data) {
  return has_row_tombstone || (has_cell_tombstone && !has_live_data);
}

// What refers to one time entry of a shape.
struct TimeEntryUse {
  bool has_lifetime = false;  // A marker or a value, which ends when its TTL does.
  bool has_value = false;
  bool has_dead_cell = false;  // Or a row tombstone. It has ended at the entry's expiry time.
  bool has_tombstone = false;
};

// The times of some rows or partition headers.
struct RowTimes {
  TimeBounds bounds;
  WallSeconds min_value_expiry_time = WallSeconds::max();  // A lower bound, for cells of CellKind::value.
  WallSeconds max_deletion_time;                           // The epoch if there is no tombstone.
  bool has_deletions = false;                              // A tombstone, or a cell of CellKind::expired.

  void add_tombstone(Tombstone tombstone);
  // The partition tombstone, the static cells and the range tombstones.
  void add_header(const Partition& header);
  void add(const RowTimes& other) {
    bounds.add(other.bounds);
    min_value_expiry_time = std::min(min_value_expiry_time, other.min_value_expiry_time);
    max_deletion_time = std::max(max_deletion_time, other.max_deletion_time);
    has_deletions |= other.has_deletions;
  }
};

// The size of some rows.
struct RowSizes {
  std::size_t row_count = 0;
  std::size_t cell_count = 0;
  std::size_t key_bytes = 0;
  std::size_t cell_bytes = 0;  // Of the paths and values.
};

// Where some consecutive rows lie in a CellColumn.
struct ColumnExtent {
  CellOffsets start;
  CellOffsets end;
};
using ColumnExtents = boost::container::small_vector<ColumnExtent, 16>;

// A maximal sequence of rows with one shape.
struct ShapeRun {
  std::size_t shape_index = 0;
  std::size_t first_row = 0;
  std::size_t end_row = 0;
  std::size_t first_time = 0;
  std::size_t first_offsets = 0;  // RowColumns::run_offsets has one element for each column of the shape.
};

// The encoded clustering keys and timestamps, for a reader that may not need them. Until they are decoded,
// the keys have only their sizes.
struct DeferredColumns {
  BytesView keys;
  BytesView timestamps;
};

struct RowRun;

struct RowColumns {
  BytesColumn clustering_keys;
  BytesColumn encoded_shapes;
  // Each of these three may hold one element if all of its values are equal.
  IntegerColumn timestamps;
  IntegerColumn ttls;
  IntegerColumn expiry_offsets;
  std::vector<CellColumn> cell_columns;  // Ascending by id.

  std::vector<CellShape> cell_shapes;
  std::vector<ColumnShape> column_shapes;
  std::vector<TimeEntryUse> time_uses;
  std::vector<RowShape> row_shapes;
  std::vector<ShapeRun> shape_runs;
  std::vector<CellOffsets> run_offsets;
  std::vector<CellOffsets> cell_counts;  // For each of cell_columns. Set by decode_outline().
  // Set by decode_cells() if there is one shape, and each column's paths and values have one size.
  std::optional<std::size_t> uniform_cell_bytes;
  std::optional<RowTimes> cached_times;  // Of all rows; see DataBlock::cache_times().

  // Returns false, and changes nothing, if `row` has other columns than the earlier rows.
  // REQUIRES: nothing was decoded.
  [[nodiscard]] bool try_add_row(BytesView clustering_key, const InsertedRow& row);
  // Derives the shapes and the empty cell_columns from encoded_shapes. `shape_indexes` has an element for
  // each row, or one for all. Returns false if a shape or an index is malformed.
  [[nodiscard]] bool set_shapes(const IntegerColumn& shape_indexes, std::size_t row_count);
  // Decodes the shapes, keys and times. The rows must not be used if the reader has failed.
  void decode_outline(ByteReader& reader, std::size_t row_count, std::size_t shape_count,
                      DeferredColumns* deferred = nullptr);
  // These two decode what decode_outline() has left in `deferred`. They return false if it is malformed.
  [[nodiscard]] bool decode_keys(const DeferredColumns& deferred);
  [[nodiscard]] bool decode_timestamps(const DeferredColumns& deferred);
  // Decodes what follows the outline, up to `column_count` of cell_columns. A later call replaces the result.
  void decode_cells(ByteReader& reader, const ColumnFilter& is_selected, std::size_t column_count = SIZE_MAX);

  [[nodiscard]] std::size_t get_row_count() const { return clustering_keys.get_count(); }
  [[nodiscard]] std::size_t get_memory_bytes() const;
  // Then time entry i is the marker of row i, and value i of each column is its cell.
  [[nodiscard]] bool has_only_inserted_rows() const {
    return row_shapes.size() == 1 && row_shapes[0].is_inserted;
  }
  [[nodiscard]] bool has_column(ColumnId id) const {
    return std::ranges::binary_search(cell_columns, id, {}, &CellColumn::id);
  }
  [[nodiscard]] Liveness get_liveness(std::size_t time_index) const {
    const auto get_element = [=](const IntegerColumn& column) {
      return column[std::min(time_index, column.size() - 1)];
    };
    return decode_liveness(get_element(timestamps), get_element(ttls), get_element(expiry_offsets));
  }

  // These three are for the rows in [first, last). The times need only the outline.
  [[nodiscard]] RowTimes compute_times(std::size_t first, std::size_t last) const;
  [[nodiscard]] RowSizes compute_sizes(std::size_t first, std::size_t last) const;
  // Has an element for each of cell_columns.
  [[nodiscard]] ColumnExtents compute_extents(std::size_t first, std::size_t last) const;

  // The rows of [first, last) up to the first change of shape. REQUIRES: first < last.
  [[nodiscard]] RowRun get_run(std::size_t first, std::size_t last) const;
  // Calls visit(RowRun) for the rows in [first, last).
  template <typename Visitor>
  void visit_runs(std::size_t first, std::size_t last, Visitor visit) const;
  void append_rows(std::size_t first, std::size_t last, std::vector<Row>& output) const;
};

// One cell of a RowRun.
struct CellView {
  CellShape shape;
  const Liveness& liveness;
  const CellColumn& column;
  CellOffsets offsets;

  [[nodiscard]] Cell create_empty_cell() const { return {shape.column, shape.get_kind(), liveness}; }
  [[nodiscard]] std::size_t get_path_bytes() const {
    return shape.has_flag(shape_flags::has_path) ? column.paths.get_size(offsets.path, offsets.path + 1) : 0;
  }
  [[nodiscard]] std::size_t get_value_bytes() const {
    return shape.has_flag(shape_flags::has_value) ? column.values.get_size(offsets.value, offsets.value + 1)
                                                  : 0;
  }
};

// A view of the rows in [first, last), which have one shape and so are contiguous in every column.
struct RowRun {
  const RowColumns& rows;
  const ShapeRun& run;
  const RowShape& shape;
  std::size_t first = 0;
  std::size_t last = 0;

  [[nodiscard]] std::size_t get_row_count() const { return last - first; }
  [[nodiscard]] RowRun get_part(std::size_t part_first, std::size_t part_last) const {
    return {rows, run, shape, part_first, part_last};
  }
  [[nodiscard]] BytesView get_encoded_shape() const { return rows.encoded_shapes[run.shape_index]; }
  // The index of the first time entry of `row`.
  [[nodiscard]] std::size_t get_time_index(std::size_t row) const {
    return run.first_time + ((row - run.first_row) * shape.time_count);
  }
  [[nodiscard]] std::size_t get_key_bytes() const { return rows.clustering_keys.get_size(first, last); }
  // Of the paths and values.
  [[nodiscard]] std::size_t get_cell_bytes() const {
    if (rows.uniform_cell_bytes) {
      return *rows.uniform_cell_bytes * get_row_count();
    }
    std::size_t byte_count = 0;
    visit_columns([&](const CellColumn& column, CellOffsets start, CellOffsets end) {
      byte_count +=
          column.paths.get_size(start.path, end.path) + column.values.get_size(start.value, end.value);
    });
    return byte_count;
  }
  // Needs only the outline.
  [[nodiscard]] RowTimes compute_times() const;
  // REQUIRES: both have the same number of rows.
  [[nodiscard]] bool has_equal_rows(const RowRun& other) const;

  // The index in `column_index`'s CellColumn at which `row` starts. `column_index` counts within the shape.
  [[nodiscard]] CellOffsets get_offsets(std::size_t column_index, std::size_t row) const {
    const CellOffsets start = rows.run_offsets[run.first_offsets + column_index];
    const CellOffsets counts = rows.column_shapes[shape.first_column + column_index].counts;
    return {start.path + ((row - run.first_row) * counts.path),
            start.value + ((row - run.first_row) * counts.value)};
  }
  [[nodiscard]] const CellColumn& get_column(std::size_t column_index) const {
    return rows.cell_columns[rows.column_shapes[shape.first_column + column_index].column_index];
  }
  // Calls visit(CellColumn, start, end) for each column of the shape, with the offsets of the rows in it.
  template <typename Visitor>
  void visit_columns(Visitor visit) const {
    for (std::size_t index = 0; index < shape.column_count; ++index) {
      visit(get_column(index), get_offsets(index, first), get_offsets(index, last));
    }
  }
  // Sets the tombstone and the marker of `header` to those of `row`, and calls visit(CellView) for its cells.
  template <typename Visitor>
  void visit_cells(std::size_t row, Row& header, Visitor visit) const {
    std::size_t time_index = get_time_index(row);
    const auto read_liveness = [&](std::uint64_t flag) {
      return (shape.flags & flag) != 0 ? rows.get_liveness(time_index++) : Liveness{};
    };
    const Liveness deletion = read_liveness(shape_flags::has_deletion);
    header.deletion = {deletion.timestamp, deletion.expiry_time};
    header.marker = read_liveness(shape_flags::has_marker);
    Liveness liveness = header.marker;
    const CellShape* cell = rows.cell_shapes.data() + shape.first_cell;
    for (std::size_t index = 0; index < shape.column_count; ++index) {
      CellOffsets offsets = get_offsets(index, row);
      for (const CellShape* end = cell + rows.column_shapes[shape.first_column + index].cell_count;
           cell != end; ++cell) {
        if (cell->has_flag(shape_flags::has_liveness)) {
          liveness = rows.get_liveness(time_index++);
        }
        visit(CellView{*cell, liveness, get_column(index), offsets});
        offsets.path += cell->has_flag(shape_flags::has_path) ? 1 : 0;
        offsets.value += cell->has_flag(shape_flags::has_value) ? 1 : 0;
      }
    }
  }
};

inline RowRun RowColumns::get_run(std::size_t first, std::size_t last) const {
  const ShapeRun& run = *std::ranges::upper_bound(shape_runs, first, {}, &ShapeRun::end_row);
  return {*this, run, row_shapes[run.shape_index], first, std::min(last, run.end_row)};
}

template <typename Visitor>
void RowColumns::visit_runs(std::size_t first, std::size_t last, Visitor visit) const {
  for (auto run = std::ranges::upper_bound(shape_runs, first, {}, &ShapeRun::end_row); first < last;
       first = run++->end_row) {
    visit(RowRun{*this, *run, row_shapes[run->shape_index], first, std::min(last, run->end_row)});
  }
}

// The rows in [first, last), which ascend.
struct RowSlice {
  std::shared_ptr<const RowColumns> rows;
  std::size_t first = 0;
  std::size_t last = 0;

  [[nodiscard]] BytesView get_first_key() const { return rows->clustering_keys[first]; }
  [[nodiscard]] BytesView get_last_key() const { return rows->clustering_keys[last - 1]; }
  // The index of the first row whose key is not less than `key`, or `last`. REQUIRES: first < last.
  [[nodiscard]] std::size_t find_lower_bound(BytesView key) const {
    return get_last_key() < key ? last : rows->clustering_keys.find_lower_bound(key, first, last - 1);
  }
  [[nodiscard]] RowTimes compute_times() const { return rows->compute_times(first, last); }
  // Covers the times of the slice, and may be those of its whole block.
  [[nodiscard]] RowTimes estimate_times() const {
    return rows->cached_times ? *rows->cached_times : compute_times();
  }
  // Appends to PackedPartition::rows. REQUIRES: rows->has_only_inserted_rows().
  void pack_rows(Bytes& output) const;
  // The sum of estimate_size() of the rows.
  [[nodiscard]] std::size_t estimate_size() const;
};

using RowSlices = boost::container::small_vector<RowSlice, 1>;

}  // namespace tabletdb::storage
