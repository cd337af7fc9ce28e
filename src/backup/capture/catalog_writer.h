// The changes that the driver of one backup makes to its entry in the catalog (objects/backup_catalog.h). A
// deposed leader can change the entry too, so each change checks what it relies on. Runs on the leader's
// shard 0.
#pragma once

#include "backup/capture/reusable_objects.h"
#include "backup/jobs/running_job.h"

namespace tabletdb::backup {

class CatalogWriter {
 public:
  CatalogWriter(BackupContext& context, RunningJob& job, ObjectStore& store, ReusableObjects& objects)
      : context_(context), job_(job), store_(store), objects_(objects), id_(job.get_record().status.id) {}

  // These two fail with `not_found` if the backup has been deleted. The first writes to the catalog, and the
  // second only the probe object.
  Task<Result<CatalogEntry>> confirm_entry();
  Task<Result<>> check_entry();
  // The driver continues with the list of captures that `entry` names, whose tables are all complete.
  void resume_captures(const CatalogEntry& entry);
  // The captures will differ from the saved ones. REQUIRES: no call of save_captures() runs.
  void invalidate_captures();

  // Does nothing if the objects are loaded. Unseals the entry unless it is sealed with the present captures.
  Task<Result<>> load_objects(std::stop_token stop);
  // Gives a new leader the captures, and seals the entry with them if the objects are loaded. Does nothing
  // that an earlier call has done. Fails with `conflict`, and makes the objects stale, if it may not seal the
  // entry.
  Task<Result<>> save_captures(const BackupManifest& manifest, const BackupSummary& summary,
                               std::stop_token stop);
  // Retries while the store fails. Returns false if another driver has replaced the sealed list, and fails
  // with `not_found` if the backup has been deleted. REQUIRES: the entry is sealed with the captures of
  // `manifest`, and the store has all their objects.
  Task<Result<bool>> commit_backup(const BackupManifest& manifest, const BackupSummary& summary);

 private:
  struct CaptureList {
    std::string key;
    bool has_generations = false;
    bool is_in_catalog = false;
  };

  // Changes nothing if the backup is complete or deleted, which commit_backup() reports.
  Task<Result<BackupCatalog>> update_entry(
      std::function<Result<>(const BackupCatalog&, CatalogEntry&)> change, std::stop_token stop);
  Task<Result<>> publish_list(const BackupSummary& summary, std::stop_token stop);
  [[nodiscard]] bool is_sealed() const { return list_ && list_->has_generations && list_->is_in_catalog; }
  [[nodiscard]] GenerationLookup get_generation_lookup() const {
    return std::bind_front(&ReusableObjects::get_generation, &objects_);
  }

  BackupContext& context_;
  RunningJob& job_;
  ObjectStore& store_;
  ReusableObjects& objects_;
  BackupId id_;
  std::optional<CaptureList> list_;  // The last one that was written of the present captures.
  Semaphore load_mutex_{1};
};

}  // namespace tabletdb::backup
