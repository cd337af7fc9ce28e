// Tells other clusters that a job writes or reads a backup. A lease is the object leases/BACKUP-CLUSTER-JOB
// with an expiry time, so the clocks of the clusters must agree to within a few minutes. Single shard.
#pragma once

#include "backup/jobs/running_job.h"

namespace tabletdb::backup {

// JobStore::create_job(), after the first write of the job's lease. Only a backup fails without that.
Task<Result<>> create_leased_job(BackupContext& context, ObjectStore& store, const JobRecord& job,
                                 std::stop_token store_stop, std::stop_token stop);
// False if `result` of create_leased_job() proves that the job has no record.
[[nodiscard]] bool may_job_exist(const Result<>& result);
// Waits for etcd, and deletes the pending manifest and the lease of `job` if it has no record.
// REQUIRES: create_leased_job() has returned.
Task<> resolve_unconfirmed_backup(BackupContext& context, JobRecord job, std::stop_token stop);
// Renews the job's lease until `stop`, and then deletes it unless another leader continues the job. A job
// that may not write to the store runs without one.
Task<> hold_backup_lease(BackupContext& context, const RunningJob& job, std::stop_token stop);
// Returns the backups that other clusters use. Deletes the expired leases, and those of finished jobs.
Task<Result<std::set<BackupId>>> list_leased_backups(BackupContext& context, ObjectStore& store,
                                                     std::stop_token stop);

}  // namespace tabletdb::backup
