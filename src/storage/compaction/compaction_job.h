// One compaction, from its chosen inputs to its last manifest edit. It can be cancelled at any point: each
// edit leaves the group correct, and unpublished output is deleted. Single shard.
#pragma once

#include <functional>

#include "storage/compaction/compaction_picker.h"
#include "storage/core/compaction_group.h"

namespace tabletdb::storage {

enum class CompactionAction : std::uint8_t {
  rewrite,   // Merges the inputs into new files of the group or, in a split, of its children.
  reassign,  // Moves each input, unchanged, to the child that contains it.
  drop,      // Removes the inputs.
};

// Of a regular compaction.
enum class CompactionGoal : std::uint8_t { fewer_runs, expiry, purge, overwrites };

struct CompactionPlan {
  CompactionKind kind = CompactionKind::regular;
  CompactionAction action = CompactionAction::rewrite;
  std::vector<Run> inputs;
  std::vector<FileInfo> shadows;  // Only read; see shadow_merge.h.
  CompactionGoal goal = CompactionGoal::fewer_runs;
  std::uint64_t min_freed_bytes = 0;  // The job changes nothing if a sample of overwrites predicts less.
  bool is_urgent = false;  // Expected to free space on a nearly full disk, so refused writes are retried.
  std::optional<Timestamp> next_major_cursor;
  bool is_incremental = false;
  std::uint64_t fragment_bytes = 0;  // Of all output runs together.
  std::int64_t windows_per_run = 1;
};

struct CompactionResources {
  SpaceReservation space;
  // Awaited after each read, with its size.
  std::function<Task<Result<>>(std::uint64_t)> throttle;
};

// REQUIRES: `claim` has the inputs, and is the group's claim for the plan's kind.
Task<Result<>> run_compaction(ShardCore& shard, const GroupHolder& group, const CompactionPlan& plan,
                              CompactionClaim& claim, CompactionResources resources);

}  // namespace tabletdb::storage
