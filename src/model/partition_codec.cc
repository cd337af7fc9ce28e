// Times are differences from the previous time in the same row or header, and a cell that has the liveness of
// its predecessor or of the row marker stores none, so a row that one statement wrote costs two bytes for
// each cell beyond the values.
#include "model/partition_codec.h"

#include <algorithm>
#include <utility>

namespace tabletdb {
namespace {

// The flags of a row, and in the same bits those of a partition header. The cell count follows them.
constexpr std::uint64_t has_deletion = 1;
constexpr std::uint64_t has_marker = 2;
constexpr std::uint64_t has_range_tombstones = 2;
constexpr int cell_count_shift = 2;

// The flags of a cell. The difference from the previous column id follows them.
constexpr std::uint64_t kind_mask = 3;
constexpr std::uint64_t has_path = 4;
constexpr std::uint64_t has_liveness = 8;
constexpr int column_shift = 4;

std::int64_t get_seconds(WallSeconds time) { return time.time_since_epoch().count(); }

// Collects the short fields of a row, because an append to a string costs more than encoding one of them.
class BufferedWriter {
 public:
  explicit BufferedWriter(ByteWriter& writer) : writer_(writer) {}  // NOLINT(*-member-init): buffer_

  void write_varint(std::uint64_t value) {
    if (size_ > flush_bytes) {
      flush();
    }
    std::size_t size = size_;
    for (; value >= 0x80; value >>= 7) {
      buffer_[size++] = static_cast<char>(value | 0x80);
    }
    buffer_[size] = static_cast<char>(value);
    size_ = size + 1;
  }

  void write_signed_varint(std::int64_t value) {
    write_varint((static_cast<std::uint64_t>(value) << 1) ^ static_cast<std::uint64_t>(value >> 63));
  }

  void write_length_prefixed(BytesView bytes) {
    write_varint(bytes.size());
    if (bytes.size() <= buffer_.size() - size_) {
      size_ += bytes.copy(buffer_.data() + size_, bytes.size());
    } else {
      flush();
      writer_.write_raw(bytes);
    }
  }

  void flush() { writer_.write_raw({buffer_.data(), std::exchange(size_, 0)}); }

 private:
  static constexpr std::size_t flush_bytes = 240;

  ByteWriter& writer_;
  std::size_t size_ = 0;
  std::array<char, flush_bytes + 16> buffer_;
};

class Encoder {
 public:
  explicit Encoder(ByteWriter& writer) : writer_(writer) {}

  void write_header(const Partition& partition) {
    const bool has_ranges = !partition.range_tombstones.empty();
    write_flags(partition.deletion, has_ranges ? has_range_tombstones : 0, partition.static_cells);
    write_cells(partition.static_cells);
    if (has_ranges) {
      writer_.write_varint(partition.range_tombstones.size());
    }
    for (const RangeTombstone& tombstone : partition.range_tombstones) {
      writer_.write_length_prefixed(tombstone.range.start);
      writer_.write_length_prefixed(tombstone.range.end);
      write_tombstone(tombstone.deletion);
    }
    writer_.flush();
  }

  void write_row_body(const Row& row) {
    write_flags(row.deletion, row.marker.is_present() ? has_marker : 0, row.cells);
    if (row.marker.is_present()) {
      write_liveness(row.marker);
    }
    write_cells(row.cells);
    writer_.flush();
  }

  void write_row_body(const InsertedRow& row) {
    writer_.write_varint((row.values.size() << cell_count_shift) | has_marker);
    write_liveness(row.marker);
    std::uint32_t previous_column = 0;
    for (const auto& [id, bytes] : row.values) {
      const std::uint32_t column = std::to_underlying(id);
      writer_.write_varint(std::uint64_t{column - std::exchange(previous_column, column)} << column_shift);
      writer_.write_length_prefixed(bytes);
    }
    writer_.flush();
  }

 private:
  void write_flags(Tombstone deletion, std::uint64_t flags, const std::vector<Cell>& cells) {
    writer_.write_varint((cells.size() << cell_count_shift) | flags |
                         (deletion.is_present() ? has_deletion : 0));
    if (deletion.is_present()) {
      write_tombstone(deletion);
    }
  }

  void write_difference(std::uint64_t value, std::uint64_t previous) {
    writer_.write_signed_varint(static_cast<std::int64_t>(value - previous));
  }

  void write_liveness(const Liveness& liveness) {
    write_difference(liveness.timestamp, previous_.timestamp);
    writer_.write_varint(liveness.ttl_seconds);
    write_difference(get_seconds(liveness.expiry_time), get_seconds(previous_.expiry_time));
    previous_ = liveness;
  }

  void write_tombstone(Tombstone tombstone) {
    write_liveness({tombstone.timestamp, 0, tombstone.deletion_time});
  }

