#include "scan/scan_plan.h"

#include "cql/parser/parser.h"
#include "model/retained_deletions.h"

namespace tabletdb::scan {

namespace {

cql::SelectPlan analyze_query(const topology::Topology& topology, const messages::ScanQuery& query) {
  cql::CqlResult<cql::ast::Statement> syntax = cql::parse_statement(query.text);
  if (!syntax) {
    throw cql::CqlException(std::move(syntax).error());
  }
  cql::Analyzer analyzer(
      topology, std::make_shared<topology::TableRecord>(topology::TableRecord{.schema = query.schema}));
  cql::SelectPlan plan = cql::analyze_select(analyzer, std::get<cql::ast::Select>(*syntax));
  if (const std::size_t count = analyzer.take_variables().size(); count != query.variables.size()) {
    cql::throw_invalid("The statement has {} bind variables, but the scan has {} values", count,
                       query.variables.size());
  }
  return plan;
}

}  // namespace

ScanPlan::ScanPlan(const topology::Topology& topology, const messages::ScanRequest& scan_request)
    : request(scan_request),
      select(analyze_query(topology, request.query)),
      random_(request.query.seed),
      generator_(request.query.function_time, random_) {
  for (const auto& [value, is_unset] : request.query.variables) {
    variables_.push_back(value      ? cql::ValueView(*value)
                         : is_unset ? cql::ValueView(cql::ValueView::State::unset)
                                    : cql::ValueView());
  }
  context = {.variables = variables_, .now = request.now, .generator = &generator_};
  const TableSchema& schema = select.table->schema;
  filter.emplace(schema, select.restrictions, context);
  clustering_ranges = cql::compute_clustering_ranges(schema, select.restrictions, context);

  needed_column_ids_ = {retained_deletion_column, original_key_column};
  needs_clustering_values = select.grouping.has_value();
  for (const Column& column : schema.columns) {
    // A filter on several clustering columns names only its first.
    if (cql::may_select_column(select, column.id)) {
      needed_column_ids_.push_back(column.id);
      needs_clustering_values |= column.kind == ColumnKind::clustering;
    }
  }
  std::ranges::sort(needed_column_ids_);

  for (const cql::RowFilter::Predicate& predicate : filter->get_row_predicates()) {
    if (const std::optional<std::size_t> index = add_batch_column(predicate.target)) {
      column_predicates.emplace_back(&predicate, *index);
    } else {
      has_row_predicates = true;
    }
  }
  plan_aggregates();
}

std::optional<std::size_t> ScanPlan::add_batch_column(const cql::Expression& expression) {
  const auto* value = std::get_if<cql::Expression::ColumnValue>(&expression.node);
  if (value == nullptr || (value->kind != ColumnKind::regular && value->kind != ColumnKind::clustering)) {
    return std::nullopt;
  }
  const Column* column = select.table->schema.find_column(value->id);
  if (column->type.is_multi_cell() || column->type != expression.type) {
    return std::nullopt;
  }
  if (!std::ranges::contains(batch_columns, column)) {
    batch_columns.push_back(column);
  }
  return std::ranges::find(batch_columns, column) - batch_columns.begin();
}

void ScanPlan::plan_aggregates() {
  const std::size_t predicate_column_count = batch_columns.size();
  has_column_aggregates = !has_row_predicates && (select.grouping || select.is_single_group());
  depends_on_row_order = !select.is_single_group() || select.has_unaggregated_columns;
  for (const cql::AggregateCall& call : select.aggregates) {
    const bool counts_rows = call.kind == cql::AggregateKind::row_count;
    aggregate_column_indexes.push_back(counts_rows ? std::nullopt : add_batch_column(call.argument));
    has_column_aggregates &= counts_rows || aggregate_column_indexes.back();
    // Of equal values with different bytes, such as 1.5 and 1.50, the first is the result.
    depends_on_row_order |= (call.kind == cql::AggregateKind::min || call.kind == cql::AggregateKind::max) &&
                            get_fixed_size(call.argument.type.kind) == 0;
  }
  if (!has_column_aggregates) {
    batch_columns.resize(predicate_column_count);
  }
}

}  // namespace tabletdb::scan
