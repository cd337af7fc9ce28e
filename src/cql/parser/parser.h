// The CQL parser: a pure function that is safe on arbitrary input.
#pragma once

#include "cql/cql_error.h"
#include "cql/parser/ast.h"

namespace tabletdb::cql {

// Fails with `syntax`, or with `invalid` for an exceeded limit or a construct that is not supported.
[[nodiscard]] CqlResult<ast::Statement> parse_statement(std::string_view text);

}  // namespace tabletdb::cql
