// A WHERE clause after analysis. Each relation is classified once, as one that selects partition keys, a
// token range or clustering ranges, or as a filter on the rows that those select. An execution only
// evaluates the operands. The functions throw CqlException.
#pragma once

#include <boost/container/small_vector.hpp>

#include "cql/analysis/expression.h"

namespace tabletdb::cql {

struct Restriction {
  const Column* column = nullptr;  // Points into the table's schema. Null for token().
  Expression target;
  ast::Operator comparison = ast::Operator::equal;
  std::vector<Expression> operands;  // One, except for an IN that lists its values.
  bool has_list_operand = false;     // "IN ?".

  [[nodiscard]] bool is_slice() const {
    return comparison != ast::Operator::equal && comparison != ast::Operator::in;
  }
  [[nodiscard]] bool is_lower_bound() const {
    return comparison == ast::Operator::greater || comparison == ast::Operator::greater_or_equal;
  }
};

struct Restrictions {
  std::vector<Restriction> partition_key;  // = or IN for every partition key column in order, or empty.
  std::vector<Restriction> token;
  std::vector<Restriction> clustering_prefix;  // = or IN for the first clustering columns in order.
  std::vector<Restriction> clustering_slice;   // The bounds of the column after the prefix.
  std::vector<Restriction> filters;

  [[nodiscard]] bool restricts_clustering_key() const {
    return !clustering_prefix.empty() || !clustering_slice.empty();
  }
};

[[nodiscard]] Restrictions analyze_restrictions(Analyzer& analyzer, const TableSchema& table,
                                                std::span<const ast::Relation> relations);
// For StatementMetadata::partition_key_indexes.
[[nodiscard]] std::vector<std::uint16_t> get_partition_key_indexes(const Restrictions& restrictions);

template <typename T>
using KeyList = boost::container::small_vector<T, 1>;

// Unique, and in the order of their column values. REQUIRES: restrictions.partition_key is not empty.
[[nodiscard]] KeyList<PartitionKey> compute_partition_keys(const Restrictions& restrictions,
                                                           const EvaluationContext& context);
// The keys of clustering_prefix, ascending and unique.
[[nodiscard]] KeyList<Bytes> compute_clustering_keys(const TableSchema& table,
                                                     const Restrictions& restrictions,
                                                     const EvaluationContext& context);
// Ascending, disjoint and non-empty ranges.
[[nodiscard]] std::vector<ClusteringRange> compute_clustering_ranges(const TableSchema& table,
                                                                     const Restrictions& restrictions,
                                                                     const EvaluationContext& context);

// Inclusive; empty if first > last.
struct TokenRange {
  Token first = min_token;
  Token last = max_token;
};
[[nodiscard]] TokenRange compute_token_range(const Restrictions& restrictions,
                                             const EvaluationContext& context);

// The filters of one execution, with their operands evaluated.
class RowFilter {
 public:
  // `restrictions` must outlive the filter.
  RowFilter(const Restrictions& restrictions, const EvaluationContext& context);

  // REQUIRES: context.row is set.
  [[nodiscard]] bool matches_row(const EvaluationContext& context) const;

 private:
  const std::vector<Restriction>& filters_;
  std::vector<std::vector<Bytes>> operand_keys_;  // For each filter, the ascending sort keys.
};

}  // namespace tabletdb::cql
