// Delays this shard's deletions from the batch log while a backup takes its captures, so that the backup can
// read every batch of which it may have captured only a part. The backup detects a deletion that was not
// delayed, so a shard that misses its request costs only time. Single shard.
#pragma once

#include <algorithm>
#include <map>
#include <memory>

#include "model/ids.h"
#include "runtime/clock.h"
#include "runtime/condition.h"

namespace tabletdb::coordinator {

class BatchLogRetention {
  struct EndDeletion {
    void operator()(BatchLogRetention* retention) const {
      if (--retention->deletion_count_ == 0) {
        retention->deletions_ended_.notify_all();
      }
    }
  };

 public:
  using DeletionPermit = std::unique_ptr<BatchLogRetention, EndDeletion>;

  explicit BatchLogRetention(const Clock& clock) : clock_(clock) {}

  [[nodiscard]] bool is_active() const {
    return std::ranges::any_of(end_times_,
                               [this](const auto& entry) { return clock_.get_time() < entry.second; });
  }

  void count_logged_bytes(std::uint64_t byte_count) { retained_bytes_ += byte_count; }
  // Logged since the retention began.
  [[nodiscard]] std::uint64_t get_retained_bytes() const { return retained_bytes_; }

  // Waits until the retention has ended or `stop` is triggered.
  Task<DeletionPermit> begin_deletion(std::stop_token stop) {
    while (!stop.stop_requested() && !end_times_.empty()) {
      if (const TimePoint end_time = end_times_.begin()->second; clock_.get_time() < end_time) {
        co_await end_times_changed_.wait(stop, end_time);
      } else {
        end_times_.erase(end_times_.begin());
      }
    }
    ++deletion_count_;
    co_return DeletionPermit(this);
  }

  // Replaces the earlier request of `backup`. Returns when no deletion is running, or at `deadline`.
  Task<> retain_entries(BackupId backup, Duration duration, std::stop_token stop, TimePoint deadline) {
    if (!is_active()) {
      retained_bytes_ = 0;
    }
    const TimePoint end_time = clock_.get_time() + duration;
    end_times_[backup] = end_time;
    std::erase_if(end_times_, [this](const auto& entry) { return entry.second <= clock_.get_time(); });
    end_times_changed_.notify_all();
    co_await deletions_ended_.wait_until([this] { return deletion_count_ == 0; }, stop,
                                         std::min(end_time, deadline));
  }

 private:
  const Clock& clock_;
  std::map<BackupId, TimePoint> end_times_;
  std::size_t deletion_count_ = 0;
  std::uint64_t retained_bytes_ = 0;
  Condition end_times_changed_;
  Condition deletions_ended_;
};

}  // namespace tabletdb::coordinator
