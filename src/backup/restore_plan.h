// What a restore creates and downloads. Pure functions of a manifest.
#pragma once

#include "backup/capture_set.h"

namespace tabletdb::backup {

// Renames the keyspace of every table and user-defined type. An empty `target_keyspace` changes nothing.
// Fails if the backup has several keyspaces.
[[nodiscard]] Result<> rename_keyspace(BackupManifest& manifest, const std::string& target_keyspace);

// The captured files that can hold a token of `range`, each once.
[[nodiscard]] std::vector<storage::FileInfo> list_files_of_range(const CaptureSet& captures,
                                                                 TabletRange range);

struct SizeEstimate {
  std::uint64_t replica_bytes = 0;       // Of one copy of the table: the largest slot of each range.
  std::uint64_t max_download_bytes = 0;  // For one range.
};

[[nodiscard]] SizeEstimate estimate_restored_size(const TableBackup& table);

// "keyspace.table"
[[nodiscard]] std::string get_qualified_name(const TableSchema& schema);

}  // namespace tabletdb::backup
