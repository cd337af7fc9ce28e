// The order of get_sort_key() for numbers of a fixed size, as that of unsigned integers, so that a loop over
// concatenated values needs no allocation. Pure functions.
#pragma once

#include <limits>

#include "model/data_type.h"

namespace tabletdb::cql {

// REQUIRES: `values` has more than `index` big-endian integers.
template <std::integral Integer>
[[nodiscard]] Integer read_number(BytesView values, std::size_t index) {
  Integer number{};
  std::memcpy(&number, values.data() + (index * sizeof number), sizeof number);
  return std::byteswap(number);
}

template <std::unsigned_integral Key, typename Number>
struct NumberOrder {
  static constexpr Key sign_bit = Key{1} << (std::numeric_limits<Key>::digits - 1);

  [[nodiscard]] static Key read_key(BytesView values, std::size_t index) {
    Key bits = read_number<Key>(values, index);
    if constexpr (std::floating_point<Number>) {
      constexpr auto infinity = std::bit_cast<Key>(std::numeric_limits<Number>::infinity());
      bits =
          (bits & ~sign_bit) > infinity ? std::bit_cast<Key>(std::numeric_limits<Number>::quiet_NaN()) : bits;
      return (bits & sign_bit) != 0 ? ~bits : bits ^ sign_bit;
    } else {
      return std::signed_integral<Number> ? bits ^ sign_bit : bits;
    }
  }
  // Returns 0 unless `sort_key` is that of a non-empty value.
  [[nodiscard]] static Key read_sort_key(BytesView sort_key) {
    return sort_key.size() > sizeof(Key) ? read_number<Key>(sort_key.substr(1), 0) : 0;
  }
};

// Calls visit(NumberOrder) and returns true if `kind` has one.
template <typename Visitor>
bool visit_number_order(TypeKind kind, Visitor visit) {
  switch (kind) {
    case TypeKind::tinyint:
      return visit(NumberOrder<std::uint8_t, std::int8_t>()), true;
    case TypeKind::smallint:
      return visit(NumberOrder<std::uint16_t, std::int16_t>()), true;
    case TypeKind::int32:
      return visit(NumberOrder<std::uint32_t, std::int32_t>()), true;
    case TypeKind::bigint:
    case TypeKind::timestamp:
      return visit(NumberOrder<std::uint64_t, std::int64_t>()), true;
    case TypeKind::date:
      return visit(NumberOrder<std::uint32_t, std::uint32_t>()), true;
    case TypeKind::time:
      return visit(NumberOrder<std::uint64_t, std::uint64_t>()), true;
    case TypeKind::float32:
      return visit(NumberOrder<std::uint32_t, float>()), true;
    case TypeKind::float64:
      return visit(NumberOrder<std::uint64_t, double>()), true;
    default:
      return false;
  }
}

}  // namespace tabletdb::cql
