// A retained deletion is a copy of a cell's tombstone in a reserved column, where no later value replaces it.
// It hides the same versions as the tombstone. Only data of format version 2 has them. Pure functions.
#pragma once

#include <utility>

#include "model/partition.h"

namespace tabletdb {

// A path in this column is the big-endian id of the deleted cell's column, followed by that cell's path.
inline constexpr ColumnId retained_deletion_column{std::to_underlying(original_key_column) - 1};

// Removes the cells that a retained deletion hides. REQUIRES: `cells` is sorted and unique.
void apply_retained_deletions(std::vector<Cell>& cells);

}  // namespace tabletdb
