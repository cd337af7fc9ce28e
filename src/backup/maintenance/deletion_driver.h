// Drives one deletion on the leader's shard 0: removes the manifests of one backup, or of those that
// exceed the retention, and then the files that no manifest lists. Every step can be repeated, and the
// backups that stay listed are whole after any of them.
#pragma once

#include "backup/jobs/running_job.h"

namespace tabletdb::backup {

// Returns when the job has finished or the driver must stop.
Task<> drive_deletion(BackupContext& context, RunningJob& job);

}  // namespace tabletdb::backup
