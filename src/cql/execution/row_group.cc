#include "cql/execution/row_group.h"

#include <algorithm>
#include <ranges>

#include "cql/limits.h"
#include "cql/values/value.h"
#include "model/key_encoding.h"
#include "model/reconcile.h"

namespace tabletdb::cql {

RowGroup::RowGroup(const SelectPlan& plan)
    : plan_(plan),
      accumulators_(plan.aggregates | std::views::transform(create_accumulator) |
                    std::ranges::to<std::vector>()) {}

RowGroup::RowGroup(const RowGroup& other)
    : plan_(other.plan_),
      accumulators_(other.accumulators_ | std::views::transform(&Accumulator::clone) |
                    std::ranges::to<std::vector>()),
      first_row_(other.first_row_),
      partition_values_(other.partition_values_),
      clustering_values_(other.clustering_values_),
      function_value_(other.function_value_),
      memory_bytes_(other.memory_bytes_),
      value_bytes_(other.value_bytes_) {}

std::optional<Bytes> RowGroup::evaluate_grouping_function(const EvaluationContext& context) const {
  if (!plan_.grouping || !plan_.grouping->function) {
    return std::nullopt;
  }
  Bytes buffer;
  const ValueView value = evaluate_expression(*plan_.grouping->function, context, buffer);
  return value.is_present() ? std::optional<Bytes>(value.bytes) : std::nullopt;
}

// Equal values can have different bytes, as 1.5 and 1.50 do.
bool RowGroup::includes_row(const EvaluationContext& context) const {
  const auto columns =
      plan_.table->schema.get_columns(ColumnKind::clustering).first(plan_.grouping->clustering_column_count);
  for (const auto& [column, left, right] :
       std::views::zip(columns, clustering_values_, context.row->clustering_values)) {
    if (left != right && get_sort_key(column.type, left) != get_sort_key(column.type, right)) {
      return false;
    }
  }
  return evaluate_grouping_function(context) == function_value_;
}

void RowGroup::keep_first_row(const EvaluationContext& context) {
  const RowView& view = *context.row;
  first_row_ = {.key = view.partition.key, .static_cells = view.partition.static_cells};
  if (view.row != nullptr) {
    first_row_.rows.push_back(*view.row);
  }
  partition_values_.assign(view.partition_values.begin(), view.partition_values.end());
  clustering_values_.assign(view.clustering_values.begin(), view.clustering_values.end());
  function_value_ = evaluate_grouping_function(context);
  memory_bytes_ = estimate_size(first_row_);
}

void RowGroup::add_row(const EvaluationContext& context) {
  if (!has_first_row()) {
    keep_first_row(context);
  }
  Bytes buffer;
  for (const auto& [index, call] : std::views::enumerate(plan_.aggregates)) {
    const ValueView value = call.kind == AggregateKind::row_count
                                ? ValueView(BytesView())
                                : evaluate_expression(call.argument, context, buffer);
    if (value.is_present()) {
      update_accumulator(index, [&](Accumulator& accumulator) { accumulator.add_value(value.bytes); });
    }
  }
}

void RowGroup::check_value_bytes() const {
  if (value_bytes_ > max_result_bytes) {
    throw_invalid("The aggregates exceed the limit of {} bytes for one response", max_result_bytes);
  }
}

messages::ScanGroup RowGroup::export_group() && {
  messages::ScanGroup group{.aggregate_states = accumulators_ |
                                                std::views::transform(&Accumulator::encode_state) |
                                                std::ranges::to<std::vector>()};
  if (has_first_row() && (plan_.has_unaggregated_columns || !plan_.is_single_group())) {
    group.first_row = std::move(first_row_);
  }
  return group;
}

void RowGroup::merge_group(messages::ScanGroup group) {
  if (!has_first_row() && group.first_row) {
    const TableSchema& schema = plan_.table->schema;
    first_row_ = *std::move(group.first_row);
    partition_values_ =
        get_value_or_throw(decode_partition_key(schema, first_row_.key.bytes), CqlErrorCode::server);
    if (!first_row_.rows.empty()) {
      clustering_values_ =
          get_value_or_throw(decode_clustering_values(schema, first_row_.rows.front()), CqlErrorCode::server);
    }
    memory_bytes_ = estimate_size(first_row_);
  }
  for (std::size_t index = 0; index < accumulators_.size(); ++index) {
    const WorkBudget aggregate_budget;
    update_accumulator(
        index, [&](Accumulator& accumulator) { accumulator.merge_state(group.aggregate_states.at(index)); });
  }
}

void RowGroup::visit_result(EvaluationContext context,
                            const std::function<void(const EvaluationContext&)>& use_context) const {
  const auto results =
      accumulators_ | std::views::transform(&Accumulator::compute_result) | std::ranges::to<std::vector>();
  std::vector<ValueView> values;
  values.reserve(results.size());
  for (const std::optional<Bytes>& result : results) {
    values.push_back(result ? ValueView(*result) : ValueView());
  }
  const RowView row{first_row_, first_row_.rows.empty() ? nullptr : &first_row_.rows.front(),
                    partition_values_, clustering_values_};
  context.row = &row;
  context.aggregates = values;
  use_context(context);
}

}  // namespace tabletdb::cql
