#include "balancer/cluster_loads.h"

#include <algorithm>
#include <cmath>
#include <ranges>

namespace tabletdb::balancer {

namespace {

using messages::ReplicaLoad;

// A hot replica exceeds all three limits.
constexpr double hot_requests_per_second = 1000;
constexpr double hot_shard_fraction = 0.25;
constexpr double hot_ratio_to_other_replicas = 4;
// A busy replica exceeds this fraction of the first two, so that a merged tablet is at most half as hot.
constexpr double busy_fraction = 0.25;
constexpr auto max_listed_replica_count = static_cast<std::size_t>(1 / (busy_fraction * hot_shard_fraction));
// The weight of the newest window. Flushes and compactions make the growth in one window erratic.
constexpr double growth_smoothing_factor = 0.2;

std::pair<TableId, Token> get_position(const ReplicaLoad& replica) {
  return {replica.table, replica.range.get_first_token()};
}

// Returns null for a replica that was created, resized or reopened since.
const ReplicaLoad* find_earlier_load(const ShardReport& earlier, const ReplicaLoad& replica) {
  for (const ReplicaLoad& previous :
       std::ranges::equal_range(earlier.load.replicas, get_position(replica), {}, get_position)) {
    if (previous.incarnation == replica.incarnation && previous.range == replica.range &&
        previous.request_count <= replica.request_count) {
      return &previous;
    }
  }
  return nullptr;
}

ShardRates compute_rates(const ShardReport& earlier, const ShardReport& later,
                         const ShardRates* earlier_rates) {
  const double seconds = std::chrono::duration<double>(later.request_time - earlier.request_time).count();
  ShardRates rates{earlier.request_time};
  std::vector<ReplicaRate> replicas;
  double growth = 0;
  for (const ReplicaLoad& replica : later.load.replicas) {
    if (const ReplicaLoad* previous = find_earlier_load(earlier, replica)) {
      const double rate = static_cast<double>(replica.request_count - previous->request_count) / seconds;
      replicas.push_back({replica.table, replica.range, rate});
      rates.requests_per_second += rate;
      growth +=
          (static_cast<double>(replica.live_bytes) - static_cast<double>(previous->live_bytes)) / seconds;
    } else {
      rates.has_omitted_requests |= replica.request_count > 0;
    }
  }
  const double earlier_rate = (earlier_rates != nullptr ? *earlier_rates : rates).requests_per_second;
  rates.min_requests_per_second = std::min(earlier_rate, rates.requests_per_second);
  rates.max_requests_per_second = std::max(earlier_rate, rates.requests_per_second);
  const double earlier_growth = earlier_rates != nullptr ? earlier_rates->growth_bytes_per_second : 0;
  rates.growth_bytes_per_second = std::lerp(earlier_growth, growth, growth_smoothing_factor);
  rates.busiest_replicas.resize(std::min(replicas.size(), max_listed_replica_count));
  std::ranges::partial_sort_copy(replicas, rates.busiest_replicas, std::greater(),
                                 &ReplicaRate::requests_per_second, &ReplicaRate::requests_per_second);
  const double hot_rate = std::max(hot_requests_per_second, hot_shard_fraction * rates.requests_per_second);
  for (ReplicaRate& replica : rates.busiest_replicas) {
    const double rate = replica.requests_per_second;
    const double other_rate =
        (rates.requests_per_second - rate) / std::max(later.load.replicas.size() - 1, 1UZ);
    replica.is_busy = rate > busy_fraction * hot_rate;
    replica.is_hot = rate > std::max(hot_rate, hot_ratio_to_other_replicas * other_rate);
  }
  return rates;
}

bool is_part_of(const ReplicaLoad& lost, const topology::TabletRecord& tablet,
                const topology::ReplicaLocation& replica) {
  return (lost.incarnation == replica.incarnation || lost.incarnation == replica.merged_incarnation) &&
         lost.table == tablet.table && lost.range.overlaps(tablet.range);
}

}  // namespace

ShardReport::ShardReport(TimePoint time, messages::ShardLoad shard_load)
    : request_time(time), load(std::move(shard_load)) {
  std::ranges::sort(load.replicas, {}, get_position);
}

void ShardStatus::add_report(std::shared_ptr<const ShardReport> new_report) {
  report = std::move(new_report);
  failure_time.reset();
  if (!window_start_report) {
    window_start_report = report;
  } else if (report->request_time - window_start_report->request_time >= request_window) {
    rates = std::make_shared<ShardRates>(
        compute_rates(*std::exchange(window_start_report, report), *report, rates.get()));
  }
}

bool is_replica_lost(const messages::ShardLoad& load, const topology::TabletRecord& tablet,
                     const topology::ReplicaLocation& replica) {
  return std::ranges::any_of(load.lost_replicas,
                             [&](const ReplicaLoad& lost) { return is_part_of(lost, tablet, replica); });
}

bool is_replica_missing(const messages::ShardLoad& load, const topology::TabletRecord& tablet,
                        const topology::ReplicaLocation& replica) {
  return std::ranges::any_of(load.lost_replicas, [&](const ReplicaLoad& lost) {
    return !lost.is_corrupt && is_part_of(lost, tablet, replica);
  });
}

}  // namespace tabletdb::balancer
