#include "coordinator/read_coordinator.h"

#include <algorithm>
#include <bitset>
#include <ranges>

#include "coordinator/partition_repair.h"
#include "coordinator/reconcile_responses.h"
#include "coordinator/replica_writes.h"
#include "coordinator/response_age.h"
#include "model/dead_data.h"
#include "runtime/cluster_clock_wait.h"
#include "topology/read_quorum.h"

namespace tabletdb::coordinator {

namespace {

constexpr Duration min_hedge_delay = 2ms;
constexpr Duration max_hedge_delay = 50ms;
constexpr Duration max_slow_replica_hedge_delay = 500ms;
constexpr Duration latency_probe_timeout = 1s;
// A round of a snapshot cannot be hedged. After this delay, the partition is read again from any quorum.
constexpr Duration snapshot_hedge_delay = 500ms;
// Expiry or a compaction may be about to free the space for a read repair. Drivers wait at least 2 s.
constexpr Duration full_disk_retry_timeout = 1500ms;
constexpr Duration full_disk_retry_delay = 250ms;

using Slots = std::bitset<topology::max_replication_factor>;

Slots find_unresponsive_voters(const RequestContext& context, const topology::TabletRecord& tablet,
                               std::span<const NodeId> nodes) {
  Slots slots;
  for (std::size_t slot = 0; slot < tablet.replicas.size(); ++slot) {
    const topology::ReplicaLocation& replica = tablet.replicas[slot];
    slots[slot] =
        replica.is_voter() && std::ranges::contains(nodes, replica.node) && !context.is_responsive(replica);
  }
  return slots;
}

Error make_redirect_error() { return {ErrorCode::closed, "the replicas redirected the read"}; }

// Hides the tablet boundary: the read goes on in the next tablet, and ends only at the command's last token.
void set_continuation(PackedResult& result, Token last_read_token, Token last_token) {
  if (!result.stopped_at) {
    result.stopped_at = ReadPosition{.token = last_read_token};
  }
  if (!result.stopped_at->partition_key && result.stopped_at->token >= last_token) {
    result.stopped_at.reset();
  }
}

// True if a result of `request` that ends at `end` has all of the current data of the partition.
bool covers_partition(const messages::PackedReadRequest& request, const std::optional<ReadPosition>& end,
                      const PartitionKey& key) {
  const auto is_within = [&](const std::optional<ReadPosition>& position) {
    return position && position->clustering_bound && position->partition_key == key.bytes;
  };
  const ReadCommand& command = request.command;
  return !request.snapshot && !is_within(command.resume_after) && !is_within(end) &&
         command.omitted_column_ids.empty() && command.min_timestamp == no_timestamp &&
         std::ranges::contains(command.clustering_ranges, ClusteringRange{});
}

// True if a repair has given all of `difference` to every replica, so that one lacks it only after a purge.
bool is_purgeable(Partition difference, const PurgeLimits& limits) {
  compact_partition(difference, limits);
  return difference.is_empty();
}

}  // namespace

struct ReadCoordinator::Round {
  Quorum quorum;
  messages::PackedReadRequest request;
  TimePoint deadline;
  QuorumSnapshot* snapshot = nullptr;  // Valid only until run_round() returns.
  bool has_lost_snapshot = false;
  ReadPeriod period;
  Slots pending_slots;
  // Cancels the reads that lost, which would otherwise keep the round in memory while a replica is paused.
  std::stop_source collection_stop;
  std::vector<std::size_t> responding_slots;
  std::vector<PackedResult> responses;
  std::size_t unconfirmed_count = 0;  // Of `responses`.
  Slots unneeded_slots = ~Slots();    // Have not responded, and no unconfirmed response needs them.
  bool is_redirected = false;
  bool is_table_dropped = false;  // At a replica, so the responses of the others are of no use.
  std::optional<Error> read_error;
  Slots repairing_slots;
  Slots comparing_slots;  // Their repairs are reading from the replicas of responding_slots.
  std::optional<Error> repair_error;
  std::stop_source repair_stop;
  ReadResult merged;
  Slots holding_slots;  // Their replicas durably hold all of `merged`, or newer data.
  Slots unrepaired_slots;
  std::optional<Error> storage_error;  // Of one of unrepaired_slots.
  bool asks_all_replicas = false;      // Because a replica could not store the repair of an earlier round.
  Condition changed;

