// The options of a WITH clause. Pure functions; throw CqlException.
#pragma once

#include "cql/cql_error.h"
#include "cql/parser/ast.h"
#include "model/schema.h"

namespace tabletdb::cql {

// Changes only the options that `properties` name.
void apply_table_options(TableOptions& options, const ast::Properties& properties);

// Every option with its value or default, as the columns of system_schema.tables show them.
[[nodiscard]] std::map<std::string, Bytes> serialize_table_options(const TableOptions& options);
// The definitions of those columns in CQL: "comment text, ...".
[[nodiscard]] std::string format_table_option_columns();

[[nodiscard]] const ast::PropertyMap& get_property_map(const std::string& name,
                                                       const ast::PropertyValue& value);
bool parse_boolean_property(const std::string& name, const ast::PropertyValue& value);
// Removes the entry 'class' from the map of option `name`, and returns it without `package`.
[[nodiscard]] std::string take_class_name(ast::PropertyMap& entries, std::string_view name,
                                          std::string_view package);

}  // namespace tabletdb::cql
