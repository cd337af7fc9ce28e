// Reads the object that holds one SSTable, for a restore or a verification. Single shard.
#pragma once

#include "backup/objects/backup_manifest.h"
#include "backup/store/object_download.h"

namespace tabletdb::backup {

// For a call whose handler reads `byte_count` bytes from the store.
[[nodiscard]] Duration compute_download_timeout(std::uint64_t byte_count);

// Returns exactly `size` bytes. Fails with `not_found` or `corruption` if the object is missing or too short.
// `retry_timeout` is that of read_range().
Task<Result<Bytes>> read_file_range(ObjectStore& store, storage::FileInfo file, Generation generation,
                                    std::uint64_t offset, std::size_t size, std::stop_token stop,
                                    Duration retry_timeout = {});

// download_ranges() from `offset` to the end of the file, with the same errors.
Task<Result<>> download_file_object(ObjectStore& store, storage::FileInfo file, Generation generation,
                                    std::uint64_t offset, DownloadOptions options, RangeConsumer consume,
                                    std::stop_token stop);

// Writes the damage marker if the store permits it. Returns an error that names the object.
Task<Error> mark_object_corrupt(ObjectStore& store, ObjectId object, Error cause, std::stop_token stop);

}  // namespace tabletdb::backup
