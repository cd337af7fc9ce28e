// The second as of which a read decides what has expired. It has begun in cluster time, and no earlier read
// through any coordinator has seen data expire after it, so no data expires early or returns.
#pragma once

#include "model/packed_result.h"
#include "runtime/runtime.h"

namespace tabletdb::coordinator {

// The fast path: returns nothing unless both bounds of the cluster time are in one second.
[[nodiscard]] std::optional<WallSeconds> try_get_read_time(const Runtime& runtime);
// Waits only if `result` has data that may or may not have expired, and then fails with `unavailable` if the
// node does not know the cluster time. REQUIRES: the arguments outlive the task.
Task<Result<WallSeconds>> wait_for_read_time(const Runtime& runtime, const PackedResult& result);
// True if a read took at least a second, and its `result` has data that expired meanwhile. A write may have
// replaced that data before it expired, so the caller reads again, but only once, since every read may be
// slow.
[[nodiscard]] bool has_expired_during_read(const PackedResult& result, WallSeconds read_time,
                                           Duration read_duration);

}  // namespace tabletdb::coordinator
