// What a replica derives from a ScanRequest: the statement, analyzed again, and which of its parts can be
// evaluated a column at a time. Immutable; the constructor throws CqlException.
#pragma once

#include "cql/analysis/select_plan.h"
#include "cql/functions/value_generator.h"
#include "messages/scan_messages.h"

namespace tabletdb::scan {

class ScanPlan {
 public:
  // A filter that reads one of batch_columns.
  struct ColumnPredicate {
    const cql::RowFilter::Predicate* predicate = nullptr;
    std::size_t column_index = 0;
  };

  // `scan_request` must outlive the plan.
  ScanPlan(const topology::Topology& topology, const messages::ScanRequest& scan_request);
  ScanPlan(const ScanPlan&) = delete;
  ScanPlan& operator=(const ScanPlan&) = delete;

  [[nodiscard]] const TableSchema& get_schema() const { return request.query.schema; }
  [[nodiscard]] bool needs_digests() const { return request.mode == messages::ScanMode::compare; }
  // True if the values of the column can affect the result.
  [[nodiscard]] bool needs_column(ColumnId column) const {
    return std::ranges::binary_search(needed_column_ids_, column);
  }
  [[nodiscard]] bool is_dropped(ColumnId column) const {
    return std::ranges::binary_search(get_schema().dropped_column_ids, column);
  }

  const messages::ScanRequest& request;
  cql::SelectPlan select;
  cql::EvaluationContext context;
  std::optional<cql::RowFilter> filter;
  std::vector<ClusteringRange> clustering_ranges;
  bool needs_clustering_values = false;

  // The clustering and single-cell regular columns of which a RowBatch has the values.
  std::vector<const Column*> batch_columns;
  std::vector<ColumnPredicate> column_predicates;
  bool has_row_predicates = false;  // Others than column_predicates.
  // True if the groups can be computed from batch_columns. Then each aggregate but count(*) has an index.
  bool has_column_aggregates = false;
  std::vector<std::optional<std::size_t>> aggregate_column_indexes;
  bool depends_on_row_order = true;

 private:
  // Returns nothing if `expression` is not a column that a RowBatch can hold.
  std::optional<std::size_t> add_batch_column(const cql::Expression& expression);
  void plan_aggregates();

  std::vector<cql::ValueView> variables_;
  Random random_;
  cql::ValueGenerator generator_;
  std::vector<ColumnId> needed_column_ids_;
};

}  // namespace tabletdb::scan
