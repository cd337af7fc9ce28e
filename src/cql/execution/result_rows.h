// The serialized rows of one response to a SELECT. The functions throw CqlException.
#pragma once

#include "cql/analysis/select_plan.h"

namespace tabletdb::cql {

class ResultRows {
 public:
  struct Checkpoint {
    std::uint32_t row_count = 0;
    std::size_t row_bytes = 0;
    std::size_t sort_entry_bytes = 0;
  };

  // `plan` must outlive this object. `page_size` selects the size limit.
  ResultRows(const SelectPlan& plan, std::optional<std::uint32_t> page_size)
      : plan_(plan), page_size_(page_size) {}

  // Evaluates the selectors. REQUIRES: context.row is set.
  void add_row(const EvaluationContext& context);
  [[nodiscard]] std::uint32_t get_row_count() const { return page_.row_count; }
  [[nodiscard]] std::size_t get_size_bytes() const { return page_.rows.size() + sort_entry_bytes_; }

  [[nodiscard]] Checkpoint get_checkpoint() const {
    return {page_.row_count, page_.rows.size(), sort_entry_bytes_};
  }
  // Removes the rows that were added after `checkpoint`.
  void restore_checkpoint(const Checkpoint& checkpoint);

  // If the plan sorts across partitions, sorts the rows and keeps the first `row_limit`.
  [[nodiscard]] Page take_page(std::uint64_t row_limit);

 private:
  struct SortEntry {
    Bytes key;
    std::size_t offset = 0;  // In page_.rows.
    std::size_t size = 0;
  };

  void check_size(std::size_t added_bytes) const;
  void reserve_remaining_rows();

  const SelectPlan& plan_;
  std::optional<std::uint32_t> page_size_;
  Page page_;
  std::vector<SortEntry> sort_entries_;
  std::size_t sort_entry_bytes_ = 0;
};

}  // namespace tabletdb::cql
