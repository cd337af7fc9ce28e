// The shard's side of a restore: downloads files and merges them into the replicas of restoring tables.
// Single shard.
//
// A replica is filled by one manifest edit, and nothing else writes to a restoring table. So a replica that
// has a file is complete, and a restore needs no other durable progress.
#pragma once

#include "backup/backup_context.h"
#include "backup/shard_messages.h"
#include "runtime/semaphore.h"
#include "runtime/task_group.h"

namespace tabletdb::backup {

class Importer {
 public:
  explicit Importer(BackupContext& context);

  void start();
  Task<> close();

  Task<Result<ImportProgress>> request_import(ImportRequest request, rpc::CallContext call);

 private:
  struct Import {
    TableId table;
    std::stop_source stop_source;
    ImportProgress progress;
    Condition ended;
  };
  using StagedFiles = std::vector<std::unique_ptr<storage::StagedFile>>;

  [[nodiscard]] bool is_restoring(TableId table) const;
  void cancel_obsolete_imports();
  Task<> run_import(ImportRequest request, std::shared_ptr<Import> import);
  Task<Result<>> import_replica(const ImportRequest& request, Import& import);
  Task<Result<>> download_file(ObjectStore& store, storage::StagedFile& file, Import& import);

  BackupContext& context_;
  // An import stays until its end has been reported, or its table is no longer restoring.
  std::map<std::pair<IncarnationId, TabletRange>, std::shared_ptr<Import>> imports_;
  Semaphore staging_bytes_;
  Semaphore download_slots_;
  topology::TopologyView::Subscription subscription_;
  TaskGroup tasks_;
};

}  // namespace tabletdb::backup
