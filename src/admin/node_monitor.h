// Samples the shards of this node into its history, and reports on the whole node. Runs on shard 0, and calls
// no other node.
#pragma once

#include "admin/admin_context.h"
#include "admin/node_history.h"
#include "admin/shard_service.h"
#include "runtime/cluster_clock_wait.h"

namespace tabletdb::admin {

struct NodeReport {
  WallTime start_time;
  ShardReport totals;
  std::optional<std::chrono::seconds> runway;
  bool is_gaining_space = false;
  HistorySample latest;
  ClockStatus clock;
  std::vector<HistorySample> history;
};

struct NodeReportRequest {
  static constexpr std::string_view verb = "admin.get_node_report";
  using Response = NodeReport;

  WallTime start_time;  // Of the history, and of the finished moves that count.
  Duration step{};
  WallTime now;  // The caller's, to which the times of the history are shifted.
};

class NodeMonitor {
 public:
  // Registers the RPC handler.
  explicit NodeMonitor(AdminContext& context);

  Task<> record_history(std::stop_token stop);

 private:
  // Follows the monotonic clock, so that no step of the wall clock erases the history.
  [[nodiscard]] WallTime get_history_time() const;
  Task<Result<NodeReport>> create_report(NodeReportRequest request, std::stop_token stop);

  AdminContext& context_;
  const WallTime start_time_;
  const TimePoint monotonic_start_time_ = context_.runtime.executor.get_time();
  NodeHistory history_;
};

}  // namespace tabletdb::admin
