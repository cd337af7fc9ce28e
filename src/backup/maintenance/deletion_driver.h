// Drives one deletion on the leader's shard 0: removes one backup from the catalog, or those that
// exceed the retention, and then deletes the objects that this condemns (objects/backup_catalog.h). Every
// step can be repeated, and the backups that stay listed are whole after any of them.
#pragma once

#include "backup/jobs/running_job.h"

namespace tabletdb::backup {

// Returns when the job has finished or the driver must stop.
Task<> drive_deletion(BackupContext& context, RunningJob& job);

}  // namespace tabletdb::backup
