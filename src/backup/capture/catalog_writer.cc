#include "backup/capture/catalog_writer.h"

#include "backup/jobs/job_registration.h"

namespace tabletdb::backup {

namespace {

std::unexpected<Error> make_deleted_backup_error() {
  return make_error(ErrorCode::not_found, "the backup was deleted before it was complete");
}

}  // namespace

Task<Result<CatalogEntry>> CatalogWriter::confirm_entry() {
  CO_ASSIGN_OR_RETURN(const BackupCatalog catalog,
                      co_await confirm_catalog(store_, context_.runtime.random, job_.get_stop_token()));
  if (!catalog.backups.contains(id_)) {
    co_return make_deleted_backup_error();
  }
  co_return catalog.backups.at(id_);
}

Task<Result<>> CatalogWriter::check_entry() {
  CO_ASSIGN_OR_RETURN(const LocationState location, co_await read_location(store_, job_.get_stop_token()));
  if (!location.catalog.backups.contains(id_)) {
    CO_RETURN_IF_ERROR(co_await confirm_entry());
  }
  if (!location.manifest_keys.contains(get_probe_key(id_))) {
    co_return co_await write_probe(store_, id_, job_.get_stop_token());
  }
  co_return {};
}

void CatalogWriter::resume_captures(const CatalogEntry& entry) {
  const bool is_entry_sealed =
      entry.state == EntryState::sealed && entry.source_keys.contains(entry.manifest_key);
  list_ = CaptureList{entry.manifest_key, is_entry_sealed, true};
}

void CatalogWriter::invalidate_captures() {
  list_.reset();
  objects_.set_stale();
}

Task<Result<BackupCatalog>> CatalogWriter::update_entry(
    std::function<Result<>(const BackupCatalog&, CatalogEntry&)> change, std::stop_token stop) {
  const auto change_catalog = [&](BackupCatalog& catalog) -> Result<> {
    const auto entry = catalog.backups.find(id_);
    return entry == catalog.backups.end() || entry->second.is_complete() ? Result<>()
                                                                         : change(catalog, entry->second);
  };
  co_return co_await update_catalog(store_, context_.runtime.random, change_catalog, stop);
}

Task<Result<>> CatalogWriter::load_objects(std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const auto lock, co_await load_mutex_.acquire(1, stop));
  if (objects_.is_loaded()) {
    co_return {};
  }
  if (is_sealed()) {
    // The list has the generations of all files.
    const CatalogEntry entry{.source_keys = {list_->key}};
    CO_RETURN_IF_ERROR(co_await objects_.load_sources(store_, context_.runtime.random, entry, stop));
    if (!objects_.get_source_keys().empty()) {
      co_return {};
    }
    invalidate_captures();
  }
  const std::uint64_t max_file_count =
      context_.storage.get_memory_limit_bytes() / shard_memory_bytes_for_each_indexed_file;
  const auto add_sources = [&](const BackupCatalog& catalog, CatalogEntry& entry) -> Result<> {
    // Deletions have not retained the generation of a sealed entry.
    if (std::exchange(entry.state, EntryState::unsealed) == EntryState::sealed) {
      entry.generation = catalog.generation;
    }
    if (entry.generation > 0) {
      entry.source_keys.merge(select_sources(catalog, job_.get_record().status.tables, max_file_count));
    }
    return {};
  };
  CO_ASSIGN_OR_RETURN(BackupCatalog catalog, co_await update_entry(add_sources, stop));
  const CatalogEntry entry =
      catalog.backups.try_emplace(id_, CatalogEntry{.generation = catalog.generation}).first->second;
  if (entry.generation != job_.get_record().generation) {
    CO_RETURN_IF_ERROR(
        co_await job_.update_record([&](JobRecord& record) { record.generation = entry.generation; }));
  }
  co_return co_await objects_.load_sources(store_, context_.runtime.random, entry, stop);
}

