#include "model/purge_history.h"

#include <random>

#include <gtest/gtest.h>

namespace tabletdb {
namespace {

TEST(PurgeHistory, IsExactForFewTokens) {
  PurgeHistory history;
  history.add_mark({30, 30, 3});
  history.add_mark({10, 10, 1});
  history.add_mark({10, 10, 2});
  EXPECT_EQ(history.get_max_write_time(10, 10), 2);
  EXPECT_EQ(history.get_max_write_time(11, 29), no_timestamp);
  EXPECT_EQ(history.get_max_write_time(), 3);
}

TEST(PurgeHistory, StaysSmallAndCoversEveryMarkAcrossASplitAndAMerge) {
  std::mt19937_64 random(1);  // NOLINT(bugprone-random-generator-seed)
  std::vector<PurgeMark> marks;
  PurgeHistory history;
  for (std::size_t index = 0; index < 1000; ++index) {
    const Token token = std::min(static_cast<Token>(random()), max_token - 100);
    marks.push_back(
        {token, token + static_cast<Token>(random() % 100), static_cast<Timestamp>(random() % 1000)});
    history.add_mark(marks.back());
  }
  PurgeHistory merged;
  for (const std::size_t side : {1, 0}) {
    PurgeHistory half;
    half.merge(history, TabletRange().get_child(side));
    merged.merge(half);
  }
  EXPECT_LE(merged.marks.size(), PurgeHistory::max_mark_count);
  for (const PurgeMark& mark : marks) {
    EXPECT_GE(merged.get_max_write_time(mark.first_token, mark.first_token), mark.write_time);
    EXPECT_GE(merged.get_max_write_time(mark.last_token, mark.last_token), mark.write_time);
  }
}

TEST(PurgeHistory, WriteTimesOfARangeCoverBothUnits) {
  constexpr Timestamp microseconds = 1'800'000'000'000'000;
  EXPECT_EQ(get_write_time(microseconds * 1000), microseconds);
  const TimestampRange write_times = get_write_times({microseconds, (microseconds + 5) * 1000});
  for (const Timestamp timestamp : {microseconds, microseconds * 100, (microseconds - 5) * 1000}) {
    EXPECT_LE(write_times.min, get_write_time(timestamp));
    EXPECT_GE(write_times.max, get_write_time(timestamp));
  }
}

}  // namespace
}  // namespace tabletdb
