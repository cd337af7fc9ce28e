// Keeps backups from reusing an object that is known to be corrupt. Its reader writes an empty marker, and
// the upload that replaces the object deletes it. The object itself stays, because the reader may have been
// at fault. Single shard.
#pragma once

#include <set>

#include "backup/objects/backup_manifest.h"

namespace tabletdb::backup {

enum class StoredFileState : std::uint8_t { missing, damaged, intact };

[[nodiscard]] std::string get_damage_marker_key(ObjectId object);
// An object of another size is `missing`, and so is one that a backup of `start_time` cannot reuse.
Task<Result<StoredFileState>> get_stored_file_state(ObjectStore& store, storage::FileInfo file,
                                                    Generation generation, WallTime start_time,
                                                    std::stop_token stop);
Task<Result<std::set<ObjectId>>> list_damaged_objects(ObjectStore& store, std::stop_token stop);
// Deletes the markers of the objects that no longer exist.
Task<Result<>> delete_unused_damage_markers(ObjectStore& store, std::stop_token stop);

}  // namespace tabletdb::backup
