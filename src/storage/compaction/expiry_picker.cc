#include "storage/compaction/expiry_picker.h"

#include <ranges>

namespace tabletdb::storage {

namespace {

// A run is rewritten to free this fraction of it, so this bounds the write amplification of expiry. Indexed
// by SpacePressure.
constexpr std::array<std::uint64_t, 3> expiry_yield_divisors = {4, 8, 32};
// A rewrite after the last value has expired is never repeated, so it may free less.
constexpr std::uint64_t final_yield_divisor = 32;

// The fraction of the seconds from `first` to `last`, inclusive, that have begun at `now`.
double get_elapsed_fraction(WallSeconds first, WallSeconds last, WallSeconds now) {
  const auto count_seconds = [](WallSeconds time) {
    return static_cast<double>(time.time_since_epoch().count());
  };
  const double start = count_seconds(first) - 1;
  return now < first ? 0 : now >= last ? 1 : (count_seconds(now) - start) / (count_seconds(last) - start);
}

double get_expired_fraction(const ExpiryTimes& times, WallSeconds now) {
  return (get_elapsed_fraction(times.first, times.median, now) +
          get_elapsed_fraction(times.median, times.last, now)) /
         2;
}

std::uint64_t scale_file_bytes(const FileInfo& file, double fraction) {
  return static_cast<std::uint64_t>(static_cast<double>(round_up_to_blocks(file.size_bytes)) * fraction);
}

std::uint64_t estimate_dead_row_bytes(const FileInfo& file, WallSeconds now) {
  return scale_file_bytes(
      file, get_expired_fraction({file.min_expiry_time, file.median_expiry_time, file.max_expiry_time}, now));
}

// True if a short wait, relative to the TTL, saves a rewrite: of the rest of a time window that is expiring,
// or of a file that the lifetime horizon is about to pass.
bool should_defer_rewrite(const FileInfo& file, const ExpiryCriteria& criteria) {
  if (criteria.pressure == SpacePressure::critical || file.max_expiry_time == WallSeconds::max()) {
    return false;
  }
  const Lifetime lifetime = file.max_expiry_time - convert_to_wall_seconds(file.max_timestamp);
  if (criteria.now < file.max_expiry_time) {
    return criteria.options.strategy == CompactionStrategy::time_window &&
           file.max_expiry_time - criteria.now <= std::min(criteria.options.window, lifetime / 8);
  }
  return is_near_lifetime_horizon(file, criteria);
}

std::uint64_t estimate_run_yield(const Run& run, const ExpiryCriteria& criteria) {
  std::uint64_t freed_bytes = 0;
  for (const FileInfo& file : run.files) {
    freed_bytes += should_defer_rewrite(file, criteria) ? 0 : estimate_freed_bytes(file, criteria);
  }
  return freed_bytes;
}

}  // namespace

std::uint64_t estimate_expired_value_bytes(const FileInfo& file, WallSeconds now) {
  const std::optional<ContentSummary>& summary = file.summary;
  return summary ? scale_file_bytes(file, get_expired_fraction(summary->value_expiry_times, now) *
                                              summary->expiring_percent / 100)
                 : estimate_dead_row_bytes(file, now);
}

std::uint64_t estimate_dead_bytes(const FileInfo& file, WallSeconds now) {
  return std::max(estimate_expired_value_bytes(file, now), estimate_dead_row_bytes(file, now));
}

std::uint64_t estimate_freed_bytes(const FileInfo& file, const ExpiryCriteria& criteria) {
  const LifetimeHorizon& horizon = criteria.horizon;
  const std::uint64_t value_bytes = estimate_expired_value_bytes(file, criteria.now);
  // A tombstone that a rewrite keeps would keep min_timestamp, and so cause rewrite after rewrite.
  if (!horizon.covers_expired(file.min_timestamp, file.min_expiry_time) ||
      file.may_have_tombstones_since(horizon.deletion_time)) {
    return value_bytes;
  }
  const double purged_fraction = get_elapsed_fraction(convert_to_wall_seconds(file.min_timestamp),
                                                      convert_to_wall_seconds(file.max_timestamp),
                                                      convert_to_wall_seconds(horizon.timestamp - 1));
  return std::max(value_bytes, std::min(scale_file_bytes(file, purged_fraction),
                                        estimate_dead_row_bytes(file, horizon.expiry_time)));
}

bool is_near_lifetime_horizon(const FileInfo& file, const ExpiryCriteria& criteria) {
  if (file.max_expiry_time == WallSeconds::max()) {
    return false;
  }
  const Lifetime lifetime = file.max_expiry_time - convert_to_wall_seconds(file.max_timestamp);
  const Lifetime max_delay = std::clamp<Lifetime>(lifetime / 128, 4s, 10min);
  return criteria.now - file.max_expiry_time <= max_delay &&
         criteria.now - convert_to_wall_seconds(criteria.horizon.timestamp) < lifetime + max_delay;
}

bool is_expiry_rewrite_due(const Run& run, const ExpiryCriteria& criteria) {
  // As after a catch-up. Once it has been cut, its windows are dropped whole.
  const auto is_expiring_mixed_file = [&](const FileInfo& file) {
    return file.has_mixed_windows() && criteria.now < file.max_expiry_time &&
           estimate_expired_value_bytes(file, criteria.now) > 0 && !should_defer_rewrite(file, criteria);
  };
  if (std::ranges::any_of(run.files, is_expiring_mixed_file)) {
    return true;
  }
  const bool is_final = std::ranges::all_of(run.files, [&](const FileInfo& file) {
    return file.summary && file.summary->expiring_percent > 0 &&
           file.summary->value_expiry_times.last <= criteria.now;
  });
  const std::uint64_t divisor =
      is_final ? final_yield_divisor : expiry_yield_divisors.at(std::to_underlying(criteria.pressure));
  return estimate_run_yield(run, criteria) * divisor >= run.size_bytes;
}

std::vector<Run> pick_expired_run(const std::vector<Run>& runs, const ExpiryCriteria& criteria) {
  auto due_runs =
      std::views::filter(runs, [&](const Run& run) { return is_expiry_rewrite_due(run, criteria); });
  const auto best = std::ranges::max_element(
      due_runs, {}, [&](const Run& run) { return estimate_run_yield(run, criteria); });
  return best == due_runs.end() ? std::vector<Run>() : std::vector{*best};
}

}  // namespace tabletdb::storage
