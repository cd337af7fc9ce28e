#include "cql/analysis/type_resolution.h"

#include <algorithm>

#include "cql/cql_error.h"
#include "cql/limits.h"

namespace tabletdb::cql {

namespace {

// Returns the number of nodes.
std::size_t check_subtree_size(const DataType& type, std::size_t depth) {
  if (depth > max_nesting_depth) {
    throw_invalid("The type exceeds the nesting depth limit of {}", max_nesting_depth);
  }
  std::size_t node_count = 1;
  for (const DataType& parameter : type.parameters) {
    node_count += check_subtree_size(parameter, depth + 1);
  }
  if (node_count > max_type_node_count) {
    throw_invalid("The type exceeds the limit of {} element and field types", max_type_node_count);
  }
  return node_count;
}

void check_collection(const DataType& type) {
  if (std::ranges::any_of(type.parameters, &DataType::is_multi_cell)) {
    throw_invalid("Non-frozen collections and user-defined types are not allowed inside a collection: {}",
                  type);
  }
  if (type.kind != TypeKind::list && contains_duration(type.parameters.front())) {
    throw_invalid("Durations are not allowed as set elements or map keys: {}", type);
  }
}

void check_vector(const DataType& type) {
  using enum TypeKind;
  const auto element_kinds = {boolean, int32, bigint, float32, float64, timestamp, uuid, timeuuid};
  if (!std::ranges::contains(element_kinds, type.parameters.front().kind)) {
    throw_unsupported(fmt::format("vectors of {}", type.parameters.front()));
  }
  if (type.dimension > max_vector_dimension) {
    throw_invalid("The dimension of the vector is {}, but the limit is {}", type.dimension,
                  max_vector_dimension);
  }
}

struct TypeResolver {
  std::string_view keyspace;
  const UserTypeLookup& find_user_type;

  [[nodiscard]] DataType resolve_simple_name(const ast::TypeName& type_name) const {
    if (const std::optional<TypeKind> kind = find_scalar_type(type_name.name); kind && !type_name.keyspace) {
      return {*kind};
    }
    if (type_name.name == "counter" && !type_name.keyspace) {
      return {TypeKind::counter};
    }
    if (type_name.keyspace && *type_name.keyspace != keyspace) {
      throw_invalid("A statement on keyspace {} cannot refer to the user-defined type {}.{}", keyspace,
                    *type_name.keyspace, type_name.name);
    }
    std::optional<DataType> type = find_user_type(type_name.name);
    if (!type) {
      throw CqlException({.code = CqlErrorCode::invalid,
                          .message = fmt::format("Unknown type {}.{}", keyspace, type_name.name),
                          .may_be_stale_schema = true});
    }
    return *std::move(type);
  }

  [[nodiscard]] DataType resolve_name(const ast::TypeName& type_name, bool is_frozen) const {
    const std::string& name = type_name.name;
    if (type_name.parameters.empty()) {
      return is_frozen ? freeze_type(resolve_simple_name(type_name)) : resolve_simple_name(type_name);
    }
    if (name == "frozen") {
      DataType type = resolve_name(type_name.parameters.front(), true);
      if (type.parameters.empty()) {
        throw_invalid("frozen<> is allowed only on collections, tuples and user-defined types, not on {}",
                      type);
      }
      return type;
    }
    using enum TypeKind;
    DataType type{.kind = name == "list"    ? list
                          : name == "set"   ? set
                          : name == "map"   ? map
                          : name == "tuple" ? tuple
                                            : vector,
                  .dimension = type_name.dimension};
    type.is_frozen = is_frozen || !type.is_collection();
    std::size_t node_count = 0;
    for (const ast::TypeName& parameter : type_name.parameters) {
      type.parameters.push_back(resolve_name(parameter, type.is_frozen));
      if (type.parameters.back().kind == counter) {
        throw_invalid("A {} cannot hold counters", name);
      }
      node_count += check_subtree_size(type.parameters.back(), 0);
      if (node_count > max_type_node_count) {
        check_type_size(type);
      }
    }
    if (type.is_collection()) {
      check_collection(type);
    } else if (type.kind == vector) {
      check_vector(type);
    }
    return type;
  }
};

}  // namespace

DataType resolve_data_type(const ast::TypeName& type_name, std::string_view keyspace,
                           const UserTypeLookup& find_user_type) {
  DataType type = TypeResolver{keyspace, find_user_type}.resolve_name(type_name, false);
  check_type_size(type);
  return type;
}

void check_type_size(const DataType& type) { check_subtree_size(type, 0); }

}  // namespace tabletdb::cql
