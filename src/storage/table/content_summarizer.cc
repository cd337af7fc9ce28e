#include "storage/table/content_summarizer.h"

#include <ranges>

namespace tabletdb::storage {

namespace {

constexpr std::size_t max_byte_sample_count = 128;

}  // namespace

void ContentSummarizer::add_tombstone(const Tombstone& tombstone) {
  if (tombstone.is_present()) {
    max_deletion_time_ = std::max(max_deletion_time_, tombstone.deletion_time);
  }
}

void ContentSummarizer::add_cells(const std::vector<Cell>& cells) {
  for (const Cell& cell : cells) {
    if (cell.is_tombstone()) {
      add_tombstone({cell.liveness.timestamp, cell.get_end_time()});
    }
    total_bytes_ += cell.path.size() + 1;
    add_bytes(cell.value.size(), cell.get_end_time());
  }
}

void ContentSummarizer::add_row(const Row& row) {
  total_bytes_ += row.clustering_key.size();
  add_tombstone(row.deletion);
  add_cells(row.cells);
}

void ContentSummarizer::add_row_slice(const RowSlice& slice) {
  const RowColumns& rows = *slice.rows;
  for (std::size_t first = slice.first, last = first; first < slice.last; first = last) {
    const WallSeconds expiry_time = rows.markers[first].get_end_time();
    while (last < slice.last && rows.markers[last].get_end_time() == expiry_time) {
      ++last;
    }
    const std::size_t key_bytes = rows.clustering_keys.get_data(first, last).size();
    total_bytes_ += key_bytes + (rows.columns.size() * (last - first));
    add_bytes(rows.get_data_bytes(first, last) - key_bytes, expiry_time);
  }
}

void ContentSummarizer::add_bytes(std::uint64_t byte_count, WallSeconds expiry_time) {
  total_bytes_ += byte_count;
  if (expiry_time == WallSeconds::max() || byte_count == 0) {
    return;
  }
  first_expiry_time_ = std::min(first_expiry_time_, expiry_time);
  last_expiry_time_ = std::max(last_expiry_time_, expiry_time);
  expiring_bytes_ += byte_count;
  while (samples_.size() * sample_distance_ < expiring_bytes_) {
    samples_.push_back(expiry_time);
    if (samples_.size() == max_byte_sample_count) {
      samples_ = std::ranges::to<std::vector>(std::views::stride(samples_, 2));
      sample_distance_ *= 2;
    }
  }
}

ContentSummary ContentSummarizer::finish() {
  if (samples_.empty()) {
    return {max_deletion_time_};
  }
  std::ranges::sort(samples_);
  return {max_deletion_time_,
          static_cast<std::uint8_t>(100 * expiring_bytes_ / total_bytes_),
          {first_expiry_time_, samples_[samples_.size() / 2], last_expiry_time_}};
}

}  // namespace tabletdb::storage
