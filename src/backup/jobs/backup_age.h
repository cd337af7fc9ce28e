// How far back a restore would go, by the records of the jobs. Single shard.
#pragma once

#include "backup/backup_context.h"

namespace tabletdb::backup {

Task<Result<BackupAge>> get_backup_age(BackupContext& context, BackupAgeRequest request,
                                       rpc::CallContext call);

}  // namespace tabletdb::backup
