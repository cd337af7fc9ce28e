// Cuts data into pieces whose merge equals it, so that each fits one write. Pure functions.
#pragma once

#include "model/partition.h"

namespace tabletdb {

// Below the largest write of the smallest commit log.
inline constexpr std::size_t max_piece_bytes = 16 * kibibyte;

// A row above max_piece_bytes becomes one row with its marker and tombstone, and one for each cell.
[[nodiscard]] std::vector<Row> split_row(Row row);
// Only a piece with a single cell can exceed max_piece_bytes.
[[nodiscard]] std::vector<Partition> split_partition(Partition partition);

}  // namespace tabletdb
