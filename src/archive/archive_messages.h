// The calls of continuous backup. Shard 0 of any node serves those of the operator.
#pragma once

#include "backup/stream/stream_objects.h"

namespace tabletdb::archive {

using backup::SegmentInfo;
using backup::StreamId;
using backup::TimeInterval;

// The value of ClusterRecord::continuous_backup.
struct StreamSettings {
  static constexpr FormatVersion first_format_version = backup::archive_format_version;

  StreamId id;
  std::string location;
  WallTime start_time;
};

// What the leader has published.
struct StreamProgress {
  std::optional<WallTime> watermark_time;  // The end of the newest checkpoint that is no gap.
  // Every time from this one to the watermark can be restored. Absent until a base backup has followed the
  // last gap.
  std::optional<WallTime> earliest_restore_time;
  std::optional<WallTime> last_gap_end_time;
  std::string last_gap_cause;
  std::string message;  // What the watermark or the base backup waits for.
};

struct StreamStatus {
  StreamId id;
  std::string location;
  WallTime start_time;
  Duration lag{};  // Since the watermark, or without one since start_time.
  StreamProgress progress;
};

struct StatusResponse {
  std::optional<StreamStatus> stream;  // Absent while continuous backup is disabled.
};

// Changes nothing if it is enabled with the same location. REQUIRES: format version 4 is active.
struct EnableRequest {
  static constexpr std::string_view verb = "archive.enable";
  static constexpr FormatVersion first_format_version = backup::archive_format_version;
  using Response = StatusResponse;

  std::string location;
};

struct DisableRequest {
  static constexpr std::string_view verb = "archive.disable";
  static constexpr FormatVersion first_format_version = backup::archive_format_version;
  using Response = StatusResponse;
};

struct StatusRequest {
  static constexpr std::string_view verb = "archive.get_status";
  static constexpr FormatVersion first_format_version = backup::archive_format_version;
  using Response = StatusResponse;
};

// A node has had this schema since `time`.
struct SchemaObservation {
  WallTime time;
  std::uint64_t change_count = 0;  // The sum of the versions of all keyspaces and tables, also dropped ones.
  std::set<TableId> restoring_tables;
};

// What one shard has stored.
struct ShardReport {
  static constexpr FormatVersion first_format_version = backup::archive_format_version;
  static constexpr std::array earlier_field_counts{6, 6, 6, 6};

  std::optional<topology::BootId> boot;  // The next process removes it from a stored report.
  // A time up to this one that `covered_intervals` lacks is a hole for good.
  WallTime end_time = WallTime::min();
  // Ascending and not adjacent. Every write that the shard has applied in them is in `segments`.
  std::vector<TimeInterval> covered_intervals;
  std::vector<SegmentInfo> segments;
  std::vector<SchemaObservation> observations;  // Of shard 0.
  std::string error;                            // Of the last upload.
  std::optional<std::uint64_t> log_position;    // DurablePosition::log at the shutdown.
};

// From the leader to every shard.
struct ReportRequest {
  static constexpr std::string_view verb = "archive.get_report";
  static constexpr FormatVersion first_format_version = backup::archive_format_version;
  using Response = ShardReport;

  StreamId stream;
  WallTime published_time;  // The shard may forget what precedes it.
  StreamProgress progress;
};

// After the response, the shard applies no write of a client.
struct ApplyFenceRequest {
  static constexpr std::string_view verb = "archive.apply_fence";
  static constexpr FormatVersion first_format_version = 5;
  using Response = Acknowledgement;

  StreamId stream;
  // From the leader. Without it, the fence ends with the process.
  std::optional<topology::ClusterRecord> cluster;
};

}  // namespace tabletdb::archive
