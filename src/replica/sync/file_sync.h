// The bulk of a catch-up: a voter copies, undecoded, those files of another voter that mostly hold rows which
// it has missed. replica/sync/sync.h then compares the rest. Single shard.
//
// Each file is added on its own, so it must not have a value that the source hides by data which the
// destination may have purged. The source offers only such files, under one version of the tablet's record,
// and the destination adds them only while its fence admits that version.
#pragma once

#include "model/dirty_ranges.h"
#include "replica/admission.h"
#include "replica/sync/file_copy_filter.h"
#include "replica/transfer/file_fetcher.h"

namespace tabletdb::replica {

struct CopyableFiles {
  std::vector<storage::FileInfo> files;
  Lifetime max_lifetime{};  // See PurgeHistory.
};

// The source pins nothing, so a compaction can delete a listed file before it is read.
struct ListCopyableFilesRequest {
  static constexpr std::string_view verb = "sync.list_copyable_files";
  using Response = CopyableFiles;

  TableId table;
  messages::ReplicaTarget target;
  TabletRange range;
  WallSeconds purge_horizon;
  bool should_flush = false;  // First, unless that takes long.
};

class FileSync {
 public:
  // Registers the RPC handler.
  FileSync(Receiver& receiver, Admission& admission);

  void set_filter(FileCopyFilter filter) { filter_ = std::move(filter); }

  // See ReplicaService::copy_missed_files().
  Task<std::vector<FileId>> copy_missed_files(topology::TabletPointer tablet, std::size_t destination_slot,
                                              std::size_t source_slot, MissedRows missed,
                                              std::stop_token stop);

 private:
  Task<Result<CopyableFiles>> list_copyable_files(ListCopyableFilesRequest request, rpc::CallContext context);

  Receiver& receiver_;
  Admission& admission_;
  FileCopyFilter filter_;
  TimePoint space_deadline_ =
      no_deadline;  // Shared, so that a disk that stays full delays only a few tablets.
};

}  // namespace tabletdb::replica
