// A SELECT after analysis. Immutable; the functions throw CqlException.
#pragma once

#include "cql/analysis/request_attributes.h"
#include "cql/analysis/restrictions.h"

namespace tabletdb::cql {

enum class Aggregate : std::uint8_t { none, row_count };

struct Selector {
  Expression expression;  // Unused for row_count.
  Aggregate aggregate = Aggregate::none;
};

struct SelectPlan {
  topology::TablePointer table;
  std::vector<Selector> selectors;
  std::vector<ColumnSpecification> result_columns;  // One for each selector.
  Restrictions restrictions;
  RequestAttributes attributes;
  std::optional<Expression> limit;
  bool is_reversed = false;
  bool is_aggregate = false;  // The result is one row; a selector without an aggregate uses the first row.
  bool sorts_across_partitions = false;  // ORDER BY with IN on the partition key.
  bool returns_static_only_rows = false;
};

[[nodiscard]] SelectPlan analyze_select(Analyzer& analyzer, const ast::Select& statement);

// True if a selector refers to the column by itself, or the statement has a selector that is not a column.
[[nodiscard]] bool may_select_column(const SelectPlan& plan, ColumnId column);

}  // namespace tabletdb::cql
