// What a read asks for and returns, at every level from CQL to storage. A read is resumed by position, so
// no layer keeps a cursor or a file between pages.
#pragma once

#include <optional>
#include <vector>

#include "model/partition.h"

namespace tabletdb {

// A point in the order of a read; all data up to and including it has been read.
struct ReadPosition {
  Token token = min_token;
  // Absent: after every partition with this token.
  std::optional<Bytes> partition_key;
  // Absent: after the whole partition. Otherwise a boundary within it: the keys below this bound have been
  // read or, in a reversed read, the keys at or above it. After the row with key k it is k + '\0', or k if
  // reversed.
  std::optional<Bytes> clustering_bound;

  friend bool operator==(const ReadPosition&, const ReadPosition&) = default;
};

[[nodiscard]] ReadPosition get_position_after_row(const PartitionKey& key, BytesView clustering_key,
                                                  bool is_reversed);
// True if a read reaches `left` strictly before `right`.
[[nodiscard]] bool is_before(const ReadPosition& left, const ReadPosition& right, bool is_reversed);
// The same for two clustering bounds of one partition. An absent bound is after every other.
[[nodiscard]] bool is_before(const std::optional<Bytes>& left, const std::optional<Bytes>& right,
                             bool is_reversed);
// The keys that a read has passed when it reaches the clustering bound `bound`.
[[nodiscard]] ClusteringRange get_range_before(const Bytes& bound, bool is_reversed);

struct ReadCommand {
  TableId table;
  // Inclusive. For one partition, both are its token.
  Token first_token = min_token;
  Token last_token = max_token;
  std::optional<Bytes> partition_key;  // Set to read one partition.
  std::optional<ReadPosition> resume_after;
  std::vector<ClusteringRange> clustering_ranges = {ClusteringRange{}};  // Ascending and disjoint.
  bool is_reversed = false;  // Reverses the rows within each partition, not the partitions.
  // The read stops at the first limit that it reaches, but always makes progress. A partition without rows
  // counts as one row, and dead rows count, so a result can hold fewer live rows and still have a successor.
  std::uint32_t row_limit = 5000;
  std::uint32_t byte_limit = mebibyte;
  // Leaves out the data and tombstones with a lower timestamp, and so the files and blocks that hold nothing
  // else.
  Timestamp min_timestamp = no_timestamp;
  // One large row can exceed byte_limit. A replica does not send a result above this size, but refuses it.
  std::uint64_t max_result_bytes = std::numeric_limits<std::uint64_t>::max();
  // Sorted. The cells of these columns only show which rows are live; see model/omitted_values.h.
  std::vector<ColumnId> omitted_column_ids;

  // The token at which the read starts or resumes. REQUIRES: resume_after is not past last_token.
  [[nodiscard]] Token get_start_token() const;
};

struct ReadResult {
  // Ascending, unique and non-empty. Each has its partition tombstone and static cells, also when the read
  // resumes within it, and the range tombstones of the part that was read.
  std::vector<Partition> partitions;
  // Absent if the command was read to its end. Otherwise the result is complete up to this position, and
  // holds nothing after it.
  std::optional<ReadPosition> stopped_at;
  // If positive, the size of a result that exceeded max_result_bytes. The other fields are then meaningless.
  std::uint64_t refused_bytes = 0;
};

// The encoding is that of a PackedResult (model/packed_result.h), so a receiver can decode it as either.
void encode_custom(ByteWriter& writer, const ReadResult& result);
void decode_custom(ByteReader& reader, ReadResult& result);

// Removes everything after `position` and sets stopped_at to it.
// REQUIRES: `position` is not after result.stopped_at.
void truncate_result(ReadResult& result, const ReadPosition& position, bool is_reversed);

}  // namespace tabletdb
