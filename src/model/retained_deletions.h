// A later value replaces the tombstone of its cell, and the lifetime purge (model/lifetime.h) can remove that
// value within the tombstone's grace period. A retained deletion is a copy of the tombstone in a reserved
// column, where no value replaces it. It hides the same versions as the tombstone. Pure functions.
#pragma once

#include <utility>

#include "model/partition.h"

namespace tabletdb {

// A path in this column is the big-endian id of the deleted cell's column, followed by that cell's path.
inline constexpr ColumnId retained_deletion_column{std::to_underlying(original_key_column) - 1};

// Copies each cell tombstone whose deletion time is more than `min_delay`, which can be negative, after its
// timestamp. Idempotent. REQUIRES: `partition` is normalized.
void add_retained_deletions(Partition& partition, std::chrono::seconds min_delay);

// Removes the cells that a retained deletion hides. REQUIRES: `cells` is sorted and unique.
void apply_retained_deletions(std::vector<Cell>& cells);

}  // namespace tabletdb
