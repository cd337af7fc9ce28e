// The objects of continuous backup in a backup location. A stream lasts from `enable` to `disable`.
//   archive/streams/STREAM                                  StreamInfo
//   archive/STREAM/bases/BACKUP                             BaseBackup
//   archive/STREAM/schemas/HASH                             SchemaSnapshot; also as HASH.copy
//   archive/STREAM/hours/HOUR                               precedes the objects of that hour; also as
//   HOUR.copy archive/STREAM/checkpoints-HOUR/END-START-NONCE[-CREATION].STATE
//                                                           Checkpoint, by the hour of its end; also with
//                                                           the last bit of NONCE inverted
//   archive/STREAM/segments-HOUR/END-NODE-SHARD-NONCE       see segment.h
//   archive/STREAM/stops/NODE-SHARD                         the last report of a shard that has shut down
//   archive/STREAM/stops/shutdown                           StreamShutdown
//   archive/STREAM/stops/disabled                           empty; the stream has ended
//   archive/STREAM/stops/fenceable                          empty; the cluster obeys `fence`
//   archive/STREAM/stops/fence                              empty; from a standby that is being promoted
//   archive/STREAM/stops/fenced                             StreamFence
// All but those in stops are written with only one content. Times are in microseconds, and hours since the
// epoch.
#pragma once

#include "backup/store/object_store.h"
#include "base/codec.h"
#include "topology/records.h"

namespace tabletdb::backup {

using StreamId = Id<struct StreamTag>;
using Hour = std::chrono::sys_time<std::chrono::hours>;

inline constexpr FormatVersion archive_format_version = 4;
// The replicas that acknowledge a write apply it within this time of each other.
inline constexpr std::chrono::seconds max_arrival_spread{10};

// The times in (start, end].
struct TimeInterval {
  WallTime start;
  WallTime end;

  [[nodiscard]] bool contains(WallTime time) const { return start < time && time <= end; }
  [[nodiscard]] bool overlaps(TimeInterval other) const { return start < other.end && other.start < end; }
  friend bool operator==(const TimeInterval&, const TimeInterval&) = default;
};

struct StreamInfo {
  static constexpr FormatVersion first_format_version = archive_format_version;

  StreamId id;
  ClusterId cluster;
  WallTime start_time;
};

// A complete backup of the whole cluster. It may have been deleted since.
struct BaseBackup {
  static constexpr FormatVersion first_format_version = archive_format_version;

  BackupId id;
  WallTime start_time;  // It has every write that was acknowledged before this.
  WallTime end_time;    // It has no write that arrived after this.
};

struct SchemaSnapshot {
  static constexpr FormatVersion first_format_version = archive_format_version;

  std::vector<topology::KeyspaceRecord> keyspaces;
  // Serving or restoring, and without the batch log. TRUNCATE gives a table a new id.
  std::vector<topology::TableRecord> tables;
  topology::RoleMap roles;
};

struct SchemaVersion {
  WallTime time;  // From which it is in effect.
  std::string key;

  friend bool operator==(const SchemaVersion&, const SchemaVersion&) = default;
};

struct SegmentInfo {
  std::string key;
  std::uint64_t size_bytes = 0;
  WallTime min_arrival_time;  // Both are inclusive bounds.
  WallTime max_arrival_time;

  [[nodiscard]] bool overlaps(TimeInterval interval) const {
    return min_arrival_time <= interval.end && max_arrival_time > interval.start;
  }
};

// Which sets of nodes can acknowledge a write on their own.
struct QuorumPlacement {
  std::set<NodeId> replica_nodes;  // Those with a replica, or that are the destination of a move.
  std::uint32_t min_quorum_size = std::numeric_limits<std::uint32_t>::max();
  std::set<std::string> quorum_racks;  // Those that hold a quorum of some tablet.
};

// Describes an interval. The checkpoints of one leader adjoin, and those of two leaders can overlap.
struct Checkpoint {
  static constexpr FormatVersion first_format_version = archive_format_version;
  static constexpr std::array earlier_field_counts{10, 10, 10, 10};

  TimeInterval interval;
  // Empty if the stream has every write whose quorum was complete in the interval. Such a write has an
  // arrival time that is at most max_arrival_spread earlier.
  std::string gap_cause;
  std::vector<SegmentInfo> segments;  // Those that overlap the interval.
  // Oldest first, from the one that is in effect at the start. The last one has every change that was
  // committed before the end.
  std::vector<SchemaVersion> schemas;

