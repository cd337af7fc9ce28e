#include "cql/functions/decimal_math.h"

#include <algorithm>

#include <boost/multiprecision/cpp_dec_float.hpp>

#include "cql/cql_error.h"

namespace tabletdb::cql {

namespace {

constexpr std::int64_t min_precision = 32;
constexpr std::int64_t max_precision = 10'000;
constexpr std::int64_t max_quotient_scale = 1000;
constexpr std::int64_t max_transcendental_precision = 100;
constexpr std::int64_t max_exp_argument = 40'000;

// The extra digits absorb the cancellation in the logarithm of a number near 1.
using BigFloat = boost::multiprecision::number<
    boost::multiprecision::cpp_dec_float<(2 * max_transcendental_precision) + 20, std::int64_t>,
    boost::multiprecision::et_off>;

Decimal limit_precision(const Decimal& number, std::int64_t precision, Rounding rounding) {
  const std::int64_t excess = count_digits(number.unscaled) - precision;
  return excess > 0 ? rescale_decimal(number, number.scale - excess, rounding) : number;
}

Decimal multiply_decimals(const Decimal& left, const Decimal& right) {
  return {left.unscaled * right.unscaled, left.scale + right.scale};
}

Decimal subtract_decimals(const Decimal& left, const Decimal& right) {
  return add_decimals(left, {-right.unscaled, right.scale});
}

Decimal compute_quotient(const Decimal& left, const Decimal& right) {
  const std::int64_t magnitude =
      (count_digits(left.unscaled) - left.scale) - (count_digits(right.unscaled) - right.scale);
  const std::int64_t scale = std::max({min_precision - magnitude, left.scale, right.scale, min_precision});
  return strip_trailing_zeros(
      divide_decimals(left, right, std::min(scale, max_quotient_scale), Rounding::half_up),
      std::numeric_limits<std::int32_t>::min());
}

Decimal compute_remainder(const Decimal& left, const Decimal& right) {
  const Decimal quotient = divide_decimals(left, right, 0, Rounding::toward_zero);
  if (quotient.unscaled == 0) {
    return left;
  }
  return subtract_decimals(
      left, multiply_decimals(strip_trailing_zeros(quotient, left.scale - right.scale), right));
}

}  // namespace

Decimal apply_decimal_operator(char symbol, const Decimal& left, const Decimal& right) {
  switch (symbol) {
    case '+':
      return limit_precision(add_decimals(left, right), max_precision, Rounding::half_up);
    case '-':
      return limit_precision(subtract_decimals(left, right), max_precision, Rounding::half_up);
    case '*':
      return limit_precision(multiply_decimals(left, right), max_precision, Rounding::half_up);
    case '/':
      return compute_quotient(left, right);
    default:
      return compute_remainder(left, right);
  }
}

Decimal apply_transcendental(Transcendental operation, const Decimal& number) {
  const std::int64_t precision = std::max(min_precision, count_digits(number.unscaled));
  if (precision > max_transcendental_precision || std::abs(number.scale) > max_decimal_digit_count) {
    throw_invalid(
        "The argument of exp(), log() or log10() has {} digits and scale {}, but the limits are {} and {}",
        precision, number.scale, max_transcendental_precision, max_decimal_digit_count);
  }
  WorkBudget::charge_digits(max_precision);  // A step on that many digits takes about as long.
  const BigFloat argument(fmt::format("{}e{}", number.unscaled.str(), -number.scale));
  BigFloat result;
  if (operation == Transcendental::exp) {
    if (abs(argument) > max_exp_argument) {
      throw_invalid("The argument of exp() must be between -{0} and {0}", max_exp_argument);
    }
    result = exp(argument);
  } else if (number.unscaled <= 0) {
    throw_invalid("The argument of log() and log10() must be positive");
  } else {
    result = operation == Transcendental::log ? log(argument) : log(argument) / log(BigFloat(10));
  }
  const Decimal rounded =
      parse_decimal(result.str(precision - 1, std::ios_base::scientific)).value_or(Decimal{});
  const Decimal stripped = strip_trailing_zeros(rounded, 0);
  return stripped.scale == 0 && rounded.scale >= 0 ? stripped : rounded;
}

}  // namespace tabletdb::cql
