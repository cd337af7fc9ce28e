#include "cql/functions/numeric_functions.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "cql/cql_error.h"
#include "cql/functions/decimal_math.h"
#include "cql/values/json_scalar.h"

namespace tabletdb::cql {

namespace {

using enum TypeKind;

bool is_binary_float(TypeKind kind) { return kind == float32 || kind == float64; }
bool is_big_number(TypeKind kind) { return kind == varint || kind == decimal; }

// Keeps the low bytes.
Bytes write_integer(TypeKind kind, std::int64_t value) {
  return kind == varint ? serialize_varint(value) : serialize_integer(value).substr(8 - get_fixed_size(kind));
}

template <std::floating_point Float>
Bytes write_float(Float value) {
  using Bits = std::conditional_t<sizeof(Float) == 4, std::uint32_t, std::uint64_t>;
  return serialize_integer(
      std::bit_cast<Bits>(std::isnan(value) ? std::numeric_limits<Float>::quiet_NaN() : value));
}

double read_float(TypeKind kind, BytesView value) {
  const std::int64_t bits = deserialize_integer(value);
  return kind == float32 ? std::bit_cast<float>(static_cast<std::int32_t>(bits))
                         : std::bit_cast<double>(bits);
}

template <std::integral T>
std::int64_t saturate_to_integer(double value) {
  using Limits = std::numeric_limits<T>;
  if (std::isnan(value)) {
    return 0;
  }
  if (value >= static_cast<double>(Limits::max())) {
    return Limits::max();
  }
  return value <= static_cast<double>(Limits::min()) ? Limits::min() : static_cast<T>(value);
}

// REQUIRES: `target` is not decimal.
Bytes convert_double(double value, TypeKind target) {
  if (is_binary_float(target)) {
    return target == float32 ? write_float(static_cast<float>(value)) : write_float(value);
  }
  return write_integer(target, target == bigint || target == varint
                                   ? saturate_to_integer<std::int64_t>(value)
                                   : saturate_to_integer<std::int32_t>(value));
}

Decimal read_exact_number(TypeKind kind, BytesView value) {
  return kind == decimal ? deserialize_decimal(value) : Decimal{deserialize_varint(value)};
}

// The low 64 bits of the integer part.
std::int64_t truncate_decimal(const Decimal& number) {
  if (number.scale <= -64 || number.scale > count_digits(number.unscaled)) {
    return 0;
  }
  const Bytes integer = serialize_varint(rescale_decimal(number, 0, Rounding::toward_zero).unscaled);
  return deserialize_integer(
      BytesView(integer).substr(integer.size() - std::min<std::size_t>(integer.size(), 8)));
}

Bytes convert_exact_number(const Decimal& number, TypeKind target) {
  if (target == decimal) {
    return serialize_decimal(number);
  }
  if (!is_binary_float(target)) {
    return write_integer(target, truncate_decimal(number));
  }
  const std::string digits = fmt::format("{}e{}", format_digits(number.unscaled), -number.scale);
  return target == float32 ? write_float(std::strtof(digits.c_str(), nullptr))
                           : write_float(std::strtod(digits.c_str(), nullptr));
}

TypeKind get_result_kind(TypeKind left, TypeKind right) {
  const auto is_fractional = [](TypeKind kind) { return is_binary_float(kind) || kind == decimal; };
  const bool has_fraction = is_fractional(left) || is_fractional(right);
  if (is_big_number(left) || is_big_number(right)) {
    return has_fraction ? decimal : varint;
  }
  const TypeKind wider = get_fixed_size(left) >= get_fixed_size(right) ? left : right;
  if (!has_fraction) {
    return wider;
  }
  return get_fixed_size(wider) == 8 ? float64 : float32;
}

// REQUIRES: the operation is defined for the values, and cannot overflow T.
template <typename T>
T apply_operator(char symbol, const T& left, const T& right) {
  switch (symbol) {
    case '+':
      return left + right;
    case '-':
      return left - right;
    case '*':
      return left * right;
    case '/':
      return left / right;
    default:
      if constexpr (std::floating_point<T>) {
        return std::fmod(left, right);
      } else {
        return left % right;
      }
  }
}

struct NumericOperation {
  char symbol;
  TypeKind left_kind;
  TypeKind right_kind;
  TypeKind result_kind = get_result_kind(left_kind, right_kind);

  void check_divisor(bool is_zero) const {
    if (is_zero && (symbol == '/' || symbol == '%')) {
      throw_operation_failure(symbol, left_kind, right_kind, "division by zero");
    }
  }

  // As in Cassandra, a fixed-size operand becomes a decimal by way of a double, unless that would lose
  // digits of a bigint.
  [[nodiscard]] Decimal read_decimal_operand(TypeKind kind, BytesView value) const {
    constexpr std::int64_t max_exact_integer = std::int64_t{1} << std::numeric_limits<double>::digits;
    if (is_big_number(kind) || (kind == bigint && abs(deserialize_varint(value)) > max_exact_integer)) {
      return read_exact_number(kind, value);
    }
    const Bytes widened = convert_number(kind, float64, value);
    if (!std::isfinite(read_float(float64, widened))) {
      throw_operation_failure(symbol, left_kind, right_kind, "an operand is NaN or infinite");
    }
    return deserialize_decimal(convert_number(float64, decimal, widened));
  }

