// The LZ4 compression of frame bodies: the decompressed size as an [int], then one LZ4 block. Pure functions,
// safe on arbitrary input.
#pragma once

#include <span>

#include "cql/protocol/frame.h"

namespace tabletdb::cql {

inline constexpr std::string_view compression_algorithm = "lz4";
inline constexpr std::size_t compression_prefix_bytes = sizeof(std::int32_t);

// The bytes that decompress_body() allocates for a body that starts with `prefix`. Never more than
// max_frame_body_bytes.
[[nodiscard]] std::size_t get_decompression_bytes(BytesView prefix);
// Fails with `invalid` past max_frame_body_bytes, and with `protocol` for a malformed body.
[[nodiscard]] CqlResult<Bytes> decompress_body(BytesView body);
// Returns as much of the decompressed body as fits `buffer`, or less if `body` is truncated or malformed.
[[nodiscard]] BytesView decompress_prefix(BytesView body, std::span<char> buffer);
// Returns nothing unless the result is smaller than `body`.
[[nodiscard]] std::optional<Bytes> compress_body(BytesView body);

}  // namespace tabletdb::cql
