#include "runtime/real/real_file_system.h"

#include <algorithm>
#include <filesystem>

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include "runtime/path.h"
#include "runtime/real/direct_appender.h"
#include "runtime/real/file_descriptor.h"
#include "runtime/real/posix_files.h"
#include "runtime/system_error.h"

namespace tabletdb::real {

namespace {

// The kernel copies cached pages during submission, which would stall the event loop for a larger request.
constexpr std::size_t max_transfer_bytes = mebibyte;
constexpr std::size_t max_durable_transfer_bytes = 64 * mebibyte;
constexpr std::size_t max_direct_transfer_bytes = 2 * mebibyte;  // It is copied to an aligned buffer.
// A read allocates at most this much before the file has proven to be longer.
constexpr std::size_t max_speculative_read_bytes = 16 * mebibyte;
constexpr off_t truncation_step_bytes = mebibyte;

FileDescriptor open_for_direct_reads(int descriptor) {
  return FileDescriptor(
      open(fmt::format("/proc/self/fd/{}", descriptor).c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC));
}

class RealFile final : public File {
 public:
  RealFile(IoRing& ring, BlockingThread& blocking_thread, FileDescriptor descriptor, std::string path)
      : ring_(ring),
        blocking_thread_(blocking_thread),
        descriptor_(std::move(descriptor)),
        path_(std::move(path)) {}
  ~RealFile() override {
    appender_.close();
    if (descriptor_.is_open()) {
      blocking_thread_.submit([descriptor = std::move(descriptor_)] {});
    }
  }

  Task<Result<Bytes>> read(std::uint64_t offset, std::size_t size) override {
    Bytes bytes;
    std::size_t read_bytes = 0;
    while (read_bytes < size) {
      if (read_bytes == bytes.size()) {
        const std::size_t buffer_bytes = std::min(size, std::max(max_speculative_read_bytes, 2 * read_bytes));
        bytes.resize_and_overwrite(buffer_bytes, [&](char*, std::size_t) { return buffer_bytes; });
      }
      const int status = co_await ring_.execute(
          io_uring_prep_read, descriptor_.get_number(), bytes.data() + read_bytes,
          std::min(bytes.size() - read_bytes, max_transfer_bytes), clamp_offset(offset) + read_bytes);
      CO_RETURN_IF_ERROR(check_status(status, "read", path_));
      if (status == 0) {
        break;
      }
      read_bytes += status;
    }
    bytes.resize(read_bytes);
    co_return bytes;
  }

  // Neither the open nor the close blocks, because descriptor_ holds the inode. read() takes over after any
  // failure, such as that of a file system without direct I/O, and reports the error if it has one too.
  Task<Result<Bytes>> read_directly(std::uint64_t offset, std::size_t size) override {
    const std::size_t skipped_bytes = offset % append_block_bytes;
    const std::size_t aligned_bytes =
        (skipped_bytes + size + append_block_bytes - 1) / append_block_bytes * append_block_bytes;
    if (const FileDescriptor direct = open_for_direct_reads(descriptor_.get_number());
        direct.is_open() && size <= max_direct_transfer_bytes) {
      Bytes bytes;
      bytes.resize_and_overwrite(aligned_bytes + append_block_bytes,
                                 [&](char*, std::size_t) { return aligned_bytes + append_block_bytes; });
      const std::size_t padding_bytes = -reinterpret_cast<std::uintptr_t>(bytes.data()) % append_block_bytes;
      const int status =
          co_await ring_.execute(io_uring_prep_read, direct.get_number(), bytes.data() + padding_bytes,
                                 aligned_bytes, clamp_offset(offset - skipped_bytes));
      if (std::cmp_greater_equal(status, skipped_bytes + size)) {
        bytes.resize(padding_bytes + skipped_bytes + size);
        bytes.erase(0, padding_bytes + skipped_bytes);
        co_return bytes;
      }
    }
    co_return co_await read(offset, size);
  }

  [[nodiscard]] std::uint64_t count_uncached_bytes(std::uint64_t offset, std::uint64_t size) const override {
    return count_nonresident_bytes(descriptor_.get_number(), offset, size);
  }

