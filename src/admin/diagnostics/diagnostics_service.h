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

  struct ExaminedFile {
    TableId table;
    std::vector<storage::PartitionSize> partitions;
    TimePoint use_time;
  };

  const coordinator::RequestContext& context_;
  storage::ShardStorage& storage_;
  replica::ActivityRecorder& activity_;
  cql::CqlServer& cql_;
  std::map<FileId, ExaminedFile> examined_files_;
  // Stands in for the repair time of the tablets that have had no repair.
  std::map<TableId, TimePoint> unrepaired_start_times_;
};

}  // namespace tabletdb::admin
