#include "bench/protocol.h"

#include <charconv>
#include <utility>

namespace tabletdb::bench {

namespace {

constexpr std::uint32_t max_body_bytes = 256 * mebibyte;
constexpr std::int32_t page_row_count = 5000;  // The drivers' default.

constexpr std::uint8_t frame_has_custom_payload = 0x04;
constexpr std::uint8_t frame_has_warnings = 0x08;

constexpr std::uint8_t query_has_values = 0x01;
constexpr std::uint8_t query_skips_metadata = 0x02;
constexpr std::uint8_t query_has_page_size = 0x04;
constexpr std::uint8_t query_has_paging_state = 0x08;
constexpr std::uint8_t query_has_timestamp = 0x20;

constexpr std::uint32_t rows_have_global_table = 0x01;
constexpr std::uint32_t rows_have_more_pages = 0x02;
constexpr std::uint32_t rows_have_no_metadata = 0x04;
constexpr std::uint16_t custom_type_id = 0x00;
constexpr std::uint16_t list_type_id = 0x20;  // The first composite type.
constexpr std::uint16_t map_type_id = 0x21;
constexpr std::uint16_t set_type_id = 0x22;

constexpr std::string_view tablet_routing_option = "TABLETS_ROUTING_V1";
constexpr std::uint32_t max_shard_count = 1024;

constexpr std::uint32_t already_exists_code = 0x2400;
constexpr std::uint32_t unprepared_code = 0x2500;

enum class ResultKind : std::uint8_t { void_result = 1, rows = 2, prepared = 4 };

Result<> read_result_kind(ByteReader& reader, ResultKind expected) {
  if (const auto kind = reader.read_big_endian<std::int32_t>(); kind != std::to_underlying(expected)) {
    return make_error(ErrorCode::corruption, "the RESULT has kind {}, expected {}", kind,
                      std::to_underlying(expected));
  }
  return {};
}

// Returns the tablet payload.
BytesView read_frame_extensions(ByteReader& reader, std::uint8_t flags) {
  BytesView tablet_payload;
  if ((flags & frame_has_warnings) != 0) {
    for (int count = reader.read_big_endian<std::uint16_t>(); count > 0; --count) {
      read_short_bytes(reader);
    }
  }
  if ((flags & frame_has_custom_payload) != 0) {
    for (int count = reader.read_big_endian<std::uint16_t>(); count > 0; --count) {
      const BytesView key = read_short_bytes(reader);
      const BytesView value = read_value(reader);
      tablet_payload = key == "tablets-routing-v1" ? value : tablet_payload;
    }
  }
  return tablet_payload;
}

void skip_column_metadata(ByteReader& reader, std::uint32_t flags, std::uint32_t column_count) {
  const auto check_scalar_type = [&](std::uint16_t type) {
    if (type == custom_type_id || type >= list_type_id) {
      reader.set_failed();
    }
  };
  for (std::uint32_t column = 0; column < column_count && !reader.has_failed(); ++column) {
    if (column == 0 || (flags & rows_have_global_table) == 0) {
      read_short_bytes(reader);  // Keyspace.
      read_short_bytes(reader);  // Table.
    }
    read_short_bytes(reader);  // Column name.
    const auto type = reader.read_big_endian<std::uint16_t>();
    if (type == map_type_id) {
      check_scalar_type(reader.read_big_endian<std::uint16_t>());
    }
    const bool is_collection = type == list_type_id || type == map_type_id || type == set_type_id;
    check_scalar_type(is_collection ? reader.read_big_endian<std::uint16_t>() : type);
  }
}

Error decode_error(ByteReader& reader) {
  const auto code = reader.read_big_endian<std::uint32_t>();
  Error error{ErrorCode::unavailable, fmt::format("CQL error {:#06x}: {}", code, read_short_bytes(reader))};
  if (code == unprepared_code) {
    error.code = ErrorCode::not_found;
  } else if (code == already_exists_code) {
    error.code = ErrorCode::already_exists;
  }
  return error;
}

}  // namespace

void append_frame(Bytes& output, const Frame& frame) {
  ByteWriter writer(output);
  writer.write_big_endian(frame.version);
  writer.write_big_endian(frame.flags);
  writer.write_big_endian(frame.stream);
  writer.write_big_endian(std::to_underlying(frame.opcode));
  write_value(writer, frame.body);
}

Result<std::optional<Frame>> take_frame(BytesView& input, std::uint8_t expected_version) {
  ByteReader reader(input);
  Frame frame{reader.read_big_endian<std::uint8_t>(), reader.read_big_endian<std::uint8_t>(),
              reader.read_big_endian<std::int16_t>(), Opcode{reader.read_big_endian<std::uint8_t>()}};
  const auto body_bytes = reader.read_big_endian<std::uint32_t>();
  if (!reader.has_failed() && (frame.version != expected_version || body_bytes > max_body_bytes)) {
    return make_error(ErrorCode::corruption, "not a CQL v4 frame: version byte {:#04x}, body of {} bytes",
                      frame.version, body_bytes);
  }
  frame.body = reader.read_raw(body_bytes);
  if (reader.has_failed()) {
    return std::nullopt;
  }
  input = reader.get_remaining();
  return frame;
}

void write_short_bytes(ByteWriter& writer, BytesView bytes) {
  writer.write_big_endian(static_cast<std::uint16_t>(bytes.size()));
  writer.write_raw(bytes);
}

BytesView read_short_bytes(ByteReader& reader) {
  return reader.read_raw(reader.read_big_endian<std::uint16_t>());
}

void write_value(ByteWriter& writer, BytesView bytes) {
  writer.write_big_endian(static_cast<std::uint32_t>(bytes.size()));
  writer.write_raw(bytes);
}

BytesView read_value(ByteReader& reader) {
  const auto size = reader.read_big_endian<std::int32_t>();
  return size < 0 ? BytesView() : reader.read_raw(size);
}

BytesView read_encoded_values(ByteReader& reader, int count) {
  const BytesView start = reader.get_remaining();
  for (; count > 0; --count) {
    read_value(reader);
  }
  return start.substr(0, start.size() - reader.get_remaining().size());
}

std::vector<BytesView> split_collection(BytesView collection) {
  ByteReader reader(collection);
  reader.read_big_endian<std::int32_t>();  // The element count.
  std::vector<BytesView> elements;
  while (!reader.has_failed() && !reader.get_remaining().empty()) {
    elements.push_back(read_value(reader));
  }
  return elements;
}

Bytes encode_login(std::string_view role, std::string_view password) {
  Bytes body;
  ByteWriter writer(body);
  write_value(writer, fmt::format("{0}{1}{0}{2}", '\0', role, password));
  return body;
}

Bytes encode_startup(bool requests_tablet_payloads, std::string_view application) {
  Bytes body;
  ByteWriter writer(body);
  writer.write_big_endian<std::uint16_t>(requests_tablet_payloads ? 3 : 2);
  write_short_bytes(writer, "CQL_VERSION");
  write_short_bytes(writer, "3.0.0");
  write_short_bytes(writer, "APPLICATION_NAME");
  write_short_bytes(writer, application);
  if (requests_tablet_payloads) {
    write_short_bytes(writer, tablet_routing_option);
    write_short_bytes(writer, "");
  }
  return body;
}

Bytes encode_prepare(std::string_view statement) {
  Bytes body;
  ByteWriter writer(body);
  write_value(writer, statement);
  return body;
}

Bytes encode_query(std::string_view statement) {
  Bytes body = encode_prepare(statement);
  ByteWriter writer(body);
  writer.write_big_endian<std::uint16_t>(std::to_underlying(Consistency::one));
  writer.write_big_endian<std::uint8_t>(0);
  return body;
}

Bytes encode_execute(BytesView statement_id, const ExecuteParameters& parameters, WallTime timestamp) {
  constexpr std::size_t fixed_field_bytes = 23;
  Bytes body;
  body.reserve(fixed_field_bytes + statement_id.size() + parameters.values.bytes.size());
  ByteWriter writer(body);
  write_short_bytes(writer, statement_id);
  writer.write_big_endian<std::uint16_t>(std::to_underlying(parameters.consistency));
  writer.write_big_endian<std::uint8_t>(query_has_values | query_skips_metadata | query_has_page_size |
                                        query_has_timestamp |
                                        (parameters.paging_state.empty() ? 0 : query_has_paging_state));
  writer.write_big_endian(parameters.values.count);
  writer.write_raw(parameters.values.bytes);
  writer.write_big_endian(page_row_count);
  if (!parameters.paging_state.empty()) {
    write_value(writer, parameters.paging_state);
  }
  writer.write_big_endian<std::int64_t>(timestamp.time_since_epoch().count());
  return body;
}

Bytes encode_batch(BytesView statement_id, const ExecuteParameters& parameters) {
  constexpr std::uint8_t unlogged_batch_type = 1;
  constexpr std::uint8_t prepared_statement_kind = 1;
  Bytes body;
  ByteWriter writer(body);
  writer.write_big_endian(unlogged_batch_type);
  writer.write_big_endian(parameters.batch_size);
  ByteReader reader(parameters.values.bytes);
  for (std::size_t index = 0; index < parameters.batch_size; ++index) {
    writer.write_big_endian(prepared_statement_kind);
    write_short_bytes(writer, statement_id);
    writer.write_big_endian(parameters.values.count);
    writer.write_raw(read_encoded_values(reader, parameters.values.count));
  }
  writer.write_big_endian<std::uint16_t>(std::to_underlying(parameters.consistency));
  writer.write_big_endian<std::uint8_t>(0);
  return body;
}

Result<Bytes> decode_response(const Frame& frame) {
  ByteReader reader(frame.body);
  read_frame_extensions(reader, frame.flags);
  switch (frame.opcode) {
    case Opcode::ready:
    case Opcode::authenticate:
    case Opcode::auth_success:
    case Opcode::supported:
    case Opcode::result:
      return Bytes(reader.get_remaining());
    case Opcode::error:
      return std::unexpected(decode_error(reader));
    default:
      return make_error(ErrorCode::corruption, "unexpected response opcode {:#04x}",
                        std::to_underlying(frame.opcode));
  }
}

BytesView find_tablet_payload(const Frame& frame) {
  ByteReader reader(frame.body);
  return read_frame_extensions(reader, frame.flags);
}

Result<Sharding> decode_supported(BytesView body) {
  ByteReader reader(body);
  Sharding sharding;
  for (int key_count = reader.read_big_endian<std::uint16_t>(); key_count > 0; --key_count) {
    const BytesView key = read_short_bytes(reader);
    sharding.has_tablets |= key == tablet_routing_option;
    for (int value_count = reader.read_big_endian<std::uint16_t>(); value_count > 0; --value_count) {
      const BytesView value = read_short_bytes(reader);
      if (key == "SCYLLA_SHARD" || key == "SCYLLA_NR_SHARDS") {
        std::from_chars(value.begin(), value.end(),
                        key == "SCYLLA_SHARD" ? sharding.shard : sharding.shard_count);
      }
    }
  }
  if (reader.has_failed() || sharding.shard >= sharding.shard_count ||
      sharding.shard_count > max_shard_count) {
    return make_error(ErrorCode::corruption, "malformed SUPPORTED body of {} bytes: shard={}, shard_count={}",
                      body.size(), sharding.shard, sharding.shard_count);
  }
  return sharding;
}

Result<RowsPage> decode_rows(BytesView result) {
  ByteReader reader(result);
  RETURN_IF_ERROR(read_result_kind(reader, ResultKind::rows));
  const auto flags = reader.read_big_endian<std::uint32_t>();
  const auto column_count = reader.read_big_endian<std::uint32_t>();
  RowsPage page;
  if ((flags & rows_have_more_pages) != 0) {
    page.paging_state = read_value(reader);
  }
  if ((flags & rows_have_no_metadata) == 0) {
    skip_column_metadata(reader, flags, column_count);
  }
  page.row_count = reader.read_big_endian<std::uint32_t>();
  page.rows = reader.get_remaining();
  if (reader.has_failed()) {
    return make_error(ErrorCode::corruption, "malformed metadata in a RESULT of {} bytes", result.size());
  }
  return page;
}

Result<Bytes> decode_statement_id(BytesView result) {
  ByteReader reader(result);
  RETURN_IF_ERROR(read_result_kind(reader, ResultKind::prepared));
  return Bytes(read_short_bytes(reader));
}

Result<> decode_void(BytesView result) {
  ByteReader reader(result);
  return read_result_kind(reader, ResultKind::void_result);
}

}  // namespace tabletdb::bench
