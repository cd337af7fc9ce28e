// Evaluates one ScanRequest on the memtables and files of a replica. Single shard.
#pragma once

#include "runtime/runtime.h"
#include "scan/scan_plan.h"
#include "storage/read/scan_sources.h"

namespace tabletdb::scan {

struct ScanLimits {
  Token last_token = max_token;  // Of the request and the replica.
  // The scan ends with the segment in which it reaches one of these. At twice that, it ends with the token.
  std::uint64_t row_count = 8'000'000;  // Including dead rows.
  Duration duration = 250ms;
  TimePoint deadline = no_deadline;  // A segment that is open then is refused.
  std::size_t memory_bytes = 16 * mebibyte;
};

// Returns at least one segment. Fails with the errors of the files, with `cancelled`, and with `unsupported`
// if the rows are too large for limits.memory_bytes.
Task<Result<std::vector<messages::ScanSegment>>> scan_replica(Runtime& runtime, const ScanPlan& plan,
                                                              storage::ScanSources sources, ScanLimits limits,
                                                              std::stop_token stop);

}  // namespace tabletdb::scan
