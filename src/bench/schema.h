// The CQL statements of the benchmark.
#pragma once

#include "bench/cql_session.h"
#include "bench/workload.h"

namespace tabletdb::bench {

struct SchemaOptions {
  std::string replication = "{'class': 'NetworkTopologyStrategy', 'replication_factor': 3}";
  std::array<std::string, all_tables.size()> table_options;  // The text after WITH, by table.
  bool uses_existing_tables = false;
};

enum class StatementKind : std::uint8_t { insert, insert_with_timestamp, select_latest, select_range };
inline constexpr std::size_t statement_kind_count = 4;

// The statements to prepare, in the order of get_statement_index().
[[nodiscard]] std::vector<std::string> list_statements(std::string_view keyspace, PositionKind kind);
[[nodiscard]] std::size_t get_statement_index(Table table, StatementKind kind);

// Selects the rows of positions between two tokens, inclusively. It follows the other statements.
inline constexpr std::size_t scan_statement_index = all_tables.size() * statement_kind_count;
[[nodiscard]] std::string format_scan_statement(std::string_view keyspace, PositionKind kind);

// Creates the keyspace if it is missing, creates the tables, and waits until all nodes agree on the schema.
// Fails if a table exists, because its rows could not be checked.
Task<Result<>> create_schema(Runtime& runtime, SessionOptions session_options, std::string keyspace,
                             SchemaOptions options, PositionKind kind);

}  // namespace tabletdb::bench
