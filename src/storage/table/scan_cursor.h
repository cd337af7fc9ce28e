// The position of a memtable or SSTable stream within its ReadCommand. The stream finds partitions and rows;
// the cursor decides which are selected, and where each chunk starts and ends. Single shard.
#pragma once

#include "storage/table/partition_stream.h"

namespace tabletdb::storage {

class ScanCursor {
 public:
  explicit ScanCursor(ReadCommand command);

  [[nodiscard]] const ReadCommand& get_command() const { return command_; }
  [[nodiscard]] bool is_finished() const { return state_ == State::finished; }
  [[nodiscard]] bool is_in_partition() const { return state_ == State::in_partition; }
  // The current partition. Between partitions, the least key that can be selected next.
  [[nodiscard]] const PartitionKey& get_key() const { return key_; }

  // Enters the partition, or finishes if it is past the selection.
  // REQUIRES: between partitions; the source has no partition from get_key() up to this one.
  void begin_partition(Token token, BytesView key);
  void finish() { state_ = State::finished; }

  // The keys that the next chunk may cover. Empty if only the partition tombstone and static cells remain.
  [[nodiscard]] const ClusteringRange& get_range() const { return range_; }
  // At least 1. It starts at the command's limit, so that a short read decodes little, and then grows.
  [[nodiscard]] std::size_t get_chunk_row_limit() const { return chunk_row_limit_; }

  // Moves past `covered`, for which `partition` has all data.
  // REQUIRES: `covered` is a prefix of get_range() in read order, and is not empty unless that is.
  [[nodiscard]] PartitionChunk finish_chunk(Partition partition, const ClusteringRange& covered);
  [[nodiscard]] PartitionChunk finish_chunk(RowSlice slice, const ClusteringRange& covered);
  // True if the command selects all data from the cursor to the end of `token`.
  [[nodiscard]] bool selects_all_until(Token token) const;
  // Moves to `bound` in the given partition. REQUIRES: selects_all_until(token), and that is ahead.
  void skip_to(Token token, BytesView key, const Bytes& bound);

 private:
  enum class State : std::uint8_t { between_partitions, in_partition, finished };

  // Sets range_ to the first selected range within `remaining`.
  void select_range(const ClusteringRange& remaining);

  ReadCommand command_;
  State state_ = State::between_partitions;
  PartitionKey key_;
  ClusteringRange range_;
  std::size_t chunk_row_limit_;
};

}  // namespace tabletdb::storage
