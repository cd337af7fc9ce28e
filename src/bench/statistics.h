// Counts and latencies of the requests that ended in one period. Plain values.
#pragma once

#include <array>
#include <cstdint>
#include <string>

#include "base/time.h"

namespace tabletdb::bench {

// Each power of two has 64 buckets, so a percentile is at most 1.6% too high.
class LatencyHistogram {
 public:
  void record(Duration latency);
  void merge(const LatencyHistogram& other);
  // Zero if the histogram is empty. REQUIRES: 0 < quantile <= 1.
  [[nodiscard]] Duration compute_quantile(double quantile) const;
  [[nodiscard]] std::uint64_t get_count() const { return count_; }

 private:
  static constexpr int precision_bits = 6;

  std::array<std::uint64_t, (64 - precision_bits) << precision_bits> buckets_{};
  std::uint64_t count_ = 0;
  Duration max_{};
};

struct Statistics {
  // Of every request, failed ones too, from its intended send time.
  LatencyHistogram write_latency;
  LatencyHistogram read_latency;
  std::uint64_t failed_write_count = 0;
  std::uint64_t failed_read_count = 0;
  std::uint64_t unsent_count = 0;  // Failed requests that were too late to be sent.
  std::uint64_t retry_count = 0;
  std::uint64_t returned_row_count = 0;
  std::uint64_t stale_read_count = 0;  // Reads that lacked an acknowledged row.
  std::uint64_t missing_row_count = 0;
  std::uint64_t invalid_row_count = 0;
  double speed_sum = 0;  // Of the valid rows of positions that were returned, to check an aggregate.
  std::string first_failure;
  std::string first_wrong_answer;

  void merge(const Statistics& other);
  [[nodiscard]] bool has_failure() const { return failed_write_count + failed_read_count > 0; }
  [[nodiscard]] bool has_wrong_answer() const { return missing_row_count + invalid_row_count > 0; }
};

}  // namespace tabletdb::bench
