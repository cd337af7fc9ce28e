// One shard's copy of one tablet: one compaction group, or a parent and two children while it splits.
// It knows nothing of moves or votes. Single shard. Once it has been removed or replaced by its children,
// operations fail with `closed` and the caller looks the replica up again.
#pragma once

#include <memory>
#include <vector>

#include "model/schema.h"
#include "storage/file_ledger.h"
#include "storage/partition_stream.h"

namespace tabletdb::storage {

// Durable in the manifest.
struct ReplicaDescriptor {
  TableId table;
  IncarnationId incarnation;
  TabletRange range;
  std::uint64_t record_version = 0;  // Of a tablet record that listed this incarnation with this range.
  std::uint64_t fence = 0;
};

// A durable log record that has not been applied. Move-only; holds its log segment.
class LoggedWrite {};

// All data of a replica at one instant. It does not delay the replica's removal.
struct ReplicaSnapshot {
  std::vector<FilePin> files;
  std::unique_ptr<PartitionStream> unflushed;  // The memtables; may also yield later writes.
};

// A job counts as running from when it has chosen its inputs, not while it is queued.
struct ReplicaActivity {
  bool is_flushing = false;
  bool is_split_compacting = false;
  bool is_major_compacting = false;
  bool is_pinned_by_backup = false;
  std::uint64_t started_flush_count = 0;
};

class TabletReplica {
 public:
  [[nodiscard]] const ReplicaDescriptor& get_descriptor() const;
  [[nodiscard]] std::uint64_t get_live_bytes() const;  // Live files and memtables.
  [[nodiscard]] std::size_t get_file_count() const;
  [[nodiscard]] ReplicaActivity get_activity() const;

  // Makes the write visible in this step, in the group that covers its token now.
  [[nodiscard]] Result<> apply(LoggedWrite write);
  // Sees every write applied before the task starts. Returns tombstones too. Stops at the last token of this
  // replica if the command goes on. REQUIRES: the replica covers command.get_start_token().
  Task<Result<ReadResult>> read(const ReadCommand& command);

  // Returns when every write applied before the task started is in a live file.
  Task<Result<>> flush(std::stop_token stop);
  // Never waits, so a move does not depend on a flush or on free space.
  [[nodiscard]] Result<ReplicaSnapshot> take_snapshot(FileHolder holder);

  // Adds the files unchanged, in one manifest edit. One that spans both halves of a splitting replica goes
  // to the parent. REQUIRES: they are finished and within the range; not is_split_ready() with such a file.
  Task<Result<>> attach_files(std::vector<std::unique_ptr<StagedFile>> files);
  // Merges the part of the finished files that lies within the range into new files, in one manifest edit.
  Task<Result<>> import_files(std::vector<std::unique_ptr<StagedFile>> files, std::stop_token stop);

  // The descriptor shows the new fence from the first step of the task. On success the fence is durable,
  // and no write that was logged before and has not been applied by then can surface on replay.
  Task<Result<>> raise_fence(std::uint64_t fence);

  // Durably adds the child groups; the split compaction then runs unless compaction is paused. Idempotent.
  Task<Result<>> begin_split();
  [[nodiscard]] bool is_splitting() const;
  // The parent group is durably empty, and nothing can enter it again.
  [[nodiscard]] bool is_split_ready() const;

  // Pausing cancels the running and queued compactions without waiting; they are redone after resuming.
  void set_compaction_paused(bool is_paused);
  void set_compaction_options(const CompactionOptions& options);
  // Tombstones and expired data from before this time may be purged. Not durable; starts at the epoch.
  void set_purge_horizon(WallSeconds purge_horizon);
  // Stays pending, across pauses and into the children of a split, until it has been done.
  void request_major_compaction();
  [[nodiscard]] bool is_major_compaction_pending() const;
};

}  // namespace tabletdb::storage
