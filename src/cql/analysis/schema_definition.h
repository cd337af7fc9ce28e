// Turns the definitions in CREATE and ALTER statements into records. Pure functions; throw CqlException.
#pragma once

#include "cql/parser/ast.h"
#include "topology/records.h"

namespace tabletdb::cql {

// For the columns of one table, and for the user-defined types of one keyspace.
inline constexpr std::size_t max_type_node_total = 16384;

[[nodiscard]] topology::KeyspaceRecord build_keyspace_record(const ast::CreateKeyspace& statement,
                                                             const std::string& datacenter);
void apply_keyspace_options(topology::KeyspaceRecord& keyspace, const ast::Properties& properties,
                            const std::string& datacenter);

// The schema has no id yet.
[[nodiscard]] TableSchema build_table_schema(std::string keyspace, const ast::CreateTable& statement,
                                             const topology::UserTypes& user_types = {});
// The column is static or regular, and has no id yet.
[[nodiscard]] Column build_column(const ast::ColumnDefinition& definition, std::string_view keyspace,
                                  const topology::UserTypes& user_types, bool has_clustering_key);
[[nodiscard]] DataType resolve_keyspace_type(const ast::TypeName& type_name, std::string_view keyspace,
                                             const topology::UserTypes& user_types);

// Counts `type` and all the element and field types in it.
[[nodiscard]] std::size_t count_type_nodes(const DataType& type);
void check_type_node_total(std::size_t node_count);
// Checks the number of columns and the total size of their types.
void check_table_size(const TableSchema& table);

}  // namespace tabletdb::cql
