#include "repair/batch_log_pass.h"

#include "coordinator/reconcile_responses.h"
#include "topology/read_quorum.h"
#include "topology/record_history.h"

namespace tabletdb::repair {

namespace {

using coordinator::BatchLogEntry;
using coordinator::LoggedMutation;

constexpr Duration batch_log_call_timeout = 5s;
constexpr std::uint32_t batch_log_page_bytes = 256 * kibibyte;
constexpr std::size_t entry_concurrency = 32;
constexpr std::size_t mutation_concurrency = 32;
constexpr std::size_t max_replay_attempt_count = 3;

}  // namespace

ReadCommand create_entry_read(const topology::TabletRecord& tablet, topology::RecordVersion first_version) {
  PartitionKey key = coordinator::compute_batch_log_partition_key(tablet.range);
  return {.table = tablet.table,
          .first_token = key.token,
          .last_token = key.token,
          .partition_key = std::move(key.bytes),
          .clustering_ranges = {{.start = coordinator::encode_version_bound(first_version)}},
          .byte_limit = batch_log_page_bytes};
}

BatchLogPass::BatchLogPass(coordinator::Coordinator& coordinator, topology::Catalog& catalog,
                           topology::TabletPointer tablet, std::stop_token stop)
    : coordinator_(coordinator),
      context_(coordinator.get_context()),
      catalog_(catalog),
      tablet_(std::move(tablet)),
      stop_(std::move(stop)),
      key_(coordinator::compute_batch_log_partition_key(tablet_->range)) {}

TimePoint BatchLogPass::get_deadline() const {
  return context_.runtime.executor.get_deadline(batch_log_call_timeout);
}

Task<Result<>> BatchLogPass::raise_fence() {
  const auto too_few_replicas =
      make_error(ErrorCode::unavailable, "no majority of the replicas of tablet {} of the batch log responds",
                 tablet_->range);
  if (!has_responsive_majority(context_, *tablet_)) {
    co_return too_few_replicas;
  }
  if (Result<> changed = co_await catalog_.change_tablets({{*tablet_, {*tablet_}}}, stop_); !changed) {
    if (changed.error().code == ErrorCode::conflict) {
      std::ignore = co_await catalog_.refresh_tablets(tablet_->table, tablet_->range, stop_);
    }
    co_return changed;
  }
  tablet_ = std::make_shared<topology::TabletRecord>(topology::create_next_version(*tablet_));
  has_own_version_ = true;
  co_await context_.runtime.sync_points.reach("batch.pass.version_committed", stop_);
  const std::vector<std::size_t> slots = list_responsive_voters(context_, *tablet_);
  std::ignore = co_await for_each_concurrently(slots, slots.size(), [&](std::size_t slot) -> Task<Result<>> {
    messages::FenceRequest request{.table = tablet_->table, .range = tablet_->range};
    const auto response = co_await context_.call_replica(*tablet_, slot, request, get_deadline());
    if (response && !response->redirect) {
      source_slots_.push_back(slot);
    }
    co_return {};
  });
  if (source_slots_.size() < tablet_->get_majority_count()) {
    co_return too_few_replicas;
  }
  co_return {};
}

Task<Result<SealedTablet>> BatchLogPass::seal(topology::RecordVersion first_version) {
  co_await context_.runtime.sync_points.reach("batch.pass.fenced", stop_);
  ReadCommand command = create_entry_read(*tablet_, std::min(first_version, tablet_->version - 1));
  command.clustering_ranges.front().end = coordinator::encode_version_bound(tablet_->version);
  CO_RETURN_IF_ERROR(co_await replay_entries(std::move(command)));
  co_await context_.runtime.sync_points.reach("batch.pass.scanned", stop_);
  const Tombstone deletion{static_cast<Timestamp>(tablet_->version - 1),
                           context_.runtime.cluster_clock.get_upper_bound_seconds()};
  CO_RETURN_IF_ERROR(co_await write_to_log({.key = key_, .deletion = deletion}));
  context_.runtime.sync_points.mark("batch.pass.sealed");
  co_return SealedTablet{{std::from_range, pending_tables_}};
}

Task<Result<>> BatchLogPass::replay_newest_entries() {
  source_slots_ = list_responsive_voters(context_, *tablet_);
  if (source_slots_.size() < tablet_->get_majority_count()) {
    co_return {};
  }
  ReadCommand command = create_entry_read(*tablet_, tablet_->version);
  command.clustering_ranges.front().end = coordinator::encode_version_bound(tablet_->version + 1);
  co_return co_await replay_entries(std::move(command));
}

Task<Result<>> BatchLogPass::replay_entries(ReadCommand command) {
  // A failure that is due to the entry itself fails the pass only after the other entries are replayed.
  Result<> outcome;
  const auto replay = [&](const BatchLogEntry& entry, TopologyPointer topology) -> Task<Result<>> {
    Result<> result = co_await replay_entry(entry, std::move(topology));
    if (result || is_transient(result.error().code)) {
      co_return result;
    }
    outcome = std::move(result);
    co_return {};
  };
  do {
    CO_RETURN_IF_ERROR(check_stop(stop_));
    const TopologyPointer topology = context_.view.get_snapshot();
    CO_ASSIGN_OR_RETURN(ReadResult page, co_await read_page(command));
    const std::vector<BatchLogEntry> entries = coordinator::extract_live_entries(std::move(page.partitions));
    CO_RETURN_IF_ERROR(co_await for_each_concurrently(
        entries, entry_concurrency, [&](const BatchLogEntry& entry) { return replay(entry, topology); }));
    command.resume_after = std::move(page.stopped_at);
  } while (command.resume_after && command.resume_after->clustering_bound);
  co_return outcome;
}

// Not any quorum: a replica that is not fenced can receive an entry after it has answered.
Task<Result<ReadResult>> BatchLogPass::read_page(const ReadCommand& command) {
  std::vector<ReadResult> responses;
  std::size_t unconfirmed_count = 0;
  CO_RETURN_IF_ERROR(co_await for_each_concurrently(
      source_slots_, source_slots_.size(), [&](std::size_t slot) -> Task<Result<>> {
        messages::ReadRequest request{.command = command};
        auto response = co_await context_.call_replica(*tablet_, slot, request, get_deadline());
        if (response && !response->redirect) {
          unconfirmed_count += response->is_confirmed ? 0 : 1;
          responses.push_back(std::move(response->result));
        }
        co_return {};
      }));
  if (responses.size() <
      topology::get_required_response_count(*tablet_, tablet_->get_majority_count(), unconfirmed_count)) {
    co_return make_error(ErrorCode::unavailable, "{} replicas of tablet {} of the batch log served its scan",
                         responses.size(), tablet_->range);
  }
  co_return coordinator::reconcile_responses(std::move(responses), false, WallSeconds()).merged;
}

Task<Result<>> BatchLogPass::replay_entry(const BatchLogEntry& entry, TopologyPointer topology) {
  SyncPoints& sync_points = context_.runtime.sync_points;
  CO_ASSIGN_OR_RETURN(const auto mutations, coordinator::decode_logged_mutations(entry.mutations));
  const coordinator::BatchLogKey new_key{tablet_->version, entry.key.batch_id};
  Result<> result;
  bool is_copied = false;
  for (std::size_t attempt_count = 1;; ++attempt_count) {
    // Before any part is visible, a quorum has the entry under a version that no earlier pass deletes. This
    // also proves that no later pass had finished when `topology` was current.
    co_await sync_points.reach("batch.replay.read", stop_);
    CO_ASSIGN_OR_RETURN(is_copied, co_await copy_entry(entry, new_key, mutations));
    co_await sync_points.reach("batch.replay.copied", stop_);
    result = co_await write_mutations(mutations, *topology);
    const bool has_newer_records = topology != context_.view.get_snapshot();
    if (result || !has_own_version_ || !has_newer_records || attempt_count == max_replay_attempt_count) {
      break;
    }
    topology = context_.view.get_snapshot();
  }
  if (!result && !is_copied) {
    co_return make_error(ErrorCode::invalid_argument,
                         "a logged batch of {} bytes can be neither copied nor completed: {}",
                         entry.mutations.size(), result.error());
  }
  if (!result) {
    context_.runtime.logger.debug("the replay of a logged batch is postponed: {}", result.error());
    sync_points.mark("batch.replay.postponed");
    pending_tables_.insert_range(mutations | std::views::transform(&LoggedMutation::table));
    co_return {};
  }
  co_await sync_points.reach("batch.replay.applied", stop_);
  const WallSeconds now = context_.runtime.cluster_clock.get_upper_bound_seconds();
  Partition deletion{.key = key_, .rows = {coordinator::create_entry_deletion(entry.key, now)}};
  if (entry.key.version != new_key.version) {
    deletion.rows.push_back(coordinator::create_entry_deletion(new_key, now));
  }
  co_return co_await write_to_log(std::move(deletion));
}

// The commit logs can have become smaller since the entry was written. An empty write then confirms the
// version, and the entry stays under its old one until it is applied.
Task<Result<bool>> BatchLogPass::copy_entry(const BatchLogEntry& entry,
                                            const coordinator::BatchLogKey& new_key,
                                            const std::vector<LoggedMutation>& mutations) {
  Partition copy{key_};
  copy.rows.push_back(coordinator::create_entry_row({new_key, entry.mutations}));
  const Result<> copied = co_await write_to_log(std::move(copy));
  if (copied || copied.error().code != ErrorCode::invalid_argument) {
    co_return copied.transform([] { return true; });
  }
  for (const auto& [table, partition] : mutations) {
    if (auto checked = check_write_size(context_, table, partition, Consistency::quorum); !checked) {
      co_return std::unexpected(std::move(checked).error().error);
    }
  }
  Partition empty{key_};
  CO_RETURN_IF_ERROR(co_await write_to_log(std::move(empty)));
  co_return false;
}

// Only under the records of `topology`, never redirected: a fence that was raised since may stand for the
// purge of a tombstone that covers this data.
Task<Result<>> BatchLogPass::write_mutations(const std::vector<LoggedMutation>& mutations,
                                             const topology::Topology& topology) {
  Result<> outcome;
  const auto write_mutation = [&](const LoggedMutation& mutation) -> Task<Result<>> {
    const topology::TablePointer table = topology.find_table(mutation.table);
    if (table && table->state == topology::TableState::dropped) {
      co_return {};
    }
    const auto tablet = topology.find_tablet(mutation.table, mutation.partition.key.token);
    if (!tablet) {
      outcome = make_error(ErrorCode::unavailable, "table {} is not known yet", mutation.table);
      co_return {};
    }
    if (auto result = co_await coordinator_.write_once(tablet, mutation.partition,
                                                       messages::WriteOrigin::repair, get_deadline());
        !result) {
      outcome = std::unexpected(std::move(result).error().error);
    }
    co_return check_stop(stop_);
  };
  CO_RETURN_IF_ERROR(co_await for_each_concurrently(mutations, mutation_concurrency, write_mutation));
  co_return outcome;
}

Task<Result<>> BatchLogPass::write_to_log(Partition partition) {
  if (auto result = co_await coordinator_.write_once(tablet_, std::move(partition),
                                                     messages::WriteOrigin::repair, get_deadline());
      !result) {
    co_return std::unexpected(std::move(result).error().error);
  }
  co_return {};
}

}  // namespace tabletdb::repair
