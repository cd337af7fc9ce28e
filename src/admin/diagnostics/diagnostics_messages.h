// What a shard reports for finding the cause of slowness. The reports of several shards are combined with
// add_counters(), so every figure is a sum.
#pragma once

#include <map>
#include <set>

#include "cql/client_description.h"
#include "cql/slow_query_log.h"
#include "replica/activity_recorder.h"

namespace tabletdb::admin {

using TabletKey = std::pair<TableId, TabletRange>;
using TablePartition = std::pair<TableId, PartitionKey>;

// Per 1,000 seconds, because messages have no floating-point numbers.
struct Rate {
  std::uint64_t thousandths = 0;

  [[nodiscard]] static Rate from_double(double rate) { return {static_cast<std::uint64_t>(rate * 1000)}; }
  [[nodiscard]] double to_double() const { return static_cast<double>(thousandths) / 1000; }
};

struct RequestRates {
  Rate reads;
  Rate writes;

  [[nodiscard]] std::uint64_t get_total() const { return reads.thousandths + writes.thousandths; }
};

struct RecentLoad {
  RequestRates requests;
  Rate read_bytes;
  Rate written_bytes;
  LatencyHistogram reads;
  LatencyHistogram writes;

  [[nodiscard]] std::uint64_t get_rank(bool is_by_latency) const {
    return is_by_latency ? std::max(reads.compute_p99(), writes.compute_p99()).count() : requests.get_total();
  }
};

struct ResponseTimes {
  std::uint64_t call_count = 0;
  Duration total_duration{};

  [[nodiscard]] Duration get_mean() const {
    return total_duration / std::max<std::int64_t>(static_cast<std::int64_t>(call_count), 1);
  }
};

// Of the last 10 to 20 seconds.
struct LoadReport {
  std::map<TableId, RecentLoad> tables;
  std::map<TabletKey, RecentLoad> tablets;
  std::map<TablePartition, RequestRates> partitions;
  std::map<NodeId, ResponseTimes> replica_nodes;  // As this coordinator has seen them.
};

struct LoadReportRequest {
  static constexpr std::string_view verb = "admin.get_load_report";
  using Response = LoadReport;

  std::set<TableId> tables;
  std::uint64_t limit = 0;     // Of tablets, and of partitions.
  bool is_by_latency = false;  // Selects the slowest tablets instead of the busiest.
};

struct LargePartitionReport {
  std::map<TablePartition, std::uint64_t> partitions;  // Bytes in SSTables.
  std::uint64_t pending_file_count = 0;                // Not yet examined; a later request continues.
};

struct LargePartitionRequest {
  static constexpr std::string_view verb = "admin.find_large_partitions";
  using Response = LargePartitionReport;

  std::set<TableId> tables;
  std::uint64_t limit = 0;  // For each table.
  Duration scan_duration{};
};

struct SlowQueryRequest {
  static constexpr std::string_view verb = "admin.list_slow_queries";
  using Response = std::vector<cql::SlowQuery>;  // The slowest.

  WallTime start_time;
  std::uint64_t limit = 0;
};

struct ClientTotals {
  std::uint64_t connection_count = 0;
  std::uint64_t request_count = 0;
  Rate requests;
  Rate shed_requests;
  Rate queue_wait;  // In seconds, so this rate is the mean number of waiting requests.

  static constexpr std::array earlier_field_counts{3, 3, 3};

  [[nodiscard]] std::uint64_t get_offered_rate() const {
    return requests.thousandths + shed_requests.thousandths;
  }
  [[nodiscard]] double compute_mean_wait_seconds() const {
    return queue_wait.to_double() / std::max(Rate{get_offered_rate()}.to_double(), 0.001);
  }
};

struct ClientListRequest {
  static constexpr std::string_view verb = "admin.list_clients";
  using Response = std::map<cql::ClientIdentity, ClientTotals>;
};

struct ShardTotals {
  std::map<TableId, replica::Activity> tables;  // Since the start of the node.
  std::uint64_t slow_query_count = 0;
};

struct ShardTotalsRequest {
  static constexpr std::string_view verb = "admin.get_shard_totals";
  using Response = ShardTotals;
};

struct ThrottleStatus {
  std::uint64_t level = 0;
  Duration active_time{};
};

// Sent only to the shards of the same node.
struct ThrottleStatusRequest {
  static constexpr std::string_view verb = "admin.get_throttle_status";
  using Response = ThrottleStatus;
};

struct RepairAgeRequest {
  static constexpr std::string_view verb = "admin.get_repair_age";
  using Response = Duration;  // The greatest of the shard's tablets.
};

// The `limit` entries of `map` whose values have the highest ranks, highest first.
template <typename Map, typename GetRank>
auto select_top_entries(const Map& map, std::size_t limit, GetRank get_rank) {
  std::vector<std::pair<std::uint64_t, const typename Map::value_type*>> ranked;
  ranked.reserve(map.size());
  for (const auto& entry : map) {
    ranked.emplace_back(std::invoke(get_rank, entry.second), &entry);
  }
  std::ranges::stable_sort(ranked, std::greater(), [](const auto& entry) { return entry.first; });
  std::vector<std::pair<typename Map::key_type, typename Map::mapped_type>> entries;
  entries.reserve(std::min(limit, ranked.size()));
  for (std::size_t index = 0; index < std::min(limit, ranked.size()); ++index) {
    entries.emplace_back(*ranked[index].second);
  }
  return entries;
}

}  // namespace tabletdb::admin
