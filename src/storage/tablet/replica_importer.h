// Adds data from outside a replica to its live files, for moves, rebuilds and restores. Each call is one
// manifest edit. Single shard.
#pragma once

#include "storage/tablet/tablet_replica.h"
#include "storage/write/staged_file.h"

namespace tabletdb::storage {

struct FragmentOptions;

// The snapshot of another replica of the same range, which is read where it is.
struct SourceReplica {
  std::vector<SourceFile> files;
  std::unique_ptr<PartitionStream> unflushed;  // May be null.
  Damage damage;
  PurgeHistory purge_history;
};

struct MergeInputs {
  std::vector<std::unique_ptr<PartitionStream>> streams;
  std::vector<FileInfo> files;  // The tokens and sizes of the expected output.
};

// Divides files into sets that share no time window, so that each can be merged alone. A merge of all windows
// at once would need a buffer and an output file for each. There is at least one set; the last is the newest.
[[nodiscard]] std::vector<std::vector<FileInfo>> plan_window_merges(std::vector<FileInfo> files,
                                                                    const CompactionOptions& options);

// REQUIRES: outlives the tasks that it returns.
class ReplicaImporter {
 public:
  explicit ReplicaImporter(TabletReplica& replica)
      : shard_(replica.get_shard()), replica_(replica.shared_from_this()) {}

  // Adds the files unchanged. One that spans both halves of a splitting replica goes to the parent.
  // REQUIRES: they are finished and within the range; not is_split_ready() with such a file.
  // `merged_files` are from write_merges().
  Task<Result<>> attach_files(std::vector<std::unique_ptr<StagedFile>> files,
                              std::vector<FilePin> merged_files = {});
  // The same for a replica that serves requests. Like a write, the files count from the step in which
  // `admit` succeeds: a later fence waits for them, and a later transfer gets them.
  Task<Result<>> attach_files_to_voter(std::vector<std::unique_ptr<StagedFile>> files,
                                       std::function<Result<>()> admit);
  // Runs the merges that `open_merge` returns for the indexes below `merge_count`, one after another. Their
  // streams are within the range. The new files take `space` first.
  Task<Result<>> import_merges(std::size_t merge_count, std::function<MergeInputs(std::size_t)> open_merge,
                               SpaceReservation space, std::stop_token stop);
  // The same, but returns the new files instead of adding them. Unless `may_split`, the replica must not
  // become split-ready before they are added.
  Task<Result<std::vector<FilePin>>> write_merges(std::size_t merge_count,
                                                  std::function<MergeInputs(std::size_t)> open_merge,
                                                  SpaceReservation& space, std::stop_token stop,
                                                  bool may_split);
  // import_merges() for the files of other replicas. REQUIRES: no unflushed data.
  Task<Result<>> import_replicas(std::vector<SourceReplica> replicas, SpaceReservation space,
                                 std::stop_token stop);

 private:
  Task<Result<std::vector<FilePin>>> pin_durable_files(std::vector<std::unique_ptr<StagedFile>> files);
  Task<Result<>> add_files(std::vector<FilePin> files, std::stop_token stop);

  ShardEngine& shard_;
  std::shared_ptr<TabletReplica> replica_;
};

// The rest is internal to storage.

[[nodiscard]] MergeInputs open_replicas(SSTableReader& reader, std::vector<SourceReplica> replicas,
                                        const ReadCommand& command);
// REQUIRES: `replica` is open.
[[nodiscard]] FragmentOptions get_import_options(const TabletReplica& replica,
                                                 std::span<const FileInfo> inputs, std::stop_token stop);

}  // namespace tabletdb::storage
