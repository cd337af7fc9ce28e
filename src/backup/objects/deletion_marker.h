// Keeps a deletion from removing a file that a backup has just found in the store. The two can belong to
// different clusters, so each announces itself in the store and then looks for the other:
// - A deletion writes a marker that lists its files, reads all manifests, and keeps the files in those.
// - A backup writes its pending manifest, waits for the markers that list one of its files, and lists files/.
// The marker of a crashed deletion expires once one node has seen it for its whole lifetime, so no wall
// clocks are compared. Each marker has a DeletionFence, which stops a deletion that was only suspended.
// Single shard.
#pragma once

#include "backup/backup_context.h"
#include "backup/objects/backup_manifest.h"

namespace tabletdb::backup {

// A deletion starts no request later than this after it began to write its marker.
inline constexpr Duration deletion_window = 1min;
// Or ObjectStore::get_fence_duration(), if that is longer.
inline constexpr Duration deletion_marker_lifetime = 10min;

// Only the leader, which calls all nodes, deletes expired markers.
enum class MarkerExpiry : std::uint8_t { apply, ignore };

// `id` is unique.
[[nodiscard]] std::string get_deletion_marker_key(WallTime time, BackupId id);
[[nodiscard]] std::string get_fence_name(std::string_view marker_key);
// Opens the fence first. REQUIRES: `file_keys` is sorted.
Task<Result<>> write_deletion_marker(ObjectStore& store, std::string key,
                                     const std::vector<std::string>& file_keys, std::stop_token stop);
// Closes the fence first.
Task<Result<>> remove_deletion_marker(ObjectStore& store, std::string key, std::stop_token stop);
// Writes and deletes an empty object beside the markers, and opens and closes a fence.
Task<Result<>> check_marker_access(ObjectStore& store, std::stop_token stop);
// Fails with `unavailable` while a marker lists a file that `is_needed`, unless that is empty.
Task<Result<>> check_deletion_markers(BackupContext& context, ObjectStore& store,
                                      std::function<bool(FileId)> is_needed, MarkerExpiry expiry,
                                      std::stop_token stop);

}  // namespace tabletdb::backup
