// Reads the extents of files that destinations request. Single shard.
//
// A destination requests each block of max_transfer_read_bytes in order, in extents that suit its link and
// can be far smaller. The first one loads the rest of its block, which is buffered here for the others. The
// page cache would take more CPU time for that than the transfer takes otherwise.
#pragma once

#include <list>

#include "runtime/semaphore.h"
#include "storage/files/file_pin.h"

namespace tabletdb::replica {

class ExtentReader {
 public:
  // Beyond this the oldest buffer is discarded, and is loaded again if it is still needed.
  static constexpr std::size_t max_buffer_count = 32;

  // Returns a prefix of the extent, which is empty only if that is. REQUIRES: the extent is within the file.
  Task<Result<Bytes>> read_extent(const storage::FilePin& file, std::uint64_t offset,
                                  std::uint64_t size_bytes, std::stop_token stop, TimePoint deadline);
  void discard_buffers() { buffers_.clear(); }

 private:
  struct Buffer {
    FileId file;
    std::uint64_t offset = 0;  // In the file, of `bytes`.
    Bytes bytes;
    std::size_t consumed_bytes = 0;
  };

  // The bytes that transfers may have in the device's queue, in front of the commit log and of client reads.
  Semaphore disk_read_bytes_{mebibyte};
  std::list<Buffer> buffers_;  // The oldest is first.
};

}  // namespace tabletdb::replica
