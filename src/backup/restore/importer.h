// The shard's side of a restore: fills the replicas of restoring tables. It adopts the files that the request
// allows it to, and merges the others straight from the store. Single shard.
//
// A replica is filled by one manifest edit, and nothing else writes to a restoring table. So a replica that
// has a file is complete, and a restore needs no other durable progress.
#pragma once

#include "backup/backup_context.h"
#include "backup/objects/object_reader.h"
#include "backup/restore/file_adopter.h"
#include "backup/shard_messages.h"
#include "runtime/semaphore.h"
#include "runtime/task_group.h"

namespace tabletdb::backup {

class Importer {
 public:
  explicit Importer(BackupContext& context);

  void start();
  Task<> close();

  Task<Result<StartedImport>> start_import(ImportRequest request, rpc::CallContext call);
  Task<Result<ImportProgress>> get_progress(ImportProgressRequest request, rpc::CallContext call);
  Task<Result<ImportList>> list_imports(ListImportsRequest request, rpc::CallContext call);

 private:
  struct Import {
    TableId table;
    std::string location;
    std::stop_source stop_source;
    ImportProgress progress;
    std::function<std::uint64_t()> count_downloaded_bytes;  // Set while it downloads.
    std::uint64_t downloaded_bytes = 0;                     // Afterwards.
    Condition ended;
  };

  [[nodiscard]] bool is_restoring(TableId table) const;
  void cancel_obsolete_imports();
  Task<> run_import(ImportRequest request, std::shared_ptr<Import> import);
  Task<Result<>> import_replica(const ImportRequest& request, Import& import);
  Task<Result<>> fill_replica(const ImportRequest& request, Import& import, storage::TabletReplica& replica,
                              std::uint64_t unrepaired_epoch);
  [[nodiscard]] storage::SpacePriority get_space_priority() const;
  // Includes the rows of the logged batches.
  Task<Result<std::vector<storage::FilePin>>> merge_objects(const ImportRequest& request,
                                                            std::vector<storage::FileInfo> input_files,
                                                            ObjectReader& objects,
                                                            storage::TabletReplica& replica,
                                                            std::stop_token stop);

  BackupContext& context_;
  // An import stays until its end has been reported, or its table is no longer restoring.
  std::map<std::pair<IncarnationId, TabletRange>, std::shared_ptr<Import>> imports_;
  FileAdopter adopter_;
  Semaphore merge_permits_;
  storage::SSTableReader reader_{0};
  topology::TopologyView::Subscription subscription_;
  TaskGroup tasks_;
};

}  // namespace tabletdb::backup
