#include "cql/functions/collection_functions.h"

#include <algorithm>
#include <ranges>

#include "cql/analysis/aggregates.h"
#include "cql/cql_error.h"
#include "cql/functions/numeric_functions.h"
#include "cql/values/composite.h"

namespace tabletdb::cql {

namespace {

Function make_map_projection(std::string_view name, const DataType& type) {
  if (type.kind != TypeKind::map) {
    throw_invalid("{}() takes a map, but its argument has type {}", name, type);
  }
  const std::size_t offset = name == "map_keys" ? 0 : 1;
  const DataType result{offset == 0 ? TypeKind::set : TypeKind::list, {type.parameters[offset]}};
  return {{type}, result, [type, result, offset](const Arguments& arguments) {
            const std::vector<ValueView> elements = split_elements(type, arguments[0]);
            return join_elements(result, elements | std::views::drop(offset) | std::views::stride(2) |
                                             std::ranges::to<std::vector>());
          }};
}

Function make_collection_aggregate(std::string_view name, const DataType& type) {
  using enum AggregateKind;
  const bool is_extremum = name.ends_with("min") || name.ends_with("max");
  const DataType& element_type = type.parameters.front();
  if (type.kind == TypeKind::map || (!is_extremum && !is_numeric(element_type.kind))) {
    throw_invalid("{}() takes a list or set{}, but its argument has type {}", name,
                  is_extremum ? "" : " of numbers", type);
  }
  const AggregateKind kind =
      is_extremum ? (name.ends_with("min") ? min : max) : (name.ends_with("sum") ? sum : avg);
  return {
      {type}, element_type, [type, call = AggregateCall{kind, {element_type}}](const Arguments& arguments) {
        const std::unique_ptr<Accumulator> accumulator = create_accumulator(call);
        for (const ValueView& element : split_elements(type, arguments[0])) {
          if (element.is_present()) {
            accumulator->add_value(element.bytes);
          }
        }
        return accumulator->compute_result();
      }};
}

void check_keyed_collection(const DataType& type) {
  if (type.kind != TypeKind::set && type.kind != TypeKind::map) {
    throw_invalid("Elements can be selected only from a set or a map, not from a {}", type);
  }
}

// The entries whose keys are within the inclusive bounds.
std::vector<ValueView> select_entries(const DataType& type, BytesView collection, ValueView first,
                                      ValueView last) {
  if (first.is_null() || last.is_null()) {
    throw_invalid("Invalid null key in a selection from a {}", type);
  }
  const DataType& key_type = type.parameters.front();
  const Bytes start = first.is_present() ? get_sort_key(key_type, first.bytes) : Bytes();
  const Bytes end = last.is_present() ? get_sort_key(key_type, last.bytes) : Bytes("\xFF");
  const std::vector<ValueView> elements = split_elements(type, collection);
  std::vector<ValueView> selected;
  for (const auto entry : elements | std::views::chunk(type.parameters.size())) {
    const Bytes key = get_sort_key(key_type, entry.front().bytes);
    if (key > end) {
      break;
    }
    if (key >= start) {
      selected.append_range(entry);
    }
  }
  return selected;
}

}  // namespace

bool is_collection_function(std::string_view name) {
  constexpr auto names =
      std::to_array<std::string_view>({"map_keys", "map_values", "collection_count", "collection_min",
                                       "collection_max", "collection_sum", "collection_avg"});
  return std::ranges::contains(names, name);
}

Function instantiate_collection_function(std::string_view name, const DataType& parameter) {
  if (name.starts_with("map_")) {
    return make_map_projection(name, parameter);
  }
  if (!parameter.is_collection()) {
    throw_invalid("{}() takes a collection, but its argument has type {}", name, parameter);
  }
  if (name == "collection_count") {
    return {{parameter}, {TypeKind::int32}, [](const Arguments& arguments) {
              return Bytes(arguments[0].substr(0, 4));
            }};
  }
  return make_collection_aggregate(name, parameter);
}

Function make_constructor(const DataType& type) {
  const auto construct = [type](const Arguments& arguments) -> FunctionResult {
    for (const auto [index, element] : std::views::enumerate(arguments.values)) {
      const bool is_map_key = type.kind == TypeKind::map && index % 2 == 0;
      if (element.is_unset() && type.is_collection() && !is_map_key) {
        return element;  // The whole collection is unset.
      }
      const bool is_missing = type.kind == TypeKind::vector ? element.bytes.empty() : element.is_null();
      if (element.is_unset() || (is_missing && !type.has_fields())) {
        throw_invalid("Invalid {} element in a value of type {}",
                      element.is_unset() ? "unset" : "null or empty", type);
      }
    }
    return normalize_value(type, join_elements(type, arguments.values), OmittedFields::keep_omitted);
  };
  return {{}, type, construct, NullPolicy::accepts_unset};
}

Function make_element_selection(const DataType& type) {
  check_keyed_collection(type);
  const auto select = [type](const Arguments& arguments) -> FunctionResult {
    const std::vector<ValueView> entry =
        select_entries(type, arguments[0], arguments.values[1], arguments.values[1]);
    return entry.empty() ? ValueView() : entry.back();
  };
  return {{}, type.parameters.back(), select, NullPolicy::none};
}

Function make_slice_selection(const DataType& type) {
  check_keyed_collection(type);
  const auto select = [type](const Arguments& arguments) -> FunctionResult {
    const std::vector<ValueView> entries =
        select_entries(type, arguments[0], arguments.values[1], arguments.values[2]);
    if (!arguments.values[0].is_present() || (entries.empty() && type.is_multi_cell())) {
      return {};
    }
    return join_elements(type, entries);
  };
  return {{}, type, select, NullPolicy::accepts_unset};
}

Function make_field_selection(const DataType& type, std::size_t field_index) {
  return {{}, type.parameters[field_index], [type, field_index](const Arguments& arguments) {
            return split_elements(type, arguments[0])[field_index];
          }};
}

std::size_t resolve_field_index(const DataType& type, const std::string& field_name) {
  const auto field = std::ranges::find(type.field_names, field_name);
  if (field == type.field_names.end()) {
    throw CqlException({.code = CqlErrorCode::invalid,
                        .message = fmt::format("Type {} has no field {}", type, field_name),
                        .may_be_stale_schema = type.kind == TypeKind::user_defined});
  }
  return field - type.field_names.begin();
}

}  // namespace tabletdb::cql
