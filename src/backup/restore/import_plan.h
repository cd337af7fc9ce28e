// Chooses the captured files that each replica of a restored tablet downloads, and those of them that it can
// use unchanged. journal/restore-by-adoption.md has the reasons. Pure functions.
//
// The captures of a tablet have mostly the same rows in different files. A replica takes one capture whole,
// and of another only the files whose rows the first may lack. If there are two captures, only so many
// replicas take both that each capture is on a majority. A row is then where an acknowledged write would be,
// and the next repair completes the other replicas.
#pragma once

#include "backup/objects/backup_manifest.h"

namespace tabletdb::backup {

// The captures of one slot that overlap the tablet.
struct CapturedSlot {
  std::vector<storage::FileInfo> files;  // Those that overlap the tablet, each once.
  bool is_complete = false;              // The captures cover the whole tablet.
};

struct CapturedTablet {
  TabletRange range;
  std::vector<CapturedSlot> slots;
  topology::RecordVersion repaired_version = 0;  // The lowest of the captures.
  WallSeconds purge_horizon;                     // The highest. A merge can have lowered it.
  Timestamp purged_write_time = no_timestamp;    // The highest.
};

struct ImportPlan {
  std::vector<storage::FileInfo> files;
  // These two are sorted. The other files are merged.
  std::vector<FileId> adopted_files;
  std::vector<FileId> unrepaired_files;  // Another replica may lack their rows.
  std::uint32_t slot_count = 1;          // Of the merged files.
  std::uint64_t allocated_bytes = 0;     // An estimate of the result.
  // If a large part is merged: the files that can be adopted with their duplicate rows instead. Sorted.
  std::vector<FileId> unmerged_files;
};

// The files of `slot` that can change what `other` has. REQUIRES: other.is_complete.
[[nodiscard]] std::vector<storage::FileInfo> list_unmatched_files(const CapturedTablet& tablet,
                                                                  const CapturedSlot& slot,
                                                                  const CapturedSlot& other);

// Returns a plan for each replica. The result depends only on the arguments, so a new leader can continue.
// Unless `may_replicas_differ`, all plans are the same.
[[nodiscard]] std::vector<ImportPlan> plan_replica_imports(const CapturedTablet& tablet,
                                                           std::size_t replica_count,
                                                           bool may_replicas_differ);

}  // namespace tabletdb::backup
