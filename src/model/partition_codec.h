// The parts of the Partition encoding (model/partition.h), for storage that keeps single rows encoded.
#pragma once

#include "model/partition.h"

namespace tabletdb {

// Encodes everything but the clustering key, independently of other rows.
void encode_row_body(ByteWriter& writer, const Row& row);
// Leaves the clustering key unchanged. Sets the reader's failure flag on malformed input.
// REQUIRES: row.is_empty().
void decode_row_body(ByteReader& reader, Row& row);

// Encodes the partition tombstone, the static cells and the range tombstones.
void encode_partition_header(ByteWriter& writer, const Partition& partition);
// Sets the reader's failure flag on malformed input. REQUIRES: `partition` has none of those three.
void decode_partition_header(ByteReader& reader, Partition& partition);

}  // namespace tabletdb
