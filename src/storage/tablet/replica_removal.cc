#include "storage/tablet/replica_removal.h"

#include "runtime/disk/disk_scheduler.h"
#include "storage/retry_policy.h"
#include "storage/tablet/shard_engine.h"
#include "storage/tablet/tablet_replica.h"

namespace tabletdb::storage {

namespace {

// After this time, work that ignores its cancellation no longer keeps the shared commit log from being
// reused.
constexpr Duration drain_timeout = 1s;

}  // namespace

void ReplicaRemoval::begin_close() {
  if (state_.phase != ReplicaPhase::open && state_.phase != ReplicaPhase::creating) {
    return;
  }
  state_.phase = ReplicaPhase::leaving;
  close_groups();
  shard_.pending_writes.revoke_writes(state_.get_key());
}

void ReplicaRemoval::close_groups() {
  for (const auto& group : state_.groups) {
    group.get_group()->begin_close();
    shard_.flusher.remove_group(*group);
    group->flush.changed.notify_all();
  }
}

void ReplicaRemoval::release_contents() {
  for (GroupContents& group : state_.get_groups()) {
    group.memtables.clear();
    for (const FilePin& file : group.files.take_files()) {
      file.set_dropped_state(FileState::cleaned_up);
    }
  }
  state_.groups.clear();
}

Task<Result<RemovalReport>> ReplicaRemoval::remove() {
  // A merge holds the lock until its outcome is known. If the shard closes meanwhile, it may never be.
  while (state_.is_merging()) {
    CO_RETURN_IF_ERROR(co_await state_.descriptor_lock.acquire());
    CO_RETURN_IF_ERROR(shard_.begin_operation());
  }
  if (state_.phase == ReplicaPhase::replaced) {
    co_return std::unexpected(state_.check_open().error());
  }
  if (state_.is_open()) {
    shard_.runtime.sync_points.mark("storage.remove.begin");
  }
  begin_close();
  CO_ASSIGN_OR_RETURN(const auto lock, co_await removal_lock_.acquire());
  RemovalReport report;
  if (state_.phase == ReplicaPhase::removed) {
    co_return report;
  }
  report.drain_duration = co_await drain_groups();
  if (Result<> result = co_await commit_removal(); !result) {
    if (!std::exchange(is_retrying_removal_, true)) {
      shard_.tasks.spawn([this, self = replica_.shared_from_this()] { return retry_removal(); });
    }
    co_return std::unexpected(std::move(result).error());
  }
  for (const GroupContents& group : state_.get_groups()) {
    report.files.append_range(group.list_files());
  }
  release_contents();
  state_.phase = ReplicaPhase::removed;
  shard_.replicas.erase(replica_);
  co_await shard_.registry.wait_for_deletions();
  co_return report;
}

Task<Duration> ReplicaRemoval::drain_groups() {
  const TimePoint start_time = shard_.runtime.executor.get_time();
  TaskGroup watchdog(co_await get_task_context());
  watchdog.spawn([&]() -> Task<> {
    if (co_await sleep_for(drain_timeout, watchdog.get_stop_token())) {
      // This is safe before the drain, because no edit for a closing group is submitted.
      shard_.runtime.sync_points.mark("storage.remove.drain_timeout");
      std::ignore = co_await commit_removal();
    }
  });
  shard_.runtime.disk_scheduler.begin_drain(shard_.runtime.executor);
  for (GroupHolder& group : state_.groups) {
    co_await group.drain_other_holders();
  }
  shard_.runtime.disk_scheduler.end_drain(shard_.runtime.executor);
  const Duration drain_duration = shard_.runtime.executor.get_time() - start_time;
  co_await state_.operations.wait_until_drained();
  co_await watchdog.close();
  co_return drain_duration;
}

Task<Result<>> ReplicaRemoval::commit_removal() {
  if (is_removal_durable_) {
    co_return {};
  }
  // A split whose edit was in flight may have stored the children.
  ManifestEdit edit{
      .removed_keys = {state_.get_key(), state_.get_key().get_child(0), state_.get_key().get_child(1)}};
  co_return co_await shard_.manifest.commit(std::move(edit), [this] {
    is_removal_durable_ = true;
    for (GroupContents& group : state_.get_groups()) {
      group.memtables.clear();
    }
  });
}

Task<> ReplicaRemoval::retry_removal() {
  for (std::size_t failure_count = 1; state_.phase == ReplicaPhase::leaving; ++failure_count) {
    if (!co_await sleep_for(background_retry_policy.draw_delay(failure_count, shard_.runtime.random),
                            shard_.tasks.get_stop_token())) {
      co_return;
    }
    std::ignore = co_await remove();
  }
}

}  // namespace tabletdb::storage
