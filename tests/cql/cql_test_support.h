// Matchers and frame builders for the CQL tests.
#pragma once

#include <gmock/gmock.h>

#include "cql/protocol/request.h"
#include "runtime/random.h"

namespace tabletdb::cql {

// NOLINTNEXTLINE(readability-identifier-naming): matchers follow GoogleTest's convention.
MATCHER_P2(FailsWithCql, code, message_substring, "") {
  if (arg.has_value()) {
    *result_listener << "which succeeded";
    return false;
  }
  *result_listener << fmt::format("which failed with code 0x{:04x}: {}", std::to_underlying(arg.error().code),
                                  arg.error().message);
  return arg.error().code == code && arg.error().message.contains(message_substring);
}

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

// Replaces, inserts, removes or duplicates a few random pieces.
inline Bytes mutate_bytes(Bytes bytes, Random& random) {
  for (std::size_t count = 1 + (random() % 3); count > 0; --count) {
    const std::size_t offset = random() % (bytes.size() + 1);
    const Bytes replacement = random() % 2 == 0 ? Bytes(random() % 2, static_cast<char>(random()))
                                                : bytes.substr(random() % (bytes.size() + 1), random() % 12);
    bytes.replace(offset, random() % 3, replacement);
  }
  return bytes;
}

}  // namespace tabletdb::cql
