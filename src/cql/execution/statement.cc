#include "cql/execution/statement.h"

#include <map>
#include <ranges>

#include "cql/access/required_permissions.h"
#include "cql/limits.h"
#include "cql/parser/parser.h"

namespace tabletdb::cql {

namespace {

bool can_gain_fields(const DataType& type) {
  return type.kind == TypeKind::user_defined || std::ranges::any_of(type.parameters, can_gain_fields);
}

CqlResult<> order_named_values(const StatementMetadata& metadata, BoundValues& bound) {
  std::map<std::string_view, ValueView> named_values;
  for (const auto& [name, value] : std::views::zip(bound.names, bound.values)) {
    named_values[name] = value;
  }
  BoundValues ordered;
  for (const ColumnSpecification& variable : metadata.variables) {
    const auto entry = named_values.find(variable.name);
    if (entry == named_values.end()) {
      return make_cql_error(CqlErrorCode::invalid, "No value is named for the bind variable {}",
                            variable.name);
    }
    ordered.values.push_back(entry->second);
  }
  bound = std::move(ordered);
  return {};
}

}  // namespace

CqlResult<StatementPointer> compile_statement(Analyzer& analyzer, std::string_view text) {
  ASSIGN_OR_RETURN(const ast::Statement syntax, parse_statement(text));
  analyzer.set_statement_text(text);
  return catch_cql_error([&] {
    auto statement = std::visit([&](const auto& node) { return create_statement(analyzer, node); }, syntax);
    statement->metadata.variables = analyzer.take_variables();
    statement->required_permissions = list_required_permissions(analyzer, syntax);
    return StatementPointer(std::move(statement));
  });
}

CqlResult<> bind_values(const StatementMetadata& metadata, BoundValues& bound) {
  if (!bound.names.empty()) {
    RETURN_IF_ERROR(order_named_values(metadata, bound));
  }
  if (bound.values.size() != metadata.variables.size()) {
    return make_cql_error(CqlErrorCode::invalid,
                          "The statement has {} bind variables, but {} values are bound",
                          metadata.variables.size(), bound.values.size());
  }
  std::size_t total_bytes = 0;  // One named value can be bound to many variables.
  for (const auto& [variable, value] : std::views::zip(metadata.variables, bound.values)) {
    total_bytes += value.bytes.size();
    if (value.bytes.size() > max_value_bytes || total_bytes > max_expanded_request_bytes) {
      return make_cql_error(
          CqlErrorCode::invalid,
          "The value of {} has {} bytes, but the limit is {}, and {} for all values together", variable.name,
          value.bytes.size(), max_value_bytes, max_expanded_request_bytes);
    }
    if (value.is_present()) {
      if (const Result<> validity = validate_value(variable.type, value.bytes); !validity) {
        auto error =
            make_cql_error(CqlErrorCode::invalid, "Bind variable {}: {}", variable.name, validity.error());
        error.error().may_be_stale_schema = can_gain_fields(variable.type);
        return error;
      }
    }
  }
  return {};
}

}  // namespace tabletdb::cql
