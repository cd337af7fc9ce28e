#include "model/data_type.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include <fmt/ranges.h>

#include "model/identifier.h"

namespace tabletdb {
namespace {

std::string_view get_kind_name(TypeKind kind) {
  switch (kind) {
      // clang-format off
    case TypeKind::ascii: return "ascii";
    case TypeKind::bigint: return "bigint";
    case TypeKind::blob: return "blob";
    case TypeKind::boolean: return "boolean";
    case TypeKind::counter: return "counter";
    case TypeKind::decimal: return "decimal";
    case TypeKind::float64: return "double";
    case TypeKind::float32: return "float";
    case TypeKind::int32: return "int";
    case TypeKind::timestamp: return "timestamp";
    case TypeKind::uuid: return "uuid";
    case TypeKind::text: return "text";
    case TypeKind::varint: return "varint";
    case TypeKind::timeuuid: return "timeuuid";
    case TypeKind::inet: return "inet";
    case TypeKind::date: return "date";
    case TypeKind::time: return "time";
    case TypeKind::smallint: return "smallint";
    case TypeKind::tinyint: return "tinyint";
    case TypeKind::duration: return "duration";
    case TypeKind::list: return "list";
    case TypeKind::map: return "map";
    case TypeKind::set: return "set";
    case TypeKind::tuple: return "tuple";
    case TypeKind::vector: return "vector";
    case TypeKind::user_defined: break;
      // clang-format on
  }
  return "unknown";
}

bool allows_empty_value(const DataType& type) {
  const TypeKind kind = type.kind;
  return !type.is_collection() && kind != TypeKind::vector && kind != TypeKind::tinyint &&
         kind != TypeKind::smallint && kind != TypeKind::date && kind != TypeKind::time &&
         kind != TypeKind::duration;
}

// The errors of the following functions hold only the cause; validate_value adds the type.

Result<> check_ascii(BytesView value) {
  const auto* invalid = std::ranges::find_if(value, [](char byte) { return (byte & 0x80) != 0; });
  if (invalid != value.end()) {
    return make_error(ErrorCode::invalid_argument, "the byte at offset {} is not ASCII",
                      invalid - value.begin());
  }
  return {};
}

// Returns the size of the multi-byte sequence that starts `text`, or 0 if it is not well-formed.
std::size_t measure_utf8_sequence(BytesView text) {
  constexpr std::array<std::uint32_t, 5> min_code_point = {0, 0, 0x80, 0x800, 0x10000};
  const auto lead = static_cast<std::uint8_t>(text[0]);
  const auto size = static_cast<std::size_t>(std::countl_one(lead));
  if (size < 2 || size > 4 || size > text.size()) {
    return 0;
  }
  std::uint32_t code_point = lead & (0x7FU >> size);
  for (const char byte : text.substr(1, size - 1)) {
    if ((byte & 0xC0) != 0x80) {
      return 0;
    }
    code_point = (code_point << 6) | (byte & 0x3F);
  }
  const bool is_surrogate = code_point >= 0xD800 && code_point <= 0xDFFF;
  return code_point < min_code_point[size] || code_point > 0x10FFFF || is_surrogate ? 0 : size;
}

Result<> check_utf8(BytesView value) {
  for (std::size_t offset = 0; offset < value.size();) {
    const std::size_t size = (value[offset] & 0x80) == 0 ? 1 : measure_utf8_sequence(value.substr(offset));
    if (size == 0) {
      return make_error(ErrorCode::invalid_argument, "malformed UTF-8 at offset {}", offset);
    }
    offset += size;
  }
  return {};
}

Result<> check_duration(BytesView value) {
  ByteReader reader(value);
  const std::int64_t months = read_protocol_vint(reader);
  const std::int64_t days = read_protocol_vint(reader);
  const std::int64_t nanoseconds = read_protocol_vint(reader);
  if (reader.has_failed() || !reader.get_remaining().empty()) {
    return make_error(ErrorCode::invalid_argument, "{} bytes are not three variable-length integers",
                      value.size());
  }
  if (!std::in_range<std::int32_t>(months) || !std::in_range<std::int32_t>(days)) {
    return make_error(ErrorCode::invalid_argument, "months ({}) and days ({}) must fit in 32 bits", months,
                      days);
  }
  if (std::min({months, days, nanoseconds}) < 0 && std::max({months, days, nanoseconds}) > 0) {
    return make_error(ErrorCode::invalid_argument,
                      "months ({}), days ({}) and nanoseconds ({}) differ in sign", months, days,
                      nanoseconds);
  }
  return {};
}

Result<> check_element(ByteReader& reader, const DataType& type, std::size_t index, bool is_nullable) {
  const auto size = reader.read_big_endian<std::int32_t>();
  const BytesView element = reader.read_raw(std::max(size, 0));
  if (reader.has_failed()) {
    return make_error(ErrorCode::invalid_argument, "element {} is truncated", index);
  }
  if (size < 0) {
    return is_nullable ? Result<>() : make_error(ErrorCode::invalid_argument, "element {} is null", index);
  }
  if (const Result<> result = validate_value(type, element); !result) {
    return make_error(ErrorCode::invalid_argument, "element {}: {}", index, result.error());
  }
  return {};
}

Result<> check_fully_read(const ByteReader& reader) {
  if (!reader.get_remaining().empty()) {
    return make_error(ErrorCode::invalid_argument, "{} bytes follow the last element",
                      reader.get_remaining().size());
  }
  return {};
}

Result<> check_collection(const DataType& type, BytesView value) {
  ByteReader reader(value);
  const auto count = reader.read_big_endian<std::int32_t>();
  if (reader.has_failed() || count < 0 || std::cmp_greater(count, value.size())) {
    return make_error(ErrorCode::invalid_argument, "{} bytes do not start with a valid element count",
                      value.size());
  }
  if (count > max_collection_element_count) {
    return make_error(ErrorCode::invalid_argument, "{} elements exceed the limit of {}", count,
                      max_collection_element_count);
  }
  for (std::int32_t index = 0; index < count; ++index) {
    for (const DataType& parameter : type.parameters) {
      RETURN_IF_ERROR(check_element(reader, parameter, index, false));
    }
  }
  return check_fully_read(reader);
}

Result<> check_fields(const DataType& type, BytesView value) {
  ByteReader reader(value);
  for (std::size_t index = 0; index < type.parameters.size() && !reader.get_remaining().empty(); ++index) {
    RETURN_IF_ERROR(check_element(reader, type.parameters[index], index, true));
  }
  return check_fully_read(reader);
}

Result<> check_size(bool is_valid, std::string_view expected, BytesView value) {
  if (!is_valid) {
    return make_error(ErrorCode::invalid_argument, "expected {} bytes, got {}", expected, value.size());
  }
  return {};
}

Result<> check_vector(const DataType& type, BytesView value) {
  const std::size_t element_size = get_fixed_size(type.parameters.front().kind);
  const std::size_t size = element_size * type.dimension;
  RETURN_IF_ERROR(check_size(value.size() == size, std::to_string(size), value));
  for (std::size_t offset = 0; offset < size; offset += element_size) {
    RETURN_IF_ERROR(validate_value(type.parameters.front(), value.substr(offset, element_size)));
  }
  return {};
}

Result<> check_value(const DataType& type, BytesView value) {
  if (value.empty() && allows_empty_value(type)) {
    return {};
  }
  if (const std::size_t size = get_fixed_size(type.kind); size != 0 && size != value.size()) {
    return check_size(false, std::to_string(size), value);
  }
  switch (type.kind) {
    case TypeKind::ascii:
      return check_ascii(value);
    case TypeKind::text:
      return check_utf8(value);
    case TypeKind::decimal:
      RETURN_IF_ERROR(check_size(value.size() >= 5, "at least 5", value));
      [[fallthrough]];
    case TypeKind::varint:
      return value.size() <= max_big_number_bytes
                 ? Result<>()
                 : check_size(false, fmt::format("at most {}", max_big_number_bytes), value);
    case TypeKind::inet:
      return check_size(value.size() == 4 || value.size() == 16, "4 or 16", value);
    case TypeKind::timeuuid:
      if (const int version = static_cast<std::uint8_t>(value[6]) >> 4; version != 1) {
        return make_error(ErrorCode::invalid_argument, "expected UUID version 1, got {}", version);
      }
      return {};
    case TypeKind::duration:
      return check_duration(value);
    case TypeKind::list:
    case TypeKind::map:
    case TypeKind::set:
      return check_collection(type, value);
    case TypeKind::tuple:
    case TypeKind::user_defined:
      return check_fields(type, value);
    case TypeKind::vector:
      return check_vector(type, value);
    default:
      return {};
  }
}

}  // namespace

bool DataType::is_multi_cell() const {
  return !is_frozen && (is_collection() || kind == TypeKind::user_defined);
}

std::string format_as(const DataType& type) {
  std::string text;
  if (type.kind == TypeKind::user_defined) {
    text = quote_type_name(type.name);
  } else if (type.kind == TypeKind::vector) {
    return fmt::format("vector<{}, {}>", type.parameters.front(), type.dimension);
  } else if (type.parameters.empty()) {
    return std::string(get_kind_name(type.kind));
  } else {
    text = fmt::format("{}<{}>", get_kind_name(type.kind), fmt::join(type.parameters, ", "));
  }
  return type.is_multi_cell() ? text : "frozen<" + text + ">";
}

std::optional<TypeKind> find_scalar_type(std::string_view name) {
  for (const TypeKind kind : scalar_kinds) {
    if (get_kind_name(kind) == name) {
      return kind;
    }
  }
  return name == "varchar" ? std::optional(TypeKind::text) : std::nullopt;
}

std::string get_vector_class_name(const DataType& type) {
  using enum TypeKind;
  constexpr auto names = std::to_array<std::pair<TypeKind, std::string_view>>({{boolean, "Boolean"},
                                                                               {int32, "Int32"},
                                                                               {bigint, "Long"},
                                                                               {float32, "Float"},
                                                                               {float64, "Double"},
                                                                               {timestamp, "Timestamp"},
                                                                               {uuid, "UUID"},
                                                                               {timeuuid, "TimeUUID"}});
  const auto* entry =
      std::ranges::find(names, type.parameters.front().kind, [](const auto& pair) { return pair.first; });
  return fmt::format("{0}VectorType({0}{1}Type, {2})", "org.apache.cassandra.db.marshal.",
                     entry != names.end() ? entry->second : "Bytes", type.dimension);
}

DataType freeze_type(DataType type) {
  type.is_frozen = !type.parameters.empty();
  for (DataType& parameter : type.parameters) {
    parameter = freeze_type(std::move(parameter));
  }
  return type;
}

bool contains_duration(const DataType& type) {
  return type.kind == TypeKind::duration || std::ranges::any_of(type.parameters, contains_duration);
}

// The leading one bits of the first byte count the bytes that follow.
std::int64_t read_protocol_vint(ByteReader& reader) {
  const auto first = reader.read_little_endian<std::uint8_t>();
  const int extra_count = std::countl_one(first);
  std::uint64_t zigzag = first & (0xFFU >> extra_count);
  for (const char byte : reader.read_raw(extra_count)) {
    zigzag = (zigzag << 8) | static_cast<std::uint8_t>(byte);
  }
  return static_cast<std::int64_t>((zigzag >> 1) ^ (0 - (zigzag & 1)));
}

std::size_t get_fixed_size(TypeKind kind) {
  switch (kind) {
    case TypeKind::boolean:
    case TypeKind::tinyint:
      return 1;
    case TypeKind::smallint:
      return 2;
    case TypeKind::int32:
    case TypeKind::float32:
    case TypeKind::date:
      return 4;
    case TypeKind::bigint:
    case TypeKind::counter:
    case TypeKind::float64:
    case TypeKind::timestamp:
    case TypeKind::time:
      return 8;
    case TypeKind::uuid:
    case TypeKind::timeuuid:
      return 16;
    default:
      return 0;
  }
}

Result<> validate_value(const DataType& type, BytesView value) {
  if (const Result<> result = check_value(type, value); !result) {
    return make_error(ErrorCode::invalid_argument, "invalid {} value: {}", type, result.error());
  }
  return {};
}

}  // namespace tabletdb