  void write_cells(const std::vector<Cell>& cells) {
    std::uint32_t previous_column = 0;
    for (const Cell& cell : cells) {
      const std::uint32_t column = std::to_underlying(cell.column);
      const bool has_own_liveness = cell.liveness != previous_;
      writer_.write_varint((std::uint64_t{column - previous_column} << column_shift) |
                           std::to_underlying(cell.kind) | (cell.path.empty() ? 0 : has_path) |
                           (has_own_liveness ? has_liveness : 0));
      previous_column = column;
      if (has_own_liveness) {
        write_liveness(cell.liveness);
      }
      if (!cell.path.empty()) {
        writer_.write_length_prefixed(cell.path);
      }
      writer_.write_length_prefixed(cell.value);
    }
  }

  BufferedWriter writer_;
  Liveness previous_{.timestamp = 0};
};

struct CellView {
  ColumnId column;
  CellKind kind;
  Liveness liveness;
  BytesView path;
  BytesView value;
};

class Decoder {
 public:
  explicit Decoder(ByteReader& reader) : reader_(reader) {}

  void read_header(Partition& partition) {
    const std::uint64_t flags = read_flags(partition.deletion);
    read_cells(partition.static_cells, flags >> cell_count_shift);
    std::vector<RangeTombstone>& tombstones = partition.range_tombstones;
    std::size_t count = (flags & has_range_tombstones) != 0 ? reader_.read_element_count() : 0;
    for (; count > 0 && !reader_.has_failed(); --count) {
      ClusteringRange range{Bytes(reader_.read_length_prefixed()), Bytes(reader_.read_length_prefixed())};
      require(!range.is_empty() && (tombstones.empty() || tombstones.back().range.end <= range.start));
      tombstones.push_back({std::move(range), read_tombstone()});
    }
  }

  void read_row_body(Row& row) { read_cells(row.cells, read_row_start(row.deletion, row.marker)); }

  bool read_inserted_row(InsertedRow& row) {
    Tombstone deletion;
    row.marker = {};
    row.values.clear();
    bool is_inserted = true;
    visit_cells(read_row_start(deletion, row.marker), [&](const CellView& cell) {
      is_inserted &= cell.kind == CellKind::value && cell.liveness == row.marker && cell.path.empty() &&
                     !cell.value.empty();
      row.values.emplace_back(cell.column, cell.value);
    });
    return is_inserted && row.marker.is_present() && !deletion.is_present();
  }

  void skip_row_body(TimeBounds& bounds) {
    Tombstone deletion;
    Liveness marker;
    visit_cells(read_row_start(deletion, marker),
                [&](const CellView& cell) { bounds.add_cell({cell.column, cell.kind, cell.liveness}); });
    bounds.add(deletion.timestamp, deletion.deletion_time);
    bounds.add(marker.timestamp, marker.get_end_time());
  }

 private:
  // Limits the allocation that a corrupt count can cause.
  static constexpr std::size_t max_reserved_cell_count = 1024;

  void require(bool condition) {
    if (!condition) {
      reader_.set_failed();
    }
  }

  std::uint64_t read_flags(Tombstone& deletion) {
    const std::uint64_t flags = reader_.read_varint();
    if ((flags & has_deletion) != 0) {
      deletion = read_tombstone();
    }
    return flags;
  }

  // Returns the cell count.
  std::uint64_t read_row_start(Tombstone& deletion, Liveness& marker) {
    const std::uint64_t flags = read_flags(deletion);
    if ((flags & has_marker) != 0) {
      marker = read_liveness();
    }
    return flags >> cell_count_shift;
  }

  std::int64_t read_difference(std::uint64_t previous) {
    return static_cast<std::int64_t>(previous + static_cast<std::uint64_t>(reader_.read_signed_varint()));
  }

  Liveness read_liveness() {
    previous_.timestamp = read_difference(previous_.timestamp);
    previous_.ttl_seconds = static_cast<std::uint32_t>(reader_.read_varint());
    previous_.expiry_time =
        WallSeconds(std::chrono::seconds(read_difference(get_seconds(previous_.expiry_time))));
    return previous_;
  }

  Tombstone read_tombstone() {
    const Liveness liveness = read_liveness();
    return {liveness.timestamp, liveness.expiry_time};
  }

  void read_cells(std::vector<Cell>& cells, std::uint64_t count) {
    cells.reserve(std::min(count, max_reserved_cell_count));
    visit_cells(count, [&](const CellView& cell) {
      Cell& copy = cells.emplace_back(cell.column, cell.kind, cell.liveness);
      if (!cell.path.empty()) {
        copy.path.append(cell.path);
      }
      copy.value.append(cell.value);
    });
  }

