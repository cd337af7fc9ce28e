// Drives one backup on the leader's shard 0: captures, waits for the shards' uploads, and repeats that for
// the captures whose files did not reach the store. Only a listing of the store decides that the backup is
// complete, so a lost pin, a lost message or a second driver can cost time but not data.
#pragma once

#include "backup/jobs/running_job.h"

namespace tabletdb::backup {

// Returns when the job has finished or the driver must stop.
Task<> drive_backup(BackupContext& context, RunningJob& job);

}  // namespace tabletdb::backup
