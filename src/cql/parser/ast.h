// The syntax tree of a statement: plain values that do not depend on a schema. Unquoted names are in
// lower case.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

namespace tabletdb::cql::ast {

enum class TermKind : std::uint8_t {
  // Literals; `text` is their content.
  null,
  string,
  integer,
  floating_point,
  boolean,
  uuid,
  blob,
  duration,
  // `children` are the elements. Those of a map alternate between key and value; "{}" is a map.
  list,
  set,
  map,
  tuple,
  bind_marker,    // `text` is the name, or empty for "?".
  column,         // `text` is the name.
  function_call,  // `text` is the name and `children` are the arguments.
  wildcard,       // The argument of count(*).
};

// One tree serves for values, selectors and both sides of a relation.
struct Term {
  TermKind kind = TermKind::null;
  std::string text;
  std::vector<Term> children;
  std::size_t marker_index = 0;  // Counts the bind markers from the start of the statement.
};

struct QualifiedName {
  std::optional<std::string> keyspace;
  std::string name;
};

enum class Operator : std::uint8_t { equal, less, less_or_equal, greater, greater_or_equal, in };

struct Relation {
  Term left;
  Operator comparison = Operator::equal;
  Term right;  // For IN, a tuple or a bind marker.
};

struct UsingClause {
  std::optional<Term> ttl;
  std::optional<Term> timestamp;
  std::optional<Term> timeout;
};

struct Selector {
  Term term;
  std::optional<std::string> alias;
};

struct Ordering {
  std::string column;
  bool is_descending = false;
};

struct Select {
  QualifiedName table;
  std::vector<Selector> selectors;  // Empty for "*".
  std::vector<Relation> relations;
  std::vector<Ordering> orderings;
  std::optional<Term> limit;
  bool allows_filtering = false;
  UsingClause using_clause;
};

struct Assignment {
  std::string column;
  Term value;
};

enum class ModificationKind : std::uint8_t { insert, update, deletion };

struct Modification {
  ModificationKind kind = ModificationKind::insert;
  QualifiedName table;
  std::vector<Assignment> assignments;  // DELETE assigns null to each column that it lists.
  std::vector<Relation> relations;
  UsingClause using_clause;
};

struct Batch {
  bool is_logged = true;
  UsingClause using_clause;
  std::vector<Modification> modifications;
};

struct Use {
  std::string keyspace;
};

struct TypeName {
  std::string name;
  std::vector<TypeName> parameters;
};

struct ColumnDefinition {
  std::string name;
  TypeName type;
  bool is_static = false;
};

// The value of "name = value" in a WITH clause, with each literal as its text.
using PropertyMap = std::map<std::string, std::string>;
using PropertyValue = std::variant<std::string, PropertyMap>;
using Properties = std::map<std::string, PropertyValue>;

struct CreateKeyspace {
  std::string name;
  bool is_conditional = false;  // IF NOT EXISTS, or IF EXISTS.
  Properties properties;
};

struct AlterKeyspace {
  std::string name;
  bool is_conditional = false;
  Properties properties;
};

struct DropKeyspace {
  std::string name;
  bool is_conditional = false;
};

struct CreateTable {
  QualifiedName table;
  bool is_conditional = false;
  std::vector<ColumnDefinition> columns;
  std::vector<std::string> partition_key;
  std::vector<std::string> clustering_key;
  std::vector<Ordering> clustering_order;
  Properties properties;
};

struct AlterTable {
  QualifiedName table;
  bool is_conditional = false;
  Properties properties;
};

struct DropTable {
  QualifiedName table;
  bool is_conditional = false;
};

struct Truncate {
  QualifiedName table;
};

using Statement = std::variant<Select, Modification, Batch, Use, CreateKeyspace, AlterKeyspace, DropKeyspace,
                               CreateTable, AlterTable, DropTable, Truncate>;

}  // namespace tabletdb::cql::ast
