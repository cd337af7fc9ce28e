#pragma once

#include "runtime/retry.h"

namespace tabletdb::storage {

// For flushes, compactions and other background work. With its jitter, no delay exceeds 10 s.
inline constexpr RetryPolicy background_retry_policy{25ms, 6666ms};

}  // namespace tabletdb::storage
