// Describes the backups of a location from its objects alone. Single shard.
#pragma once

#include "backup/backup_messages.h"
#include "backup/objects/backup_manifest.h"

namespace tabletdb::backup {

// The qualified names of the tables whose captures are complete.
[[nodiscard]] std::vector<std::string> list_table_names(const BackupManifest& manifest);

// The pending keys, and then the complete ones. A backup that completes meanwhile has one or both.
Task<Result<std::vector<std::string>>> list_all_manifest_keys(ObjectStore& store, std::stop_token stop);
Task<Result<StoredBackupList>> list_stored_backups(ObjectStore& store, std::stop_token stop);

}  // namespace tabletdb::backup
