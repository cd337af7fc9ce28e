#include "coordinator/write_sender.h"

#include <ranges>

#include <boost/container/static_vector.hpp>

#include "base/prefetch.h"
#include "coordinator/acknowledgement_age.h"

namespace tabletdb::coordinator {

namespace {

constexpr std::size_t round_overhead_bytes = 768;
// A pending write also has copies in the send queue, or in the request and log frame of a local replica.
constexpr std::size_t backlog_copy_count = 4;
// Bounds the step in which a replica logs or applies a batch.
constexpr std::size_t max_batch_write_count = 128;
// A batch has the deadline of its first write, so the others can time out this much early.
constexpr Duration max_deadline_difference = BatchWindow::max_delay;
// The fixed costs are a small part of a batch of this size, so it does not wait for further writes.
constexpr std::size_t max_delayed_batch_bytes = 8 * kibibyte;
// The first skipped write costs a catch-up, and further ones little more. So a destination that was just
// skipped leaves more of the memory to those that are not behind yet.
constexpr std::size_t lagging_backlog_weight = 4;
constexpr Duration skipped_lag_duration = 1s;
// A destination whose calls have waited this long gets only the writes that need it. Its queue would
// otherwise grow until those time out, because the backlogs of all coordinators add up in it.
constexpr Duration max_queue_delay = 500ms;
// The queue of a saturated destination takes this long times the factor of its overload.
constexpr Duration max_repeated_queue_delay = 125ms;
constexpr Duration queue_delay_validity = 3s;
// A destination without credit counts as stalled after this long without an acknowledgement.
constexpr Duration stalled_destination_timeout = 250ms;
// Clients with a usual concurrency limit stay below this, so a stall delays them but fails none.
constexpr std::size_t max_stalled_round_count = 1024;
// Voters that have acknowledged a write in so many successive quorums need no recent acknowledgement. By the
// end of the second, each has applied it again after all had it. So one that loses it after the third finds
// it among the others' recent writes. Without this, no write would succeed while every call is slow.
constexpr std::uint8_t sufficient_quorum_count = 3;

std::size_t get_backlog_bytes(const WriteRound& round) {
  return (backlog_copy_count * round.request.partition.size()) + round_overhead_bytes;
}

// The expected time until enough voters have answered.
Duration compute_quorum_round_trip(const WriteRound& round) {
  boost::container::static_vector<Duration, topology::max_replication_factor> round_trips;
  for (std::size_t slot = 0; slot < round.quorum.tablet->replicas.size(); ++slot) {
    if (round.voting_slots[slot] && round.destinations[slot] != nullptr) {
      round_trips.push_back(
          round.destinations[slot]->streams[std::to_underlying(round.priority)].window.get_round_trip());
    }
  }
  std::ranges::sort(round_trips);
  const std::size_t index = round.quorum.required_count - 1;
  return index < round_trips.size() ? round_trips[index] : Duration();
}

// The round trip of the replica on `local_node`, which has no network in it. 0 if there is none.
Duration estimate_sync_time(const WriteRound& round, NodeId local_node) {
  for (const auto& [slot, replica] : std::views::enumerate(round.quorum.tablet->replicas)) {
    if (replica.node == local_node) {
      return round.destinations[slot]->streams[std::to_underlying(round.priority)].window.get_round_trip();
    }
  }
  return {};
}

}  // namespace

struct OutgoingWriteBatch {
  struct Entry {
    WriteRoundPointer round;
    std::size_t slot = 0;

    [[nodiscard]] const topology::ReplicaLocation& get_replica() const {
      return round->quorum.tablet->replicas[slot];
    }
  };

  WriteDestination& destination;
  Priority priority;
  TimePoint deadline;
  bool is_deferred = false;  // Its writes are for one tablet, and wait for their replica together.
  std::vector<Entry> entries;
  std::size_t size_bytes = 0;
  // Both are those of its first write. See BatchWindow::get_open_time().
  Duration quorum_round_trip{};
  Duration sync_time{};

