#include "cql/analysis/aggregates.h"

#include <array>
#include <cmath>
#include <numeric>

#include "base/codec.h"
#include "cql/functions/decimal_math.h"
#include "cql/values/number_order.h"

namespace tabletdb::cql {

namespace {

using ast::TermKind;

template <typename State>
State decode_state(BytesView state) {
  ByteReader reader(state);
  State value{};
  decode_member(reader, value);
  if (reader.has_failed()) {
    throw_error(CqlErrorCode::server, "A replica has sent a malformed aggregate of {} bytes", state.size());
  }
  return value;
}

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
  void add_values(BytesView /*values*/, std::size_t count, bool /*can_reorder*/) override {
    count_ += static_cast<std::int64_t>(count);
  }
  [[nodiscard]] Bytes encode_state() const override { return encode(count_); }
  void merge_state(BytesView state) override { count_ += decode_state<std::int64_t>(state); }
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
  void add_values(BytesView values, std::size_t count, bool can_reorder) override {
    const auto add_extremum = [&]<typename Order>(Order /*order*/) {
      auto best_key = Order::read_key(values, 0);
      for (std::size_t index = 1; index < count; ++index) {
        const auto key = Order::read_key(values, index);
        best_key = is_max_ ? std::max(best_key, key) : std::min(best_key, key);
      }
      const auto held_key = Order::read_sort_key(key_);
      if (key_.size() <= sizeof best_key || (is_max_ ? best_key > held_key : best_key < held_key)) {
        std::size_t index = 0;
        while (Order::read_key(values, index) != best_key) {
          ++index;
        }
        add_value(values.substr(index * sizeof best_key, sizeof best_key));
      }
    };
    if (values.empty() || !visit_number_order(type_.kind, add_extremum)) {
      Accumulator::add_values(values, count, can_reorder);
    }
  }
  [[nodiscard]] Bytes encode_state() const override { return encode(value_); }
  void merge_state(BytesView state) override {
    if (const auto value = decode_state<std::optional<Bytes>>(state)) {
      add_value(*value);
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

// Each Sum has add_number(value), get_sum() and get_average(count). One whose state get_sum() does not show
// also has encode_state() and merge_state(state), and add_numbers(values, can_reorder).

// The sum wraps around in the argument's type. The average is exact, and then rounded toward zero.
template <typename Integer>
struct IntegerSum {
  __int128_t sum = 0;

  void add_number(BytesView value) { sum += ByteReader(value).read_big_endian<Integer>(); }
  void add_numbers(BytesView values, bool /*can_reorder*/) {
    std::conditional_t<sizeof(Integer) < sizeof(std::int64_t), std::int64_t, __int128_t> total = 0;
    for (std::size_t index = 0; index < values.size() / sizeof(Integer); ++index) {
      total += read_number<Integer>(values, index);
    }
    sum += total;
  }
  [[nodiscard]] Bytes encode_state() const {
    return encode(std::pair(static_cast<std::int64_t>(sum >> 64), static_cast<std::uint64_t>(sum)));
  }
  void merge_state(BytesView state) {
    const auto [high, low] = decode_state<std::pair<std::int64_t, std::uint64_t>>(state);
    sum += (static_cast<__int128_t>(high) << 64) + low;
  }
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

// One step of Kahan summation. The exact sum is about `sum - compensation`.
void add_compensated(double& sum, double& compensation, double number) {
  const double corrected = number - compensation;
  const double next_sum = sum + corrected;
  compensation = (next_sum - sum) - corrected;
  sum = next_sum;
}

struct FloatSumState {
  static constexpr long double wide_scale = 0x1p64L;  // Keeps a wide sum within the range of a double.

  double sum = 0;
  double compensation = 0;
  double plain_sum = 0;
  double wide_sum_high = 0;
  double wide_sum_low = 0;
};

// Kahan summation in double precision.
template <typename Float, typename Bits>
struct FloatSum {
  double sum = 0;
  double compensation = 0;
  double plain_sum = 0;      // Gives the sign of an infinite sum, for which `compensation` is NaN.
  long double wide_sum = 0;  // Gives the average if `sum` overflows.

  void add_number(BytesView value) {
    add_double(std::bit_cast<Float>(ByteReader(value).read_big_endian<Bits>()));
  }
  void add_double(double number) {
    add_compensated(sum, compensation, number);
    plain_sum += number;
    wide_sum += number;
  }
  void add_numbers(BytesView values, bool can_reorder) {
    FloatSum total = *this;  // A local copy stays in registers.
    for (std::size_t index = can_reorder ? total.add_in_lanes(values) : 0;
         index < values.size() / sizeof(Bits); ++index) {
      total.add_double(std::bit_cast<Float>(read_number<Bits>(values, index)));
    }
    *this = total;
  }
  // Each step of a sum waits for the previous one, so this keeps several sums. Returns the number of leading
  // values that it has added, which is 0 if a sum is not finite.
  std::size_t add_in_lanes(BytesView values) {
    constexpr std::size_t lane_count = 8;
    const std::size_t count = values.size() / sizeof(Bits) / lane_count * lane_count;
    if (count <= lane_count) {
      return 0;
    }
    std::array<double, lane_count> sums{};
    std::array<double, lane_count> compensations{};
    for (std::size_t index = 0; index < count; index += lane_count) {
#pragma GCC unroll 8
      for (std::size_t lane = 0; lane < lane_count; ++lane) {
        const double number = std::bit_cast<Float>(read_number<Bits>(values, index + lane));
        if constexpr (std::same_as<Float, float>) {
          sums[lane] += number;  // A double has 29 bits more than the result needs.
        } else {
          add_compensated(sums[lane], compensations[lane], number);
        }
      }
    }
    const double lane_compensation = std::reduce(compensations.begin(), compensations.end());
    if (!std::isfinite(std::reduce(sums.begin(), sums.end(), lane_compensation))) {
      return 0;
    }
    compensation += lane_compensation;
    for (const double lane_sum : sums) {
      add_double(lane_sum);
    }
    return count;
  }
  [[nodiscard]] Bytes encode_state() const {
    const long double scaled = wide_sum / FloatSumState::wide_scale;
    const auto high = static_cast<double>(scaled);
    return encode(FloatSumState{sum, compensation, plain_sum, high,
                                std::isfinite(high) ? static_cast<double>(scaled - high) : 0});
  }
  void merge_state(BytesView encoded_state) {
    const auto state = decode_state<FloatSumState>(encoded_state);
    if (sum == 0 && compensation == 0) {
      sum = state.sum;
      compensation = state.compensation;
    } else {
      compensation += state.compensation;
      add_compensated(sum, compensation, state.sum);
    }
    plain_sum += state.plain_sum;
    wide_sum +=
        (static_cast<long double>(state.wide_sum_high) + state.wide_sum_low) * FloatSumState::wide_scale;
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
  void add_values(BytesView values, std::size_t count, bool can_reorder) override {
    if constexpr (has_own_state) {
      sum_.add_numbers(values, can_reorder);
      count_ += values.empty() ? 0 : static_cast<std::int64_t>(count);
    } else {
      Accumulator::add_values(values, count, can_reorder);
    }
  }
  [[nodiscard]] Bytes encode_state() const override {
    if constexpr (has_own_state) {
      return encode(std::pair(count_, sum_.encode_state()));
    } else {
      return encode(std::pair(count_, sum_.get_sum()));
    }
  }
  void merge_state(BytesView state) override {
    const auto [count, sum_state] = decode_state<std::pair<std::int64_t, Bytes>>(state);
    count_ += count;
    if constexpr (has_own_state) {
      sum_.merge_state(sum_state);
    } else {
      sum_.add_number(sum_state);
    }
  }
  [[nodiscard]] std::optional<Bytes> compute_result() const override {
    return is_average_ && count_ > 0 ? sum_.get_average(count_) : sum_.get_sum();
  }

 private:
  static constexpr bool has_own_state = requires(Sum sum) { sum.encode_state(); };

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
    case TypeKind::counter:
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

void Accumulator::add_values(BytesView values, std::size_t count, bool /*can_reorder*/) {
  for (std::size_t index = 0; index < count; ++index) {
    const WorkBudget value_budget;
    add_value(values.substr(index * (values.size() / count), values.size() / count));
  }
}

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
