// Describes the backups of a location from its catalog. Single shard.
#pragma once

#include "backup/backup_messages.h"
#include "backup/objects/backup_catalog.h"

namespace tabletdb::backup {

// The qualified names of the tables whose captures are complete.
[[nodiscard]] std::vector<std::string> list_table_names(const BackupManifest& manifest);
// The counts are those of the distinct files of the captures that are not spare.
[[nodiscard]] BackupSummary make_summary(const BackupManifest& manifest, std::uint64_t file_count,
                                         std::uint64_t total_bytes);

// Reads only the manifests of the entries without a summary.
Task<Result<StoredBackupList>> list_stored_backups(ObjectStore& store, std::stop_token stop);
// Adds the summaries of the readable manifests of such complete entries to the catalog.
Task<Result<>> store_missing_summaries(ObjectStore& store, Random& random, std::stop_token stop);

}  // namespace tabletdb::backup
