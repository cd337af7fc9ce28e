#include "cql/slow_query_log.h"

#include <algorithm>

namespace tabletdb::cql {

namespace {

constexpr Duration slow_query_period = 1min;
constexpr std::ptrdiff_t max_slow_queries_per_period = 4;
constexpr std::size_t max_slow_query_count = 240;

}  // namespace

SlowQuery* SlowQueryLog::add_query(Duration duration, TimePoint now) {
  ++total_count_;
  if (now >= period_end_time_) {
    period_end_time_ = now + slow_query_period;
    period_query_count_ = 0;
  }
  if (period_query_count_ < max_slow_queries_per_period) {
    ++period_query_count_;
    if (queries_.size() == max_slow_query_count) {
      queries_.pop_front();
    }
    queries_.emplace_back();
  }
  SlowQuery& fastest = *std::ranges::min_element(queries_.end() - period_query_count_, queries_.end(), {},
                                                 &SlowQuery::duration);
  // The margin bounds the replacements, and so the log lines, while a queue makes each request a bit slower.
  if (duration <= fastest.duration + (fastest.duration / 4)) {
    return nullptr;
  }
  fastest = {.duration = duration};
  return &fastest;
}

}  // namespace tabletdb::cql
