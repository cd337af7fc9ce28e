#pragma once

#include "repair/local_tablets.h"
#include "repair/replica_pull.h"

namespace tabletdb::repair {

// Pulls every page of request.range under the newest record of `tablet`, and retries while the source
// responds.
Task<Result<>> pull_range(const coordinator::RequestContext& context, const LocalTablet& tablet,
                          PullPageRequest request, bool includes_repaired_data, std::stop_token stop);

}  // namespace tabletdb::repair
