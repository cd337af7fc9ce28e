// Checks every object of a backup against its size and checksum. The leader's shard 0 hands the files out to
// all shards; a new leader starts again.
#pragma once

#include "backup/jobs/running_job.h"
#include "backup/shard_messages.h"

namespace tabletdb::backup {

// Returns when the job has finished or the driver must stop.
Task<> drive_verification(BackupContext& context, RunningJob& job);

Task<Result<FileVerification>> verify_file(BackupContext& context, VerifyFileRequest request,
                                           rpc::CallContext call);

}  // namespace tabletdb::backup
