// The writes of this coordinator that a replica has not acknowledged, until they are reported to the tablet's
// other replicas (repair/catch_up/backlog_reporter.h). It keeps a few token ranges for each replica and no
// values, so its size follows the number of tablets, and a catch-up cannot bring back deleted data. Single
// shard.
#pragma once

#include <deque>
#include <map>

#include "messages/replica_messages.h"
#include "model/dirty_ranges.h"

namespace tabletdb::coordinator {

class MissedWrites {
 public:
  struct Key {
    TabletRange range;
    TableId table;
    std::uint8_t slot = 0;
    NodeId node;  // That held the slot.

    friend auto operator<=>(const Key&, const Key&) = default;
  };
  struct Writes {
    DirtyRanges ranges;
    std::uint64_t count = 0;
    bool has_minority_write = false;  // One that no majority has acknowledged.
    std::uint64_t row_count = 0;      // A write without rows counts as one.

    void add(const Writes& other, TabletRange bounds = {}) {
      ranges.add(other.ranges, bounds);
      count += ranges.ranges.empty() ? 0 : other.count;
      row_count += ranges.ranges.empty() ? 0 : other.row_count;
      has_minority_write |= other.has_minority_write;
    }
  };

  explicit MissedWrites(std::uint64_t sender_id = 0) : progress_{sender_id} {}

  // Returns the interval of the write. REQUIRES: end_write() follows, after any add() for that write.
  [[nodiscard]] std::uint64_t begin_write() {
    ++running_counts_.front();
    return progress_.interval;
  }
  void end_write(std::uint64_t interval) { --running_counts_[progress_.interval - interval]; }

  // Begins the next interval, and returns the first one whose writes can still add to the entries.
  [[nodiscard]] std::uint64_t advance_interval() {
    while (!running_counts_.empty() && running_counts_.back() == 0) {
      running_counts_.pop_back();
    }
    running_counts_.push_front(0);
    return ++progress_.interval - (running_counts_.size() - 1);
  }
  // Call once the entries of all intervals before `interval` have been reported.
  void set_first_unfinished_interval(std::uint64_t interval) {
    progress_.first_unfinished_interval = interval;
  }
  // `node` learns of no further finished interval until release_progress(), because it lacks a report.
  void hold_progress(NodeId node) { held_intervals_.try_emplace(node, progress_.first_unfinished_interval); }
  void release_progress(NodeId node) { held_intervals_.erase(node); }
  [[nodiscard]] messages::WriteProgress get_progress(NodeId destination) const {
    messages::WriteProgress progress = progress_;
    if (const auto held = held_intervals_.find(destination); held != held_intervals_.end()) {
      progress.first_unfinished_interval = held->second;
    }
    return progress;
  }

  // The replica in `slot` has not acknowledged a write that another replica may have.
  void add(const topology::TabletRecord& tablet, std::size_t slot, Token token, TimestampRange timestamps,
           std::size_t acknowledged_count, std::size_t row_count = 1) {
    Writes& writes =
        entries_[{tablet.range, tablet.table, static_cast<std::uint8_t>(slot), tablet.replicas[slot].node}];
    writes.ranges.add({token, token, timestamps.min, timestamps.max});
    ++writes.count;
    writes.row_count += std::max(row_count, 1UZ);
    writes.has_minority_write |= 2 * acknowledged_count <= tablet.replicas.size();
  }

  [[nodiscard]] std::map<Key, Writes>& get_entries() { return entries_; }

 private:
  std::map<Key, Writes> entries_;
  messages::WriteProgress progress_;
  std::map<NodeId, std::uint64_t> held_intervals_;
  std::deque<std::size_t> running_counts_{0};  // Of the writes of each interval, the current one first.
};

}  // namespace tabletdb::coordinator