  // The rest is the state from which a leader continues.
  // The end of the last interval in which the stream lacks writes of the node, if that is recent.
  std::map<NodeId, WallTime> hole_end_times;
  std::set<NodeId> retired_nodes;  // Removed before the end of the interval.
  WallTime complete_since;         // The end of the last gap.
  QuorumPlacement placement;
  std::set<TableId> restoring_tables;
  std::uint64_t schema_change_count = 0;  // Orders the last schema among those that nodes have seen.

  // No write with a later arrival time than the interval is hidden by dead data behind these.
  topology::PrimaryHorizons purge_horizons;
};

// The cluster has shut down. It has acknowledged no write after `end_time` while these objects are unchanged.
struct StreamShutdown {
  static constexpr FormatVersion first_format_version = 5;

  WallTime end_time;                                   // Of a checkpoint.
  std::map<std::string, std::uint64_t> report_hashes;  // XXH3 of the contents, by key.
};

// The cluster acknowledges no write that the checkpoints up to `end_time` lack, until the stream is disabled.
struct StreamFence {
  static constexpr FormatVersion first_format_version = 5;

  WallTime end_time;
};

// What the key of a checkpoint says.
struct CheckpointName {
  std::string key;
  TimeInterval interval;
  bool is_gap = false;
  // An upper bound of the cluster time at a moment when the previous checkpoint was in the store. Absent if
  // the leader had an earlier release, or did not know the time.
  std::optional<WallTime> creation_time;
};

inline constexpr std::string_view streams_directory = "archive/streams";

// `name` is "bases", "schemas", "hours" or "stops".
[[nodiscard]] std::string get_stream_directory(StreamId stream, std::string_view name);
[[nodiscard]] std::string get_checkpoint_directory(StreamId stream, Hour hour);
[[nodiscard]] std::string get_segment_directory(StreamId stream, Hour hour);
// Names no object. It stands for a schema that the leader has missed.
[[nodiscard]] std::string get_unknown_schema_key(StreamId stream);
[[nodiscard]] std::string get_shutdown_key(StreamId stream);
[[nodiscard]] std::string get_disabled_key(StreamId stream);
[[nodiscard]] std::string get_fence_support_key(StreamId stream);
[[nodiscard]] std::string get_fence_request_key(StreamId stream);
[[nodiscard]] std::string get_fence_key(StreamId stream);
// For the key of a schema or an hour.
[[nodiscard]] std::string get_copy_key(const std::string& key);
// Maps the key of either copy to that of the other. REQUIRES: parse_checkpoint_key() accepts `key`.
[[nodiscard]] std::string get_checkpoint_copy_key(std::string key);
[[nodiscard]] std::string get_hour_key(StreamId stream, Hour hour);
[[nodiscard]] std::string get_checkpoint_key(StreamId stream, const Checkpoint& checkpoint,
                                             std::uint64_t nonce,
                                             std::optional<WallTime> creation_time = std::nullopt);
[[nodiscard]] std::optional<Hour> parse_hour_key(std::string_view key);
[[nodiscard]] std::optional<CheckpointName> parse_checkpoint_key(const std::string& key);
[[nodiscard]] inline Hour get_hour(WallTime time) { return std::chrono::floor<std::chrono::hours>(time); }

// Stores `contents` as a segment of one block, which gives it a checksum.
Task<Result<>> write_compressed_object(ObjectStore& store, std::string key, Bytes contents,
                                       std::stop_token stop);
Task<Result<Bytes>> read_compressed_object(ObjectStore& store, std::string key, std::stop_token stop);
Task<Result<bool>> has_object(ObjectStore& store, std::string key, std::stop_token stop);

template <typename T>
Task<Result<>> write_archive_object(ObjectStore& store, std::string key, const T& value,
                                    std::stop_token stop) {
  return write_compressed_object(store, std::move(key), encode_stored(value), std::move(stop));
}

template <typename T>
Task<Result<T>> read_archive_object(ObjectStore& store, std::string key, std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const Bytes contents, co_await read_compressed_object(store, key, std::move(stop)));
  Result<T> value = decode_stored<T>(contents);
  if (!value) {
    co_return add_context(value.error(), "cannot decode {}", store.describe_object(key));
  }
  co_return value;
}

}  // namespace tabletdb::backup
