#include "storage/compaction/reclaimable_space.h"

#include "storage/compaction/compaction_planner.h"
#include "storage/compaction/purge_rules.h"
#include "storage/core/shard_core.h"

namespace tabletdb::storage {

void add_reclaimable_space(const ShardCore& shard, const GroupContents& group, bool is_shard_paused,
                           ReclaimableSpace& space) {
  const ExpiryCriteria criteria = create_expiry_criteria(shard, group);
  if (group.files.get_min_expiry_time() > criteria.now) {
    return;
  }
  const bool is_paused = group.policy.is_paused || is_shard_paused || group.has_damaged_file();
  const PurgeView view{.files = group.list_files(),
                       .min_unflushed_timestamp = group.memtables.get_min_timestamp()};
  for (const Run& run : group_into_runs(view.files)) {
    std::uint64_t& rewrite_bytes =
        is_expiry_rewrite_due(run, criteria) ? space.compaction_bytes : space.low_yield_bytes;
    for (const FileInfo& file : run.files) {
      const std::uint64_t dead_bytes = estimate_dead_bytes(file, criteria.now);
      if (dead_bytes == 0 || is_paused) {
        space.paused_bytes += dead_bytes;
      } else if (shard.registry.sum_held_bytes({file}, FileHolder::durable_pin) > 0) {
        space.pinned_bytes += dead_bytes;
      } else {
        const std::uint64_t freed_bytes =
            is_near_lifetime_horizon(file, criteria) ? dead_bytes : estimate_freed_bytes(file, criteria);
        rewrite_bytes += freed_bytes;
        const bool may_hide_data = view.get_min_timestamp_outside({file.id}, file.first_token,
                                                                  file.last_token) <= file.max_timestamp;
        std::uint64_t& purge_bytes = may_hide_data ? space.overlap_bytes : rewrite_bytes;
        (file.min_expiry_time < group.policy.purge_horizon ? purge_bytes : space.repair_bytes) +=
            dead_bytes - freed_bytes;
      }
    }
  }
}

}  // namespace tabletdb::storage
