#include "backup/restore/import_plan.h"

#include <map>
#include <set>

#include "backup/objects/capture_set.h"
#include "storage/files/file_stream.h"

namespace tabletdb::backup {

namespace {

using storage::FileInfo;

// Duplicates of up to this fraction of a replica are left to its compactions. A restore may use that much
// more space than it was admitted for.
constexpr std::uint64_t max_duplicate_divisor = 100;
// A major compaction removes larger ones, which is worth it from this fraction on.
constexpr std::uint64_t min_major_duplicate_divisor = 4;

// The union of the timestamp ranges of some files.
class TimestampIntervals {
 public:
  explicit TimestampIntervals(std::vector<FileInfo> files) {
    std::ranges::sort(files, {}, &FileInfo::min_timestamp);
    for (const FileInfo& file : files) {
      if (intervals_.empty() || intervals_.back().second < file.min_timestamp) {
        intervals_.emplace_back(file.min_timestamp, file.max_timestamp);
      }
      intervals_.back().second = std::max(intervals_.back().second, file.max_timestamp);
    }
  }

  // The index of the first interval that overlaps the file.
  [[nodiscard]] std::optional<std::size_t> find_interval(const FileInfo& file) const {
    const auto interval = std::ranges::lower_bound(intervals_, file.min_timestamp, {}, &Interval::second);
    return interval != intervals_.end() && interval->first <= file.max_timestamp
               ? std::optional<std::size_t>(interval - intervals_.begin())
               : std::nullopt;
  }

 private:
  using Interval = std::pair<Timestamp, Timestamp>;  // Inclusive.

