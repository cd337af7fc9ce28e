// Lets a compaction drop the data that other files, its shadows, delete or overwrite, without rewriting
// those. So its working space does not depend on how many runs a group has. Single shard.
#pragma once

#include "storage/files/file_pin.h"
#include "storage/table/sstable_reader.h"

namespace tabletdb::storage {

// Returns those of `shadows` whose clustering bounds overlap those of `inputs`. The others hide nothing, like
// most later windows of a time series.
Task<Result<std::vector<FilePin>>> select_overlapping_shadows(SSTableReader& reader,
                                                              std::vector<FilePin> inputs,
                                                              std::vector<FilePin> shadows,
                                                              std::stop_token stop);

// Yields what `shadows` do not hide of `inputs`, whose timestamps are at most `max_input_timestamp`. It may
// add copies of the shadows' tombstones up to that timestamp.
[[nodiscard]] std::unique_ptr<PartitionStream> merge_with_shadows(
    std::vector<std::unique_ptr<PartitionStream>> inputs,
    std::vector<std::unique_ptr<PartitionStream>> shadows, Timestamp max_input_timestamp);

}  // namespace tabletdb::storage
