#include "backup/capture/reusable_objects.h"

#include "backup/jobs/running_job.h"

namespace tabletdb::backup {

std::set<std::string> select_sources(const BackupCatalog& catalog, const std::vector<std::string>& tables,
                                     std::uint64_t max_file_count) {
  const std::set<std::string> selected_tables(std::from_range, tables);
  std::set<std::string> unseen_tables = selected_tables;
  std::set<std::string> source_keys;
  std::uint64_t file_count = 0;
  const std::vector<std::string> keys = catalog.list_complete_manifest_keys();
  for (const std::string& key : keys | std::views::reverse) {
    const std::optional<BackupSummary>& summary = catalog.backups.at(*parse_manifest_key(key)).summary;
    bool has_selected_table = !summary;
    bool is_newest_of_table = false;
    for (const std::string& table : summary ? std::span(summary->tables) : std::span<const std::string>()) {
      has_selected_table |= selected_tables.contains(table);
      is_newest_of_table |= unseen_tables.erase(table) > 0;
    }
    file_count += has_selected_table ? (summary ? summary->file_count : max_file_count / 4) : 0;
    if (is_newest_of_table || (has_selected_table && file_count <= max_file_count)) {
      source_keys.insert(key);
    }
  }
  return source_keys;
}

Task<Result<>> ReusableObjects::load_sources(ObjectStore& store, Random& random, const CatalogEntry& entry,
                                             std::stop_token stop) {
  is_loaded_ = false;
  own_generation_ = entry.generation;
  source_keys_ = entry.source_keys;
  while (!is_loaded_) {
    co_await objects_.clear();
    CO_ASSIGN_OR_RETURN(is_loaded_, co_await scan_sources(store, random, stop));
  }
  co_return {};
}

Task<Result<bool>> ReusableObjects::scan_sources(ObjectStore& store, Random& random, std::stop_token stop) {
  const auto add_object = [this](const storage::FileInfo& file, Generation generation, bool /*is_spare*/) {
    if (objects_.add_file(file)) {
      objects_.set_generation(file.id, generation);
    }
  };
  // The backup's own list in `pending/` is first, because the shards have released the files of its objects.
  const std::vector<std::string> keys(source_keys_.rbegin(), source_keys_.rend());
  for (const std::string& key : keys) {
    const std::uint64_t previous_count = objects_.get_file_count();
    Result<BackupManifest> source = co_await scan_cataloged_manifest(store, random, key, add_object, stop);
    if (!source && is_permanent_error(source.error())) {
      source_keys_.erase(key);
      if (objects_.get_file_count() == previous_count) {
        continue;
      }
      co_return false;
    }
    CO_RETURN_IF_ERROR(source);
    co_await clear_captures(*source);
  }
  co_return true;
}

Task<> ReusableObjects::clear() {
  is_loaded_ = false;
  return objects_.clear();
}

Generation ReusableObjects::get_generation(FileId file) const {
  return objects_.contains(file) ? objects_.get_generation(file) : own_generation_;
}

}  // namespace tabletdb::backup
