#include "storage/table/min_timestamps.h"

#include <map>

#include "tests/model/random_partition.h"

namespace tabletdb::storage {
namespace {

constexpr Timestamp hour_us = 3'600'000'000;

Timestamp get_token_bound(const MinTimestamps& timestamps, Token token) {
  const auto outlier = std::ranges::find(timestamps.outliers, token, &TimestampOutlier::token);
  return outlier == timestamps.outliers.end() ? timestamps.common : outlier->min_timestamp;
}

TEST(MinTimestamps, NoWriteIsBelowTheBoundOfItsToken) {
  for (std::uint64_t seed = 0; seed < 500; ++seed) {
    RandomSource random(seed);
    const TokenInterval tokens{static_cast<Token>(random.draw_below(20)), 80};
    const auto min_timestamp = static_cast<Timestamp>(random.draw_below(20) * hour_us);
    const auto max_timestamp = static_cast<Timestamp>((20 + random.draw_below(100)) * hour_us);
    std::multimap<Token, Timestamp> writes;
    MinTimestamps merged;
    for (int memtable = 0; memtable < 3; ++memtable) {
      MinTimestamps timestamps;
      for (std::size_t count = random.draw_below(seed % 2 == 0 ? 8 : 60); count > 0; --count) {
        const auto write = writes.emplace(random.draw_below(100), random.draw_below(100 * hour_us));
        timestamps.add_write(write->first, write->second);
      }
      merged.add(timestamps, tokens);
    }
    ASSERT_LE(merged.outliers.size(), MinTimestamps::max_stored_outlier_count);
    MinTimestamps clipped = merged.clip(tokens, min_timestamp, max_timestamp);
    clipped.remove_recent_outliers(make_time(static_cast<std::int64_t>(random.draw_below(200 * 3600))));
    for (const auto [token, timestamp] : writes) {
      if (tokens.first <= token && token <= tokens.last) {
        ASSERT_LE(get_token_bound(merged, token), timestamp) << seed;
        ASSERT_TRUE(timestamp < min_timestamp || timestamp > max_timestamp ||
                    get_token_bound(clipped, token) <= timestamp)
            << seed;
      }
    }
  }
}

TEST(MinTimestamps, OnlyBackdatedWritesRemainOutliers) {
  MinTimestamps timestamps;
  for (Token token = 0; token < 1000; ++token) {
    timestamps.add_write(token, token == 500 ? 7 : hour_us + token);
  }
  timestamps.remove_recent_outliers(make_time(3601));
  EXPECT_EQ(timestamps, (MinTimestamps{hour_us, {{500, 7}}}));
  EXPECT_EQ(timestamps.find_interval_end({0, 900}), 499);
  EXPECT_EQ(timestamps.find_interval_end({500, 900}), 500);
  EXPECT_EQ(timestamps.find_interval_end({501, 900}), 900);
}

}  // namespace
}  // namespace tabletdb::storage
