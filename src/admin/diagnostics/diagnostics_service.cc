#include "admin/diagnostics/diagnostics_service.h"

#include "admin/counters.h"

namespace tabletdb::admin {

namespace {

Rate compute_recent_rate(std::uint64_t count, TimePoint now) {
  return Rate::from_double(RecentWindow<std::uint64_t>::compute_rate(count, now));
}

RecentLoad compute_recent_load(const replica::Activity& activity, TimePoint now) {
  return {{compute_recent_rate(activity.reads.get_request_count(), now),
           compute_recent_rate(activity.writes.get_request_count(), now)},
          compute_recent_rate(activity.read_bytes, now),
          compute_recent_rate(activity.written_bytes, now),
          activity.reads,
          activity.writes};
}

}  // namespace

DiagnosticsService::DiagnosticsService(const coordinator::RequestContext& context,
                                       storage::ShardStorage& storage, replica::ActivityRecorder& activity,
                                       cql::CqlServer& cql)
    : context_(context), storage_(storage), activity_(activity), cql_(cql) {
  const auto register_method =
      [&]<typename Request>(Task<Result<typename Request::Response>> (DiagnosticsService::*method)(Request)) {
        context.rpc.register_handler<Request>([this, method](Request request, rpc::CallContext) {
          return (this->*method)(std::move(request));
        });
      };
  register_method(&DiagnosticsService::report_load);
  register_method(&DiagnosticsService::report_large_partitions);
  register_method(&DiagnosticsService::list_slow_queries);
  register_method(&DiagnosticsService::list_clients);
  register_method(&DiagnosticsService::report_totals);
  register_method(&DiagnosticsService::report_throttle);
  register_method(&DiagnosticsService::report_repair_age);
}

Task<Result<LoadReport>> DiagnosticsService::report_load(LoadReportRequest request) {
  const TimePoint now = context_.runtime.executor.get_time();
  LoadReport report;
  std::map<TabletKey, RecentLoad> tablets;
  std::map<TablePartition, RequestRates> partitions;
  for (const replica::ActivityRecorder::Period& period : activity_.get_window().list_periods(now)) {
    for (const auto& [key, tablet] : period.tablets) {
      if (const auto [table, depth, index] = key; request.tables.contains(table)) {
        const RecentLoad load = compute_recent_load(tablet.activity, now);
        add_counters(report.tables[table], load);
        add_counters(tablets[{table, {depth, index}}], load);
      }
    }
    for (const auto& [key, partition] : period.partitions) {
      if (request.tables.contains(key.first)) {
        add_counters(partitions[{key.first, {key.second, partition.key}}],
                     {compute_recent_rate(partition.read_count, now),
                      compute_recent_rate(partition.write_count, now)});
      }
    }
  }
  report.tablets.insert_range(select_top_entries(
      tablets, request.limit, [&](const RecentLoad& load) { return load.get_rank(request.is_by_latency); }));
  report.partitions.insert_range(select_top_entries(partitions, request.limit, &RequestRates::get_total));
  for (const auto& [node, times] : context_.response_times.list_periods(now) | std::views::join) {
    add_counters(report.replica_nodes[node], {times.first, times.second});
  }
  co_return report;
}

Task<DiagnosticsService::ExaminedReplica> DiagnosticsService::examine_replica(
    storage::TabletReplica& replica, ExaminedReplica previous, TimePoint deadline,
    std::uint64_t& pending_file_count) {
  ExaminedReplica examined{replica.get_descriptor().table, replica.get_file_set_hash()};
  auto files = replica.get_exporter()
                   .take_snapshot(storage::FileHolder::reader)
                   .transform([](storage::ReplicaSnapshot snapshot) { return std::move(snapshot.files); });
  for (std::size_t index = 0; files && index < files->size(); ++index) {
    const FileId id = (*files)[index].get_info().id;
    if (std::ranges::binary_search(previous.files, id)) {
      examined.partitions.insert(previous.partitions.extract(id));
    } else if (context_.runtime.executor.get_time() >= deadline) {
      ++pending_file_count;
      continue;
    } else if (auto partitions = co_await storage::find_large_partitions(std::move((*files)[index]));
               !partitions) {
      continue;  // A damaged file is reported, and replaced, by other means.
    } else if (!partitions->empty()) {
      examined.partitions[id] = *std::move(partitions);
    }
    examined.files.push_back(id);
  }
  std::ranges::sort(examined.files);
  if (!files || examined.files.size() < files->size()) {
    examined.file_set_hash.reset();
  }
  co_return examined;
}

Task<Result<LargePartitionReport>> DiagnosticsService::report_large_partitions(
    LargePartitionRequest request) {
  const Clock& clock = context_.runtime.executor;
  const TimePoint start_time = clock.get_time();
  LargePartitionReport report;
  std::map<TableId, std::map<TablePartition, std::uint64_t>> tables;
  for (const auto& replica : storage_.list_replicas()) {
    const TableId table = replica->get_descriptor().table;
    if (!request.tables.contains(table)) {
      continue;
    }
    const std::pair replica_key(replica->get_descriptor().incarnation, replica->get_descriptor().range);
    if (examined_replicas_[replica_key].file_set_hash != replica->get_file_set_hash()) {
      ExaminedReplica examined =
          co_await examine_replica(*replica, examined_replicas_[replica_key],
                                   start_time + request.scan_duration, report.pending_file_count);
      examined_replicas_[replica_key] = std::move(examined);
    }
    ExaminedReplica& examined = examined_replicas_[replica_key];
    examined.use_time = clock.get_time();
    for (const auto& [key, size_bytes] : examined.partitions | std::views::values | std::views::join) {
      tables[table][{table, key}] += size_bytes;
    }
    co_await maybe_yield();
  }
  std::erase_if(examined_replicas_, [&](const auto& entry) {
    const ExaminedReplica& examined = entry.second;
    return examined.use_time < start_time - (request.tables.contains(examined.table) ? 0h : 1h);
  });
  for (const auto& partitions : tables | std::views::values) {
    report.partitions.insert_range(select_top_entries(partitions, request.limit, std::identity()));
  }
  co_return report;
}

Task<Result<SlowQueryRequest::Response>> DiagnosticsService::list_slow_queries(SlowQueryRequest request) {
  auto queries = std::ranges::to<std::vector>(
      std::views::filter(cql_.get_slow_query_log().list_queries(),
                         [&](const cql::SlowQuery& query) { return query.end_time >= request.start_time; }));
  std::ranges::sort(queries, std::greater(), &cql::SlowQuery::duration);
  queries.resize(std::min<std::size_t>(queries.size(), request.limit));
  co_return queries;
}

Task<Result<ClientListRequest::Response>> DiagnosticsService::list_clients(ClientListRequest /*request*/) {
  ClientListRequest::Response clients;
  for (const auto& [identity, load] : cql_.list_connections()) {
    ClientTotals totals{1, load.request_count, Rate::from_double(load.requests_per_second)};
    if (context_.runtime.version_gate.is_active(4)) {
      totals.shed_requests = Rate::from_double(load.shed_requests_per_second);
      totals.queue_wait = Rate::from_double(load.waiting_request_count);
    }
    add_counters(clients[identity], totals);
  }
  co_return clients;
}

Task<Result<ShardTotals>> DiagnosticsService::report_totals(ShardTotalsRequest /*request*/) {
  co_return ShardTotals{activity_.get_table_totals(), cql_.get_slow_query_log().get_total_count()};
}

Task<Result<ThrottleStatus>> DiagnosticsService::report_throttle(ThrottleStatusRequest /*request*/) {
  BackgroundThrottle& throttle = context_.runtime.background_throttle;
  co_return ThrottleStatus{static_cast<std::uint64_t>(throttle.get_level()), throttle.get_active_time()};
}

Task<Result<Duration>> DiagnosticsService::report_repair_age(RepairAgeRequest /*request*/) {
  const TimePoint now = context_.runtime.executor.get_time();
  const WallTime cluster_time = context_.runtime.cluster_clock.get_lower_bound();
  auto start_times = std::exchange(unrepaired_start_times_, {});
  Duration age{};
  for (const auto& replica : storage_.list_replicas()) {
    const storage::ReplicaDescriptor& descriptor = replica->get_descriptor();
    const topology::TabletPointer tablet =
        context_.view.get_snapshot()->find_tablet(descriptor.table, descriptor.range.get_first_token());
    if (tablet && tablet->repair_time == WallSeconds()) {
      const TimePoint start_time = start_times.try_emplace(descriptor.table, now).first->second;
      unrepaired_start_times_[descriptor.table] = start_time;
      age = std::max(age, now - start_time);
    } else if (tablet) {
      age = std::max<Duration>(age, cluster_time - std::min<WallTime>(tablet->repair_time, cluster_time));
    }
  }
  co_return age;
}

}  // namespace tabletdb::admin
