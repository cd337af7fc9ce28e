// Collects one page of a read from a PartitionStream. Single shard.
#pragma once

#include "storage/table/partition_stream.h"

namespace tabletdb::storage {

// Reads until a limit of `command` is reached or the stream ends. `filter`, unless null, may remove data from
// each chunk after the chunk has counted towards the limits. `check_deadline`, unless null, is called
// between chunks, and its error ends the read.
Task<Result<PackedResult>> collect_packed_result(PartitionStream& stream, const ReadCommand& command,
                                                 std::function<void(Partition&)> filter,
                                                 std::function<Result<>()> check_deadline = nullptr);

}  // namespace tabletdb::storage
