// Reads one segment, and divides its writes among the shards (write_replayer.h). Single shard.
#pragma once

#include "backup/backup_context.h"
#include "backup/replay/replay_messages.h"

namespace tabletdb::backup {

Task<Result<Acknowledgement>> replay_segment(BackupContext& context, ReplaySegmentRequest request,
                                             rpc::CallContext call);

}  // namespace tabletdb::backup
