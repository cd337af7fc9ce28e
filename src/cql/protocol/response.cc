#include "cql/protocol/response.h"

#include <algorithm>

#include "cql/protocol/compression.h"
#include "cql/values/literal.h"

namespace tabletdb::cql {

namespace {

enum class ResultKind : std::int32_t { void_result = 1, rows, set_keyspace, prepared, schema_change };

constexpr std::int32_t global_table_flag = 0x01;
constexpr std::int32_t more_pages_flag = 0x02;
constexpr std::int32_t no_metadata_flag = 0x04;

constexpr std::size_t max_message_bytes = 2048;

Response begin_result(ResultKind kind) {
  return {Opcode::result, serialize_integer(std::to_underlying(kind))};
}

Response begin_event(EventType type) {
  Response response{Opcode::event};
  ByteWriter writer(response.body);
  write_string(writer, event_type_names[std::to_underlying(type)]);
  return response;
}

// A message can quote arbitrary client bytes, and drivers fail on a [string] that is not UTF-8.
std::string sanitize_message(std::string_view message) {
  std::string text(message.substr(0, max_message_bytes));
  if (!validate_value({TypeKind::text}, text)) {
    std::ranges::replace_if(text, [](char byte) { return (byte & 0x80) != 0; }, '?');
  }
  return text;
}

void write_type(ByteWriter& writer, const DataType& type) {
  if (type.kind == TypeKind::duration) {
    // Protocol v4 has no id for this type; drivers know it as a custom type with this class name.
    writer.write_big_endian<std::uint16_t>(0);
    write_string(writer, "org.apache.cassandra.db.marshal.DurationType");
    return;
  }
  writer.write_big_endian(std::to_underlying(type.kind));
  if (type.kind == TypeKind::vector) {
    write_string(writer, get_vector_class_name(type));
    return;
  }
  const bool is_user_defined = type.kind == TypeKind::user_defined;
  if (is_user_defined) {
    write_string(writer, type.keyspace);
    write_string(writer, type.name);
  }
  if (is_user_defined || type.kind == TypeKind::tuple) {
    writer.write_big_endian(static_cast<std::uint16_t>(type.parameters.size()));
  }
  for (std::size_t index = 0; index < type.parameters.size(); ++index) {
    if (is_user_defined) {
      write_string(writer, type.field_names[index]);
    }
    write_type(writer, type.parameters[index]);
  }
}

bool has_single_table(std::span<const ColumnSpecification> columns) {
  return !columns.empty() && std::ranges::all_of(columns, [&](const ColumnSpecification& column) {
    return column.keyspace == columns.front().keyspace && column.table == columns.front().table;
  });
}

void write_columns(ByteWriter& writer, std::span<const ColumnSpecification> columns, bool is_single_table) {
  for (const ColumnSpecification& column : columns) {
    if (!is_single_table || &column == columns.data()) {
      write_string(writer, column.keyspace);
      write_string(writer, column.table);
    }
    write_string(writer, column.name);
    write_type(writer, column.type);
  }
}

// REQUIRES: the columns belong to one table.
void write_result_metadata(ByteWriter& writer, std::span<const ColumnSpecification> columns,
                           const std::optional<Bytes>& paging_state, bool skips_metadata) {
  writer.write_big_endian<std::int32_t>((skips_metadata ? no_metadata_flag : global_table_flag) |
                                        (paging_state ? more_pages_flag : 0));
  writer.write_big_endian(static_cast<std::int32_t>(columns.size()));
  if (paging_state) {
    write_value(writer, ValueView(*paging_state));
  }
  if (!skips_metadata) {
    write_columns(writer, columns, true);
  }
}

Response append_schema_change(Response response, const SchemaChange& change) {
  constexpr std::array<std::string_view, 3> kind_names{"CREATED", "UPDATED", "DROPPED"};
  ByteWriter writer(response.body);
  write_string(writer, kind_names[std::to_underlying(change.kind)]);
  write_string(writer, change.table ? "TABLE" : (change.user_type ? "TYPE" : "KEYSPACE"));
  write_string(writer, change.keyspace);
  if (const auto& name = change.table ? change.table : change.user_type) {
    write_string(writer, *name);
  }
  return response;
}

}  // namespace

Response encode_error(const CqlError& error) {
  Response response{Opcode::error, serialize_integer(std::to_underlying(error.code))};
  ByteWriter writer(response.body);
  write_string(writer, sanitize_message(error.message));
  writer.write_raw(error.details);
  return response;
}

Response encode_supported(SupportedOptions options) {
  options["COMPRESSION"] = compression_algorithm;
  options["CQL_VERSION"] = cql_version;
  options["PROTOCOL_VERSIONS"] = "4/v4";
  Response response{Opcode::supported, serialize_integer(static_cast<std::uint16_t>(options.size()))};
  ByteWriter writer(response.body);
  for (const auto& [name, value] : options) {
    write_string(writer, name);
    writer.write_big_endian<std::uint16_t>(1);  // The size of the [string list].
    write_string(writer, value);
  }
  return response;
}

Response encode_void_result() { return begin_result(ResultKind::void_result); }

Response encode_rows_result(std::span<const ColumnSpecification> columns, Page page, bool skips_metadata) {
  Response response = begin_result(ResultKind::rows);
  ByteWriter writer(response.body);
  write_result_metadata(writer, columns, page.paging_state, skips_metadata);
  writer.write_big_endian(page.row_count);
  // The rows can take 128 MiB, and their buffer usually has spare capacity.
  page.rows.insert(0, response.body);
  response.body = std::move(page.rows);
  return response;
}

Response encode_keyspace_result(std::string_view keyspace) {
  Response response = begin_result(ResultKind::set_keyspace);
  ByteWriter writer(response.body);
  write_string(writer, keyspace);
  return response;
}

Response encode_prepared_result(BytesView id, const StatementMetadata& metadata) {
  Response response = begin_result(ResultKind::prepared);
  ByteWriter writer(response.body);
  write_string(writer, id);
  const bool is_single_table = has_single_table(metadata.variables);
  writer.write_big_endian<std::int32_t>(is_single_table ? global_table_flag : 0);
  writer.write_big_endian(static_cast<std::int32_t>(metadata.variables.size()));
  writer.write_big_endian(static_cast<std::int32_t>(metadata.partition_key_indexes.size()));
  for (const std::uint16_t index : metadata.partition_key_indexes) {
    writer.write_big_endian(index);
  }
  write_columns(writer, metadata.variables, is_single_table);
  write_result_metadata(writer, metadata.result_columns, std::nullopt, metadata.result_columns.empty());
  return response;
}

Response encode_schema_change_result(const SchemaChange& change) {
  return append_schema_change(begin_result(ResultKind::schema_change), change);
}

Response encode_schema_change_event(const SchemaChange& change) {
  return append_schema_change(begin_event(EventType::schema_change), change);
}

Response encode_node_event(EventType type, std::string_view change, const Endpoint& endpoint) {
  Response response = begin_event(type);
  ByteWriter writer(response.body);
  write_string(writer, change);
  const Bytes address = serialize_inet(endpoint.host).value_or(Bytes(4, '\0'));
  writer.write_big_endian(static_cast<std::uint8_t>(address.size()));
  writer.write_raw(address);
  writer.write_big_endian<std::int32_t>(endpoint.port);
  return response;
}

void set_custom_payload(Response& response, std::string_view key, BytesView value) {
  Bytes payload = serialize_integer<std::uint16_t>(1);
  ByteWriter writer(payload);
  write_string(writer, key);
  write_value(writer, ValueView(value));
  response.body.insert(0, payload);
  response.flags |= custom_payload_flag;
}

void set_warning(Response& response, std::string_view text) {
  Bytes warnings = serialize_integer<std::uint16_t>(1);
  ByteWriter writer(warnings);
  write_string(writer, text);
  response.body.insert(0, warnings);
  response.flags |= warning_flag;
}

}  // namespace tabletdb::cql
