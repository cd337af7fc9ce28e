#include "backup/maintenance/abandoned_uploads.h"

#include "backup/objects/backup_catalog.h"

namespace tabletdb::backup {

namespace {

// Other programs and other locations can upload below the same prefix.
bool is_backup_key(std::string_view key) {
  const std::string_view directory = key.substr(0, key.rfind('/'));
  const std::string_view name = key.substr(directory.size());
  return parse_file_key(key) ||
         (directory == temporary_directory && parse_file_key(fmt::format("{}{}", files_directory, name))) ||
         (parse_manifest_key(key) && (directory == pending_directory || directory == manifests_directory));
}

// A backup that starts after the check repeats any upload that it loses.
Task<Result<>> abort_uploads_if_idle(ObjectStore& store, std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const BackupCatalog catalog, co_await read_catalog(store, stop));
  if (catalog.has_running_backup()) {
    co_return {};
  }
  co_return co_await store.abort_uploads(is_backup_key, stop);
}

}  // namespace

Task<> abort_abandoned_uploads(ObjectStore& store, const Logger& logger, std::stop_token stop) {
  const Result<> result = co_await abort_uploads_if_idle(store, stop);
  if (!result && !stop.stop_requested()) {
    logger.warn("cannot abort the abandoned uploads: {}", result.error());
  }
}

}  // namespace tabletdb::backup