  [[nodiscard]] BatchStream& get_stream() const { return destination.streams[std::to_underlying(priority)]; }
  [[nodiscard]] TimePoint get_send_time() const {
    return get_stream().window.get_open_time(quorum_round_trip, sync_time);
  }
  [[nodiscard]] bool can_add(const WriteRound& round) const {
    return entries.size() < max_batch_write_count &&
           size_bytes + round.request.partition.size() <= messages::WriteBatchRequest::target_bytes &&
           round.deadline >= deadline && round.deadline - deadline <= max_deadline_difference;
  }
  void add_entry(Entry entry) {
    size_bytes += entry.round->request.partition.size();
    entries.push_back(std::move(entry));
  }
  void seal() {
    if (get_stream().open_batch == this) {
      get_stream().open_batch = nullptr;
    }
  }
};

WriteSender::WriteSender(const RequestContext& context, MissedWrites& missed_writes)
    : context_(context), missed_writes_(missed_writes), tasks_(context.runtime.executor) {}

void WriteSender::start_round(const WriteRoundPointer& round) {
  for (const auto& [slot, replica] : std::views::enumerate(round->quorum.tablet->replicas)) {
    round->voting_slots[slot] = replica.is_voter();
    round->destinations[slot] = &destinations_[{replica.node, replica.shard}];
    round->skipped_slots[slot] = !has_credit(*round->destinations[slot]);
  }
  round->priority = context_.runtime.executor.get_running_priority();
  ++awaited_round_count_;
  if (!round->has_predecessor) {
    round->interval = missed_writes_.begin_write();
  }
  if (round->skipped_slots.any() && should_refuse(*round)) {
    round->skipped_slots.reset();
    round->failed_slots = round->voting_slots;
    round->error =
        make_refusal(ErrorCode::overloaded,
                     "the quorum of tablet {} needs a replica that has stalled, and {} writes are waiting",
                     round->quorum.tablet->range, max_stalled_round_count)
            .error();
    return;
  }
  round->skipped_slots |= find_delayed_slots(*round);
  for (std::size_t slot = 0; slot < round->quorum.tablet->replicas.size(); ++slot) {
    if (round->skipped_slots[slot]) {
      context_.runtime.sync_points.mark("coordinator.write.skipped_replica");
      round->destinations[slot]->lag_end_time = context_.runtime.executor.get_deadline(skipped_lag_duration);
    } else {
      add_to_batch(round, slot);
    }
  }
  while (!round->is_quorum(round->pending_slots)) {
    const std::optional<std::size_t> slot = select_skipped_voter(*round);
    if (!slot) {
      break;
    }
    add_to_batch(round, *slot);
  }
}

bool WriteSender::has_credit(const WriteDestination& destination) const {
  const std::size_t limit_bytes = context_.memory_limits.background_write_bytes;
  // Writes in flight can become the backlog of one slow destination all at once, and exhaust the limit.
  if (2 * destination.backlog_bytes * destinations_.size() < limit_bytes) {
    return true;
  }
  const bool is_behind = context_.runtime.executor.get_time() < destination.lag_end_time;
  return ((is_behind ? lagging_backlog_weight : 1) * destination.backlog_bytes) + backlog_bytes_ <
         limit_bytes;
}

WriteRound::SlotSet WriteSender::find_delayed_slots(const WriteRound& round) {
  const auto& replicas = round.quorum.tablet->replicas;
  const TimePoint now = context_.runtime.executor.get_time();
  WriteRound::SlotSet delayed_slots;
  for (std::size_t slot = 0; slot < replicas.size(); ++slot) {
    WriteDestination& destination = *round.destinations[slot];
    const Duration max_delay = now < destination.delay_end_time ? max_repeated_queue_delay : max_queue_delay;
    if (destination.streams[std::to_underlying(round.priority)].unanswered_calls.has_queue_since(now -
                                                                                                 max_delay)) {
      delayed_slots.set(slot);
      destination.delay_end_time = now + queue_delay_validity;
    }
  }
  if (delayed_slots.none()) {
    return {};
  }
  // If two slow replicas were skipped in turn, every read would have to repair one of them.
  WriteRound::SlotSet timely_slots;
  for (const auto& [slot, replica] : std::views::enumerate(replicas)) {
    timely_slots[slot] = !round.skipped_slots[slot] && now >= round.destinations[slot]->delay_end_time &&
                         context_.is_responsive(replica);
  }
  return round.is_quorum(timely_slots) ? delayed_slots : WriteRound::SlotSet();
}

bool WriteSender::should_refuse(const WriteRound& round) const {
  if (awaited_round_count_ <= max_stalled_round_count) {
    return false;
  }
  const TimePoint stall_time = context_.runtime.executor.get_time() - stalled_destination_timeout;
  WriteRound::SlotSet usable_slots;
  WriteRound::SlotSet responsive_slots;
  for (const auto& [slot, replica] : std::views::enumerate(round.quorum.tablet->replicas)) {
    responsive_slots[slot] = context_.is_responsive(replica);
    usable_slots[slot] =
        !round.skipped_slots[slot] || round.destinations[slot]->acknowledgement_time > stall_time;
  }
  return !round.is_quorum(usable_slots & responsive_slots);
}

std::optional<std::size_t> WriteSender::select_skipped_voter(const WriteRound& round) const {
  const auto& replicas = round.quorum.tablet->replicas;
  auto slots = std::views::iota(0UZ, replicas.size()) | std::views::filter([&](std::size_t slot) {
                 return round.skipped_slots[slot] && round.voting_slots[slot];
               });
  const auto best = std::ranges::min_element(slots, {}, [&](std::size_t slot) {
    return std::pair(!context_.is_responsive(replicas[slot]), round.destinations[slot]->backlog_bytes);
  });
  return best != slots.end() ? std::optional(*best) : std::nullopt;
}

void WriteSender::send_to_voters(const WriteRoundPointer& round, WriteRound::SlotSet slots) {
  slots &= round->voting_slots & ~round->acknowledged_slots & ~round->pending_slots;
  for (std::size_t slot = 0; slot < slots.size(); ++slot) {
    if (slots[slot]) {
      add_to_batch(round, slot);
    }
  }
}

void WriteSender::release_round(const WriteRoundPointer& round) {
  round->is_released = true;
  --awaited_round_count_;
  if (round->pending_slots.none()) {
    finish_round(round);
  } else {
    add_to_backlog(*round);
  }
}

void WriteSender::add_to_backlog(const WriteRound& round) {
  backlog_bytes_ += get_backlog_bytes(round);
  for (std::size_t slot = 0; slot < round.pending_slots.size(); ++slot) {
    if (round.pending_slots[slot]) {
      round.destinations[slot]->backlog_bytes += get_backlog_bytes(round);
    }
  }
}

void WriteSender::add_to_batch(const WriteRoundPointer& round, std::size_t slot) {
  round->pending_slots[slot] = true;
  round->skipped_slots[slot] = false;
  round->failed_slots[slot] = false;
  WriteDestination& destination = *round->destinations[slot];
  BatchStream& stream = destination.streams[std::to_underlying(round->priority)];
  if (stream.open_batch != nullptr && stream.open_batch->can_add(*round)) {
    stream.open_batch->add_entry({round, slot});
    if (stream.open_batch->size_bytes >= max_delayed_batch_bytes) {
      stream.batch_released.notify_all();
    }
    return;
  }
  stream.batch_released.notify_all();
  const auto batch = std::make_shared<OutgoingWriteBatch>(destination, round->priority, round->deadline);
  batch->add_entry({round, slot});
  batch->quorum_round_trip = compute_quorum_round_trip(*round);
  if (core_load_.is_mostly_idle()) {
    batch->sync_time = estimate_sync_time(*round, context_.rpc.get_local_address().node);
  }
  stream.open_batch = batch.get();
  start_batch(batch);
}

void WriteSender::start_batch(const BatchPointer& batch) {
  if (!tasks_.spawn(send_batch(batch), batch->priority)) {
    batch->seal();
    fail_batch(*batch, mark_not_applied({ErrorCode::unavailable, "this node is shutting down"}));
  }
}

bool WriteSender::should_delay(const OutgoingWriteBatch& batch) const {
  return batch.get_stream().open_batch == &batch && batch.size_bytes < max_delayed_batch_bytes &&
         context_.runtime.executor.get_time() < batch.get_send_time();
}

// Starts after the tasks that were runnable when the batch was opened.
Task<> WriteSender::send_batch(BatchPointer batch) {
  const Clock& clock = context_.runtime.executor;
  BatchStream& stream = batch->get_stream();
  while (should_delay(*batch)) {
    co_await stream.batch_released.wait({}, batch->get_send_time());
  }
  batch->seal();
  context_.runtime.sync_points.mark(batch->is_deferred ? "coordinator.write.deferred"
                                                       : "coordinator.write.batched");
  const TimePoint send_time = clock.get_time();
  const std::uint64_t sequence = batch->is_deferred ? 0 : stream.window.record_send(send_time);
  if (!batch->is_deferred) {
    stream.unanswered_calls.record_send(send_time);
  }
  const auto response = co_await call_destination(*batch);
  stream.unanswered_calls.record_end(send_time);
  if (!batch->is_deferred && stream.window.record_response(sequence, clock.get_time() - send_time)) {
    stream.batch_released.notify_all();
  }
  if (response) {
    complete_batch(*batch, *response, send_time);
  } else {
    fail_batch(*batch, response.error());
  }
}

Task<Result<messages::WriteBatchResponse>> WriteSender::call_destination(const OutgoingWriteBatch& batch) {
  CO_ASSIGN_OR_RETURN(ShardAddress address, context_.find_address(batch.entries.front().get_replica()));
  const auto build_request = [&] {
    messages::WriteBatchRequest request{
        .can_wait = batch.is_deferred || batch.entries.size() == 1,
        .progress = missed_writes_.get_progress(batch.entries.front().get_replica().node)};
    request.writes.reserve(batch.entries.size());
    request.partitions.reserve(batch.size_bytes + (batch.entries.size() * sizeof(std::uint16_t)));
    for (const OutgoingWriteBatch::Entry& entry : batch.entries) {
      request.timestamps.add(entry.round->timestamps);
      request.add_write(entry.round->request,
                        {entry.get_replica().incarnation, entry.round->quorum.tablet->version});
    }
    return request;
  };
  const NodeId node = address.node;
  const TimePoint start_time = context_.runtime.executor.get_time();
  const Duration timeout = batch.deadline - start_time;
  // The request is destroyed before the wait.
  auto call = context_.rpc.call(std::move(address), build_request(), {.timeout = timeout});
  auto response = co_await call;
  context_.record_response(node, start_time);
  co_return response;
}

void WriteSender::complete_batch(const OutgoingWriteBatch& batch,
                                 const messages::WriteBatchResponse& response, TimePoint send_time) {
  for (const OutgoingWriteBatch::Entry& entry : batch.entries) {
    prefetch_object(*entry.round);
  }
  if (response.unapplied_writes.empty()) {
    batch.destination.acknowledgement_time = context_.runtime.executor.get_time();
  }
  std::map<std::pair<IncarnationId, TabletRange>, BatchPointer> deferred_batches;
  std::span<const messages::UnappliedWrites> runs = response.unapplied_writes;
  for (const auto& [index, entry] : std::views::enumerate(batch.entries)) {
    if (!runs.empty() && index >= runs.front().end_index) {
      runs = runs.subspan(1);
    }
    const WriteRoundPointer& round = entry.round;
    if (runs.empty() || index < runs.front().first_index) {
      record_acknowledgement(round, entry.slot, send_time);
      continue;
    }
    round->may_be_written |= runs.front().is_logged;
    if (const auto* error = std::get_if<Error>(&runs.front().cause)) {
      record_error(round, entry.slot, *error,
                   error->code == ErrorCode::disk_full ? response.expects_space : is_transient(error->code));
    } else if (const auto* redirect = std::get_if<messages::Redirect>(&runs.front().cause)) {
      context_.apply_redirect(*redirect);
      round->redirected_slots.set(entry.slot);
      round->is_redirected |= round->voting_slots[entry.slot];
      complete_slot(round, entry.slot);
    } else {
      BatchPointer& deferred =
          deferred_batches[{entry.get_replica().incarnation, round->quorum.tablet->range}];
      if (!deferred) {
        deferred =
            std::make_shared<OutgoingWriteBatch>(batch.destination, batch.priority, batch.deadline, true);
      }
      deferred->add_entry(entry);
    }
  }
  for (const BatchPointer& deferred : std::views::values(deferred_batches)) {
    start_batch(deferred);
  }
}

void WriteSender::fail_batch(const OutgoingWriteBatch& batch, const Error& error) {
  for (const auto& [round, slot] : batch.entries) {
    round->may_be_written |= error.may_be_applied();
    record_error(round, slot, error, is_transient(error.code));
  }
}

void WriteSender::record_acknowledgement(const WriteRoundPointer& round, std::size_t slot,
                                         TimePoint send_time) {
  round->may_be_written = true;
  const bool is_awaited = !round->is_released && round->voting_slots[slot] && !round->has_quorum();
  // Slow voters that took turns in the quorum would never reach sufficient_quorum_count.
  const auto would_displace_steady_voter = [&] {
    return !round->steady_slots[slot] &&
           !can_count_acknowledgement(context_, round->quorum.tablet->replicas[slot].node, send_time) &&
           round->is_quorum(round->steady_slots & (round->acknowledged_slots | round->pending_slots));
  };
  if (is_awaited && (send_time < round->expiry_time || would_displace_steady_voter())) {
    return add_to_batch(round, slot);
  }
  round->acknowledged_slots[slot] = true;
  if (is_awaited) {
    round->send_times[slot] = send_time;
    if (round->has_quorum() && expire_quorum(*round)) {
      round->pending_slots[slot] = false;
      return send_to_voters(round, ~round->skipped_slots);
    }
  }
  complete_slot(round, slot);
}

bool WriteSender::expire_quorum(WriteRound& round) const {
  const auto& replicas = round.quorum.tablet->replicas;
  const auto is_expired = [&](std::size_t slot) {
    return round.voting_slots[slot] && round.acknowledged_slots[slot] &&
           !can_count_acknowledgement(context_, replicas[slot].node, round.send_times[slot]);
  };
  if (round.quorum.required_count == 1 ||
      std::ranges::none_of(std::views::iota(0UZ, replicas.size()), is_expired)) {
    return false;
  }
  round.steady_slots &= round.acknowledged_slots;
  if (!round.is_quorum(round.steady_slots)) {
    round.steady_slots = round.acknowledged_slots;
    round.expired_quorum_count = 0;
  }
  if (++round.expired_quorum_count == sufficient_quorum_count) {
    return false;
  }
  context_.runtime.sync_points.mark("coordinator.write.quorum_expired");
  round.acknowledged_slots &= ~round.voting_slots;
  round.expiry_time = context_.runtime.executor.get_time();
  return true;
}

void WriteSender::record_error(const WriteRoundPointer& round, std::size_t slot, const Error& error,
                               bool is_retryable) {
  if (round->voting_slots[slot] && !round->has_quorum()) {
    if (round->failed_slots.none() && (!is_retryable || !round->error || is_transient(round->error->code))) {
      round->error = error;
    }
    round->failed_slots[slot] = !is_retryable;
  }
  complete_slot(round, slot);
}

void WriteSender::complete_slot(const WriteRoundPointer& round, std::size_t slot) {
  round->pending_slots[slot] = false;
  if (!round->is_released) {
    if (round->is_decided()) {
      round->decided.notify_all();
    }
    return;
  }
  round->destinations[slot]->backlog_bytes -= get_backlog_bytes(*round);
  if (round->pending_slots.none()) {
    backlog_bytes_ -= get_backlog_bytes(*round);
    finish_round(round);
  }
}

void WriteSender::finish_round(const WriteRoundPointer& round) {
  if (round->has_successor) {
    return;
  }
  if (round->redirected_slots.any() && round->has_quorum() &&
      std::exchange(round->may_follow_redirects, false)) {
    round->is_released = false;  // A send that fails at once has no backlog to subtract.
    follow_redirects(round);
    round->is_released = true;
  }
  if (round->pending_slots.any()) {
    add_to_backlog(*round);
  } else {
    record_missed_slots(*round);
  }
}

void WriteSender::follow_redirects(const WriteRoundPointer& round) {
  const topology::TabletRecord& older = *round->quorum.tablet;
  topology::TabletPointer newest =
      context_.view.get_snapshot()->find_tablet(older.table, round->request.token);
  // The client may have deleted the row since. Only a later horizon can have purged that deletion.
  if (!newest || newest->next_purge_horizon != older.next_purge_horizon ||
      newest->merge_version != older.merge_version || newest->replicas.size() != older.replicas.size()) {
    return;
  }
  context_.runtime.sync_points.mark("coordinator.write.followed_redirect");
  round->quorum.tablet = std::move(newest);
  for (const auto& [slot, replica] : std::views::enumerate(round->quorum.tablet->replicas)) {
    round->destinations[slot] = &destinations_[{replica.node, replica.shard}];
    if (round->redirected_slots[slot] && !round->acknowledged_slots[slot] &&
        has_credit(*round->destinations[slot])) {
      add_to_batch(round, slot);
    }
  }
}

void WriteSender::record_missed_slots(const WriteRound& round) {
  const topology::TabletRecord& tablet = *round.quorum.tablet;
  missed_writes_.end_write(round.interval);
  if (!(round.may_be_written || round.has_predecessor) || round.timestamps.is_empty()) {
    return;
  }
  for (std::size_t slot = 0; slot < tablet.replicas.size(); ++slot) {
    if (!round.acknowledged_slots[slot]) {
      missed_writes_.add(tablet, slot, round.request.token, round.timestamps,
                         round.acknowledged_slots.count(), round.row_count);
    }
  }
}

}  // namespace tabletdb::coordinator
