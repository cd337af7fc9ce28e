#include "admin/node_history.h"

#include <gtest/gtest.h>

namespace tabletdb::admin {
namespace {

constexpr WallTime start_time{1000h};

TEST(LatencyHistogram, CountsEachDurationBelowItsUpperBound) {
  for (std::size_t index = 0; index + 1 < LatencyHistogram::bucket_count; ++index) {
    LatencyHistogram histogram;
    histogram.record_request(LatencyHistogram::get_upper_bound(index) - 1ns, false);
    histogram.record_request(LatencyHistogram::get_upper_bound(index), false);
    EXPECT_EQ(histogram.counts[index], 1);
    EXPECT_EQ(histogram.counts[index + 1], 1);
  }
  LatencyHistogram histogram;
  histogram.record_request(0s, false);
  histogram.record_request(24h, true);
  EXPECT_EQ(histogram.counts.front(), 1);
  EXPECT_EQ(histogram.counts.back(), 1);
}

TEST(NodeHistory, ComputesP99OfEachIntervalAndKeepsTheHighest) {
  NodeHistory history(start_time);
  cql::RequestStatistics totals;
  for (int index = 0; index < 1000; ++index) {
    totals.writes.record_request(index < 980 ? 1ms : 100ms, false);
  }
  history.add_sample(start_time + 2s, 10, totals);
  for (int index = 0; index < 1000; ++index) {
    totals.writes.record_request(index < 995 ? 1ms : 100ms, index == 0);
  }
  history.add_sample(start_time + 4s, 20, totals);

  const auto samples = history.list_samples(start_time, 2s);
  ASSERT_EQ(samples.size(), 2);
  EXPECT_NEAR(samples[0].writes.p99 / 1ms, 100, 20);
  EXPECT_NEAR(samples[1].writes.p99 / 1us, 1000, 200);
  EXPECT_EQ(samples[1].reads.p99, 0s);
  const auto merged = history.list_samples(start_time, 10s);
  ASSERT_EQ(merged.size(), 1);
  EXPECT_EQ(merged[0].writes.p99, samples[0].writes.p99);
  EXPECT_EQ(merged[0].writes.request_count, 2000);
  EXPECT_EQ(merged[0].writes.failure_count, 1);
  EXPECT_EQ(merged[0].used_bytes, 20);
}

TEST(NodeHistory, ReportsOnlyGrowthThatContinues) {
  NodeHistory history(start_time);
  history.add_sample(start_time + 10s, 0, {}, 9000);
  history.add_sample(start_time + 20s, 0, {}, 8000);
  EXPECT_EQ(history.compute_runway(8000), 80s);
  history.add_sample(start_time + 80s, 0, {}, 8000);
  EXPECT_EQ(history.compute_runway(8000), std::nullopt);
  EXPECT_EQ(history.compute_runway(0), 0s);
}

TEST(NodeHistory, BulkLoadThatHasEndedDoesNotCount) {
  for (const std::uint64_t later_bytes_per_second : {0, 1}) {
    NodeHistory history(start_time);
    for (int age = 90; age >= 0; age -= 2) {
      history.add_sample(start_time + 90s - (age * 1s), 0, {},
                         6000 + (later_bytes_per_second * age) + (3000UL * std::max(age - 44, 0)));
    }
    EXPECT_EQ(history.compute_runway(6000),
              later_bytes_per_second == 0 ? std::nullopt : std::optional(6000s));
  }
}

TEST(NodeHistory, BurstShortensOnlyARunwayThatItCanSoonUseUp) {
  for (const std::uint64_t writable_bytes : {6000, 6'000'000}) {
    NodeHistory history(start_time);
    for (int age = 3600; age >= 0; age -= 2) {
      history.add_sample(start_time + 1h - (age * 1s), 0, {},
                         writable_bytes + age + (99UL * std::min(age, 20)));
    }
    const std::chrono::seconds runway = history.compute_runway(writable_bytes).value_or(0s);
    EXPECT_TRUE(writable_bytes == 6000 ? runway == 60s : runway > 40 * 24h) << runway;
  }
}

TEST(NodeHistory, DropsExpiredSamples) {
  NodeHistory history(start_time);
  for (const auto offset : {1h, 20h, 30h}) {
    history.add_sample(start_time + offset, offset.count(), {});
  }
  const auto samples = history.list_samples(start_time, 1h);
  ASSERT_EQ(samples.size(), 2);
  EXPECT_EQ(samples[0].used_bytes, 20);
  EXPECT_EQ(samples[1].used_bytes, 30);
}

}  // namespace
}  // namespace tabletdb::admin
