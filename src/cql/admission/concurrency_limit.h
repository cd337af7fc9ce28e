// The total cost of the requests that a shard runs at once. Once the shard is saturated, further running
// requests add no throughput, and only lengthen the FIFO queues in which the requests of all clients wait:
// the run queue, the RPC streams and the commit log. So the limit falls to a floor while the shard is
// saturated, and rises otherwise. Latency is no input: a slow disk, a long path and a stalled replica need a
// higher limit. journal/fair-admission.md has the measurements. Single shard.
#pragma once

#include <algorithm>
#include <functional>

#include "base/bytes.h"
#include "runtime/executor.h"

namespace tabletdb::cql {

class ConcurrencyLimit {
 public:
  static constexpr Duration control_period = std::chrono::milliseconds(20);
  // About 1,000 single-row writes.
  static constexpr std::size_t min_uncontended_cost = 4 * mebibyte;
  // Bridges the gaps between the requests of a client with a low rate.
  static constexpr Duration contention_validity = std::chrono::seconds(1);

  // `has_flush_backlog` tells whether the shard's memtables fill faster than they are flushed.
  ConcurrencyLimit(const Executor& executor, std::size_t max_cost, std::function<bool()> has_flush_backlog);

  // Does nothing until the control period has ended.
  void update_limit(TimePoint now, bool are_requests_large);
  // Call for a request that follows one of another client. The floor is then lower, which trades throughput
  // for the latency of the clients without a backlog.
  // `client_count` clients divide the shard.
  void record_contention(bool has_client_backlog, std::size_t client_count) {
    contending_client_count_ = std::max({contending_client_count_, client_count, 2UZ});
    has_client_without_backlog_ |= !has_client_backlog;
  }
  [[nodiscard]] std::size_t get_cost() const { return cost_; }
  // A client with Priority::low may run its share of this, whatever the others run.
  [[nodiscard]] std::size_t get_low_priority_cost() const {
    return executor_.get_time() < flush_backlog_end_time_ ? 0 : low_priority_cost;
  }
  [[nodiscard]] bool is_reduced() const { return cost_ < max_cost_; }

 private:
  // A higher one raises the goodput little, and the latency of the other clients.
  static constexpr std::size_t low_priority_cost = 768 * kibibyte;

  const Executor& executor_;
  std::size_t max_cost_;
  std::function<bool()> has_flush_backlog_;
  std::size_t cost_ = max_cost_;
  TimePoint period_start_time_;
  CpuUsage period_start_usage_;
  std::size_t contending_client_count_ = 0;  // Both in this period.
  bool has_client_without_backlog_ = false;
  std::size_t min_contended_cost_ = min_uncontended_cost;  // The floor until contention_end_time_.
  TimePoint contention_end_time_ = TimePoint::min();
  TimePoint flush_backlog_end_time_ = TimePoint::min();
};

}  // namespace tabletdb::cql
