#include "replica/lifetime_tracker.h"

namespace tabletdb::replica {

namespace {

// Dead data stays for up to this fraction of a lifetime longer than it must.
constexpr int confirmation_interval_divisor = 512;
constexpr Lifetime max_confirmation_interval = 1min;

std::set<TableId> list_bounded_tables(const ReplicaContext& shard) {
  std::set<TableId> tables;
  for (const ReplicaPointer& replica : shard.storage.list_replicas()) {
    tables.insert(replica->get_descriptor().table);
  }
  std::erase_if(tables, [&](TableId id) {
    const topology::TablePointer table = shard.get_topology().find_table(id);
    return !table || table->lifetime_bound == unbounded_lifetime;
  });
  return tables;
}

// A watch could lag behind a raise of the bound, so this reads the record, and takes the time before it.
Task<Result<Lifetime>> advance_lifetime_horizon(const ReplicaContext& shard, const Admission& admission,
                                                TableId id, std::stop_token stop) {
  const WallSeconds time = shard.runtime.cluster_clock.get_lower_bound_seconds();
  CO_ASSIGN_OR_RETURN(const topology::TablePointer table, co_await shard.catalog.refresh_table(id, stop));
  // A restore of etcd can have lost the raise that admitted a stored write.
  if (table->lifetime_bound != unbounded_lifetime && !admission.has_seen_newer_version(*table)) {
    const LifetimeHorizon horizon =
        make_lifetime_horizon(table->lifetime_bound, time, table->schema.options.gc_grace);
    for (const ReplicaPointer& replica : shard.storage.list_replicas()) {
      if (replica->get_descriptor().table == id) {
        replica->set_lifetime_horizon(horizon);
      }
    }
  }
  co_return table->lifetime_bound;
}

}  // namespace

Task<> track_lifetime_horizons(ReplicaContext shard, const Admission& admission, std::stop_token stop) {
  const ClusterClock& clock = shard.runtime.cluster_clock;
  std::map<TableId, WallSeconds> due_times;
  while (co_await sleep_for(1001ms - (clock.get_lower_bound().time_since_epoch() % 1s), stop)) {
    const WallSeconds now = clock.get_lower_bound_seconds();
    std::erase_if(due_times, [&](const auto& entry) { return entry.second <= now; });
    for (const TableId id : list_bounded_tables(shard)) {
      if (!due_times.contains(id)) {
        const Result<Lifetime> bound = co_await advance_lifetime_horizon(shard, admission, id, stop);
        due_times[id] = now + std::clamp<Lifetime>(bound.value_or(0s) / confirmation_interval_divisor, 1s,
                                                   max_confirmation_interval);
      }
    }
  }
}

}  // namespace tabletdb::replica
