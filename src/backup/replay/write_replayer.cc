#include "backup/replay/write_replayer.h"

#include <xxhash.h>

#include "coordinator/coordinator.h"
#include "coordinator/lifetime_admission.h"
#include "model/reconcile.h"
#include "repair/replica_pull.h"
#include "runtime/retry.h"
#include "runtime/task_group.h"

namespace tabletdb::backup {

namespace {

// Such a map takes 8 MiB. The copies of a write are at most a few segments apart.
constexpr std::size_t max_recent_write_count = 200'000;
constexpr Duration recent_write_idle_timeout = 30s;
constexpr std::size_t replayed_writes_in_flight = 256;
constexpr std::size_t replayed_batch_parts_in_flight = 8;
constexpr Duration replayed_write_attempt_timeout = 5s;
constexpr Duration replayed_write_timeout = 15s;
constexpr RetryPolicy replayed_write_retry_policy{10ms, 500ms};

// A column that the restored table gets later will have one of these ids, and possibly another type.
void remove_later_columns(Partition& partition, std::uint32_t next_column_id) {
  const auto is_later = [next_column_id](const Cell& cell) {
    return std::to_underlying(cell.column) >= next_column_id && cell.column != original_key_column;
  };
  std::erase_if(partition.static_cells, is_later);
  for (Row& row : partition.rows) {
    std::erase_if(row.cells, is_later);
  }
  remove_empty_rows(partition);
}

bool is_partition_selected(const RowSelection& rows, const PartitionKeyCodec& codec,
                           const PartitionKey& key) {
  if (!rows.key_values.empty()) {
    return rows.key_values.contains(codec.format_values(TableSchema{.columns = rows.key_columns}, key));
  }
  return rows.partitions.empty() ? rows.overlaps(key.token, key.token)
                                 : std::ranges::binary_search(rows.partitions, key);
}

// The source can have had larger commit logs. The replicas that miss the write catch up as after any other.
Task<Result<>> import_large_write(coordinator::Coordinator& coordinator,
                                  const coordinator::Mutation& mutation, std::stop_token stop) {
  const coordinator::RequestContext& context = coordinator.get_context();
  const auto quorum =
      try_plan_quorum(context, mutation.table->id, mutation.partition.key.token, Consistency::quorum);
  if (!quorum) {
    co_return make_error(ErrorCode::unavailable, "no quorum of the replicas of a large write responds");
  }
  const topology::TabletRecord& tablet = *quorum->tablet;
  repair::ImportWriteRequest request{.tablet = tablet, .partition = encode(mutation.partition)};
  coordinator::MissedWrites& missed_writes = coordinator.get_missed_writes();
  const std::uint64_t interval = missed_writes.begin_write();
  std::bitset<topology::max_replication_factor> imported_slots;
  Error last_error;
  for (const std::size_t slot : list_responsive_voters(context, tablet)) {
    request.slot = slot;
    request.progress = missed_writes.get_progress(tablet.replicas[slot].node);
    const Result<ShardAddress> address = context.find_address(tablet.replicas[slot]);
    Result<Acknowledgement> response =
        address.transform([](const ShardAddress&) { return Acknowledgement(); });
    if (address) {
      const rpc::CallOptions options{replayed_write_timeout, rpc::Channel::bulk, stop};
      response = co_await context.rpc.call(*address, request, options);
    }
    imported_slots[slot] = response.has_value();
    last_error = response.error_or(last_error);
  }
  const std::size_t imported_count = imported_slots.count();
  for (std::size_t slot = 0; slot < tablet.replicas.size(); ++slot) {
    if (!imported_slots[slot]) {
      missed_writes.add(tablet, slot, mutation.partition.key.token, get_timestamp_range(mutation.partition),
                        imported_count, mutation.partition.rows.size());
    }
  }
  missed_writes.end_write(interval);
  if (imported_count < quorum->required_count) {
    co_return make_error(last_error.code == ErrorCode::disk_full ? last_error.code : ErrorCode::unavailable,
                         "only {} replicas have imported a write of {} bytes: {}", imported_count,
                         request.partition.size(), last_error);
  }
  co_return {};
}

}  // namespace

Task<Result<Acknowledgement>> WriteReplayer::replay_writes(ReplayWritesRequest request,
                                                           rpc::CallContext call) {
  CO_ASSIGN_OR_RETURN(auto permit, co_await running_requests_.acquire(1, call.stop));
  CO_ASSIGN_OR_RETURN(auto writes, parse_block(request.block));
  idle_timer_.emplace(context_.runtime.executor, context_.get_time() + recent_write_idle_timeout, [this] {
    recent_writes_ = decltype(recent_writes_)();
    earlier_writes_ = decltype(earlier_writes_)();
  });
  // The targets belong to one restore or standby, and determine what is applied of a write.
  const Bytes targets = encode_stored(request.scope.tables);
  const std::uint64_t seed = XXH3_64bits(targets.data(), targets.size());
  const auto outcome = std::make_shared<Outcome>();
  std::vector<OutcomePointer> other_outcomes;
  std::erase_if(writes, [&](const ArchivedWrite& write) {
    const XXH128_hash_t hash =
        XXH3_128bits_withSeed(write.partition.data(), write.partition.size(), seed ^ write.table.low);
    const OutcomePointer other = claim_write({hash.low64, hash.high64}, outcome);
    if (other && !other->result && !std::ranges::contains(other_outcomes, other)) {
      other_outcomes.push_back(other);
    }
    return other != nullptr;
  });
  outcome->result = co_await apply_writes(request.scope, writes, call.stop);
  outcome->ended.notify_all();
  permit.reset();
  CO_RETURN_IF_ERROR(*outcome->result);
  for (const OutcomePointer& other : other_outcomes) {
    co_await other->ended.wait_until([&] { return other->result.has_value(); });
    if (!*other->result) {
      const Error& error = other->result->error();
      co_return make_error(error.code == ErrorCode::disk_full ? error.code : ErrorCode::unavailable,
                           "another copy of a write has failed: {}", error);
    }
  }
  co_return Acknowledgement{};
}

WriteReplayer::OutcomePointer WriteReplayer::claim_write(Digest digest, const OutcomePointer& outcome) {
  for (const auto* writes : {&recent_writes_, &earlier_writes_}) {
    const auto entry = writes->find(digest);
    if (entry != writes->end() && (!entry->second->result || entry->second->result->has_value())) {
      return entry->second;
    }
  }
  if (recent_writes_.size() >= max_recent_write_count) {
    std::swap(recent_writes_, earlier_writes_);
    recent_writes_.clear();
  }
  recent_writes_.insert_or_assign(digest, outcome);
  return nullptr;
}

Task<Result<>> WriteReplayer::apply_writes(const ReplayScope& scope, const std::vector<ArchivedWrite>& writes,
                                           std::stop_token stop) {
  const auto is_known = [this](const ReplayTarget& target) {
    return context_.get_topology()->find_table(target.table) != nullptr;
  };
  if (!std::ranges::all_of(scope.tables | std::views::values, is_known)) {
    CO_RETURN_IF_ERROR(co_await context_.catalog.refresh_schema(stop));
  }
  const auto apply_part = [&](coordinator::LoggedMutation& part) {
    return apply_mutation(scope, part, stop);
  };
  const auto apply_write = [&](const ArchivedWrite& write) -> Task<Result<>> {
    co_await maybe_yield();
    CO_RETURN_IF_ERROR(check_stop(stop));
    CO_ASSIGN_OR_RETURN(auto parts, decode_mutations(write));
    if (parts.size() == 1) {
      co_return co_await apply_part(parts.front());
    }
    co_return co_await for_each_concurrently(parts, replayed_batch_parts_in_flight, apply_part);
  };
  co_return co_await for_each_concurrently(writes, replayed_writes_in_flight, apply_write);
}

Task<Result<>> WriteReplayer::apply_mutation(const ReplayScope& scope, coordinator::LoggedMutation& logged,
                                             const std::stop_token& stop) {
  const auto target = scope.tables.find(logged.table);
  if (target == scope.tables.end() ||
      !is_partition_selected(scope.rows, context_.key_codec, logged.partition.key)) {
    co_return {};
  }
  remove_later_columns(logged.partition, target->second.next_column_id);
  if (logged.partition.is_empty()) {
    co_return {};
  }
  const topology::TablePointer table = context_.get_topology()->find_table(target->second.table);
  if (!table) {
    co_return make_error(ErrorCode::unavailable, "table {} is not known yet", target->second.table);
  }
  const coordinator::Mutation mutation{&table->schema, std::move(logged.partition)};
  const TimePoint deadline = context_.get_time() + replayed_write_timeout;
  if (!is_within_lifetime_bound(context_.catalog, mutation)) {
    CO_RETURN_IF_ERROR(co_await raise_lifetime_bound(context_.catalog, mutation, deadline));
  }
  Retry retry(context_.runtime.random, replayed_write_retry_policy, stop, deadline);
  co_return co_await retry.run([&] { return try_write(mutation, stop); },
                               [](const Error& error) { return error.code != ErrorCode::invalid_argument; });
}

// The source has accepted the write, so it is not checked as a backdated one. No tombstone that could hide it
// is purged meanwhile: a restoring table is not repaired, and a standby holds back its purge horizon.
Task<Result<>> WriteReplayer::try_write(const coordinator::Mutation& mutation, const std::stop_token& stop) {
  const TableId table = mutation.table->id;
  const topology::TablePointer record = context_.get_topology()->find_table(table);
  if (record && record->state == topology::TableState::serving) {
    if (context_.get_time() >= role_expiry_time_) {
      CO_RETURN_IF_ERROR(co_await refresh_role(stop));
    }
    if (!context_.get_topology()->get_cluster().is_standby()) {
      co_return make_error(ErrorCode::invalid_argument,
                           "the restore has ended, or the standby has been promoted");
    }
  }
  topology::TabletPointer tablet = context_.get_topology()->find_tablet(table, mutation.partition.key.token);
  if (!tablet) {
    if (record && record->state == topology::TableState::dropped) {
      co_return {};
    }
    co_return make_error(ErrorCode::unavailable, "the tablets of table {} are not known yet", table);
  }
  const TimePoint deadline = context_.get_time() + replayed_write_attempt_timeout;
  auto result = co_await context_.coordinator.write_once(std::move(tablet), mutation.partition,
                                                         messages::WriteOrigin::client, deadline);
  if (result) {
    co_return {};
  }
  const coordinator::RequestContext& requests = context_.coordinator.get_context();
  if (result.error().error.code == ErrorCode::invalid_argument &&
      context_.runtime.version_gate.is_active(5) &&
      !check_write_size(requests, table, mutation.partition, Consistency::quorum)) {
    co_return co_await import_large_write(context_.coordinator, mutation, stop);
  }
  co_return std::unexpected(std::move(result).error().error);
}

// A shard that was paused, or is cut off from etcd, can have missed a promotion.
Task<Result<>> WriteReplayer::refresh_role(std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const auto permit, co_await role_refresh_lock_.acquire(1, stop));
  const TimePoint start_time = context_.get_time();
  if (start_time < role_expiry_time_) {
    co_return {};
  }
  topology::MetadataClient client(context_.runtime, context_.catalog.get_store());
  topology::TransactionBuilder reader(client, std::move(stop));
  CO_ASSIGN_OR_RETURN(auto cluster,
                      co_await reader.read<topology::ClusterRecord>(std::string(topology::cluster_key)));
  context_.catalog.get_view().apply(topology::TopologyUpdate{.cluster = std::move(cluster)});
  role_expiry_time_ = start_time + standby_role_lease;
  co_return {};
}

Task<Result<>> WriteReplayer::wait_for_running_requests(std::stop_token stop) {
  CO_RETURN_IF_ERROR(co_await running_requests_.acquire(max_running_request_count, std::move(stop)));
  co_return {};
}

}  // namespace tabletdb::backup
