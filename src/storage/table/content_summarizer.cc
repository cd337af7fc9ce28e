#include "storage/table/content_summarizer.h"

#include <ranges>

namespace tabletdb::storage {

namespace {

constexpr std::size_t max_item_sample_count = 256;
constexpr std::size_t max_byte_sample_count = 128;

}  // namespace

template <typename GetEndTime>
void ContentSummarizer::add_items(const TimeBounds& bounds, std::size_t item_count, GetEndTime get_end_time) {
  bounds_.add(bounds);
  while (next_sampled_item_ < item_count_ + item_count) {
    item_samples_.push_back(get_end_time(next_sampled_item_ - item_count_));
    if (item_samples_.size() == max_item_sample_count) {
      for (std::size_t index = 0; index < max_item_sample_count / 2; ++index) {
        item_samples_[index] = item_samples_[(2 * index) + (generator_() % 2)];
      }
      item_samples_.resize(max_item_sample_count / 2);
      item_sample_distance_ *= 2;
    }
    next_sampled_item_ =
        (item_samples_.size() * item_sample_distance_) + (generator_() % item_sample_distance_);
  }
  item_count_ += item_count;
}

template <typename GetExpiryTime>
void ContentSummarizer::add_expiring_bytes(const TimeBounds& bounds, std::uint64_t byte_count,
                                           GetExpiryTime get_expiry_time) {
  if (bounds.min_end_time == WallSeconds::max() || byte_count == 0) {
    return;
  }
  first_expiry_time_ = std::min(first_expiry_time_, bounds.min_end_time);
  last_expiry_time_ = std::max(last_expiry_time_, bounds.max_end_time);
  while (byte_samples_.size() * byte_sample_distance_ < expiring_bytes_ + byte_count) {
    byte_samples_.push_back(
        get_expiry_time((byte_samples_.size() * byte_sample_distance_) - expiring_bytes_));
    if (byte_samples_.size() == max_byte_sample_count) {
      byte_samples_ = std::ranges::to<std::vector>(std::views::stride(byte_samples_, 2));
      byte_sample_distance_ *= 2;
    }
  }
  expiring_bytes_ += byte_count;
}

void ContentSummarizer::add_item(const TimeBounds& bounds) {
  if (!bounds.is_empty()) {
    add_items(bounds, 1, [&](std::size_t /*index*/) { return bounds.max_end_time; });
  }
}

void ContentSummarizer::add_tombstone(const Tombstone& tombstone) {
  if (tombstone.is_present()) {
    max_deletion_time_ = std::max(max_deletion_time_, tombstone.deletion_time);
  }
}

void ContentSummarizer::add_cell(const Cell& cell, std::size_t path_bytes, std::size_t value_bytes) {
  const WallSeconds end_time = cell.get_end_time();
  if (cell.is_tombstone()) {
    add_tombstone({cell.liveness.timestamp, end_time});
  }
  total_bytes_ += path_bytes + 1 + value_bytes;
  add_expiring_bytes({.min_end_time = end_time, .max_end_time = end_time}, value_bytes,
                     [=](std::uint64_t /*offset*/) { return end_time; });
}

void ContentSummarizer::add_cells(const std::vector<Cell>& cells) {
  for (const Cell& cell : cells) {
    add_cell(cell, cell.path.size(), cell.value.size());
  }
}

void ContentSummarizer::add_header(const Partition& header) {
  add_item(compute_time_bounds(header.deletion, header.static_cells));
  add_tombstone(header.deletion);
  add_cells(header.static_cells);
}

void ContentSummarizer::add_range_tombstone(const RangeTombstone& tombstone) {
  add_item(compute_time_bounds(tombstone.deletion));
  add_tombstone(tombstone.deletion);
}

Timestamp ContentSummarizer::add_row(const Row& row) {
  const TimeBounds bounds = compute_time_bounds(row);
  add_item(bounds);
  total_bytes_ += row.clustering_key.size();
  add_tombstone(row.deletion);
  add_cells(row.cells);
  return bounds.max_timestamp;
}

// REQUIRES: all rows expire, or none does.
void ContentSummarizer::add_inserted_rows(const RowRun& run, const TimeBounds& bounds) {
  const auto get_end_time = [&](std::size_t index) {
    return run.rows.get_liveness(run.get_time_index(run.first + index)).get_end_time();
  };
  add_items(bounds, run.get_row_count(), get_end_time);
  const std::size_t value_bytes = run.get_cell_bytes();
  total_bytes_ += (run.get_row_count() * run.shape.cell_count) + value_bytes;
  add_expiring_bytes(bounds, value_bytes, [&](std::uint64_t offset) {
    return get_end_time(
        *std::ranges::partition_point(std::views::iota(0UZ, run.get_row_count()), [&](auto index) {
          return run.get_part(run.first, run.first + index + 1).get_cell_bytes() <= offset;
        }));
  });
}

Timestamp ContentSummarizer::add_rows(const RowRun& run) {
  total_bytes_ += run.get_key_bytes();
  if (run.shape.is_inserted) {
    if (const TimeBounds bounds = run.compute_times().bounds;
        bounds.max_end_time < WallSeconds::max() || bounds.min_end_time == WallSeconds::max()) {
      add_inserted_rows(run, bounds);
      return bounds.max_timestamp;
    }
  }
  Timestamp greatest_timestamp = no_timestamp;
  Row header;
  for (std::size_t row = run.first; row < run.last; ++row) {
    TimeBounds bounds;
    run.visit_cells(row, header, [&](const CellView& view) {
      const Cell cell = view.create_empty_cell();
      bounds.add_cell(cell);
      add_cell(cell, view.get_path_bytes(), view.get_value_bytes());
    });
    bounds.add(compute_time_bounds(header));
    add_item(bounds);
    add_tombstone(header.deletion);
    greatest_timestamp = std::max(greatest_timestamp, bounds.max_timestamp);
  }
  return greatest_timestamp;
}

void ContentSummarizer::finish(FileInfo& info) {
  info.min_timestamp = bounds_.min_timestamp;
  info.max_timestamp = bounds_.max_timestamp;
  info.min_expiry_time = bounds_.min_end_time;
  info.max_expiry_time = bounds_.max_end_time;
  std::ranges::sort(item_samples_);
  info.median_expiry_time =
      item_samples_.empty() ? WallSeconds::max() : item_samples_[(item_samples_.size() - 1) / 2];
  ContentSummary& summary = info.summary.emplace(max_deletion_time_);
  if (!byte_samples_.empty()) {
    std::ranges::sort(byte_samples_);
    summary.expiring_percent = static_cast<std::uint8_t>(100 * expiring_bytes_ / total_bytes_);
    summary.value_expiry_times = {first_expiry_time_, byte_samples_[byte_samples_.size() / 2],
                                  last_expiry_time_};
  }
}

}  // namespace tabletdb::storage
