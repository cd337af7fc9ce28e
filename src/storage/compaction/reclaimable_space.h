#pragma once

#include <cstdint>

namespace tabletdb::storage {

// The expired data and tombstones in live files, by what keeps them there. Estimated from file metadata,
// which does not tell how much other data a tombstone or an overwrite hides.
struct ReclaimableSpace {
  std::uint64_t compaction_bytes = 0;  // A compaction that frees them is running or queued.
  std::uint64_t low_yield_bytes = 0;   // Too little of their file has expired to be worth a rewrite yet.
  std::uint64_t repair_bytes = 0;   // They wait for gc_grace_seconds, and then for a repair of all replicas.
  std::uint64_t overlap_bytes = 0;  // They may hide data in older files.
  std::uint64_t pinned_bytes = 0;   // Their file has a durable pin.
  std::uint64_t paused_bytes = 0;  // The operator, a move, a rebuild or a damaged file has paused compaction.
};

struct GroupContents;
struct ShardCore;

void add_reclaimable_space(const ShardCore& shard, const GroupContents& group, bool is_shard_paused,
                           ReclaimableSpace& space);

}  // namespace tabletdb::storage
