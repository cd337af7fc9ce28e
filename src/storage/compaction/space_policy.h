// Decides whether the space that a rewrite frees on a nearly full disk pays for its writes.
// journal/rewrites-on-full-disks.md has the measurements. Internal to storage. Single shard.
#pragma once

#include "storage/core/shard_core.h"

namespace tabletdb::storage {

// True if client writes are refused, or are about to be. Any gain then pays.
[[nodiscard]] bool is_write_limit_near(const DiskBudget& budget);

// True if the files in which data expires or is overwritten are such a small part of `groups` that the
// ordinary thresholds keep their dead data small, relative to the disk.
Task<bool> has_few_volatile_files(const ShardCore& shard,
                                  const std::vector<std::shared_ptr<CompactionGroup>>& groups);

// The pressure that selects the least yield of a rewrite.
[[nodiscard]] SpacePressure get_rewrite_pressure(const ShardCore& shard);

}  // namespace tabletdb::storage
