// Encodes one SSTable (docs/internals/sstable-format.md). It does no I/O: the caller takes the finished
// bytes, reserves space for them and appends them to the file. Single shard.
#pragma once

#include <memory>

#include "storage/table/file_info.h"
#include "storage/table/partition_stream.h"

namespace tabletdb::storage {

struct FinishedSSTable {
  Bytes tail;  // All bytes that take_output() has not returned.
  FileInfo info;
};

class SSTableWriter {
 public:
  // REQUIRES: not `has_digests`, unless the cluster's format version 4 is active.
  SSTableWriter(FileId id, FileId run, bool has_digests = false);
  SSTableWriter(SSTableWriter&&) noexcept;
  SSTableWriter& operator=(SSTableWriter&&) noexcept;
  ~SSTableWriter();

  // A chunk without data is ignored. A file may start or end at any chunk, also within a partition.
  // REQUIRES: the chunks are in the order of a forward stream.
  void add_chunk(const PartitionChunk& chunk);

  // Copies the block that a stream offers, in place of its chunks. Returns false if it is malformed, or if a
  // copy would leave a small block; then the caller adds the chunks. Decodes the sizes of the block's cells,
  // and also their values if only the new file has digests.
  [[nodiscard]] bool try_copy_block(const EncodedBlock& block);

  // True until a chunk with data has been added.
  [[nodiscard]] bool is_empty() const;
  // The bytes encoded so far, taken or not. It lags by the open block and the index.
  [[nodiscard]] std::uint64_t get_size_bytes() const;
  // The size of what take_output() would return.
  [[nodiscard]] std::size_t get_output_bytes() const;
  // Returns the next bytes of the file; there may be none.
  [[nodiscard]] Bytes take_output();

  // REQUIRES: not is_empty(); called once, as the last call.
  [[nodiscard]] FinishedSSTable finish();

 private:
  class Encoder;
  std::unique_ptr<Encoder> encoder_;
};

}  // namespace tabletdb::storage
