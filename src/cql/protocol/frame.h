// The frame header and the primitive notations of native protocol v4. Pure functions, safe on arbitrary
// input.
#pragma once

#include <optional>

#include "cql/cql_error.h"

namespace tabletdb::cql {

inline constexpr std::uint8_t protocol_version = 4;
inline constexpr std::string_view cql_version = "3.4.7";
inline constexpr std::size_t frame_header_bytes = 9;

using StreamId = std::int16_t;
inline constexpr StreamId event_stream = -1;

enum class Opcode : std::uint8_t {
  error = 0x00,
  startup = 0x01,
  ready = 0x02,
  authenticate = 0x03,
  options = 0x05,
  supported = 0x06,
  query = 0x07,
  result = 0x08,
  prepare = 0x09,
  execute = 0x0A,
  register_events = 0x0B,
  event = 0x0C,
  batch = 0x0D,
  auth_response = 0x0F,
  auth_success = 0x10,
};

inline constexpr std::uint8_t compression_flag = 0x01;
inline constexpr std::uint8_t tracing_flag = 0x02;
inline constexpr std::uint8_t custom_payload_flag = 0x04;
inline constexpr std::uint8_t warning_flag = 0x08;

struct FrameHeader {
  std::uint8_t version = protocol_version;  // With the direction bit.
  std::uint8_t flags = 0;
  StreamId stream = 0;
  Opcode opcode = Opcode::error;
  std::int32_t body_bytes = 0;
};

// Returns nothing if `input` is shorter than the header. Also reads the 8-byte header of versions 1 and 2,
// so that those clients get an answer.
[[nodiscard]] std::optional<FrameHeader> decode_frame_header(BytesView input);
// After a failure the start of the next frame is unknown, so the connection must close.
[[nodiscard]] CqlResult<> validate_frame_header(const FrameHeader& header);
void append_response_header(Bytes& output, StreamId stream, Opcode opcode, std::size_t body_bytes,
                            std::uint8_t flags);
void append_response_frame(Bytes& output, StreamId stream, Opcode opcode, BytesView body,
                           std::uint8_t flags = 0);

// Reads a [string] or [short bytes].
[[nodiscard]] BytesView read_string(ByteReader& reader);
// Writes a [string] or [short bytes]. REQUIRES: at most 65535 bytes.
void write_string(ByteWriter& writer, BytesView text);

}  // namespace tabletdb::cql
