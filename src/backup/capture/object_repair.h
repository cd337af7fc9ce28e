// A shard releases a file as soon as the store has an object for it, long before that object is checked. If
// the check finds damage, a replica that still has the file pins it again, and its upload replaces the object
// for all backups. Runs on the leader's shard 0.
#pragma once

#include "backup/jobs/running_job.h"
#include "backup/objects/file_index.h"

namespace tabletdb::backup {

// Requests pins for the `files` of `manifest` whose objects are marked as damaged, except those of
// `requested_files`, to which it adds them. Returns true if a replica has pinned one.
Task<Result<bool>> pin_damaged_files(BackupContext& context, RunningJob& job, ObjectStore& store,
                                     const BackupManifest& manifest, const FileIndex& files,
                                     FileIndex& requested_files);

}  // namespace tabletdb::backup
