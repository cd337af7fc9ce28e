// The USING clause after analysis. Throws CqlException.
#pragma once

#include "cql/analysis/expression.h"

namespace tabletdb::cql {

// Each evaluation returns nothing if the attribute is absent or unset.
class RequestAttributes {
 public:
  RequestAttributes() = default;
  RequestAttributes(Analyzer& analyzer, const TableSchema& table, const ast::UsingClause& clause);

  // Zero means no expiry.
  [[nodiscard]] std::optional<std::chrono::seconds> evaluate_ttl(const EvaluationContext& context) const;
  [[nodiscard]] std::optional<Timestamp> evaluate_timestamp(const EvaluationContext& context) const;
  [[nodiscard]] std::optional<Duration> evaluate_timeout(const EvaluationContext& context) const;

 private:
  std::optional<Expression> ttl_;
  std::optional<Expression> timestamp_;
  std::optional<Expression> timeout_;
};

}  // namespace tabletdb::cql
