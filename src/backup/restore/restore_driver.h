// Drives one restore on the leader's shard 0: creates the tables in the state `restoring`, has every replica
// import its files, and then lets all tables serve, or drops all of them. Every step can be repeated.
#pragma once

#include "backup/jobs/running_job.h"

namespace tabletdb::backup {

// Returns when the job has finished or the driver must stop.
Task<> drive_restore(BackupContext& context, RunningJob& job);

}  // namespace tabletdb::backup
