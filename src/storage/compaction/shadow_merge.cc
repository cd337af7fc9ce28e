#include "storage/compaction/shadow_merge.h"

#include "model/reconcile.h"
#include "storage/files/file_stream.h"
#include "storage/read/filter_stream.h"

namespace tabletdb::storage {

namespace {

void remove_newer_data(Partition& partition, Timestamp last_timestamp) {
  const auto clear_if_newer = [&](auto& stamped) {
    if (stamped.timestamp > last_timestamp) {
      stamped = {};
    }
  };
  // A row needs its original key for as long as it lasts.
  const auto is_newer = [&](const Cell& cell) {
    return cell.liveness.timestamp > last_timestamp && cell.column != original_key_column;
  };
  clear_if_newer(partition.deletion);
  std::erase_if(partition.static_cells, is_newer);
  std::erase_if(partition.range_tombstones,
                [&](const RangeTombstone& range) { return range.deletion.timestamp > last_timestamp; });
  for (Row& row : partition.rows) {
    clear_if_newer(row.marker);
    clear_if_newer(row.deletion);
    std::erase_if(row.cells, is_newer);
  }
  remove_empty_rows(partition);
}

// What an edit does to all data within some TimeBounds.
enum class EditEffect : std::uint8_t { none, removal, unknown };

// Edits each chunk of another stream. It builds the rows of a slice or block only if the effect is unknown.
class TimeFilterStream final : public PartitionStream {
 public:
  TimeFilterStream(std::unique_ptr<PartitionStream> source, std::function<void(Partition&)> edit,
                   std::function<EditEffect(const TimeBounds&)> predict_effect)
      : source_(std::move(source)), edit_(std::move(edit)), predict_effect_(std::move(predict_effect)) {}

  Task<Result<std::optional<PartitionChunk>>> read_chunk() override {
    while (true) {
      CO_ASSIGN_OR_RETURN(std::optional<PartitionChunk> chunk, co_await source_->read_chunk());
      if (!chunk) {
        co_return chunk;
      }
      if (chunk->offered_block == nullptr) {
        edit_chunk(*chunk);
        co_return chunk;
      }
      const DataBlock& block = *chunk->offered_block->outline;
      const std::optional<BlockSummary> summary = block.compute_summary();
      const EditEffect effect = summary ? predict_effect_(summary->times.bounds) : EditEffect::unknown;
      if (effect == EditEffect::none) {
        co_return chunk;
      }
      if (effect == EditEffect::removal) {
        // An empty chunk lets the consumer check for cancellation.
        PartitionChunk empty{{block.copy_key(block.get_piece_count() - 1)}};
        if (block.get_bounds().end != ClusteringRange{}.end) {
          empty.bound = block.get_bounds().end;
        }
        source_->skip_offered_block();
        co_return empty;
      }
    }
  }
  void set_chunk_format(ChunkFormat format) override { source_->set_chunk_format(format); }
  void skip_offered_block() override { source_->skip_offered_block(); }
  void set_separation_check(const SeparationCheck& is_separate) override {
    source_->set_separation_check(is_separate);
  }
  [[nodiscard]] bool has_overwrites() const override { return source_->has_overwrites(); }

 private:
  void edit_chunk(PartitionChunk& chunk) const {
    bool needs_rows = false;
    for (RowSlice& slice : std::exchange(chunk.row_slices, {})) {
      EditEffect effect = predict_effect_(slice.estimate_times().bounds);
      if (effect == EditEffect::unknown) {
        effect = predict_effect_(slice.compute_times().bounds);
      }
      needs_rows |= effect == EditEffect::unknown;
      if (effect != EditEffect::removal) {
        chunk.row_slices.push_back(std::move(slice));
      }
    }
    if (needs_rows) {
      chunk.expand_row_slices();
    }
    edit_(chunk.partition);
  }

  std::unique_ptr<PartitionStream> source_;
  std::function<void(Partition&)> edit_;
  std::function<EditEffect(const TimeBounds&)> predict_effect_;
};

}  // namespace

Task<Result<std::vector<FilePin>>> select_overlapping_shadows(SSTableReader& reader,
                                                              std::vector<FilePin> inputs,
                                                              std::vector<FilePin> shadows,
                                                              std::stop_token stop) {
  const auto load_bounds = [&](const FilePin& file) -> Task<Result<ClusteringRange>> {
    CO_RETURN_IF_ERROR(check_stop(stop));
    co_await maybe_yield();
    co_return co_await reader.load_clustering_bounds(create_byte_source(file.clone(FileHolder::compaction)),
                                                     file.get_info());
  };
  ClusteringRange input_bounds{ClusteringRange{}.end, Bytes()};
  for (const FilePin& input : inputs) {
    CO_ASSIGN_OR_RETURN(const ClusteringRange bounds, co_await load_bounds(input));
    input_bounds = {std::min(input_bounds.start, bounds.start), std::max(input_bounds.end, bounds.end)};
    if (input_bounds == ClusteringRange{}) {
      co_return shadows;
    }
  }
  std::vector<FilePin> overlapping;
  for (FilePin& shadow : shadows) {
    CO_ASSIGN_OR_RETURN(const ClusteringRange bounds, co_await load_bounds(shadow));
    if (!bounds.intersect(input_bounds).is_empty()) {
      overlapping.push_back(std::move(shadow));
    }
  }
  co_return overlapping;
}

std::unique_ptr<PartitionStream> merge_with_shadows(std::vector<std::unique_ptr<PartitionStream>> inputs,
                                                    std::vector<std::unique_ptr<PartitionStream>> shadows,
                                                    Timestamp max_input_timestamp) {
  const auto is_newer = [=](const TimeBounds& bounds) { return bounds.min_timestamp > max_input_timestamp; };
  for (std::unique_ptr<PartitionStream>& shadow : shadows) {
    inputs.push_back(std::make_unique<TimeFilterStream>(
        std::move(shadow),
        [=](Partition& partition) {
          remove_values_if(
              partition, [=](const Liveness& liveness) { return liveness.timestamp <= max_input_timestamp; });
        },
        [=](const TimeBounds& bounds) { return is_newer(bounds) ? EditEffect::none : EditEffect::unknown; }));
  }
  return std::make_unique<TimeFilterStream>(
      merge_streams_detecting_overwrites(std::move(inputs)),
      [=](Partition& partition) { remove_newer_data(partition, max_input_timestamp); },
      [=](const TimeBounds& bounds) {
        if (is_newer(bounds)) {
          return EditEffect::removal;
        }
        return bounds.max_timestamp <= max_input_timestamp ? EditEffect::none : EditEffect::unknown;
      });
}

}  // namespace tabletdb::storage
