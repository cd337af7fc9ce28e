#pragma once

#include <algorithm>

#include "base/time.h"

namespace tabletdb::storage {

// The delay before background work is retried after `failure_count` consecutive failures.
[[nodiscard]] inline Duration get_backoff_delay(std::size_t failure_count) {
  return std::min<Duration>(25ms * (1U << std::min<std::size_t>(failure_count, 10)), 10s);
}

}  // namespace tabletdb::storage
