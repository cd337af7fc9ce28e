// A capture that is taken after a backup's snapshot time, as one that replaces a lost capture is, also has
// later writes. It may be used only if none of them has overwritten or deleted a value.
// FileInfo::overwrite_time covers the merges that the replica has done, and a scan of the stored files the
// merge that a restore will do. In a file that also has later writes, both report a merge of two earlier
// ones. So they can refuse a harmless capture, but accept no other.
//
// The checks fail with `not_found` if a capture may not be used. They run on the leader's shard 0.
#pragma once

#include "backup/jobs/running_job.h"
#include "backup/shard_messages.h"

namespace tabletdb::backup {

// The error for a range of `table_name` that can no longer be captured as it was, because of `reason`.
[[nodiscard]] std::unexpected<Error> make_changed_data_error(std::string_view table_name,
                                                             std::string_view reason);

// `topology` is from after the capture.
Task<Result<>> check_late_capture(const topology::Topology& topology, const TableSchema& schema,
                                  const Capture& capture, WallTime snapshot_time);

// Retries while the store or the nodes fail. REQUIRES: the store has every file of `manifest`.
Task<Result<>> scan_late_captures(BackupContext& context, RunningJob& job, const BackupManifest& manifest,
                                  GenerationLookup get_generation);

// The shard's side of scan_late_captures().
Task<Result<OverwriteScan>> scan_for_overwrites(BackupContext& context, OverwriteScanRequest request,
                                                rpc::CallContext call);

}  // namespace tabletdb::backup
