#include "coordinator/read_coordinator.h"

#include <algorithm>
#include <bitset>
#include <ranges>

#include "coordinator/reconcile_responses.h"
#include "coordinator/replica_writes.h"
#include "model/dropped_columns.h"
#include "model/partition_split.h"

namespace tabletdb::coordinator {

namespace {

constexpr Duration min_hedge_delay = 2ms;
constexpr Duration max_hedge_delay = 50ms;
constexpr Duration latency_probe_timeout = 1s;
// Expiry or a compaction may be about to free the space for a read repair. Drivers wait at least 2 s.
constexpr Duration full_disk_retry_timeout = 1500ms;
constexpr Duration full_disk_retry_delay = 250ms;
constexpr std::uint32_t max_repair_row_limit = std::numeric_limits<std::uint32_t>::max();
constexpr std::uint64_t max_repair_byte_limit = mebibyte;
constexpr std::uint64_t repair_byte_limit_growth = 8;
// Each time, a further batch can arrive before the slice is read again.
constexpr int max_partition_repair_count = 3;

using Slots = std::bitset<topology::max_replication_factor>;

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

// True if `difference` can make a row disappear.
bool deletes_rows(const Partition& difference) {
  return difference.deletion.is_present() || !difference.range_tombstones.empty() ||
         std::ranges::any_of(difference.rows, [](const Row& row) {
           return !row.marker.is_present() && std::ranges::all_of(row.cells, [](const Cell& cell) {
             return cell.is_tombstone() || cell.column == original_key_column;
           });
         });
}

// True if a repair would delete rows of a partition that was read only in part. The rows that replace them
// can be in the rest, and the repaired replica would then hold half of a batch.
bool has_partial_deletion(const ReadResult& merged, const std::vector<std::vector<Partition>>& differences) {
  const std::optional<ReadPosition>& end = merged.stopped_at;
  return end && end->clustering_bound && std::ranges::any_of(differences, [&](const auto& partitions) {
           return !partitions.empty() && partitions.back().key.bytes == end->partition_key &&
                  deletes_rows(partitions.back());
         });
}

bool is_partition_slice(const ReadCommand& command) {
  return command.partition_key &&
         (command.resume_after || !std::ranges::contains(command.clustering_ranges, ClusteringRange{}));
}

void select_whole_partition(ReadCommand& command) {
  command.resume_after.reset();
  command.clustering_ranges = {ClusteringRange{}};
  command.row_limit = max_repair_row_limit;
}

}  // namespace

struct ReadCoordinator::Round {
  Quorum quorum;
  topology::PackedReadRequest request;
  TimePoint deadline;
  Slots pending_slots;
  // Cancels the reads that lost, which would otherwise keep the round in memory while a replica is paused.
  std::stop_source collection_stop;
  std::vector<std::size_t> responding_slots;
  std::vector<PackedResult> responses;
  bool is_redirected = false;
  std::optional<Error> read_error;
  Slots repairing_slots;
  std::optional<Error> repair_error;
  std::stop_source repair_stop;
  ReadResult merged;
  Slots holding_slots;  // Their replicas durably hold all of `merged`, or newer data.
  Slots unrepaired_slots;
  std::optional<Error> storage_error;  // Of one of unrepaired_slots.
  bool asks_all_replicas = false;      // Because a replica could not store the repair of an earlier round.
  bool needs_more_rows = false;        // The round has no result; see has_partial_deletion().
  bool can_repair_whole_partition = false;
  bool needs_whole_partition = false;  // The round has no result, because its repair would delete rows.
  Condition changed;

