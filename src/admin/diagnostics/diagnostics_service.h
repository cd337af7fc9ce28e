// Serves the calls of diagnostics_messages.h. Single shard.
#pragma once

#include "admin/diagnostics/diagnostics_messages.h"
#include "cql/cql_server.h"
#include "storage/read/large_partitions.h"
#include "storage/shard_storage.h"

namespace tabletdb::admin {

class DiagnosticsService {
 public:
  // Registers the RPC handlers.
  DiagnosticsService(const coordinator::RequestContext& context, storage::ShardStorage& storage,
                     replica::ActivityRecorder& activity, cql::CqlServer& cql);

 private:
  Task<Result<LoadReport>> report_load(LoadReportRequest request);
  Task<Result<LargePartitionReport>> report_large_partitions(LargePartitionRequest request);
  Task<Result<SlowQueryRequest::Response>> list_slow_queries(SlowQueryRequest request);
  Task<Result<ClientListRequest::Response>> list_clients(ClientListRequest request);
  Task<Result<ShardTotals>> report_totals(ShardTotalsRequest request);
  Task<Result<ThrottleStatus>> report_throttle(ThrottleStatusRequest request);
  Task<Result<Duration>> report_repair_age(RepairAgeRequest request);

  using PartitionsByFile = std::map<FileId, std::vector<storage::PartitionSize>>;
  struct ExaminedReplica {
    TableId table;
    std::optional<std::uint64_t> file_set_hash;  // Absent if a file could not be examined.
    std::vector<FileId> files;                   // Sorted.
    PartitionsByFile partitions;                 // Only of the files that have a large one.
    TimePoint use_time;
  };

  // Reads the files that are not in `previous` until `deadline`, and counts the rest in `pending_file_count`.
  Task<ExaminedReplica> examine_replica(storage::TabletReplica& replica, ExaminedReplica previous,
                                        TimePoint deadline, std::uint64_t& pending_file_count);

  const coordinator::RequestContext& context_;
  storage::ShardStorage& storage_;
  replica::ActivityRecorder& activity_;
  cql::CqlServer& cql_;
  std::map<std::pair<IncarnationId, TabletRange>, ExaminedReplica> examined_replicas_;
  // Stands in for the repair time of the tablets that have had no repair.
  std::map<TableId, TimePoint> unrepaired_start_times_;
};

}  // namespace tabletdb::admin
