// Evaluates one ScanRequest on the memtables and files of a replica. Single shard.
#pragma once

#include "runtime/runtime.h"
#include "scan/scan_plan.h"
#include "storage/read/scan_sources.h"

namespace tabletdb::scan {

struct ScanLimits {
  Token last_token = max_token;  // Of the request and the replica.
  // The scan ends with the segment in which it reaches one of these. At twice that, it ends with the token.
  std::uint64_t row_count = 16'000'000;  // Including dead rows.
  Duration duration = 250ms;
  TimePoint deadline = no_deadline;  // A segment that is open then is refused.
  Duration step_duration = 20ms;     // So is one whose rows hold up the shard for longer.
  std::size_t memory_bytes = 16 * mebibyte;
};

// Sets the segments and the stored digest of the response. Fails with the errors of the files, with
// `cancelled`, and with `unsupported` if the rows are too large for limits.memory_bytes.
// REQUIRES: the memtable streams are for get_stream_ranges(plan).
Task<Result<messages::ScanResponse>> scan_replica(Runtime& runtime, const ScanPlan& plan,
                                                  storage::ScanSources sources, ScanLimits limits,
                                                  std::stop_token stop);

// A stored digest covers all rows, so the memtables must then yield those that the statement leaves out too.
[[nodiscard]] std::vector<ClusteringRange> get_stream_ranges(const ScanPlan& plan);

}  // namespace tabletdb::scan
