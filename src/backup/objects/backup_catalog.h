// Says which backups a location has, and orders them and the deletions of any clusters without a timeout. The
// catalog is a versioned object (versioned_object.h), so its changes are atomic. Single shard.
//
// - A backup gets an entry with the current generation before its first upload, and uploads with that
//   generation in its keys. It uses another object only if one of its entry's sources lists it.
// - It seals its entry by replacing the sources with a list of all its objects, and is complete once the
// entry
//   names its manifest. Both changes fail if the entry no longer retains what the backup relies on.
// - A deletion removes entries and raises the generation. It then condemns the objects of earlier generations
//   that no manifest or source of that version lists, except the generations of unsealed entries.
//
// So no backup ever has a condemned key, and neither a late DELETE nor a late PUT can change a backup.
#pragma once

#include <set>

#include "backup/objects/backup_manifest.h"
#include "runtime/random.h"

namespace tabletdb::backup {

enum class EntryState : std::uint8_t { unsealed, sealed, complete };

// What `backup list` shows of a manifest.
struct BackupSummary {
  WallTime start_time;
  std::optional<WallTime> snapshot_time;
  std::optional<BackupSeries> series;
  std::vector<std::string> tables;
  std::uint64_t file_count = 0;
  std::uint64_t total_bytes = 0;
  std::uint64_t damaged_file_count = 0;  // Including the missing ones; see maintenance/damage_report.h.

  static constexpr std::array earlier_field_counts{6, 6, 6};
};

struct CatalogEntry {
  EntryState state = EntryState::unsealed;
  Generation generation = 0;  // Of the backup's uploads.
  // Until the backup is complete, that of its newest list of captures, or empty.
  std::string manifest_key;
  std::set<std::string> source_keys;   // Of the manifests whose objects a running backup may use.
  std::map<BackupId, ClusterId> jobs;  // Those that write or read the backup.
  // Absent if no job has read an adopted manifest yet, or one has found the manifest corrupt.
  std::optional<BackupSummary> summary;

  [[nodiscard]] bool is_complete() const { return state == EntryState::complete; }
};

struct BackupCatalog {
  Generation generation = 0;  // The number of deletions, unless the catalog has been rebuilt.
  std::map<BackupId, CatalogEntry> backups;
  // The backups of format versions 1 and 2 get an entry when their manifest is first listed, and only once.
  std::set<BackupId> adopted_backups;

  [[nodiscard]] bool has_running_backup() const;
  // Oldest first.
  [[nodiscard]] std::vector<std::string> list_complete_manifest_keys() const;
};

struct LocationState {
  BackupCatalog catalog;
  std::set<std::string> manifest_keys;  // In `pending/` and `manifests/`, listed after the catalog was read.
};

using CatalogChange = std::function<Result<>(BackupCatalog&)>;

// A location without a catalog gets one in which all manifests of `manifests/` are complete. The result can
// have a change that will never take effect.
Task<Result<LocationState>> read_location(ObjectStore& store, std::stop_token stop);
// The same for a reader of backups. It ignores a corrupt catalog, and the backups whose manifest a lifecycle
// rule or an earlier release has deleted.
Task<Result<BackupCatalog>> read_catalog(ObjectStore& store, std::stop_token stop);
// The catalog without the changes that will never take effect. It writes to the store.
Task<Result<BackupCatalog>> confirm_catalog(ObjectStore& store, Random& random, std::stop_token stop);
// Returns the new catalog. Calls `change` again after a conflict, possibly with a catalog that already has
// its effect. If this fails with an error of the store, the change can still take effect until the next one
// does.
Task<Result<BackupCatalog>> update_catalog(ObjectStore& store, Random& random, CatalogChange change,
                                           std::stop_token stop);

// Returns the key of the manifest of `backup`, or without one of the backup that started last.
Task<Result<std::string>> find_manifest_key(ObjectStore& store, std::optional<BackupId> backup,
                                            std::stop_token stop);
// scan_manifest() that also removes the summary of a corrupt manifest, so that `backup list` reports it.
Task<Result<BackupManifest>> scan_cataloged_manifest(ObjectStore& store, Random& random, std::string key,
                                                     FileVisitor visit, std::stop_token stop);

}  // namespace tabletdb::backup
