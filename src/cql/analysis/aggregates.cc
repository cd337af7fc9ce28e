#include "cql/analysis/aggregates.h"

#include <array>
#include <cmath>

#include "cql/functions/decimal_math.h"

namespace tabletdb::cql {

namespace {

using ast::TermKind;

template <typename Derived>
class CopyableAccumulator : public Accumulator {
 public:
  [[nodiscard]] std::unique_ptr<Accumulator> clone() const final {
    return std::make_unique<Derived>(static_cast<const Derived&>(*this));
  }

 private:
  friend Derived;
  CopyableAccumulator() = default;
};

class CountAccumulator final : public CopyableAccumulator<CountAccumulator> {
 public:
  void add_value(BytesView /*value*/) override { ++count_; }
  [[nodiscard]] std::optional<Bytes> compute_result() const override { return serialize_integer(count_); }

 private:
  std::int64_t count_ = 0;
};

class ExtremumAccumulator final : public CopyableAccumulator<ExtremumAccumulator> {
 public:
  ExtremumAccumulator(const DataType& type, bool is_max) : type_(type), is_max_(is_max) {}

  void add_value(BytesView value) override {
    Bytes key = get_sort_key(type_, value);
    if (!value_ || (is_max_ ? key > key_ : key < key_)) {
      key_ = std::move(key);
      value_ = Bytes(value);
    }
  }
  [[nodiscard]] std::optional<Bytes> compute_result() const override { return value_; }
  [[nodiscard]] std::size_t get_value_bytes() const override { return value_ ? value_->size() : 0; }

 private:
  const DataType& type_;
  bool is_max_;
  Bytes key_;
  std::optional<Bytes> value_;
};

// Each Sum has add_number(value), get_sum() and get_average(count).

// The sum wraps around in the argument's type. The average is exact, and then rounded toward zero.
template <typename Integer>
struct IntegerSum {
  __int128_t sum = 0;

  void add_number(BytesView value) { sum += ByteReader(value).read_big_endian<Integer>(); }
  [[nodiscard]] Bytes get_sum() const { return serialize_integer(static_cast<Integer>(sum)); }
  [[nodiscard]] Bytes get_average(std::int64_t count) const {
    return serialize_integer(static_cast<Integer>(sum / count));
  }
};

struct VarintSum {
  BigInteger sum;

  void add_number(BytesView value) { sum += deserialize_varint(value); }
  [[nodiscard]] Bytes get_sum() const { return serialize_varint(sum); }
  [[nodiscard]] Bytes get_average(std::int64_t count) const { return serialize_varint(sum / count); }
};

// Kahan summation in double precision.
template <typename Float, typename Bits>
struct FloatSum {
  double sum = 0;
  double compensation = 0;
  double plain_sum = 0;      // Gives the sign of an infinite sum, for which `compensation` is NaN.
  long double wide_sum = 0;  // Gives the average if `sum` overflows.

  void add_number(BytesView value) {
    const double number = std::bit_cast<Float>(ByteReader(value).read_big_endian<Bits>());
    const double corrected = number - compensation;
    const double next_sum = sum + corrected;
    compensation = (next_sum - sum) - corrected;
    sum = next_sum;
    plain_sum += number;
    wide_sum += number;
  }
  [[nodiscard]] Bytes get_sum() const { return serialize_float(compute_total()); }
  [[nodiscard]] Bytes get_average(std::int64_t count) const {
    const double total = compute_total();
    return serialize_float(std::isfinite(total) ? total / static_cast<double>(count)
                                                : static_cast<double>(wide_sum / count));
  }

  [[nodiscard]] double compute_total() const {
    const double total = sum + compensation;
    return std::isnan(total) && std::isinf(plain_sum) ? plain_sum : total;
  }
  static Bytes serialize_float(double number) {
    return serialize_integer(std::bit_cast<Bits>(std::isnan(number) ? std::numeric_limits<Float>::quiet_NaN()
                                                                    : static_cast<Float>(number)));
  }
};

// The average has the precision of the operator /, and at least the scale of the sum.
struct DecimalSum {
  Decimal sum;

  void add_number(BytesView value) { sum = add_decimals(sum, deserialize_decimal(value)); }
  [[nodiscard]] Bytes get_sum() const { return serialize_decimal(sum); }
  [[nodiscard]] Bytes get_average(std::int64_t count) const {
    return serialize_decimal(add_decimals(apply_decimal_operator('/', sum, {count}), {0, sum.scale}));
  }
};

// Ignores empty values. Without values, both the sum and the average are zero.
template <typename Sum>
class SumAccumulator final : public CopyableAccumulator<SumAccumulator<Sum>> {
 public:
  explicit SumAccumulator(bool is_average) : is_average_(is_average) {}

