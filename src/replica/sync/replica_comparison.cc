#include "replica/sync/replica_comparison.h"

#include <ranges>
#include <set>

#include "runtime/task_group.h"

namespace tabletdb::replica {

namespace {

using storage::DigestQuery;
using storage::ReplicaDigests;
using storage::TokenInterval;
using storage::WindowDigest;

constexpr Duration digest_sum_timeout = 10s;
constexpr Duration digest_scan_timeout = 60s;
constexpr std::uint64_t digest_page_bytes = 8 * mebibyte;
constexpr std::uint64_t digest_bucket_bytes = 8 * kibibyte;
constexpr std::uint64_t min_digest_bucket_count = 32;
// The pull of a range reads a block of each file. Ranges are joined until that costs less than their rows.
constexpr std::uint64_t pulled_bytes_per_file = 32 * kibibyte;
constexpr std::uint64_t min_page_range_count = 4;
// Writes in flight can make other windows differ in every attempt.
constexpr int max_partial_scan_attempt_count = 2;

std::uint64_t get_token_distance(TokenInterval tokens) {
  return static_cast<std::uint64_t>(tokens.last) - static_cast<std::uint64_t>(tokens.first);
}

// A window without data has the digest 0.
std::set<std::int64_t> find_differing_windows(const std::vector<ReplicaDigests>& replicas) {
  std::set<std::int64_t> differing_windows;
  for (const ReplicaDigests& replica : replicas) {
    for (const WindowDigest& window : replica.windows) {
      const auto has_other_digest = [&](const ReplicaDigests& other) {
        const auto found = std::ranges::lower_bound(other.windows, window.window, {}, &WindowDigest::window);
        const bool has_window = found != other.windows.end() && found->window == window.window;
        return (has_window ? found->digest : 0) != window.digest;
      };
      if (!window.is_complete || std::ranges::any_of(replicas, has_other_digest)) {
        differing_windows.insert(window.window);
      }
    }
  }
  return differing_windows;
}

class Comparison {
 public:
  Comparison(Runtime& runtime, rpc::RpcService& rpc, const ComparisonOptions& options,
             ComparisonProgress& progress)
      : runtime_(runtime),
        rpc_(rpc),
        options_(options),
        progress_(progress),
        query_{.tokens = {options.range.get_first_token(), options.range.get_last_token()},
               .repaired_version = options.repaired_version} {}

  // Returns false if it leaves the remaining tokens uncompared.
  Task<Result<bool>> run() {
    CO_ASSIGN_OR_RETURN(summed_, co_await fetch_digests(query_));
    if (!options_.reads_all_data && find_differing_windows(summed_).empty()) {
      runtime_.sync_points.mark("replica.comparison.equal_replicas");
      co_return true;
    }
    exclude_repaired_data();
    if (query_.min_timestamp == max_timestamp) {
      co_return true;
    }
    query_.compaction = options_.compaction;
    CO_ASSIGN_OR_RETURN(summed_, co_await fetch_digests(query_));
    if (!options_.reads_all_data && !try_add_scanned_windows(summed_)) {
      runtime_.sync_points.mark("replica.comparison.equal_windows");
      co_return true;
    }
    scans_all_windows_ |=
        options_.reads_all_data || options_.compaction.strategy != CompactionStrategy::time_window;
    if (count_bytes(true) < options_.min_scan_bytes) {
      co_return false;
    }
    while (progress_.last_token != query_.tokens.last) {
      CO_RETURN_IF_ERROR(co_await compare_page());
    }
    co_return true;
  }

  [[nodiscard]] Token get_next_token() const {
    return progress_.last_token ? *progress_.last_token + 1 : query_.tokens.first;
  }

 private:
  Task<Result<ReplicaDigests>> compute_local_digests(const DigestQuery& query) {
    CO_RETURN_IF_ERROR(co_await runtime_.background_throttle.wait_for_cpu(options_.stop));
    ReplicaDigests digests;
    CO_RETURN_IF_ERROR(
        co_await storage::add_replica_digests(options_.local_replica, query, options_.stop, digests));
    co_return digests;
  }

