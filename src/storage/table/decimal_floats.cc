#include "storage/table/decimal_floats.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>

#include "storage/table/vector_clones.h"

namespace tabletdb::storage {
namespace {

constexpr std::array<double, max_decimal_exponent + 1> powers_of_ten = {
    1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16, 1e17, 1e18};
constexpr std::uint32_t sample_count = 16;
constexpr std::uint32_t max_mismatch_count = 4;

// Adding this to a double below 2^51 rounds it, and leaves the integer in the low bits. Unlike a conversion,
// that has a vector instruction before AVX-512.
constexpr double rounding_bias = 0x1.8p52;

template <typename Float, typename Bits>
struct FloatFormat {
  // Longer digits would match almost any pattern, and save nothing.
  static constexpr double max_digits = std::uint64_t{1} << (std::numeric_limits<Float>::digits * 7 / 8);
  static constexpr std::uint64_t no_digits = std::uint64_t{1} << 63;

  static Float to_float(std::uint64_t pattern) { return std::bit_cast<Float>(static_cast<Bits>(pattern)); }

  static std::uint64_t compute_digits(std::uint64_t pattern, double scale) {
    const double scaled = to_float(pattern) * scale;
    const std::uint64_t digits =
        std::bit_cast<std::uint64_t>(scaled + rounding_bias) - std::bit_cast<std::uint64_t>(rounding_bias);
    return std::abs(scaled) < max_digits ? digits : no_digits;
  }

  static std::uint64_t compute_pattern(std::uint64_t digits, double scale) {
    const double number =
        std::bit_cast<double>(digits + std::bit_cast<std::uint64_t>(rounding_bias)) - rounding_bias;
    return static_cast<std::uint64_t>(std::bit_cast<Bits>(static_cast<Float>(number / scale)));
  }

  // True if the pattern is a decimal within the last bit of the mantissa.
  static bool is_decimal(std::uint64_t pattern, std::size_t exponent) {
    const std::uint64_t digits = compute_digits(pattern, powers_of_ten[exponent]);
    return digits != no_digits && digits != 0 &&
           pattern - compute_pattern(digits, powers_of_ten[exponent]) + 1 <= 2;
  }

  // Returns `likely_exponent` if the pattern is a decimal at it, and otherwise the least exponent at which it
  // is.
  static std::optional<std::size_t> find_exponent(std::uint64_t pattern, std::size_t likely_exponent) {
    // Small integers are subnormal, and a multiplication of those is very slow.
    if (!std::isnormal(to_float(pattern))) {
      return pattern == 0 ? std::optional(likely_exponent) : std::nullopt;
    }
    if (is_decimal(pattern, likely_exponent)) {
      return likely_exponent;
    }
    for (std::size_t exponent = 0; exponent <= max_decimal_exponent; ++exponent) {
      if (is_decimal(pattern, exponent)) {
        return exponent;
      }
    }
    return std::nullopt;
  }

  static std::optional<std::size_t> choose_exponent(const IntegerColumn& patterns) {
    std::size_t max_exponent = 0;
    std::uint32_t mismatch_count = 0;
    bool has_nonzero_match = false;
    for (std::uint32_t number = 0; number < sample_count; ++number) {
      const std::uint64_t pattern = patterns[get_sample_index(number, patterns.size())];
      if (const std::optional<std::size_t> exponent = find_exponent(pattern, max_exponent)) {
        max_exponent = std::max(max_exponent, *exponent);
        has_nonzero_match = has_nonzero_match || pattern != 0;
      } else if (++mismatch_count > max_mismatch_count) {
        return std::nullopt;
      }
    }
    return has_nonzero_match ? std::optional(max_exponent) : std::nullopt;
  }

  static std::optional<DecimalColumn> split(const IntegerColumn& patterns) {
    const std::optional<std::size_t> exponent = choose_exponent(patterns);
    if (!exponent) {
      return std::nullopt;
    }
    DecimalColumn column{*exponent, patterns, patterns};
    const double scale = powers_of_ten[*exponent];
    std::uint64_t missing_count = 0;
    for (std::uint64_t& digits : column.digits) {
      digits = compute_digits(digits, scale);
      missing_count += digits == no_digits ? 1 : 0;
    }
    // Repeating the previous digits costs the fewest bits.
    for (std::uint64_t previous = 0;
         std::uint64_t& digits : std::span(column.digits).first(missing_count > 0 ? patterns.size() : 0)) {
      previous = digits = digits == no_digits ? previous : digits;
    }
    std::transform(patterns.begin(), patterns.end(), column.digits.begin(), column.corrections.begin(),
                   [=](std::uint64_t pattern, std::uint64_t digits) {
                     return pattern - compute_pattern(digits, scale);
                   });
    return column;
  }

  // The loop of std::ranges::transform() has an exit for each input, which prevents vectorization.
  static void add_patterns(DecimalColumn& column) {
    const double scale = powers_of_ten[column.exponent];
    IntegerColumn& corrections = column.corrections;
    std::transform(corrections.begin(), corrections.end(), column.digits.begin(), corrections.begin(),
                   [=](std::uint64_t correction, std::uint64_t digits) {
                     return correction + compute_pattern(digits, scale);
                   });
  }
};

using Binary32 = FloatFormat<float, std::int32_t>;
using Binary64 = FloatFormat<double, std::int64_t>;

VECTOR_CLONES std::optional<DecimalColumn> split_patterns(const IntegerColumn& patterns,
                                                          std::size_t value_size) {
  return value_size == sizeof(float) ? Binary32::split(patterns) : Binary64::split(patterns);
}

VECTOR_CLONES void add_patterns(DecimalColumn& column, std::size_t value_size) {
  value_size == sizeof(float) ? Binary32::add_patterns(column) : Binary64::add_patterns(column);
}

}  // namespace

std::optional<DecimalColumn> split_decimals(const IntegerColumn& patterns, std::size_t value_size) {
  if (patterns.empty() || (value_size != sizeof(float) && value_size != sizeof(double))) {
    return std::nullopt;
  }
  return split_patterns(patterns, value_size);
}

IntegerColumn join_decimals(DecimalColumn column, std::size_t value_size) {
  add_patterns(column, value_size);
  return std::move(column.corrections);
}

}  // namespace tabletdb::storage
