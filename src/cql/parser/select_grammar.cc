#include <algorithm>
#include <array>

#include <fmt/ranges.h>

#include "cql/cql_error.h"
#include "cql/parser/grammar.h"

namespace tabletdb::cql {

namespace {

using ast::Operator;
using ast::Relation;
using ast::Term;
using ast::TermKind;

constexpr std::array<std::pair<std::string_view, Operator>, 5> comparisons{
    {{"=", Operator::equal},
     {"<", Operator::less},
     {"<=", Operator::less_or_equal},
     {">", Operator::greater},
     {">=", Operator::greater_or_equal}}};

Operator parse_comparison(ParserCursor& cursor) {
  for (const auto& [text, comparison] : comparisons) {
    if (cursor.accept(text)) {
      return comparison;
    }
  }
  if (cursor.is_at("!=")) {
    throw_unsupported("the operator '!='");
  }
  cursor.throw_expected("a comparison operator");
}

bool is_at_marker(const ParserCursor& cursor) { return cursor.is_at_any({"?", ":"}); }

Term parse_column(ParserCursor& cursor) {
  return cursor.parse_nested(
      [](ParserCursor& nested) { return Term{TermKind::column, nested.expect_identifier("a column name")}; });
}

// The cursor is after the opening parenthesis.
template <typename Function>
Term parse_tuple_elements(ParserCursor& cursor, Function parse_element) {
  Term tuple{TermKind::tuple, "", cursor.parse_list(",", parse_element)};
  cursor.expect(")");
  return tuple;
}

Term parse_tuple_or_marker(ParserCursor& cursor) {
  if (is_at_marker(cursor)) {
    return parse_term(cursor);
  }
  cursor.expect("(");
  return parse_tuple_elements(cursor, parse_term);
}

template <typename Function>
Term parse_in_operand(ParserCursor& cursor, Function parse_element) {
  if (is_at_marker(cursor)) {
    return parse_term(cursor);
  }
  if (!cursor.accept("(")) {
    cursor.throw_expected("'(' or a bind marker");
  }
  return cursor.accept(")") ? Term{TermKind::tuple} : parse_tuple_elements(cursor, parse_element);
}

// The cursor is after the opening parenthesis.
Relation parse_multi_column_relation(ParserCursor& cursor) {
  Term columns = parse_tuple_elements(cursor, parse_column);
  if (cursor.accept("in")) {
    return {std::move(columns), Operator::in, parse_in_operand(cursor, parse_tuple_or_marker)};
  }
  return {std::move(columns), parse_comparison(cursor), parse_tuple_or_marker(cursor)};
}

Relation parse_single_column_relation(ParserCursor& cursor) {
  Term column = parse_column(cursor);
  if (cursor.accept("in")) {
    return {std::move(column), Operator::in, parse_in_operand(cursor, parse_term)};
  }
  if (cursor.accept("contains")) {
    return {std::move(column), cursor.accept("key") ? Operator::contains_key : Operator::contains,
            parse_term(cursor)};
  }
  if (cursor.accept("[")) {
    Term entry{TermKind::element, "", {std::move(column), parse_term(cursor)}};
    cursor.expect("]");
    if (parse_comparison(cursor) != Operator::equal) {
      throw_invalid("An entry of column {} can be restricted only by =", entry.children.front().text);
    }
    return {std::move(entry), Operator::contains_entry, parse_term(cursor)};
  }
  if (cursor.is_at("like") || (column.text == "expr" && cursor.is_at("("))) {
    throw_unsupported("LIKE and expr(), which need secondary indexes");
  }
  if (cursor.accept_phrase({"is", "not", "null"})) {
    throw_unsupported("IS NOT NULL, which applies to materialized views");
  }
  return {std::move(column), parse_comparison(cursor), parse_term(cursor)};
}

Relation parse_relation(ParserCursor& cursor) {
  if (cursor.accept_phrase({"token", "("})) {
    Term call{TermKind::function_call, "token", parse_tuple_elements(cursor, parse_column).children};
    return {std::move(call), parse_comparison(cursor), parse_term(cursor)};
  }
  if (!cursor.accept("(")) {
    return parse_single_column_relation(cursor);
  }
  if (cursor.is_before(",") || cursor.is_before(")")) {
    return parse_multi_column_relation(cursor);
  }
  Relation relation = cursor.parse_nested(parse_relation);
  cursor.expect(")");
  return relation;
}

// JSON and DISTINCT are not reserved, and so can be column names.
bool accept_select_modifier(ParserCursor& cursor, std::string_view keyword) {
  const std::array<std::string_view, 7> texts_after_column{",", "from", "as", ".", "+", "/", "%"};
  const auto is_next = [&](std::string_view text) { return cursor.is_before(text); };
  return cursor.is_at(keyword) && std::ranges::none_of(texts_after_column, is_next) && cursor.accept(keyword);
}

Term parse_limit(ParserCursor& cursor) {
  const bool is_valid = is_at_marker(cursor) || cursor.get_current().kind == LexemeKind::integer;
  if (!is_valid) {
    cursor.throw_expected("an integer or a bind marker");
  }
  Term limit = parse_term(cursor);
  if (!limit.children.empty()) {
    cursor.throw_syntax_error("a limit must be an integer or a bind marker");
  }
  return limit;
}

ast::Selector parse_selector(ParserCursor& cursor) {
  ast::Selector selector{parse_term(cursor)};
  if (cursor.accept("as")) {
    selector.alias = cursor.expect_identifier("an alias");
  }
  return selector;
}

}  // namespace

std::vector<ast::Relation> parse_where_clause(ParserCursor& cursor) {
  cursor.expect("where");
  return cursor.parse_list("and", parse_relation);
}

void parse_condition_comparison(ParserCursor& cursor, ast::Condition& condition) {
  if (cursor.accept("in")) {
    condition.comparison = Operator::in;
    condition.operand = parse_in_operand(cursor, parse_term);
    return;
  }
  if (condition.target.kind == ast::AssignmentKind::set && cursor.accept("contains")) {
    condition.comparison = cursor.accept("key") ? Operator::contains_key : Operator::contains;
  } else if (cursor.accept("!=")) {
    condition.is_negated = true;
  } else {
    condition.comparison = parse_comparison(cursor);
  }
  condition.operand = parse_term(cursor);
}

ast::UsingClause parse_using_clause(ParserCursor& cursor, std::initializer_list<std::string_view> keywords) {
  ast::UsingClause clause;
  if (!cursor.accept("using")) {
    return clause;
  }
  do {
    if (!cursor.is_at_any(keywords)) {
      cursor.throw_expected(fmt::format("'{}'", fmt::join(keywords, "' or '")));
    }
    const std::string keyword = cursor.take_lexeme().text;
    auto& term = keyword == "ttl" ? clause.ttl : (keyword == "timeout" ? clause.timeout : clause.timestamp);
    if (term) {
      cursor.throw_syntax_error(fmt::format("USING sets '{}' twice", keyword));
    }
    term = parse_term(cursor);
  } while (cursor.accept("and"));
  return clause;
}

ast::Select parse_select(ParserCursor& cursor) {
  ast::Select select;
  cursor.expect("select");
  select.is_json = accept_select_modifier(cursor, "json");
  select.is_distinct = accept_select_modifier(cursor, "distinct");
  if (!cursor.accept("*")) {
    select.selectors = cursor.parse_list(",", parse_selector);
  }
  cursor.expect("from");
  select.table = cursor.expect_table_name();
  if (cursor.is_at("where")) {
    select.relations = parse_where_clause(cursor);
  }
  if (cursor.accept_phrase({"group", "by"})) {
    select.groupings = cursor.parse_list(",", parse_term);
  }
  if (cursor.accept_phrase({"order", "by"})) {
    select.orderings = cursor.parse_list(",", parse_ordering);
    if (cursor.accept_phrase({"ann", "of"})) {
      throw_unsupported("ORDER BY ANN OF, which needs secondary indexes");
    }
  }
  if (cursor.accept_phrase({"per", "partition", "limit"})) {
    select.partition_limit = parse_limit(cursor);
  }
  if (cursor.accept("limit")) {
    select.limit = parse_limit(cursor);
  }
  select.allows_filtering = cursor.accept_phrase({"allow", "filtering"});
  select.using_clause = parse_using_clause(cursor, {"timeout"});
  return select;
}

}  // namespace tabletdb::cql
