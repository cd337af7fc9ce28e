#include <algorithm>
#include <array>

#include "cql/cql_error.h"
#include "cql/parser/grammar.h"

namespace tabletdb::cql {

namespace {

void parse_inserted_json(ParserCursor& cursor, ast::Modification& insert) {
  if (cursor.get_current().kind != LexemeKind::string && !cursor.is_at_any({"?", ":"})) {
    cursor.throw_expected("a string or a bind marker");
  }
  insert.json = parse_term(cursor);
  if (cursor.accept("default") && !cursor.accept("null")) {
    cursor.expect("unset");
    insert.leaves_omitted_unset = true;
  }
}

void parse_inserted_values(ParserCursor& cursor, ast::Modification& insert) {
  cursor.expect("(");
  std::vector<std::string> columns = cursor.parse_list(",", parse_column_name);
  cursor.expect(")");
  cursor.expect("values");
  cursor.expect("(");
  std::vector<ast::Term> values = cursor.parse_list(",", parse_term);
  cursor.expect(")");
  if (columns.size() != values.size()) {
    throw_invalid("INSERT lists {} columns but {} values", columns.size(), values.size());
  }
  for (std::size_t index = 0; index < columns.size(); ++index) {
    insert.assignments.push_back({std::move(columns[index]), std::move(values[index])});
  }
}

ast::Modification parse_insert(ParserCursor& cursor) {
  ast::Modification insert{ast::ModificationKind::insert, cursor.expect_table_name()};
  if (cursor.accept("json")) {
    parse_inserted_json(cursor, insert);
  } else {
    parse_inserted_values(cursor, insert);
  }
  if (cursor.accept_phrase({"if", "not", "exists"})) {
    insert.existence = ast::Existence::not_exists;
  }
  insert.using_clause = parse_using_clause(cursor, {"ttl", "timestamp", "timeout"});
  return insert;
}

// A column, an element or a field.
ast::Assignment parse_target(ParserCursor& cursor) {
  ast::Assignment assignment{parse_column_name(cursor)};
  if (cursor.accept("[")) {
    assignment.kind = ast::AssignmentKind::set_element;
    assignment.selector = parse_term(cursor);
    cursor.expect("]");
  } else if (cursor.accept(".")) {
    assignment.kind = ast::AssignmentKind::set_field;
    assignment.selector = {ast::TermKind::column, cursor.expect_identifier("a field name")};
  }
  return assignment;
}

// Recognizes "c + value", "c - value" and "value + c".
void assign_value(ast::Assignment& assignment, ast::Term term) {
  const auto is_assigned_column = [&](const ast::Term& operand) {
    return operand.kind == ast::TermKind::column && operand.text == assignment.column;
  };
  const bool is_binary = assignment.kind == ast::AssignmentKind::set &&
                         term.kind == ast::TermKind::operation && term.children.size() == 2;
  if (is_binary && (term.text == "+" || term.text == "-") && is_assigned_column(term.children.front())) {
    assignment.kind = term.text == "+" ? ast::AssignmentKind::add : ast::AssignmentKind::remove;
    assignment.value = std::move(term.children.back());
  } else if (is_binary && term.text == "+" && is_assigned_column(term.children.back())) {
    assignment.kind = ast::AssignmentKind::prepend;
    assignment.value = std::move(term.children.front());
  } else {
    assignment.value = std::move(term);
  }
}

ast::Assignment parse_assignment(ParserCursor& cursor) {
  ast::Assignment assignment = parse_target(cursor);
  if (assignment.kind == ast::AssignmentKind::set && cursor.is_at_any({"+=", "-="})) {
    assignment.kind =
        cursor.take_lexeme().text == "+=" ? ast::AssignmentKind::add : ast::AssignmentKind::remove;
  } else {
    cursor.expect("=");
  }
  assign_value(assignment, parse_term(cursor));
  return assignment;
}

ast::Condition parse_condition(ParserCursor& cursor) {
  ast::Condition condition{parse_target(cursor)};
  parse_condition_comparison(cursor, condition);
  return condition;
}

// EXISTS is not reserved, and so can be a column name.
void parse_if_clause(ParserCursor& cursor, ast::Modification& modification) {
  if (!cursor.accept("if")) {
    return;
  }
  const std::array<std::string_view, 10> texts_after_column{"=",  "!=", "<", "<=",       ">",
                                                            ">=", "in", "[", "contains", "."};
  const auto is_next = [&](std::string_view text) { return cursor.is_before(text); };
  if (std::ranges::none_of(texts_after_column, is_next) && cursor.accept("exists")) {
    modification.existence = ast::Existence::exists;
  } else {
    modification.conditions = cursor.parse_list("and", parse_condition);
  }
}

ast::Modification parse_update(ParserCursor& cursor) {
  ast::Modification update{ast::ModificationKind::update, cursor.expect_table_name()};
  update.using_clause = parse_using_clause(cursor, {"ttl", "timestamp", "timeout"});
  cursor.expect("set");
  update.assignments = cursor.parse_list(",", parse_assignment);
  update.relations = parse_where_clause(cursor);
  parse_if_clause(cursor, update);
  return update;
}

ast::Modification parse_delete(ParserCursor& cursor) {
  ast::Modification deletion{ast::ModificationKind::deletion};
  if (!cursor.is_at("from")) {
    deletion.assignments = cursor.parse_list(",", parse_target);
  }
  cursor.expect("from");
  deletion.table = cursor.expect_table_name();
  deletion.using_clause = parse_using_clause(cursor, {"timestamp", "timeout"});
  deletion.relations = parse_where_clause(cursor);
  parse_if_clause(cursor, deletion);
  return deletion;
}

}  // namespace

ast::Modification parse_modification(ParserCursor& cursor) {
  if (cursor.accept_phrase({"insert", "into"})) {
    return parse_insert(cursor);
  }
  if (cursor.accept("update")) {
    return parse_update(cursor);
  }
  if (cursor.accept("delete")) {
    return parse_delete(cursor);
  }
  cursor.throw_expected("'insert', 'update' or 'delete'");
}

ast::Batch parse_batch(ParserCursor& cursor) {
  cursor.expect("begin");
  ast::Batch batch;
  if (cursor.accept("counter")) {
    batch.kind = ast::BatchKind::counter;
  } else if (cursor.accept("unlogged")) {
    batch.kind = ast::BatchKind::unlogged;
  }
  cursor.expect("batch");
  batch.using_clause = parse_using_clause(cursor, {"ttl", "timestamp", "timeout"});
  if (batch.using_clause.ttl) {
    throw_invalid("A TTL cannot be set on a batch; set it on the statements");
  }
  while (!cursor.accept_phrase({"apply", "batch"})) {
    batch.modifications.push_back(parse_modification(cursor));
    cursor.accept(";");
  }
  return batch;
}

}  // namespace tabletdb::cql
