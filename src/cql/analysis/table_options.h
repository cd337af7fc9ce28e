// The options of a table's WITH clause. Pure functions; throw CqlException.
#pragma once

#include "cql/analysis/property_values.h"
#include "model/schema.h"

namespace tabletdb::cql {

// Changes only the options that `properties` name. Whether it throws does not depend on `options`.
void apply_table_options(TableOptions& options, const ast::Properties& properties);
// Also checks the options against each other and against the defaults of the others.
void check_table_options(const ast::Properties& properties);

// The options and compaction sub-options in `properties` that are accepted only for compatibility.
// REQUIRES: they passed check_table_options().
[[nodiscard]] std::vector<std::string> list_options_without_effect(const ast::Properties& properties);

// Every option with its value or default, as the columns of system_schema.tables show them.
[[nodiscard]] std::map<std::string, Bytes> serialize_table_options(const TableOptions& options);
// The definitions of those columns in CQL: "comment text, ...".
[[nodiscard]] std::string format_table_option_columns();
// "name = value" for every option of Cassandra, and for each other option that does not have its default.
// A comment follows each one that has no effect.
[[nodiscard]] std::vector<std::string> format_table_options(const TableOptions& options);

}  // namespace tabletdb::cql
