// The interface between memtables, SSTables, merging, reads and compaction. Single shard.
#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <vector>

#include "base/result.h"
#include "model/packed_result.h"
#include "runtime/task.h"
#include "storage/table/data_block.h"
#include "storage/table/file_info.h"

namespace tabletdb::storage {

// A bounded piece of a partition, so that one far larger than memory can stream.
struct PartitionChunk {
  // Every chunk has the partition tombstone and the static cells, and all rows and range tombstone parts
  // between the previous chunk's bound and its own.
  Partition partition;
  // As ReadPosition::clustering_bound. Absent in the last chunk of a partition, which can have no rows.
  std::optional<Bytes> bound;
  // Ascending, and each not empty. If there is one, `partition` has only its key.
  RowSlices row_slices;
  // The estimated size of the row data that was read for this chunk, but is deleted or overwritten.
  std::size_t hidden_bytes = 0;
  // If set, the chunk is only an *offer*: it has the block's first partition key, and no data or bound. The
  // stream's next data is exactly this block. The consumer either takes the block and calls
  // skip_offered_block(), or ignores the offer and gets the same data in chunks. Valid until the next call.
  const EncodedBlock* offered_block = nullptr;

  // Moves the rows of `row_slices` into `partition`.
  void expand_row_slices();
};

[[nodiscard]] std::size_t estimate_row_bytes(const Partition& partition);

// For base/codec.h. REQUIRES: the chunk has no row_slices.
void encode_custom(ByteWriter& writer, const PartitionChunk& chunk);
void decode_custom(ByteReader& reader, PartitionChunk& chunk);

// Lets a read leave out `copied_files`, and the files and memtables that have only later timestamps. One with
// a tombstone from before `purge_horizon` stays, because the result may go to a replica that has purged that
// tombstone.
struct TimestampLimit {
  Timestamp max_timestamp = std::numeric_limits<Timestamp>::max();
  WallSeconds purge_horizon;
  std::vector<FileId> copied_files;

  [[nodiscard]] bool excludes(Timestamp min_timestamp, WallSeconds min_expiry_time) const {
    return min_timestamp > max_timestamp && min_expiry_time >= purge_horizon;
  }
  [[nodiscard]] bool excludes(const FileInfo& file) const {
    return (file.min_timestamp > max_timestamp || std::ranges::contains(copied_files, file.id)) &&
           file.min_expiry_time >= purge_horizon;
  }
};

// What the chunks of a stream may have. Each value includes the previous ones.
enum class ChunkFormat : std::uint8_t {
  rows,
  inserted_slices,  // Slices of RowColumns that have only inserted rows.
  blocks,           // Any slices, and offers.
};

// True if the consumer of a stream writes a block with the first times to another file than all rows with the
// second.
using SeparationCheck = std::function<bool(const TimeBounds& block, const TimeBounds& rows)>;

// Yields what a ReadCommand selects, in its order. The command's limits are only a hint for chunk size and
// read-ahead. A chunk can be empty. Bounds advance strictly within a partition. If the source takes writes
// meanwhile, the chunks of a partition have each of them whole or not at all.
class PartitionStream {
 public:
  virtual ~PartitionStream() = default;

  // Returns nothing at the end. The stream must not be used after an error.
  virtual Task<Result<std::optional<PartitionChunk>>> read_chunk() = 0;
  // Applies to later chunks. REQUIRES: the command is not reversed.
  virtual void set_chunk_format(ChunkFormat format) { chunk_format_ = format; }
  void enable_row_slices() { set_chunk_format(ChunkFormat::inserted_slices); }
  // Continues after the block. A partition that ends in it gets no last chunk.
  // REQUIRES: the last chunk was an offer.
  virtual void skip_offered_block() {}
  // Lets a merge offer a block ahead of the rows of other inputs that precede its end, if they have other
  // keys and `is_separate` holds for them. Those rows then follow in later chunks.
  virtual void set_separation_check(const SeparationCheck& /*is_separate*/) {}
  // True if the chunks so far may lack a value that was written to the source; see model/overwrites.h. Only
  // memtables and merge_streams_detecting_overwrites() report it.
  [[nodiscard]] virtual bool has_overwrites() const { return false; }

 protected:
  [[nodiscard]] ChunkFormat get_chunk_format() const { return chunk_format_; }

 private:
  ChunkFormat chunk_format_ = ChunkFormat::rows;
};

// Sources of a read of one partition that each have no data before a known clustering bound.
class DeferredSources {
 public:
  virtual ~DeferredSources() = default;

  // The first of those bounds in read order, or null if no source is left. It is after the start of the read.
  [[nodiscard]] virtual const Bytes* find_next_bound() const = 0;
  // Returns the source of that bound, which yields a last chunk even if it lacks the partition.
  virtual std::unique_ptr<PartitionStream> open_next_source() = 0;
};

// Merges in the order of the first rows, so that pieces that do not overlap are only appended.
// Clears `pieces`. REQUIRES: `pieces` is not empty.
[[nodiscard]] Partition merge_pieces(std::vector<Partition>& pieces);

// Reconciles the sources with merge_partition. REQUIRES: they were created for commands of this direction.
[[nodiscard]] std::unique_ptr<PartitionStream> merge_streams(
    std::vector<std::unique_ptr<PartitionStream>> sources, bool is_reversed,
    std::unique_ptr<DeferredSources> deferred = nullptr);
// The same in ascending order, with has_overwrites().
[[nodiscard]] std::unique_ptr<PartitionStream> merge_streams_detecting_overwrites(
    std::vector<std::unique_ptr<PartitionStream>> sources);

}  // namespace tabletdb::storage
