#include "admin/replication_report.h"

#include <set>

#include "repair/catch_up/catch_up_messages.h"
#include "topology/batch_log_table.h"
#include "topology/read_quorum.h"

namespace tabletdb::admin {

namespace {

constexpr Duration lag_report_timeout = 5s;

class ReplicationReportBuilder {
 public:
  explicit ReplicationReportBuilder(std::shared_ptr<const topology::Topology> topology)
      : topology_(std::move(topology)) {}

  void add_live_node(NodeId node) { live_nodes_.insert(node); }

  void add_lags(const std::vector<repair::ReplicaLag>& lags) {
    for (const repair::ReplicaLag& lag : lags) {
      if (!lag.error.empty()) {
        errors_[lag.node] = lag.error;
      }
      for (const auto& tablet : topology_->list_tablets(lag.table, lag.range)) {
        if (!std::ranges::contains(tablet->replicas, lag.node, &topology::ReplicaLocation::node)) {
          continue;  // The replica has moved, and its successor lists itself until it has caught up.
        }
        if (lag.lacks_witness) {
          unconfirmed_nodes_[{lag.table, tablet->range}].insert(lag.node);
        }
        NodeLag& known = tablet_lags_[{lag.table, tablet->range}][lag.node];
        known = {1, std::max(known.missed_write_count, lag.missed_write_count),
                 std::max(known.lag, lag.duration)};
      }
    }
  }

  // With `counting_node`, counts only the tablets whose first live replica is on that node.
  Task<ReplicationReport> create_report(std::optional<NodeId> counting_node) const {
    ReplicationReport report{.catch_up_errors = errors_};
    if (counting_node) {
      report.lagging_nodes.try_emplace(*counting_node);
    }
    for (const auto& [node, lag] : tablet_lags_ | std::views::values | std::views::join) {
      NodeLag& total = report.lagging_nodes[node];
      total = {total.lagging_replica_count + 1, total.missed_write_count + lag.missed_write_count,
               std::max(total.lag, lag.lag)};
    }
    for (const auto& [id, table] : topology_->get_tables()) {
      if (table->state == topology::TableState::serving && !topology::is_batch_log(table->schema)) {
        for (const auto& tablet : topology_->list_tablets(id)) {
          count_tablet(*tablet, counting_node, report.counts);
          co_await maybe_yield();
        }
      }
    }
    co_return report;
  }

 private:
  void count_tablet(const topology::TabletRecord& tablet, std::optional<NodeId> counting_node,
                    ReplicationCounts& counts) const {
    auto live = std::views::filter(tablet.replicas,
                                   [&](const auto& replica) { return live_nodes_.contains(replica.node); });
    // A tablet without a live replica is counted by the first live node.
    if (counting_node && counting_node != (live.empty() ? *live_nodes_.begin() : live.front().node)) {
      return;
    }
    const std::size_t voter_count = std::ranges::count_if(live, &topology::ReplicaLocation::is_voter);
    const bool is_behind = tablet_lags_.contains({tablet.table, tablet.range});
    counts.under_replicated_tablet_count += is_behind || voter_count < tablet.replicas.size() ? 1 : 0;
    const auto unconfirmed = unconfirmed_nodes_.find({tablet.table, tablet.range});
    const std::size_t required_count = topology::get_required_response_count(
        tablet, tablet.get_majority_count(),
        unconfirmed == unconfirmed_nodes_.end() ? 0 : unconfirmed->second.size());
    counts.unavailable_tablet_count += voter_count < required_count ? 1 : 0;
  }

  std::shared_ptr<const topology::Topology> topology_;
  std::set<NodeId> live_nodes_;
  std::map<NodeId, std::string> errors_;
  std::map<std::pair<TableId, TabletRange>, std::map<NodeId, NodeLag>> tablet_lags_;
  std::map<std::pair<TableId, TabletRange>, std::set<NodeId>> unconfirmed_nodes_;
};

}  // namespace

Task<ReplicationReport> collect_replication_report(const Command& command) {
  const auto nodes = co_await call_all_nodes(command, repair::ListReplicaLagsRequest{}, lag_report_timeout);
  ReplicationReportBuilder builder(command.get_topology());
  for (const auto& [node, shards] : nodes) {
    for (std::size_t shard = 0; shards && shard < shards->size(); ++shard) {
      builder.add_live_node(node.id);
      builder.add_lags((*shards)[shard]);
      co_await maybe_yield();
    }
  }
  co_return co_await command.run_on_control_thread([&] { return builder.create_report(std::nullopt); });
}

Task<ReplicationReport> collect_local_replication_report(const Command& command) {
  rpc::RpcService& rpc = command.context.rpc;
  const NodeId local_node = rpc.get_local_address().node;
  const rpc::CallOptions options{.timeout = lag_report_timeout, .stop = command.stop};
  ReplicationReportBuilder builder(command.get_topology());
  builder.add_live_node(local_node);
  for (const topology::NodeRecord& node : list_nodes(*command.get_topology())) {
    if (rpc.is_responsive(node.id)) {
      builder.add_live_node(node.id);
    }
    for (ShardIndex shard = 0; node.id == local_node && shard < node.shard_count; ++shard) {
      if (const auto lags =
              co_await rpc.call(node.get_address(shard), repair::ListReplicaLagsRequest{}, options)) {
        builder.add_lags(*lags);
      }
    }
  }
  co_return co_await command.run_on_control_thread([&] { return builder.create_report(local_node); });
}

Task<std::string> describe_catch_up_work(const Command& command) {
  const ReplicationReport report = co_await collect_replication_report(command);
  if (report.lagging_nodes.empty()) {
    co_return "";
  }
  const auto& [node, lag] =
      *std::ranges::max_element(report.lagging_nodes, {}, [](const auto& entry) { return entry.second.lag; });
  const auto error = report.catch_up_errors.find(node);
  const std::string cause =
      error == report.catch_up_errors.end() ? "" : "; the last attempt failed: " + error->second;
  co_return fmt::format("{}: the catch-up of {} replicas, which are up to {} s and {} writes behind{}",
                        get_node_name(*command.get_topology(), node), lag.lagging_replica_count, lag.lag / 1s,
                        lag.missed_write_count, cause);
}

}  // namespace tabletdb::admin
