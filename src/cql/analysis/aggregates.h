// count, min, max, sum and avg, with Cassandra's result types, overflow and rounding. The functions throw
// CqlException.
#pragma once

#include <memory>

#include "cql/analysis/expression.h"

namespace tabletdb::cql {

enum class AggregateKind : std::uint8_t { row_count, count, min, max, sum, avg };

struct AggregateCall {
  AggregateKind kind = AggregateKind::row_count;
  Expression argument;  // Unused for row_count.

  [[nodiscard]] DataType get_result_type() const;
};

// Returns nothing if `term` is not the call of an aggregate function.
[[nodiscard]] std::optional<AggregateKind> find_aggregate_kind(const ast::Term& term);
[[nodiscard]] AggregateCall analyze_aggregate(Analyzer& analyzer, const TableSchema& table,
                                              const ast::Term& call, AggregateKind kind);

// The state of one aggregate over one group. Its size does not depend on the number of values.
class Accumulator {
 public:
  virtual ~Accumulator() = default;

  [[nodiscard]] virtual std::unique_ptr<Accumulator> clone() const = 0;
  // Null values are not added. For row_count, the caller adds an empty value for each row.
  virtual void add_value(BytesView value) = 0;
  // Adds `count` concatenated values of one size. With `can_reorder`, a sum of floating-point numbers is as
  // precise as in sequence, but can differ in its last bit.
  virtual void add_values(BytesView values, std::size_t count, bool can_reorder);
  // merge_state() adds what another accumulator of the same call had, as values that follow the own ones. A
  // sum is as with `can_reorder`, unless this accumulator is empty.
  [[nodiscard]] virtual Bytes encode_state() const = 0;
  virtual void merge_state(BytesView state) = 0;
  [[nodiscard]] virtual std::optional<Bytes> compute_result() const = 0;
  // The size of the value that it keeps, which has a sort key of about the same size.
  [[nodiscard]] virtual std::size_t get_value_bytes() const { return 0; }
};

// `call` must outlive the accumulator.
[[nodiscard]] std::unique_ptr<Accumulator> create_accumulator(const AggregateCall& call);

}  // namespace tabletdb::cql