  std::vector<Interval> intervals_;
};

std::uint64_t sum_allocated_bytes(const std::vector<FileInfo>& files) {
  std::uint64_t byte_count = 0;
  for (const FileInfo& file : files) {
    byte_count += storage::round_up_to_blocks(file.size_bytes);
  }
  return byte_count;
}

// The files of `slot` in those intervals of time in which both slots have the same sum of digests.
std::set<FileId> list_files_with_equal_digests(const CapturedSlot& slot, const CapturedSlot& other) {
  struct Comparison {
    std::uint64_t digest_difference = 0;
    bool has_all_digests = true;
  };
  std::vector<FileInfo> files = slot.files;
  files.append_range(other.files);
  const TimestampIntervals intervals(files);
  std::map<std::optional<std::size_t>, Comparison> comparisons;
  for (std::size_t index = 0; index < files.size(); ++index) {
    Comparison& comparison = comparisons[intervals.find_interval(files[index])];
    const std::uint64_t digest = files[index].digest.value_or(0);
    comparison.digest_difference += index < slot.files.size() ? digest : -digest;
    comparison.has_all_digests &= files[index].digest.has_value();
  }
  std::set<FileId> ids;
  for (const FileInfo& file : slot.files) {
    if (const Comparison& comparison = comparisons.at(intervals.find_interval(file));
        comparison.has_all_digests && comparison.digest_difference == 0) {
      ids.insert(file.id);
    }
  }
  return ids;
}

// `extra_files` have mostly rows that `base_files` have too, with the same timestamps.
ImportPlan plan_import(TabletRange range, const std::vector<FileInfo>& base_files,
                       const std::vector<FileInfo>& extra_files, std::size_t slot_count) {
  ImportPlan plan{.files = base_files, .allocated_bytes = sum_allocated_bytes(base_files)};
  plan.files.append_range(extra_files);
  const std::uint64_t extra_bytes = sum_allocated_bytes(extra_files);
  const bool keeps_duplicates = extra_bytes * max_duplicate_divisor <= plan.allocated_bytes;
  const bool is_major_merge = extra_bytes * min_major_duplicate_divisor >= plan.allocated_bytes;
  plan.allocated_bytes = keeps_duplicates ? plan.allocated_bytes + extra_bytes
                                          : std::max(plan.allocated_bytes, extra_bytes / slot_count);
  plan.slot_count = keeps_duplicates ? 1 : slot_count;
  const TimestampIntervals merged_intervals(keeps_duplicates ? std::vector<FileInfo>() : extra_files);
  for (const FileInfo& file : plan.files) {
    // A file without a summary has format version 1.
    if (!file.summary || !storage::is_within(file, range)) {
      continue;
    }
    if (!merged_intervals.find_interval(file)) {
      plan.adopted_files.push_back(file.id);
    }
    if (is_major_merge && !keeps_duplicates) {
      plan.unmerged_files.push_back(file.id);
    }
  }
  std::ranges::sort(plan.adopted_files);
  std::ranges::sort(plan.unmerged_files);
  return plan;
}

ImportPlan plan_union_import(const CapturedTablet& tablet) {
  const auto base = std::ranges::min_element(tablet.slots, {}, [](const CapturedSlot& slot) {
    return std::pair(!slot.is_complete, sum_allocated_bytes(slot.files));
  });
  const bool has_base = base != tablet.slots.end() && base->is_complete;
  std::map<FileId, FileInfo> extra_files;
  for (const CapturedSlot& slot : tablet.slots) {
    if (has_base && &slot == &*base) {
      continue;
    }
    for (const FileInfo& file : has_base ? list_unmatched_files(tablet, slot, *base) : slot.files) {
      extra_files.emplace(file.id, file);
    }
  }
  return plan_import(tablet.range, has_base ? base->files : std::vector<FileInfo>(),
                     std::ranges::to<std::vector>(extra_files | std::views::values),
                     std::max(tablet.slots.size(), 1UZ));
}

}  // namespace

std::vector<FileInfo> list_unmatched_files(const CapturedTablet& tablet, const CapturedSlot& slot,
                                           const CapturedSlot& other) {
  const std::set<FileId> other_ids = storage::collect_ids(other.files);
  const std::set<FileId> equal_ids = list_files_with_equal_digests(slot, other);
  const PurgeBound bound{tablet.purge_horizon + 1s, tablet.purged_write_time};
  std::vector<FileInfo> unmatched;
  std::vector<FileInfo> purgeable;
  Timestamp min_timestamp = std::numeric_limits<Timestamp>::max();
  for (const FileInfo& file : slot.files) {
    if (other_ids.contains(file.id)) {
      continue;
    }
    if (file.epoch >= tablet.repaired_version && !equal_ids.contains(file.id)) {
      unmatched.push_back(file);
      min_timestamp = std::min(min_timestamp, file.min_timestamp);
    } else if (file.has_purgeable_data(bound)) {
      purgeable.push_back(file);
    }
  }
  // `other` may have purged a tombstone together with a row that it hides in an unmatched file.
  std::ranges::sort(purgeable, std::greater(), &FileInfo::max_timestamp);
  for (const FileInfo& file : purgeable) {
    if (file.max_timestamp >= min_timestamp) {
      unmatched.push_back(file);
      min_timestamp = std::min(min_timestamp, file.min_timestamp);
    }
  }
  return unmatched;
}

std::vector<ImportPlan> plan_replica_imports(const CapturedTablet& tablet, std::size_t replica_count,
                                             bool may_replicas_differ) {
  std::vector<ImportPlan> plans(replica_count, plan_union_import(tablet));
  const std::size_t minority_count = (replica_count - 1) / 2;
  if (!may_replicas_differ || minority_count == 0 || tablet.slots.size() != 2 ||
      !std::ranges::all_of(tablet.slots, &CapturedSlot::is_complete)) {
    return plans;
  }
  std::set<FileId> unmatched_ids;
  for (const std::size_t side : {0, 1}) {
    const CapturedSlot& slot = tablet.slots[side];
    unmatched_ids.merge(storage::collect_ids(list_unmatched_files(tablet, slot, tablet.slots[1 - side])));
    std::ranges::fill(std::span(plans).subspan(side * minority_count, minority_count),
                      plan_import(tablet.range, slot.files, {}, 1));
  }
  for (ImportPlan& plan : plans) {
    std::ranges::set_intersection(storage::collect_ids(plan.files), unmatched_ids,
                                  std::back_inserter(plan.unrepaired_files));
  }
  // Each node must get its share of the replicas that take both captures.
  std::ranges::rotate(
      plans, plans.begin() + static_cast<std::ptrdiff_t>(select_slot_rotation(tablet.range, replica_count)));
  return plans;
}

}  // namespace tabletdb::backup
