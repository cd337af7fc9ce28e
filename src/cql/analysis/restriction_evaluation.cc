#include <algorithm>
#include <ranges>
#include <set>

#include "cql/analysis/restrictions.h"
#include "cql/limits.h"
#include "model/key_encoding.h"

namespace tabletdb::cql {

namespace {

using ast::Operator;
using KeyValues = boost::container::small_vector<Bytes, 4>;

std::span<const Bytes> get_span(const KeyValues& values) { return {values.data(), values.size()}; }

// Bounds the memory into which the operands of one clause expand.
class ExpansionBudget {
 public:
  void consume_bytes(std::size_t byte_count) {
    used_bytes_ += byte_count;
    if (used_bytes_ > max_expanded_request_bytes) {
      throw_invalid("The WHERE clause expands to more than the limit of {} bytes",
                    max_expanded_request_bytes);
    }
  }

 private:
  std::size_t used_bytes_ = 0;
};

void check_combination_count(std::size_t count) {
  if (count > max_key_combination_count) {
    throw_invalid("The IN lists select {} values or combinations, but the limit is {}", count,
                  max_key_combination_count);
  }
}

void check_key_value_size(const Column& column, BytesView value) {
  if (value.size() > max_key_value_bytes) {
    throw_invalid("The value of key column {} has {} bytes, but the limit is {}", column.name, value.size(),
                  max_key_value_bytes);
  }
}

void sort_and_deduplicate(const DataType& type, KeyList<Bytes>& values) {
  std::set<std::pair<Bytes, Bytes>> entries;
  for (const Bytes& value : values) {
    entries.emplace(get_sort_key(type, value), value);
  }
  values.clear();
  std::ranges::copy(entries | std::views::values, std::back_inserter(values));
}

// Returns the values of a column's restriction, in the order of its type and without duplicates.
KeyList<Bytes> evaluate_operands(const Restriction& restriction, const EvaluationContext& context,
                                 ExpansionBudget& budget) {
  KeyList<Bytes> values;
  Bytes buffer;
  for (const Expression& operand : restriction.operands) {
    const ValueView value = evaluate_expression(operand, context, buffer);
    if (!value.is_present()) {
      throw_invalid("Invalid {} value for column {}", value.is_null() ? "null" : "unset",
                    restriction.column->name);
    }
    budget.consume_bytes(value.bytes.size());
    if (!restriction.has_list_operand) {
      values.emplace_back(value.bytes);
      continue;
    }
    check_combination_count(ByteReader(value.bytes).read_big_endian<std::uint32_t>());
    for (const ValueView element : deserialize_list(value.bytes)) {
      values.emplace_back(element.bytes);
    }
  }
  if (values.size() > 1) {
    check_combination_count(values.size());
    sort_and_deduplicate(restriction.target.type, values);
  }
  return values;
}

// The Cartesian product of the values of `restrictions`, in lexicographic order.
KeyList<KeyValues> expand_restrictions(std::span<const Restriction> restrictions,
                                       const EvaluationContext& context, ExpansionBudget& budget) {
  KeyList<KeyValues> combinations(1);
  for (const Restriction& restriction : restrictions) {
    KeyList<Bytes> values = evaluate_operands(restriction, context, budget);
    for (const Bytes& value : values) {
      check_key_value_size(*restriction.column, value);
    }
    if (values.size() == 1 && combinations.size() == 1) {
      combinations.front().push_back(std::move(values.front()));
      continue;
    }
    check_combination_count(combinations.size() * values.size());
    KeyList<KeyValues> extended;
    for (const auto& [prefix, value] : std::views::cartesian_product(combinations, values)) {
      extended.push_back(prefix);
      extended.back().push_back(value);
      for (const Bytes& component : extended.back()) {
        budget.consume_bytes(sizeof(Bytes) + component.size());
      }
    }
    combinations = std::move(extended);
  }
  return combinations;
}

void apply_bound(const Restriction& bound, Bytes key, ClusteringRange& range) {
  const bool is_inclusive = bound.comparison != Operator::greater && bound.comparison != Operator::less;
  if (bound.is_lower_bound() != bound.column->is_descending) {
    range.start = is_inclusive ? std::move(key) : get_bound_after(key);
  } else {
    range.end = is_inclusive ? get_bound_after(key) : std::move(key);
  }
}

bool satisfies_comparison(Operator comparison, const Bytes& key, const std::vector<Bytes>& operand_keys) {
  switch (comparison) {
    case Operator::less:
      return key < operand_keys.front();
    case Operator::less_or_equal:
      return key <= operand_keys.front();
    case Operator::greater:
      return key > operand_keys.front();
    case Operator::greater_or_equal:
      return key >= operand_keys.front();
    default:
      return std::ranges::binary_search(operand_keys, key);
  }
}

}  // namespace

KeyList<PartitionKey> compute_partition_keys(const Restrictions& restrictions,
                                             const EvaluationContext& context) {
  ExpansionBudget budget;
  KeyList<PartitionKey> keys;
  for (const KeyValues& values : expand_restrictions(restrictions.partition_key, context, budget)) {
    keys.push_back(get_value_or_throw(encode_partition_key(get_span(values)), CqlErrorCode::invalid));
  }
  return keys;
}

KeyList<Bytes> compute_clustering_keys(const TableSchema& table, const Restrictions& restrictions,
                                       const EvaluationContext& context) {
  ExpansionBudget budget;
  KeyList<Bytes> keys;
  for (const KeyValues& values : expand_restrictions(restrictions.clustering_prefix, context, budget)) {
    keys.push_back(encode_clustering_key(table, get_span(values)));
  }
  std::ranges::sort(keys);
  keys.erase(std::ranges::unique(keys).begin(), keys.end());
  return keys;
}

std::vector<ClusteringRange> compute_clustering_ranges(const TableSchema& table,
                                                       const Restrictions& restrictions,
                                                       const EvaluationContext& context) {
  ExpansionBudget budget;
  std::vector<ClusteringRange> ranges;
  for (const Bytes& prefix : compute_clustering_keys(table, restrictions, context)) {
    ClusteringRange range{prefix, get_bound_after(prefix)};
    for (const Restriction& bound : restrictions.clustering_slice) {
      Bytes key = prefix;
      append_comparable(key, bound.column->type, evaluate_operands(bound, context, budget).front(),
                        bound.column->is_descending);
      apply_bound(bound, std::move(key), range);
    }
    if (!range.is_empty()) {
      ranges.push_back(std::move(range));
    }
  }
  return ranges;
}

TokenRange compute_token_range(const Restrictions& restrictions, const EvaluationContext& context) {
  constexpr TokenRange empty_range{max_token, min_token};
  TokenRange range;
  for (const Restriction& restriction : restrictions.token) {
    const std::optional<Token> token = evaluate_integer(restriction.operands.front(), context, "token()");
    if (!token) {
      throw_invalid("Invalid unset value for token()");
    }
    switch (restriction.comparison) {
      case Operator::greater:
        if (*token == max_token) {
          return empty_range;
        }
        range.first = *token + 1;
        break;
      case Operator::greater_or_equal:
        range.first = *token;
        break;
      // As in Cassandra, the minimum token as an upper bound is the end of the ring.
      case Operator::less:
        range.last = *token == min_token ? max_token : *token - 1;
        break;
      case Operator::less_or_equal:
        range.last = *token == min_token ? max_token : *token;
        break;
      default:
        range = {*token, *token};
    }
  }
  return range;
}

RowFilter::RowFilter(const Restrictions& restrictions, const EvaluationContext& context)
    : filters_(restrictions.filters) {
  ExpansionBudget budget;
  for (const Restriction& filter : filters_) {
    std::vector<Bytes>& keys = operand_keys_.emplace_back();
    for (const Bytes& value : evaluate_operands(filter, context, budget)) {
      keys.push_back(get_sort_key(filter.target.type, value));
    }
  }
}

bool RowFilter::matches_row(const EvaluationContext& context) const {
  Bytes buffer;
  return std::ranges::all_of(std::views::zip(filters_, operand_keys_), [&](const auto& entry) {
    const auto& [filter, operand_keys] = entry;
    const ValueView value = evaluate_expression(filter.target, context, buffer);
    return value.is_present() &&
           satisfies_comparison(filter.comparison, get_sort_key(filter.target.type, value.bytes),
                                operand_keys);
  });
}

}  // namespace tabletdb::cql