  void add_value(BytesView value) override {
    if (!value.empty()) {
      sum_.add_number(value);
      ++count_;
    }
  }
  [[nodiscard]] std::optional<Bytes> compute_result() const override {
    return is_average_ && count_ > 0 ? sum_.get_average(count_) : sum_.get_sum();
  }

 private:
  bool is_average_;
  Sum sum_;
  std::int64_t count_ = 0;
};

// Returns null if `kind` is not a number.
std::unique_ptr<Accumulator> create_sum_accumulator(TypeKind kind, bool is_average) {
  switch (kind) {
    case TypeKind::tinyint:
      return std::make_unique<SumAccumulator<IntegerSum<std::int8_t>>>(is_average);
    case TypeKind::smallint:
      return std::make_unique<SumAccumulator<IntegerSum<std::int16_t>>>(is_average);
    case TypeKind::int32:
      return std::make_unique<SumAccumulator<IntegerSum<std::int32_t>>>(is_average);
    case TypeKind::bigint:
      return std::make_unique<SumAccumulator<IntegerSum<std::int64_t>>>(is_average);
    case TypeKind::varint:
      return std::make_unique<SumAccumulator<VarintSum>>(is_average);
    case TypeKind::float32:
      return std::make_unique<SumAccumulator<FloatSum<float, std::uint32_t>>>(is_average);
    case TypeKind::float64:
      return std::make_unique<SumAccumulator<FloatSum<double, std::uint64_t>>>(is_average);
    case TypeKind::decimal:
      return std::make_unique<SumAccumulator<DecimalSum>>(is_average);
    default:
      return nullptr;
  }
}

bool is_row_count_argument(const ast::Term& term) {
  return term.kind == TermKind::wildcard ||
         (term.kind >= TermKind::string && term.kind <= TermKind::duration);
}

}  // namespace

DataType AggregateCall::get_result_type() const {
  return kind == AggregateKind::row_count || kind == AggregateKind::count ? DataType{TypeKind::bigint}
                                                                          : argument.type;
}

std::optional<AggregateKind> find_aggregate_kind(const ast::Term& term) {
  constexpr std::array<std::pair<std::string_view, AggregateKind>, 5> names{{{"count", AggregateKind::count},
                                                                             {"min", AggregateKind::min},
                                                                             {"max", AggregateKind::max},
                                                                             {"sum", AggregateKind::sum},
                                                                             {"avg", AggregateKind::avg}}};
  if (term.kind != TermKind::function_call) {
    return std::nullopt;
  }
  if ((term.text == "count" && term.children.size() == 1 && is_row_count_argument(term.children.front())) ||
      ((term.text == "count_rows" || term.text == "countrows") && term.children.empty())) {
    return AggregateKind::row_count;
  }
  for (const auto& [name, kind] : names) {
    if (term.text == name) {
      return kind;
    }
  }
  return std::nullopt;
}

AggregateCall analyze_aggregate(Analyzer& analyzer, const TableSchema& table, const ast::Term& call,
                                AggregateKind kind) {
  if (kind == AggregateKind::row_count) {
    return {};
  }
  if (call.children.size() != 1) {
    throw_invalid("{}() takes one argument, but has {}", call.text, call.children.size());
  }
  const auto reject_aggregate = [&](const ast::Term& inner_call) -> std::optional<Expression> {
    if (find_aggregate_kind(inner_call)) {
      throw_invalid("The aggregate {}() cannot be in the argument of {}()", inner_call.text, call.text);
    }
    return std::nullopt;
  };
  AggregateCall aggregate{kind, analyze_selector(analyzer, table, call.children.front(), reject_aggregate)};
  if (!create_accumulator(aggregate)) {
    throw_invalid("{}() takes a number, but its argument has type {}", call.text, aggregate.argument.type);
  }
  return aggregate;
}

std::unique_ptr<Accumulator> create_accumulator(const AggregateCall& call) {
  switch (call.kind) {
    case AggregateKind::row_count:
    case AggregateKind::count:
      return std::make_unique<CountAccumulator>();
    case AggregateKind::min:
    case AggregateKind::max:
      return std::make_unique<ExtremumAccumulator>(call.argument.type, call.kind == AggregateKind::max);
    default:
      return create_sum_accumulator(call.argument.type.kind, call.kind == AggregateKind::avg);
  }
}

}  // namespace tabletdb::cql
