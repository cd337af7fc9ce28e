#include "replica/transfer/extent_reader.h"

#include <algorithm>

#include "replica/transfer/transfer_messages.h"

namespace tabletdb::replica {

Task<Result<Bytes>> ExtentReader::read_extent(const storage::FilePin& file, std::uint64_t offset,
                                              std::uint64_t size_bytes, std::stop_token stop,
                                              TimePoint deadline) {
  const storage::FileInfo& info = file.get_info();
  if (size_bytes == 0) {
    co_return Bytes();
  }
  auto buffer = std::ranges::find_if(buffers_, [&](const Buffer& other) {
    return other.file == info.id && other.offset + other.consumed_bytes == offset;
  });
  if (buffer == buffers_.end()) {
    const std::uint64_t loaded_bytes = std::clamp(
        max_transfer_read_bytes - (offset % max_transfer_read_bytes), size_bytes, info.size_bytes - offset);
    CO_ASSIGN_OR_RETURN(const auto permit, co_await disk_read_bytes_.acquire(loaded_bytes, stop, deadline));
    CO_ASSIGN_OR_RETURN(Bytes bytes, co_await file.read(offset, loaded_bytes, PageRetention::evict));
    if (bytes.size() != loaded_bytes) {
      co_return make_error(ErrorCode::corruption, "{} is shorter than its recorded size of {} bytes",
                           file.get_path(), info.size_bytes);
    }
    if (loaded_bytes == size_bytes) {
      co_return bytes;
    }
    if (buffers_.size() == max_buffer_count) {
      buffers_.pop_front();
    }
    buffer = buffers_.emplace(buffers_.end(), info.id, offset, std::move(bytes));
  }
  Bytes extent = buffer->bytes.substr(buffer->consumed_bytes, size_bytes);
  buffer->consumed_bytes += extent.size();
  if (buffer->consumed_bytes == buffer->bytes.size()) {
    buffers_.erase(buffer);
  }
  co_return extent;
}

}  // namespace tabletdb::replica
