// Chooses the inputs of compactions from file metadata. Pure functions. Apart from expiry, the unit of choice
// is the run.
#pragma once

#include <set>
#include <vector>

#include "model/schema.h"
#include "storage/space/storage_sizes.h"
#include "storage/table/file_info.h"

namespace tabletdb::storage {

// Files that are disjoint in token order.
struct Run {
  std::vector<FileInfo> files;
  std::uint64_t size_bytes = 0;  // In whole blocks.
  std::uint64_t max_file_bytes = 0;
  Timestamp max_timestamp = no_timestamp;
};

// Returns the runs, the smallest first. The functions below require that order.
[[nodiscard]] std::vector<Run> group_into_runs(std::vector<FileInfo> files);
[[nodiscard]] std::vector<FileInfo> list_files(const std::vector<Run>& runs);
[[nodiscard]] std::uint64_t sum_sizes(const std::vector<Run>& runs);

// A small compaction publishes once. A larger one publishes each fragment and releases the inputs before it.
[[nodiscard]] bool is_incremental(const std::vector<Run>& inputs, const StorageSizes& sizes);
// The disk space that a compaction needs on top of its inputs, if each is deleted when it is released.
[[nodiscard]] std::uint64_t estimate_working_bytes(const std::vector<Run>& inputs, const StorageSizes& sizes);
// Keeps the first runs, as many as one compaction has memory and working space for, and at least two.
[[nodiscard]] std::vector<Run> limit_inputs(std::vector<Run> runs, const StorageSizes& sizes);

// For a merge of `runs`. Each time window gets its own file in each fragment, so more windows need larger
// fragments for files of the same size.
[[nodiscard]] std::uint64_t choose_fragment_bytes(const std::vector<Run>& runs,
                                                  const CompactionOptions& options,
                                                  const StorageSizes& sizes);

// REQUIRES: `runs` is not empty.
[[nodiscard]] std::uint64_t get_max_window_bytes(const std::vector<Run>& runs,
                                                 const CompactionOptions& options);
// Takes several runs only if they are small or fit one fragment, and several windows only if those fit the
// working space. REQUIRES: `runs` is not empty.
[[nodiscard]] std::vector<Run> pick_split_inputs(std::vector<Run> runs, const CompactionOptions& options,
                                                 const StorageSizes& sizes);
// The sets of files that a split of `runs` merges: the smallest runs of a window, or else one run, whose
// blocks it then copies.
[[nodiscard]] std::vector<std::vector<FileInfo>> group_split_inputs(const std::vector<Run>& runs,
                                                                    const CompactionOptions& options);

// Returns nothing if no compaction is due.
[[nodiscard]] std::vector<Run> pick_regular_inputs(const std::vector<Run>& runs,
                                                   const CompactionOptions& options,
                                                   const StorageSizes& sizes, Timestamp now);

// For a nearly full disk. Picks the runs of a window once the others, which may overwrite its largest, are
// 1/`overwrite_divisor` of it. The runs that start with one of `sampled_files` do not count towards that.
[[nodiscard]] std::vector<Run> pick_reclaim_inputs(const std::vector<Run>& runs,
                                                   const CompactionOptions& options,
                                                   const StorageSizes& sizes, std::uint64_t overwrite_divisor,
                                                   const std::set<FileId>& sampled_files);

struct MajorPass {
  std::vector<Run> inputs;
  std::vector<FileInfo> shadows;         // The files of later windows.
  std::optional<Timestamp> next_cursor;  // Absent in the last pass.
};
// A major compaction takes several passes, the oldest windows first, if one cannot merge all runs. The runs
// before `cursor` are done.
[[nodiscard]] MajorPass pick_major_pass(std::vector<Run> runs, const CompactionOptions& options,
                                        const StorageSizes& sizes, Timestamp cursor);

}  // namespace tabletdb::storage
