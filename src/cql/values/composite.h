// The elements of collections, tuples, vectors and user-defined types. Pure functions.
// REQUIRES: each value passed validate_value().
#pragma once

#include "cql/values/value.h"

namespace tabletdb::cql {

// The type of the element at `index` of split_elements().
[[nodiscard]] inline const DataType& get_element_type(const DataType& type, std::size_t index) {
  return type.parameters[index % type.parameters.size()];
}

// The elements of a map alternate between key and value. A tuple or user-defined type gives one element for
// each field of `type`, with nulls for those that `value` lacks. The result points into `value`.
[[nodiscard]] std::vector<ValueView> split_elements(const DataType& type, BytesView value);
// The inverse of split_elements(). Keeps the order of the elements.
[[nodiscard]] Bytes join_elements(const DataType& type, std::span<const ValueView> elements);

enum class OmittedFields : std::uint8_t { append_nulls, keep_omitted };

// Sorts set elements and map keys at every depth, and removes their duplicates; the last value of a map key
// remains. Other values are unchanged. Throws CqlException if omitted fields make the result too large.
// A partition key needs `append_nulls`, because the stored tokens are hashes of that form.
[[nodiscard]] Bytes normalize_value(const DataType& type, BytesView value,
                                    OmittedFields omitted_fields = OmittedFields::append_nulls);
// False if normalize_value() changes no value of `type`.
[[nodiscard]] bool needs_normalization(const DataType& type);

}  // namespace tabletdb::cql
