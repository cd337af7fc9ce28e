#include "bench/statistics.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace tabletdb::bench {

void LatencyHistogram::record(Duration latency) {
  const auto nanoseconds = static_cast<std::uint64_t>(std::max(latency, Duration::zero()).count());
  const int shift = std::max(std::bit_width(nanoseconds) - precision_bits - 1, 0);
  ++buckets_[(static_cast<std::size_t>(shift) << precision_bits) + (nanoseconds >> shift)];
  ++count_;
  max_ = std::max(max_, latency);
}

void LatencyHistogram::merge(const LatencyHistogram& other) {
  std::ranges::transform(buckets_, other.buckets_, buckets_.begin(), std::plus());
  count_ += other.count_;
  max_ = std::max(max_, other.max_);
}

Duration LatencyHistogram::compute_quantile(double quantile) const {
  const auto rank = static_cast<std::uint64_t>(std::ceil(quantile * static_cast<double>(count_)));
  std::size_t index = 0;
  for (std::uint64_t count = buckets_[0]; count < rank;) {
    count += buckets_[++index];
  }
  const std::size_t shift = std::max<std::size_t>(index >> precision_bits, 1) - 1;
  const std::uint64_t upper_bound = ((index - (shift << precision_bits) + 1) << shift) - 1;
  return std::min(Duration(upper_bound), max_);
}

void Statistics::merge(const Statistics& other) {
  write_latency.merge(other.write_latency);
  read_latency.merge(other.read_latency);
  failed_write_count += other.failed_write_count;
  failed_read_count += other.failed_read_count;
  unsent_count += other.unsent_count;
  retry_count += other.retry_count;
  returned_row_count += other.returned_row_count;
  stale_read_count += other.stale_read_count;
  missing_row_count += other.missing_row_count;
  invalid_row_count += other.invalid_row_count;
  speed_sum += other.speed_sum;
  if (first_failure.empty()) {
    first_failure = other.first_failure;
  }
  if (first_wrong_answer.empty()) {
    first_wrong_answer = other.first_wrong_answer;
  }
}

}  // namespace tabletdb::bench
