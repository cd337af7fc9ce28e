// Copies the writes that one shard applies into segments, and uploads them. A write never waits for the
// store: while its memory is full it discards them, and its report has a hole. Single shard.
#pragma once

#include <deque>

#include "archive/archive_context.h"
#include "backup/stream/segment.h"
#include "replica/write_observer.h"
#include "runtime/task_group.h"

namespace tabletdb::archive {

struct ShipperOptions {
  std::uint64_t max_buffered_bytes = 0;
  std::optional<topology::BootId> boot;
  // The process has applied no write yet, so the report can continue that of the previous process.
  bool is_process_start = false;
  bool is_new_shard = false;           // No earlier process of the node has served with this shard.
  bool follows_unstored_boot = false;  // See NodeProcess.
  std::function<std::uint64_t()> get_log_position;  // DurablePosition::log of this shard.
  std::uint64_t initial_log_position = 0;           // At the start of the process.
};

class SegmentShipper final : public replica::WriteObserver {
 public:
  // Starts the uploads.
  SegmentShipper(const ArchiveContext& context, ShipperOptions options);

  // Uploads the remaining writes and the report, unless that takes long. Returns true if it has.
  // REQUIRES: no write follows.
  Task<bool> finish();
  Task<> close() { return tasks_.close(); }

  // Returns false if `stop` is requested before the report of the previous process is consumed.
  Task<bool> wait_for_previous_report(std::stop_token stop);
  void refuse_client_writes() { is_fenced_ = true; }
  [[nodiscard]] bool is_fenced() const { return is_fenced_; }

  [[nodiscard]] Result<> check_write(messages::WriteOrigin origin) const override;
  void begin_writes(TimePoint receive_time) override;
  TimePoint add_write(TableId table, messages::WriteOrigin origin, BytesView partition) override;

  void add_observation(SchemaObservation observation);
  [[nodiscard]] const ShardReport& get_report() const { return report_; }
  // Removes the earlier intervals and segments from the report.
  void forget_until(WallTime time);

 private:
  struct Segment {
    TimeInterval interval;
    bool is_discarded = false;
    bool has_client_write = false;
    Bytes frames;
    WallTime min_arrival_time = WallTime::max();
    WallTime max_arrival_time = WallTime::min();
  };

  // Returns nothing while the node does not know the cluster time.
  std::optional<ClockBounds> read_cluster_time();
  void stamp_early_writes(ClockBounds now);
  void append_write(const backup::ArchivedWrite& write);
  void compress_block();
  [[nodiscard]] std::uint64_t get_buffered_bytes() const;
  void discard_open_segment();
  // REQUIRES: sealed_time_ is set, and `time` is a lower bound of the cluster time.
  void seal_segment(WallTime time);
  Task<> seal_periodically(std::stop_token stop);
  Task<> upload_segments(std::stop_token stop);
  // These two return false if `stop` is requested.
  Task<bool> repeat_until_success(std::function<Task<Result<>>()> attempt, std::stop_token stop);
  Task<bool> continue_previous_report(std::stop_token stop);
  Task<Result<>> write_stop_report(const ShardReport& report, std::stop_token stop) const;
  Task<Result<>> upload_segment(const Segment& segment, const std::string& key, std::stop_token stop);
  void add_to_report(const Segment& segment, std::string key);

  const ArchiveContext& context_;
  ShipperOptions options_;
  TimePoint creation_time_;
  std::optional<TableId> batch_log_;
  std::optional<WallTime> arrival_time_;  // Of this step, if the node knows the cluster time.
  TimePoint response_time_;  // By then the cluster time has passed the arrival time of this step.
  // The writes that have arrived without a known cluster time. Their times are since creation_time_.
  backup::BlockBuilder early_writes_;
  std::optional<WallTime> sealed_time_;  // The start of the open segment.
  backup::BlockBuilder block_;
  backup::BlockCompressor compressor_;
  Segment open_segment_;
  std::deque<Segment> sealed_segments_;
  std::uint64_t sealed_bytes_ = 0;
  Condition changed_;
  std::optional<backup::Hour> marked_hour_;
  WallTime
      max_creation_time_;  // An upper bound of the cluster time at creation_time_. Set with sealed_time_.
  // The end of the checkpoints and the report that the store had when this process first reached it.
  WallTime stored_end_time_ = WallTime::min();
  bool is_fenced_ = false;
  bool has_read_previous_report_ = false;
  bool follows_report_ = false;  // The shard has applied no write between report_ and the next segment.
  ShardReport report_;
  TaskGroup tasks_;
};

}  // namespace tabletdb::archive
