// Builds the ContentSummary of a file while it is written.
#pragma once

#include <vector>

#include "storage/table/file_info.h"
#include "storage/table/row_columns.h"

namespace tabletdb::storage {

class ContentSummarizer {
 public:
  void add_tombstone(const Tombstone& tombstone);
  void add_cells(const std::vector<Cell>& cells);
  void add_row(const Row& row);
  void add_row_slice(const RowSlice& slice);

  [[nodiscard]] ContentSummary finish();

 private:
  // `expiry_time` is WallSeconds::max() for bytes that no expiry frees.
  void add_bytes(std::uint64_t byte_count, WallSeconds expiry_time);

  WallSeconds max_deletion_time_;
  WallSeconds first_expiry_time_ = WallSeconds::max();
  WallSeconds last_expiry_time_;
  std::uint64_t total_bytes_ = 0;
  std::uint64_t expiring_bytes_ = 0;
  // The expiry time of every `sample_distance_`-th expiring byte.
  std::vector<WallSeconds> samples_;
  std::uint64_t sample_distance_ = 1;
};

}  // namespace tabletdb::storage
