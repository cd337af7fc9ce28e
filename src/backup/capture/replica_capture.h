// The shard's side of a capture. Single shard.
#pragma once

#include "backup/backup_context.h"
#include "backup/shard_messages.h"

namespace tabletdb::backup {

Task<Result<CaptureResponse>> capture_replica(BackupContext& context, CaptureRequest request,
                                              rpc::CallContext call);

}  // namespace tabletdb::backup
