// The time as of which a read decides what has expired. The replicas take their state at unknown instants of
// a round, and a write can renew a value right afterwards. So a result is valid only if it means the same in
// every second of its round. Then no data expires early, returns, or is missed although it was renewed.
#pragma once

#include "model/packed_result.h"
#include "runtime/runtime.h"

namespace tabletdb::coordinator {

// The seconds of cluster time in which replicas may have taken the state of a result. Inclusive.
struct ReadPeriod {
  WallSeconds first;
  WallSeconds last;
};

// An upper bound of the current second, which is last_expiry_time while the clock is not synchronized.
[[nodiscard]] WallSeconds get_last_possible_second(const Runtime& runtime);

// True if data of `result` is live in the first second of `period`, and has expired in its last.
[[nodiscard]] bool has_expiry_within(const PackedResult& result, ReadPeriod period);

// True if `repetition` has unchanged each partition of `result` with such data. If it was read after
// `period`, then no write has renewed that data, and `result` is valid in the last second.
[[nodiscard]] bool confirms_expiry(const PackedResult& repetition, const PackedResult& result,
                                   ReadPeriod period);

}  // namespace tabletdb::coordinator
