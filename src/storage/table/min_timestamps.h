// A lower bound of the timestamps of some data for each token. The few tokens with the oldest data are listed
// as *outliers*, so that one backdated write does not lower the bound of all other tokens. A plain value.
#pragma once

#include <vector>

#include "model/partition.h"
#include "storage/table/token_interval.h"

namespace tabletdb::storage {

struct TimestampOutlier {
  Token token = 0;
  Timestamp min_timestamp = 0;

  friend bool operator==(const TimestampOutlier&, const TimestampOutlier&) = default;
};

struct MinTimestamps {
  static constexpr std::size_t max_stored_outlier_count = 16;

  // Of the tokens that are not outliers. The default stands for no data.
  Timestamp common = std::numeric_limits<Timestamp>::max();
  std::vector<TimestampOutlier> outliers;  // Ascending by token. Each is below `common`.

  // Above `max_outlier_count`, the newest outlier lowers `common`.
  void add_write(Token token, Timestamp timestamp, std::size_t max_outlier_count = max_stored_outlier_count) {
    if (timestamp < common) {
      add_outlier({token, timestamp}, max_outlier_count);
    }
  }
  // Adds the data of `other` within `tokens`.
  void add(const MinTimestamps& other, TokenInterval tokens = {},
           std::size_t max_outlier_count = max_stored_outlier_count);
  void lower_common(Timestamp timestamp);
  // Includes in `common` the outliers that are only a little older than it, or than `now`.
  void remove_recent_outliers(WallSeconds now);
  // The bounds of the part of the data that lies within `tokens` and the two timestamps.
  [[nodiscard]] MinTimestamps clip(TokenInterval tokens, Timestamp min_timestamp,
                                   Timestamp max_timestamp) const;

  [[nodiscard]] Timestamp get_min() const;
  // The last token of the longest interval from `tokens.first` that is one outlier, or has none.
  [[nodiscard]] Token find_interval_end(TokenInterval tokens) const;

  friend bool operator==(const MinTimestamps&, const MinTimestamps&) = default;

 private:
  void add_outlier(TimestampOutlier outlier, std::size_t max_outlier_count);
};

}  // namespace tabletdb::storage
