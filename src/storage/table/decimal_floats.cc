#include "storage/table/decimal_floats.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>

namespace tabletdb::storage {
namespace {

constexpr std::array<double, max_decimal_exponent + 1> powers_of_ten = {
    1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16, 1e17, 1e18};
constexpr std::uint32_t sample_count = 16;
constexpr std::uint32_t max_mismatch_count = 4;

template <typename Float, typename Bits>
struct FloatFormat {
  // Longer digits would match almost any pattern, and save nothing.
  static constexpr double max_digits = std::uint64_t{1} << (std::numeric_limits<Float>::digits * 7 / 8);

  static std::optional<std::int64_t> compute_digits(std::uint64_t pattern, double scale) {
    const double scaled = std::bit_cast<Float>(static_cast<Bits>(pattern)) * scale;
    if (std::abs(scaled) < max_digits) {
      return static_cast<std::int64_t>(scaled + std::copysign(0.5, scaled));
    }
    return std::nullopt;
  }

  static std::uint64_t compute_pattern(std::int64_t digits, double scale) {
    return static_cast<std::uint64_t>(
        std::bit_cast<Bits>(static_cast<Float>(static_cast<double>(digits) / scale)));
  }

  // The least exponent at which the pattern is a decimal, within the last bit of the mantissa.
  static std::optional<std::size_t> find_exponent(std::uint64_t pattern) {
    for (std::size_t exponent = 0; exponent <= max_decimal_exponent; ++exponent) {
      const std::optional<std::int64_t> digits = compute_digits(pattern, powers_of_ten[exponent]);
      if (!digits) {
        break;
      }
      if (pattern == 0 ||
          (*digits != 0 && pattern - compute_pattern(*digits, powers_of_ten[exponent]) + 1 <= 2)) {
        return exponent;
      }
    }
    return std::nullopt;
  }

  static std::optional<DecimalColumn> split(const IntegerColumn& patterns) {
    DecimalColumn column;
    std::uint32_t mismatch_count = 0;
    bool has_nonzero_match = false;
    for (std::uint32_t number = 0; number < sample_count; ++number) {
      const std::uint64_t pattern = patterns[get_sample_index(number, patterns.size())];
      if (const std::optional<std::size_t> exponent = find_exponent(pattern)) {
        column.exponent = std::max(column.exponent, *exponent);
        has_nonzero_match = has_nonzero_match || pattern != 0;
      } else if (++mismatch_count > max_mismatch_count) {
        return std::nullopt;
      }
    }
    if (!has_nonzero_match) {
      return std::nullopt;
    }
    const double scale = powers_of_ten[column.exponent];
    column.digits.resize(patterns.size());
    column.corrections.resize(patterns.size());
    std::int64_t digits = 0;
    for (std::size_t index = 0; index < patterns.size(); ++index) {
      digits = compute_digits(patterns[index], scale).value_or(digits);
      column.digits[index] = digits;
      column.corrections[index] = patterns[index] - compute_pattern(digits, scale);
    }
    return column;
  }

  static IntegerColumn join(DecimalColumn column) {
    const double scale = powers_of_ten[column.exponent];
    for (std::size_t index = 0; index < column.digits.size(); ++index) {
      column.corrections[index] += compute_pattern(static_cast<std::int64_t>(column.digits[index]), scale);
    }
    return std::move(column.corrections);
  }
};

using Binary32 = FloatFormat<float, std::int32_t>;
using Binary64 = FloatFormat<double, std::int64_t>;

}  // namespace

std::optional<DecimalColumn> split_decimals(const IntegerColumn& patterns, std::size_t value_size) {
  if (patterns.empty() || (value_size != sizeof(float) && value_size != sizeof(double))) {
    return std::nullopt;
  }
  return value_size == sizeof(float) ? Binary32::split(patterns) : Binary64::split(patterns);
}

IntegerColumn join_decimals(DecimalColumn column, std::size_t value_size) {
  return value_size == sizeof(float) ? Binary32::join(std::move(column)) : Binary64::join(std::move(column));
}

}  // namespace tabletdb::storage
