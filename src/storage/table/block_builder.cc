#include "storage/table/block_builder.h"

#include <utility>

#include "model/partition_codec.h"

namespace tabletdb::storage {
namespace {

// What a row and a piece count for beyond their bytes. This limits their number in a block.
constexpr std::size_t element_overhead_bytes = 8;
constexpr std::size_t max_bound_bytes = 64;

std::size_t compute_row_content_bytes(const RowSizes& sizes) {
  return sizes.key_bytes + sizes.cell_bytes + sizes.cell_count + (sizes.row_count * element_overhead_bytes);
}

// `source` may have one element for all indexes.
void append_integers(IntegerColumn& output, const IntegerColumn& source, std::size_t first,
                     std::size_t last) {
  if (source.size() == 1) {
    output.insert(output.end(), last - first, source[0]);
  } else {
    output.append_range(std::span(source).subspan(first, last - first));
  }
}

void flush_column(Bytes& output, IntegerColumn& column) {
  encode_integers(output, column);
  column.clear();
}

void flush_column(Bytes& output, BytesColumn& column) {
  column.encode(output);
  column.clear();
}

}  // namespace

void BlockBuilder::add_row(const Row& row) {
  shape_.clear();
  ByteWriter(shape_).write_varint((row.deletion.is_present() ? shape_flags::has_deletion : 0) |
                                  (row.marker.is_present() ? shape_flags::has_marker : 0));
  if (row.deletion.is_present()) {
    add_liveness({row.deletion.timestamp, 0, row.deletion.deletion_time});
  }
  if (row.marker.is_present()) {
    add_liveness(row.marker);
  }
  add_cells(row);
  add_shape_index(shape_);
  clustering_keys_.append(row.clustering_key);
  content_bytes_ += element_overhead_bytes + row.clustering_key.size() + row.cells.size();
  ++piece_row_count_;
}

RowSizes BlockBuilder::add_rows(const RowColumns& rows, std::size_t first, std::size_t last,
                                std::size_t limit_bytes) {
  RowSizes sizes = rows.compute_sizes(first, last);
  if (content_bytes_ + compute_row_content_bytes(sizes) > limit_bytes) {
    last = *std::ranges::partition_point(std::views::iota(first + 1, last + 1), [&](std::size_t end) {
      return content_bytes_ + compute_row_content_bytes(rows.compute_sizes(first, end)) < limit_bytes;
    });
    sizes = rows.compute_sizes(first, last);
  }
  content_bytes_ += compute_row_content_bytes(sizes);
  piece_row_count_ += last - first;
  add_shapes_and_times(rows, first, last);
  clustering_keys_.append_range(rows.clustering_keys, first, last);
  auto column = cell_columns_.begin();
  const auto append_cells = [&](const CellColumn& source, CellOffsets start, CellOffsets end) {
    if (column == cell_columns_.end() || column->id != source.id) {
      column = find_or_add_column(source.id);
    }
    if (start.path < end.path) {
      column->paths.append_range(source.paths, start.path, end.path);
    }
    column++->values.append_range(source.values, start.value, end.value);
  };
  if (const RowRun run = rows.get_run(first, last); run.last == last) {
    run.visit_columns(append_cells);
    return sizes;
  }
  for (const auto& [source, extent] : std::views::zip(rows.cell_columns, rows.compute_extents(first, last))) {
    append_cells(source, extent.start, extent.end);
  }
  return sizes;
}

void BlockBuilder::add_shapes_and_times(const RowColumns& rows, std::size_t first, std::size_t last) {
  const std::size_t first_time = rows.get_run(first, last).get_time_index(first);
  std::size_t last_time = first_time;
  rows.visit_runs(first, last, [&](const RowRun& run) {
    add_shape_index(run.get_encoded_shape());
    shape_indexes_.resize(shape_indexes_.size() + run.get_row_count() - 1, shape_indexes_.back());
    last_time = run.get_time_index(run.last);
  });
  append_integers(timestamps_, rows.timestamps, first_time, last_time);
  append_integers(ttls_, rows.ttls, first_time, last_time);
  append_integers(expiry_offsets_, rows.expiry_offsets, first_time, last_time);
}

RowColumns BlockBuilder::convert_to_columns(std::span<const Row> rows) {
  BlockBuilder builder;
  for (const Row& row : rows) {
    builder.add_row(row);
  }
  RowColumns columns{std::move(builder.clustering_keys_), std::move(builder.shapes_),
                     std::move(builder.timestamps_), std::move(builder.ttls_),
                     std::move(builder.expiry_offsets_)};
  std::ignore = columns.set_shapes(builder.shape_indexes_, rows.size());  // The builder's are well-formed.
  columns.cell_columns = std::move(builder.cell_columns_);
  columns.cached_times = columns.compute_times(0, rows.size());
  return columns;
}

void BlockBuilder::copy_block(const EncodedBlock& block, std::span<const Partition> headers) {
  const DataBlock& outline = *block.outline;
  for (const Partition& header : headers) {
    extend_clustering_bounds(header);
  }
  const BytesColumn& keys = outline.get_rows().clustering_keys;
  for (std::size_t piece = 0; piece < outline.get_piece_count(); ++piece) {
    if (const auto [first, last] = outline.get_piece_rows(piece); first < last) {
      extend_clustering_bounds(keys[first], keys[last - 1]);
    }
  }
  ByteReader reader(block.contents);
  reader.read_length_prefixed();
  reader.read_length_prefixed();
  copy_ = reader.get_remaining();
  content_bytes_ = copy_.size();
}

std::size_t BlockBuilder::compute_content_bytes(const DataBlock& block, const RowSizes& sizes) {
  return block.get_piece_bytes() + (block.get_piece_count() * element_overhead_bytes) +
         compute_row_content_bytes(sizes);
}

std::vector<CellColumn>::iterator BlockBuilder::find_or_add_column(ColumnId id) {
  const auto column = std::ranges::lower_bound(cell_columns_, id, {}, &CellColumn::id);
  return column != cell_columns_.end() && column->id == id ? column : cell_columns_.emplace(column, id);
}

void BlockBuilder::add_liveness(const Liveness& liveness) {
  timestamps_.push_back(liveness.timestamp);
  ttls_.push_back(liveness.ttl_seconds);
  expiry_offsets_.push_back(compute_expiry_offset(liveness));
}

void BlockBuilder::add_cells(const Row& row) {
  ByteWriter shape_writer(shape_);
  const Liveness* previous = row.marker.is_present() ? &row.marker : nullptr;
  auto column = cell_columns_.begin();
  for (const Cell& cell : row.cells) {
    if (column != cell_columns_.end() && column->id < cell.column) {
      ++column;  // In a row that has every column, this avoids the search.
    }
    if (column == cell_columns_.end() || column->id != cell.column) {
      column = find_or_add_column(cell.column);
    }
    std::uint64_t flags = std::to_underlying(cell.kind);
    if (previous == nullptr || *previous != cell.liveness) {
      flags |= shape_flags::has_liveness;
      add_liveness(cell.liveness);
      previous = &cell.liveness;
    }
    if (!cell.path.empty()) {
      flags |= shape_flags::has_path;
      column->paths.append(cell.path);
    }
    if (!cell.value.empty()) {
      flags |= shape_flags::has_value;
      column->values.append(cell.value);
    }
    shape_writer.write_varint(encode_cell_shape(cell.column, flags));
    content_bytes_ += cell.path.size() + cell.value.size();
  }
}

void BlockBuilder::add_shape_index(BytesView shape) {
  if (!shape_indexes_.empty() && shapes_[shape_indexes_.back()] == shape) {
    return shape_indexes_.push_back(shape_indexes_.back());
  }
  const auto [entry, is_new] = index_by_shape_.try_emplace(shape, shapes_.get_count());
  if (is_new) {
    shapes_.append(shape);
  }
  shape_indexes_.push_back(entry->second);
}

void BlockBuilder::extend_clustering_bounds(BytesView first_key, BytesView last_key) {
  if (first_key < clustering_bounds_.start) {
    clustering_bounds_.start = first_key.substr(0, max_bound_bytes);
  }
  if (last_key >= clustering_bounds_.end) {
    clustering_bounds_.end =
        last_key.size() < max_bound_bytes ? Bytes(last_key) + '\0' : ClusteringRange{}.end;
  }
}

void BlockBuilder::extend_clustering_bounds(const Partition& header) {
  if (header.deletion.is_present() || !header.static_cells.empty()) {
    clustering_bounds_ = {};
  }
  if (const std::vector<RangeTombstone>& tombstones = header.range_tombstones; !tombstones.empty()) {
    extend_clustering_bounds(tombstones.front().range.start, tombstones.back().range.end);
  }
}

void BlockBuilder::finish_piece(const Partition& header) {
  extend_clustering_bounds(header);
  if (const std::size_t end = clustering_keys_.get_count(); piece_row_count_ > 0) {
    extend_clustering_bounds(clustering_keys_[end - piece_row_count_], clustering_keys_[end - 1]);
  }
  Bytes encoded_header;
  if (header.deletion.is_present() || !header.static_cells.empty() || !header.range_tombstones.empty()) {
    ByteWriter writer(encoded_header);
    encode_partition_header(writer, header);
  }
  tokens_.push_back(header.key.token);
  partition_keys_.append(header.key.bytes);
  headers_.append(encoded_header);
  piece_row_counts_.push_back(std::exchange(piece_row_count_, 0));
  content_bytes_ += element_overhead_bytes + header.key.bytes.size() + encoded_header.size();
}

void BlockBuilder::finish_block(Bytes& output, const ClusteringRange& bounds) {
  ByteWriter writer(output);
  writer.write_length_prefixed(bounds.start);
  writer.write_length_prefixed(bounds.end);
  content_bytes_ = 0;
  if (is_copy()) {
    output.append(copy_);
    return copy_.clear();
  }
  writer.write_varint(tokens_.size());
  writer.write_varint(shape_indexes_.size());
  writer.write_varint(shapes_.get_count());
  flush_column(output, piece_row_counts_);
  flush_column(output, tokens_);
  flush_column(output, partition_keys_);
  flush_column(output, headers_);
  flush_column(output, shapes_);
  flush_column(output, shape_indexes_);
  flush_column(output, clustering_keys_);
  flush_column(output, timestamps_);
  flush_column(output, ttls_);
  flush_column(output, expiry_offsets_);
  for (CellColumn& column : cell_columns_) {
    flush_column(output, column.paths);
    flush_column(output, column.values);
  }
  index_by_shape_.clear();
}

}  // namespace tabletdb::storage
