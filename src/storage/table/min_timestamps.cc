#include "storage/table/min_timestamps.h"

#include <algorithm>

#include "model/purge_history.h"

namespace tabletdb::storage {

void MinTimestamps::add_outlier(TimestampOutlier outlier, std::size_t max_outlier_count) {
  const auto next = std::ranges::lower_bound(outliers, outlier.token, {}, &TimestampOutlier::token);
  if (next != outliers.end() && next->token == outlier.token) {
    next->min_timestamp = std::min(next->min_timestamp, outlier.min_timestamp);
    return;
  }
  outliers.insert(next, outlier);
  if (outliers.size() > max_outlier_count) {
    lower_common(std::ranges::max(outliers, {}, &TimestampOutlier::min_timestamp).min_timestamp);
  }
}

void MinTimestamps::add(const MinTimestamps& other, TokenInterval tokens, std::size_t max_outlier_count) {
  lower_common(other.common);
  for (const auto [token, timestamp] : other.outliers) {
    if (tokens.first <= token && token <= tokens.last) {
      add_write(token, timestamp, max_outlier_count);
    }
  }
}

void MinTimestamps::lower_common(Timestamp timestamp) {
  if (timestamp < common) {
    common = timestamp;
    std::erase_if(outliers, [&](const TimestampOutlier& outlier) { return outlier.min_timestamp >= common; });
  }
}

void MinTimestamps::remove_recent_outliers(WallSeconds now) {
  constexpr Timestamp min_outlier_age_us = std::chrono::microseconds(std::chrono::minutes(10)).count();
  const Timestamp threshold =
      std::max(std::min(common, convert_to_timestamp(now)), no_timestamp + min_outlier_age_us) -
      min_outlier_age_us;
  Timestamp min_recent_timestamp = common;
  for (const TimestampOutlier& outlier : outliers) {
    if (outlier.min_timestamp >= threshold) {
      min_recent_timestamp = std::min(min_recent_timestamp, outlier.min_timestamp);
    }
  }
  lower_common(min_recent_timestamp);
}

MinTimestamps MinTimestamps::clip(TokenInterval tokens, Timestamp min_timestamp,
                                  Timestamp max_timestamp) const {
  MinTimestamps clipped;
  if (common <= max_timestamp) {
    clipped.common = std::max(common, min_timestamp);
  }
  for (const auto [token, timestamp] : outliers) {
    if (tokens.first <= token && token <= tokens.last && timestamp <= max_timestamp) {
      clipped.add_write(token, std::max(timestamp, min_timestamp), outliers.size());
    }
  }
  return clipped;
}

Timestamp MinTimestamps::get_min() const {
  return outliers.empty() ? common
                          : std::ranges::min(outliers, {}, &TimestampOutlier::min_timestamp).min_timestamp;
}

Token MinTimestamps::find_interval_end(TokenInterval tokens) const {
  const auto next = std::ranges::lower_bound(outliers, tokens.first, {}, &TimestampOutlier::token);
  if (next == outliers.end() || next->token > tokens.last) {
    return tokens.last;
  }
  return next->token == tokens.first ? tokens.first : next->token - 1;
}

}  // namespace tabletdb::storage
