// Writes a stream into new SSTables, for flushes, compactions and imports. The output is cut into fragments
// at aligned token boundaries, so that a later split can reassign most files without rewriting them, and by
// time window. Files that are not taken are deleted. Single shard.
#pragma once

#include <functional>
#include <map>
#include <span>

#include "model/reconcile.h"
#include "model/schema.h"
#include "storage/files/file_output.h"
#include "storage/table/sstable_writer.h"

namespace tabletdb::storage {

struct ShardCore;

// Halves `range` until each part is expected to hold at most `fragment_bytes` of `sources`, of which only the
// tokens and sizes matter. Returns the parts that a source overlaps, in token order.
[[nodiscard]] std::vector<TabletRange> plan_fragments(TabletRange range, std::span<const FileInfo> sources,
                                                      std::uint64_t fragment_bytes, bool must_halve = false);

struct FragmentOptions {
  CompactionOptions compaction;
  // The windows that are seen first get a run each; the rest share one, which a later compaction cuts again.
  std::size_t max_window_count = 64;
  std::int64_t windows_per_run = 1;  // Above 1, a later compaction cuts each run again.
  FileHolder holder = FileHolder::compaction;
  std::weak_ptr<SpaceReservation> space_recipient;  // Of each file. See FilePin::set_space_recipient().
  std::stop_token stop;
  std::uint64_t epoch = 0;
  // The latest FileInfo::overwrite_time of the files among the sources.
  WallTime overwrite_time;
  // The latest FileInfo::flush_time, if all sources are files.
  WallTime flush_time = WallTime::max();
  std::vector<FlushBound> flush_bounds;
  MinTimestamps unrepaired_timestamps{.common = no_timestamp};
  std::vector<ColumnId> dropped_column_ids;       // Sorted. Their cells are not written.
  std::function<void()> report_progress = [] {};  // Called after each chunk and each file.
};

class FragmentWriter {
 public:
  FragmentWriter(ShardCore& shard, std::vector<std::unique_ptr<PartitionStream>> sources,
                 SpaceReservation& space, FragmentOptions options);
  FragmentWriter(FragmentWriter&&) = delete;  // The source refers to it.

  // Writes the data up to the end of each fragment, and makes the files and their names durable.
  // REQUIRES: the fragments are in token order, also across calls.
  Task<Result<std::vector<FilePin>>> write_fragments(std::span<const TabletRange> fragments,
                                                     PurgeLimits limits);
  // The same, but the caller syncs the directory.
  Task<Result<std::vector<FilePin>>> write_files(std::span<const TabletRange> fragments, PurgeLimits limits);
  // The greatest timestamp that the last call purged, or no_timestamp.
  [[nodiscard]] Timestamp get_max_purged_timestamp() const { return max_purged_timestamp_; }
  // True if the sources so far have overwritten each other.
  [[nodiscard]] bool has_overwrites() const { return source_->has_overwrites(); }
  // Has marks for what all calls so far have purged.
  [[nodiscard]] const PurgeHistory& get_purge_history() const { return purge_history_; }

 private:
  struct OpenFile {
    FileOutput output;
    SSTableWriter writer;
  };
  struct OutputRun {
    std::optional<FileId> id;  // That of its first file, which makes the manifest compress better.
    std::optional<OpenFile> file;
  };

  Task<Result<>> write_fragment(Token last_token, const PurgeLimits& limits);
  Task<Result<>> write_offered_block(const EncodedBlock& block, Token last_token, const PurgeLimits& limits);
  [[nodiscard]] bool has_unchanged_slices(const PartitionChunk& chunk, const PurgeLimits& limits) const;
  [[nodiscard]] std::int64_t get_run_index(Timestamp timestamp) const;
  [[nodiscard]] bool is_in_one_run(const TimeBounds& bounds) const;
  // See SeparationCheck.
  [[nodiscard]] bool has_own_run(const TimeBounds& block, const TimeBounds& rows) const;
  OutputRun& get_run(Timestamp timestamp);
  // These three distribute a chunk to pieces_.
  PartitionChunk& get_piece(const PartitionChunk& chunk, Timestamp timestamp);
  void cut_slices_by_window(PartitionChunk& chunk);
  void cut_rows_by_window(PartitionChunk& chunk);
  OpenFile& open_file(OutputRun& run);
  Task<Result<>> append_output(OpenFile& file);
  Task<Result<>> finish_file(OpenFile file, bool may_mix_windows);

  ShardCore& shard_;
  std::unique_ptr<PartitionStream> source_;
  SpaceReservation& space_;
  FragmentOptions options_;
  std::optional<PartitionChunk> next_chunk_;
  bool is_source_exhausted_ = false;
  std::map<std::optional<std::int64_t>, OutputRun> runs_;  // By window; the shared run has none.
  std::vector<std::pair<OutputRun*, PartitionChunk>> pieces_;
  std::vector<FilePin> finished_files_;
  Timestamp max_purged_timestamp_ = no_timestamp;
  PurgeHistory purge_history_;
};

}  // namespace tabletdb::storage
