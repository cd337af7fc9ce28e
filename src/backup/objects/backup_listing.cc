#include "backup/objects/backup_listing.h"

#include "backup/objects/file_index.h"
#include "runtime/task_group.h"

namespace tabletdb::backup {

namespace {

constexpr std::size_t read_concurrency = 4;
// A larger manifest is read alone, because its summary takes memory for each file.
constexpr std::size_t max_concurrent_manifest_bytes = 64 * mebibyte;

using SummaryMap = std::map<BackupId, Result<BackupSummary>>;

Task<Result<BackupSummary>> summarize_manifest(ObjectStore& store, std::string key, Semaphore& manifest_bytes,
                                               std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const std::uint64_t size_bytes, co_await store.get_object_size(key, stop));
  CO_ASSIGN_OR_RETURN(const auto permit, co_await manifest_bytes.acquire(size_bytes, stop));
  FileIndex files;
  const auto add_file = [&](const storage::FileInfo& file, Generation /*generation*/, bool is_spare) {
    if (!is_spare) {
      files.add_file(file);
    }
  };
  CO_ASSIGN_OR_RETURN(BackupManifest manifest, co_await scan_manifest(store, key, add_file, stop));
  BackupSummary summary = make_summary(manifest, files.get_file_count(), files.get_total_bytes());
  co_await files.clear();
  co_await clear_captures(manifest);
  co_return summary;
}

// The result has an error for an unreadable manifest, and nothing for a missing one.
Task<Result<SummaryMap>> read_missing_summaries(ObjectStore& store, const BackupCatalog& catalog,
                                                std::stop_token stop) {
  SummaryMap summaries;
  Semaphore manifest_bytes(max_concurrent_manifest_bytes);
  const auto read_summary = [&](const auto& backup) -> Task<Result<>> {
    if (backup.second.summary) {
      co_return {};
    }
    auto summary = co_await summarize_manifest(store, backup.second.manifest_key, manifest_bytes, stop);
    if (summary || summary.error().code == ErrorCode::corruption ||
        summary.error().code == ErrorCode::unsupported) {
      summaries.emplace(backup.first, std::move(summary));
    } else if (summary.error().code != ErrorCode::not_found) {
      co_return std::unexpected(summary.error());
    }
    co_return {};
  };
  CO_RETURN_IF_ERROR(co_await for_each_concurrently(catalog.backups, read_concurrency, read_summary));
  co_return summaries;
}

StoredBackup describe_backup(BackupId id, const CatalogEntry& entry, const Result<BackupSummary>& summary) {
  if (!summary) {
    return {.id = id, .state = StoredBackupState::unreadable, .message = summary.error().message};
  }
  StoredBackup backup{
      .id = id,
      .state = entry.is_complete() ? StoredBackupState::complete : StoredBackupState::incomplete,
      .start_time = summary->start_time,
      .is_scheduled = summary->series.has_value(),
      .tables = summary->tables,
      .file_count = summary->file_count,
      .total_bytes = summary->total_bytes,
      .message = describe_late_snapshot(summary->start_time, summary->snapshot_time)};
  if (summary->damaged_file_count > 0) {
    backup.state = StoredBackupState::damaged;
    backup.message = fmt::format("{} files are missing or corrupt; `backup verify` names them",
                                 summary->damaged_file_count);
  }
  return backup;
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

BackupSummary make_summary(const BackupManifest& manifest, std::uint64_t file_count,
                           std::uint64_t total_bytes) {
  return {.start_time = manifest.start_time,
          .snapshot_time = manifest.snapshot_time,
          .series = manifest.series,
          .tables = list_table_names(manifest),
          .file_count = file_count,
          .total_bytes = total_bytes};
}

Task<Result<StoredBackupList>> list_stored_backups(ObjectStore& store, std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const BackupCatalog catalog, co_await read_catalog(store, stop));
  CO_ASSIGN_OR_RETURN(const SummaryMap summaries, co_await read_missing_summaries(store, catalog, stop));
  StoredBackupList list;
  for (const auto& [id, entry] : catalog.backups) {
    if (entry.summary) {
      list.backups.push_back(describe_backup(id, entry, *entry.summary));
    } else if (summaries.contains(id)) {
      list.backups.push_back(describe_backup(id, entry, summaries.at(id)));
    }
  }
  std::ranges::sort(list.backups, {},
                    [](const StoredBackup& backup) { return std::pair(backup.start_time, backup.id); });
  co_return list;
}

Task<Result<>> store_missing_summaries(ObjectStore& store, Random& random, std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(BackupCatalog catalog, co_await read_catalog(store, stop));
  std::erase_if(catalog.backups, [](const auto& backup) { return !backup.second.is_complete(); });
  CO_ASSIGN_OR_RETURN(SummaryMap summaries, co_await read_missing_summaries(store, catalog, stop));
  std::erase_if(summaries, [](const auto& summary) { return !summary.second; });
  const auto add_summaries = [&](BackupCatalog& current) -> Result<> {
    for (auto& [id, entry] : current.backups) {
      if (summaries.contains(id)) {
        entry.summary = *summaries.at(id);
      }
    }
    return {};
  };
  if (!summaries.empty()) {
    CO_RETURN_IF_ERROR(co_await update_catalog(store, random, add_summaries, stop));
  }
  co_return {};
}

}  // namespace tabletdb::backup
