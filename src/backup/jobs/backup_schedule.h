// The cluster's one backup schedule. Its record in etcd is the whole state, so any leader continues it. The
// record follows the settings in the cluster record, which survive a loss of etcd. Runs on shard 0.
#pragma once

#include "backup/backup_context.h"

namespace tabletdb::backup {

// Until `stop`, starts each backup that is due once the previous one has ended, and a deletion that applies
// the retention after each complete one.
Task<> run_schedule(BackupContext& context, std::stop_token stop);

Task<Result<ScheduleResponse>> set_schedule(BackupContext& context, SetScheduleRequest request,
                                            rpc::CallContext call);
Task<Result<ScheduleResponse>> get_schedule(BackupContext& context, GetScheduleRequest request,
                                            rpc::CallContext call);
Task<Result<ScheduleResponse>> clear_schedule(BackupContext& context, ClearScheduleRequest request,
                                              rpc::CallContext call);

}  // namespace tabletdb::backup