  template <typename Visitor>
  void visit_cells(std::uint64_t count, Visitor visit) {
    std::uint64_t column = 0;
    std::optional<BytesView> previous_path;
    for (; count > 0 && !reader_.has_failed(); --count) {
      const std::uint64_t flags = reader_.read_varint();
      const std::uint64_t column_difference = flags >> column_shift;
      column += column_difference;
      const Liveness liveness = (flags & has_liveness) != 0 ? read_liveness() : previous_;
      const BytesView path = (flags & has_path) != 0 ? reader_.read_length_prefixed() : BytesView();
      const auto kind = static_cast<CellKind>(flags & kind_mask);
      require(std::in_range<std::uint32_t>(column) &&
              (kind != CellKind::collection_deleted || path.empty()) &&
              (!previous_path || column_difference > 0 || *previous_path < path));
      previous_path = path;
      visit(CellView{static_cast<ColumnId>(column), kind, liveness, path, reader_.read_length_prefixed()});
    }
  }

  ByteReader& reader_;
  Liveness previous_{.timestamp = 0};
};

// `read_body(clustering_key)` reads the rest of each row.
template <typename Function>
void read_rows(ByteReader& reader, Function read_body) {
  std::optional<BytesView> previous_key;
  for (std::size_t count = reader.read_element_count(); count > 0 && !reader.has_failed(); --count) {
    const BytesView key = reader.read_length_prefixed();
    if (key.starts_with('\xFF') || previous_key >= key) {
      return reader.set_failed();
    }
    previous_key = key;
    read_body(key);
  }
}

// Returns the bytes that `read()` consumes.
template <typename Function>
BytesView capture_bytes(ByteReader& reader, Function read) {
  const BytesView input = reader.get_remaining();
  read();
  return input.substr(0, input.size() - reader.get_remaining().size());
}

}  // namespace

void encode_row_body(ByteWriter& writer, const Row& row) { Encoder(writer).write_row_body(row); }

[[gnu::flatten]] void encode_row_body(ByteWriter& writer, const InsertedRow& row) {
  Encoder(writer).write_row_body(row);
}

void decode_row_body(ByteReader& reader, Row& row) { Decoder(reader).read_row_body(row); }

[[gnu::flatten]] TimeBounds skip_row_body(ByteReader& reader) {
  TimeBounds bounds;
  Decoder(reader).skip_row_body(bounds);
  return bounds;
}

[[gnu::flatten]] bool parse_inserted_row(BytesView body, InsertedRow& row) {
  ByteReader reader(body);
  return Decoder(reader).read_inserted_row(row);
}

void encode_partition_header(ByteWriter& writer, const Partition& partition) {
  Encoder(writer).write_header(partition);
}

void decode_partition_header(ByteReader& reader, Partition& partition) {
  Decoder(reader).read_header(partition);
}

void encode_custom(ByteWriter& writer, const Partition& partition) {
  writer.write_little_endian(partition.key.token);
  writer.write_length_prefixed(partition.key.bytes);
  encode_partition_header(writer, partition);
  writer.write_varint(partition.rows.size());
  for (const Row& row : partition.rows) {
    writer.write_length_prefixed(row.clustering_key);
    encode_row_body(writer, row);
  }
}

Bytes encode_packed_rows(const PartitionKey& key, std::span<const BytesView> rows) {
  constexpr std::size_t max_prefix_bytes = 24;
  Bytes encoded;
  encoded.reserve(std::ranges::fold_left(rows, max_prefix_bytes + key.bytes.size(),
                                         [](std::size_t size, BytesView row) { return size + row.size(); }));
  ByteWriter writer(encoded);
  writer.write_little_endian(key.token);
  writer.write_length_prefixed(key.bytes);
  encode_partition_header(writer, {});
  writer.write_varint(rows.size());
  for (const BytesView row : rows) {
    writer.write_raw(row);
  }
  return encoded;
}

void decode_custom(ByteReader& reader, Partition& partition) {
  partition.key.token = reader.read_little_endian<Token>();
  partition.key.bytes = reader.read_length_prefixed();
  decode_partition_header(reader, partition);
  read_rows(reader, [&](BytesView key) { decode_row_body(reader, partition.rows.emplace_back(Bytes(key))); });
}

[[gnu::flatten]] Result<EncodedPartition> parse_partition(BytesView encoded) {
  ByteReader reader(encoded);
  EncodedPartition partition;
  partition.token = reader.read_little_endian<Token>();
  partition.key = reader.read_length_prefixed();
  Partition header;
  const BytesView header_bytes = capture_bytes(reader, [&] { decode_partition_header(reader, header); });
  partition.header = header.is_empty() ? BytesView() : header_bytes;
  read_rows(reader, [&](BytesView key) {
    partition.rows.push_back(
        {key, capture_bytes(reader, [&] { Decoder(reader).skip_row_body(partition.row_time_bounds); })});
  });
  if (reader.has_failed() || !reader.get_remaining().empty()) {
    return make_error(ErrorCode::corruption, "malformed encoding of {} bytes", encoded.size());
  }
  return partition;
}

}  // namespace tabletdb
