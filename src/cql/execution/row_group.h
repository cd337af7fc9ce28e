// The consecutive rows that give one result row of a SELECT with GROUP BY or aggregates. It keeps only the
// first row and the state of each aggregate. The functions throw CqlException.
#pragma once

#include "cql/analysis/select_plan.h"
#include "messages/scan_messages.h"

namespace tabletdb::cql {

class RowGroup {
 public:
  // `plan` must outlive the group.
  explicit RowGroup(const SelectPlan& plan);
  RowGroup(const RowGroup& other);
  RowGroup& operator=(const RowGroup&) = delete;

  // REQUIRES: the plan has a grouping, the group has a row, and context.row is a row of the same partition.
  [[nodiscard]] bool includes_row(const EvaluationContext& context) const;
  // REQUIRES: context.row is set.
  void add_row(const EvaluationContext& context);

  // For a caller that adds the values of many rows to the accumulators itself.
  [[nodiscard]] bool has_first_row() const { return !partition_values_.empty(); }
  void keep_first_row(const EvaluationContext& context);
  // Calls update(Accumulator&) for the aggregate with this index.
  template <typename Function>
  void update_accumulator(std::size_t index, Function update) {
    Accumulator& accumulator = *accumulators_[index];
    value_bytes_ -= accumulator.get_value_bytes();
    update(accumulator);
    value_bytes_ += accumulator.get_value_bytes();
    check_value_bytes();
  }

  [[nodiscard]] messages::ScanGroup export_group() &&;
  // Adds the rows of an exported group, which follow the own ones. includes_row() must not be used
  // afterwards.
  void merge_group(messages::ScanGroup group);

  // Calls `use_context` with the context in which the selectors give the result row.
  void visit_result(EvaluationContext context,
                    const std::function<void(const EvaluationContext&)>& use_context) const;
  [[nodiscard]] std::size_t get_memory_bytes() const { return memory_bytes_ + (2 * value_bytes_); }

 private:
  [[nodiscard]] std::optional<Bytes> evaluate_grouping_function(const EvaluationContext& context) const;
  void check_value_bytes() const;

  const SelectPlan& plan_;
  std::vector<std::unique_ptr<Accumulator>> accumulators_;
  Partition first_row_;
  std::vector<Bytes> partition_values_;  // Empty until the first row.
  std::vector<Bytes> clustering_values_;
  std::optional<Bytes> function_value_;
  std::size_t memory_bytes_ = 0;
  std::size_t value_bytes_ = 0;  // In the accumulators.
};

}  // namespace tabletdb::cql
