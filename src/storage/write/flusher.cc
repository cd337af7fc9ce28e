#include "storage/write/flusher.h"

#include "storage/core/shard_core.h"
#include "storage/files/file_stream.h"
#include "storage/retry_policy.h"
#include "storage/write/fragment_writer.h"

namespace tabletdb::storage {

struct FlushAttempt {
  std::vector<MemtablePart> memtables;
  LogPosition flushed_position;
  std::uint64_t memory_bytes = 0;
  bool has_permit = true;  // False once it is stalled.
  TimePoint progress_time;
  TimerId stall_timer;
};

namespace {

constexpr std::size_t flush_permit_count = 16;
constexpr std::size_t max_window_count = 4;
// Pacing flushes every group once in this many segments. Writes fill the remaining ones while the flushes
// run.
constexpr std::uint64_t pacing_period_segments = CommitLog::segment_count * 3 / 4;
constexpr std::uint64_t max_age_segments = pacing_period_segments + 1;
// Bounds the time for which writes are refused after the file system has space again.
constexpr Duration max_space_retry_delay = 1s;

Duration get_stall_timeout(const FlushAttempt& attempt) {
  return 1s + std::chrono::milliseconds(attempt.memory_bytes / (4 * kibibyte));
}

bool can_start_attempt(const GroupContents& group) {
  const FlushState& state = group.flush;
  return !group.is_merging && !state.is_publishing && !state.is_delayed &&
         (state.attempts.empty() || (state.attempts.size() == 1 && !state.attempts.front()->has_permit));
}

}  // namespace

void Flusher::start() {
  is_started_ = true;
  start_flushes();
}

void Flusher::update_group(const GroupHolder& group) {
  update_queues(group);
  start_flushes();
}

void Flusher::request_flush(const GroupHolder& group) {
  group->flush.is_requested = true;
  update_group(group);
}

void Flusher::set_blocked_write(std::optional<std::uint64_t> payload_bytes) {
  blocked_write_bytes_ = payload_bytes;
  if (payload_bytes) {
    start_flushes();
  }
}

void Flusher::remove_group(GroupContents& group) {
  if (const auto queue_key = std::exchange(group.flush.queue_key, std::nullopt)) {
    groups_by_age_.erase(*queue_key);
  }
}

void Flusher::update_queues(const GroupHolder& group) {
  FlushState& state = group->flush;
  const bool can_start = can_start_attempt(*group) && !group.is_closing();
  std::optional<FlushState::QueueKey> queue_key;
  if (const auto position = group->memtables.get_first_position(); position && can_start) {
    queue_key.emplace(*position, group->key);
  }
  if (queue_key != state.queue_key) {
    if (state.queue_key) {
      groups_by_age_.erase(*state.queue_key);
    }
    if (queue_key) {
      groups_by_age_.emplace(*queue_key, group.get_group());
    }
    state.queue_key = queue_key;
  }
  if (state.is_requested && can_start && !std::exchange(state.is_in_request_queue, true)) {
    requested_groups_.push_back(group.get_group());
  }
}

bool Flusher::is_oldest_group_due() const {
  if (groups_by_age_.empty()) {
    return false;
  }
  const std::uint64_t age_segments =
      shard_.log.get_next_position().segment_sequence - groups_by_age_.begin()->first.first.segment_sequence;
  const bool is_pacing_due = (shard_.log.get_appended_bytes() - paced_log_bytes_) * groups_by_age_.size() >=
                             pacing_period_segments * shard_.sizes.log_segment_bytes;
  return age_segments >= (is_pacing_due ? 1 : max_age_segments) ||
         shard_.statistics.memtable_bytes >
             flushing_memory_bytes_ + (shard_.sizes.memtable_limit_bytes * 3 / 4) ||
         (blocked_write_bytes_ && !shard_.has_write_capacity(*blocked_write_bytes_));
}

void Flusher::start_flushes() {
  while (is_started_ && used_permit_count_ < flush_permit_count) {
    if (is_oldest_group_due()) {
      paced_log_bytes_ = shard_.log.get_appended_bytes();
      if (auto group = try_enter(groups_by_age_.extract(groups_by_age_.begin()).mapped())) {
        (*group)->flush.queue_key.reset();
        start_flush(*std::move(group));
      }
    } else if (!requested_groups_.empty()) {
      auto group = try_enter(requested_groups_.front());
      requested_groups_.pop_front();
      if (group) {
        (*group)->flush.is_in_request_queue = false;
      }
      if (group && (*group)->flush.is_requested) {
        start_flush(*std::move(group));
      }
    } else {
      return;
    }
  }
}

void Flusher::start_flush(GroupHolder group) {
  FlushState& state = group->flush;
  if (!can_start_attempt(*group)) {
    return;
  }
  state.is_requested = false;
  if (!group->memtables.get_first_position() && !group->memtables.has_replayable_records()) {
    return;
  }
  if (!state.attempts.empty()) {
    shard_.runtime.sync_points.mark("storage.flush.second_attempt");
  }
  const auto attempt = std::make_shared<FlushAttempt>(
      group->memtables.seal(), shard_.pending_writes.get_min_pending_position(group->key),
      group->memtables.get_memory_bytes());
  state.attempts.push_back(attempt);
  ++state.running_count;
  ++state.started_count;
  ++used_permit_count_;
  flushing_memory_bytes_ += attempt->memory_bytes;
  update_queues(group);
  shard_.tasks.spawn(run_flush(std::move(group), attempt), SchedulingClass::flush);
}

void Flusher::release_permit(FlushAttempt& attempt) {
  if (std::exchange(attempt.has_permit, false)) {
    --used_permit_count_;
    flushing_memory_bytes_ -= attempt.memory_bytes;
  }
}

// A flush that is only slow is not raced: a second attempt would slow it further.
void Flusher::start_stall_timer(const GroupHolder& group, FlushAttempt& attempt) {
  attempt.stall_timer = shard_.runtime.executor.add_timer(attempt.progress_time + get_stall_timeout(attempt),
                                                          [&, progress_time = attempt.progress_time] {
                                                            if (attempt.progress_time > progress_time) {
                                                              return start_stall_timer(group, attempt);
                                                            }
                                                            release_permit(attempt);
                                                            update_group(group);
                                                          });
}

Task<> Flusher::run_flush(GroupHolder group, std::shared_ptr<FlushAttempt> attempt) {
  attempt->progress_time = shard_.runtime.executor.get_time();
  start_stall_timer(group, *attempt);
  const Result<> result = co_await write_and_publish(group, attempt);
  shard_.runtime.executor.cancel_timer(attempt->stall_timer);
  release_permit(*attempt);

  FlushState& state = group->flush;
  std::erase(state.attempts, attempt);
  --state.running_count;
  if (!result && result.error().code != ErrorCode::cancelled && result.error().code != ErrorCode::closed) {
    co_await delay_retry(group, result.error());
  }
  state.changed.notify_all();
  update_group(group);
}

Task<> Flusher::delay_retry(const GroupHolder& group, Error error) {
  FlushState& state = group->flush;
  const bool is_disk_full = error.code == ErrorCode::disk_full;
  if (!is_disk_full || state.failure_count == 0) {
    shard_.runtime.logger.error("flush of tablet {} failed: {}", group->key.range, error);
  }
  shard_.health.record_error(error);
  state.last_error = std::move(error);
  Duration delay = background_retry_policy.draw_delay(++state.failure_count, shard_.runtime.random);
  if (is_disk_full) {
    shard_.runtime.sync_points.mark("storage.flush.out_of_space");
    delay = std::min(delay, max_space_retry_delay);
    ++out_of_space_count_;
    shard_.log.get_release_condition().notify_all();
  }
  state.is_delayed = true;
  state.changed.notify_all();
  update_group(group);
  co_await sleep_for(delay, group.get_stop_token());
  state.is_delayed = false;
  out_of_space_count_ -= is_disk_full ? 1 : 0;
}

Task<Result<>> Flusher::write_and_publish(const GroupHolder& group,
                                          const std::shared_ptr<FlushAttempt>& attempt) {
  const TabletRange range = group->key.range;
  const std::stop_token stop = group.get_stop_token();
  std::vector<std::unique_ptr<PartitionStream>> sources;
  const FileInfo extent{.size_bytes = group->memtables.estimate_disk_bytes(),
                        .first_token = range.get_first_token(),
                        .last_token = range.get_last_token()};
  MinTimestamps timestamps;
  for (const MemtablePart& part : attempt->memtables) {
    timestamps.add(part.memtable->get_min_timestamps(), {extent.first_token, extent.last_token});
    sources.push_back(part.memtable->create_stream(create_scan_command(part.range)));
  }
  FlushSpace space(shard_.budget);
  group->memtables.transfer_flush_space(space);
  FragmentWriter writer(
      shard_, std::move(sources), space.get_reservation(),
      {.compaction = group->policy.options,
       .max_window_count = max_window_count,
       .stop = stop,
       .epoch = group->policy.fence,
       .unrepaired_timestamps = std::move(timestamps),
       .report_progress = [&] { attempt->progress_time = shard_.runtime.executor.get_time(); }});

  const auto fragments = plan_fragments(range, {&extent, 1}, shard_.sizes.fragment_bytes);
  const PurgeLimits limits{.now = shard_.runtime.cluster_clock.get_lower_bound_seconds()};
  std::vector<GroupChange> changes(1);
  changes[0] = {.group = group.get_group(), .flushed_position = attempt->flushed_position};
  CO_ASSIGN_OR_RETURN(changes[0].added_files, co_await writer.write_fragments(fragments, limits));
  co_await shard_.runtime.sync_points.reach("storage.flush.before_publish", stop);

  FlushState& state = group->flush;
  if (state.is_publishing || !std::ranges::contains(state.attempts, attempt)) {
    shard_.runtime.sync_points.mark("storage.output_discarded");
    co_return make_error(ErrorCode::cancelled, "another flush or a split has taken over the memtables");
  }
  std::uint64_t output_bytes = 0;
  for (const FilePin& file : changes[0].added_files) {
    output_bytes += file.get_info().size_bytes;
  }
  state.is_publishing = true;
  const Result<> result = co_await publish_changes(shard_, std::move(changes), stop, [&] {
    group->memtables.complete_flush(attempt->memtables, attempt->flushed_position);
    state.attempts.clear();
    state.failure_count = 0;
    update_queues(group);
    ++shard_.statistics.flush_count;
    shard_.statistics.flushed_bytes += output_bytes;
  });
  state.is_publishing = false;
  co_return result;
}

}  // namespace tabletdb::storage
