// CQL types. A value is always held in its native protocol v4 serialization.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/format_version.h"
#include "base/result.h"

namespace tabletdb {

// The values are the type ids of the native protocol.
enum class TypeKind : std::uint16_t {
  vector = 0x00,  // The protocol presents it as a custom type; see get_vector_class_name().
  ascii = 0x01,
  bigint = 0x02,
  blob = 0x03,
  boolean = 0x04,
  counter = 0x05,  // Its values are those of bigint.
  decimal = 0x06,
  float64 = 0x07,
  float32 = 0x08,
  int32 = 0x09,
  timestamp = 0x0B,
  uuid = 0x0C,
  text = 0x0D,
  varint = 0x0E,
  timeuuid = 0x0F,
  inet = 0x10,
  date = 0x11,
  time = 0x12,
  smallint = 0x13,
  tinyint = 0x14,
  duration = 0x15,
  list = 0x20,
  map = 0x21,
  set = 0x22,
  user_defined = 0x30,
  tuple = 0x31,
};

constexpr FormatVersion get_first_format_version(TypeKind kind) { return kind == TypeKind::counter ? 4 : 1; }

// Without counter, which only a column can have.
inline constexpr auto scalar_kinds = [] {
  using enum TypeKind;
  return std::array{ascii, bigint, blob,     boolean, decimal, float64, float32,  int32,   timestamp, uuid,
                    text,  varint, timeuuid, inet,    date,    time,    smallint, tinyint, duration};
}();

struct DataType {
  TypeKind kind = TypeKind::blob;
  std::vector<DataType> parameters;  // Element, key and value, or field types.
  bool is_frozen = false;
  std::string keyspace;  // These three are set for a user-defined type.
  std::string name;
  std::vector<std::string> field_names;
  std::uint32_t dimension = 0;  // Of a vector, whose elements have a fixed size.

  [[nodiscard]] bool is_collection() const {
    return kind == TypeKind::list || kind == TypeKind::map || kind == TypeKind::set;
  }
  [[nodiscard]] bool has_fields() const { return kind == TypeKind::tuple || kind == TypeKind::user_defined; }
  // True if the value is stored as one cell for each element or field.
  [[nodiscard]] bool is_multi_cell() const;

  friend bool operator==(const DataType&, const DataType&) = default;
};

// CQL syntax, as in system_schema.columns: "frozen<map<text, int>>".
[[nodiscard]] std::string format_as(const DataType& type);

// The type of the built-in scalar with this name.
[[nodiscard]] std::optional<TypeKind> find_scalar_type(std::string_view name);

// The Java class that names a vector type in the native protocol.
[[nodiscard]] std::string get_vector_class_name(const DataType& type);

// Freezes `type` and all the types in it.
[[nodiscard]] DataType freeze_type(DataType type);
// Such a type has no order, and so cannot be part of a key.
[[nodiscard]] bool contains_duration(const DataType& type);

// The native protocol's signed [vint], of which a duration has three.
[[nodiscard]] std::int64_t read_protocol_vint(ByteReader& reader);

// The size of every non-empty value of this kind, or 0 if it varies.
[[nodiscard]] std::size_t get_fixed_size(TypeKind kind);

// Of a varint or decimal, whose conversion to digits takes quadratic time.
inline constexpr std::size_t max_big_number_bytes = 16 * kibibyte;
// Of one serialized collection. Bounds the memory that sorting it, or turning it into cells, takes.
inline constexpr std::int32_t max_collection_element_count = 500'000;

// Checks size, UTF-8 and element structure. The `invalid_argument` message names the type and the cause.
// As in Cassandra, an empty value is valid except for tinyint, smallint, date, time, duration and
// collections. The order of set elements and map keys is not checked.
[[nodiscard]] Result<> validate_value(const DataType& type, BytesView value);

}  // namespace tabletdb
