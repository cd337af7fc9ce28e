// Floating-point numbers that were short decimals, such as 52.520008, have noisy bits but small integer
// digits. These functions split each bit pattern into those digits and a correction, which is 0 for an exact
// decimal and restores any other pattern (NaN, -0.0, an integer) bit for bit. Pure functions.
#pragma once

#include <optional>

#include "storage/table/integer_column.h"

namespace tabletdb::storage {

inline constexpr std::size_t max_decimal_exponent = 18;

// A bit pattern is that of digits / 10^exponent, plus the correction.
struct DecimalColumn {
  std::size_t exponent = 0;
  IntegerColumn digits;
  IntegerColumn corrections;
};

// `patterns` are sign-extended values of `value_size` bytes. Returns nothing unless that is 4 or 8 and a
// sample of them are mostly short decimals.
[[nodiscard]] std::optional<DecimalColumn> split_decimals(const IntegerColumn& patterns,
                                                          std::size_t value_size);
// REQUIRES: exponent <= max_decimal_exponent; as many corrections as digits.
[[nodiscard]] IntegerColumn join_decimals(DecimalColumn column, std::size_t value_size);

}  // namespace tabletdb::storage