  // The calls are concurrent, so that few writes reach one replica but not yet another.
  Task<Result<std::vector<ReplicaDigests>>> fetch_digests(const DigestQuery& query) {
    std::vector<ReplicaDigests> digests(options_.replicas.size() + (options_.local_replica ? 1 : 0));
    const bool is_foreground = options_.scheduling_class == SchedulingClass::foreground;
    const rpc::CallOptions call_options{query.scan ? digest_scan_timeout : digest_sum_timeout,
                                        is_foreground ? rpc::Channel::foreground : rpc::Channel::bulk,
                                        options_.stop};
    const auto fetch = [&](std::size_t index) -> Task<Result<>> {
      if (index == options_.replicas.size()) {
        CO_ASSIGN_OR_RETURN(digests[index], co_await compute_local_digests(query));
      } else {
        const auto& [address, target] = options_.replicas[index];
        const ComputeDigestsRequest request{options_.table, target, query, options_.scheduling_class};
        CO_ASSIGN_OR_RETURN(digests[index], co_await rpc_.call(address, request, call_options));
      }
      co_return {};
    };
    CO_RETURN_IF_ERROR(
        co_await for_each_concurrently(std::views::iota(0UZ, digests.size()), digests.size(), fetch));
    co_return digests;
  }

  // The few partitions with far older unrepaired data count as differing.
  void exclude_repaired_data() {
    storage::MinTimestamps unrepaired;
    for (const ReplicaDigests& replica : summed_) {
      unrepaired.add(replica.unrepaired_timestamps, {}, SIZE_MAX);
    }
    unrepaired = unrepaired.clip(query_.tokens, options_.min_timestamp, max_timestamp);
    query_.min_timestamp = unrepaired.common;
    for (const storage::TimestampOutlier& outlier : unrepaired.outliers) {
      progress_.differing_ranges.add(DirtyRange{outlier.token, outlier.token});
    }
  }

  // Returns false if all summed windows are equal.
  bool try_add_scanned_windows(const std::vector<ReplicaDigests>& digests) {
    const std::set<std::int64_t> windows = find_differing_windows(digests);
    const bool needs_all_windows = std::ranges::any_of(digests, &ReplicaDigests::needs_all_windows);
    scanned_windows_.insert_range(windows);
    scans_all_windows_ |= needs_all_windows;
    return needs_all_windows || !windows.empty();
  }

  // Of the largest replica.
  [[nodiscard]] std::uint64_t count_bytes(bool includes_all_windows) const {
    std::uint64_t max_bytes = 1;
    for (const ReplicaDigests& replica : summed_) {
      std::uint64_t size_bytes = replica.shared_bytes;
      for (const WindowDigest& window : replica.windows) {
        size_bytes +=
            includes_all_windows || scanned_windows_.contains(window.window) ? window.size_bytes : 0;
      }
      max_bytes = std::max(max_bytes, size_bytes);
    }
    return max_bytes;
  }

  [[nodiscard]] std::uint64_t get_page_count() const {
    return 1 + (count_bytes(scans_all_windows_) / digest_page_bytes);
  }

  [[nodiscard]] storage::DigestScan plan_scan() const {
    const Token first_token = get_next_token();
    const std::uint64_t distance = std::min(get_token_distance(query_.tokens) / get_page_count(),
                                            get_token_distance({first_token, query_.tokens.last}));
    const std::uint64_t bucket_count = count_bytes(true) / get_page_count() / digest_bucket_bytes;
    storage::DigestScan scan{
        .tokens = {first_token, static_cast<Token>(static_cast<std::uint64_t>(first_token) + distance)},
        .bucket_count = static_cast<std::uint32_t>(
            std::clamp(bucket_count, min_digest_bucket_count, storage::DigestScan::max_bucket_count)),
        .now = runtime_.cluster_clock.get_lower_bound_seconds(),
        .purge_horizon = options_.purge_horizon};
    if (!scans_all_windows_) {
      scan.windows.assign_range(scanned_windows_);
    }
    // Any replica may purge what the horizon of another one covers.
    for (const ReplicaDigests& replica : summed_) {
      if (replica.lifetime_horizon.timestamp > scan.lifetime_horizon.timestamp) {
        scan.lifetime_horizon = replica.lifetime_horizon;
      }
    }
    return scan;
  }

  // The buckets count only if the summed windows are still equal. Otherwise a replica may have replaced a
  // row of a scanned window by one of a summed window, and the others have neither.
  Task<Result<>> compare_page() {
    DigestQuery query = query_;
    for (int attempt_count = 1;; ++attempt_count) {
      const storage::DigestScan& scan = query.scan.emplace(plan_scan());
      co_await runtime_.sync_points.reach("replica.comparison.before_scan", options_.stop);
      CO_ASSIGN_OR_RETURN(const std::vector<ReplicaDigests> digests, co_await fetch_digests(query));
      if (scans_all_windows_ || !try_add_scanned_windows(digests)) {
        co_return add_differing_buckets(scan, digests);
      }
      runtime_.sync_points.mark("replica.comparison.repeated_page");
      scans_all_windows_ |= attempt_count == max_partial_scan_attempt_count;
    }
  }

