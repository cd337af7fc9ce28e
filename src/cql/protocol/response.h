// Encodes the bodies of response frames. Pure functions.
#pragma once

#include <span>
#include <vector>

#include "base/endpoint.h"
#include "cql/protocol/request.h"

namespace tabletdb::cql {

struct Response {
  Opcode opcode = Opcode::result;
  Bytes body;
  std::uint8_t flags = 0;  // Name what precedes the message in the body.
};

using SupportedOptions = std::map<std::string_view, std::string>;

// A bind variable or a result column.
struct ColumnSpecification {
  std::string keyspace;
  std::string table;
  std::string name;
  DataType type;
};

struct StatementMetadata {
  std::vector<ColumnSpecification> variables;
  // The variable of each partition key column; empty unless every column has one.
  std::vector<std::uint16_t> partition_key_indexes;
  std::vector<ColumnSpecification> result_columns;
};

struct Page {
  std::uint32_t row_count = 0;
  Bytes rows;  // The [bytes] of each column of each row.
  std::optional<Bytes> paging_state;
};

enum class SchemaChangeKind : std::uint8_t { created, updated, dropped };

struct SchemaChange {
  SchemaChangeKind kind = SchemaChangeKind::created;
  std::string keyspace;
  // At most one of the two is set. With neither, the target is the keyspace.
  std::optional<std::string> table;
  std::optional<std::string> user_type;
};

[[nodiscard]] Response encode_error(const CqlError& error);
// Adds the protocol's standard options to `options`.
[[nodiscard]] Response encode_supported(SupportedOptions options);
[[nodiscard]] Response encode_void_result();
[[nodiscard]] Response encode_rows_result(std::span<const ColumnSpecification> columns, Page page,
                                          bool skips_metadata);
[[nodiscard]] Response encode_keyspace_result(std::string_view keyspace);
[[nodiscard]] Response encode_prepared_result(BytesView id, const StatementMetadata& metadata);
[[nodiscard]] Response encode_schema_change_result(const SchemaChange& change);
[[nodiscard]] Response encode_schema_change_event(const SchemaChange& change);
// `change` is the protocol's name for it: "NEW_NODE", "UP".
[[nodiscard]] Response encode_node_event(EventType type, std::string_view change, const Endpoint& endpoint);

// REQUIRES: `response` has none yet.
void set_custom_payload(Response& response, std::string_view key, BytesView value);
// Drivers log it, and cqlsh prints it. REQUIRES: no custom payload is set later.
void set_warning(Response& response, std::string_view text);

}  // namespace tabletdb::cql
