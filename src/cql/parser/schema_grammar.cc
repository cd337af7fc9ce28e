#include "cql/cql_error.h"
#include "cql/parser/grammar.h"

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
    entries[get_property_text(cursor, value.children[index])] =
        get_property_text(cursor, value.children[index + 1]);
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

ast::TypeName parse_type_name(ParserCursor& cursor) {
  if (cursor.get_current().kind == LexemeKind::string) {
    throw_unsupported("custom types");
  }
  ast::TypeName type{cursor.accept("set") ? "set" : cursor.expect_identifier("a type name")};
  if (cursor.is_at(".")) {
    throw_unsupported("user-defined types");
  }
  if (type.name == "vector") {
    throw_unsupported("vector types");
  }
  if (cursor.accept("<")) {
    do {
      type.parameters.push_back(cursor.parse_nested(parse_type_name));
    } while (cursor.accept(","));
    cursor.expect(">");
  }
  return type;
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
    table.columns.push_back({parse_column_name(cursor), parse_type_name(cursor), cursor.accept("static")});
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
  } else {
    parse_property(cursor, table.properties);
  }
}

ast::CreateTable parse_create_table(ParserCursor& cursor, bool is_conditional) {
  ast::CreateTable table{cursor.expect_table_name(), is_conditional};
  cursor.expect("(");
  do {
    parse_table_element(cursor, table);
  } while (cursor.accept(",") && !cursor.is_at(")"));
  cursor.expect(")");
  if (cursor.accept("with")) {
    do {
      parse_table_option(cursor, table);
    } while (cursor.accept("and"));
  }
  return table;
}

ast::AlterTable parse_alter_table(ParserCursor& cursor, bool is_conditional) {
  ast::AlterTable table{cursor.expect_table_name(), is_conditional};
  if (cursor.is_at_any({"add", "drop", "rename", "alter"})) {
    throw_unsupported("changing columns with ALTER TABLE");
  }
  table.properties = parse_with_clause(cursor);
  return table;
}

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
  reject_keywords({"type"}, "user-defined types");
  reject_keywords({"trigger"}, "triggers");
  reject_keywords({"role", "user"}, "roles and permissions");
}

}  // namespace

ast::Statement parse_schema_statement(ParserCursor& cursor) {
  const std::string verb = cursor.take_lexeme().text;
  reject_unsupported_object(cursor);
  const bool is_keyspace = cursor.accept("keyspace") || cursor.accept("schema");
  if (!is_keyspace && !cursor.accept("table") && !cursor.accept("columnfamily")) {
    cursor.throw_expected("'keyspace' or 'table'");
  }
  const bool is_conditional = verb == "create" ? cursor.accept_phrase({"if", "not", "exists"})
                                               : cursor.accept_phrase({"if", "exists"});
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
