// Builds one page of a SELECT from a sequence of reads: filters, projects, aggregates and limits the rows,
// and decides what to read next. It does no I/O; the functions throw CqlException.
#pragma once

#include "cql/execution/paging_state.h"
#include "cql/execution/read_cursor.h"

namespace tabletdb::cql {

class PageBuilder {
 public:
  // `plan` and the variables of `context` must outlive the builder.
  PageBuilder(const SelectPlan& plan, const EvaluationContext& context, const QueryOptions& options);

  [[nodiscard]] bool is_complete() const { return is_full() || cursor_.get_command_count() == 0; }
  // True if the page may be returned before it is complete. REQUIRES: add_result() was called.
  [[nodiscard]] bool can_end_early() const { return page_size_.has_value(); }
  [[nodiscard]] bool has_rows() const { return page_.row_count > 0; }

  // The next reads, which can run concurrently. REQUIRES: !is_complete().
  [[nodiscard]] KeyList<ReadCommand> plan_reads();
  // Takes the results of plan_reads() in order. Returns false if the later ones must be discarded.
  bool add_result(const ReadResult& result, WallSeconds now);
  [[nodiscard]] Page finish_page();

 private:
  struct SortableRow {
    Bytes clustering_key;
    Bytes values;
  };

  void restore_state(BytesView encoded_state);
  [[nodiscard]] bool has_reached_limit() const;
  [[nodiscard]] bool is_full() const;
  [[nodiscard]] std::uint64_t count_needed_rows() const;
  // Returns the position after the last row that it took, if it did not take all.
  std::optional<ReadPosition> add_partition(const Partition& partition, bool is_continued);
  void add_row(const RowView& row);
  void write_row(const EvaluationContext& context, Bytes& output);
  void write_aggregate_row();
  void write_sorted_rows();

  const SelectPlan& plan_;
  EvaluationContext context_;
  ReadCursor cursor_;
  RowFilter filter_;
  std::optional<std::uint32_t> page_size_;
  std::uint64_t row_limit_;
  std::uint64_t earlier_row_count_ = 0;

  Page page_;
  std::size_t result_bytes_ = 0;
  std::optional<Bytes> key_with_rows_;   // The last partition that had a live row.
  std::uint64_t command_row_count_ = 0;  // Matching rows of the current command.
  std::uint64_t matching_row_count_ = 0;
  Bytes first_row_;  // For an aggregate.
  std::vector<SortableRow> sortable_rows_;
  std::uint32_t min_read_row_count_ = 1;
  std::size_t read_concurrency_ = 1;
};

}  // namespace tabletdb::cql
