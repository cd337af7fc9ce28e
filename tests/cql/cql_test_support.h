// Matchers and frame builders for the CQL tests.
#pragma once

#include <gmock/gmock.h>

#include "runtime/random.h"
#include "tests/support/cql_frames.h"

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
