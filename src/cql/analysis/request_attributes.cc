#include "cql/analysis/request_attributes.h"

#include "cql/limits.h"
#include "cql/values/temporal.h"

namespace tabletdb::cql {

RequestAttributes::RequestAttributes(Analyzer& analyzer, const TableSchema& table,
                                     const ast::UsingClause& clause) {
  const auto analyze_attribute = [&](const std::optional<ast::Term>& term, const char* name, TypeKind kind) {
    return term ? std::optional(analyze_value(analyzer, table, *term, {name, {kind}})) : std::nullopt;
  };
  ttl_ = analyze_attribute(clause.ttl, "[ttl]", TypeKind::int32);
  timestamp_ = analyze_attribute(clause.timestamp, "[timestamp]", TypeKind::bigint);
  timeout_ = analyze_attribute(clause.timeout, "[timeout]", TypeKind::duration);
}

std::optional<std::chrono::seconds> RequestAttributes::evaluate_ttl(const EvaluationContext& context) const {
  if (!ttl_) {
    return std::nullopt;
  }
  if (Bytes buffer; evaluate_expression(*ttl_, context, buffer).is_null()) {
    return 0s;
  }
  const std::optional<std::int64_t> seconds = evaluate_integer(*ttl_, context, "TTL");
  if (seconds && (*seconds < 0 || *seconds > max_ttl.count())) {
    throw_invalid("The TTL is {}, but must be between 0 and {} seconds", *seconds, max_ttl.count());
  }
  return std::optional<std::chrono::seconds>(seconds);
}

std::optional<Timestamp> RequestAttributes::evaluate_timestamp(const EvaluationContext& context) const {
  const auto timestamp = timestamp_ ? evaluate_integer(*timestamp_, context, "TIMESTAMP") : std::nullopt;
  if (timestamp == no_timestamp) {
    throw_invalid("The TIMESTAMP {} is out of range", no_timestamp);
  }
  return timestamp;
}

std::optional<Duration> RequestAttributes::evaluate_timeout(const EvaluationContext& context) const {
  if (!timeout_) {
    return std::nullopt;
  }
  Bytes buffer;
  const ValueView value = evaluate_expression(*timeout_, context, buffer);
  if (value.is_unset()) {
    return std::nullopt;
  }
  const CqlDuration duration = value.is_null() ? CqlDuration{} : deserialize_duration(value.bytes);
  const Duration timeout(duration.nanoseconds);
  if (duration.months != 0 || duration.days != 0 || timeout <= 0s || timeout > max_request_timeout) {
    throw_invalid("The TIMEOUT must be positive and at most {} seconds", max_request_timeout / 1s);
  }
  return timeout;
}

}  // namespace tabletdb::cql
