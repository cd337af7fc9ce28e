// Shrinks the cells that a read needs only to tell whether their row is live. Pure functions.
#pragma once

#include <span>

#include "model/partition.h"

namespace tabletdb {

// Clears the values of these columns. The cells still reconcile with each other, but must not be stored.
// REQUIRES: `column_ids` is sorted.
void omit_column_values(Partition& partition, std::span<const ColumnId> column_ids);

}  // namespace tabletdb
