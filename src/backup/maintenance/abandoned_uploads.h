// Frees the parts of the uploads that a crash or an outage of the store has interrupted. Single shard.
#pragma once

#include "backup/store/object_store.h"
#include "runtime/logger.h"

namespace tabletdb::backup {

// Does nothing while the location has an incomplete backup. A failure is only logged, because the next backup
// or deletion tries again.
Task<> abort_abandoned_uploads(ObjectStore& store, const Logger& logger, std::stop_token stop);

}  // namespace tabletdb::backup
