#pragma once

#include "runtime/retry.h"

namespace tabletdb::storage {

// For flushes, compactions and other background work.
inline constexpr RetryPolicy background_retry_policy{25ms, 10s};

}  // namespace tabletdb::storage
