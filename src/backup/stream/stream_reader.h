// Finds out from a location alone what its continuous backups can restore. Single shard.
#pragma once

#include "backup/stream/stream_objects.h"

namespace tabletdb::backup {

// A caller that deletes objects must not skip an entry.
enum class DamagedEntries : std::uint8_t { fail, skip };

// Oldest first.
Task<Result<std::vector<StreamInfo>>> list_streams(ObjectStore& store, std::stop_token stop,
                                                   DamagedEntries damaged_entries = DamagedEntries::fail);
Task<Result<std::vector<BaseBackup>>> list_base_backups(
    ObjectStore& store, StreamId stream, std::stop_token stop,
    DamagedEntries damaged_entries = DamagedEntries::fail);
Task<Result<std::set<Hour>>> list_hours(ObjectStore& store, StreamId stream, std::stop_token stop);
// Those that end after `time`, by ascending end. Each has only one of its copies.
Task<Result<std::vector<CheckpointName>>> list_checkpoints(ObjectStore& store, StreamId stream, WallTime time,
                                                           std::stop_token stop);
// Those that end after the start of `interval`, up to the first hour that has one beyond its end.
Task<Result<std::vector<CheckpointName>>> list_checkpoints_around(ObjectStore& store, StreamId stream,
                                                                  TimeInterval interval,
                                                                  std::stop_token stop);
// The end of the newest checkpoint, which can be a gap. Nothing if the stream has no checkpoint.
Task<Result<std::optional<WallTime>>> find_watermark(ObjectStore& store, StreamId stream,
                                                     std::stop_token stop);
// The parts of `interval` that no complete checkpoint covers, in ascending order.
[[nodiscard]] std::vector<TimeInterval> find_gaps(std::span<const CheckpointName> checkpoints,
                                                  TimeInterval interval);
// The parts of `interval` that no checkpoint covers, not even as a gap. Checkpoints adjoin, so the store has
// lost those. REQUIRES: a checkpoint has reached the end of `interval`, and a base backup keeps its start.
[[nodiscard]] std::vector<TimeInterval> find_lost_intervals(std::vector<CheckpointName> checkpoints,
                                                            TimeInterval interval);

// These two read the other copy if the object is damaged or missing.
Task<Result<Checkpoint>> read_checkpoint(ObjectStore& store, std::string key, std::stop_token stop);
Task<Result<SchemaSnapshot>> read_schema(ObjectStore& store, std::string key, std::stop_token stop);

struct ReplayPlan {
  // Unless this is empty, the plan has nothing else. The time after the watermark is a gap too.
  std::vector<TimeInterval> gaps;
  TimeInterval arrival_interval;       // Apply the writes of `segments` that arrived in this interval.
  std::vector<SegmentInfo> segments;   // By ascending min_arrival_time.
  std::vector<SchemaVersion> schemas;  // Oldest first. The last one is in effect at the end of the interval.
  topology::PrimaryHorizons purge_horizons;  // They hold once the plan is applied.
};

enum class ReplayStart : std::uint8_t {
  base_backup,  // The interval starts at BaseBackup::start_time.
  earlier_plan  // It starts at the end of a plan that has been applied.
};

// What brings the data from the start of `interval` to a cut at its end. It reads one object for each few
// seconds, so divide a long interval. Each replica archives its copy of a write, so most occur several times.
// REQUIRES: interval.start < interval.end.
Task<Result<ReplayPlan>> plan_replay(ObjectStore& store, StreamId stream, TimeInterval interval,
                                     ReplayStart start, std::stop_token stop);

// Fails with `corruption` if the object has another size. See segment.h for the contents.
Task<Result<Bytes>> read_segment(ObjectStore& store, SegmentInfo segment, std::stop_token stop);

}  // namespace tabletdb::backup
