// A WHERE clause after analysis. Each relation is classified once, as one that selects partition keys, a
// token range or clustering ranges, or as a filter on the rows that those select. An execution only
// evaluates the operands. The functions throw CqlException.
#pragma once

#include <boost/container/small_vector.hpp>

#include "cql/analysis/expression.h"

namespace tabletdb::cql {

struct Restriction {
  const Column* column = nullptr;  // The first one. Points into the table's schema; null for token().
  std::size_t column_count = 1;    // The columns are consecutive.
  ast::Operator comparison = ast::Operator::equal;
  // One for each column, repeated for each member of an IN; or the key and the value of contains_entry.
  std::vector<Expression> operands;
  bool is_multi_column = false;     // Written as a tuple, which can have one column.
  bool has_tuple_operands = false;  // Each operand is a bind marker for all columns.
  bool has_list_operand = false;    // "IN ?".

  [[nodiscard]] std::span<const Column> get_columns() const { return {column, column_count}; }
  [[nodiscard]] bool is_enumeration() const {
    return comparison == ast::Operator::equal || comparison == ast::Operator::in;
  }
  [[nodiscard]] bool is_containment() const {
    return comparison == ast::Operator::contains || comparison == ast::Operator::contains_key ||
           comparison == ast::Operator::contains_entry;
  }
  [[nodiscard]] bool is_slice() const { return !is_enumeration() && !is_containment(); }
  [[nodiscard]] bool is_inclusive() const {
    return comparison != ast::Operator::greater && comparison != ast::Operator::less;
  }
  [[nodiscard]] bool is_lower_bound() const {
    return comparison == ast::Operator::greater || comparison == ast::Operator::greater_or_equal;
  }
};

struct Restrictions {
  std::vector<Restriction> partition_key;  // = or IN for every partition key column in order, or empty.
  std::vector<Restriction> token;
  std::vector<Restriction> clustering_prefix;  // = or IN for the first clustering columns in order.
  std::vector<Restriction> clustering_slice;   // The bounds that start at the column after the prefix.
  std::vector<Restriction> filters;

  [[nodiscard]] bool restricts_clustering_key() const {
    return !clustering_prefix.empty() || !clustering_slice.empty();
  }
  // The number of columns in clustering_prefix.
  [[nodiscard]] std::size_t get_clustering_prefix_length() const;
  [[nodiscard]] bool has_equality(const Column& column) const;
  [[nodiscard]] bool has_filter(ColumnKind kind) const;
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

struct ClusteringKey {
  Bytes bytes;
  Bytes original;  // From encode_original_key().
};
// The keys of clustering_prefix, ascending and unique.
[[nodiscard]] KeyList<ClusteringKey> compute_clustering_keys(const TableSchema& table,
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
// REQUIRES: restrictions.partition_key is empty. Otherwise compute_partition_keys() applies the token bounds.
[[nodiscard]] TokenRange compute_token_range(const Restrictions& restrictions,
                                             const EvaluationContext& context);

// `order` compares a value with the operand. An operator other than a slice needs equality.
[[nodiscard]] bool satisfies_comparison(ast::Operator comparison, std::strong_ordering order);

// The filters of one execution, with their operands evaluated.
class RowFilter {
 public:
  struct Predicate {
    Expression target;
    ast::Operator comparison = ast::Operator::equal;
    std::vector<Bytes> operand_keys;  // Sort keys; ascending for IN.

    [[nodiscard]] bool matches(const EvaluationContext& context) const;
    // For a value of `target` that is not null.
    [[nodiscard]] bool matches_value(BytesView value) const;
    // The same for concatenated values of get_fixed_size(), with one element of `matches` for each.
    void match_values(BytesView values, std::span<std::uint8_t> matches) const;
    [[nodiscard]] bool matches_collection(BytesView collection) const;
  };

  RowFilter(const TableSchema& table, const Restrictions& restrictions, const EvaluationContext& context);

  // Applies the filters on partition key and static columns. REQUIRES: context.row is set.
  [[nodiscard]] bool matches_partition(const EvaluationContext& context) const;
  // Applies the other filters. REQUIRES: context.row is set.
  [[nodiscard]] bool matches_row(const EvaluationContext& context) const;
  [[nodiscard]] std::span<const Predicate> get_row_predicates() const { return row_predicates_; }

 private:
  std::vector<Predicate> partition_predicates_;
  std::vector<Predicate> row_predicates_;
};

}  // namespace tabletdb::cql