Task<Result<>> CatalogWriter::save_captures(const BackupManifest& manifest, const BackupSummary& summary,
                                            std::stop_token stop) {
  if (const bool has_generations = objects_.is_loaded();
      !list_ || (has_generations && !list_->has_generations)) {
    const std::string key = get_capture_list_key(id_, context_.runtime.random());
    CO_RETURN_IF_ERROR(co_await write_manifest(store_, key, manifest, context_.runtime.version_gate, stop,
                                               has_generations ? get_generation_lookup() : nullptr));
    list_ = CaptureList{key, has_generations};
    co_await context_.runtime.sync_points.reach("backup.capture_list_written", stop);
  }
  if (list_->is_in_catalog) {
    co_return {};
  }
  co_return co_await publish_list(summary, stop);
}

Task<Result<>> CatalogWriter::publish_list(const BackupSummary& summary, std::stop_token stop) {
  const CaptureList list = *list_;
  std::set<std::string> replaced_keys;
  const auto set_list = [&](const BackupCatalog& /*catalog*/, CatalogEntry& entry) -> Result<> {
    replaced_keys = entry.source_keys;
    replaced_keys.insert(std::exchange(entry.manifest_key, list.key));
    entry.summary = summary;
    if (list.has_generations && !entry.source_keys.contains(list.key)) {
      if (entry.state != EntryState::unsealed || entry.generation != objects_.get_own_generation() ||
          !std::ranges::includes(entry.source_keys, objects_.get_source_keys())) {
        return make_error(ErrorCode::conflict, "a deletion may have condemned objects of the backup");
      }
      entry.state = EntryState::sealed;
      entry.source_keys = {list.key};
    }
    std::erase_if(replaced_keys, [&](const std::string& key) {
      return key == list.key || entry.source_keys.contains(key) || !key.starts_with(pending_directory);
    });
    return {};
  };
  const Result<BackupCatalog> catalog = co_await update_entry(set_list, stop);
  if (!catalog && catalog.error().code == ErrorCode::conflict) {
    context_.runtime.sync_points.mark("backup.seal_refused");
    invalidate_captures();
  }
  CO_RETURN_IF_ERROR(catalog);
  list_->is_in_catalog = true;
  for (const std::string& key : replaced_keys) {
    std::ignore = co_await store_.delete_object(key, stop);  // Otherwise the end of the job does.
  }
  co_return {};
}

Task<Result<bool>> CatalogWriter::commit_backup(const BackupManifest& manifest,
                                                const BackupSummary& summary) {
  const std::stop_token stop = job_.get_stop_token();
  const std::string key = get_cataloged_manifest_key(id_, job_.get_record().status.start_time,
                                                     job_.get_record().generation, context_.runtime.random());
  CO_RETURN_IF_ERROR(co_await job_.retry([&]() -> Task<Result<>> {
    CO_RETURN_IF_ERROR(co_await store_.sync_objects(std::string(files_directory), stop));
    co_return co_await write_manifest(store_, key, manifest, context_.runtime.version_gate, stop,
                                      get_generation_lookup());
  }));
  co_await context_.runtime.sync_points.reach("backup.manifest_written", stop);
  const auto set_complete = [&](const BackupCatalog& /*catalog*/, CatalogEntry& entry) -> Result<> {
    if (entry.source_keys.contains(list_->key)) {
      entry = {.state = EntryState::complete,
               .generation = entry.generation,
               .manifest_key = key,
               .summary = summary};
    }
    return {};
  };
  CO_ASSIGN_OR_RETURN(const BackupCatalog catalog,
                      co_await job_.retry([&] { return update_entry(set_complete, stop); }));
  const auto entry = catalog.backups.find(id_);
  // The cleanup of the job or the next deletion repeats the requests that fail.
  if (entry == catalog.backups.end() || entry->second.manifest_key != key) {
    std::ignore = co_await store_.delete_object(key, stop);
  }
  if (entry == catalog.backups.end()) {
    co_return make_deleted_backup_error();
  }
  if (entry->second.is_complete()) {
    std::ignore = co_await delete_pending_objects(store_, id_, stop);
  }
  co_return entry->second.is_complete();
}

}  // namespace tabletdb::backup
