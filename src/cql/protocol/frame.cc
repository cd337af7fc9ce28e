#include "cql/protocol/frame.h"

namespace tabletdb::cql {

namespace {

constexpr std::uint8_t response_bit = 0x80;

}  // namespace

std::optional<FrameHeader> decode_frame_header(BytesView input) {
  ByteReader reader(input);
  FrameHeader header;
  header.version = reader.read_big_endian<std::uint8_t>();
  header.flags = reader.read_big_endian<std::uint8_t>();
  header.stream = header.version <= 2 ? StreamId{reader.read_big_endian<std::uint8_t>()}
                                      : reader.read_big_endian<StreamId>();
  header.opcode = Opcode{reader.read_big_endian<std::uint8_t>()};
  header.body_bytes = reader.read_big_endian<std::int32_t>();
  return reader.has_failed() ? std::nullopt : std::optional(header);
}

CqlResult<> validate_frame_header(const FrameHeader& header) {
  if (const int version = header.version & ~response_bit; version != protocol_version) {
    // Drivers match the start and the end of this text to choose the next version.
    return make_cql_error(CqlErrorCode::protocol,
                          "Invalid or unsupported protocol version ({0}); the lowest supported version is "
                          "{1} and the greatest is {1}",
                          version, protocol_version);
  }
  if ((header.version & response_bit) != 0) {
    return make_cql_error(CqlErrorCode::protocol,
                          "Expected a request, but the frame is marked as a response");
  }
  if (header.body_bytes < 0) {
    return make_cql_error(CqlErrorCode::protocol, "The frame length {} is negative", header.body_bytes);
  }
  return {};
}

void append_response_header(Bytes& output, StreamId stream, Opcode opcode, std::size_t body_bytes,
                            std::uint8_t flags) {
  ByteWriter writer(output);
  writer.write_big_endian<std::uint8_t>(response_bit | protocol_version);
  writer.write_big_endian(flags);
  writer.write_big_endian(stream);
  writer.write_big_endian(std::to_underlying(opcode));
  writer.write_big_endian(static_cast<std::int32_t>(body_bytes));
}

void append_response_frame(Bytes& output, StreamId stream, Opcode opcode, BytesView body,
                           std::uint8_t flags) {
  append_response_header(output, stream, opcode, body.size(), flags);
  output += body;
}

BytesView read_string(ByteReader& reader) { return reader.read_raw(reader.read_big_endian<std::uint16_t>()); }

void write_string(ByteWriter& writer, BytesView text) {
  writer.write_big_endian(static_cast<std::uint16_t>(text.size()));
  writer.write_raw(text);
}

}  // namespace tabletdb::cql
