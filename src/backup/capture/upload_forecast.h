// Predicts when each node will end its uploads, to find the nodes for which a backup would wait, and the
// captures that other nodes can upload sooner. A plain value.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "base/time.h"
#include "model/ids.h"

namespace tabletdb::backup {

class UploadForecast {
 public:
  // Bytes that the node no longer has to upload, for whatever reason.
  void add_progress(NodeId node, std::uint64_t byte_count) { nodes_[node].period_bytes += byte_count; }
  // Call after each poll, with the nodes that have answered. Returns true if it has updated the rates.
  bool update(const std::map<NodeId, std::uint64_t>& remaining_bytes, TimePoint now);

  // As of the last update of the rates.
  [[nodiscard]] const std::set<NodeId>& get_slow_nodes() const { return slow_nodes_; }
  [[nodiscard]] std::uint64_t get_remaining_bytes(NodeId node) const {
    return nodes_.at(node).remaining_bytes;
  }
  [[nodiscard]] double get_rate(NodeId node) const { return nodes_.at(node).rate.value_or(0); }
  [[nodiscard]] double get_median_rate() const { return median_rate_; }

  // Returns true, and counts the bytes as moved, if `target` would end `added_bytes` before `slow_node`
  // ends its uploads. A node that has ever been slow takes nothing, so no work moves back and forth.
  bool try_move_work(NodeId slow_node, std::uint64_t removed_bytes, NodeId target, std::uint64_t added_bytes);

 private:
  struct NodeUploads {
    std::uint64_t remaining_bytes = 0;
    std::uint64_t period_bytes = 0;
    Duration period_busy_duration{};
    double total_bytes = 0;  // Of the earlier periods.
    double total_seconds = 0;
    std::optional<double> rate;  // In bytes for each second in which it had any to upload.
    bool is_reachable = false;
    bool has_been_slow = false;
  };

  [[nodiscard]] double predict_seconds(const NodeUploads& node, std::uint64_t added_bytes = 0) const;
  void find_slow_nodes();

  std::map<NodeId, NodeUploads> nodes_;
  std::set<NodeId> slow_nodes_;
  std::optional<TimePoint> update_time_;
  TimePoint period_start_time_;
  double median_rate_ = 0;
};

}  // namespace tabletdb::backup
