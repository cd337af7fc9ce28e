#include "storage/compaction/compaction_picker.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <span>

#include "model/timestamp_range.h"
#include "storage/files/file_stream.h"

namespace tabletdb::storage {

namespace {

// A tier is a set of runs whose sizes are within this factor. journal/compaction.md has the measurements.
constexpr std::uint64_t tier_size_ratio = 3;
constexpr std::size_t min_merge_threshold = 4;
constexpr std::size_t max_merge_threshold = 8;
constexpr std::size_t max_input_run_count = 32;
// Without a merge, a split copies the blocks of a run. For a smaller run, that saves less than two more files
// cost.
constexpr std::uint64_t min_unmerged_split_bytes = 64 * kibibyte;
// A smaller run is always split together with others, which shares the cost of a job.
constexpr std::uint64_t min_separately_split_bytes = 256 * kibibyte;
// Larger ones are up to this total, above which that cost is negligible.
constexpr std::uint64_t max_split_batch_bytes = 32 * mebibyte;
// A past window is merged into one run once the other runs add up to this fraction of its largest.
constexpr std::uint64_t past_window_divisor = 4;

// Evenly loaded replicas are flushed equally often, so with one threshold all would be merged at the same
// time. The random id of the tier's oldest run chooses it, and so it lasts while the tier fills.
std::size_t choose_merge_threshold(std::span<const Run> tier) {
  const FileId run_id = std::ranges::min_element(tier, {}, &Run::max_timestamp)->files.front().run;
  return min_merge_threshold + (hash_value(run_id) % (max_merge_threshold - min_merge_threshold + 1));
}

std::vector<Run> pick_tier(const std::vector<Run>& runs) {
  for (auto begin = runs.begin(); begin != runs.end(); ++begin) {
    const auto end = std::ranges::upper_bound(begin, runs.end(), begin->size_bytes * tier_size_ratio, {},
                                              &Run::size_bytes);
    if (std::cmp_greater_equal(end - begin, choose_merge_threshold({begin, end}))) {
      return {begin, end};
    }
  }
  return {};
}

std::map<std::int64_t, std::vector<Run>> group_by_window(const std::vector<Run>& runs,
                                                         const CompactionOptions& options) {
  std::map<std::int64_t, std::vector<Run>> windows;
  for (const Run& run : runs) {
    windows[get_time_window(run.max_timestamp, options)].push_back(run);
  }
  return windows;
}

}  // namespace

std::vector<Run> group_into_runs(std::vector<FileInfo> files) {
  std::ranges::sort(files, {}, get_run_order);
  std::vector<Run> runs;
  for (FileInfo& file : files) {
    if (runs.empty() || !continues_run(runs.back().files.back(), file)) {
      runs.emplace_back();
    }
    Run& run = runs.back();
    run.size_bytes += round_up_to_blocks(file.size_bytes);
    run.max_file_bytes = std::max(run.max_file_bytes, round_up_to_blocks(file.size_bytes));
    run.max_timestamp = std::max(run.max_timestamp, file.max_timestamp);
    run.files.push_back(std::move(file));
  }
  std::ranges::stable_sort(runs, {}, &Run::size_bytes);
  return runs;
}

std::vector<FileInfo> list_files(const std::vector<Run>& runs) {
  return std::ranges::to<std::vector>(std::views::join(std::views::transform(runs, &Run::files)));
}

std::uint64_t sum_sizes(const std::vector<Run>& runs) {
  return std::ranges::fold_left(std::views::transform(runs, &Run::size_bytes), std::uint64_t{0}, std::plus());
}

bool is_incremental(const std::vector<Run>& inputs, const StorageSizes& sizes) {
  return sum_sizes(inputs) > 2 * sizes.fragment_bytes;
}

std::uint64_t estimate_working_bytes(const std::vector<Run>& inputs, const StorageSizes& sizes) {
  if (!is_incremental(inputs, sizes)) {
    return sum_sizes(inputs) + block_bytes;
  }
  // One output fragment, and one file of each run that has been copied but for its last row.
  std::uint64_t working_bytes = sizes.fragment_bytes;
  for (const Run& run : inputs) {
    working_bytes += run.max_file_bytes;
  }
  return std::min(working_bytes, sum_sizes(inputs) + block_bytes);
}

std::vector<Run> limit_inputs(std::vector<Run> runs, const StorageSizes& sizes) {
  runs.resize(std::min(runs.size(), max_input_run_count));
  while (runs.size() > 2 && estimate_working_bytes(runs, sizes) > sizes.max_working_bytes) {
    runs.pop_back();
  }
  return runs;
}

std::uint64_t get_max_window_bytes(const std::vector<Run>& runs, const CompactionOptions& options) {
  return std::ranges::max(
      std::views::transform(std::views::values(group_by_window(runs, options)), sum_sizes));
}

std::uint64_t choose_fragment_bytes(const std::vector<Run>& runs, const CompactionOptions& options,
                                    const StorageSizes& sizes) {
  if (sum_sizes(runs) == 0) {
    return sizes.fragment_bytes;
  }
  const double window_count =
      static_cast<double>(sum_sizes(runs)) / static_cast<double>(get_max_window_bytes(runs, options));
  return static_cast<std::uint64_t>(static_cast<double>(sizes.fragment_bytes) * window_count);
}

std::vector<Run> pick_split_inputs(std::vector<Run> runs, const CompactionOptions& options,
                                   const StorageSizes& sizes) {
  runs = limit_inputs(std::move(runs), sizes);
  const std::uint64_t max_batch_bytes = std::min(max_split_batch_bytes, sizes.fragment_bytes);
  while (runs.size() > 1 && runs.back().size_bytes >= min_separately_split_bytes &&
         sum_sizes(runs) > max_batch_bytes) {
    runs.pop_back();
  }
  while (sum_sizes(runs) >= sizes.max_working_bytes &&
         get_max_window_bytes(runs, options) < sum_sizes(runs)) {
    runs.pop_back();
  }
  return runs;
}

std::vector<std::vector<FileInfo>> group_split_inputs(const std::vector<Run>& runs,
                                                      const CompactionOptions& options) {
  // The pieces of mixed windows are tiny unless they are merged with the other runs of their windows.
  const bool has_mixed_windows = std::ranges::any_of(list_files(runs), &FileInfo::has_mixed_windows);
  const std::uint64_t min_unmerged_bytes =
      has_mixed_windows ? min_separately_split_bytes : min_unmerged_split_bytes;
  std::vector<std::vector<FileInfo>> groups;
  for (const auto& [window, window_runs] :
       group_by_window(runs, has_mixed_windows ? CompactionOptions() : options)) {
    for (const Run& run : window_runs) {
      if (&run == &window_runs.front() || run.size_bytes >= min_unmerged_bytes) {
        groups.emplace_back();
      }
      groups.back().append_range(run.files);
    }
  }
  return groups;
}

std::vector<Run> pick_regular_inputs(const std::vector<Run>& runs, const CompactionOptions& options,
                                     const StorageSizes& sizes, Timestamp now) {
  const auto windows = group_by_window(runs, options);
  // The current window is the latest that has begun. If none has, the timestamps are not microseconds.
  const auto future = windows.upper_bound(get_time_window(now, options));
  const auto current_end = future == windows.begin() ? windows.end() : future;
  for (const auto& [window, window_runs] : std::views::reverse(windows)) {
    const std::uint64_t largest_bytes = window_runs.back().size_bytes;
    const bool is_past = window < std::prev(current_end)->first;
    if (is_past && (sum_sizes(window_runs) - largest_bytes) * past_window_divisor >= largest_bytes) {
      return limit_inputs(window_runs, sizes);
    }
    if (std::vector<Run> tier = pick_tier(window_runs); !tier.empty()) {
      return limit_inputs(std::move(tier), sizes);
    }
  }
  return {};
}

std::vector<Run> pick_reclaim_inputs(const std::vector<Run>& runs, const CompactionOptions& options,
                                     const StorageSizes& sizes, std::uint64_t overwrite_divisor,
                                     const std::set<FileId>& sampled_files) {
  for (const auto& [window, window_runs] : group_by_window(runs, options)) {
    // A sample marks only the runs that one compaction can take.
    std::vector<Run> inputs = limit_inputs(window_runs, sizes);
    std::uint64_t new_bytes = 0;
    for (const Run& run : std::views::take(inputs, std::ssize(window_runs) - 1)) {
      new_bytes += sampled_files.contains(run.files.front().id) ? 0 : run.size_bytes;
    }
    if (new_bytes * overwrite_divisor >= window_runs.back().size_bytes) {
      return inputs;
    }
  }
  return {};
}

MajorPass pick_major_pass(std::vector<Run> runs, const CompactionOptions& options, const StorageSizes& sizes,
                          Timestamp cursor) {
  std::erase_if(runs, [&](const Run& run) { return run.max_timestamp < cursor; });
  MajorPass pass;
  for (const auto& [window, window_runs] : group_by_window(runs, options)) {
    if (pass.inputs.empty()) {
      pass.inputs = limit_inputs(window_runs, sizes);
      if (pass.inputs.size() < window_runs.size()) {
        pass.next_cursor = cursor;
      }
      continue;
    }
    if (!pass.next_cursor) {
      std::vector<Run> extended = pass.inputs;
      extended.append_range(window_runs);
      if (extended.size() <= max_input_run_count && sum_sizes(extended) < sizes.max_working_bytes) {
        pass.inputs = std::move(extended);
        continue;
      }
      pass.next_cursor = std::ranges::max_element(pass.inputs, {}, &Run::max_timestamp)->max_timestamp + 1;
    }
    pass.shadows.append_range(list_files(window_runs));
  }
  return pass;
}

}  // namespace tabletdb::storage
