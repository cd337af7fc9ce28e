#include "cql/server/request_description.h"

#include <boost/algorithm/string/find.hpp>
#include <fmt/ranges.h>

#include "cql/values/display_text.h"

namespace tabletdb::cql {

namespace {

constexpr std::size_t max_described_statement_bytes = 500;

std::string describe_statement_text(std::string_view text) {
  std::string result = make_display_text(text, max_described_statement_bytes);
  if (const auto keyword = boost::ifind_first(result, "password"); !keyword.empty()) {
    result.replace(keyword.end(), result.end(), " ...");
  }
  return result;
}

void describe_call(const StatementCall& call, StatementCache& statements, SlowQuery& query) {
  if (!call.is_prepared) {
    query.statement += describe_statement_text(call.text_or_id);
    return;
  }
  const PreparedSourcePointer source = statements.find_source(call.text_or_id);
  query.statement += source ? describe_statement_text(source->text) : "(an evicted prepared statement)";
  const CqlResult<ResolvedStatement> resolved = statements.resolve_statement(call, "");
  if (!resolved || call.bound.values.size() != resolved->statement->metadata.variables.size()) {
    return;
  }
  const StatementMetadata& metadata = resolved->statement->metadata;
  std::vector<std::string> values;
  values.reserve(metadata.partition_key_indexes.size());
  for (const std::uint16_t index : metadata.partition_key_indexes) {
    values.push_back(format_display_value(metadata.variables[index].type, call.bound.values[index]));
  }
  query.partition_key = fmt::to_string(fmt::join(values, ", "));
}

}  // namespace

void describe_request(const Request& request, StatementCache& statements, SlowQuery& query) {
  if (const auto* statement = std::get_if<StatementRequest>(&request)) {
    describe_call(statement->call, statements, query);
    return;
  }
  const std::vector<StatementCall>& calls = std::get<BatchRequest>(request).calls;
  query.statement = fmt::format("batch of {}: ", calls.size());
  if (!calls.empty()) {
    describe_call(calls.front(), statements, query);
  }
}

}  // namespace tabletdb::cql