  FunctionResult operator()(const Arguments& arguments) const {
    if (is_binary_float(result_kind)) {
      // A double has enough precision for the result to round to the float that float arithmetic gives.
      const double left = read_float(result_kind, convert_number(left_kind, result_kind, arguments[0]));
      const double right = read_float(result_kind, convert_number(right_kind, result_kind, arguments[1]));
      return convert_double(apply_operator(symbol, left, right), result_kind);
    }
    if (result_kind == decimal) {
      const Decimal right = read_decimal_operand(right_kind, arguments[1]);
      check_divisor(right.unscaled == 0);
      return serialize_decimal(
          apply_decimal_operator(symbol, read_decimal_operand(left_kind, arguments[0]), right));
    }
    if (result_kind == varint) {
      WorkBudget::charge_number(std::max(arguments[0].size(), arguments[1].size()));
      const BigInteger right = deserialize_varint(arguments[1]);
      check_divisor(right == 0);
      return serialize_varint(apply_operator(symbol, deserialize_varint(arguments[0]), right));
    }
    __extension__ using Wide = __int128;
    const std::int64_t right = deserialize_integer(arguments[1]);
    check_divisor(right == 0);
    const Wide result = apply_operator<Wide>(symbol, deserialize_integer(arguments[0]), right);
    return write_integer(result_kind, static_cast<std::int64_t>(result));
  }
};

Bytes negate_number(TypeKind kind, BytesView value) {
  if (is_binary_float(kind)) {
    return convert_double(-read_float(kind, value), kind);
  }
  Decimal number = read_exact_number(kind, value);
  number.unscaled = -number.unscaled;
  return kind == varint ? serialize_varint(number.unscaled) : convert_exact_number(number, kind);
}

Bytes compute_absolute_value(TypeKind kind, BytesView value) {
  const bool is_negative = (value[kind == decimal ? 4 : 0] & 0x80) != 0;
  return is_negative ? negate_number(kind, value) : Bytes(value);
}

Bytes round_number(TypeKind kind, BytesView value) {
  if (kind == decimal) {
    return serialize_decimal(rescale_decimal(deserialize_decimal(value), 0, Rounding::half_up));
  }
  if (!is_binary_float(kind)) {
    return Bytes(value);
  }
  // A half rounds toward positive infinity, and the result passes through the integer type of the same size.
  const double number = read_float(kind, value);
  const double rounded = std::floor(number) + (number - std::floor(number) >= 0.5 ? 1 : 0);
  const TypeKind integer_kind = kind == float32 ? int32 : bigint;
  return convert_number(integer_kind, kind, convert_double(rounded, integer_kind));
}

template <Transcendental Operation>
Bytes compute_transcendental(TypeKind kind, BytesView value) {
  if (is_big_number(kind)) {
    const Decimal result = apply_transcendental(Operation, read_exact_number(kind, value));
    return kind == decimal ? serialize_decimal(result)
                           : serialize_varint(rescale_decimal(result, 0, Rounding::toward_zero).unscaled);
  }
  const double number = read_float(float64, convert_number(kind, float64, value));
  if (Operation == Transcendental::exp) {
    return convert_double(std::exp(number), kind);
  }
  return convert_double(Operation == Transcendental::log ? std::log(number) : std::log10(number), kind);
}

Function make_unary_function(TypeKind kind, Bytes (*compute)(TypeKind, BytesView)) {
  return {
      {{kind}}, {kind}, [kind, compute](const Arguments& arguments) { return compute(kind, arguments[0]); }};
}

}  // namespace

bool is_numeric(TypeKind kind) { return std::ranges::contains(numeric_kinds, kind); }

Bytes convert_number(TypeKind source, TypeKind target, BytesView value) {
  if (source == target) {
    return Bytes(value);
  }
  if (!is_binary_float(source)) {
    return convert_exact_number(read_exact_number(source, value), target);
  }
  if (target != decimal) {
    return convert_double(read_float(source, value), target);
  }
  const std::string digits = format_scalar_text(source, value);
  const std::optional<Decimal> number = parse_decimal(digits);
  if (!number) {
    throw_invalid("{} cannot be converted to a decimal", digits);
  }
  return serialize_decimal(*number);
}

Function make_numeric_operation(char symbol, TypeKind left, TypeKind right) {
  const NumericOperation operation{symbol, left, right};
  return {{{left}, {right}}, {operation.result_kind}, operation};
}

Function make_negation(TypeKind kind) { return make_unary_function(kind, negate_number); }

std::vector<Function> find_math_functions(std::string_view name) {
  constexpr auto functions = std::to_array<std::pair<std::string_view, Bytes (*)(TypeKind, BytesView)>>(
      {{"abs", compute_absolute_value},
       {"round", round_number},
       {"exp", compute_transcendental<Transcendental::exp>},
       {"log", compute_transcendental<Transcendental::log>},
       {"log10", compute_transcendental<Transcendental::log10>}});
  std::vector<Function> overloads;
  for (const auto& [function_name, compute] : functions) {
    if (function_name == name) {
      for (const TypeKind kind : numeric_kinds) {
        overloads.push_back(make_unary_function(kind, compute));
      }
    }
  }
  return overloads;
}

}  // namespace tabletdb::cql
