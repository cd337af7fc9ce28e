// The recent slow requests of one shard. Under overload every request is slow, so it keeps only the slowest
// few of each period. Single shard.
#pragma once

#include <deque>
#include <string>

#include "base/time.h"

namespace tabletdb::cql {

struct SlowQuery {
  WallTime end_time;
  Duration duration{};
  std::string statement;
  std::string partition_key;  // If the statement is prepared, and has it in variables.
  std::string client;
  std::string role;
  std::uint64_t response_bytes = 0;
  std::string error;
};

class SlowQueryLog {
 public:
  static constexpr Duration min_duration = 100ms;

  // Counts a request that took at least min_duration. Returns the entry to fill in, unless it is not kept.
  SlowQuery* add_query(Duration duration, TimePoint now);

  [[nodiscard]] const std::deque<SlowQuery>& list_queries() const { return queries_; }
  [[nodiscard]] std::uint64_t get_total_count() const { return total_count_; }

 private:
  std::deque<SlowQuery> queries_;
  TimePoint period_end_time_;
  std::ptrdiff_t period_query_count_ = 0;  // Those at the end of queries_.
  std::uint64_t total_count_ = 0;
};

}  // namespace tabletdb::cql
