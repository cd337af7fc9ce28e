// Tells other clusters that a job writes or reads a backup. A lease is the object leases/BACKUP-CLUSTER-JOB
// with an expiry time, so the clocks of the clusters must agree to within a few minutes. Single shard.
#pragma once

#include "backup/jobs/running_job.h"

namespace tabletdb::backup {

// Renews the job's lease until `stop`, and then deletes it unless another leader continues the job. A job
// that may not write to the store runs without one.
Task<> hold_backup_lease(BackupContext& context, const RunningJob& job, std::stop_token stop);
// Returns the backups that other clusters use. Deletes the expired leases, and those of finished jobs.
Task<Result<std::set<BackupId>>> list_leased_backups(BackupContext& context, ObjectStore& store,
                                                     std::stop_token stop);

}  // namespace tabletdb::backup
