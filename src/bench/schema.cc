#include "bench/schema.h"

#include <utility>

#include <fmt/ranges.h>

namespace tabletdb::bench {

namespace {

constexpr Duration min_schema_timeout = 60s;
constexpr Duration agreement_poll_interval = 100ms;

std::vector<std::string> list_schema_statements(std::string_view keyspace, const SchemaOptions& options,
                                                PositionKind kind) {
  std::vector<std::string> statements{
      fmt::format("CREATE KEYSPACE IF NOT EXISTS {} WITH replication = {}", keyspace, options.replication)};
  for (const Table table : all_tables) {
    const TableDefinition& definition = get_table_definition(table, kind);
    const std::string& table_options = options.table_options[std::to_underlying(table)];
    statements.push_back(
        fmt::format("CREATE TABLE {}.{} (vehicle_id bigint, day int, ts timestamp, {}, "
                    "PRIMARY KEY ((vehicle_id, day), ts)){}{}",
                    keyspace, definition.name, definition.value_column_definitions,
                    table_options.empty() ? "" : " WITH ", table_options));
  }
  return statements;
}

Task<Result<>> wait_for_schema_agreement(CqlSession& session, const Clock& clock, Duration timeout) {
  const std::vector<std::string_view> queries{"SELECT schema_version FROM system.local WHERE key = 'local'",
                                              "SELECT schema_version FROM system.peers"};
  for (const TimePoint deadline = clock.get_time() + timeout; clock.get_time() < deadline;) {
    CO_ASSIGN_OR_RETURN(const auto versions, co_await session.query_values(queries));
    if (std::ranges::adjacent_find(versions, std::not_equal_to()) == versions.end()) {
      co_return {};
    }
    co_await sleep_for(agreement_poll_interval);
  }
  co_return make_error(ErrorCode::timeout, "the nodes still have different schema versions after {} s",
                       timeout / 1s);
}

Task<Result<>> run_schema_statements(CqlSession& session, const Clock& clock,
                                     std::vector<std::string> statements, Duration timeout) {
  CO_RETURN_IF_ERROR(co_await session.start());
  for (const std::string& statement : statements) {
    if (const Result<Bytes> result = co_await session.query(statement); !result) {
      co_return make_error(result.error().code, "\"{}\" failed: {}{}", statement, result.error(),
                           result.error().code == ErrorCode::already_exists
                               ? ". Pass the --state of the run that wrote it, or another --keyspace"
                               : "");
    }
    CO_RETURN_IF_ERROR(co_await wait_for_schema_agreement(session, clock, timeout));
  }
  co_return {};
}

}  // namespace

std::vector<std::string> list_statements(std::string_view keyspace, PositionKind kind) {
  std::vector<std::string> statements;
  for (const Table table : all_tables) {
    const TableDefinition& definition = get_table_definition(table, kind);
    const std::string select = fmt::format("SELECT ts, {} FROM {}.{} WHERE vehicle_id = ? AND day = ?",
                                           definition.value_columns, keyspace, definition.name);
    statements.push_back(fmt::format("INSERT INTO {}.{} (vehicle_id, day, ts, {}) VALUES (?, ?, ?, {})",
                                     keyspace, definition.name, definition.value_columns,
                                     fmt::join(std::string(definition.value_column_count, '?'), ", ")));
    statements.push_back(statements.back() + " USING TIMESTAMP ?");
    statements.push_back(select + " ORDER BY ts DESC LIMIT 1");
    statements.push_back(select + " AND ts >= ? AND ts < ?");
  }
  return statements;
}

std::size_t get_statement_index(Table table, StatementKind kind) {
  return (std::to_underlying(table) * statement_kind_count) + std::to_underlying(kind);
}

std::string format_scan_statement(std::string_view keyspace, PositionKind kind) {
  const TableDefinition& definition = get_table_definition(Table::positions, kind);
  return fmt::format(
      "SELECT vehicle_id, day, ts, {} FROM {}.{} "
      "WHERE token(vehicle_id, day) >= ? AND token(vehicle_id, day) <= ?",
      definition.value_columns, keyspace, definition.name);
}

Task<Result<>> create_schema(Runtime& runtime, SessionOptions session_options, std::string keyspace,
                             SchemaOptions options, PositionKind kind) {
  session_options.timeout = std::max(session_options.timeout, min_schema_timeout);
  CqlSession session(runtime, session_options, {});
  Result<> result = co_await run_schema_statements(
      session, runtime.executor, list_schema_statements(keyspace, options, kind), session_options.timeout);
  co_await session.close();
  co_return result;
}

}  // namespace tabletdb::bench
