// The grammar rules that the parser's source files share. Each throws CqlException.
#pragma once

#include "cql/parser/parser_cursor.h"

namespace tabletdb::cql {

// term_grammar.cc
[[nodiscard]] ast::Term parse_term(ParserCursor& cursor);
[[nodiscard]] std::string parse_column_name(ParserCursor& cursor);
[[nodiscard]] ast::Ordering parse_ordering(ParserCursor& cursor);

// select_grammar.cc. The cursor is at the first keyword of the statement or clause.
[[nodiscard]] ast::Select parse_select(ParserCursor& cursor);
[[nodiscard]] std::vector<ast::Relation> parse_where_clause(ParserCursor& cursor);
// The cursor is after condition.target.
void parse_condition_comparison(ParserCursor& cursor, ast::Condition& condition);
[[nodiscard]] ast::UsingClause parse_using_clause(ParserCursor& cursor,
                                                  std::initializer_list<std::string_view> keywords);

// modification_grammar.cc. The cursor is at the first keyword of the statement.
[[nodiscard]] ast::Modification parse_modification(ParserCursor& cursor);
[[nodiscard]] ast::Batch parse_batch(ParserCursor& cursor);

// schema_grammar.cc. The cursor is at CREATE, ALTER or DROP.
[[nodiscard]] ast::Statement parse_schema_statement(ParserCursor& cursor);
// Throws if the cursor is at the keyword of a kind of schema object that is not supported.
void reject_unsupported_object(const ParserCursor& cursor);

// access_grammar.cc. The cursor is at the first keyword of the statement.
[[nodiscard]] ast::RoleChange parse_role_statement(ParserCursor& cursor);
[[nodiscard]] ast::RoleChange parse_grant(ParserCursor& cursor);  // Also REVOKE.
[[nodiscard]] ast::RoleListing parse_role_listing(ParserCursor& cursor);

// describe_grammar.cc. The cursor is at DESCRIBE or DESC.
[[nodiscard]] ast::Describe parse_describe(ParserCursor& cursor);

}  // namespace tabletdb::cql
