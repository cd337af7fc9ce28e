// The operator's calls: they check a request and create the record of its job. Run on shard 0 of any node.
#pragma once

#include "backup/backup_context.h"
#include "backup/replay/replay_messages.h"
#include "backup/shard_messages.h"

namespace tabletdb::backup {

// A record with a new id.
[[nodiscard]] JobRecord make_job(BackupContext& context, JobKind kind, std::string location);
// Checks the location, selects the tables as `request` says and stores the job.
Task<Result<JobStatus>> admit_backup(BackupContext& context, JobRecord job, StartBackupRequest request,
                                     rpc::CallContext call);

Task<Result<JobStatus>> start_backup(BackupContext& context, StartBackupRequest request,
                                     rpc::CallContext call);
Task<Result<JobStatus>> start_restore(BackupContext& context, StartRestoreRequest request,
                                      rpc::CallContext call);
Task<Result<JobStatus>> start_recovery(BackupContext& context, StartRecoveryRequest request,
                                       rpc::CallContext call);
Task<Result<JobStatus>> start_verification(BackupContext& context, StartVerificationRequest request,
                                           rpc::CallContext call);
Task<Result<JobStatus>> start_deletion(BackupContext& context, StartDeletionRequest request,
                                       rpc::CallContext call);
Task<Result<JobStatus>> cancel_job(BackupContext& context, CancelJobRequest request, rpc::CallContext call);
Task<Result<StoredBackupList>> list_backups(BackupContext& context, ListBackupsRequest request,
                                            rpc::CallContext call);
Task<Result<JobList>> list_jobs(BackupContext& context, ListJobsRequest request, rpc::CallContext call);
Task<Result<LocationCheck>> check_location(BackupContext& context, CheckLocationRequest request,
                                           rpc::CallContext call);

}  // namespace tabletdb::backup
