// The shard's side of a capture. Single shard.
#pragma once

#include "backup/capture/memtable_upload.h"

namespace tabletdb::backup {

Task<Result<CaptureResponse>> capture_replica(BackupContext& context, MemtableUploader& uploader,
                                              CaptureRequest request, rpc::CallContext call);

}  // namespace tabletdb::backup
