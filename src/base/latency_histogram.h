#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <functional>
#include <vector>

#include "base/time.h"

namespace tabletdb {

// Has two buckets for each power of two of microseconds. The last bucket has no upper bound.
struct LatencyHistogram {
  static constexpr std::size_t bucket_count = 39;

  std::vector<std::uint64_t> counts = std::vector<std::uint64_t>(bucket_count);
  Duration total_duration{};
  std::uint64_t failure_count = 0;  // Also counted in the buckets.

  [[nodiscard]] static constexpr Duration get_upper_bound(std::size_t index) {
    return std::chrono::microseconds((3 + (index % 2)) << ((index / 2) + 4));
  }

  void record_request(Duration duration, bool is_failure) {
    const auto microseconds = static_cast<std::uint64_t>(std::max<std::int64_t>(duration / 1us, 32));
    const auto shift = static_cast<std::size_t>(std::bit_width(microseconds)) - 2;
    ++counts[std::min(((shift - 4) * 2) + ((microseconds >> shift) & 1U), bucket_count - 1)];
    total_duration += duration;
    failure_count += is_failure ? 1 : 0;
  }

  [[nodiscard]] std::uint64_t get_request_count() const {
    return std::ranges::fold_left(counts, 0UL, std::plus{});
  }

  // Interpolates inside the bucket.
  [[nodiscard]] Duration compute_p99() const {
    Duration p99{};
    double rank = 0.99 * static_cast<double>(get_request_count());
    for (std::size_t index = 0; rank > 0 && index < counts.size(); ++index) {
      const auto count = static_cast<double>(counts[index]);
      const Duration width = get_upper_bound(index) - p99;
      p99 += rank < count ? std::chrono::duration_cast<Duration>(width * (rank / count)) : width;
      rank -= count;
    }
    return p99;
  }
};

}  // namespace tabletdb
