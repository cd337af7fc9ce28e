#include "backup/capture/upload_forecast.h"

#include <algorithm>
#include <ranges>
#include <vector>

namespace tabletdb::backup {

namespace {

constexpr Duration rate_period = 10s;
// A slow node has at most this fraction of the median rate, and needs twice the median time and this long.
constexpr double max_slow_rate_fraction = 2.0 / 3;
constexpr double min_slow_delay_seconds = 20;

// The upper one. REQUIRES: `values` is not empty.
double find_median(std::vector<double> values) {
  const auto median = values.begin() + (std::ssize(values) / 2);
  std::ranges::nth_element(values, median);
  return *median;
}

}  // namespace

bool UploadForecast::update(const std::map<NodeId, std::uint64_t>& remaining_bytes, TimePoint now) {
  if (!update_time_) {
    update_time_ = period_start_time_ = now;
  }
  const Duration duration = now - *std::exchange(update_time_, now);
  for (NodeUploads& node : nodes_ | std::views::values) {
    node.is_reachable = false;
  }
  for (const auto& [id, byte_count] : remaining_bytes) {
    NodeUploads& node = nodes_[id];
    node.period_busy_duration += std::exchange(node.remaining_bytes, byte_count) > 0 ? duration : Duration();
    node.is_reachable = true;
  }
  if (now < period_start_time_ + rate_period) {
    return false;
  }
  period_start_time_ = now;
  for (NodeUploads& node : nodes_ | std::views::values) {
    const double seconds =
        std::chrono::duration<double>(std::exchange(node.period_busy_duration, {})).count();
    const auto byte_count = static_cast<double>(std::exchange(node.period_bytes, 0));
    node.total_bytes += byte_count;
    node.total_seconds += seconds;
    // The end of a node's work, or its very start, does not show its rate.
    if (node.remaining_bytes == 0 && node.total_seconds > 0) {
      node.rate = node.total_bytes / node.total_seconds;
    } else if (2 * seconds * 1s >= rate_period) {
      node.rate = byte_count / seconds;
    }
  }
  find_slow_nodes();
  return true;
}

double UploadForecast::predict_seconds(const NodeUploads& node, std::uint64_t added_bytes) const {
  return static_cast<double>(node.remaining_bytes + added_bytes) /
         std::max(std::min(node.rate.value_or(median_rate_), median_rate_), 1e-3);
}

void UploadForecast::find_slow_nodes() {
  slow_nodes_.clear();
  auto nodes = nodes_ | std::views::values | std::views::filter(&NodeUploads::is_reachable);
  std::vector<double> rates;
  for (const NodeUploads& node : nodes) {
    if (node.rate) {
      rates.push_back(*node.rate);
    }
  }
  if (rates.empty()) {
    return;
  }
  median_rate_ = find_median(std::move(rates));
  const double median_seconds = find_median(std::ranges::to<std::vector>(
      nodes | std::views::transform([this](const NodeUploads& node) { return predict_seconds(node); })));
  for (auto& [id, node] : nodes_) {
    if (node.is_reachable && node.rate && *node.rate < median_rate_ * max_slow_rate_fraction &&
        predict_seconds(node) > (2 * median_seconds) + min_slow_delay_seconds) {
      slow_nodes_.insert(id);
      node.has_been_slow = true;
    }
  }
}

bool UploadForecast::try_move_work(NodeId slow_node, std::uint64_t removed_bytes, NodeId target,
                                   std::uint64_t added_bytes) {
  NodeUploads& from = nodes_[slow_node];
  NodeUploads& to = nodes_[target];
  if (!to.is_reachable || to.has_been_slow || predict_seconds(to, added_bytes) >= predict_seconds(from)) {
    return false;
  }
  // Its requests in flight count as sent, and can be stuck too.
  from.remaining_bytes = std::max(from.remaining_bytes, removed_bytes + 1) - removed_bytes;
  to.remaining_bytes += added_bytes;
  return true;
}

}  // namespace tabletdb::backup
