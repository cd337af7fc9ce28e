// The client's side of the native protocol, for tests.
#pragma once

#include "cql/protocol/request.h"
#include "runtime/transport.h"

namespace tabletdb::cql {

inline Bytes encode_short_string(BytesView text) {
  return serialize_integer(static_cast<std::uint16_t>(text.size())) + Bytes(text);
}

inline Bytes encode_long_string(BytesView text) {
  return serialize_integer(static_cast<std::int32_t>(text.size())) + Bytes(text);
}

// The query parameters, at consistency level ONE with positional values.
inline Bytes encode_parameters(const std::vector<Bytes>& values = {}) {
  Bytes bytes = Bytes("\x00\x01\x01", 3) + serialize_integer(static_cast<std::uint16_t>(values.size()));
  for (const Bytes& value : values) {
    bytes += encode_long_string(value);
  }
  return bytes;
}

inline Bytes encode_startup_body() {
  return serialize_integer<std::uint16_t>(1) + encode_short_string("CQL_VERSION") +
         encode_short_string("3.0.0");
}

inline Bytes encode_request_frame(StreamId stream, Opcode opcode, BytesView body) {
  return Bytes("\x04\x00", 2) + serialize_integer(stream) + serialize_integer(std::to_underlying(opcode)) +
         encode_long_string(body);
}

// Returns the body of the next frame, or the error that it holds. `input` keeps the bytes that follow it.
inline Task<CqlResult<Bytes>> read_response(Connection& socket, Bytes& input) {
  std::optional<FrameHeader> header;
  while (!(header = decode_frame_header(input)) || input.size() < frame_header_bytes + header->body_bytes) {
    Bytes buffer(64 * kibibyte, '\0');
    const auto size = co_await socket.read_some(buffer);
    if (!size) {
      co_return make_cql_error(CqlErrorCode::server, "the connection is closed");
    }
    input.append(buffer, 0, *size);
  }
  const Bytes body = input.substr(frame_header_bytes, header->body_bytes);
  input.erase(0, frame_header_bytes + body.size());
  if (header->opcode != Opcode::error) {
    co_return body;
  }
  ByteReader reader(body);
  co_return std::unexpected(CqlError{CqlErrorCode{reader.read_big_endian<std::int32_t>()},
                                     std::string(read_string(reader)), Bytes(reader.get_remaining())});
}

}  // namespace tabletdb::cql
