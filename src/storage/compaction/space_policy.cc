#include "storage/compaction/space_policy.h"

#include "model/timestamp_range.h"
#include "storage/compaction/expiry_picker.h"
#include "storage/core/compaction_group.h"
#include "storage/space/space_limits.h"

namespace tabletdb::storage {

namespace {

// Distances from the limit of client writes. Within the first, the files with the most dead data are
// rewritten, which usually keeps the disk out of the second.
constexpr std::uint64_t high_margin_basis_points = 20;
constexpr std::uint64_t critical_margin_basis_points = 10;
// Without pressure a quarter of a run may be expired. For this fraction of the files that is 1/32 of all,
// which critical pressure allows too.
constexpr std::uint64_t few_volatile_files_divisor = 8;

bool has_write_margin(const DiskBudget& budget, std::uint64_t basis_points) {
  return budget.can_admit(SpacePriority::write, scale_bytes(budget.get_capacity_bytes(), basis_points));
}

}  // namespace

bool is_write_limit_near(const DiskBudget& budget) {
  return !has_write_margin(budget, critical_margin_basis_points);
}

Task<bool> has_few_volatile_files(const ShardCore& shard,
                                  const std::vector<std::shared_ptr<CompactionGroup>>& groups) {
  const WallSeconds now = shard.runtime.cluster_clock.get_lower_bound_seconds();
  std::uint64_t live_bytes = 0;
  std::uint64_t volatile_bytes = 0;
  for (const std::shared_ptr<CompactionGroup>& pointer : groups) {
    co_await maybe_yield();
    const std::optional<GroupHolder> group = pointer->try_enter();
    if (!group) {
      continue;
    }
    // A size-tiered table has one window.
    const CompactionOptions& options = (*group)->policy.options;
    const std::int64_t current_window = get_time_window(convert_to_timestamp(now), options);
    for (const FilePin& pin : (*group)->files) {
      const FileInfo& file = pin.get_info();
      live_bytes += file.size_bytes;
      if (get_time_window(file.max_timestamp, options) >= current_window ||
          estimate_expired_value_bytes(file, now) > 0) {
        volatile_bytes += file.size_bytes;
      }
    }
  }
  co_return volatile_bytes* few_volatile_files_divisor < live_bytes;
}

SpacePressure get_rewrite_pressure(const ShardCore& shard) {
  if (!shard.has_few_volatile_files || is_write_limit_near(shard.budget)) {
    return shard.budget.get_pressure();
  }
  return has_write_margin(shard.budget, high_margin_basis_points) ? SpacePressure::none : SpacePressure::high;
}

}  // namespace tabletdb::storage
