#include "cql/execution/result_rows.h"

#include <algorithm>
#include <ranges>

#include "cql/limits.h"
#include "cql/values/json.h"
#include "model/key_encoding.h"

namespace tabletdb::cql {

void ResultRows::check_size(std::size_t added_bytes) const {
  if (get_size_bytes() + added_bytes <= (page_size_ ? max_page_bytes : max_result_bytes)) {
    return;
  }
  if (page_size_) {
    throw_invalid(
        "The limit for one response is {} bytes, in which only {} of the {} rows of a page fit; lower the "
        "page size (fetch size) of the statement, or select fewer columns",
        max_page_bytes, page_.row_count, *page_size_);
  }
  throw_invalid("The result exceeds the limit of {} bytes for one response; use paging", max_result_bytes);
}

// Doubling would copy a large page several times, and leave the smaller buffers with the allocator. The part
// of the reservation that stays unused is never touched.
void ResultRows::reserve_remaining_rows() {
  const std::size_t size_bytes = page_.rows.size();
  if (!page_size_ || size_bytes < max_round_bytes) {
    return;
  }
  const std::size_t row_bytes = size_bytes / page_.row_count;
  if (size_bytes + (2 * row_bytes) > page_.rows.capacity()) {
    page_.rows.reserve(std::min(2 * row_bytes * *page_size_, max_page_bytes + max_round_bytes));
  }
}

void ResultRows::add_row(const EvaluationContext& context) {
  const std::size_t offset = page_.rows.size();
  ByteWriter writer(page_.rows);
  JsonRowWriter json;
  Bytes buffer;
  std::size_t row_bytes = 0;
  for (const auto& [name, expression] : plan_.selectors) {
    const ValueView value = evaluate_expression(expression, context, buffer);
    if (value.is_unset()) {
      throw_invalid("Invalid unset value for the selector {}", name);
    }
    if (plan_.is_json) {
      row_bytes += name.size() + value.bytes.size();
      check_size(row_bytes);
      json.add_column(name, expression.type, value);
    } else {
      check_size(sizeof(std::int32_t) + value.bytes.size());
      // With spare capacity, encode_rows_result() inserts the metadata without a copy of a large result.
      if (value.bytes.size() >= 64 * kibibyte) {
        page_.rows.reserve(page_.rows.size() + value.bytes.size() + (4 * kibibyte));
      }
      write_value(writer, value);
    }
  }
  if (plan_.is_json) {
    const std::string text = std::move(json).finish();
    check_size(sizeof(std::int32_t) + text.size());
    write_value(writer, ValueView(text));
  }
  ++page_.row_count;
  reserve_remaining_rows();
  if (plan_.sorts_across_partitions()) {
    const std::span<const Bytes> values =
        context.row->clustering_values | std::views::take(plan_.sort_column_count);
    sort_entries_.push_back(
        {encode_clustering_key(plan_.table->schema, values), offset, page_.rows.size() - offset});
    sort_entry_bytes_ += sizeof(SortEntry) + sort_entries_.back().key.size();
  }
}

void ResultRows::restore_checkpoint(const Checkpoint& checkpoint) {
  page_.row_count = checkpoint.row_count;
  page_.rows.resize(checkpoint.row_bytes);
  sort_entries_.resize(plan_.sorts_across_partitions() ? checkpoint.row_count : 0);
  sort_entry_bytes_ = checkpoint.sort_entry_bytes;
}

Page ResultRows::take_page(std::uint64_t row_limit) {
  if (!plan_.sorts_across_partitions()) {
    return std::move(page_);
  }
  std::ranges::stable_sort(
      sort_entries_,
      [&](const Bytes& left, const Bytes& right) { return plan_.is_reversed ? right < left : left < right; },
      &SortEntry::key);
  const Bytes rows = std::move(page_.rows);
  Page sorted{.row_count = static_cast<std::uint32_t>(std::min<std::uint64_t>(page_.row_count, row_limit))};
  for (const SortEntry& entry : sort_entries_ | std::views::take(sorted.row_count)) {
    sorted.rows.append(rows, entry.offset, entry.size);
  }
  return sorted;
}

}  // namespace tabletdb::cql
