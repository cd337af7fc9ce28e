// The parts of the Partition encoding (model/partition.h), for storage that keeps single rows encoded.
#pragma once

#include <span>

#include <boost/container/small_vector.hpp>

#include "base/result.h"
#include "model/time_bounds.h"

namespace tabletdb {

struct EncodedRow {
  BytesView clustering_key;
  BytesView body;  // From encode_row_body().
};

// Views of the parts of a valid encode(Partition).
struct EncodedPartition {
  Token token = min_token;
  BytesView key;
  BytesView header;  // From encode_partition_header(); empty if it holds nothing.
  boost::container::small_vector<EncodedRow, 1> rows;
  TimeBounds row_time_bounds;
};

// Accepts exactly what decode<Partition>() does, but builds no cell of a row.
[[nodiscard]] Result<EncodedPartition> parse_partition(BytesView encoded);

// The encode(Partition) of a partition that has only `rows`, each as in PackedPartition::rows.
[[nodiscard]] Bytes encode_packed_rows(const PartitionKey& key, std::span<const BytesView> rows);

// Encodes everything but the clustering key, independently of other rows.
void encode_row_body(ByteWriter& writer, const Row& row);
// Leaves the clustering key unchanged. Sets the reader's failure flag on malformed input.
// REQUIRES: row.is_empty().
void decode_row_body(ByteReader& reader, Row& row);
// Passes a row body without building its cells. Sets the reader's failure flag on malformed input.
[[nodiscard]] TimeBounds skip_row_body(ByteReader& reader);

// A row with a marker and no deletion, whose cells are non-empty values with the marker's liveness and no
// path.
struct InsertedRow {
  struct Value {
    ColumnId column{};
    BytesView bytes;
  };

  Liveness marker;
  std::vector<Value> values;
};

// Gives the same bytes as for the equivalent Row.
void encode_row_body(ByteWriter& writer, const InsertedRow& row);
// Replaces `row`. Returns false if the row is of another kind. REQUIRES: `body` is from encode_row_body().
[[nodiscard]] bool parse_inserted_row(BytesView body, InsertedRow& row);

// Encodes the partition tombstone, the static cells and the range tombstones.
void encode_partition_header(ByteWriter& writer, const Partition& partition);
// Sets the reader's failure flag on malformed input. REQUIRES: `partition` has none of those three.
void decode_partition_header(ByteReader& reader, Partition& partition);

}  // namespace tabletdb
