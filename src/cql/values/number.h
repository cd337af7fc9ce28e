// Decimal numbers, with the rules of Java's BigDecimal for the scale of a result. Pure functions, which
// throw CqlException rather than compute a number of more than max_decimal_digit_count digits.
#pragma once

#include <optional>

#include "model/big_integer.h"

namespace tabletdb::cql {

inline constexpr std::int64_t max_decimal_digit_count = 20'000;

// unscaled * 10^-scale
struct Decimal {
  BigInteger unscaled;
  std::int64_t scale = 0;
};

enum class Rounding : std::uint8_t { toward_zero, half_up, half_even };

// REQUIRES: `value` is not empty and passed validate_value().
[[nodiscard]] Decimal deserialize_decimal(BytesView value);
// Throws if the scale does not fit in 32 bits.
[[nodiscard]] Bytes serialize_decimal(const Decimal& number);
// From "[-]digits[.digits][e[+-]digits]". Returns nothing for other text, or if the scale is out of range.
[[nodiscard]] std::optional<Decimal> parse_decimal(std::string_view text);

[[nodiscard]] std::string format_digits(const BigInteger& number);
[[nodiscard]] std::int64_t count_digits(const BigInteger& number);
[[nodiscard]] Decimal add_decimals(const Decimal& left, const Decimal& right);
// REQUIRES: `right` is not zero.
[[nodiscard]] Decimal divide_decimals(const Decimal& left, const Decimal& right, std::int64_t scale,
                                      Rounding rounding = Rounding::half_even);
[[nodiscard]] Decimal rescale_decimal(const Decimal& number, std::int64_t scale, Rounding rounding);
// Lowers the scale as far as the value allows, but not below `min_scale`.
[[nodiscard]] Decimal strip_trailing_zeros(const Decimal& number, std::int64_t min_scale);

}  // namespace tabletdb::cql
