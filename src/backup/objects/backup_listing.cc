#include "backup/objects/backup_listing.h"

#include "backup/objects/file_index.h"
#include "runtime/task_group.h"

namespace tabletdb::backup {

namespace {

constexpr std::size_t read_concurrency = 4;
// A larger manifest is read alone, because its summary takes memory for each file.
constexpr std::size_t max_concurrent_manifest_bytes = 64 * mebibyte;

Task<Result<StoredBackup>> summarize_backup(ObjectStore& store, std::string key, Semaphore& manifest_bytes,
                                            std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const std::uint64_t size_bytes, co_await store.get_object_size(key, stop));
  CO_ASSIGN_OR_RETURN(const auto permit, co_await manifest_bytes.acquire(size_bytes, stop));
  FileIndex files;
  const auto add_file = [&](const storage::FileInfo& file, bool is_spare) {
    if (!is_spare) {
      files.add_file(file);
    }
  };
  CO_ASSIGN_OR_RETURN(BackupManifest manifest, co_await scan_manifest(store, key, add_file, stop));
  StoredBackup backup{.id = manifest.id,
                      .start_time = manifest.start_time,
                      .is_scheduled = manifest.series.has_value(),
                      .file_count = files.get_file_count(),
                      .total_bytes = files.get_total_bytes(),
                      .message = describe_late_snapshot(manifest)};
  backup.tables = list_table_names(manifest);
  co_await files.clear();
  co_await clear_captures(manifest);
  co_return backup;
}

}  // namespace

std::vector<std::string> list_table_names(const BackupManifest& manifest) {
  std::vector<std::string> names;
  for (const TableBackup& table : manifest.tables) {
    if (!table.ranges.empty()) {
      names.push_back(get_qualified_name(table.schema));
    }
  }
  return names;
}

Task<Result<std::vector<std::string>>> list_all_manifest_keys(ObjectStore& store, std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(auto keys, co_await list_manifest_keys(store, pending_directory, stop));
  CO_ASSIGN_OR_RETURN(const auto complete_keys,
                      co_await list_manifest_keys(store, manifests_directory, stop));
  keys.append_range(complete_keys);
  co_return keys;
}

Task<Result<StoredBackupList>> list_stored_backups(ObjectStore& store, std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const auto keys, co_await list_all_manifest_keys(store, stop));
  std::map<std::optional<BackupId>, std::string> last_keys;
  for (const std::string& key : keys) {
    last_keys[parse_manifest_key(key)] = key;
  }
  StoredBackupList list;
  Semaphore manifest_bytes(max_concurrent_manifest_bytes);
  const auto add_backup = [&](const auto& entry) -> Task<Result<>> {
    auto backup = co_await summarize_backup(store, entry.second, manifest_bytes, stop);
    if (backup) {
      list.backups.push_back(*std::move(backup));
      if (entry.second.starts_with(pending_directory)) {
        list.backups.back().state = StoredBackupState::incomplete;
      }
    } else if (backup.error().code == ErrorCode::corruption ||
               backup.error().code == ErrorCode::unsupported) {
      list.backups.push_back(
          {.id = *entry.first, .state = StoredBackupState::unreadable, .message = backup.error().message});
    } else if (backup.error().code != ErrorCode::not_found) {
      co_return std::unexpected(backup.error());
    }
    co_return {};
  };
  CO_RETURN_IF_ERROR(co_await for_each_concurrently(last_keys, read_concurrency, add_backup));
  std::ranges::sort(list.backups, {},
                    [](const StoredBackup& backup) { return std::pair(backup.start_time, backup.id); });
  co_return list;
}

}  // namespace tabletdb::backup
