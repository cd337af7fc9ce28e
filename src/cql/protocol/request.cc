#include "cql/protocol/request.h"

#include <algorithm>

namespace tabletdb::cql {

namespace {

constexpr std::uint8_t values_flag = 0x01;
constexpr std::uint8_t skip_metadata_flag = 0x02;
constexpr std::uint8_t page_size_flag = 0x04;
constexpr std::uint8_t paging_state_flag = 0x08;
constexpr std::uint8_t serial_consistency_flag = 0x10;
constexpr std::uint8_t default_timestamp_flag = 0x20;
constexpr std::uint8_t value_names_flag = 0x40;

// Other requests ignore the tracing flag.
constexpr std::array traceable_opcodes{Opcode::query, Opcode::prepare, Opcode::execute, Opcode::batch};

// Calls `read_element` for each element of a sequence with a [short] count.
template <typename Function>
void read_sequence(ByteReader& reader, Function read_element) {
  for (auto count = reader.read_big_endian<std::uint16_t>(); count > 0 && !reader.has_failed(); --count) {
    read_element();
  }
}

BytesView read_long_string(ByteReader& reader) {
  return reader.read_raw(reader.read_big_endian<std::uint32_t>());
}

// Reads a [bytes]. Null, which is any negative length, is returned as empty.
BytesView read_bytes(ByteReader& reader) {
  return reader.read_raw(std::max(reader.read_big_endian<std::int32_t>(), 0));
}

Consistency read_consistency(ByteReader& reader) {
  const auto code = reader.read_big_endian<std::uint16_t>();
  if (code > std::to_underlying(Consistency::local_one)) {
    throw_error(CqlErrorCode::protocol, "Unknown consistency level 0x{:04x}", code);
  }
  return Consistency{code};
}

BoundValues read_bound_values(ByteReader& reader, bool has_names) {
  BoundValues bound;
  const std::size_t count = ByteReader(reader).read_big_endian<std::uint16_t>();
  bound.values.reserve(std::min(count, reader.get_remaining().size() / sizeof(std::int32_t)));
  read_sequence(reader, [&] {
    if (has_names) {
      bound.names.push_back(read_string(reader));
    }
    bound.values.push_back(read_value(reader));
  });
  return bound;
}

// `bound` is null for a BATCH, which has only the serial consistency and the timestamp.
QueryOptions read_query_options(ByteReader& reader, BoundValues* bound) {
  QueryOptions options{.consistency = read_consistency(reader)};
  const auto flags = reader.read_big_endian<std::uint8_t>();
  const std::uint8_t known_flags = bound != nullptr ? 0x7F : serial_consistency_flag | default_timestamp_flag;
  if ((flags & ~known_flags) != 0) {
    throw_error(CqlErrorCode::protocol, "Unsupported query flags 0x{:02x}", flags & ~known_flags);
  }
  if (bound != nullptr && (flags & values_flag) != 0) {
    *bound = read_bound_values(reader, (flags & value_names_flag) != 0);
  }
  options.skips_metadata = (flags & skip_metadata_flag) != 0;
  if ((flags & page_size_flag) != 0) {
    if (const auto page_size = reader.read_big_endian<std::int32_t>(); page_size > 0) {
      options.page_size = page_size;
    }
  }
  if ((flags & paging_state_flag) != 0) {
    if (const BytesView state = read_bytes(reader); !state.empty()) {
      options.paging_state = state;
    }
  }
  if ((flags & serial_consistency_flag) != 0) {
    options.serial_consistency = read_consistency(reader);
  }
  if ((flags & default_timestamp_flag) != 0) {
    options.default_timestamp = reader.read_big_endian<Timestamp>();
    options.has_client_timestamp = true;
    if (options.default_timestamp == no_timestamp) {
      throw_error(CqlErrorCode::protocol, "The default timestamp {} is out of range", no_timestamp);
    }
  }
  return options;
}

StatementCall read_statement_call(ByteReader& reader, bool is_prepared) {
  return {is_prepared, is_prepared ? read_string(reader) : read_long_string(reader)};
}

StatementRequest read_statement_request(ByteReader& reader, bool is_prepared) {
  StatementRequest request{read_statement_call(reader, is_prepared)};
  request.options = read_query_options(reader, &request.call.bound);
  // Protocol v4 does not say which columns the client has cached for a prepared statement. If they are from
  // before a schema change, it would read the values under the wrong names and types.
  request.options.skips_metadata &= !is_prepared;
  return request;
}

BatchRequest read_batch(ByteReader& reader) {
  const auto type = ast::BatchKind{reader.read_big_endian<std::uint8_t>()};
  if (type > ast::BatchKind::counter) {
    throw_error(CqlErrorCode::protocol, "Unknown batch type {}", std::to_underlying(type));
  }
  BatchRequest request{.kind = type};
  read_sequence(reader, [&] {
    const auto kind = reader.read_big_endian<std::uint8_t>();
    if (kind > 1) {
      throw_error(CqlErrorCode::protocol, "Unknown batch statement kind {}", kind);
    }
    request.calls.push_back(read_statement_call(reader, kind == 1));
    request.calls.back().bound = read_bound_values(reader, false);
  });
  request.options = read_query_options(reader, nullptr);
  return request;
}

StartupRequest read_startup(ByteReader& reader) {
  StartupRequest request;
  read_sequence(reader, [&] {
    const std::string_view key = read_string(reader);
    request.options[key] = read_string(reader);
  });
  return request;
}

RegisterRequest read_register(ByteReader& reader) {
  RegisterRequest request;
  read_sequence(reader, [&] {
    const std::string_view name = read_string(reader);
    if (const auto match = std::ranges::find(event_type_names, name); match != event_type_names.end()) {
      request.event_types.set(match - event_type_names.begin());
    } else if (!reader.has_failed()) {
      throw_error(CqlErrorCode::protocol, "Unknown event type '{}'", name);
    }
  });
  return request;
}

Request read_body(ByteReader& reader, Opcode opcode) {
  switch (opcode) {
    case Opcode::options:
      return OptionsRequest{};
    case Opcode::startup:
      return read_startup(reader);
    case Opcode::auth_response:
      return LoginRequest{read_bytes(reader)};
    case Opcode::register_events:
      return read_register(reader);
    case Opcode::prepare:
      return PrepareRequest{read_long_string(reader)};
    case Opcode::query:
    case Opcode::execute:
      return read_statement_request(reader, opcode == Opcode::execute);
    case Opcode::batch:
      return read_batch(reader);
    default:
      throw_error(CqlErrorCode::protocol, "Unexpected opcode 0x{:02x}", std::to_underlying(opcode));
  }
}

}  // namespace

CqlResult<Request> decode_request(const FrameHeader& header, BytesView body) {
  return catch_cql_error([&] {
    if (header.stream < 0) {
      throw_error(CqlErrorCode::protocol, "The stream id {} of a request is negative", header.stream);
    }
    if ((header.flags & compression_flag) != 0) {
      throw_error(CqlErrorCode::protocol, "The frame is compressed, but no compression was negotiated");
    }
    if ((header.flags & tracing_flag) != 0 && std::ranges::contains(traceable_opcodes, header.opcode)) {
      throw_unsupported("query tracing");
    }
    ByteReader reader(body);
    if ((header.flags & custom_payload_flag) != 0) {
      read_sequence(reader, [&] {
        std::ignore = read_string(reader);
        read_bytes(reader);
      });
    }
    Request request = read_body(reader, header.opcode);
    if (reader.has_failed() || !reader.get_remaining().empty()) {
      throw_error(CqlErrorCode::protocol, "Malformed body of {} bytes for opcode 0x{:02x}: {}", body.size(),
                  std::to_underlying(header.opcode),
                  reader.has_failed() ? "a field is truncated or has an invalid length"
                                      : "bytes follow the last field");
    }
    return request;
  });
}

}  // namespace tabletdb::cql
