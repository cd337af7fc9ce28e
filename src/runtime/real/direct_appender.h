// Durable appends with O_DIRECT. Through the page cache they take twice the CPU time, and concurrent ones get
// half the rate from one device (journal/write-batching.md). Single shard; one operation at a time.
#pragma once

#include "base/bytes.h"
#include "runtime/real/blocking_thread.h"
#include "runtime/real/file_descriptor.h"
#include "runtime/real/io_ring.h"

namespace tabletdb::real {

class DirectAppender {
 public:
  // `buffered_descriptor` is the file, open for reading and writing, and stays with the caller.
  DirectAppender(IoRing& ring, BlockingThread& blocking_thread, int buffered_descriptor)
      : ring_(ring), blocking_thread_(blocking_thread), buffered_descriptor_(buffered_descriptor) {}

  // See File::append_durably(). Returns false, and the caller must write the bytes, if the file system has no
  // direct I/O. `path` is for error messages.
  Task<Result<bool>> try_append(std::uint64_t offset, BytesView bytes, std::string_view path);
  // Call when the file is written in another way.
  void discard_cached_block() { end_offset_.reset(); }
  // Does not block while the buffered descriptor is open.
  void close() { direct_descriptor_ = FileDescriptor(); }

 private:
  // Reads the start of the block that contains `offset`.
  Task<Result<>> seek(std::uint64_t offset, std::string_view path);

  IoRing& ring_;
  BlockingThread& blocking_thread_;
  int buffered_descriptor_;
  FileDescriptor direct_descriptor_;
  bool is_supported_ = true;
  std::optional<std::uint64_t> end_offset_;  // Of last_block_.
  Bytes last_block_;                         // Shorter than a block.
};

}  // namespace tabletdb::real