  Task<> prefetch(std::uint64_t offset, std::uint32_t size) override {
    std::ignore = co_await ring_.execute(io_uring_prep_fadvise, descriptor_.get_number(),
                                         clamp_offset(offset), size, POSIX_FADV_WILLNEED);
  }

  Task<Result<>> write(std::uint64_t offset, BytesView bytes) override {
    return write_chunks(offset, bytes, 0);
  }

  // A write and a sync would each take a round trip to a kernel worker.
  Task<Result<>> write_durably(std::uint64_t offset, BytesView bytes) override {
    return write_chunks(offset, bytes, RWF_DSYNC);
  }

  Task<Result<>> append_durably(std::uint64_t offset, BytesView bytes) override {
    while (!bytes.empty()) {
      const BytesView chunk = bytes.substr(0, max_direct_transfer_bytes);
      CO_ASSIGN_OR_RETURN(const bool is_appended, co_await appender_.try_append(offset, chunk, path_));
      if (!is_appended) {
        co_return co_await write_durably(offset, bytes);
      }
      offset += chunk.size();
      bytes.remove_prefix(chunk.size());
    }
    co_return {};
  }

  Task<Result<>> allocate(std::uint64_t offset, std::uint64_t size) override {
    const int error_number = co_await blocking_thread_.run([=, number = descriptor_.get_number()] {
      return posix_fallocate(number, static_cast<off_t>(offset), static_cast<off_t>(size));
    });
    co_return check_status(-error_number, "allocate space for", path_);
  }

  Task<Result<>> truncate(std::uint64_t size) override {
    appender_.discard_cached_block();
    const int status = co_await blocking_thread_.run([size, number = descriptor_.get_number()] {
      return ftruncate(number, static_cast<off_t>(size)) == 0 ? 0 : -errno;
    });
    co_return check_status(status, "truncate", path_);
  }

  Task<Result<>> write_back(std::uint64_t offset, std::uint32_t size, PageRetention retention) override {
    const int status = co_await ring_.execute(io_uring_prep_sync_file_range, descriptor_.get_number(), size,
                                              offset, SYNC_FILE_RANGE_WRITE_AND_WAIT);
    if (status == 0 && retention == PageRetention::evict) {
      // The same thread closes the descriptor, later.
      has_queued_job_ = true;
      blocking_thread_.submit([number = descriptor_.get_number(), offset, size] {
        posix_fadvise(number, static_cast<off_t>(offset), size, POSIX_FADV_DONTNEED);
      });
    }
    co_return check_status(status, "write back", path_);
  }

  Task<Result<>> sync() override {
    const int status =
        co_await ring_.execute(io_uring_prep_fsync, descriptor_.get_number(), IORING_FSYNC_DATASYNC);
    co_return check_status(status, "sync", path_);
  }

  // A direct read first writes back the dirty pages of its range, and then bypasses the cache.
  Task<bool> is_stored(std::uint64_t offset, BytesView bytes) override {
    return blocking_thread_.run([=, number = descriptor_.get_number()] {
      struct alignas(append_block_bytes) Block {
        std::array<char, append_block_bytes> bytes;
      };
      const std::size_t skipped_bytes = offset % sizeof(Block);
      std::vector<Block> blocks((skipped_bytes + bytes.size() + sizeof(Block) - 1) / sizeof(Block));
      const FileDescriptor direct = open_for_direct_reads(number);
      const ssize_t count = pread(direct.get_number(), blocks.data(), blocks.size() * sizeof(Block),
                                  static_cast<off_t>(offset - skipped_bytes));
      return std::cmp_greater_equal(count, skipped_bytes + bytes.size()) &&
             BytesView(reinterpret_cast<const char*>(blocks.data()) + skipped_bytes, bytes.size()) == bytes;
    });
  }

  // Only the close of an unlinked file frees blocks. Any other is spared the two switches of thread.
  Task<> close() override {
    appender_.close();
    if (struct stat status{};
        !has_queued_job_ && fstat(descriptor_.get_number(), &status) == 0 && status.st_nlink > 0) {
      std::ignore = co_await ring_.execute(io_uring_prep_close, descriptor_.release());
      co_return;
    }
    co_await blocking_thread_.run([this] { return std::exchange(descriptor_, FileDescriptor()).is_open(); });
  }

