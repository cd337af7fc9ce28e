// Tells whether a merge discards data that a client could read before it. Pure functions.
#pragma once

#include <span>

#include "model/partition.h"

namespace tabletdb {

// True if the merge of `pieces` lacks a value or row marker that one of them has, or lets it expire earlier.
// A newer write of the same value discards nothing. REQUIRES: the pieces are normalized and have one key.
[[nodiscard]] bool has_overwritten_values(std::span<const Partition> pieces);

}  // namespace tabletdb
