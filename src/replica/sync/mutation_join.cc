#include "replica/sync/mutation_join.h"

#include "base/codec.h"
#include "model/partition_codec.h"
#include "model/reconcile.h"

namespace tabletdb::replica {

namespace {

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

}  // namespace

std::pair<Token, BytesView> read_mutation_key(BytesView mutation) {
  ByteReader reader(mutation);
  return {reader.read_little_endian<Token>(), reader.read_length_prefixed()};
}

std::size_t sum_piece_bytes(std::span<const Bytes> pieces) {
  return std::ranges::fold_left(pieces | std::views::transform(&Bytes::size), 0UZ, std::plus());
}

// The rows stay encoded, because decoded ones take several times the memory.
Result<Bytes> join_partition(std::span<const Bytes> pieces) {
  if (pieces.size() == 1) {
    return pieces.front();
  }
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

}  // namespace tabletdb::replica
