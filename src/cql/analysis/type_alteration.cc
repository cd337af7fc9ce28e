// The functions of schema_alteration.h that change user-defined types.
#include <algorithm>
#include <ranges>
#include <set>

#include "cql/analysis/schema_alteration.h"
#include "cql/analysis/schema_definition.h"
#include "cql/analysis/type_resolution.h"
#include "cql/cql_error.h"
#include "topology/user_types.h"

namespace tabletdb::cql {

namespace {

using topology::count_type_uses;

void add_field(DataType& type, const ast::ColumnDefinition& field, const topology::UserTypes& user_types) {
  DataType field_type = resolve_keyspace_type(field.type, type.keyspace, user_types);
  if (field_type.kind == TypeKind::user_defined && field_type.is_multi_cell()) {
    throw_invalid("Field {} of a user-defined type cannot have the non-frozen type {}", field.name,
                  field_type);
  }
  if (field_type.kind == TypeKind::counter) {
    throw_invalid("A user-defined type cannot hold counters, but field {} is one", field.name);
  }
  if (count_type_uses(field_type, type.name) > 0) {
    throw_invalid("Field {} of type {} would be a circular reference to type {}", field.name, field_type,
                  type.name);
  }
  type.field_names.push_back(field.name);
  type.parameters.push_back(std::move(field_type));
  check_type_size(type);
}

void check_field_names(const DataType& type) {
  std::set<std::string_view> names;
  for (const std::string& name : type.field_names) {
    if (!names.insert(name).second) {
      throw_invalid("Field {} is defined more than once in type {}", name, type.name);
    }
  }
}

DataType build_altered_type(const topology::KeyspaceRecord& keyspace, const ast::AlterType& statement) {
  const DataType& previous = keyspace.user_types.at(statement.type.name);
  DataType type = previous;
  if (statement.added &&
      !(statement.is_field_conditional && std::ranges::contains(type.field_names, statement.added->name))) {
    add_field(type, *statement.added, keyspace.user_types);
  }
  for (const auto& [name, new_name] : statement.renamed) {
    if (const auto field = std::ranges::find(previous.field_names, name);
        field != previous.field_names.end()) {
      type.field_names[field - previous.field_names.begin()] = new_name;
    } else if (!statement.is_field_conditional) {
      throw_invalid("Field {} does not exist in type {}", name, type.name);
    }
  }
  check_field_names(type);
  return type;
}

// `changed` has one definition. Returns true if `type` uses it.
bool update_copies(DataType& type, const topology::UserTypes& changed) {
  const auto& [name, definition] = *changed.begin();
  const std::size_t use_count = count_type_uses(type, name);
  if (use_count == 0) {
    return false;
  }
  check_type_node_total(use_count * count_type_nodes(definition));  // Before the copies are allocated.
  topology::substitute_user_types(type, changed);
  check_type_size(type);
  return true;
}

void update_table(TableSchema& table, const topology::UserTypes& changed, bool has_new_field) {
  for (Column& column : table.columns) {
    if (!update_copies(column.type, changed)) {
      continue;
    }
    // The token is a hash of the serialized partition key, which an added field changes.
    if (column.kind == ColumnKind::partition_key && has_new_field) {
      throw_invalid("Cannot add a field to type {}, which is part of the partition key of table {}",
                    changed.begin()->first, table.name);
    }
    if (column.kind == ColumnKind::clustering && contains_duration(column.type)) {
      throw_invalid("Cannot add a duration to type {}, which is part of the PRIMARY KEY of table {}",
                    changed.begin()->first, table.name);
    }
    check_table_size(table);
  }
}

void check_keyspace_size(const topology::KeyspaceRecord& keyspace) {
  check_type_node_total(std::ranges::fold_left(
      keyspace.user_types | std::views::values | std::views::transform(count_type_nodes), 0UZ, std::plus()));
}

}  // namespace

void create_user_type(topology::KeyspaceRecord& keyspace, const ast::CreateType& statement) {
  DataType type{.kind = TypeKind::user_defined, .keyspace = keyspace.name, .name = statement.type.name};
  if (find_scalar_type(type.name) || type.name == "counter") {
    throw_invalid("A user-defined type cannot have the name of the built-in type {}", type.name);
  }
  for (const ast::ColumnDefinition& field : statement.fields) {
    add_field(type, field, keyspace.user_types);
  }
  check_field_names(type);
  keyspace.user_types.emplace(statement.type.name, std::move(type));
  check_keyspace_size(keyspace);
}

void alter_user_type(topology::KeyspaceSchema& schema, const ast::AlterType& statement) {
  const std::string& name = statement.type.name;
  const topology::UserTypes changed{{name, build_altered_type(schema.keyspace, statement)}};
  const bool has_new_field =
      changed.at(name).parameters.size() > schema.keyspace.user_types.at(name).parameters.size();
  for (DataType& type : schema.keyspace.user_types | std::views::values) {
    if (update_copies(type, changed)) {
      check_keyspace_size(schema.keyspace);
    }
  }
  for (topology::TableRecord& table : schema.tables) {
    update_table(table.schema, changed, has_new_field);
  }
}

void drop_user_type(topology::KeyspaceSchema& schema, const std::string& name) {
  schema.keyspace.user_types.erase(name);
  schema.keyspace.initial_user_types.erase(name);
  for (const auto& [other_name, type] : schema.keyspace.user_types) {
    if (count_type_uses(type, name) > 0) {
      throw_invalid("Cannot drop type {}, which type {} uses", name, other_name);
    }
  }
  for (const topology::TableRecord& table : schema.tables) {
    for (const Column& column : table.schema.columns) {
      if (count_type_uses(column.type, name) > 0) {
        throw_invalid("Cannot drop type {}, which column {} of table {} uses", name, column.name,
                      table.schema.name);
      }
    }
  }
}

}  // namespace tabletdb::cql
