// The only way to reach a disk. An instance and its files belong to one shard.
//
// Durability follows POSIX: file contents are durable after File::sync(); the creation, link, rename or
// removal of a name is durable after sync_directory() of its parent.
// Errors: not_found, already_exists, disk_full (ENOSPC, EDQUOT), otherwise io. Messages name the path.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "runtime/task.h"

namespace tabletdb {

// What becomes of cached pages once they are written back.
enum class PageRetention : std::uint8_t { keep, evict };

// The destructor closes the descriptor without blocking. REQUIRES: no operation is in flight by then.
class File {
 public:
  static constexpr std::size_t append_block_bytes = 4 * kibibyte;

  virtual ~File() = default;

  // Returns fewer than `size` bytes only at the end of the file.
  virtual Task<Result<Bytes>> read(std::uint64_t offset, std::size_t size) = 0;
  // read() that bypasses the cache, which takes a fraction of the CPU time for bytes that are not cached.
  virtual Task<Result<Bytes>> read_directly(std::uint64_t offset, std::size_t size) {
    return read(offset, size);
  }
  // The bytes of the range that a read would take from the device. Does not block.
  [[nodiscard]] virtual std::uint64_t count_uncached_bytes(std::uint64_t /*offset*/,
                                                           std::uint64_t size) const {
    return size;
  }
  // Starts to load the range into the cache. Nothing else reads ahead in a file of OpenMode::read.
  virtual Task<> prefetch(std::uint64_t /*offset*/, std::uint32_t /*size*/) { co_return; }
  // Writes all of `bytes`.
  virtual Task<Result<>> write(std::uint64_t offset, BytesView bytes) = 0;
  // Appends `size` zeros, which take space but need not be written to the device.
  // REQUIRES: `offset` is the size of the file.
  virtual Task<Result<>> allocate(std::uint64_t offset, std::uint64_t size) = 0;
  // Frees what follows `size`. Durable after the next sync(). REQUIRES: the file is at least that large.
  virtual Task<Result<>> truncate(std::uint64_t size) = 0;
  // Sends the written pages of the range to the device and waits for them, which makes nothing durable. A
  // failure counts as one of sync(), which does not report it again.
  virtual Task<Result<>> write_back(std::uint64_t offset, std::uint32_t size, PageRetention retention) = 0;
  // fdatasync. After a failure the contents are unknown, and a later success proves nothing.
  virtual Task<Result<>> sync() = 0;
  // write() and sync() as one operation, which need not make other parts of the file durable.
  virtual Task<Result<>> write_durably(std::uint64_t offset, BytesView bytes);
  // write_durably() for a log: it is fastest at the end of the previous call, and may overwrite the rest of
  // its last block of append_block_bytes with zeros. REQUIRES: the file contains that whole block.
  virtual Task<Result<>> append_durably(std::uint64_t offset, BytesView bytes) {
    return write_durably(offset, bytes);
  }
  // True if the device, and not only the cache, has `bytes` at `offset` once the next sync() has succeeded.
  // After a failed sync() of any process the two can differ. False if that is unknown.
  virtual Task<bool> is_stored(std::uint64_t /*offset*/, BytesView /*bytes*/) { co_return false; }
  // Waits for the descriptor to close, so that the space of an unlinked file is free on return.
  virtual Task<> close() = 0;
};

enum class OpenMode : std::uint8_t { read, read_write, create_new };

struct FileStatus {
  std::uint64_t size_bytes = 0;
  std::uint64_t inode = 0;
  std::uint32_t link_count = 0;
  // Allocated beyond the blocks of the contents: the extent tree of a file, or all blocks of a directory.
  std::uint64_t metadata_bytes = 0;
};

struct FileSystemSpace {
  std::uint64_t capacity_bytes = 0;
  std::uint64_t available_bytes = 0;
};

using NameBatchVisitor = std::function<Task<Result<>>(std::vector<std::string> names)>;

class FileSystem {
 public:
  virtual ~FileSystem() = default;

  virtual Task<Result<std::unique_ptr<File>>> open_file(std::string path, OpenMode mode) = 0;
  virtual Task<Result<FileStatus>> get_file_status(std::string path) = 0;
  virtual Task<Result<>> remove_file(std::string path) = 0;
  // remove_file() that frees the blocks of a last link in steps, so that other requests to the device wait
  // for one step at most. REQUIRES: the file is read only by holders of another link.
  virtual Task<Result<>> remove_file_gradually(std::string path) { return remove_file(std::move(path)); }
  // Replaces `new_path` atomically if it exists.
  virtual Task<Result<>> rename_file(std::string old_path, std::string new_path) = 0;
  virtual Task<Result<>> link_file(std::string existing_path, std::string new_path) = 0;
  // Creates the directory and its missing parents durably. Succeeds if it exists.
  virtual Task<Result<>> create_directories(std::string path) = 0;
  // Returns the entry names, sorted.
  virtual Task<Result<std::vector<std::string>>> list_directory(std::string path) = 0;
  // For a directory of any size: passes the names in batches, in any order. An entry that is created or
  // removed meanwhile may be skipped.
  virtual Task<Result<>> visit_directory(std::string path, NameBatchVisitor visit);
  virtual Task<Result<>> sync_directory(std::string path) = 0;
  virtual Task<Result<FileSystemSpace>> get_space(std::string path) = 0;
  // Fails, with the cause, while the disk is stalled: an operation hangs, or every write has failed for long.
  [[nodiscard]] virtual Result<> check_progress() { return {}; }
};

Task<Result<Bytes>> read_whole_file(FileSystem& file_system, std::string path);
// Writes `path`.tmp, syncs it, renames it to `path` and syncs the directory.
// REQUIRES: no concurrent call has the same `path`.
Task<Result<>> write_file_atomically(FileSystem& file_system, std::string path, Bytes contents);

}  // namespace tabletdb
