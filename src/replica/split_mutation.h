// A memtable merges many writes, so one of its rows can be larger than the largest record of a commit log.
#pragma once

#include <vector>

#include "base/bytes.h"
#include "base/result.h"

namespace tabletdb::replica {

// Returns mutations that merge to `mutation`, an encode(Partition). Each holds one row or tombstone or, if
// that row exceeds `max_bytes`, one cell. Fails with `corruption` if `mutation` is malformed.
[[nodiscard]] Result<std::vector<Bytes>> split_mutation(BytesView mutation, std::size_t max_bytes);

}  // namespace tabletdb::replica
