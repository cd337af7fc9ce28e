#include "repair/catch_up/backlog_reporter.h"

#include <ranges>
#include <set>

namespace tabletdb::repair {

namespace {

constexpr Duration backlog_report_interval = 250ms;
constexpr Duration backlog_report_timeout = 1s;
constexpr Duration backlog_notice_interval = 1s;
constexpr std::size_t backlog_report_concurrency = 64;
// A coordinator that is silent for this long counts as stopped.
constexpr Duration stopped_coordinator_timeout = 10s;

using ShardKey = std::pair<NodeId, ShardIndex>;

// Skips the nodes that do not respond. Calls `on_success(shard)` for each acknowledged request.
template <typename Request, typename Function>
Task<> send_to_shards(const coordinator::RequestContext& context, const std::map<ShardKey, Request>& requests,
                      std::stop_token stop, Function on_success) {
  const rpc::CallOptions options{.timeout = backlog_report_timeout, .stop = std::move(stop)};
  std::ignore = co_await for_each_concurrently(
      requests, backlog_report_concurrency, [&](const auto& entry) -> Task<Result<>> {
        const topology::ReplicaLocation shard{entry.first.first, entry.first.second};
        if (auto address = context.find_address(shard); address && context.is_responsive(shard)) {
          if (const auto response = co_await context.rpc.call(*std::move(address), entry.second, options)) {
            on_success(entry.first);
          }
        }
        co_return {};
      });
}

}  // namespace

BacklogReporter::BacklogReporter(coordinator::Coordinator& coordinator, LocalTablets& tablets,
                                 replica::RecentWrites& recent_writes)
    : coordinator_(coordinator),
      context_(coordinator.get_context()),
      tablets_(tablets),
      recent_writes_(recent_writes) {
  context_.rpc.register_handler<ReportMissedWritesRequest>(
      [this](ReportMissedWritesRequest request, rpc::CallContext) -> Task<Result<Acknowledgement>> {
        add_missed_writes(request);
        co_return Acknowledgement{};
      });
  context_.rpc.register_handler<ClaimBacklogRequest>(std::bind_front(&BacklogReporter::claim_backlog, this));
  context_.rpc.register_handler<ReleaseBacklogRequest>(
      [this](ReleaseBacklogRequest request, rpc::CallContext) -> Task<Result<Acknowledgement>> {
        CO_ASSIGN_OR_RETURN(PeerBacklog* const peer, find_backlog(request.key));
        peer->claimed = {};
        co_return Acknowledgement{};
      });
  context_.rpc.register_handler<ListReplicaLagsRequest>(
      [this](ListReplicaLagsRequest, rpc::CallContext) -> Task<Result<std::vector<ReplicaLag>>> {
        co_return list_replica_lags();
      });
}

Task<> BacklogReporter::run(std::stop_token stop) {
  do {
    check_stopped_coordinators();
    co_await report_missed_writes(stop);
    co_await send_delayed_reports(stop);
    co_await announce_backlogs(stop);
  } while (co_await sleep_for(backlog_report_interval, stop));
}

Task<> BacklogReporter::report_missed_writes(std::stop_token stop) {
  MissedWrites& missed_writes = coordinator_.get_missed_writes();
  const std::uint64_t first_running_interval = missed_writes.advance_interval();
  for (const auto& [key, writes] : std::exchange(missed_writes.get_entries(), {})) {
    reports_in_flight_[key].add(writes);
  }
  std::map<ShardKey, ReportMissedWritesRequest> requests;
  std::erase_if(reports_in_flight_, [&](const auto& entry) {
    const MissedWrites::Key& key = entry.first;
    bool has_other_replica = false;
    std::set<ShardKey> shards;
    for (const auto& tablet : context_.view.get_snapshot()->list_tablets(key.table, key.range)) {
      const std::optional<std::size_t> lagging_slot = find_current_slot(*tablet, key.node, key.slot);
      for (std::size_t slot = 0; lagging_slot && slot < tablet->replicas.size(); ++slot) {
        const topology::ReplicaLocation& replica = tablet->replicas[slot];
        has_other_replica |= slot != lagging_slot;
        if (slot == lagging_slot) {
          coordinator_.get_read_coordinator().get_ranking().record_lag(replica);
        } else {
          shards.emplace(replica.node, replica.shard);
        }
      }
    }
    for (const ShardKey& shard : shards) {
      requests[shard].entries.emplace_back(entry);
    }
    return !has_other_replica;
  });
  std::set<ShardKey> informed_shards;
  co_await send_to_shards(context_, requests, stop, [&](ShardKey shard) {
    informed_shards.insert(shard);
    for (const auto& [key, writes] : requests.at(shard).entries) {
      reports_in_flight_.erase(key);
    }
  });
  for (const auto& [shard, request] : requests) {
    for (const auto& [key, writes] : request.entries) {
      if (writes.has_minority_write && !informed_shards.contains(shard) &&
          !reports_in_flight_.contains(key)) {
        delayed_reports_[shard][key].add(writes);
        missed_writes.hold_progress(shard.first);
      }
    }
  }
  if (reports_in_flight_.empty()) {
    missed_writes.set_first_unfinished_interval(first_running_interval);
  }
}

Task<> BacklogReporter::send_delayed_reports(std::stop_token stop) {
  const auto finish_reports = [this](ShardKey shard) {
    delayed_reports_.erase(shard);
    const auto next = delayed_reports_.lower_bound({shard.first, 0});
    if (next == delayed_reports_.end() || next->first.first != shard.first) {
      coordinator_.get_missed_writes().release_progress(shard.first);
    }
  };
  std::map<ShardKey, ReportMissedWritesRequest> requests;
  for (const ShardKey& shard : delayed_reports_ | std::views::keys | std::ranges::to<std::vector>()) {
    if (const auto* node = context_.view.get_snapshot()->find_node(shard.first);
        node == nullptr || node->is_removed()) {
      finish_reports(shard);
    } else if (context_.rpc.is_responsive(shard.first)) {
      requests[shard].entries.assign_range(delayed_reports_.at(shard));
    }
  }
  co_await send_to_shards(context_, requests, std::move(stop), finish_reports);
}

void BacklogReporter::add_missed_writes(const ReportMissedWritesRequest& request) {
  for (const auto& [key, writes] : request.entries) {
    if (writes.has_minority_write) {
      for (const DirtyRange& range : writes.ranges.ranges) {
        recent_writes_.add_abandoned_timestamps({range.min_timestamp, range.max_timestamp});
      }
    }
    for (const auto& tablet : tablets_.list_overlapping(key.table, key.range)) {
      if (const auto slot = find_current_slot(*tablet->record, key.node, key.slot);
          slot && slot != tablet->slot) {
        tablet->peers[*slot].unclaimed.add(
            {.writes = writes, .start_time = context_.runtime.executor.get_time()}, tablet->record->range);
      }
    }
  }
}

void BacklogReporter::check_stopped_coordinators() {
  const auto previous_topology = std::exchange(checked_topology_, context_.view.get_snapshot());
  const TimestampRange timestamps = recent_writes_.take_timestamps([&](NodeId id) {
    const topology::NodeRecord* previous = previous_topology->find_node(id);
    const topology::NodeRecord* current = checked_topology_->find_node(id);
    return (previous != nullptr && (current == nullptr || current->boot_count != previous->boot_count)) ||
           (current != nullptr && current->is_removed()) ||
           !context_.rpc.is_responsive(id, stopped_coordinator_timeout);
  });
  if (timestamps.is_empty()) {
    return;
  }
  context_.runtime.sync_points.mark("repair.coordinator_stopped");
  for (const auto& tablet : tablets_.list_tablets()) {
    Backlog backlog{.start_time = context_.runtime.executor.get_time()};
    const TableOptions& options = checked_topology_->find_table(tablet->record->table)->schema.options;
    backlog.writes.has_minority_write = options.consistency_floor == Consistency::one;
    backlog.writes.ranges.add(make_dirty_range(tablet->record->range, timestamps));
    for (std::size_t slot = 0; slot < tablet->record->replicas.size(); ++slot) {
      if (slot != tablet->slot) {
        tablet->peers[slot].unclaimed.add(backlog);
      }
    }
  }
}

Task<> BacklogReporter::announce_backlogs(std::stop_token stop) {
  const TimePoint now = context_.runtime.executor.get_time();
  std::map<ShardKey, AnnounceBacklogsRequest> requests;
  for (const auto& tablet : tablets_.list_tablets()) {
    for (const auto& [replica, peer] : std::views::zip(tablet->record->replicas, tablet->peers)) {
      if (peer.get_write_count() > 0) {
        coordinator_.get_read_coordinator().get_ranking().record_lag(replica);
      }
      if (!peer.is_empty() && now >= peer.next_notice_time && context_.is_responsive(replica)) {
        peer.next_notice_time = now + backlog_notice_interval;
        requests[{replica.node, replica.shard}].tablets.emplace_back(tablet->record->table,
                                                                     tablet->record->range);
      }
    }
  }
  co_await send_to_shards(context_, requests, stop, [](ShardKey) {});
}

Result<PeerBacklog*> BacklogReporter::find_backlog(const BacklogKey& key) const {
  if (const auto tablet = tablets_.find_tablet(key.table, key.range)) {
    for (const auto& [replica, peer] : std::views::zip(tablet->record->replicas, tablet->peers)) {
      if (replica.incarnation == key.incarnation) {
        return &peer;
      }
    }
  }
  return make_error(ErrorCode::closed, "this shard has no tablet {} with replica {}", key.range,
                    key.incarnation);
}

Task<Result<ClaimedBacklog>> BacklogReporter::claim_backlog(ClaimBacklogRequest request,
                                                            rpc::CallContext /*call*/) {
  check_stopped_coordinators();
  CO_ASSIGN_OR_RETURN(PeerBacklog* const backlog, find_backlog(request.key));
  backlog->claimed.add(std::exchange(backlog->unclaimed, {}));
  ClaimedBacklog response{backlog->claimed.writes, backlog->claimed.is_incomplete};
  const auto tablet = tablets_.find_tablet(request.key.table, request.key.range);
  for (const auto& [replica, peer] : std::views::zip(tablet->record->replicas, tablet->peers)) {
    if (peer.is_empty() && !replica.is_on_shard(context_.rpc.get_local_address())) {
      response.current_nodes.push_back(replica.node);
    }
  }
  co_return response;
}

std::vector<ReplicaLag> BacklogReporter::list_replica_lags() {
  check_stopped_coordinators();
  const TimePoint now = context_.runtime.executor.get_time();
  std::vector<ReplicaLag> lags;
  for (const auto* entries : {&reports_in_flight_, &coordinator_.get_missed_writes().get_entries()}) {
    for (const auto& [key, writes] : *entries) {
      lags.push_back({key.table, key.range, key.node, writes.count});
    }
  }
  for (const auto& tablet : tablets_.list_tablets()) {
    const topology::TabletRecord& record = *tablet->record;
    if (tablet->catch_up_due_time) {
      lags.push_back({record.table, record.range, record.replicas[tablet->slot].node, 0,
                      now - *tablet->catch_up_due_time, tablet->catch_up_error});
    }
    if (const std::optional<Confirmation>& confirmation = tablet->confirmation) {
      lags.push_back({record.table, record.range, record.replicas[tablet->slot].node, 0,
                      now - confirmation->start_time, confirmation->error, confirmation->lacks_witness});
    }
    for (const auto& [replica, peer] : std::views::zip(record.replicas, tablet->peers)) {
      if (Backlog backlog = peer.claimed; !peer.is_empty()) {
        backlog.add(peer.unclaimed);
        lags.push_back(
            {record.table, record.range, replica.node, peer.get_write_count(), now - backlog.start_time});
      }
    }
  }
  return lags;
}

}  // namespace tabletdb::repair
