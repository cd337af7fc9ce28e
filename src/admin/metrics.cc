#include "admin/metrics.h"

#include "admin/counters.h"
#include "admin/diagnostics/diagnostics_metrics.h"
#include "admin/diagnostics/scheduler_metrics.h"
#include "admin/node_monitor.h"
#include "admin/replication_report.h"

namespace tabletdb::admin {

namespace {

constexpr std::chrono::minutes recent_move_window{5};

void add_disk_metrics(MetricWriter& writer, const ShardReport& report, const topology::Topology& topology) {
  writer.add_metric("disk_used_bytes", report.status.node_used_bytes, "Bytes written and reserved.");
  writer.add_metric("disk_write_limit_bytes", report.node_write_limit_bytes,
                    "Used bytes at which the node refuses client writes.");
  writer.add_metric("disk_failing", !report.status.disk_failure.empty(),
                    "1 while disk writes fail or stall.");
  writer.add_metric("disk_errors_total", report.status.disk_error_count, "Failed or stalled disk writes.");
  writer.add_metric("disk_writable_bytes", report.node_writable_bytes,
                    "Bytes that client writes can add before they are refused.");
  writer.start_family("disk_held_bytes", "gauge", "Used bytes, by what holds them.");
  for (const auto& [holder, bytes] : list_space_holders(report.status)) {
    writer.add_sample(bytes, format_label("holder", holder));
  }
  writer.add_metric("disk_unexpired_bytes", get_unexpired_bytes(report.status),
                    "Estimated bytes of live files without expired data and tombstones.");
  writer.start_family("disk_reclaimable_bytes", "gauge",
                      "Estimated bytes of expired data and tombstones, by what prevents reclaiming them.");
  for (const auto& [blocker, bytes] : list_reclaim_blockers(report.status)) {
    writer.add_sample(bytes, format_label("blocker", blocker));
  }
  std::map<std::string, std::uint64_t> table_bytes;  // After TRUNCATE, two table ids have one name.
  for (const auto& [table, bytes] : report.table_bytes) {
    table_bytes[get_table_name(topology, table)] += bytes;
  }
  writer.start_family("table_live_bytes", "gauge", "Bytes of live files, by table.");
  for (const auto& [table, bytes] : table_bytes) {
    writer.add_sample(bytes, format_label("table", table));
  }
}

void add_request_metrics(MetricWriter& writer, const ShardReport& report) {
  const std::array operations{std::pair{R"(operation="read")", &report.requests.reads},
                              std::pair{R"(operation="write")", &report.requests.writes}};
  writer.start_family("request_duration_seconds", "histogram", "Execution time of coordinated requests.");
  for (const auto& [label, histogram] : operations) {
    writer.add_histogram(*histogram, label);
  }
  writer.start_family("request_failures_total", "counter",
                      "Requests that ended as unavailable, overloaded, timed out or failed on replicas.");
  for (const auto& [label, histogram] : operations) {
    writer.add_sample(histogram->failure_count, label);
  }
  const cql::ClientStatistics& clients = report.status.clients;
  writer.add_metric("commit_waits_total", clients.commit_wait_count,
                    "Responses that waited for the cluster time after their replication had ended.");
  writer.add_metric("client_connections", clients.connection_count, "Open CQL connections.");
  writer.add_metric("shed_requests_total", clients.shed_request_count,
                    "Requests refused with Overloaded because their client exceeded its share.");
  writer.add_metric("misrouted_requests_total", clients.misrouted_request_count,
                    "Routable requests that arrived at a shard without a replica of their partition.");
}

void add_move_metrics(MetricWriter& writer, const ShardReport& report, WallTime now) {
  writer.start_family("moves", "gauge", "Moves in flight.");
  writer.add_sample(report.status.counts.incoming_move_count, R"(direction="incoming")");
  writer.add_sample(report.status.counts.outgoing_move_count, R"(direction="outgoing")");
  const MoveSummary& moves = report.moves;
  writer.start_family("recent_moves", "gauge", "Outgoing moves that ended in the last 5 minutes.");
  writer.add_sample(moves.sum_flows().done_count, R"(outcome="done")");
  writer.add_sample(moves.sum_flows().aborted_count, R"(outcome="aborted")");
  WallTime oldest_start_time = now;
  for (const replica::MoveReport& move : moves.running) {
    oldest_start_time = std::min(oldest_start_time, move.start_time);
  }
  writer.add_metric("move_age_max_seconds", to_seconds(now - oldest_start_time),
                    "Age of the oldest outgoing move in flight.");
  writer.add_metric("move_compaction_wait_max_seconds", to_seconds(moves.max_compaction_wait),
                    "P4: longest wait of a move for cancelled compactions in the last 5 minutes.");
  writer.add_metric("move_cleanup_max_seconds", to_seconds(moves.max_cleanup_duration),
                    "P5: longest time from the commit of a move until its files were dropped, in the last 5 "
                    "minutes or still running.");
}

void add_storage_metrics(MetricWriter& writer, const ShardReport& report) {
  const ReplicaCounts& counts = report.status.counts;
  writer.add_metric("replicas", counts.replica_count, "Tablet replicas.");
  writer.add_metric("lost_replicas", report.lost_replica_count, "Replicas that are missing or corrupt.");
  writer.add_metric("rebuilding_replicas", report.rebuilding_replica_count, "Replicas without a vote.");
  writer.add_metric("pending_cleanups", counts.pending_cleanup_count, "Replicas that await their deletion.");
  const storage::StorageStatistics& storage = report.status.storage;
  writer.add_metric("memtable_bytes", storage.memtable_bytes, "Memory of memtables.");
  writer.add_metric("flushed_bytes_total", storage.flushed_bytes, "Bytes of flushes.");
  writer.add_metric("compacted_bytes_total", storage.compacted_bytes, "Bytes of compactions.");
  writer.add_metric("scrubbed_bytes_total", storage.scrubbed_bytes,
                    "Bytes of SSTables that the scrub has read.");
  writer.add_metric("running_compactions", storage.running_compaction_count, "Compactions in progress.");
  writer.add_metric("cancelled_compactions_total", storage.cancelled_compaction_count,
                    "Cancelled compactions.");
  const backup::UploadStatistics& uploads = report.status.uploads;
  writer.add_metric("backup_pending_bytes", uploads.pending_bytes, "Bytes that backups have yet to upload.");
  writer.add_metric("backup_uploaded_bytes_total", uploads.uploaded_bytes, "Bytes of uploaded files.");
  writer.add_metric(
      "backup_release_max_seconds", to_seconds(uploads.max_release_delay),
      "P6: longest time from the end of an upload until its file was released, since the node started.");
}

void add_read_metrics(MetricWriter& writer, const storage::PartitionReadStatistics& reads) {
  writer.add_metric("partition_read_files_total", reads.file_count,
                    "SSTables whose index a read of one partition has consulted.");
  writer.add_metric("partition_read_blocks_total", reads.block_count,
                    "Data blocks that such reads have used, cached or not.");
  writer.add_metric("partition_read_disk_reads_total", reads.disk_read_count,
                    "Calls of such reads to the file system.");
  writer.add_metric("partition_read_disk_bytes_total", reads.disk_bytes, "Bytes of those calls.");
}

void add_standby_metrics(MetricWriter& writer, const topology::ClusterRecord& cluster, WallTime now) {
  writer.add_metric("standby", cluster.is_standby(), "1 while the cluster is a standby.");
  const WallTime replayed_time = cluster.is_standby() ? cluster.standby->replayed_time.value_or(now) : now;
  writer.add_metric(
      "standby_lag_seconds", to_seconds(now - replayed_time),
      "Age of the time up to which a standby has replayed; 0 until its first restore has ended.");
}

void add_process_metrics(MetricWriter& writer, const ProcessStatistics& process) {
  writer.add_metric("process_cpu_seconds_total", to_seconds(process.cpu_time), "User and system time.");
  writer.add_metric("process_resident_bytes", process.resident_bytes, "Resident memory.");
  writer.add_metric("process_descriptors", process.descriptor_count, "Open file descriptors.");
  writer.start_family("event_loop_stall_seconds", "histogram",
                      "Periods of 2 ms or more in which a shard was awake and handled no new event.");
  const StallStatistics stalls = sum_counters(process.stalls);
  writer.add_histogram(stalls.wall_times, R"(clock="wall")");
  writer.add_histogram(stalls.cpu_times, R"(clock="cpu")");
}

void add_replication_metrics(MetricWriter& writer, const ReplicationReport& report,
                             const topology::Topology& topology) {
  writer.add_metric(
      "under_replicated_tablets", report.counts.under_replicated_tablet_count,
      "Tablets with a replica that is behind, down or without a vote. One node counts each tablet.");
  writer.add_metric("unavailable_tablets", report.counts.unavailable_tablet_count,
                    "Tablets without a responding quorum. One node counts each tablet.");
  const auto add_family = [&](std::string_view name, std::string_view help, auto get_value) {
    writer.start_family(name, "gauge", help);
    for (const auto& [node, lag] : report.lagging_nodes) {
      writer.add_sample(std::invoke(get_value, lag),
                        format_label("replica_node", get_node_name(topology, node)));
    }
  };
  add_family("lagging_replicas", "Replicas on replica_node that this node knows to be behind.",
             &NodeLag::lagging_replica_count);
  add_family("missed_writes", "Writes that those replicas have missed.", &NodeLag::missed_write_count);
  add_family("replica_lag_seconds", "Time since the first of those replicas fell behind.",
             [](const NodeLag& lag) { return to_seconds(lag.lag); });
}

}  // namespace

Task<Result<std::string>> format_metrics(const Command& command) {
  rpc::RpcService& rpc = command.context.rpc;
  const WallTime now = command.context.runtime.cluster_clock.get_upper_bound();
  const NodeReportRequest request{now - recent_move_window, recent_move_window, now};
  const rpc::CallOptions options{.stop = command.stop};
  CO_ASSIGN_OR_RETURN(const NodeReport report, co_await rpc.call(rpc.get_local_address(), request, options));
  const ReplicationReport replication = co_await collect_local_replication_report(command);
  const std::string freeze_reason = co_await get_freeze_reason(command);
  const auto topology = command.get_topology();
  const topology::NodeRecord* node = topology->find_node(rpc.get_local_address().node);
  MetricWriter writer(get_node_name(*topology, rpc.get_local_address().node));
  writer.add_metric("start_time_seconds", to_seconds(report.start_time.time_since_epoch()),
                    "Unix time at which the node started.");
  writer.add_metric("unresponsive_peers", count_nodes(command).unresponsive_count,
                    "Nodes that do not answer this node.");
  writer.add_metric("metadata_frozen", !freeze_reason.empty(), "1 while etcd has lost changes.");
  writer.add_metric("balancer_paused", topology->get_cluster().background_work.is_balancer_paused,
                    "1 while the balancer is paused.");
  add_standby_metrics(writer, topology->get_cluster(), now);
  const VersionGate& gate = command.context.runtime.version_gate;
  writer.add_metric("active_format_version", gate.get_active_version(),
                    "The format version in which this node writes.");
  writer.add_metric("newest_format_version", gate.get_supported_range().newest,
                    "The newest format version that this node's binary supports.");
  writer.add_metric("disk_capacity_bytes", node != nullptr ? node->capacity_bytes : 0,
                    "Capacity of the disk.");
  if (const auto& expiry_time = command.context.certificate_expiry_time) {
    writer.add_metric("certificate_expiry_time_seconds", expiry_time->time_since_epoch().count(),
                      "Unix time at which the node's certificate or one of its issuers expires.");
  }
  add_disk_metrics(writer, report.totals, *topology);
  add_request_metrics(writer, report.totals);
  add_move_metrics(writer, report.totals, now);
  add_storage_metrics(writer, report.totals);
  add_read_metrics(writer, report.totals.partition_reads);
  if (command.context.read_process_statistics) {
    add_process_metrics(writer, command.context.read_process_statistics());
  }
  add_replication_metrics(writer, replication, *topology);
  CO_RETURN_IF_ERROR(co_await add_diagnostics_metrics(writer, command));
  CO_RETURN_IF_ERROR(co_await add_scheduler_metrics(writer, command));
  co_return writer.take_text();
}

}  // namespace tabletdb::admin
