#include "repair/batch_replayer.h"

#include "topology/batch_log_table.h"

namespace tabletdb::repair {

namespace {

using topology::TabletPointer;
using topology::TabletRecord;

constexpr Duration poll_interval = 1s;
// Between the fence and the scan of a pass that nobody waits for, so that live coordinators finish first.
constexpr Duration replay_delay = 2s;
// For each slot before its own, a replica leaves the entries to the others for this many polls.
constexpr std::size_t takeover_poll_count = 5;
constexpr std::size_t idle_poll_count = 10;
constexpr Duration min_pass_interval = 200ms;

}  // namespace

struct BatchReplayer::TabletState {
  TableId log;
  TabletRange range;
  topology::RecordVersion first_version = 0;  // Entries of lower versions are known to be deleted.
  topology::RecordVersion polled_version = 0;
  // Since the last sign of a pass on any shard, so that two replicas do not fence each other in turn.
  std::size_t nonempty_poll_count = 0;
  std::size_t empty_poll_count = 0;
  bool is_seal_requested = false;
  bool has_stopped = false;
  std::uint64_t started_pass_count = 0;
  std::uint64_t finished_pass_count = 0;
  Result<SealedTablet> last_result;
  Condition changed;
};

BatchReplayer::BatchReplayer(coordinator::Coordinator& coordinator, topology::Catalog& catalog,
                             storage::ShardStorage& storage)
    : coordinator_(coordinator),
      context_(coordinator.get_context()),
      catalog_(catalog),
      storage_(storage),
      tasks_(context_.runtime.executor) {
  context_.rpc.register_handler<SealRequest>(std::bind_front(&BatchReplayer::handle_seal, this));
}

void BatchReplayer::start() { tasks_.spawn(watch_log()); }

Task<> BatchReplayer::watch_log() {
  const std::stop_token stop = tasks_.get_stop_token();
  co_await context_.view.get_change_condition().wait_until(
      [&] { return context_.view.get_snapshot()->find_batch_log() != nullptr; }, stop);
  while (co_await sleep_for(poll_interval, stop)) {
    const topology::Topology& topology = *context_.view.get_snapshot();
    for (const TabletPointer& tablet : topology.list_tablets(topology.find_batch_log()->schema.id)) {
      if (find_local_slot(*tablet)) {
        get_or_start_worker(*tablet);
      }
    }
  }
}

std::optional<std::size_t> BatchReplayer::find_local_slot(const TabletRecord& tablet) const {
  const ShardAddress& local = context_.rpc.get_local_address();
  const auto found = std::ranges::find_if(tablet.replicas, [&](const topology::ReplicaLocation& replica) {
    return replica.is_voter() && replica.is_on_shard(local);
  });
  return found != tablet.replicas.end() ? std::optional<std::size_t>(found - tablet.replicas.begin())
                                        : std::nullopt;
}

std::shared_ptr<BatchReplayer::TabletState> BatchReplayer::get_or_start_worker(const TabletRecord& tablet) {
  std::shared_ptr<TabletState>& state = workers_[tablet.range];
  if (!state) {
    state = std::make_shared<TabletState>(tablet.table, tablet.range);
    state->has_stopped = !tasks_.spawn(run_worker(state));
  }
  return state;
}

Task<> BatchReplayer::run_worker(std::shared_ptr<TabletState> state) {
  const std::stop_token stop = tasks_.get_stop_token();
  while (true) {
    co_await state->changed.wait_until([&] { return state->is_seal_requested; }, stop,
                                       context_.runtime.executor.get_deadline(poll_interval));
    const TabletPointer tablet =
        context_.view.get_snapshot()->find_tablet(state->log, state->range.get_first_token());
    const auto slot = tablet && tablet->range == state->range ? find_local_slot(*tablet) : std::nullopt;
    if (!slot || stop.stop_requested()) {
      break;
    }
    const bool is_due = co_await poll_replica(*state, *tablet, *slot);
    if (is_due || state->is_seal_requested) {
      co_await run_pass(*state, tablet);
      co_await sleep_for(min_pass_interval, stop);
    }
    if (state->empty_poll_count >= idle_poll_count) {
      co_await release_space(*state, *tablet, *slot);
    }
  }
  workers_.erase(state->range);
  state->has_stopped = true;
  state->changed.notify_all();
}

Task<bool> BatchReplayer::poll_replica(TabletState& state, const TabletRecord& tablet, std::size_t slot) {
  messages::ReadRequest request{.command = create_entry_read(tablet, state.first_version)};
  request.command.row_limit = 1;
  const auto response = co_await context_.call_replica(tablet, slot, request,
                                                       context_.runtime.executor.get_deadline(poll_interval));
  if (!response || response->redirect) {
    co_return false;
  }
  if (std::exchange(state.polled_version, tablet.version) != tablet.version) {
    state.nonempty_poll_count = 0;
  }
  const Partition partition =
      response->result.partitions.empty() ? Partition() : response->result.partitions[0];
  if (std::cmp_greater_equal(partition.deletion.timestamp, state.first_version)) {
    state.first_version = partition.deletion.timestamp + 1;
    state.nonempty_poll_count = 0;
  }
  if (partition.rows.empty() && !response->result.stopped_at) {
    state.nonempty_poll_count = 0;
    ++state.empty_poll_count;
    co_return false;
  }
  state.empty_poll_count = 0;
  co_return state.nonempty_poll_count++ >= slot* takeover_poll_count;
}

// No later write would make an idle replica flush its last tombstone and drop the entries that it hides.
Task<> BatchReplayer::release_space(TabletState& state, const TabletRecord& tablet, std::size_t slot) {
  constexpr std::uint64_t max_idle_bytes = 4 * kibibyte;
  state.empty_poll_count = 0;
  const auto replica =
      storage_.find_replica(tablet.replicas[slot].incarnation, tablet.range.get_first_token());
  if (!replica || replica->get_live_bytes() <= max_idle_bytes) {
    co_return;
  }
  if (co_await replica->flush(tasks_.get_stop_token())) {
    replica->get_compactions().request_major();
  }
}

Task<> BatchReplayer::run_pass(TabletState& state, TabletPointer tablet) {
  const std::stop_token stop = tasks_.get_stop_token();
  const bool is_requested = std::exchange(state.is_seal_requested, false);
  ++state.started_pass_count;
  BatchLogPass pass(coordinator_, catalog_, std::move(tablet), stop);
  if (Result<> fenced = co_await pass.raise_fence(); fenced) {
    if (!is_requested && state.last_result) {
      co_await state.changed.wait_until([&] { return state.is_seal_requested; }, stop,
                                        context_.runtime.executor.get_deadline(replay_delay));
    }
    const auto permit =
        co_await coordinator_.get_batch_coordinator().get_log_retention().begin_deletion(stop);
    state.last_result = co_await pass.seal(state.first_version);
  } else {
    state.last_result = std::unexpected(fenced.error());
  }
  ++state.finished_pass_count;
  state.changed.notify_all();
  if (!state.last_result) {
    context_.runtime.logger.debug("tablet {} of the batch log was not sealed: {}", state.range,
                                  state.last_result.error());
    if (!pass.has_own_version() && state.last_result.error().code != ErrorCode::conflict) {
      std::ignore = co_await pass.replay_newest_entries();
    }
  }
}

Task<Result<SealedTablet>> BatchReplayer::handle_seal(SealRequest request, rpc::CallContext context) {
  const TabletPointer tablet =
      request.range.depth <= TabletRange::max_depth
          ? context_.view.get_snapshot()->find_tablet(request.log, request.range.get_first_token())
          : nullptr;
  if (tablet && tablet->range == request.range && find_local_slot(*tablet)) {
    const std::shared_ptr<TabletState> state = get_or_start_worker(*tablet);
    const std::uint64_t earlier_pass_count = state->started_pass_count;
    state->is_seal_requested = true;
    state->changed.notify_all();
    co_await state->changed.wait_until(
        [&] { return state->has_stopped || state->finished_pass_count > earlier_pass_count; }, context.stop,
        context.deadline);
    if (state->finished_pass_count > earlier_pass_count) {
      co_return state->last_result;
    }
  }
  co_return make_error(ErrorCode::unavailable, "this shard does not serve tablet {} of the batch log",
                       request.range);
}

}  // namespace tabletdb::repair
