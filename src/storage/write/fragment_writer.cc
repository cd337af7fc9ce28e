#include "storage/write/fragment_writer.h"

#include "model/dropped_columns.h"
#include "model/timestamp_range.h"
#include "runtime/cluster_clock_wait.h"
#include "storage/core/shard_core.h"
#include "storage/files/file_stream.h"
#include "storage/write/copy_check.h"

namespace tabletdb::storage {

namespace {

constexpr std::size_t write_size_bytes = 256 * kibibyte;

double count_tokens(Token first_token, Token last_token) {
  return static_cast<double>(static_cast<std::uint64_t>(last_token) -
                             static_cast<std::uint64_t>(first_token)) +
         1;
}

void set_unrepaired_timestamps(const Runtime& runtime, const MinTimestamps& unrepaired_timestamps,
                               FileInfo& info) {
  MinTimestamps timestamps =
      unrepaired_timestamps.clip({info.first_token, info.last_token}, info.min_timestamp, info.max_timestamp);
  if (timestamps.get_min() > info.min_timestamp) {
    info.min_unrepaired_timestamp = timestamps.get_min();
  }
  if (runtime.version_gate.is_active(4)) {
    timestamps.remove_recent_outliers(runtime.cluster_clock.get_lower_bound_seconds());
    if (!timestamps.outliers.empty()) {
      info.unrepaired_timestamps = std::move(timestamps);
    }
  }
}

}  // namespace

std::vector<TabletRange> plan_fragments(TabletRange range, std::span<const FileInfo> sources,
                                        std::uint64_t fragment_bytes, bool must_halve) {
  std::vector<FileInfo> overlapping;
  double divisible_bytes = 0;
  for (const FileInfo& source : sources) {
    if (!overlaps(source, range.get_first_token(), range.get_last_token())) {
      continue;
    }
    overlapping.push_back(source);
    if (source.first_token != source.last_token) {
      divisible_bytes += static_cast<double>(source.size_bytes) *
                         count_tokens(std::max(source.first_token, range.get_first_token()),
                                      std::min(source.last_token, range.get_last_token())) /
                         count_tokens(source.first_token, source.last_token);
    }
  }
  if (overlapping.empty()) {
    return {};
  }
  const bool is_small = divisible_bytes <= static_cast<double>(fragment_bytes);
  if ((is_small && !must_halve) || range.depth >= TabletRange::max_depth) {
    return {range};
  }
  std::vector<TabletRange> fragments = plan_fragments(range.get_child(0), overlapping, fragment_bytes);
  fragments.append_range(plan_fragments(range.get_child(1), overlapping, fragment_bytes));
  return fragments;
}

FragmentWriter::FragmentWriter(ShardCore& shard, std::vector<std::unique_ptr<PartitionStream>> sources,
                               SpaceReservation& space, FragmentOptions options)
    : shard_(shard),
      source_(merge_streams_detecting_overwrites(std::move(sources))),
      space_(space),
      options_(std::move(options)) {
  source_->set_chunk_format(ChunkFormat::blocks);
  if (options_.compaction.strategy == CompactionStrategy::time_window) {
    source_->set_separation_check(std::bind_front(&FragmentWriter::has_own_run, this));
  }
}

Task<Result<std::vector<FilePin>>> FragmentWriter::write_fragments(std::span<const TabletRange> fragments,
                                                                   PurgeLimits limits) {
  CO_ASSIGN_OR_RETURN(std::vector<FilePin> files, co_await write_files(fragments, limits));
  if (!files.empty()) {
    CO_RETURN_IF_ERROR(co_await shard_.registry.sync_directory());
  }
  co_return files;
}

Task<Result<std::vector<FilePin>>> FragmentWriter::write_files(std::span<const TabletRange> fragments,
                                                               PurgeLimits limits) {
  max_purged_timestamp_ = no_timestamp;
  for (const TabletRange fragment : fragments) {
    CO_RETURN_IF_ERROR(co_await write_fragment(fragment.get_last_token(), limits));
  }
  co_return std::exchange(finished_files_, {});
}

Task<Result<>> FragmentWriter::write_fragment(Token last_token, const PurgeLimits& limits) {
  while (!is_source_exhausted_) {
    CO_RETURN_IF_ERROR(check_stop(options_.stop));
    if (!next_chunk_) {
      CO_ASSIGN_OR_RETURN(next_chunk_, co_await source_->read_chunk());
      is_source_exhausted_ = !next_chunk_;
    }
    if (!next_chunk_ || next_chunk_->partition.key.token > last_token) {
      break;
    }
    if (PartitionChunk& chunk = *next_chunk_; chunk.offered_block != nullptr) {
      CO_RETURN_IF_ERROR(co_await write_offered_block(*chunk.offered_block, last_token, limits));
    } else if (has_unchanged_slices(chunk, limits)) {
      shard_.runtime.sync_points.mark("storage.output.copied_slices");
      cut_slices_by_window(chunk);
    } else {
      chunk.expand_row_slices();
      remove_dropped_cells(chunk.partition, options_.dropped_column_ids);
      max_purged_timestamp_ =
          std::max(max_purged_timestamp_, compact_partition(chunk.partition, limits, &purge_history_));
      cut_rows_by_window(chunk);
    }
    for (const auto& [run, piece] : pieces_) {
      OpenFile& file = open_file(*run);
      file.writer.add_chunk(piece);
      CO_RETURN_IF_ERROR(co_await append_output(file));
    }
    pieces_.clear();
    next_chunk_.reset();
    options_.report_progress();
    co_await maybe_yield();
  }
  for (auto& [window, run] : runs_) {
    if (run.file && !run.file->writer.is_empty()) {
      CO_RETURN_IF_ERROR(co_await finish_file(*std::exchange(run.file, std::nullopt),
                                              !window || options_.windows_per_run > 1));
    }
  }
  co_return {};
}

// If the block is not copied, its chunks follow.
Task<Result<>> FragmentWriter::write_offered_block(const EncodedBlock& block, Token last_token,
                                                   const PurgeLimits& limits) {
  if (block.outline->get_token(block.outline->get_piece_count() - 1) > last_token) {
    co_return {};
  }
  CopyCheck check(options_.dropped_column_ids);
  check.add_block(*block.outline);
  if (!check.is_unchanged(limits) || !is_in_one_run(check.get_bounds())) {
    co_return {};
  }
  OpenFile& file = open_file(get_run(check.get_bounds().min_timestamp));
  if (!file.writer.try_copy_block(block)) {
    co_return {};
  }
  shard_.runtime.sync_points.mark("storage.output.copied_block");
  source_->skip_offered_block();
  co_return co_await append_output(file);
}

bool FragmentWriter::has_unchanged_slices(const PartitionChunk& chunk, const PurgeLimits& limits) const {
  const auto is_unchanged = [&](auto get_times) {
    CopyCheck check(options_.dropped_column_ids);
    for (const RowSlice& slice : chunk.row_slices) {
      check.add_rows(*slice.rows, std::invoke(get_times, slice));
    }
    return check.is_unchanged(limits);
  };
  return is_unchanged(&RowSlice::estimate_times) || is_unchanged(&RowSlice::compute_times);
}

std::int64_t FragmentWriter::get_run_index(Timestamp timestamp) const {
  return get_time_window(timestamp, options_.compaction) / options_.windows_per_run;
}

bool FragmentWriter::is_in_one_run(const TimeBounds& bounds) const {
  return get_run_index(bounds.min_timestamp) == get_run_index(bounds.max_timestamp);
}

bool FragmentWriter::has_own_run(const TimeBounds& block, const TimeBounds& rows) const {
  const std::int64_t index = get_run_index(block.min_timestamp);
  return is_in_one_run(block) && (runs_.contains(index) || runs_.size() < options_.max_window_count) &&
         (index < get_run_index(rows.min_timestamp) || index > get_run_index(rows.max_timestamp));
}

FragmentWriter::OutputRun& FragmentWriter::get_run(Timestamp timestamp) {
  std::optional<std::int64_t> window = get_run_index(timestamp);
  if (!runs_.contains(window) && runs_.size() >= options_.max_window_count) {
    window.reset();
  }
  return runs_[window];
}

PartitionChunk& FragmentWriter::get_piece(const PartitionChunk& chunk, Timestamp timestamp) {
  OutputRun* run = &get_run(timestamp);
  const auto piece = std::ranges::find(pieces_, run, [](const auto& element) { return element.first; });
  return piece != pieces_.end()
             ? piece->second
             : pieces_.emplace_back(run, PartitionChunk{{.key = chunk.partition.key}, chunk.bound}).second;
}

void FragmentWriter::cut_slices_by_window(PartitionChunk& chunk) {
  for (RowSlice& slice : chunk.row_slices) {
    TimeBounds bounds = slice.estimate_times().bounds;
    if (!is_in_one_run(bounds)) {
      bounds = slice.compute_times().bounds;
    }
    if (is_in_one_run(bounds)) {
      get_piece(chunk, bounds.max_timestamp).row_slices.push_back(std::move(slice));
      continue;
    }
    for (std::size_t row = slice.first; row < slice.last; ++row) {
      auto& slices =
          get_piece(chunk, slice.rows->compute_times(row, row + 1).bounds.max_timestamp).row_slices;
      if (slices.empty() || slices.back().rows != slice.rows || slices.back().last != row) {
        slices.push_back({slice.rows, row, row});
      }
      ++slices.back().last;
    }
  }
}

void FragmentWriter::cut_rows_by_window(PartitionChunk& chunk) {
  Partition& partition = chunk.partition;
  if (partition.is_empty()) {
    return;
  }
  if (options_.compaction.strategy != CompactionStrategy::time_window) {
    pieces_.emplace_back(&get_run(0), std::move(chunk));
    return;
  }
  if (partition.deletion.is_present()) {
    get_piece(chunk, partition.deletion.timestamp).partition.deletion = partition.deletion;
  }
  for (Cell& cell : partition.static_cells) {
    get_piece(chunk, cell.liveness.timestamp).partition.static_cells.push_back(std::move(cell));
  }
  for (RangeTombstone& tombstone : partition.range_tombstones) {
    get_piece(chunk, tombstone.deletion.timestamp).partition.range_tombstones.push_back(std::move(tombstone));
  }
  for (Row& row : partition.rows) {
    get_piece(chunk, get_timestamp_range(row).max).partition.rows.push_back(std::move(row));
  }
}

FragmentWriter::OpenFile& FragmentWriter::open_file(OutputRun& run) {
  if (!run.file) {
    FilePin file = shard_.registry.allocate_file(options_.holder);
    file.set_space_recipient(options_.space_recipient);
    FileOutput output(shard_.runtime.file_system, std::move(file));
    run.id = run.id.value_or(output.get_id());
    SSTableWriter writer(output.get_id(), *run.id, shard_.runtime.version_gate.is_active(4));
    run.file.emplace(std::move(output), std::move(writer));
  }
  return *run.file;
}

Task<Result<>> FragmentWriter::append_output(OpenFile& file) {
  if (file.writer.get_output_bytes() >= write_size_bytes) {
    const Bytes bytes = file.writer.take_output();
    CO_RETURN_IF_ERROR(co_await file.output.append(bytes, space_));
  }
  co_return {};
}

Task<Result<>> FragmentWriter::finish_file(OpenFile file, bool may_mix_windows) {
  FinishedSSTable table = file.writer.finish();
  table.info.summary->has_mixed_windows =
      may_mix_windows && get_time_window(table.info.min_timestamp, options_.compaction) !=
                             get_time_window(table.info.max_timestamp, options_.compaction);
  table.info.summary->has_only_paxos_state &= shard_.runtime.version_gate.is_active(5);
  table.info.epoch = options_.epoch;
  const WallTime now = get_guaranteed_upper_bound(shard_.runtime);
  table.info.overwrite_time = source_->has_overwrites() ? now : options_.overwrite_time;
  table.info.flush_time = std::min(now, options_.flush_time);
  std::ranges::copy_if(
      options_.flush_bounds, std::back_inserter(table.info.flush_bounds), [&](const FlushBound& bound) {
        return bound.time < table.info.flush_time && bound.min_timestamp > table.info.min_timestamp;
      });
  set_unrepaired_timestamps(shard_.runtime, options_.unrepaired_timestamps, table.info);
  CO_RETURN_IF_ERROR(co_await file.output.append(table.tail, space_));
  CO_ASSIGN_OR_RETURN(FilePin pin, co_await file.output.finish());
  CO_RETURN_IF_ERROR(co_await shard_.registry.complete_file(pin, table.info));
  finished_files_.push_back(std::move(pin));
  options_.report_progress();
  co_return {};
}

}  // namespace tabletdb::storage
