#include "storage/table/slice_merger.h"

#include "storage/table/block_builder.h"

namespace tabletdb::storage {
namespace {

// Returns a number of leading rows that are equal in both slices, or 0 if the first rows differ.
std::size_t count_equal_rows(const RowSlice& left, const RowSlice& right) {
  const RowRun left_run = left.rows->get_run(left.first, left.last);
  const RowRun right_run = right.rows->get_run(right.first, right.last);
  const auto are_rows_equal = [&](std::size_t count) {
    return left_run.get_part(left.first, left.first + count)
        .has_equal_rows(right_run.get_part(right.first, right.first + count));
  };
  if (!are_rows_equal(1)) {
    return 0;
  }
  std::size_t count = std::min(left_run.get_row_count(), right_run.get_row_count());
  while (count > 1 && !are_rows_equal(count)) {
    count /= 2;
  }
  return count;
}

}  // namespace

void SliceMerger::advance_input(std::span<Input>& inputs, std::size_t first) {
  RowSlice& slice = *inputs[0].slice;
  slice.first = first;
  if (first == slice.last) {
    inputs = inputs.subspan(1);
    return;
  }
  const Input input{slice.get_first_key(), &slice};
  std::size_t index = 0;
  for (; index + 1 < inputs.size() && inputs[index + 1].first_key <= input.first_key; ++index) {
    inputs[index] = inputs[index + 1];
  }
  inputs[index] = input;
}

void SliceMerger::take_conflict(std::span<Input>& inputs) {
  const BytesView key = inputs[0].first_key;
  for (std::size_t piece = 0; !inputs.empty() && inputs[0].first_key == key; ++piece) {
    const RowSlice& slice = *inputs[0].slice;
    conflicting_rows_.push_back({slice.rows.get(), slice.first, piece});
    advance_input(inputs, slice.first + 1);
  }
}

bool SliceMerger::try_merge(std::size_t max_conflict_count, RowSlices& output) {
  conflicting_rows_.clear();
  placeholder_indexes_.clear();
  inputs_.clear();
  for (RowSlice& slice : slices_) {
    inputs_.push_back({slice.get_first_key(), &slice});
  }
  std::ranges::sort(inputs_, {}, &Input::first_key);
  output.reserve(slices_.size());
  std::span<Input> inputs = inputs_;
  while (!inputs.empty()) {
    const RowSlice& least = *inputs[0].slice;
    if (inputs.size() == 1 || inputs[0].first_key != inputs[1].first_key) {
      const std::size_t end = inputs.size() == 1 ? least.last : least.find_lower_bound(inputs[1].first_key);
      output.push_back({least.rows, least.first, end});
      advance_input(inputs, end);
    } else if (const std::size_t equal_count = count_equal_rows(least, *inputs[1].slice); equal_count > 0) {
      advance_input(inputs, least.first + equal_count);
    } else if (placeholder_indexes_.size() < max_conflict_count) {
      placeholder_indexes_.push_back(output.size());
      output.emplace_back();
      take_conflict(inputs);
    } else {
      output.clear();
      break;
    }
  }
  slices_.clear();
  return inputs.empty();
}

std::vector<Partition> SliceMerger::build_conflicting_rows() const {
  std::vector<Partition> pieces;
  for (const ConflictingRow& row : conflicting_rows_) {
    if (row.piece == pieces.size()) {
      pieces.emplace_back().rows.reserve(row.piece < 2 ? placeholder_indexes_.size() : 0);
    }
    row.rows->append_rows(row.index, row.index + 1, pieces[row.piece].rows);
  }
  return pieces;
}

void SliceMerger::resolve_conflicts(std::span<const Row> rows, RowSlices& output) const {
  const auto columns = std::make_shared<const RowColumns>(BlockBuilder::convert_to_columns(rows));
  for (std::size_t index = 0; index < rows.size(); ++index) {
    output[placeholder_indexes_[index]] = {columns, index, index + 1};
  }
}

}  // namespace tabletdb::storage