  [[nodiscard]] bool has_quorum() const { return responding_slots.size() >= quorum.required_count; }
  [[nodiscard]] bool is_repaired() const { return holding_slots.count() >= quorum.required_count; }
};

ReadCoordinator::ReadCoordinator(const RequestContext& context)
    : context_(context), senders_(context.runtime.executor) {}

Task<RequestResult<ReconciledRead>> ReadCoordinator::read(const TableSchema& schema,
                                                          const ReadCommand& command, Consistency consistency,
                                                          TimePoint deadline) {
  const Token token = command.get_start_token();
  bool asks_all_replicas = false;
  std::uint32_t row_limit = command.row_limit;
  int partition_repair_count = 0;
  bool repairs_whole_partition = false;
  const Clock& clock = context_.runtime.executor;
  const TimePoint start_time = clock.get_time();
  while (true) {
    const auto round = std::make_shared<Round>();
    CO_ASSIGN_OR_RETURN(round->quorum, co_await plan_quorum(context_, schema, token, consistency, deadline));
    const topology::TabletRecord& tablet = *round->quorum.tablet;
    round->request.command = command;
    round->request.command.row_limit = row_limit;
    round->request.command.last_token = std::min(command.last_token, tablet.range.get_last_token());
    round->request.table_version = round->quorum.table_version;
    round->deadline = deadline;
    round->asks_all_replicas = asks_all_replicas;
    round->can_repair_whole_partition = partition_repair_count < max_partition_repair_count;
    if (repairs_whole_partition) {
      select_whole_partition(round->request.command);
    }
    Result<ReconciledRead> read = co_await run_round(round);
    if (std::exchange(repairs_whole_partition, round->needs_whole_partition)) {
      const std::uint64_t refused_bytes = read ? read->result.refused_bytes : 0;
      if (refused_bytes > 0 && refused_bytes <= max_repair_byte_limit) {
        co_return *std::move(read);
      }
      const bool is_complete = read && refused_bytes == 0 && !read->result.stopped_at;
      partition_repair_count += is_complete ? 1 : max_partition_repair_count;
      continue;
    }
    if (repairs_whole_partition) {
      continue;
    }
    if (round->needs_more_rows) {
      row_limit = max_repair_row_limit;
      continue;
    }
    if (read && !read->is_repair_complete && !std::exchange(asks_all_replicas, true)) {
      context_.runtime.sync_points.mark("coordinator.read.asked_all_replicas");
      continue;
    }
    if (read) {
      set_continuation(read->result, round->request.command.last_token, command.last_token);
      co_return *std::move(read);
    }
    Error error = std::move(read).error();
    if (error.code == ErrorCode::disk_full &&
        clock.get_time() + full_disk_retry_delay - start_time <=
            std::min(full_disk_retry_timeout, (deadline - start_time) / 2)) {
      if (co_await sleep_for(full_disk_retry_delay, senders_.get_stop_token())) {
        continue;
      }
    }
    if (is_transient(error.code)) {
      if (co_await wait_for_retry(context_, tablet, token, deadline, senders_.get_stop_token())) {
        context_.runtime.sync_points.mark("coordinator.read.retried");
        continue;
      }
      error.code = ErrorCode::timeout;
    }
    co_return round->quorum.make_failure(std::move(error),
                                         static_cast<std::uint32_t>(round->responding_slots.size()));
  }
}

Task<Result<ReconciledRead>> ReadCoordinator::run_round(std::shared_ptr<Round> round) {
  Task<Result<>> collection =
      round->asks_all_replicas ? collect_all_responses(round) : collect_responses(round);
  const Result<> collected = co_await collection;
  round->collection_stop.request_stop();
  CO_RETURN_IF_ERROR(collected);
  if (const auto& largest = *std::ranges::max_element(round->responses, {}, &PackedResult::refused_bytes);
      largest.refused_bytes > 0) {
    co_return ReconciledRead{.result = largest};
  }
  if (PackedResult* response = find_unanimous_response(round->responses)) {
    ReconciledRead read{.result = std::move(*response)};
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
  round->needs_whole_partition = round->can_repair_whole_partition &&
                                 is_partition_slice(round->request.command) &&
                                 std::ranges::any_of(std::views::join(differences), deletes_rows);
  if (round->needs_whole_partition) {
    co_return ReconciledRead{};
  }
  if (has_partial_deletion(merged, differences)) {
    const ReadCommand& command = round->request.command;
    round->needs_more_rows = command.row_limit < max_repair_row_limit;
    if (round->needs_more_rows) {
      co_return ReconciledRead{};
    }
    // A caller that accepts refusals reserves the memory, and reads again.
    if (command.byte_limit < max_repair_byte_limit &&
        command.max_result_bytes != std::numeric_limits<std::uint64_t>::max()) {
      const std::uint64_t byte_limit =
          std::min(command.byte_limit * repair_byte_limit_growth, max_repair_byte_limit);
      co_return ReconciledRead{.result = {.refused_bytes = byte_limit}};
    }
  }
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
    for (; sent_count < slots.size() && get_possible_count() < round->quorum.required_count + hedge_count;
         ++sent_count) {
      round->pending_slots[slots[sent_count]] = senders_.spawn(read_from_replica(round, slots[sent_count]));
    }
    if (get_possible_count() < round->quorum.required_count) {
      co_return std::unexpected(
          round->read_error.value_or(Error{ErrorCode::closed, "this node is shutting down"}));
    }
    const TimePoint hedge_time = sent_count < slots.size()
                                     ? start_time + hedge_delay * static_cast<int>(hedge_count + 1)
                                     : no_deadline;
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
  while (!round->is_redirected && std::ranges::any_of(slots, is_awaited)) {
    co_await round->changed.wait({}, context_.runtime.executor.get_time() + responsiveness_poll_interval);
  }
  if (round->is_redirected) {
    co_return std::unexpected(make_redirect_error());
  }
  if (!round->has_quorum()) {
    co_return std::unexpected(
        round->read_error.value_or(Error{ErrorCode::closed, "this node is shutting down"}));
  }
  co_return {};
}

Duration ReadCoordinator::get_hedge_delay() const {
  return std::clamp(4 * average_latency_, min_hedge_delay, max_hedge_delay);
}

Task<Result<topology::PackedReadResponse>> ReadCoordinator::send_read(const topology::TabletRecord& tablet,
                                                                      std::size_t slot,
                                                                      topology::PackedReadRequest& request,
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
  if (!response && !stop.stop_requested()) {
    ranking_.record_lag(tablet.replicas[slot]);
  }
  co_return response;
}

Task<> ReadCoordinator::probe_replica(topology::TabletPointer tablet, std::size_t slot,
                                      topology::PackedReadRequest request) {
  context_.runtime.sync_points.mark("coordinator.read.probed");
  request.command.row_limit = 1;
  const TimePoint deadline = context_.runtime.executor.get_deadline(latency_probe_timeout);
  std::ignore = co_await send_read(*tablet, slot, request, deadline, senders_.get_stop_token());
}

Task<> ReadCoordinator::read_from_replica(std::shared_ptr<Round> round, std::size_t slot) {
  auto response = co_await send_read(*round->quorum.tablet, slot, round->request, round->deadline,
                                     round->collection_stop.get_token());
  if (round->collection_stop.stop_requested()) {
    co_return;
  }
  round->pending_slots.reset(slot);
  if (!response) {
    if (!round->read_error || !is_transient(round->read_error->code)) {
      round->read_error = std::move(response).error();
    }
  } else if (response->redirect) {
    round->is_redirected = true;
  } else if (round->asks_all_replicas || !round->has_quorum()) {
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
    CO_ASSIGN_OR_RETURN(auto response, co_await send_read(tablet, slot, round.request, round.deadline, stop));
    CO_RETURN_IF_ERROR(check_stop(stop));
    if (response.redirect) {
      co_return std::unexpected(make_redirect_error());
    }
    CO_ASSIGN_OR_RETURN(const ReadResult held, unpack_result(std::move(response.result)));
    differences =
        list_differences(round.merged, held, context_.runtime.cluster_clock.get_lower_bound_seconds());
  }
  std::vector<Bytes> mutations;
  for (Partition& difference : *differences) {
    remove_dropped_cells(difference, round.request.command.omitted_column_ids);
    if (!difference.is_empty()) {
      mutations.push_back(encode(difference));
    }
  }
  differences.reset();
  const Result<> written = co_await write_to_replica(
      context_, tablet, slot, mutations, topology::WriteOrigin::read_repair, round.deadline, stop);
  if (written || written.error().code != ErrorCode::invalid_argument) {
    co_return written;
  }
  // A partition is repaired atomically unless it exceeds the replica's largest write.
  for (const Bytes& mutation : std::exchange(mutations, {})) {
    mutations.append_range(split_partition(*decode<Partition>(mutation)) |
                           std::views::transform(encode<Partition>));
  }
  co_return co_await write_to_replica(context_, tablet, slot, mutations, topology::WriteOrigin::read_repair,
                                      round.deadline, stop);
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
    const auto is_awaited = [&](std::size_t slot) {
      return round->repairing_slots[slot] && context_.is_responsive(tablet.replicas[slot]);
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
