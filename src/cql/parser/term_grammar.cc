#include "cql/cql_error.h"
#include "cql/parser/grammar.h"

namespace tabletdb::cql {

namespace {

using ast::Term;
using ast::TermKind;

std::optional<TermKind> find_literal_kind(const ParserCursor& cursor) {
  switch (cursor.get_current().kind) {
    case LexemeKind::string:
      return TermKind::string;
    case LexemeKind::integer:
      return TermKind::integer;
    case LexemeKind::floating_point:
      return TermKind::floating_point;
    case LexemeKind::uuid:
      return TermKind::uuid;
    case LexemeKind::blob:
      return TermKind::blob;
    case LexemeKind::duration:
      return TermKind::duration;
    default:
      break;
  }
  if (cursor.is_at_any({"true", "false"})) {
    return TermKind::boolean;
  }
  if (cursor.is_at_any({"nan", "infinity"})) {
    return TermKind::floating_point;
  }
  return cursor.is_at("null") ? std::optional(TermKind::null) : std::nullopt;
}

// The lexer includes the sign in a literal that starts with a digit; these are the others.
Term parse_negated_literal(ParserCursor& cursor) {
  if (cursor.is_at_any({"nan", "infinity"})) {
    return {TermKind::floating_point,
            cursor.is_at("nan") ? cursor.take_lexeme().text : "-" + cursor.take_lexeme().text};
  }
  if (cursor.get_current().text.starts_with('p') || cursor.get_current().kind == LexemeKind::duration) {
    return {TermKind::duration, "-" + cursor.take_lexeme().text};
  }
  throw_unsupported("arithmetic operators");
}

std::vector<Term> parse_terms_until(ParserCursor& cursor, std::string_view terminator) {
  std::vector<Term> terms;
  if (!cursor.accept(terminator)) {
    terms = cursor.parse_list(",", parse_term);
    cursor.expect(terminator);
  }
  return terms;
}

Term parse_set_or_map(ParserCursor& cursor) {
  Term collection{TermKind::map};
  if (cursor.accept("}")) {
    return collection;
  }
  do {
    collection.children.push_back(parse_term(cursor));
    if (collection.children.size() == 1 && !cursor.is_at(":")) {
      collection.kind = TermKind::set;
    }
    if (collection.kind == TermKind::map) {
      cursor.expect(":");
      collection.children.push_back(parse_term(cursor));
    }
  } while (cursor.accept(","));
  cursor.expect("}");
  return collection;
}

Term parse_function_call(ParserCursor& cursor) {
  Term call{TermKind::function_call, cursor.take_lexeme().text};
  cursor.expect("(");
  if (call.text == "cast") {
    throw_unsupported("type casts");
  }
  if (call.text == "count" && cursor.accept_phrase({"*", ")"})) {
    call.children.push_back({TermKind::wildcard, "*"});
  } else {
    call.children = parse_terms_until(cursor, ")");
  }
  return call;
}

Term parse_column_or_function_call(ParserCursor& cursor) {
  if (cursor.is_at("system") && cursor.is_before(".")) {
    cursor.accept_phrase({"system", "."});
  }
  if ((cursor.is_at_identifier() || cursor.is_at("token")) && cursor.is_before("(")) {
    return parse_function_call(cursor);
  }
  if (!cursor.is_at_identifier()) {
    cursor.throw_expected("a term");
  }
  return {TermKind::column, parse_column_name(cursor)};
}

Term parse_operand(ParserCursor& cursor) {
  if (const std::optional<TermKind> kind = find_literal_kind(cursor)) {
    return {*kind, cursor.take_lexeme().text};
  }
  if (cursor.is_at_any({"?", ":"})) {
    const bool is_named = cursor.take_lexeme().text == ":";
    return {.kind = TermKind::bind_marker,
            .text = is_named ? cursor.expect_identifier("a bind marker name") : "",
            .marker_index = cursor.allocate_marker_index()};
  }
  if (cursor.accept("-")) {
    return parse_negated_literal(cursor);
  }
  if (cursor.accept("[")) {
    return {TermKind::list, "", parse_terms_until(cursor, "]")};
  }
  if (cursor.accept("{")) {
    return parse_set_or_map(cursor);
  }
  if (cursor.accept("(")) {
    Term tuple{TermKind::tuple, "", parse_terms_until(cursor, ")")};
    if (find_literal_kind(cursor) || cursor.is_at("?")) {
      throw_unsupported("type casts");
    }
    return tuple;
  }
  return parse_column_or_function_call(cursor);
}

}  // namespace

Term parse_term(ParserCursor& cursor) {
  Term term = cursor.parse_nested(parse_operand);
  const bool is_at_negative_integer =
      cursor.get_current().kind == LexemeKind::integer && cursor.get_current().text.starts_with('-');
  if (is_at_negative_integer || cursor.is_at_any({"+", "-", "*", "/", "%"})) {
    throw_unsupported("arithmetic operators, counters and collection updates");
  }
  return term;
}

std::string parse_column_name(ParserCursor& cursor) {
  std::string name = cursor.expect_identifier("a column name");
  if (cursor.is_at("[")) {
    throw_unsupported("collection elements");
  }
  if (cursor.is_at(".")) {
    throw_unsupported("fields of user-defined types, and user-defined functions");
  }
  return name;
}

ast::Ordering parse_ordering(ParserCursor& cursor) {
  std::string column = parse_column_name(cursor);
  return {std::move(column), !cursor.accept("asc") && cursor.accept("desc")};
}

}  // namespace tabletdb::cql
