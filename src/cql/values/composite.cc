#include "cql/values/composite.h"

#include <algorithm>

#include "cql/cql_error.h"
#include "cql/limits.h"

namespace tabletdb::cql {

namespace {

std::vector<ValueView> sort_entries(const DataType& type, std::span<const ValueView> elements) {
  const std::size_t arity = type.parameters.size();
  std::map<Bytes, std::span<const ValueView>> entries;
  for (std::size_t index = 0; index < elements.size(); index += arity) {
    entries[get_sort_key(type.parameters.front(), elements[index].bytes)] = elements.subspan(index, arity);
  }
  std::vector<ValueView> sorted;
  for (const auto& [key, entry] : entries) {
    sorted.append_range(entry);
  }
  return sorted;
}

std::vector<ValueView> split_stated_elements(const DataType& type, BytesView value) {
  ByteReader reader(value);
  std::vector<ValueView> elements;
  if (type.is_collection()) {
    elements.reserve(reader.read_big_endian<std::uint32_t>() * type.parameters.size());
  }
  while (!reader.get_remaining().empty()) {
    if (type.kind == TypeKind::vector) {
      elements.emplace_back(reader.read_raw(get_fixed_size(type.parameters.front().kind)));
    } else if (const auto size = reader.read_big_endian<std::int32_t>(); size >= 0) {
      elements.emplace_back(reader.read_raw(size));
    } else {
      elements.emplace_back();
    }
  }
  return elements;
}

}  // namespace

std::vector<ValueView> split_elements(const DataType& type, BytesView value) {
  std::vector<ValueView> elements = split_stated_elements(type, value);
  if (type.has_fields()) {
    elements.resize(type.parameters.size());
  }
  return elements;
}

Bytes join_elements(const DataType& type, std::span<const ValueView> elements) {
  Bytes value;
  ByteWriter writer(value);
  if (type.is_collection()) {
    writer.write_big_endian(static_cast<std::int32_t>(elements.size() / type.parameters.size()));
  }
  for (const ValueView& element : elements) {
    if (type.kind == TypeKind::vector) {
      writer.write_raw(element.bytes);
    } else {
      write_value(writer, element);
    }
  }
  return value;
}

Bytes normalize_value(const DataType& type, BytesView value, OmittedFields omitted_fields) {
  if (value.empty() || !needs_normalization(type)) {
    return Bytes(value);
  }
  std::vector<ValueView> elements = omitted_fields == OmittedFields::keep_omitted
                                        ? split_stated_elements(type, value)
                                        : split_elements(type, value);
  std::vector<Bytes> buffers;
  buffers.reserve(std::ranges::any_of(type.parameters, needs_normalization) ? elements.size() : 0);
  std::size_t total_bytes = 0;
  for (std::size_t index = 0; index < elements.size(); ++index) {
    const DataType& element_type = get_element_type(type, index);
    if (elements[index].is_present() && needs_normalization(element_type)) {
      elements[index].bytes =
          buffers.emplace_back(normalize_value(element_type, elements[index].bytes, omitted_fields));
      total_bytes += buffers.back().size();
    }
    if (total_bytes > max_expanded_request_bytes) {
      throw_invalid("With its omitted fields, a value of type {} exceeds the limit of {} bytes", type,
                    max_expanded_request_bytes);
    }
  }
  const bool is_sorted_type = type.kind == TypeKind::set || type.kind == TypeKind::map;
  return join_elements(type, is_sorted_type ? sort_entries(type, elements) : elements);
}

bool needs_normalization(const DataType& type) {
  return type.kind == TypeKind::set || type.kind == TypeKind::map ||
         std::ranges::any_of(type.parameters, needs_normalization);
}

}  // namespace tabletdb::cql
