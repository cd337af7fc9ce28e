#include "cql/values/number.h"

#include <utility>

#include "cql/cql_error.h"
#include "cql/values/temporal.h"
#include "cql/values/value.h"

namespace tabletdb::cql {

namespace {

void charge_arithmetic(const BigInteger& number) {
  WorkBudget::charge_number(number.backend().size() * sizeof(boost::multiprecision::limb_type));
}

BigInteger shift_left(const BigInteger& number, std::int64_t digit_count) {
  if (number == 0 || digit_count == 0) {
    return number;
  }
  if (digit_count > max_decimal_digit_count) {
    throw_invalid("The decimal operation needs {} digits, but the limit is {}", digit_count,
                  max_decimal_digit_count);
  }
  WorkBudget::charge_digits(digit_count);
  return number * pow(BigInteger(10), static_cast<unsigned>(digit_count));
}

}  // namespace

Decimal deserialize_decimal(BytesView value) {
  return {deserialize_varint(value.substr(4)), ByteReader(value).read_big_endian<std::int32_t>()};
}

Bytes serialize_decimal(const Decimal& number) {
  if (!std::in_range<std::int32_t>(number.scale)) {
    throw_invalid("The scale {} of a decimal does not fit in 32 bits", number.scale);
  }
  return serialize_integer(static_cast<std::int32_t>(number.scale)) + serialize_varint(number.unscaled);
}

std::optional<Decimal> parse_decimal(std::string_view text) {
  const bool is_negative = text.starts_with('-');
  text.remove_prefix(is_negative ? 1 : 0);
  const std::size_t exponent_index = text.find_first_of("eE");
  std::string digits(text.substr(0, exponent_index));
  std::int64_t scale = 0;
  if (const std::size_t point_index = digits.find('.'); point_index != std::string::npos) {
    digits.erase(point_index, 1);
    scale = static_cast<std::int64_t>(digits.size() - point_index);
  }
  if (exponent_index != std::string_view::npos) {
    text.remove_prefix(exponent_index + 1);
    const auto exponent = parse_number<std::int32_t>(text.substr(text.starts_with('+') ? 1 : 0));
    if (!exponent || !std::in_range<std::int32_t>(scale - *exponent)) {
      return std::nullopt;
    }
    scale -= *exponent;
  }
  if (digits.empty() || std::ssize(digits) > max_decimal_digit_count ||
      digits.find_first_not_of("0123456789") != std::string::npos) {
    return std::nullopt;
  }
  digits.erase(0, std::min(digits.find_first_not_of('0'), digits.size() - 1));  // A leading zero means octal.
  const BigInteger magnitude(digits);
  return Decimal{is_negative ? -magnitude : magnitude, scale};
}

std::string format_digits(const BigInteger& number) {
  charge_arithmetic(number);
  return number.str();
}

std::int64_t count_digits(const BigInteger& number) { return std::ssize(format_digits(abs(number))); }

Decimal add_decimals(const Decimal& left, const Decimal& right) {
  const std::int64_t scale = std::max(left.scale, right.scale);
  return {shift_left(left.unscaled, scale - left.scale) + shift_left(right.unscaled, scale - right.scale),
          scale};
}

Decimal divide_decimals(const Decimal& left, const Decimal& right, std::int64_t scale, Rounding rounding) {
  const std::int64_t shift = scale - left.scale + right.scale;
  const BigInteger divisor = shift_left(right.unscaled, std::max<std::int64_t>(-shift, 0));
  charge_arithmetic(left.unscaled);
  BigInteger quotient;
  BigInteger remainder;
  divide_qr(shift_left(left.unscaled, std::max<std::int64_t>(shift, 0)), divisor, quotient, remainder);
  const int half_order = (2 * abs(remainder)).compare(abs(divisor));
  const bool rounds_half = rounding == Rounding::half_up || quotient % 2 != 0;
  if (rounding != Rounding::toward_zero && (half_order > 0 || (half_order == 0 && rounds_half))) {
    quotient += left.unscaled.sign() * right.unscaled.sign();
  }
  return {std::move(quotient), scale};
}

Decimal rescale_decimal(const Decimal& number, std::int64_t scale, Rounding rounding) {
  return divide_decimals(number, {1}, scale, rounding);
}

Decimal strip_trailing_zeros(const Decimal& number, std::int64_t min_scale) {
  if (number.unscaled == 0) {
    return {0, std::max<std::int64_t>(min_scale, 0)};
  }
  const std::string digits = format_digits(number.unscaled);
  const auto zero_count = static_cast<std::int64_t>(digits.size() - 1 - digits.find_last_not_of('0'));
  return rescale_decimal(number, std::max(number.scale - zero_count, min_scale), Rounding::toward_zero);
}

}  // namespace tabletdb::cql
