// Decides which groups of a shard flush, and runs the flushes.
//
// Groups that take writes together would all age through the log together, and their flushes would stall the
// writes. So flushes are paced: they start at even distances in the log, the oldest group first. A group also
// flushes when its oldest record has aged through most of the log, when memory is short, or on request.
//
// A stuck flush would hold log segments that every replica needs, so one that makes no progress is stalled:
// it releases its permit and may be raced by a second attempt. The first to publish wins. Single shard.
#pragma once

#include <deque>
#include <map>

#include "storage/core/compaction_group.h"

namespace tabletdb::storage {

class Flusher {
 public:
  explicit Flusher(ShardCore& shard) : shard_(shard) {}

  // No flush starts before this call, so that replay sees a constant manifest.
  void start();
  // Call after the group's memtables have changed.
  void update_group(const GroupHolder& group);
  // Flushes the group as soon as there is a permit, also if it has only replayable records.
  void request_flush(const GroupHolder& group);
  // Flushes go on while a write of this size waits for capacity in the log or in memory.
  void set_blocked_write(std::optional<std::uint64_t> payload_bytes);
  // Call when a group begins to close, because a later group can have the same key and memtables.
  void remove_group(GroupContents& group);
  // True while a flush waits to be retried because the file system had no space for it.
  [[nodiscard]] bool is_out_of_space() const { return out_of_space_count_ > 0; }

 private:
  // Starts the flushes that are due.
  void start_flushes();
  [[nodiscard]] bool is_oldest_group_due() const;
  void update_queues(const GroupHolder& group);
  void start_flush(GroupHolder group);
  void release_permit(FlushAttempt& attempt);
  void start_stall_timer(const GroupHolder& group, FlushAttempt& attempt);
  Task<> run_flush(GroupHolder group, std::shared_ptr<FlushAttempt> attempt);
  Task<> delay_retry(const GroupHolder& group, Error error);
  Task<Result<>> write_and_publish(const GroupHolder& group, const std::shared_ptr<FlushAttempt>& attempt);

  ShardCore& shard_;
  bool is_started_ = false;
  // These hold the groups that can start a flush. Those that have closed are dropped from the front.
  std::map<FlushState::QueueKey, std::weak_ptr<CompactionGroup>> groups_by_age_;
  std::deque<std::weak_ptr<CompactionGroup>> requested_groups_;
  std::optional<std::uint64_t> blocked_write_bytes_;
  std::size_t used_permit_count_ = 0;
  std::size_t out_of_space_count_ = 0;
  std::uint64_t flushing_memory_bytes_ = 0;
  std::uint64_t paced_log_bytes_ = 0;  // CommitLog::get_appended_bytes() when a group last was due.
};

}  // namespace tabletdb::storage