 private:
  Task<Result<>> write_chunks(std::uint64_t offset, BytesView bytes, int flags) {
    appender_.discard_cached_block();
    const auto prepare_write = [flags](io_uring_sqe* request, auto... arguments) {
      io_uring_prep_write(request, arguments...);
      request->rw_flags = flags;
      request->flags |= request->len > max_transfer_bytes ? IOSQE_ASYNC : 0;
    };
    // Each chunk of a durable write waits for a sync, so a kernel worker copies larger ones.
    const std::size_t chunk_bytes = flags == RWF_DSYNC ? max_durable_transfer_bytes : max_transfer_bytes;
    while (!bytes.empty()) {
      const BytesView chunk = bytes.substr(0, chunk_bytes);
      const int status = co_await ring_.execute(prepare_write, descriptor_.get_number(), chunk.data(),
                                                chunk.size(), clamp_offset(offset));
      CO_RETURN_IF_ERROR(check_status(status == 0 ? -EIO : status, "write", path_));
      offset += status;
      bytes.remove_prefix(status);
    }
    co_return {};
  }

  // io_uring takes the offset 2^64 - 1 to mean the current position. This one is past the end of any file.
  static std::uint64_t clamp_offset(std::uint64_t offset) { return std::min(offset, std::uint64_t{1} << 62); }

