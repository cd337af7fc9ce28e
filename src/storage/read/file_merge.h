// Merges the files of a replica for one read. A table with time windows has a file for each window at every
// token, but few of them can hold the first rows of a partition. So a read of one partition opens a file only
// when it reaches the file's clustering bounds. Single shard.
#pragma once

#include "storage/files/file_stream.h"

namespace tabletdb::storage {

// A merge loads the root of each file in turn, unless it is cached. This loads many of them concurrently, for
// example after a move. It ignores errors, which the merge reports if it needs that file.
// REQUIRES: `reader` and `files` outlive the task.
Task<> prefetch_roots(SSTableReader& reader, std::span<const SourceFile> files, TimePoint deadline);

// Merges `files` with `sources`, through the cache. REQUIRES: `reader` and `command` outlive the stream.
[[nodiscard]] std::unique_ptr<PartitionStream> merge_files(
    SSTableReader& reader, std::vector<SourceFile> files, const ReadCommand& command,
    std::vector<std::unique_ptr<PartitionStream>> sources, TimePoint deadline = no_deadline);

}  // namespace tabletdb::storage