  Result<> add_differing_buckets(const storage::DigestScan& scan,
                                 const std::vector<ReplicaDigests>& digests) {
    const storage::TokenBuckets buckets(scan.tokens, scan.bucket_count);
    for (const ReplicaDigests& replica : digests) {
      if (replica.buckets.size() != buckets.get_count()) {
        return make_error(ErrorCode::corruption, "a replica sent {} digests for {} buckets",
                          replica.buckets.size(), buckets.get_count());
      }
    }
    std::uint64_t file_count = 1;
    for (const WindowDigest& window : summed_.front().windows) {
      file_count += window.file_count;
    }
    DirtyRanges ranges{std::max(min_page_range_count,
                                count_bytes(true) / get_page_count() / (file_count * pulled_bytes_per_file))};
    const auto is_differing = [&](std::size_t index) {
      return std::ranges::any_of(digests, [&](const ReplicaDigests& replica) {
        return replica.buckets[index] != digests.front().buckets[index];
      });
    };
    for (std::size_t index = 0; index < buckets.get_count(); ++index) {
      if (is_differing(index)) {
        const Token first_token = buckets.get_tokens(index).first;
        while (index + 1 < buckets.get_count() && is_differing(index + 1)) {
          ++index;
        }
        ranges.add(DirtyRange{first_token, buckets.get_tokens(index).last});
      }
    }
    progress_.differing_ranges.add(ranges);
    progress_.last_token = scan.tokens.last;
    ++progress_.page_count;
    return {};
  }

  Runtime& runtime_;
  rpc::RpcService& rpc_;
  const ComparisonOptions& options_;
  ComparisonProgress& progress_;
  DigestQuery query_;                   // Without a scan.
  std::vector<ReplicaDigests> summed_;  // Its results.
  std::set<std::int64_t> scanned_windows_;
  bool scans_all_windows_ = false;
};

}  // namespace

Result<ComparisonOptions> create_comparison_options(const topology::Topology& topology,
                                                    const topology::TabletRecord& tablet,
                                                    std::span<const std::size_t> slots) {
  const topology::TablePointer table = topology.find_table(tablet.table);
  if (!table) {
    return make_error(ErrorCode::not_found, "table {} does not exist", tablet.table);
  }
  ComparisonOptions options{.table = tablet.table,
                            .range = tablet.range,
                            .compaction = table->schema.options.compaction,
                            .repaired_version = tablet.repaired_version,
                            .purge_horizon = tablet.purge_horizon};
  for (const std::size_t slot : slots) {
    if (slot >= tablet.replicas.size()) {
      return make_error(ErrorCode::closed, "tablet {} no longer has slot {}", tablet.range, slot);
    }
    const topology::ReplicaLocation& location = tablet.replicas[slot];
    std::optional<ShardAddress> address = topology.find_address(location);
    if (!address) {
      return make_error(ErrorCode::unavailable, "node {} is not known yet", location.node);
    }
    options.replicas.push_back({*std::move(address), {location.incarnation, tablet.version}});
  }
  return options;
}

Task<Result<>> compare_replicas(Runtime& runtime, rpc::RpcService& rpc, const ComparisonOptions& options,
                                ComparisonProgress& progress) {
  const Token last_token = options.range.get_last_token();
  if (progress.last_token == last_token) {
    co_return {};
  }
  Comparison comparison(runtime, rpc, options, progress);
  Result<bool> is_complete = false;
  if (runtime.version_gate.is_active(4)) {
    is_complete = co_await comparison.run();
  }
  if (!is_complete) {
    const ErrorCode code = is_complete.error().code;
    if (code == ErrorCode::closed || code == ErrorCode::cancelled || code == ErrorCode::corruption) {
      co_return std::unexpected(std::move(is_complete).error());
    }
    runtime.logger.debug("tablet {} of table {} is compared by rows: {}", options.range, options.table,
                         is_complete.error());
  }
  if (!is_complete.value_or(false)) {
    progress.differing_ranges.add(DirtyRange{comparison.get_next_token(), last_token});
  }
  progress.last_token = last_token;
  co_return {};
}

}  // namespace tabletdb::replica