  IoRing& ring_;
  BlockingThread& blocking_thread_;
  FileDescriptor descriptor_;
  std::string path_;
  bool has_queued_job_ = false;  // On the blocking thread, with the descriptor's number.
  DirectAppender appender_{ring_, blocking_thread_, descriptor_.get_number()};
};

std::uint64_t get_metadata_bytes(const struct statx& status) {
  constexpr std::uint64_t block_bytes = 4096;
  const std::uint64_t block_count = status.stx_blocks * 512 / block_bytes;
  if (S_ISDIR(status.stx_mode)) {
    return block_count * block_bytes;
  }
  const std::uint64_t content_block_count = (status.stx_size + block_bytes - 1) / block_bytes;
  // No extent tree is larger than this. The rest is preallocation, which XFS frees by itself.
  const std::uint64_t max_tree_block_count = 1 + (content_block_count / 128);
  return std::min(block_count - std::min(block_count, content_block_count), max_tree_block_count) *
         block_bytes;
}

}  // namespace

Task<Result<std::unique_ptr<File>>> RealFileSystem::open_file(std::string path, OpenMode mode) {
  const int status = co_await ring_.execute(io_uring_prep_openat, AT_FDCWD, path.c_str(),
                                            get_open_flags(mode), new_file_mode);
  CO_RETURN_IF_ERROR(check_status(status, "open", path));
  if (mode == OpenMode::read) {
    // The kernel's read-ahead would bypass the DiskScheduler, with up to megabytes at a time.
    posix_fadvise(status, 0, 0, POSIX_FADV_RANDOM);
  }
  co_return std::make_unique<RealFile>(ring_, blocking_thread_, FileDescriptor(status), std::move(path));
}

Task<Result<struct statx>> RealFileSystem::read_metadata(const std::string& path) {
  struct statx metadata{};
  const int status =
      co_await ring_.execute(io_uring_prep_statx, AT_FDCWD, path.c_str(), 0, STATX_BASIC_STATS, &metadata);
  CO_RETURN_IF_ERROR(check_status(status, "get the status of", path));
  co_return metadata;
}

Task<Result<FileStatus>> RealFileSystem::get_file_status(std::string path) {
  CO_ASSIGN_OR_RETURN(const struct statx metadata, co_await read_metadata(path));
  co_return FileStatus{metadata.stx_size, metadata.stx_ino, metadata.stx_nlink, get_metadata_bytes(metadata)};
}

Task<Result<>> RealFileSystem::remove_file(std::string path) {
  const int flags = path.ends_with('/') ? AT_REMOVEDIR : 0;
  const int status =
      co_await removal_thread_.run([&] { return unlinkat(AT_FDCWD, path.c_str(), flags) == 0 ? 0 : -errno; });
  co_return check_status(status, "remove", path);
}

// The unlink comes first, because no link can be added to an inode that has none. The close frees whatever a
// failed step has left.
Task<Result<>> RealFileSystem::remove_file_gradually(std::string path) {
  const int number =
      co_await ring_.execute(io_uring_prep_openat, AT_FDCWD, path.c_str(), O_WRONLY | O_CLOEXEC, 0);
  RealFile file(ring_, blocking_thread_, FileDescriptor(number), path);
  CO_RETURN_IF_ERROR(co_await remove_file(std::move(path)));
  const auto truncate_step = [number] {
    struct stat status{};
    return fstat(number, &status) == 0 && status.st_nlink == 0 && status.st_size > 0 &&
           ftruncate(number, (status.st_size - 1) / truncation_step_bytes * truncation_step_bytes) == 0;
  };
  while (co_await truncation_thread_.run(truncate_step)) {
  }
  co_await file.close();
  co_return {};
}

Task<Result<>> RealFileSystem::rename_file(std::string old_path, std::string new_path) {
  const int status = co_await ring_.execute(io_uring_prep_renameat, AT_FDCWD, old_path.c_str(), AT_FDCWD,
                                            new_path.c_str(), 0);
  co_return check_status(status, "rename", old_path + " to " + new_path);
}

Task<Result<>> RealFileSystem::link_file(std::string existing_path, std::string new_path) {
  const int status = co_await ring_.execute(io_uring_prep_linkat, AT_FDCWD, existing_path.c_str(), AT_FDCWD,
                                            new_path.c_str(), 0);
  co_return check_status(status, "link", existing_path + " as " + new_path);
}

Task<Result<>> RealFileSystem::create_directories(std::string path) {
  const PathParts parts = split_path(path);
  if (parts.name.empty() || parts.name == ".") {
    co_return {};
  }
  int status = co_await ring_.execute(io_uring_prep_mkdirat, AT_FDCWD, path.c_str(), new_directory_mode);
  if (status == -ENOENT) {
    CO_RETURN_IF_ERROR(co_await create_directories(parts.directory));
    status = co_await ring_.execute(io_uring_prep_mkdirat, AT_FDCWD, path.c_str(), new_directory_mode);
  }
  if (status == -EEXIST) {
    CO_ASSIGN_OR_RETURN(const struct statx metadata, co_await read_metadata(path));
    if (S_ISDIR(metadata.stx_mode)) {
      // Its creator may have synced none of the path. An ancestor need not be readable, so this may fail.
      for (PathParts ancestor = parts; !ancestor.name.empty() && ancestor.name != ".";
           ancestor = split_path(ancestor.directory)) {
        std::ignore = co_await sync_directory(ancestor.directory);
      }
      co_return {};
    }
  }
  CO_RETURN_IF_ERROR(check_status(status, "create directory", path));
  co_return co_await sync_directory(parts.directory);
}

Task<Result<std::vector<std::string>>> RealFileSystem::list_directory(std::string path) {
  return blocking_thread_.run([path = std::move(path)] {
    std::optional<std::filesystem::directory_iterator> entry;
    return read_directory(path, entry, SIZE_MAX);
  });
}

Task<Result<>> RealFileSystem::visit_directory(std::string path, NameBatchVisitor visit) {
  constexpr std::size_t batch_name_count = 1000;
  std::optional<std::filesystem::directory_iterator> entry;
  const auto read_batch = [&] { return read_directory(path, entry, batch_name_count); };
  do {
    CO_ASSIGN_OR_RETURN(auto names, co_await blocking_thread_.run(read_batch));
    CO_RETURN_IF_ERROR(co_await visit(std::move(names)));
  } while (*entry != std::default_sentinel);
  co_return {};
}

Task<Result<>> RealFileSystem::sync_directory(std::string path) {
  const int open_status = co_await ring_.execute(io_uring_prep_openat, AT_FDCWD, path.c_str(),
                                                 O_RDONLY | O_DIRECTORY | O_CLOEXEC, 0);
  CO_RETURN_IF_ERROR(check_status(open_status, "open directory", path));
  const FileDescriptor directory(open_status);
  const int status = co_await ring_.execute(io_uring_prep_fsync, directory.get_number(), 0);
  co_return check_status(status, "sync directory", path);
}

Task<Result<FileSystemSpace>> RealFileSystem::get_space(std::string path) {
  return blocking_thread_.run([path = std::move(path)] { return read_file_system_space(path); });
}

}  // namespace tabletdb::real
