#pragma once

#include "repair/local_tablets.h"
#include "repair/replica_pull.h"

namespace tabletdb::repair {

// What a replica may lack.
struct PullScope {
  std::vector<DirtyRange> ranges;      // Ascending and disjoint.
  std::uint64_t missed_row_count = 0;  // As far as it is known.
  bool includes_repaired_data = false;
};

// Pulls the parts of scope.ranges in which the digests of the two replicas of `request` differ, under the
// newest record of `tablet`. Retries while the source responds.
Task<Result<>> pull_ranges(const coordinator::RequestContext& context, const LocalTablet& tablet,
                           PullPageRequest request, PullScope scope, std::stop_token stop);

}  // namespace tabletdb::repair
