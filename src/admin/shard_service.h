// The part of the operator interface that runs on every shard: reports and maintenance of its replicas.
#pragma once

#include <deque>

#include "admin/move_summary.h"
#include "backup/backup_service.h"
#include "cql/client_statistics.h"
#include "cql/request_statistics.h"
#include "replica/replica_service.h"
#include "storage/files/space_usage.h"

namespace tabletdb::admin {

// Summed over the shards of a node.
struct ReplicaCounts {
  std::uint64_t replica_count = 0;
  std::uint64_t live_bytes = 0;
  std::uint64_t incoming_move_count = 0;
  std::uint64_t outgoing_move_count = 0;
  std::uint64_t pending_cleanup_count = 0;
  std::uint64_t running_compaction_count = 0;
  std::uint64_t pending_major_compaction_count = 0;
};

struct ShardStatus {
  std::uint64_t node_used_bytes = 0;
  ReplicaCounts counts;
  storage::SpaceUsage space;
  storage::ReclaimableSpace reclaimable;
  storage::StorageStatistics storage;
  backup::UploadStatistics uploads;
  cql::ClientStatistics clients;
  std::uint64_t disk_error_count = 0;
  std::string disk_failure;  // Empty unless a write has failed recently.
};

// Divides `node_used_bytes` among its holders. REQUIRES: `status` is the sum over the shards of a node.
[[nodiscard]] std::vector<std::pair<std::string_view, std::uint64_t>> list_space_holders(
    const ShardStatus& status);

// Divides the reclaimable part of the live bytes by what prevents reclaiming it.
[[nodiscard]] std::vector<std::pair<std::string_view, std::uint64_t>> list_reclaim_blockers(
    const ShardStatus& status);
[[nodiscard]] std::uint64_t get_unexpired_bytes(const ShardStatus& status);

struct ShardStatusRequest {
  static constexpr std::string_view verb = "admin.get_status";
  using Response = ShardStatus;
};

// Returns ShardStatus::disk_failure.
struct DiskFailureRequest {
  static constexpr std::string_view verb = "admin.get_disk_failure";
  using Response = std::string;
};

struct BackupSpaceRequest {
  static constexpr std::string_view verb = "admin.get_backup_space";
  using Response = std::map<BackupId, std::uint64_t>;
};

// Its cost does not depend on the number of replicas or files.
struct ShardSample {
  std::uint64_t node_used_bytes = 0;
  cql::RequestStatistics requests;
  std::uint64_t node_writable_bytes = 0;  // Until client writes are refused.
  std::uint64_t node_backup_bytes = 0;
};

struct ShardSampleRequest {
  static constexpr std::string_view verb = "admin.get_sample";
  using Response = ShardSample;
};

struct ShardReport {
  ShardStatus status;
  std::uint64_t node_write_limit_bytes = 0;
  std::uint64_t lost_replica_count = 0;
  std::uint64_t rebuilding_replica_count = 0;
  cql::RequestStatistics requests;
  std::map<TableId, std::uint64_t> table_bytes;
  MoveSummary moves;
  std::uint64_t node_writable_bytes = 0;
  std::map<BackupId, std::uint64_t> backup_bytes;  // Of the dropped files that each backup holds.
  storage::PartitionReadStatistics partition_reads;
};

struct ShardReportRequest {
  static constexpr std::string_view verb = "admin.get_shard_report";
  using Response = ShardReport;

  WallTime start_time;  // Moves that ended earlier do not count.
};

struct ListMovesRequest {
  static constexpr std::string_view verb = "admin.list_moves";
  using Response = std::vector<replica::MoveReport>;
};

enum class Maintenance : std::uint8_t {
  flush,
  request_major_compaction,
  count_pending_major_compactions,
};

struct MaintenanceRequest {
  static constexpr std::string_view verb = "admin.run_maintenance";
  using Response = std::uint64_t;  // The number of replicas.

  Maintenance operation = Maintenance::flush;
  std::vector<TableId> tables;
  // Names a major compaction. A shard that is asked to count one that it does not know, because it has
  // restarted or joined since, starts it. 0 only counts.
  std::uint64_t compaction_id = 0;
};

class ShardService {
 public:
  // Registers the RPC handlers.
  ShardService(storage::ShardStorage& storage, replica::ReplicaService& replicas,
               backup::BackupService& backup, const cql::ClientStatistics& clients,
               const cql::RequestStatistics& requests, const ClusterClock& clock, rpc::RpcService& rpc);

 private:
  [[nodiscard]] ShardStatus get_status(const storage::ReclaimableSpace& reclaimable) const;
  [[nodiscard]] ShardReport create_report(WallTime start_time,
                                          const storage::ReclaimableSpace& reclaimable) const;
  void start_major_compaction(std::uint64_t compaction_id,
                              const std::vector<std::shared_ptr<storage::TabletReplica>>& replicas);
  Task<Result<std::uint64_t>> run_maintenance(MaintenanceRequest request, std::stop_token stop);

  storage::ShardStorage& storage_;
  replica::ReplicaService& replicas_;
  backup::BackupService& backup_;
  std::deque<std::uint64_t> compaction_ids_;  // The most recently started.
  const cql::ClientStatistics& clients_;
  const cql::RequestStatistics& requests_;
  const ClusterClock& clock_;
};

}  // namespace tabletdb::admin
