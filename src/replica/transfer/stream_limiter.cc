#include "replica/transfer/stream_limiter.h"

#include <algorithm>

#include "base/bytes.h"

namespace tabletdb::replica {

namespace {

constexpr std::uint64_t slices_per_second = 100;
// A read of 256 KiB then fills the slice of a rebuild.
constexpr std::uint64_t max_slice_bytes = 64 * kibibyte;

}  // namespace

void StreamLimiter::set_rate(std::uint64_t bytes_per_second) {
  limiter_.set_rate(bytes_per_second);
  slice_bytes_ =
      bytes_per_second == 0 ? 0 : std::clamp(bytes_per_second / slices_per_second, 1UL, max_slice_bytes);
}

Task<Result<std::uint64_t>> StreamLimiter::acquire_slices(Queue& queue, std::uint64_t byte_count,
                                                          std::stop_token stop, TimePoint deadline) {
  const auto permit = co_await queue.head.acquire(1, stop, deadline);
  CO_RETURN_IF_ERROR(check_stop(stop));
  std::uint64_t granted_bytes = 0;
  while (permit && slice_bytes_ != 0 && granted_bytes < byte_count && clock_.get_time() < deadline) {
    const std::uint64_t slice_bytes = std::min(queue.weight * slice_bytes_, byte_count - granted_bytes);
    CO_RETURN_IF_ERROR(co_await limiter_.acquire(slice_bytes, stop));
    granted_bytes += slice_bytes;
  }
  co_return slice_bytes_ == 0 ? byte_count : granted_bytes;
}

}  // namespace tabletdb::replica
