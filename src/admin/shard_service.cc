#include "admin/shard_service.h"

#include "runtime/task_group.h"
#include "storage/files/file_registry.h"
#include "storage/files/space_usage.h"

namespace tabletdb::admin {

namespace {

constexpr std::size_t flush_concurrency = 8;
constexpr std::size_t max_compaction_id_count = 1024;

std::uint64_t compute_writable_bytes(const storage::DiskBudget& budget) {
  const std::uint64_t limit_bytes = budget.get_limit_bytes(storage::SpacePriority::write);
  const std::uint64_t remaining_bytes = limit_bytes - std::min(limit_bytes, budget.get_retained_bytes());
  // A write is refused whole, so a disk that refuses every write still has a small remainder.
  return remaining_bytes < std::min(limit_bytes / 1000, mebibyte) ? 0 : remaining_bytes;
}

bool is_running(const replica::MoveReport& move) {
  return move.stage != replica::MoveStage::done && move.stage != replica::MoveStage::aborted;
}

}  // namespace

std::vector<std::pair<std::string_view, std::uint64_t>> list_space_holders(const ShardStatus& status) {
  const storage::SpaceUsage& space = status.space;
  std::vector<std::pair<std::string_view, std::uint64_t>> holders{{"live", space.live_bytes},
                                                                  {"log", status.storage.log_bytes},
                                                                  {"backup", space.pinned_bytes},
                                                                  {"stream", space.stream_bytes},
                                                                  {"compaction", space.compaction_bytes},
                                                                  {"reader", space.reader_bytes},
                                                                  {"deleting", space.deleting_bytes}};
  const std::uint64_t file_bytes = std::ranges::fold_left(holders | std::views::values, 0UL, std::plus{});
  holders.emplace_back("reserved", status.node_used_bytes - std::min(status.node_used_bytes, file_bytes));
  return holders;
}

std::vector<std::pair<std::string_view, std::uint64_t>> list_reclaim_blockers(const ShardStatus& status) {
  const storage::ReclaimableSpace& space = status.reclaimable;
  return {{"compaction", space.compaction_bytes}, {"low_yield", space.low_yield_bytes},
          {"repair", space.repair_bytes},         {"overlap", space.overlap_bytes},
          {"backup", space.pinned_bytes},         {"paused", space.paused_bytes}};
}

std::uint64_t get_unexpired_bytes(const ShardStatus& status) {
  const std::uint64_t reclaimable_bytes =
      std::ranges::fold_left(list_reclaim_blockers(status) | std::views::values, 0UL, std::plus{});
  return status.space.live_bytes - std::min(status.space.live_bytes, reclaimable_bytes);
}

ShardService::ShardService(storage::ShardStorage& storage, replica::ReplicaService& replicas,
                           backup::BackupService& backup, const cql::ClientStatistics& clients,
                           const cql::RequestStatistics& requests, const ClusterClock& clock,
                           rpc::RpcService& rpc)
    : storage_(storage),
      replicas_(replicas),
      backup_(backup),
      clients_(clients),
      requests_(requests),
      clock_(clock) {
  rpc.register_handler<ShardStatusRequest>(
      [this](ShardStatusRequest, rpc::CallContext) -> Task<Result<ShardStatus>> {
        co_return get_status(co_await storage_.estimate_reclaimable_space());
      });
  rpc.register_handler<BackupSpaceRequest>(
      [this](BackupSpaceRequest, rpc::CallContext) -> Task<Result<BackupSpaceRequest::Response>> {
        co_return storage_.get_durable_pins().get_pinned_bytes_by_owner();
      });
  rpc.register_handler<DiskFailureRequest>(
      [this](DiskFailureRequest, rpc::CallContext) -> Task<Result<std::string>> {
        co_return storage_.get_disk_health().get_failure();
      });
  rpc.register_handler<ShardSampleRequest>(
      [this](ShardSampleRequest, rpc::CallContext) -> Task<Result<ShardSample>> {
        co_return ShardSample{storage_.get_budget().get_used_bytes(), requests_,
                              compute_writable_bytes(storage_.get_budget()),
                              storage_.get_budget().get_pinned_bytes()};
      });
  rpc.register_handler<ShardReportRequest>(
      [this](ShardReportRequest request, rpc::CallContext) -> Task<Result<ShardReport>> {
        co_return create_report(request.start_time, co_await storage_.estimate_reclaimable_space());
      });
  rpc.register_handler<ListMovesRequest>(
      [this](ListMovesRequest, rpc::CallContext) -> Task<Result<ListMovesRequest::Response>> {
        co_return replicas_.get_status().moves;
      });
  rpc.register_handler<MaintenanceRequest>([this](MaintenanceRequest request, rpc::CallContext context) {
    return run_maintenance(std::move(request), std::move(context.stop));
  });
}

ShardStatus ShardService::get_status(const storage::ReclaimableSpace& reclaimable) const {
  ShardStatus status{.node_used_bytes = storage_.get_budget().get_used_bytes(),
                     .space = storage_.get_file_registry().get_space_usage(),
                     .reclaimable = reclaimable,
                     .storage = storage_.get_statistics(),
                     .uploads = backup_.get_statistics(),
                     .clients = clients_};
  status.disk_error_count = storage_.get_disk_health().get_error_count();
  status.disk_failure = storage_.get_disk_health().get_failure();
  ReplicaCounts& counts = status.counts;
  for (const auto& replica : storage_.list_replicas()) {
    ++counts.replica_count;
    counts.live_bytes += replica->get_live_bytes();
    counts.pending_major_compaction_count += replica->get_compactions().is_major_pending() ? 1 : 0;
  }
  const replica::ReplicaStatus replica_status = replicas_.get_status();
  counts.incoming_move_count = replica_status.incoming_move_count;
  counts.outgoing_move_count = std::ranges::count_if(replica_status.moves, is_running);
  counts.pending_cleanup_count = replica_status.pending_cleanup_count;
  counts.running_compaction_count = status.storage.running_compaction_count;
  return status;
}

ShardReport ShardService::create_report(WallTime start_time,
                                        const storage::ReclaimableSpace& reclaimable) const {
  const replica::ReplicaStatus replica_status = replicas_.get_status();
  ShardReport report{
      .status = get_status(reclaimable),
      .node_write_limit_bytes = storage_.get_budget().get_limit_bytes(storage::SpacePriority::write),
      .lost_replica_count = replica_status.lost_replica_count,
      .rebuilding_replica_count = replica_status.rebuild_count,
      .requests = requests_};
  for (const auto& replica : storage_.list_replicas()) {
    report.table_bytes[replica->get_descriptor().table] += replica->get_live_bytes();
  }
  report.node_writable_bytes = compute_writable_bytes(storage_.get_budget());
  report.partition_reads = storage_.get_partition_read_statistics();
  report.backup_bytes = storage_.get_durable_pins().get_pinned_bytes_by_owner();
  const WallTime now = clock_.get_upper_bound();
  for (const replica::MoveReport& move : replica_status.moves) {
    if (is_running(move) || move.end_time >= start_time) {
      report.moves.add_move(move, now);
    }
  }
  return report;
}

void ShardService::start_major_compaction(
    std::uint64_t compaction_id, const std::vector<std::shared_ptr<storage::TabletReplica>>& replicas) {
  compaction_ids_.push_back(compaction_id);
  if (compaction_ids_.size() > max_compaction_id_count) {
    compaction_ids_.pop_front();
  }
  for (const auto& replica : replicas) {
    replica->get_compactions().request_major();
  }
}

Task<Result<std::uint64_t>> ShardService::run_maintenance(MaintenanceRequest request, std::stop_token stop) {
  auto selected = storage_.list_replicas();
  std::erase_if(selected, [&](const auto& replica) {
    return !std::ranges::contains(request.tables, replica->get_descriptor().table);
  });
  const auto run_on_selected = [&](auto operation) {
    return for_each_concurrently(
        selected, flush_concurrency, [operation](const auto& replica) -> Task<Result<>> {
          Result<> result = co_await operation(*replica);
          // The replica has left or split since it was listed.
          co_return !result && result.error().code == ErrorCode::closed ? Result<>() : result;
        });
  };
  const auto flush_replica = [&](storage::TabletReplica& replica) { return replica.flush(stop); };
  switch (request.operation) {
    case Maintenance::flush:
      CO_RETURN_IF_ERROR(co_await run_on_selected(flush_replica));
      break;
    case Maintenance::request_major_compaction: {
      start_major_compaction(request.compaction_id, selected);
      const auto save_request = [&](storage::TabletReplica& replica) {
        return replica.get_compactions().wait_for_stored_request(stop);
      };
      CO_RETURN_IF_ERROR(co_await run_on_selected(save_request));
      break;
    }
    case Maintenance::count_pending_major_compactions:
      if (request.compaction_id != 0 && !std::ranges::contains(compaction_ids_, request.compaction_id)) {
        start_major_compaction(request.compaction_id, selected);
      }
      std::erase_if(selected,
                    [](const auto& replica) { return !replica->get_compactions().is_major_pending(); });
      for (const auto& replica : selected) {
        CO_RETURN_IF_ERROR(replica->get_compactions().check_progress());
      }
      break;
  }
  co_return selected.size();
}

}  // namespace tabletdb::admin
