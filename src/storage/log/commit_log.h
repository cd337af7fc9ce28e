// The commit log of one shard: a fixed set of segments, written by group commit. A segment is reused, in any
// order, once no LogHold refers to it. A record that does not fit the rest of a segment continues in the
// next ones. The header of each segment says how far the other segments and the manifest were synced, so that
// no loss in those passes for a torn write. Single shard.
#pragma once

#include <bitset>
#include <functional>
#include <vector>

#include "runtime/semaphore.h"
#include "storage/log/disk_health.h"
#include "storage/log/group_committer.h"
#include "storage/log/log_position.h"
#include "storage/log/record_file.h"
#include "storage/space/storage_sizes.h"

namespace tabletdb::storage {

class LogHold;
class Manifest;

class CommitLog {
 public:
  static constexpr std::size_t segment_count = log_segment_count;
  // Several records fit if has_capacity() holds for their payloads and this much for each but the first.
  static constexpr std::uint64_t max_record_overhead_bytes = 64;

  struct Location;
  using ReplayRecord = std::function<Result<>(Location, IncarnationId, BytesView payload)>;

  CommitLog(Runtime& runtime, DiskBudget& budget, DiskHealth& health, const Manifest& manifest,
            std::uint64_t segment_bytes);

  // Replays the readable records in order, including those of released segments that have not been reused.
  // Writes nothing. REQUIRES: the manifest is loaded.
  Task<Result<>> load(std::string directory, ReplayRecord replay_record);
  // Fails with `corruption` if synced data is missing or damaged. Only get_durable_position() shows a loss at
  // the end of the newest segment.
  [[nodiscard]] Result<> check_damage(bool must_exist) const;
  // Precedes the first append(). Gives up what check_damage() reports.
  Task<Result<>> make_writable();
  Task<> close();

  [[nodiscard]] std::uint64_t get_size_bytes() const;
  [[nodiscard]] std::uint64_t get_max_payload_bytes() const;
  // The size of the segments that have been used since load(), less the rest of the current one.
  [[nodiscard]] std::uint64_t get_appended_bytes() const {
    return (started_segment_count_ * segment_bytes_) - remaining_bytes_;
  }
  // No later record has a lower position.
  [[nodiscard]] LogPosition get_next_position() const { return next_position_; }
  // The next position at the end of load().
  [[nodiscard]] LogPosition get_open_position() const { return open_position_; }
  // Follows the last synced entry. A later load() never finds a lower one, because a reused segment gets a
  // higher sequence number in the write that discards its entries.
  [[nodiscard]] LogPosition get_durable_position() const { return durable_position_; }
  [[nodiscard]] bool has_capacity(std::uint64_t payload_bytes) const;
  // Notified when a segment becomes free.
  [[nodiscard]] Condition& get_release_condition() { return segment_released_; }

  // REQUIRES: has_capacity(payload.size()); commit() is awaited in the same step, and the hold outlives it.
  [[nodiscard]] Location append(IncarnationId incarnation, BytesView payload);
  // After a failure the appended records may or may not be replayed.
  Task<Result<>> commit() { return committer_.commit(); }

 private:
  friend LogHold;

  struct Segment {
    RecordFile file;
    std::size_t hold_count = 0;
    LogPosition end_position;  // Follows its last synced entry.
  };
  struct Frame {
    std::size_t segment_index = 0;
    std::uint64_t segment_sequence = 0;
    bool is_first_in_segment = false;
    Bytes bytes;  // Space for the frame header, and then the entries.
    std::uint32_t end_entry_index = 0;
  };
  struct PartialRecord;

  // Of the current segment, after the padding of its last frame.
  [[nodiscard]] std::uint64_t get_next_frame_capacity() const;
  [[nodiscard]] std::uint64_t get_segment_payload_bytes() const;
  [[nodiscard]] Bytes encode_inventory(const RecordFile& file) const;
  [[nodiscard]] Result<> check_inventory() const;
  Task<> prewrite_segments();
  Frame& prepare_frame();
  Task<Result<>> write_frames(std::vector<Frame>& frames);
  Task<Result<>> replay_segment(std::size_t segment_index, std::optional<PartialRecord>& partial_record,
                                const ReplayRecord& replay_record);
  void add_hold(std::size_t segment_index);
  void release_hold(std::size_t segment_index);

  Runtime& runtime_;
  DiskBudget& budget_;
  DiskHealth& health_;
  const Manifest& manifest_;
  const std::uint64_t segment_bytes_;
  std::string directory_;
  std::vector<Segment> segments_;
  std::size_t free_segment_count_ = segment_count;
  std::optional<std::size_t> current_segment_;  // Has one hold of its own.
  std::uint64_t remaining_bytes_ = 0;           // In the current segment.
  std::uint64_t started_segment_count_ = 0;
  std::uint64_t last_frame_bytes_ = 0;  // Predicts the size of the next frame.
  LogPosition next_position_;
  LogPosition open_position_;
  LogPosition durable_position_;
  Condition segment_released_;
  Semaphore prewrite_mutex_{1};  // Keeps a reset from overlapping a write of zeros.
  TaskGroup prewriter_{runtime_.executor};
  GroupCommitter<std::vector<Frame>> committer_;
};

// Keeps segments from being reused. Move-only.
class LogHold {
 public:
  explicit LogHold(CommitLog& log) : log_(&log) {}
  LogHold(LogHold&& other) noexcept : log_(other.log_), segments_(std::exchange(other.segments_, {})) {}
  LogHold& operator=(LogHold&& other) noexcept;
  ~LogHold();

  void merge(LogHold other);

 private:
  friend CommitLog;

  void add_segment(std::size_t segment_index);

  CommitLog* log_;
  std::bitset<CommitLog::segment_count> segments_;
};

struct CommitLog::Location {
  LogPosition position;
  LogHold hold;
};

}  // namespace tabletdb::storage
