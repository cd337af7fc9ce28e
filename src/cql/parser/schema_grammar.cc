#include "cql/cql_error.h"
#include "cql/parser/grammar.h"
#include "cql/parser/type_grammar.h"
#include "cql/values/temporal.h"
#include "model/identifier.h"

namespace tabletdb::cql {

namespace {

using ast::TermKind;

std::string get_property_text(const ParserCursor& cursor, const ast::Term& term) {
  switch (term.kind) {
    case TermKind::string:
    case TermKind::integer:
    case TermKind::floating_point:
    case TermKind::boolean:
    case TermKind::uuid:
    case TermKind::blob:
    case TermKind::column:
      return term.text;
    default:
      cursor.throw_syntax_error("an option value must be a constant or a map of constants");
  }
}

void parse_property(ParserCursor& cursor, ast::Properties& properties) {
  const std::string name = cursor.expect_identifier("an option name");
  if (properties.contains(name)) {
    cursor.throw_syntax_error(fmt::format("option '{}' is set twice", name));
  }
  cursor.expect("=");
  const ast::Term value = parse_term(cursor);
  if (value.kind != TermKind::map) {
    properties[name] = get_property_text(cursor, value);
    return;
  }
  ast::PropertyMap entries;
  for (std::size_t index = 0; index < value.children.size(); index += 2) {
    const std::string text = get_property_text(cursor, value.children[index + 1]);
    if (const auto entry = entries.emplace(get_property_text(cursor, value.children[index]), text).first;
        entry->second != text) {
      cursor.throw_syntax_error(fmt::format("'{}' of option '{}' is set twice, to '{}' and '{}'",
                                            entry->first, name, entry->second, text));
    }
  }
  properties[name] = std::move(entries);
}

ast::Properties parse_with_clause(ParserCursor& cursor) {
  ast::Properties properties;
  cursor.expect("with");
  do {
    parse_property(cursor, properties);
  } while (cursor.accept("and"));
  return properties;
}

void reject_column_mask(const ParserCursor& cursor) {
  if (cursor.is_at("masked") || (cursor.is_at("drop") && cursor.is_before("masked"))) {
    throw_unsupported("dynamic data masking");
  }
}

ast::ColumnDefinition parse_field_definition(ParserCursor& cursor) {
  return {parse_column_name(cursor), parse_type(cursor)};
}

ast::ColumnDefinition parse_column_definition(ParserCursor& cursor) {
  ast::ColumnDefinition column = parse_field_definition(cursor);
  column.is_static = cursor.accept("static");
  reject_column_mask(cursor);
  return column;
}

// Parses "(a, b)", where Cassandra allows extra commas after the first element.
template <typename Function>
void parse_definitions(ParserCursor& cursor, Function parse_definition) {
  cursor.expect("(");
  parse_definition();
  while (cursor.accept(",")) {
    if (!cursor.is_at_any({",", ")"})) {
      parse_definition();
    }
  }
  cursor.expect(")");
}

void parse_primary_key(ParserCursor& cursor, ast::CreateTable& table) {
  cursor.expect("(");
  if (cursor.accept("(")) {
    table.partition_key = cursor.parse_list(",", parse_column_name);
    cursor.expect(")");
  } else {
    table.partition_key = {parse_column_name(cursor)};
  }
  if (cursor.accept(",")) {
    table.clustering_key = cursor.parse_list(",", parse_column_name);
  }
  cursor.expect(")");
}

void parse_table_element(ParserCursor& cursor, ast::CreateTable& table) {
  const bool is_column = !cursor.is_at("primary");
  if (is_column) {
    table.columns.push_back(parse_column_definition(cursor));
  }
  if (!cursor.accept_phrase({"primary", "key"})) {
    return;
  }
  if (!table.partition_key.empty()) {
    throw_invalid("Table {} declares more than one PRIMARY KEY", table.table.name);
  }
  if (is_column) {
    table.partition_key = {table.columns.back().name};
  } else {
    parse_primary_key(cursor, table);
  }
}

void parse_table_option(ParserCursor& cursor, ast::CreateTable& table) {
  if (cursor.accept_phrase({"compact", "storage"})) {
    throw_unsupported("COMPACT STORAGE");
  }
  if (table.clustering_order.empty() && cursor.accept_phrase({"clustering", "order", "by", "("})) {
    table.clustering_order = cursor.parse_list(",", parse_ordering);
    cursor.expect(")");
  } else if (cursor.accept_phrase({"id", "="})) {
    // DESCRIBE prints it WITH INTERNALS. A table always gets a new id, because replicas delete data by id.
    const ast::Term id = parse_term(cursor);
    if (id.kind != TermKind::uuid && id.kind != TermKind::string) {
      throw_error(CqlErrorCode::configuration, "Option 'id' is '{}', but must be a uuid", id.text);
    }
  } else {
    parse_property(cursor, table.properties);
  }
}

ast::CreateTable parse_create_table(ParserCursor& cursor, bool is_conditional) {
  ast::CreateTable table{cursor.expect_table_name(), is_conditional};
  parse_definitions(cursor, [&] { parse_table_element(cursor, table); });
  if (cursor.accept("with")) {
    do {
      parse_table_option(cursor, table);
    } while (cursor.accept("and"));
  }
  return table;
}

// Parses one element, or a list of them in parentheses.
template <typename Function>
auto parse_one_or_list(ParserCursor& cursor, Function parse_element) {
  if (!cursor.accept("(")) {
    return std::vector{parse_element(cursor)};
  }
  auto elements = cursor.parse_list(",", parse_element);
  cursor.expect(")");
  return elements;
}

ast::Renamings::value_type parse_renaming(ParserCursor& cursor) {
  std::string name = parse_column_name(cursor);
  cursor.expect("to");
  return {std::move(name), parse_column_name(cursor)};
}

void reject_alter_clause(ParserCursor& cursor) {
  if (cursor.accept("alter")) {
    cursor.accept_phrase({"if", "exists"});
    const std::string name = parse_column_name(cursor);
    reject_column_mask(cursor);
    cursor.expect("type");
    throw_invalid("The type of {} cannot be altered", name);
  }
}

void parse_drop_clause(ParserCursor& cursor, ast::AlterColumns& statement) {
  if (cursor.is_at("compact") && cursor.is_before("storage")) {
    throw_unsupported("COMPACT STORAGE");
  }
  statement.is_column_conditional = cursor.accept_phrase({"if", "exists"});
  statement.dropped = parse_one_or_list(cursor, parse_column_name);
  if (cursor.accept_phrase({"using", "timestamp"})) {
    statement.drop_timestamp = parse_number<std::int64_t>(cursor.get_current().text);
    if (cursor.get_current().kind != LexemeKind::integer || !statement.drop_timestamp) {
      cursor.throw_expected("a timestamp");
    }
    cursor.take_lexeme();
  }
}

ast::Statement parse_alter_table(ParserCursor& cursor, bool is_conditional) {
  ast::AlterColumns statement{cursor.expect_table_name(), is_conditional};
  reject_alter_clause(cursor);
  if (cursor.accept("add")) {
    statement.is_column_conditional = cursor.accept_phrase({"if", "not", "exists"});
    statement.added = parse_one_or_list(cursor, parse_column_definition);
  } else if (cursor.accept("drop")) {
    parse_drop_clause(cursor, statement);
  } else if (cursor.accept("rename")) {
    statement.is_column_conditional = cursor.accept_phrase({"if", "exists"});
    statement.renamed = cursor.parse_list("and", parse_renaming);
  } else {
    return ast::AlterTable{std::move(statement.table), is_conditional, parse_with_clause(cursor)};
  }
  return statement;
}

ast::AlterType parse_alter_type(ParserCursor& cursor, ast::AlterType statement) {
  reject_alter_clause(cursor);
  if (cursor.accept("add")) {
    statement.is_field_conditional = cursor.accept_phrase({"if", "not", "exists"});
    statement.added = parse_field_definition(cursor);
  } else {
    cursor.expect("rename");
    statement.is_field_conditional = cursor.accept_phrase({"if", "exists"});
    statement.renamed = cursor.parse_list("and", parse_renaming);
  }
  return statement;
}

ast::Statement parse_type_statement(ParserCursor& cursor, std::string_view verb, bool is_conditional) {
  ast::QualifiedName name;
  if (cursor.is_before(".")) {
    name.keyspace = cursor.expect_identifier("a keyspace name");
    cursor.expect(".");
  }
  if (const Lexeme& lexeme = cursor.get_current();
      lexeme.kind == LexemeKind::word && quote_type_name(lexeme.text) != lexeme.text &&
      !cursor.is_at_any({"list", "map", "tuple", "frozen", "vector"})) {
    cursor.throw_expected("the name of a user-defined type");
  }
  name.name = cursor.expect_identifier("a type name");
  if (verb == "alter") {
    return parse_alter_type(cursor, {std::move(name), is_conditional});
  }
  if (verb == "drop") {
    return ast::DropType{std::move(name), is_conditional};
  }
  ast::CreateType statement{std::move(name), is_conditional};
  parse_definitions(cursor, [&] { statement.fields.push_back(parse_field_definition(cursor)); });
  return statement;
}

}  // namespace

void reject_unsupported_object(const ParserCursor& cursor) {
  const auto reject_keywords = [&](std::initializer_list<std::string_view> keywords,
                                   std::string_view feature) {
    if (cursor.is_at_any(keywords)) {
      throw_unsupported(feature);
    }
  };
  reject_keywords({"index", "custom"}, "secondary indexes");
  reject_keywords({"materialized"}, "materialized views");
  reject_keywords({"function", "aggregate", "or"}, "user-defined functions and aggregates");
  reject_keywords({"trigger"}, "triggers");
  reject_keywords({"user", "identity"}, "users and identities; use roles");
}

ast::Statement parse_schema_statement(ParserCursor& cursor) {
  const std::string verb = cursor.take_lexeme().text;
  reject_unsupported_object(cursor);
  const bool is_keyspace = cursor.accept("keyspace") || cursor.accept("schema");
  const bool is_type = !is_keyspace && cursor.accept("type");
  if (!is_keyspace && !is_type && !cursor.accept("table") && !cursor.accept("columnfamily")) {
    cursor.throw_expected("'keyspace', 'table' or 'type'");
  }
  const bool is_conditional = verb == "create" ? cursor.accept_phrase({"if", "not", "exists"})
                                               : cursor.accept_phrase({"if", "exists"});
  if (is_type) {
    return parse_type_statement(cursor, verb, is_conditional);
  }
  if (is_keyspace) {
    std::string name = cursor.expect_identifier("a keyspace name");
    if (verb == "alter") {
      return ast::AlterKeyspace{std::move(name), is_conditional, parse_with_clause(cursor)};
    }
    if (verb == "drop") {
      return ast::DropKeyspace{std::move(name), is_conditional};
    }
    return ast::CreateKeyspace{std::move(name), is_conditional, parse_with_clause(cursor)};
  }
  if (verb == "create") {
    return parse_create_table(cursor, is_conditional);
  }
  if (verb == "alter") {
    return parse_alter_table(cursor, is_conditional);
  }
  return ast::DropTable{cursor.expect_table_name(), is_conditional};
}

}  // namespace tabletdb::cql
