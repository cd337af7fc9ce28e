// The syntax of INSERT, UPDATE, DELETE and BATCH.
#pragma once

#include "cql/parser/ast_select.h"

namespace tabletdb::cql::ast {

enum class AssignmentKind : std::uint8_t {
  set,          // c = value
  add,          // c = c + value
  remove,       // c = c - value
  prepend,      // c = value + c
  set_element,  // c[selector] = value
  set_field,    // c.selector = value
};

struct Assignment {
  std::string column;
  std::optional<Term> value;  // Absent in DELETE.
  AssignmentKind kind = AssignmentKind::set;
  Term selector;
};

struct Condition {
  Assignment target;  // A column, an element or a field; it has no value.
  Operator comparison = Operator::equal;
  bool is_negated = false;  // "!=".
  Term operand;             // For IN, a tuple or a bind marker.
};

enum class Existence : std::uint8_t { any, exists, not_exists };

enum class ModificationKind : std::uint8_t { insert, update, deletion };

struct Modification {
  ModificationKind kind = ModificationKind::insert;
  QualifiedName table;
  std::vector<Assignment> assignments;
  std::optional<Term> json;           // The object of INSERT JSON, which has no assignments.
  bool leaves_omitted_unset = false;  // DEFAULT UNSET.
  std::vector<Relation> relations;
  UsingClause using_clause;
  Existence existence = Existence::any;
  std::vector<Condition> conditions;

  [[nodiscard]] bool is_conditional() const { return existence != Existence::any || !conditions.empty(); }
};

// The values are those of the native protocol.
enum class BatchKind : std::uint8_t { logged, unlogged, counter };

struct Batch {
  BatchKind kind = BatchKind::logged;
  UsingClause using_clause;
  std::vector<Modification> modifications;
};

}  // namespace tabletdb::cql::ast
