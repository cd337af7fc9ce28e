// The context in which one statement is checked against the schema. It resolves table names and collects
// the bind variables. Synchronous; throws CqlException.
#pragma once

#include <set>

#include "cql/parser/ast.h"
#include "cql/protocol/response.h"
#include "topology/topology.h"

namespace tabletdb::cql {

class SystemTables;

class Analyzer {
 public:
  // `session_keyspace` is empty before USE. The arguments must outlive the analyzer.
  Analyzer(const topology::Topology& topology, const SystemTables& system_tables,
           std::string_view session_keyspace)
      : topology_(topology), system_tables_(&system_tables), session_keyspace_(session_keyspace) {}
  // For a statement that another node has analyzed: every table name resolves to `table`.
  Analyzer(const topology::Topology& topology, topology::TablePointer table)
      : topology_(topology),
        fixed_table_(std::move(table)),
        session_keyspace_(fixed_table_->schema.keyspace) {}

  // `text` must outlive the analyzer.
  void set_statement_text(std::string_view text) { statement_text_ = text; }
  [[nodiscard]] std::string_view get_statement_text() const { return statement_text_; }

  [[nodiscard]] std::string resolve_keyspace_name(const ast::QualifiedName& name);
  [[nodiscard]] topology::TablePointer resolve_table(const ast::QualifiedName& name);
  [[nodiscard]] const std::string& get_datacenter() const { return topology_.get_cluster().datacenter; }
  void check_keyspace_exists(const std::string& keyspace) const;
  [[nodiscard]] DataType resolve_type(const std::string& keyspace, const ast::TypeName& name);
  // Each expression holds a copy of its type. Throws when the copies of the statement exceed a limit.
  void count_type_nodes(const DataType& type);
  [[nodiscard]] std::size_t get_type_node_count() const { return type_node_count_; }

  // A cast of a value to its own type is left out of the name of a result column.
  void mark_redundant_cast(const ast::Term& cast) { redundant_casts_.insert(&cast); }
  [[nodiscard]] bool is_redundant_cast(const ast::Term& cast) const {
    return redundant_casts_.contains(&cast);
  }

  // For terms whose bind markers are not those of the statement.
  [[nodiscard]] Analyzer create_nested_analyzer() const {
    return fixed_table_ ? Analyzer(topology_, fixed_table_)
                        : Analyzer(topology_, *system_tables_, session_keyspace_);
  }
  void declare_variable(std::size_t index, ColumnSpecification variable);
  [[nodiscard]] std::vector<ColumnSpecification> take_variables() { return std::move(variables_); }
  [[nodiscard]] bool has_used_session_keyspace() const { return has_used_session_keyspace_; }

 private:
  const topology::Topology& topology_;
  const SystemTables* system_tables_ = nullptr;  // Null if fixed_table_ is set.
  topology::TablePointer fixed_table_;
  std::string_view statement_text_;
  std::string_view session_keyspace_;
  bool has_used_session_keyspace_ = false;
  std::set<const ast::Term*> redundant_casts_;
  std::size_t type_node_count_ = 0;
  std::vector<ColumnSpecification> variables_;
};

[[nodiscard]] const Column& resolve_column(const TableSchema& table, const std::string& name);
// Throws `unauthorized` for a system keyspace.
void check_keyspace_writable(const std::string& keyspace);

}  // namespace tabletdb::cql
