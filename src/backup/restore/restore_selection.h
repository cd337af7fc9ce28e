// Reduces a manifest to what one restore creates, under the names that it gives. Pure functions.
#pragma once

#include "backup/backup_messages.h"
#include "backup/objects/backup_manifest.h"
#include "backup/selection.h"
#include "model/partition_key_codec.h"
#include "storage/table/partition_stream.h"

namespace tabletdb::backup {

// Returns the names as "keyspace.table", sorted and unique. One without a keyspace is in `keyspace`.
[[nodiscard]] Result<std::vector<std::string>> qualify_table_names(const std::string& keyspace,
                                                                   std::vector<std::string> tables);

[[nodiscard]] Result<Selection> parse_selection(const StartRestoreRequest& request,
                                                const BackupManifest& manifest,
                                                const PartitionKeyCodec& codec);

// Makes `streams` skip the partitions that RowSelection::key_values does not select, if that is set.
// REQUIRES: `rows` outlives them.
void apply_key_filter(const RowSelection& rows, const PartitionKeyCodec& codec,
                      std::vector<std::unique_ptr<storage::PartitionStream>>& streams);

// Of the roles it leaves all, or for selected tables only the grants on those. It joins the ranges
// that have no selected row. An empty `target_keyspace` keeps the names.
[[nodiscard]] Result<> apply_selection(BackupManifest& manifest, const Selection& selection,
                                       const std::string& target_keyspace);

}  // namespace tabletdb::backup
