#include "cql/protocol/compression.h"

#include <lz4.h>

#include "cql/limits.h"
#include "cql/values/value.h"

namespace tabletdb::cql {

namespace {

// A shorter body fits into one packet either way.
constexpr std::size_t min_compressed_body_bytes = 512;

}  // namespace

std::size_t get_decompression_bytes(BytesView prefix) {
  const std::size_t declared_bytes = ByteReader(prefix).read_big_endian<std::uint32_t>();
  return declared_bytes <= max_frame_body_bytes ? declared_bytes : 0;
}

CqlResult<Bytes> decompress_body(BytesView body) {
  Bytes output;
  if (body.empty()) {
    return output;  // Some drivers set the flag on a frame without a body.
  }
  ByteReader reader(body);
  const std::size_t declared_bytes = reader.read_big_endian<std::uint32_t>();
  if (declared_bytes > max_frame_body_bytes) {
    return make_cql_error(CqlErrorCode::invalid,
                          "The frame has {} bytes after decompression, but the limit is {}", declared_bytes,
                          max_frame_body_bytes);
  }
  const BytesView block = reader.get_remaining();
  output.resize(declared_bytes);
  const int output_bytes = LZ4_decompress_safe(block.data(), output.data(), static_cast<int>(block.size()),
                                               static_cast<int>(declared_bytes));
  if (reader.has_failed() || std::cmp_not_equal(output_bytes, declared_bytes)) {
    return make_cql_error(CqlErrorCode::protocol,
                          "Malformed LZ4 body of {} bytes: it does not decompress to the declared {} bytes",
                          body.size(), declared_bytes);
  }
  return output;
}

BytesView decompress_prefix(BytesView body, std::span<char> buffer) {
  if (body.size() <= compression_prefix_bytes) {
    return {};
  }
  const BytesView block = body.substr(compression_prefix_bytes);
  const int capacity = static_cast<int>(buffer.size());
  const int output_bytes = LZ4_decompress_safe_partial(block.data(), buffer.data(),
                                                       static_cast<int>(block.size()), capacity, capacity);
  return {buffer.data(), static_cast<std::size_t>(std::max(output_bytes, 0))};
}

std::optional<Bytes> compress_body(BytesView body) {
  if (body.size() < min_compressed_body_bytes) {
    return std::nullopt;
  }
  Bytes output = serialize_integer(static_cast<std::int32_t>(body.size()));
  output.resize_and_overwrite(body.size() - 1, [&](char* data, std::size_t capacity) {
    // The result is 0 if the block exceeds the capacity.
    return compression_prefix_bytes +
           LZ4_compress_default(body.data(), data + compression_prefix_bytes, static_cast<int>(body.size()),
                                static_cast<int>(capacity - compression_prefix_bytes));
  });
  return output.size() > compression_prefix_bytes ? std::optional(std::move(output)) : std::nullopt;
}

}  // namespace tabletdb::cql
