// A SELECT after analysis. Immutable; the functions throw CqlException.
#pragma once

#include "cql/analysis/aggregates.h"
#include "cql/analysis/request_attributes.h"
#include "cql/analysis/restrictions.h"

namespace tabletdb::cql {

struct Selector {
  std::string name;
  Expression expression;  // In a group, the columns outside its aggregates are those of the first row.
};

// A group is a run of rows of one partition that agree in these values.
struct Grouping {
  std::size_t clustering_column_count = 0;
  std::optional<Expression> function;  // Of the next clustering column.
};

struct SelectPlan {
  topology::TablePointer table;
  std::vector<Selector> selectors;
  std::vector<AggregateCall> aggregates;   // The AggregateValue nodes of the selectors refer to these.
  std::vector<ColumnId> selected_columns;  // That the selectors and aggregates read; sorted.
  std::vector<ColumnSpecification> result_columns;
  Restrictions restrictions;
  std::optional<Grouping> grouping;
  RequestAttributes attributes;
  std::optional<Expression> limit;
  std::optional<Expression> partition_limit;
  bool is_json = false;
  bool reads_first_rows_only = false;  // Of each partition, as for DISTINCT.
  bool is_reversed = false;
  // For ORDER BY with IN on the partition key, the number of clustering columns by which to sort the result.
  std::size_t sort_column_count = 0;
  bool returns_static_only_rows = false;
  bool has_unaggregated_columns = false;  // A selector reads a column outside of an aggregate.

  // True if all rows are one group, which gives one result row even if it is empty.
  [[nodiscard]] bool is_single_group() const { return !aggregates.empty() && !grouping; }
  [[nodiscard]] bool sorts_across_partitions() const { return sort_column_count > 0; }
};

[[nodiscard]] SelectPlan analyze_select(Analyzer& analyzer, const ast::Select& statement);

// True if a selector or a filter reads the column.
[[nodiscard]] bool may_select_column(const SelectPlan& plan, ColumnId column);

}  // namespace tabletdb::cql
