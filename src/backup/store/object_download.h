// Reads large parts of an object. One request at a time would spend most of its time waiting for the first
// byte, and a failed request must not discard the earlier ones. Single shard.
#pragma once

#include "backup/store/object_store.h"
#include "runtime/semaphore.h"

namespace tabletdb::backup {

struct DownloadOptions {
  std::uint64_t range_bytes = 2 * mebibyte;
  Duration retry_timeout{};  // For each range; see read_range().
  // If set, each range holds its size from its request until it has been consumed.
  Semaphore* buffer_bytes = nullptr;
};

using RangeConsumer = std::function<Task<Result<>>(Bytes range)>;

// ObjectStore::download_range(), which is repeated for `retry_timeout` while the store fails.
Task<Result<Bytes>> read_range(ObjectStore& store, std::string key, std::uint64_t offset, std::size_t size,
                               Duration retry_timeout, std::stop_token stop);

// Requests several ranges at once, and passes them to `consume` in order, one at a time. Passes fewer than
// `size` bytes only at the end of the object. Returns the first error, after which it passes nothing.
Task<Result<>> download_ranges(ObjectStore& store, std::string key, std::uint64_t offset, std::uint64_t size,
                               DownloadOptions options, RangeConsumer consume, std::stop_token stop);

}  // namespace tabletdb::backup
