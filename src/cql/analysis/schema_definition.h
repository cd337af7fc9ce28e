// Turns the definitions in CREATE and ALTER statements into records. Pure functions; throw CqlException.
#pragma once

#include "cql/parser/ast.h"
#include "topology/records.h"

namespace tabletdb::cql {

[[nodiscard]] topology::KeyspaceRecord build_keyspace_record(const ast::CreateKeyspace& statement);
void apply_keyspace_options(topology::KeyspaceRecord& keyspace, const ast::Properties& properties);

// The schema has no id yet. Its columns may be collections, which only system tables can use.
[[nodiscard]] TableSchema build_table_schema(std::string keyspace, const ast::CreateTable& statement);

}  // namespace tabletdb::cql
