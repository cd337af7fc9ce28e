// GoogleTest matchers for Result<T>.
#pragma once

#include <gmock/gmock.h>

#include "base/result.h"

namespace tabletdb::test {

// NOLINTBEGIN(readability-identifier-naming): matchers follow GoogleTest's convention.
MATCHER_P2(FailsWith, code, message_substring, "") {
  if (arg.has_value()) {
    *result_listener << "which succeeded";
    return false;
  }
  *result_listener << "which failed with code " << static_cast<int>(arg.error().code) << ": "
                   << arg.error().message;
  return arg.error().code == code && arg.error().message.contains(message_substring);
}

inline auto FailsWith(ErrorCode code) { return FailsWith(code, ""); }
// NOLINTEND(readability-identifier-naming)

}  // namespace tabletdb::test