  [[nodiscard]] std::size_t get_required_count() const {
    return topology::get_required_response_count(*quorum.tablet, quorum.required_count, unconfirmed_count,
                                                 unneeded_slots.count());
  }
  [[nodiscard]] bool has_quorum() const { return responding_slots.size() >= get_required_count(); }
  [[nodiscard]] Error describe_missing_quorum() const {
    const Error cause = read_error.value_or(Error{ErrorCode::closed, "this node is shutting down"});
    if (get_required_count() == quorum.required_count) {
      return cause;
    }
    return {cause.code, fmt::format("{} replicas of tablet {} have yet to catch up after a restart, so the "
                                    "read needs {} responses: {}",
                                    unconfirmed_count, quorum.tablet->range, get_required_count(), cause)};
  }
  [[nodiscard]] bool is_repaired() const { return holding_slots.count() >= quorum.required_count; }
  // Those on whose copies of the result later reads rely.
  [[nodiscard]] ReplicaRanking::SlotList list_counted_slots() const {
    if (!is_repaired()) {
      return {responding_slots.begin(), responding_slots.end()};
    }
    ReplicaRanking::SlotList slots;
    std::ranges::copy_if(std::views::iota(0UZ, holding_slots.size()), std::back_inserter(slots),
                         [this](std::size_t slot) { return holding_slots[slot]; });
    return slots;
  }
};

ReadCoordinator::ReadCoordinator(const RequestContext& context)
    : context_(context),
      senders_(context.runtime.executor),
      pull_permits_(PartitionRepair::max_concurrency) {}

Task<RequestResult<>> ReadCoordinator::confirm_table(const TableSchema& schema, Token token,
                                                     TimePoint deadline) {
  // No partition has the empty key.
  const ReadCommand command{
      .table = schema.id, .first_token = token, .last_token = token, .partition_key = Bytes()};
  CO_RETURN_IF_ERROR(
      co_await run_rounds(plan_quorum, schema, command, Consistency::quorum, deadline, nullptr));
  co_return {};
}

Task<RequestResult<ReconciledRead>> ReadCoordinator::run_rounds(decltype(&plan_quorum) plan,
                                                                const TableSchema& schema,
                                                                const ReadCommand& command,
                                                                Consistency consistency, TimePoint deadline,
                                                                QuorumSnapshot* snapshot) {
  const Token token = command.get_start_token();
  bool asks_all_replicas = snapshot != nullptr && snapshot->needs_all_replicas();
  const Clock& clock = context_.runtime.executor;
  const TimePoint start_time = clock.get_time();
  AttemptErrors errors;
  while (true) {
    const auto round = std::make_shared<Round>();
    CO_ASSIGN_OR_RETURN(round->quorum, co_await plan(context_, schema, token, consistency, deadline));
    const topology::TabletRecord& tablet = *round->quorum.tablet;
    round->request.command = command;
    round->request.command.last_token = std::min(command.last_token, tablet.range.get_last_token());
    round->request.table_version = round->quorum.table_version;
    round->deadline = deadline;
    round->asks_all_replicas = asks_all_replicas;
    if (snapshot != nullptr) {
      round->snapshot = snapshot;
      round->request.snapshot = snapshot->begin_round(round->quorum.tablet);
    }
    const TimePoint send_time = clock.get_time();
    Result<ReconciledRead> read = co_await run_round(round);
    if (const ReplicaRanking::SlotList slots = round->list_counted_slots();
        read && !are_responses_recent(context_, round->quorum, slots, send_time)) {
      if (Result<> checked = co_await check_uptimes(context_, round->quorum, slots, send_time, deadline);
          !checked) {
        read = std::unexpected(std::move(checked).error());
      }
    }
    if (!read && round->has_lost_snapshot) {
      round->snapshot->record_loss();
      co_return round->quorum.make_failure(std::move(read).error(), 0);
    }
    if (read && !read->is_repair_complete && !std::exchange(asks_all_replicas, true)) {
      context_.runtime.sync_points.mark("coordinator.read.asked_all_replicas");
      if (snapshot != nullptr) {
        snapshot->require_all_replicas();
        if (snapshot->is_open()) {
          snapshot->record_loss();
          co_return round->quorum.make_failure(*round->storage_error, 0);
        }
      }
      continue;
    }
    if (read) {
      read->period = snapshot != nullptr ? snapshot->complete_round(round->responding_slots, round->period)
                                         : round->period;
      if (snapshot != nullptr && round->get_required_count() > round->quorum.required_count) {
        snapshot->require_all_replicas();
      }
      set_continuation(read->result, round->request.command.last_token, command.last_token);
      co_return *std::move(read);
    }
    const ErrorCode code = read.error().code;
    errors.add_error(std::move(read).error());
    if (code == ErrorCode::disk_full && clock.get_time() + full_disk_retry_delay - start_time <=
                                            std::min(full_disk_retry_timeout, (deadline - start_time) / 2)) {
      if (co_await sleep_for(full_disk_retry_delay, senders_.get_stop_token())) {
        continue;
      }
    }
    Error error = errors.combine_errors();
    if (is_transient(code)) {
      if (co_await wait_for_retry(context_, tablet, token, deadline, senders_.get_stop_token())) {
        context_.runtime.sync_points.mark("coordinator.read.retried");
        continue;
      }
      error = {ErrorCode::timeout, std::move(error.message)};  // The retries have used up the time.
    }
    co_return round->quorum.make_failure(std::move(error),
                                         static_cast<std::uint32_t>(round->responding_slots.size()));
  }
}

Task<RequestResult<ReconciledRead>> ReadCoordinator::read_with_time(const TableSchema& schema,
                                                                    const ReadCommand& command,
                                                                    Consistency consistency,
                                                                    TimePoint deadline,
                                                                    QuorumSnapshot* snapshot) {
  Runtime& runtime = context_.runtime;
  std::optional<ReconciledRead> previous;
  while (true) {
    CO_ASSIGN_OR_RETURN(ReconciledRead current,
                        co_await read(schema, command, consistency, deadline, snapshot));
    ReadPeriod& period = current.period;
    Result<> waited;
    if (period.last == last_expiry_time && has_expiry_within(current.result, period)) {
      waited = co_await wait_for_synchronization(runtime);
      period.last = waited ? runtime.cluster_clock.get_upper_bound_seconds() : period.last;
    }
    if (!has_expiry_within(current.result, period)) {
      current.time =
          std::min(std::max(period.first, runtime.cluster_clock.get_lower_bound_seconds()), period.last);
      co_return current;
    }
    if (previous && confirms_expiry(current.result, previous->result, previous->period)) {
      previous->time = previous->period.last;
      co_return *std::move(previous);
    }
    if (waited) {
      waited = co_await wait_for_cluster_time(runtime, period.last);
    }
    if (!waited) {
      current.time = std::unexpected(std::move(waited).error());
      co_return current;
    }
    runtime.sync_points.mark("coordinator.read.repeated_after_expiry");
    if (snapshot != nullptr) {
      snapshot->record_loss();
    }
    if (snapshot != nullptr || runtime.executor.get_time() >= deadline) {
      co_return std::unexpected(RequestError{
          {ErrorCode::timeout, "data expired during each attempt of the read, and may have been renewed"},
          consistency,
          1});
    }
    previous = std::move(current);
  }
}

Task<Result<ReconciledRead>> ReadCoordinator::run_round(std::shared_ptr<Round> round) {
  const bool has_open_snapshot = round->snapshot != nullptr && round->snapshot->is_open();
  Task<Result<>> collection = has_open_snapshot          ? collect_snapshot_responses(round)
                              : round->asks_all_replicas ? collect_all_responses(round)
                                                         : collect_responses(round);
  round->period.first = context_.runtime.cluster_clock.get_lower_bound_seconds();
  const Result<> collected = co_await collection;
  round->period.last = get_last_possible_second(context_.runtime);
  round->collection_stop.request_stop();
  CO_RETURN_IF_ERROR(collected);
  if (const auto& largest = *std::ranges::max_element(round->responses, {}, &PackedResult::refused_bytes);
      largest.refused_bytes > 0) {
    co_return ReconciledRead{.result = largest};
  }
  if (PackedResult* response = find_unanimous_response(round->responses)) {
    ReconciledRead read{.result = std::move(*response), .is_unanimous = true};
    round->responses.clear();
    co_return read;
  }
  co_return co_await reconcile_round(std::move(round));
}

Task<Result<ReconciledRead>> ReadCoordinator::reconcile_round(std::shared_ptr<Round> round) {
  const bool is_reversed = round->request.command.is_reversed;
  std::vector<ReadResult> responses;
  for (PackedResult& packed : std::exchange(round->responses, {})) {
    CO_ASSIGN_OR_RETURN(responses.emplace_back(), unpack_result(std::move(packed)));
  }
  auto [merged, differences] =
      reconcile_responses(round->asks_all_replicas ? responses : std::exchange(responses, {}), is_reversed,
                          context_.runtime.cluster_clock.get_lower_bound_seconds());
  round->merged = std::move(merged);
  for (std::size_t index = 0; index < differences.size(); ++index) {
    const std::size_t slot = round->responding_slots[index];
    round->holding_slots[slot] = differences[index].empty();
    if (!round->holding_slots[slot]) {
      context_.runtime.sync_points.mark("coordinator.read.repaired");
      round->repairing_slots[slot] =
          senders_.spawn(repair_replica(round, slot, std::move(differences[index])));
    }
  }
  const Result<> repaired = co_await wait_for_repairs(round);
  round->repair_stop.request_stop();
  merged = std::move(round->merged);
  CO_RETURN_IF_ERROR(repaired);
  ReconciledRead read{.is_repair_complete = round->is_repaired()};
  if (!read.is_repair_complete && round->asks_all_replicas) {
    CO_ASSIGN_OR_RETURN(merged, select_result(*round, std::move(responses), merged));
  }
  read.result = pack_result(std::move(merged), is_reversed);
  co_return read;
}

Result<ReadResult> ReadCoordinator::select_result(const Round& round, std::vector<ReadResult> all_responses,
                                                  const ReadResult& merged) {
  std::vector<std::optional<ReadResult>> responses(all_responses.size());
  for (std::size_t index = 0; index < responses.size(); ++index) {
    if (round.unrepaired_slots[round.responding_slots[index]]) {
      responses[index] = std::move(all_responses[index]);
    }
  }
  const topology::TabletRecord& tablet = *round.quorum.tablet;
  const std::size_t holder_count =
      std::min<std::size_t>(round.quorum.required_count, tablet.get_majority_count());
  if (responses.size() - round.unrepaired_slots.count() >= holder_count) {
    return merged;
  }
  if (auto result = select_replicated_result(merged, std::move(responses), round.quorum.required_count,
                                             holder_count, round.request.command.is_reversed,
                                             context_.runtime.cluster_clock.get_lower_bound_seconds())) {
    context_.runtime.sync_points.mark("coordinator.read.selected_replicated_result");
    return *std::move(result);
  }
  return make_error(round.storage_error->code,
                    "the replicas of tablet {} differ, and {} of the {} that answered cannot store their "
                    "read repair, so the result would have fewer than {} copies and a later read could "
                    "contradict it: {}",
                    tablet.range, round.unrepaired_slots.count(), all_responses.size(), holder_count,
                    round.storage_error->message);
}

// Asks as few replicas as the quorum needs, and one more for each failure and each hedge delay that passes.
Task<Result<>> ReadCoordinator::collect_responses(const std::shared_ptr<Round>& round) {
  const Clock& clock = context_.runtime.executor;
  const TimePoint start_time = clock.get_time();
  const Duration hedge_delay = get_hedge_delay();
  const ReplicaRanking::SlotList slots = ranking_.rank_slots(*round->quorum.tablet);
  if (const auto slot =
          ranking_.take_probe_slot(*round->quorum.tablet, slots, round->quorum.required_count)) {
    senders_.spawn(probe_replica(round->quorum.tablet, *slot, round->request));
  }
  std::size_t sent_count = 0;
  std::size_t hedge_count = 0;
  while (!round->has_quorum()) {
    const auto get_possible_count = [&] {
      return round->responding_slots.size() + round->pending_slots.count();
    };
    if (round->is_redirected) {
      co_return std::unexpected(make_redirect_error());
    }
    for (; sent_count < slots.size() && get_possible_count() < round->get_required_count() + hedge_count;
         ++sent_count) {
      round->pending_slots[slots[sent_count]] = senders_.spawn(
          read_from_replica(round, slots[sent_count]), context_.runtime.executor.get_running_priority());
    }
    if (round->is_table_dropped || get_possible_count() < round->get_required_count()) {
      co_return std::unexpected(round->describe_missing_quorum());
    }
    TimePoint hedge_time = no_deadline;
    if (sent_count < slots.size()) {
      // A replica cannot tell that a read has lost, so early hedges would lengthen the queue of a slow one.
      const Duration latency = ranking_.get_latency(round->quorum.tablet->replicas[slots[sent_count]]);
      hedge_time = start_time + std::max(hedge_delay * static_cast<int>(hedge_count + 1),
                                         std::min(latency, max_slow_replica_hedge_delay));
    }
    if (co_await round->changed.wait({}, hedge_time) == WaitStatus::timed_out) {
      context_.runtime.sync_points.mark("coordinator.read.hedged");
      ++hedge_count;
    }
  }
  // A hedged read counts as the delay only; otherwise a paused replica would lengthen the delay without
  // bound.
  const Duration latency = hedge_count == 0 ? clock.get_time() - start_time : hedge_delay / 2;
  average_latency_ += (latency - average_latency_) / 32;
  co_return {};
}

// Asks the replicas that hold the snapshot. It is lost if one of them cannot answer a later attempt either.
Task<Result<>> ReadCoordinator::collect_snapshot_responses(const std::shared_ptr<Round>& round) {
  const Clock& clock = context_.runtime.executor;
  const bool can_hedge = round->snapshot->get_loss_count() == 0 &&
                         round->quorum.required_count < round->quorum.tablet->get_counted_slot_count();
  const TimePoint hedge_time = can_hedge ? clock.get_deadline(snapshot_hedge_delay) : no_deadline;
  Result<ReplicaRanking::SlotList> slots = round->snapshot->find_slots(round->quorum);
  for (const std::size_t slot : slots.value_or(ReplicaRanking::SlotList())) {
    round->pending_slots[slot] = senders_.spawn(read_from_replica(round, slot));
  }
  while (slots && round->pending_slots.any() && clock.get_time() < hedge_time) {
    if (co_await round->changed.wait({}, clock.get_deadline(responsiveness_poll_interval)) ==
        WaitStatus::timed_out) {
      slots = round->snapshot->find_slots(round->quorum);
    }
  }
  if (slots && round->responding_slots.size() == slots->size()) {
    co_return {};
  }
  const Error error = slots ? round->read_error.value_or(make_redirect_error()) : slots.error();
  round->has_lost_snapshot = !slots || round->pending_slots.any() || !is_transient(error.code);
  co_return std::unexpected(error);
}

// Asks every voter, and waits for a quorum and for the others that are responsive.
Task<Result<>> ReadCoordinator::collect_all_responses(const std::shared_ptr<Round>& round) {
  const ReplicaRanking::SlotList slots = ranking_.rank_slots(*round->quorum.tablet);
  for (const std::size_t slot : slots) {
    round->pending_slots[slot] = senders_.spawn(read_from_replica(round, slot));
  }
  const auto is_awaited = [&](std::size_t slot) {
    return round->pending_slots[slot] &&
           (!round->has_quorum() || context_.is_responsive(round->quorum.tablet->replicas[slot]));
  };
  while (!round->is_redirected && !round->is_table_dropped && std::ranges::any_of(slots, is_awaited)) {
    co_await round->changed.wait({}, context_.runtime.executor.get_time() + responsiveness_poll_interval);
  }
  if (round->is_redirected) {
    co_return std::unexpected(make_redirect_error());
  }
  if (!round->has_quorum()) {
    co_return std::unexpected(round->describe_missing_quorum());
  }
  co_return {};
}

Duration ReadCoordinator::get_hedge_delay() const {
  // When the CPU is short, nearly every read would be hedged, which adds half to the load of the replicas.
  return std::max(std::clamp(4 * average_latency_, min_hedge_delay, max_hedge_delay),
                  context_.runtime.background_throttle.get_job_interval() / 2);
}

Task<Result<messages::PackedReadResponse>> ReadCoordinator::send_read(const topology::TabletRecord& tablet,
                                                                      std::size_t slot,
                                                                      messages::PackedReadRequest& request,
                                                                      TimePoint deadline,
                                                                      std::stop_token stop) {
  const TimePoint start_time = context_.runtime.executor.get_time();
  auto response = co_await context_.call_replica(tablet, slot, request, deadline, stop);
  const Duration latency = context_.runtime.executor.get_time() - start_time;
  context_.record_response(tablet.replicas[slot].node, start_time);
  if (response) {
    ranking_.record_latency(tablet.replicas[slot], latency);
  } else {
    ranking_.record_min_latency(tablet.replicas[slot], latency);
  }
  if (response ? !response->is_confirmed : !stop.stop_requested()) {
    ranking_.record_lag(tablet.replicas[slot]);
  }
  co_return response;
}

Task<> ReadCoordinator::probe_replica(topology::TabletPointer tablet, std::size_t slot,
                                      messages::PackedReadRequest request) {
  context_.runtime.sync_points.mark("coordinator.read.probed");
  request.command.row_limit = 1;
  request.snapshot.reset();
  const TimePoint start_time = context_.runtime.executor.get_time();
  if (co_await send_read(*tablet, slot, request, start_time + latency_probe_timeout,
                         senders_.get_stop_token())) {
    ranking_.record_probe(tablet->replicas[slot], context_.runtime.executor.get_time() - start_time);
  }
}

Task<> ReadCoordinator::read_from_replica(std::shared_ptr<Round> round, std::size_t slot) {
  auto response = co_await send_read(*round->quorum.tablet, slot, round->request, round->deadline,
                                     round->collection_stop.get_token());
  if (round->collection_stop.stop_requested()) {
    co_return;
  }
  round->pending_slots.reset(slot);
  if (!response) {
    // With an open snapshot, `not_found` can also mean that the replica has lost it.
    const bool is_dropped = response.error().code == ErrorCode::not_found &&
                            (!round->request.snapshot || round->request.snapshot->is_new);
    round->is_table_dropped |= is_dropped;
    if (is_dropped || !round->read_error ||
        (!round->is_table_dropped && !is_transient(round->read_error->code))) {
      round->read_error = std::move(response).error();
    }
  } else if (response->redirect) {
    round->is_redirected = true;
  } else if (round->asks_all_replicas || !round->has_quorum()) {
    if (!response->is_confirmed) {
      ++round->unconfirmed_count;
      round->unneeded_slots &=
          find_unresponsive_voters(context_, *round->quorum.tablet, response->unneeded_nodes);
    }
    round->unneeded_slots.reset(slot);
    round->responding_slots.push_back(slot);
    round->responses.push_back(std::move(response->result));
  }
  round->changed.notify_all();
}

Task<Result<>> ReadCoordinator::write_differences(Round& round, std::size_t slot,
                                                  std::optional<std::vector<Partition>> differences) {
  const topology::TabletRecord& tablet = *round.quorum.tablet;
  const std::stop_token stop = round.repair_stop.get_token();
  if (!differences) {
    messages::PackedReadRequest request = round.request;
    request.snapshot.reset();  // A spare replica does not hold it.
    CO_ASSIGN_OR_RETURN(auto response, co_await send_read(tablet, slot, request, round.deadline, stop));
    CO_RETURN_IF_ERROR(check_stop(stop));
    if (response.redirect) {
      co_return std::unexpected(make_redirect_error());
    }
    CO_ASSIGN_OR_RETURN(const ReadResult held, unpack_result(std::move(response.result)));
    differences =
        list_differences(round.merged, held, context_.runtime.cluster_clock.get_lower_bound_seconds());
  }
  CO_RETURN_IF_ERROR(check_stop(stop));
  const PurgeLimits limits{context_.runtime.cluster_clock.get_lower_bound_seconds(), tablet.purge_horizon};
  std::vector<Bytes> mutations;
  std::vector<Partition> incomplete_differences;
  for (Partition& difference : *differences) {
    if (covers_partition(round.request, round.merged.stopped_at, difference.key) ||
        is_purgeable(difference, limits)) {
      mutations.push_back(encode(difference));
    } else {
      incomplete_differences.push_back(std::move(difference));
    }
  }
  differences.reset();
  const Result<> written = co_await write_to_replica(
      context_, tablet, slot, mutations, messages::WriteOrigin::read_repair, round.deadline, stop);
  if (!written && written.error().code != ErrorCode::invalid_argument) {
    co_return written;
  }
  if (!written) {  // A difference exceeds the replica's largest write.
    for (const Bytes& mutation : mutations) {
      incomplete_differences.push_back(*decode<Partition>(mutation));
    }
  }
  PartitionRepair repair{
      context_,       pull_permits_, round.quorum, slot, {}, round.request.command.omitted_column_ids,
      round.deadline, stop};
  std::ranges::remove_copy(round.responding_slots, std::back_inserter(repair.source_slots), slot);
  round.comparing_slots.set(slot);
  const Result<> repaired = co_await repair.run(std::move(incomplete_differences));
  round.comparing_slots.reset(slot);
  co_return repaired;
}

Task<> ReadCoordinator::repair_replica(std::shared_ptr<Round> round, std::size_t slot,
                                       std::optional<std::vector<Partition>> differences) {
  const Result<> result = co_await write_differences(*round, slot, std::move(differences));
  if (result) {
    round->holding_slots.set(slot);
  } else if (is_transient(result.error().code)) {
    round->repair_error = result.error();
  } else {
    round->storage_error = result.error();
    round->unrepaired_slots.set(slot);
  }
  if (!result && result.error().code != ErrorCode::closed) {
    ranking_.record_lag(round->quorum.tablet->replicas[slot]);
  }
  round->repairing_slots.reset(slot);
  round->changed.notify_all();
}

// Any quorum of voters may hold the result, so one more voter is repaired for each failure and each hedge
// delay that passes. Also succeeds if no quorum could store it, and the caller must ask all replicas or
// select a result.
Task<Result<>> ReadCoordinator::wait_for_repairs(const std::shared_ptr<Round>& round) {
  const topology::TabletRecord& tablet = *round->quorum.tablet;
  ReplicaRanking::SlotList spare_slots;
  if (!round->is_repaired() && !round->asks_all_replicas) {
    std::ranges::copy_if(ranking_.rank_slots(tablet), std::back_inserter(spare_slots), [&](std::size_t slot) {
      return !std::ranges::contains(round->responding_slots, slot);
    });
  }
  auto spare = spare_slots.begin();
  for (std::size_t target_count = round->quorum.required_count; !round->is_repaired();) {
    for (;
         spare != spare_slots.end() && (round->holding_slots | round->repairing_slots).count() < target_count;
         ++spare) {
      context_.runtime.sync_points.mark("coordinator.read.repair_hedged");
      round->repairing_slots[*spare] = senders_.spawn(repair_replica(round, *spare, std::nullopt));
    }
    const auto is_responsive = [&](std::size_t slot) {
      return context_.is_responsive(tablet.replicas[slot]);
    };
    const auto is_awaited = [&](std::size_t slot) {
      return round->repairing_slots[slot] && is_responsive(slot) &&
             (!round->comparing_slots[slot] || std::ranges::all_of(round->responding_slots, is_responsive));
    };
    const bool is_redirected = round->repair_error && round->repair_error->code == ErrorCode::closed;
    if (is_redirected || std::ranges::none_of(std::views::iota(0UZ, tablet.replicas.size()), is_awaited)) {
      const bool has_only_storage_errors = !round->repair_error && round->repairing_slots.none();
      if (round->storage_error && (has_only_storage_errors || !round->asks_all_replicas)) {
        co_return {};
      }
      co_return std::unexpected(round->repair_error.value_or(
          Error{ErrorCode::timeout, "a replica stopped responding during a read repair"}));
    }
    const Duration timeout = spare != spare_slots.end() ? get_hedge_delay() : responsiveness_poll_interval;
    if (co_await round->changed.wait({}, context_.runtime.executor.get_deadline(timeout)) ==
        WaitStatus::timed_out) {
      ++target_count;
    }
  }
  co_return {};
}

}  // namespace tabletdb::coordinator
