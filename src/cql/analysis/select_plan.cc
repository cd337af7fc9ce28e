#include "cql/analysis/select_plan.h"

#include <algorithm>
#include <array>
#include <ranges>

namespace tabletdb::cql {

namespace {

using ast::TermKind;

void analyze_selectors(Analyzer& analyzer, SelectPlan& plan, std::span<const ast::Selector> selectors) {
  const TableSchema& table = plan.table->schema;
  if (selectors.empty()) {
    for (const Column& column : table.columns) {
      plan.selectors.push_back({column.name, make_column_expression(table, column)});
    }
  }
  const auto add_aggregate = [&](const ast::Term& call) -> std::optional<Expression> {
    const std::optional<AggregateKind> kind = find_aggregate_kind(call);
    if (!kind) {
      return std::nullopt;
    }
    plan.aggregates.push_back(analyze_aggregate(analyzer, table, call, *kind));
    return Expression{plan.aggregates.back().get_result_type(),
                      Expression::AggregateValue{plan.aggregates.size() - 1}};
  };
  for (const auto& [term, alias] : selectors) {
    Expression expression = analyze_selector(analyzer, table, term, add_aggregate);
    plan.selectors.push_back(
        {alias.value_or(format_selector_name(analyzer, table, term)), std::move(expression)});
  }
}

void describe_result(SelectPlan& plan) {
  const TableSchema& table = plan.table->schema;
  std::vector<Expression::ColumnValue> columns;
  for (const auto& [name, expression] : plan.selectors) {
    collect_columns(expression, columns);
    plan.result_columns.push_back({table.keyspace, table.name, name, expression.type});
  }
  plan.has_unaggregated_columns = !columns.empty();
  if (plan.is_json) {
    plan.result_columns = {{table.keyspace, table.name, "[json]", {TypeKind::text}}};
  }
  for (const AggregateCall& aggregate : plan.aggregates) {
    collect_columns(aggregate.argument, columns);
  }
  plan.selected_columns =
      columns | std::views::transform(&Expression::ColumnValue::id) | std::ranges::to<std::vector>();
  std::ranges::sort(plan.selected_columns);
}

bool selects_column(const SelectPlan& plan, ColumnId column) {
  return std::ranges::binary_search(plan.selected_columns, column);
}

bool selects_kind(const SelectPlan& plan, ColumnKind kind) {
  return std::ranges::any_of(plan.table->schema.get_columns(kind),
                             [&](const Column& column) { return selects_column(plan, column.id); });
}

bool selects_row_columns(const SelectPlan& plan) {
  return selects_kind(plan, ColumnKind::clustering) || selects_kind(plan, ColumnKind::regular);
}

bool restricts_clustering_columns(const Restrictions& restrictions) {
  return restrictions.restricts_clustering_key() || restrictions.has_filter(ColumnKind::clustering);
}

void check_filtering_unnecessary(const Restrictions& restrictions) {
  if (!restrictions.filters.empty()) {
    throw_invalid(
        "The restriction on column {} filters rows after reading them; add ALLOW FILTERING to run it",
        restrictions.filters.front().column->name);
  }
  if (restrictions.partition_key.empty() && restrictions.restricts_clustering_key()) {
    throw_invalid(
        "Restricting clustering columns without the partition key reads every partition; add ALLOW "
        "FILTERING to run it");
  }
}

void check_distinct(const SelectPlan& plan) {
  if (plan.partition_limit) {
    throw_invalid("SELECT DISTINCT cannot have a PER PARTITION LIMIT");
  }
  const bool groups_rows =
      plan.grouping && (plan.grouping->clustering_column_count > 0 || plan.grouping->function);
  if (!plan.returns_static_only_rows || selects_row_columns(plan) || groups_rows ||
      plan.sorts_across_partitions()) {
    throw_invalid("SELECT DISTINCT can use only partition key columns and static columns");
  }
  for (const Column& column : plan.table->schema.get_columns(ColumnKind::partition_key)) {
    if (plan.restrictions.partition_key.empty() && !selects_column(plan, column.id)) {
      throw_invalid("SELECT DISTINCT must select every partition key column, but lacks {}", column.name);
    }
  }
}

// Removes `column` from the front of `remaining`, and before it the columns that are restricted by =.
void consume_key_column(const SelectPlan& plan, std::span<const Column>& remaining, const Column& column,
                        std::string_view rule) {
  while (!remaining.empty() && &remaining.front() != &column &&
         plan.restrictions.has_equality(remaining.front())) {
    remaining = remaining.subspan(1);
  }
  if (remaining.empty() || &remaining.front() != &column) {
    throw_invalid("{} columns in their declared order, but lists {}", rule, column.name);
  }
  remaining = remaining.subspan(1);
}

// True for a column, and for a function that keeps the order of its first argument. Only then are the rows of
// a group consecutive.
bool is_monotonic(const ast::Term& term) {
  constexpr std::array<std::string_view, 7> names{
      "floor", "to_date", "todate", "to_timestamp", "totimestamp", "to_unix_timestamp", "tounixtimestamp"};
  return term.kind == TermKind::column ||
         (term.kind == TermKind::function_call && std::ranges::contains(names, term.text) &&
          !term.children.empty() && is_monotonic(term.children.front()));
}

// Returns the column of the function.
const Column& analyze_grouping_function(Analyzer& analyzer, const TableSchema& table, const ast::Term& term,
                                        Grouping& grouping) {
  if (!is_monotonic(term)) {
    throw_invalid("GROUP BY takes columns, floor() and conversions of time, but lists {}", format_term(term));
  }
  grouping.function = analyze_selector(analyzer, table, term);
  std::vector<Expression::ColumnValue> columns;
  collect_columns(*grouping.function, columns);
  if (columns.size() != 1 || columns.front().kind != ColumnKind::clustering) {
    throw_invalid("{} in GROUP BY must have one clustering column as its argument", format_term(term));
  }
  return *table.find_column(columns.front().id);
}

Grouping analyze_groupings(Analyzer& analyzer, const SelectPlan& plan, std::span<const ast::Term> terms) {
  const TableSchema& table = plan.table->schema;
  const std::size_t partition_column_count = table.get_columns(ColumnKind::partition_key).size();
  const std::size_t clustering_column_count = table.get_columns(ColumnKind::clustering).size();
  auto remaining = std::span(table.columns).first(partition_column_count + clustering_column_count);
  Grouping grouping;
  for (const ast::Term& term : terms) {
    if (grouping.function) {
      throw_invalid("Only the last element of GROUP BY can be a function");
    }
    const Column& column = term.kind == TermKind::column
                               ? resolve_column(table, term.text)
                               : analyze_grouping_function(analyzer, table, term, grouping);
    consume_key_column(plan, remaining, column, "GROUP BY must list PRIMARY KEY");
  }
  if (remaining.size() > clustering_column_count) {
    throw_invalid("GROUP BY must list the whole partition key, but lacks {}", remaining.front().name);
  }
  grouping.clustering_column_count = clustering_column_count - remaining.size() - (grouping.function ? 1 : 0);
  return grouping;
}

void analyze_orderings(SelectPlan& plan, std::span<const ast::Ordering> orderings) {
  const TableSchema& table = plan.table->schema;
  if (plan.restrictions.partition_key.empty()) {
    throw_invalid("ORDER BY requires that the partition key is restricted by = or IN");
  }
  const std::span<const Column> columns = table.get_columns(ColumnKind::clustering);
  std::span<const Column> remaining = columns;
  for (const ast::Ordering& ordering : orderings) {
    const Column& column = resolve_column(table, ordering.column);
    consume_key_column(plan, remaining, column, "ORDER BY must list clustering");
    const bool is_reversed = ordering.is_descending != column.is_descending;
    if (&ordering != &orderings.front() && is_reversed != plan.is_reversed) {
      throw_invalid("ORDER BY must keep or reverse the clustering order of all its columns");
    }
    plan.is_reversed = is_reversed;
  }
  if (std::ranges::contains(plan.restrictions.partition_key, ast::Operator::in, &Restriction::comparison)) {
    plan.sort_column_count = columns.size() - remaining.size();
  }
}

void analyze_limits(Analyzer& analyzer, SelectPlan& plan, const ast::Select& statement) {
  const TableSchema& table = plan.table->schema;
  if (statement.limit) {
    plan.limit = analyze_value(analyzer, table, *statement.limit, {"[limit]", {TypeKind::int32}});
  }
  if (statement.partition_limit) {
    if (plan.is_single_group()) {
      throw_invalid("A statement with aggregates can have a PER PARTITION LIMIT only with GROUP BY");
    }
    plan.partition_limit = analyze_value(analyzer, table, *statement.partition_limit,
                                         {"[per_partition_limit]", {TypeKind::int32}});
  }
}

}  // namespace

SelectPlan analyze_select(Analyzer& analyzer, const ast::Select& statement) {
  SelectPlan plan{.table = analyzer.resolve_table(statement.table), .is_json = statement.is_json};
  const TableSchema& table = plan.table->schema;
  analyze_selectors(analyzer, plan, statement.selectors);
  describe_result(plan);
  plan.restrictions = analyze_restrictions(analyzer, table, statement.relations);
  plan.returns_static_only_rows =
      !restricts_clustering_columns(plan.restrictions) && !plan.restrictions.has_filter(ColumnKind::regular);
  if (!statement.allows_filtering) {
    check_filtering_unnecessary(plan.restrictions);
  }
  if (restricts_clustering_columns(plan.restrictions) && selects_kind(plan, ColumnKind::static_column) &&
      !selects_row_columns(plan)) {
    throw_invalid("Clustering columns cannot be restricted by a statement that selects only static columns");
  }
  if (!statement.groupings.empty()) {
    plan.grouping = analyze_groupings(analyzer, plan, statement.groupings);
  }
  if (!statement.orderings.empty()) {
    analyze_orderings(plan, statement.orderings);
  }
  analyze_limits(analyzer, plan, statement);
  plan.attributes = RequestAttributes(analyzer, table, statement.using_clause);
  if (statement.is_distinct) {
    check_distinct(plan);
  }
  plan.reads_first_rows_only =
      statement.is_distinct || (plan.aggregates.empty() && plan.grouping &&
                                plan.grouping->clustering_column_count == 0 && !plan.grouping->function);
  return plan;
}

bool may_select_column(const SelectPlan& plan, ColumnId column) {
  return selects_column(plan, column) ||
         std::ranges::any_of(plan.restrictions.filters,
                             [&](const Restriction& filter) { return filter.column->id == column; });
}

}  // namespace tabletdb::cql
