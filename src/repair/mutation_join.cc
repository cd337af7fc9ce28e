#include "repair/mutation_join.h"

#include <ranges>

#include "base/codec.h"
#include "model/partition_codec.h"
#include "model/reconcile.h"

namespace tabletdb::repair {

namespace {

std::pair<Token, BytesView> read_mutation_key(BytesView mutation) {
  ByteReader reader(mutation);
  return {reader.read_little_endian<Token>(), reader.read_length_prefixed()};
}

void write_joined_row(ByteWriter& writer, std::span<const EncodedRow> pieces) {
  writer.write_length_prefixed(pieces.front().clustering_key);
  if (pieces.size() == 1) {
    return writer.write_raw(pieces.front().body);
  }
  Row joined;
  for (const EncodedRow& piece : pieces) {
    Row row;
    ByteReader reader(piece.body);
    decode_row_body(reader, row);
    merge_row(joined, std::move(row));
  }
  encode_row_body(writer, joined);
}

// The rows stay encoded, because decoded ones take several times the memory.
Result<Bytes> join_partition(std::span<const Bytes> pieces) {
  Partition header;
  std::vector<EncodedRow> row_pieces;
  for (const Bytes& piece : pieces) {
    ASSIGN_OR_RETURN(const EncodedPartition parsed, parse_partition(piece));
    if (!parsed.header.empty()) {
      Partition piece_header;
      ByteReader reader(parsed.header);
      decode_partition_header(reader, piece_header);
      merge_partition(header, std::move(piece_header));
    }
    row_pieces.insert(row_pieces.end(), parsed.rows.begin(), parsed.rows.end());
  }
  auto rows = std::views::chunk_by(row_pieces, [](const EncodedRow& left, const EncodedRow& right) {
    return left.clustering_key == right.clustering_key;
  });
  const auto [token, key] = read_mutation_key(pieces.front());
  Bytes joined;
  ByteWriter writer(joined);
  writer.write_little_endian(token);
  writer.write_length_prefixed(key);
  encode_partition_header(writer, header);
  writer.write_varint(std::ranges::distance(rows));
  for (const std::span<const EncodedRow> row : rows) {
    write_joined_row(writer, row);
  }
  return joined;
}

}  // namespace

Result<> append_page_pieces(std::vector<Bytes>& pieces, std::span<const Bytes> page) {
  pieces.append_range(page);
  if (page.empty()) {
    return {};
  }
  const auto page_start = pieces.end() - std::ssize(page);
  const auto partition_start = std::ranges::find(pieces, read_mutation_key(page.front()), read_mutation_key);
  if (partition_start == page_start) {
    return {};
  }
  ASSIGN_OR_RETURN(Partition continuation, decode<Partition>(*page_start));
  if (!continuation.static_cells.empty()) {
    ASSIGN_OR_RETURN(Partition first_piece, decode<Partition>(*partition_start));
    merge_partition(first_piece,
                    {.key = continuation.key, .static_cells = std::exchange(continuation.static_cells, {})});
    *partition_start = encode(first_piece);
    const auto next_piece = pieces.erase(page_start);
    if (!continuation.is_empty()) {
      pieces.insert(next_piece, encode(continuation));
    }
  }
  return {};
}

Result<std::vector<Bytes>> join_mutations(std::vector<Bytes> pieces, std::size_t max_bytes) {
  std::vector<Bytes> mutations;
  for (auto first = pieces.begin(), last = first; first != pieces.end(); first = last) {
    std::size_t byte_count = 0;
    for (; last != pieces.end() && read_mutation_key(*last) == read_mutation_key(*first); ++last) {
      byte_count += last->size();
    }
    if (last - first == 1 || byte_count > max_bytes) {
      std::move(first, last, std::back_inserter(mutations));
    } else {
      ASSIGN_OR_RETURN(mutations.emplace_back(), join_partition({first, last}));
    }
  }
  return mutations;
}

}  // namespace tabletdb::repair
