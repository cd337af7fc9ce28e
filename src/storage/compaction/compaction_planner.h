// Decides what the next compaction of a group does, from its files, its policy and the pressure on the disk.
// Single shard.
#pragma once

#include "storage/compaction/compaction_job.h"
#include "storage/compaction/expiry_picker.h"

namespace tabletdb::storage {

struct PlanningResult {
  std::optional<CompactionPlan> plan;
  bool needs_flush = false;  // Unflushed data keeps a file from being purged.
  bool is_blocked = false;   // There is work that must wait for the release of pins or for space.
};

[[nodiscard]] ExpiryCriteria create_expiry_criteria(const ShardCore& shard, const GroupContents& group);

// REQUIRES: the group has no claim of this kind.
[[nodiscard]] PlanningResult plan_compaction(const ShardCore& shard, GroupContents& group,
                                             CompactionKind kind);

// Call after the plan has succeeded.
void record_completion(const ShardCore& shard, GroupContents& group, const CompactionPlan& plan,
                       const CompactionClaim& claim);

}  // namespace tabletdb::storage
