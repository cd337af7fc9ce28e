// The operator's calls: they check a request and create the record of its job. Run on shard 0 of any node.
#pragma once

#include "backup/backup_context.h"
#include "backup/shard_messages.h"

namespace tabletdb::backup {

Task<Result<JobStatus>> start_backup(BackupContext& context, StartBackupRequest request,
                                     rpc::CallContext call);
Task<Result<JobStatus>> start_restore(BackupContext& context, StartRestoreRequest request,
                                      rpc::CallContext call);
Task<Result<JobList>> list_jobs(BackupContext& context, ListJobsRequest request, rpc::CallContext call);
Task<Result<LocationCheck>> check_location(BackupContext& context, CheckLocationRequest request,
                                           rpc::CallContext call);

}  // namespace tabletdb::backup
