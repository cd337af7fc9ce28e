#include "storage/table/row_columns.h"

#include <numeric>

#include "model/reconcile.h"
#include "storage/table/vector_clones.h"

namespace tabletdb::storage {
namespace {

constexpr std::uint8_t inserted_cell_flags = shape_flags::has_value | std::to_underlying(CellKind::value);

std::size_t count_flag(std::uint64_t flags, std::uint64_t flag) { return (flags & flag) != 0 ? 1 : 0; }

void add_time_use(TimeEntryUse& use, CellShape cell) {
  const CellKind kind = cell.get_kind();
  const bool has_end_time = cell.column != original_key_column;  // See TimeBounds::add_cell().
  use.has_value |= kind == CellKind::value;
  use.has_lifetime |= has_end_time && kind == CellKind::value;
  use.has_dead_cell |= has_end_time && kind != CellKind::value;
  use.has_tombstone |= kind == CellKind::deleted || kind == CellKind::collection_deleted;
}

// Returns false if `encoded` is malformed. ColumnShape::column_index is not set.
bool parse_shape(RowColumns& rows, BytesView encoded) {
  ByteReader reader(encoded);
  RowShape shape{.flags = reader.read_varint(),
                 .first_cell = rows.cell_shapes.size(),
                 .first_column = rows.column_shapes.size(),
                 .first_time_use = rows.time_uses.size()};
  if ((shape.flags & shape_flags::has_deletion) != 0) {
    rows.time_uses.push_back({.has_dead_cell = true, .has_tombstone = true});
  }
  bool has_liveness = (shape.flags & shape_flags::has_marker) != 0;
  if (has_liveness) {
    rows.time_uses.push_back({.has_lifetime = true});
  }
  shape.is_inserted = shape.flags == shape_flags::has_marker;
  for (; !reader.get_remaining().empty(); ++shape.cell_count) {
    const std::uint64_t code = reader.read_varint();
    const CellShape cell{static_cast<ColumnId>(code >> shape_flags::column_shift),
                         static_cast<std::uint8_t>(code % (1U << shape_flags::column_shift))};
    if (shape.cell_count > 0 && rows.cell_shapes.back().column > cell.column) {
      return false;
    }
    if (shape.cell_count == 0 || rows.cell_shapes.back().column != cell.column) {
      rows.column_shapes.emplace_back();
      ++shape.column_count;
    }
    rows.cell_shapes.push_back(cell);
    ColumnShape& column = rows.column_shapes.back();
    ++column.cell_count;
    column.counts.path += count_flag(cell.flags, shape_flags::has_path);
    column.counts.value += count_flag(cell.flags, shape_flags::has_value);
    if (cell.has_flag(shape_flags::has_liveness)) {
      rows.time_uses.emplace_back();
      has_liveness = true;
    }
    if (has_liveness) {
      add_time_use(rows.time_uses.back(), cell);
    }
    shape.is_inserted = shape.is_inserted && cell.flags == inserted_cell_flags;
  }
  shape.time_count = rows.time_uses.size() - shape.first_time_use;
  const auto uses = std::span(rows.time_uses).subspan(shape.first_time_use);
  shape.is_deletion = is_row_deletion((shape.flags & shape_flags::has_deletion) != 0,
                                      std::ranges::any_of(uses, &TimeEntryUse::has_tombstone),
                                      std::ranges::any_of(uses, &TimeEntryUse::has_lifetime));
  rows.row_shapes.push_back(shape);
  return !reader.has_failed();
}

// Derives the shapes and the ids of the columns from rows.encoded_shapes. Returns false if one is malformed.
bool parse_shapes(RowColumns& rows) {
  const BytesColumn& encoded = rows.encoded_shapes;
  rows.cell_shapes.reserve(encoded.get_data_bytes());
  rows.column_shapes.reserve(encoded.get_count() == 1 ? encoded.get_data_bytes() : 0);
  for (std::size_t index = 0; index < encoded.get_count(); ++index) {
    if (!parse_shape(rows, encoded[index])) {
      return false;
    }
  }
  boost::container::small_vector<ColumnId, 32> ids;
  for (auto cell = rows.cell_shapes.begin(); const ColumnShape& column : rows.column_shapes) {
    ids.push_back(cell->column);
    cell += static_cast<std::ptrdiff_t>(column.cell_count);
  }
  auto sorted_ids = ids;
  std::ranges::sort(sorted_ids);
  sorted_ids.erase(std::ranges::unique(sorted_ids).begin(), sorted_ids.end());
  for (auto [column, id] : std::views::zip(rows.column_shapes, ids)) {
    column.column_index = std::ranges::lower_bound(sorted_ids, id) - sorted_ids.begin();
  }
  rows.cell_columns.reserve(sorted_ids.size());
  for (const ColumnId id : sorted_ids) {
    rows.cell_columns.emplace_back(id);
  }
  rows.cell_counts.resize(sorted_ids.size());
  rows.run_offsets.reserve(rows.column_shapes.size());
  return true;
}

std::size_t count_time_entries(const RowColumns& rows) {
  if (rows.shape_runs.empty()) {
    return 0;
  }
  const ShapeRun& run = rows.shape_runs.back();
  return run.first_time + ((run.end_row - run.first_row) * rows.row_shapes[run.shape_index].time_count);
}

void add_shape_run(RowColumns& rows, std::size_t shape_index, std::size_t first_row, std::size_t end_row) {
  rows.shape_runs.push_back(
      {shape_index, first_row, end_row, count_time_entries(rows), rows.run_offsets.size()});
  const RowShape& shape = rows.row_shapes[shape_index];
  for (const ColumnShape& column :
       std::span(rows.column_shapes).subspan(shape.first_column, shape.column_count)) {
    CellOffsets& counts = rows.cell_counts[column.column_index];
    rows.run_offsets.push_back(counts);
    counts.path += (end_row - first_row) * column.counts.path;
    counts.value += (end_row - first_row) * column.counts.value;
  }
}

// Returns one element if all values are equal.
IntegerColumn decode_compact_integers(ByteReader& reader, std::size_t count) {
  return decode_integers(reader, is_constant_column(reader) ? std::min<std::size_t>(count, 1) : count);
}

bool add_shape_runs(RowColumns& rows, const IntegerColumn& indexes, std::size_t row_count) {
  if (indexes.size() > 1) {
    const std::size_t run_count = std::inner_product(indexes.begin() + 1, indexes.end(), indexes.begin(), 1UZ,
                                                     std::plus(), std::not_equal_to());
    rows.shape_runs.reserve(run_count);
    rows.run_offsets.reserve(run_count * rows.column_shapes.size() / std::max(rows.row_shapes.size(), 1UZ));
  }
  for (auto run = indexes.begin(); run != indexes.end();) {
    const std::uint64_t shape_index = *run;
    if (shape_index >= rows.row_shapes.size()) {
      return false;
    }
    const std::size_t first_row = run - indexes.begin();
    run = std::find_if(run, indexes.end(), [=](std::uint64_t index) { return index != shape_index; });
    add_shape_run(rows, shape_index, first_row, run == indexes.end() ? row_count : run - indexes.begin());
  }
  return true;
}

// Of the markers with the time entries [first, last). REQUIRES: first < last.
VECTOR_CLONES TimeBounds compute_marker_bounds(const RowColumns& rows, std::size_t first, std::size_t last) {
  const auto get_range = [&](const IntegerColumn& column) {
    std::ranges::min_max_result range{std::numeric_limits<std::int64_t>::max(),
                                      std::numeric_limits<std::int64_t>::min()};
    for (const std::uint64_t value :
         column.size() == 1 ? std::span(column) : std::span(column).subspan(first, last - first)) {
      range.min = std::min(range.min, static_cast<std::int64_t>(value));
      range.max = std::max(range.max, static_cast<std::int64_t>(value));
    }
    return range;
  };
  const auto timestamps = get_range(rows.timestamps);
  TimeBounds bounds{timestamps.min, timestamps.max};
  const auto add_end_time = [&](WallSeconds end_time) {
    bounds.min_end_time = std::min(bounds.min_end_time, end_time);
    bounds.max_end_time = std::max(bounds.max_end_time, end_time);
  };
  const auto ttls = get_range(rows.ttls);
  const auto offsets = get_range(rows.expiry_offsets);
  if (ttls.min == ttls.max && offsets.min == offsets.max) {
    // The end time then rises with the timestamp.
    for (const Timestamp timestamp : {timestamps.min, timestamps.max}) {
      add_end_time(decode_liveness(timestamp, ttls.min, offsets.min).get_end_time());
    }
    return bounds;
  }
  for (std::size_t index = first; index < last; ++index) {
    add_end_time(rows.get_liveness(index).get_end_time());
  }
  return bounds;
}

void add_time_entry(RowTimes& times, TimeEntryUse use, const Liveness& liveness) {
  if (!liveness.is_present()) {
    return;
  }
  times.bounds.add(TimeBounds{liveness.timestamp, liveness.timestamp});
  if (use.has_lifetime) {
    times.bounds.add(liveness.timestamp, liveness.get_end_time());
  }
  if (use.has_value) {
    times.min_value_expiry_time = std::min(times.min_value_expiry_time, liveness.get_end_time());
  }
  if (use.has_dead_cell) {
    times.bounds.add(liveness.timestamp, liveness.expiry_time);
    times.has_deletions = true;
  }
  if (use.has_tombstone) {
    times.max_deletion_time = std::max(times.max_deletion_time, liveness.expiry_time);
  }
}

void add_run_times(RowTimes& times, const RowRun& run) {
  std::size_t time_index = run.get_time_index(run.first);
  if (run.shape.is_inserted) {
    const TimeBounds bounds = compute_marker_bounds(run.rows, time_index, run.get_time_index(run.last));
    return times.add({bounds, run.shape.cell_count > 0 ? bounds.min_end_time : WallSeconds::max()});
  }
  const auto uses = std::span(run.rows.time_uses).subspan(run.shape.first_time_use, run.shape.time_count);
  for (std::size_t row = run.first; row < run.last; ++row) {
    for (const TimeEntryUse use : uses) {
      add_time_entry(times, use, run.rows.get_liveness(time_index++));
    }
  }
}

}  // namespace

void RowTimes::add_tombstone(Tombstone tombstone) {
  add_time_entry(*this, {.has_dead_cell = true, .has_tombstone = true},
                 {tombstone.timestamp, 0, tombstone.deletion_time});
}

void RowTimes::add_header(const Partition& header) {
  add_tombstone(header.deletion);
  for (const RangeTombstone& tombstone : header.range_tombstones) {
    add_tombstone(tombstone.deletion);
  }
  for (const Cell& cell : header.static_cells) {
    TimeEntryUse use;
    add_time_use(use, {cell.column, std::to_underlying(cell.kind)});
    add_time_entry(*this, use, cell.liveness);
  }
}

bool RowColumns::try_add_row(BytesView clustering_key, const InsertedRow& row) {
  if (shape_runs.empty()) {
    Bytes shape;
    ByteWriter writer(shape);
    writer.write_varint(shape_flags::has_marker);
    for (const InsertedRow::Value& value : row.values) {
      writer.write_varint(encode_cell_shape(value.column, inserted_cell_flags));
    }
    encoded_shapes.append(shape);
    parse_shapes(*this);
    add_shape_run(*this, 0, 0, 0);
  } else if (!std::ranges::equal(cell_columns, row.values, {}, &CellColumn::id,
                                 &InsertedRow::Value::column)) {
    return false;
  }
  ++shape_runs[0].end_row;
  clustering_keys.append(clustering_key);
  timestamps.push_back(row.marker.timestamp);
  ttls.push_back(row.marker.ttl_seconds);
  expiry_offsets.push_back(compute_expiry_offset(row.marker));
  for (auto column = cell_columns.begin(); const InsertedRow::Value& value : row.values) {
    column++->values.append(value.bytes);
  }
  return true;
}

bool RowColumns::set_shapes(const IntegerColumn& shape_indexes, std::size_t row_count) {
  return parse_shapes(*this) && add_shape_runs(*this, shape_indexes, row_count);
}

void RowColumns::decode_outline(ByteReader& reader, std::size_t row_count, std::size_t shape_count,
                                DeferredColumns* deferred) {
  encoded_shapes = BytesColumn::decode(reader, shape_count);
  const IntegerColumn shape_indexes = decode_compact_integers(reader, reader.has_failed() ? 0 : row_count);
  if (reader.has_failed() || !set_shapes(shape_indexes, row_count)) {
    return reader.set_failed();
  }
  const std::size_t time_count = count_time_entries(*this);
  if (deferred != nullptr) {
    deferred->keys = reader.get_remaining();
    clustering_keys = BytesColumn::decode_sizes(reader, row_count);
    deferred->timestamps = reader.get_remaining();
    skip_integers(reader, time_count);
  } else {
    clustering_keys = BytesColumn::decode(reader, row_count);
    timestamps = decode_compact_integers(reader, time_count);
  }
  ttls = decode_compact_integers(reader, time_count);
  expiry_offsets = decode_compact_integers(reader, time_count);
}

bool RowColumns::decode_keys(const DeferredColumns& deferred) {
  ByteReader reader(deferred.keys);
  clustering_keys = BytesColumn::decode(reader, get_row_count());
  return !reader.has_failed();
}

bool RowColumns::decode_timestamps(const DeferredColumns& deferred) {
  ByteReader reader(deferred.timestamps);
  timestamps = decode_compact_integers(reader, count_time_entries(*this));
  return !reader.has_failed();
}

void RowColumns::decode_cells(ByteReader& reader, const ColumnFilter& is_selected, std::size_t column_count) {
  for (auto [column, counts] : std::views::zip(
           std::span(cell_columns).first(std::min(column_count, cell_columns.size())), cell_counts)) {
    const auto decode = is_selected(column.id) ? &BytesColumn::decode : &BytesColumn::decode_sizes;
    column.paths = decode(reader, counts.path);
    column.values = decode(reader, counts.value);
  }
  uniform_cell_bytes.reset();
  const auto is_uniform = [](const CellColumn& column) {
    return column.paths.get_uniform_size() && column.values.get_uniform_size();
  };
  if (shape_runs.size() == 1 && column_count >= cell_columns.size() && !reader.has_failed() &&
      std::ranges::all_of(cell_columns, is_uniform)) {
    uniform_cell_bytes = get_run(0, 1).get_cell_bytes();
  }
}

RowTimes RowColumns::compute_times(std::size_t first, std::size_t last) const {
  if (cached_times && last - first == get_row_count()) {
    return *cached_times;
  }
  RowTimes times;
  visit_runs(first, last, [&](const RowRun& run) { add_run_times(times, run); });
  return times;
}

ColumnExtents RowColumns::compute_extents(std::size_t first, std::size_t last) const {
  ColumnExtents extents(cell_columns.size());
  std::size_t unseen_count = extents.size();
  boost::container::small_vector<bool, ColumnExtents::static_capacity> is_seen(extents.size());
  // Most rows have most columns, so each search ends after a few runs.
  const auto search_runs = [&](const auto& runs, CellOffsets ColumnExtent::* bound, auto get_row) {
    for (auto run = runs.begin(); run != runs.end() && unseen_count > 0; ++run) {
      const RowRun rows{*this, *run, row_shapes[run->shape_index]};
      for (std::size_t index = 0; index < rows.shape.column_count; ++index) {
        const std::size_t column = column_shapes[rows.shape.first_column + index].column_index;
        if (!std::exchange(is_seen[column], true)) {
          extents[column].*bound = rows.get_offsets(index, get_row(*run));
          --unseen_count;
        }
      }
    }
  };
  const auto first_run = std::ranges::upper_bound(shape_runs, first, {}, &ShapeRun::end_row);
  const std::span runs(first_run,
                       std::ranges::lower_bound(first_run, shape_runs.end(), last, {}, &ShapeRun::first_row));
  search_runs(runs, &ColumnExtent::start,
              [=](const ShapeRun& run) { return std::max(first, run.first_row); });
  unseen_count = extents.size() - unseen_count;
  std::ranges::fill(is_seen, false);
  search_runs(std::views::reverse(runs), &ColumnExtent::end,
              [=](const ShapeRun& run) { return std::min(last, run.end_row); });
  return extents;
}

RowSizes RowColumns::compute_sizes(std::size_t first, std::size_t last) const {
  RowSizes sizes{.row_count = last - first, .key_bytes = clustering_keys.get_size(first, last)};
  visit_runs(first, last,
             [&](const RowRun& run) { sizes.cell_count += run.get_row_count() * run.shape.cell_count; });
  if (shape_runs.size() == 1) {
    sizes.cell_bytes = get_run(first, last).get_cell_bytes();
    return sizes;
  }
  for (const auto& [column, extent] : std::views::zip(cell_columns, compute_extents(first, last))) {
    sizes.cell_bytes += column.paths.get_size(extent.start.path, extent.end.path) +
                        column.values.get_size(extent.start.value, extent.end.value);
  }
  return sizes;
}

std::size_t RowColumns::get_memory_bytes() const {
  std::size_t size =
      clustering_keys.get_memory_bytes() + encoded_shapes.get_memory_bytes() +
      sum_capacity_bytes(timestamps, ttls, expiry_offsets, cell_columns, cell_shapes, column_shapes,
                         time_uses, row_shapes, shape_runs, run_offsets, cell_counts);
  for (const CellColumn& column : cell_columns) {
    size += column.paths.get_memory_bytes() + column.values.get_memory_bytes();
  }
  return size;
}

void RowColumns::append_rows(std::size_t first, std::size_t last, std::vector<Row>& output) const {
  visit_runs(first, last, [&](const RowRun& run) {
    for (std::size_t index = run.first; index < run.last; ++index) {
      Row& row = output.emplace_back(Bytes(clustering_keys[index]));
      row.cells.reserve(run.shape.cell_count);
      run.visit_cells(index, row, [&](const CellView& view) {
        Cell& cell = row.cells.emplace_back(view.shape.column, view.shape.get_kind(), view.liveness);
        if (view.shape.has_flag(shape_flags::has_path)) {
          cell.path.append(view.column.paths[view.offsets.path]);
        }
        if (view.shape.has_flag(shape_flags::has_value)) {
          cell.value.append(view.column.values[view.offsets.value]);
        }
      });
    }
  });
}

RowTimes RowRun::compute_times() const {
  RowTimes times;
  add_run_times(times, *this);
  return times;
}

bool RowRun::has_equal_rows(const RowRun& other) const {
  if (get_encoded_shape() != other.get_encoded_shape() ||
      !rows.clustering_keys.has_equal_values(first, last, other.rows.clustering_keys, other.first)) {
    return false;
  }
  const std::size_t time_index = get_time_index(first);
  const std::size_t other_time_index = other.get_time_index(other.first);
  for (std::size_t index = 0; index < get_row_count() * shape.time_count; ++index) {
    if (rows.get_liveness(time_index + index) != other.rows.get_liveness(other_time_index + index)) {
      return false;
    }
  }
  return std::ranges::all_of(std::views::iota(0UZ, shape.column_count), [&](std::size_t index) {
    const CellOffsets start = get_offsets(index, first);
    const CellOffsets end = get_offsets(index, last);
    const CellOffsets other_start = other.get_offsets(index, other.first);
    const CellColumn& column = get_column(index);
    const CellColumn& other_column = other.get_column(index);
    return column.paths.has_equal_values(start.path, end.path, other_column.paths, other_start.path) &&
           column.values.has_equal_values(start.value, end.value, other_column.values, other_start.value);
  });
}

void RowSlice::pack_rows(Bytes& output) const {
  ByteWriter writer(output);
  InsertedRow row{.values = std::vector<InsertedRow::Value>(rows->cell_columns.size())};
  for (std::size_t index = first; index < last; ++index) {
    row.marker = rows->get_liveness(index);
    for (auto [value, column] : std::views::zip(row.values, rows->cell_columns)) {
      value = {column.id, column.values[index]};
    }
    writer.write_length_prefixed(rows->clustering_keys[index]);
    encode_row_body(writer, row);
  }
}

std::size_t RowSlice::estimate_size() const {
  const std::size_t element_bytes = tabletdb::estimate_size(Row{});
  const RowSizes sizes = rows->compute_sizes(first, last);
  return sizes.key_bytes + sizes.cell_bytes + ((sizes.row_count + sizes.cell_count) * element_bytes);
}

}  // namespace tabletdb::storage
