#include <gtest/gtest.h>

#include "base/codec.h"
#include "cql/slow_query_log.h"
#include "replica/activity_recorder.h"

namespace tabletdb::admin {
namespace {

constexpr TimePoint first_time{1h};

TEST(RecentWindow, ForgetsCountsAfterTwoPeriods) {
  RecentWindow<std::uint64_t> window;
  window.get_current(first_time) = 100;
  window.get_current(first_time + 15s) = 50;
  EXPECT_EQ(window.list_periods(first_time + 15s), (std::array<std::uint64_t, 2>{50, 100}));
  EXPECT_DOUBLE_EQ(RecentWindow<std::uint64_t>::compute_rate(150, first_time + 15s), 10);
  EXPECT_EQ(window.list_periods(first_time + 30s), (std::array<std::uint64_t, 2>{}));
}

TEST(ActivityRecorder, FindsAPeriodicHotPartitionAmongManyOthers) {
  replica::ActivityRecorder recorder;
  for (Token index = 1; index <= 320'000; ++index) {
    const Partition partition{.key = {index % 32 == 1 ? 0 : index, "key"}};
    recorder.record_write({}, encode(partition), first_time, first_time + 1ms);
  }
  const auto& partitions = recorder.get_window().get_current(first_time + 1ms).partitions;
  EXPECT_LE(partitions.size(), 128);
  EXPECT_NEAR(partitions.at({TableId(), 0}).write_count, 10'000, 2000);
  EXPECT_EQ(recorder.get_table_totals().at({}).writes.get_request_count(), 320'000);
}

TEST(SlowQueryLog, OverloadDoesNotDisplaceTheSlowestQuery) {
  cql::SlowQueryLog log;
  std::size_t kept_count = 0;
  for (int index = 0; index < 100'000; ++index) {
    const Duration duration = index == 500 ? 16s : 100ms + (index * 1us);
    kept_count += log.add_query(duration, first_time + (index * 10ms)) != nullptr ? 1 : 0;
  }
  EXPECT_LT(kept_count, 100);
  EXPECT_TRUE(std::ranges::contains(log.list_queries(), 16s, &cql::SlowQuery::duration));
  EXPECT_EQ(log.get_total_count(), 100'000);
}

}  // namespace
}  // namespace tabletdb::admin
