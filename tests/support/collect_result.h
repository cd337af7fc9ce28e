#pragma once

#include "storage/read/result_builder.h"

namespace tabletdb::storage {

// collect_packed_result() with decoded rows.
inline Task<Result<ReadResult>> collect_result(PartitionStream& stream, const ReadCommand& command) {
  CO_ASSIGN_OR_RETURN(PackedResult result, co_await collect_packed_result(stream, command, nullptr));
  co_return unpack_result(std::move(result));
}

}  // namespace tabletdb::storage
