// The shares of a shard's memory for requests in flight. Memtables and the block cache have 1/3
// (storage/space/storage_sizes.h). docs/reference/memory.md says what happens at each limit.
#pragma once

#include <algorithm>

#include "base/bytes.h"

namespace tabletdb {

struct RequestMemoryLimits {
  std::size_t shard_bytes = 0;
  // Smaller queues would refuse ordinary traffic, so they do not shrink with a shard_bytes below this.
  std::size_t scale_bytes = std::max<std::size_t>(shard_bytes, 512 * mebibyte);

  // CQL server.
  std::size_t socket_buffer_bytes = scale_bytes / 256;
  std::size_t small_frame_bytes = scale_bytes / 16;
  std::size_t large_frame_bytes = scale_bytes / 32;
  std::size_t result_bytes = shard_bytes / 16;

  // Coordinator.
  std::size_t running_write_bytes = scale_bytes / 64;
  std::size_t background_write_bytes = scale_bytes / 16;

  // Replica.
  std::size_t replica_request_bytes = scale_bytes / 16;  // For writes, and for reads.
  std::size_t replica_read_bytes = shard_bytes / 32;
  std::size_t unsent_response_bytes = scale_bytes / 32;
};

}  // namespace tabletdb
