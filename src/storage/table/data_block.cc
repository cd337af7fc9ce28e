#include "storage/table/data_block.h"

#include <utility>

#include "model/partition_codec.h"
#include "model/range_tombstones.h"

namespace tabletdb::storage {
namespace {

// Far above what the writer puts in a block. They limit what a malformed block can allocate.
constexpr std::size_t max_piece_count = std::size_t{1} << 16;
constexpr std::size_t max_row_count = std::size_t{1} << 30;

}  // namespace

std::optional<DataBlock> DataBlock::decode(BytesView bytes) {
  std::optional<DataBlock> block = decode_outline(bytes);
  if (block && !block->decode_cells(bytes)) {
    block.reset();
  }
  return block;
}

std::optional<DataBlock> DataBlock::decode_outline(BytesView bytes, DeferredColumns* deferred) {
  ByteReader reader(bytes);
  DataBlock block;
  block.bounds_ = {Bytes(reader.read_length_prefixed()), Bytes(reader.read_length_prefixed())};
  const std::size_t piece_count = reader.read_varint();
  const std::size_t row_count = reader.read_varint();
  const std::size_t shape_count = reader.read_varint();
  if (piece_count == 0 || piece_count > max_piece_count || row_count > max_row_count ||
      shape_count > row_count) {
    return std::nullopt;
  }
  block.decode_pieces(reader, piece_count, row_count);
  if (!reader.has_failed()) {
    block.rows_.decode_outline(reader, row_count, shape_count, deferred);
  }
  if (reader.has_failed()) {
    return std::nullopt;
  }
  block.outline_bytes_ = bytes.size() - reader.get_remaining().size();
  return block;
}

std::optional<Token> DataBlock::decode_first_token(BytesView bytes) {
  ByteReader reader(bytes);
  reader.read_length_prefixed();  // The bounds.
  reader.read_length_prefixed();
  const std::size_t piece_count = reader.read_varint();
  reader.read_varint();  // The counts of rows and shapes.
  reader.read_varint();
  skip_integers(reader, std::min(piece_count, max_piece_count));
  const Token token = reader.read_signed_varint();
  return reader.has_failed() ? std::nullopt : std::optional(token);
}

bool DataBlock::decode_cells(BytesView bytes, const ColumnFilter& is_selected) {
  ByteReader reader(bytes.substr(outline_bytes_));
  rows_.decode_cells(reader, is_selected);
  return !reader.has_failed() && reader.get_remaining().empty();
}

bool DataBlock::decode_leading_cells(BytesView bytes, const ColumnFilter& is_selected,
                                     std::size_t column_count) {
  ByteReader reader(bytes.substr(outline_bytes_));
  rows_.decode_cells(reader, is_selected, column_count);
  return !reader.has_failed();
}

void DataBlock::decode_pieces(ByteReader& reader, std::size_t piece_count, std::size_t row_count) {
  piece_end_rows_ = decode_integers(reader, piece_count);
  std::size_t end_row = 0;
  for (std::uint64_t& count : piece_end_rows_) {
    end_row += std::min(count, row_count + 1);
    count = end_row;
  }
  if (end_row != row_count) {
    return reader.set_failed();
  }
  tokens_ = decode_integers(reader, piece_count);
  partition_keys_ = BytesColumn::decode(reader, piece_count);
  headers_ = BytesColumn::decode(reader, piece_count);
}

std::optional<BlockSummary> DataBlock::compute_summary() const {
  return read_headers().transform([&](const std::vector<Partition>& headers) {
    RowTimes times = rows_.compute_times(0, rows_.get_row_count());
    for (const Partition& header : headers) {
      times.add_header(header);
    }
    return BlockSummary{rows_.get_row_count(), times};
  });
}

std::size_t DataBlock::get_memory_bytes() const {
  return sizeof(*this) + bounds_.start.size() + bounds_.end.size() + partition_keys_.get_memory_bytes() +
         headers_.get_memory_bytes() + sum_capacity_bytes(tokens_, piece_end_rows_) +
         rows_.get_memory_bytes();
}

std::size_t DataBlock::find_piece(const PartitionKey& key) const {
  const auto same_token = std::ranges::equal_range(
      tokens_, key.token, {}, [](std::uint64_t token) { return static_cast<Token>(token); });
  return partition_keys_.find_lower_bound(key.bytes, same_token.begin() - tokens_.begin(),
                                          same_token.end() - tokens_.begin());
}

ClusteringRange DataBlock::get_piece_range(std::size_t piece) const {
  ClusteringRange range;
  if (piece == 0) {
    range.start = bounds_.start;
  }
  if (piece + 1 == get_piece_count()) {
    range.end = bounds_.end;
  }
  return range;
}

std::pair<std::size_t, std::size_t> DataBlock::select_rows(std::size_t piece, ClusteringRange& range,
                                                           std::size_t row_limit, bool is_reversed) const {
  const BytesColumn& keys = rows_.clustering_keys;
  auto [first, last] = get_piece_rows(piece);
  if (first < last && keys[first] < range.start) {
    first = keys.find_lower_bound(range.start, first, last);
  }
  if (first < last && keys[last - 1] >= range.end) {
    last = keys.find_lower_bound(range.end, first, last);
  }
  if (last - first > row_limit && is_reversed) {
    first = last - row_limit;
    range.start = keys[first];
  } else if (last - first > row_limit) {
    last = first + row_limit;
    range.end = keys[last];
  }
  return {first, last};
}

std::optional<Partition> DataBlock::read_header(std::size_t piece) const {
  Partition partition{copy_key(piece)};
  ByteReader reader(headers_[piece]);
  if (has_header(piece)) {
    decode_partition_header(reader, partition);
  }
  return reader.has_failed() ? std::nullopt : std::optional(std::move(partition));
}

std::optional<std::vector<Partition>> DataBlock::read_headers() const {
  std::vector<Partition> headers;
  for (std::size_t piece = 0; headers_.get_data_bytes() > 0 && piece < get_piece_count(); ++piece) {
    if (has_header(piece)) {
      std::optional<Partition> header = read_header(piece);
      if (!header) {
        return std::nullopt;
      }
      headers.push_back(*std::move(header));
    }
  }
  return headers;
}

std::optional<Partition> DataBlock::read_piece(std::size_t piece, ClusteringRange& range,
                                               std::size_t row_limit, bool is_reversed) const {
  const auto [first, last] = select_rows(piece, range, row_limit, is_reversed);
  std::optional<Partition> partition = read_header(piece);
  if (partition) {
    partition->rows.reserve(last - first);
    rows_.append_rows(first, last, partition->rows);
    partition->range_tombstones = clip_range_tombstones(partition->range_tombstones, range);
  }
  return partition;
}

}  // namespace tabletdb::storage
