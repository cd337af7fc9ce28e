#include "runtime/real/direct_appender.h"

#include <algorithm>

#include <fcntl.h>

#include "runtime/file_system.h"
#include "runtime/system_error.h"

namespace tabletdb::real {

Task<Result<bool>> DirectAppender::try_append(std::uint64_t offset, BytesView bytes, std::string_view path) {
  if (is_supported_ && end_offset_ != offset) {
    CO_RETURN_IF_ERROR(co_await seek(offset, path));
  }
  if (!is_supported_) {
    co_return false;
  }
  struct alignas(File::append_block_bytes) Block {
    std::array<char, File::append_block_bytes> bytes;
  };
  const std::size_t data_bytes = last_block_.size() + bytes.size();
  const std::size_t block_count = (data_bytes + sizeof(Block) - 1) / sizeof(Block);
  // NOLINTNEXTLINE(modernize-avoid-c-arrays): a vector would initialize the blocks.
  const auto blocks = std::make_unique_for_overwrite<Block[]>(block_count);
  const std::span buffer(reinterpret_cast<char*>(blocks.get()), block_count * sizeof(Block));
  const auto data_end = std::ranges::copy(bytes, std::ranges::copy(last_block_, buffer.begin()).out).out;
  std::fill(data_end, buffer.end(), '\0');

  end_offset_.reset();
  for (std::size_t written_bytes = 0; written_bytes < buffer.size();) {
    const int status =
        co_await ring_.execute(io_uring_prep_write, direct_descriptor_.get_number(), &buffer[written_bytes],
                               buffer.size() - written_bytes, offset - last_block_.size() + written_bytes);
    if (status == -EINVAL) {  // The device has larger blocks.
      is_supported_ = false;
      co_return false;
    }
    if (status <= 0) {
      co_return make_file_error(status == 0 ? EIO : -status, "write", path);
    }
    written_bytes += status;
  }
  last_block_.assign(data_end - static_cast<std::ptrdiff_t>(data_bytes % sizeof(Block)), data_end);
  end_offset_ = offset + bytes.size();
  co_return true;
}

Task<Result<>> DirectAppender::seek(std::uint64_t offset, std::string_view path) {
  end_offset_.reset();
  last_block_.assign(offset % File::append_block_bytes, '\0');
  const int status = co_await ring_.execute(io_uring_prep_read, buffered_descriptor_, last_block_.data(),
                                            last_block_.size(), offset - last_block_.size());
  if (std::cmp_not_equal(status, last_block_.size())) {
    co_return make_file_error(status < 0 ? -status : EIO, "read", path);
  }
  if (!direct_descriptor_.is_open()) {
    const std::string link = fmt::format("/proc/self/fd/{}", buffered_descriptor_);
    const int number = co_await ring_.execute(io_uring_prep_openat, AT_FDCWD, link.c_str(),
                                              O_WRONLY | O_DIRECT | O_DSYNC | O_CLOEXEC, 0);
    direct_descriptor_ = FileDescriptor(number);
    is_supported_ = direct_descriptor_.is_open();
  }
  // A direct write would first have to invalidate each cached page. That thread closes the descriptor, later.
  blocking_thread_.submit(
      [number = buffered_descriptor_] { posix_fadvise(number, 0, 0, POSIX_FADV_DONTNEED); });
  co_return {};
}

}  // namespace tabletdb::real
