#include "cql/analysis/analyzer.h"

#include "cql/analysis/type_resolution.h"
#include "cql/system/system_tables.h"
#include "topology/batch_log_table.h"

namespace tabletdb::cql {

namespace {

[[noreturn]] void throw_unknown_name(std::string_view keyspace, std::string message) {
  throw CqlException({.code = CqlErrorCode::invalid,
                      .message = std::move(message),
                      .may_be_stale_schema = !is_system_keyspace(keyspace)});
}

}  // namespace

std::string Analyzer::resolve_keyspace_name(const ast::QualifiedName& name) {
  if (name.keyspace) {
    return *name.keyspace;
  }
  if (session_keyspace_.empty()) {
    throw_invalid("No keyspace is specified for table {0}: run USE, or write keyspace.{0}", name.name);
  }
  has_used_session_keyspace_ = true;
  return std::string(session_keyspace_);
}

topology::TablePointer Analyzer::resolve_table(const ast::QualifiedName& name) {
  if (fixed_table_) {
    return fixed_table_;
  }
  const std::string keyspace = resolve_keyspace_name(name);
  if (topology_.has_unfenced_drop(keyspace, name.name)) {
    throw CqlException(
        {.code = CqlErrorCode::invalid,
         .message = fmt::format(
             "Table {}.{} is being truncated or dropped, and too few nodes are known to have confirmed that",
             keyspace, name.name),
         .is_awaiting_fence = true});
  }
  topology::TablePointer table = is_system_keyspace(keyspace)
                                     ? system_tables_->find_table(keyspace, name.name)
                                     : topology_.find_table(keyspace, name.name);
  if (!table) {
    check_keyspace_exists(keyspace);
    throw_unknown_name(keyspace, fmt::format("Table {}.{} does not exist", keyspace, name.name));
  }
  return table;
}

void Analyzer::check_keyspace_exists(const std::string& keyspace) const {
  if (!is_system_keyspace(keyspace) && topology_.find_keyspace(keyspace) == nullptr) {
    throw_unknown_name(keyspace, fmt::format("Keyspace {} does not exist", keyspace));
  }
}

DataType Analyzer::resolve_type(const std::string& keyspace, const ast::TypeName& name) {
  DataType type = resolve_data_type(name, keyspace, [&](const std::string& type_name) {
    const DataType* user_type = topology_.find_user_type(keyspace, type_name);
    return user_type != nullptr ? std::optional(*user_type) : std::nullopt;
  });
  count_type_nodes(type);
  return type;
}

void Analyzer::count_type_nodes(const DataType& type) {
  type_node_count_ += type.parameters.size();
  if (type_node_count_ > max_statement_type_node_count) {
    throw_invalid("The terms of the statement exceed the limit of {} element and field types",
                  max_statement_type_node_count);
  }
  for (const DataType& parameter : type.parameters) {
    count_type_nodes(parameter);
  }
}

void Analyzer::declare_variable(std::size_t index, ColumnSpecification variable) {
  variables_.resize(std::max(variables_.size(), index + 1));
  variables_[index] = std::move(variable);
}

const Column& resolve_column(const TableSchema& table, const std::string& name) {
  const Column* column = table.find_column(name);
  if (column == nullptr) {
    throw_unknown_name(table.keyspace, fmt::format("Undefined column name {} in table {}.{}", name,
                                                   table.keyspace, table.name));
  }
  return *column;
}

void check_keyspace_writable(const std::string& keyspace) {
  if (is_system_keyspace(keyspace) || keyspace == topology::batch_log_keyspace) {
    throw_error(CqlErrorCode::unauthorized, "The system keyspace {} cannot be modified", keyspace);
  }
}

}  // namespace tabletdb::cql
