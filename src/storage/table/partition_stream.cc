#include "storage/table/partition_stream.h"

#include <algorithm>
#include <forward_list>
#include <ranges>

#include "base/codec.h"
#include "model/overwrites.h"
#include "model/range_tombstones.h"
#include "model/reconcile.h"
#include "storage/table/slice_merger.h"

namespace tabletdb::storage {
namespace {

// Building all rows of a chunk is faster than building only those that conflict, if it has fewer rows than
// the first value, or more than one conflict for so many rows as the second.
constexpr std::size_t min_reconciled_row_count = 16;
constexpr std::size_t conflict_divisor = 3;

// The index of the first row of `slice` that is not before `bound`.
std::size_t find_slice_end(const RowSlice& slice, const std::optional<Bytes>& bound) {
  return bound && slice.first < slice.last ? slice.find_lower_bound(*bound) : slice.last;
}

// True if none of the rows of `slice` has a key of `block`. REQUIRES: `block` has one piece, with rows.
bool has_other_keys(const RowSlice& slice, const DataBlock& block) {
  const BytesColumn& keys = block.get_rows().clustering_keys;
  std::size_t index = 0;
  for (std::size_t row = slice.find_lower_bound(keys[0]); row < slice.last; ++row) {
    const BytesView key = slice.rows->clustering_keys[row];
    index = keys.find_lower_bound(key, index, keys.get_count());
    if (index < keys.get_count() && keys[index] == key) {
      return false;
    }
  }
  return true;
}

// One source of a merge, and the part of its current chunk that the merge has not taken yet.
struct MergeInput {
  std::unique_ptr<PartitionStream> stream;
  PartitionChunk chunk;
  std::span<Row> rows;
  ClusteringRange range;

  void set_chunk(PartitionChunk next) {
    chunk = std::move(next);
    rows = chunk.partition.rows;
    range = {};
  }

  // A clustering bound of the chunk's partition before which the input has no more data.
  [[nodiscard]] BytesView get_data_start() const {
    const Partition& partition = chunk.partition;
    if (chunk.offered_block != nullptr) {
      const DataBlock& block = *chunk.offered_block->outline;
      return block.has_header(0) ? BytesView() : block.get_data_start();
    }
    if (partition.deletion.is_present() || !partition.static_cells.empty() ||
        !partition.range_tombstones.empty()) {
      return {};
    }
    if (!rows.empty()) {
      return rows.front().clustering_key;
    }
    for (const RowSlice& slice : chunk.row_slices) {
      if (slice.first < slice.last) {
        return slice.get_first_key();
      }
    }
    return chunk.bound ? BytesView(*chunk.bound) : BytesView(range.end);
  }

  // True unless all further chunks of the input end after `block`, and have no data within it.
  [[nodiscard]] bool may_overlap(const DataBlock& block) const {
    const std::size_t piece = block.get_piece_count() - 1;
    const PartitionKey& key = chunk.partition.key;
    const auto order = std::pair(key.token, BytesView(key.bytes)) <=>
                       std::pair(block.get_token(piece), block.get_partition_key(piece));
    return order < 0 || (order == 0 && get_data_start() <= block.get_bounds().end);
  }

  // True if the input's data up to the end of `block` is in this chunk, needs no reconciling with the block,
  // and goes to other files, as the late rows of a time series do. REQUIRES: both begin in one partition.
  [[nodiscard]] bool is_separate_from(const DataBlock& block, const SeparationCheck& is_separate) const {
    const RowColumns& block_rows = block.get_rows();
    const Bytes& end = block.get_bounds().end;
    if (block.get_piece_count() != 1 || block.has_header(0) || block_rows.get_row_count() == 0 ||
        chunk.offered_block != nullptr || !chunk.partition.is_empty() ||
        (chunk.bound && *chunk.bound <= end)) {
      return false;
    }
    const TimeBounds times = block_rows.compute_times(0, block_rows.get_row_count()).bounds;
    return std::ranges::all_of(chunk.row_slices, [&](RowSlice slice) {
      slice.last = find_slice_end(slice, end);
      return slice.first == slice.last ||
             (is_separate(times, slice.estimate_times().bounds) && has_other_keys(slice, block));
    });
  }

  // REQUIRES: `bound` is not after chunk.bound.
  Partition take_until(const std::optional<Bytes>& bound, bool is_reversed) {
    Partition& partition = chunk.partition;
    if (!chunk.row_slices.empty()) {
      Partition taken{partition.key};
      for (RowSlice& slice : chunk.row_slices) {
        const std::size_t end = find_slice_end(slice, bound);
        slice.rows->append_rows(std::exchange(slice.first, end), end, taken.rows);
      }
      return taken;
    }
    if (bound == chunk.bound && range == ClusteringRange{}) {
      return std::move(partition);
    }
    ClusteringRange taken_range = range;
    std::span<Row> taken_rows = rows;
    if (bound) {
      const auto split = std::ranges::lower_bound(rows, *bound, {}, &Row::clustering_key);
      const std::span below(rows.begin(), split);
      const std::span above(split, rows.end());
      taken_rows = is_reversed ? above : below;
      rows = is_reversed ? below : above;
      (is_reversed ? taken_range.start : taken_range.end) = *bound;
      (is_reversed ? range.end : range.start) = *bound;
    }
    return {partition.key,
            partition.deletion,
            partition.static_cells,
            clip_range_tombstones(partition.range_tombstones, taken_range),
            {std::make_move_iterator(taken_rows.begin()), std::make_move_iterator(taken_rows.end())}};
  }
};

// Each step takes, from all inputs that are at the least partition key, the data up to their earliest bound.
class MergingStream final : public PartitionStream {
 public:
  MergingStream(std::vector<std::unique_ptr<PartitionStream>> sources, bool is_reversed,
                bool detects_overwrites, std::unique_ptr<DeferredSources> deferred = nullptr)
      : inputs_(sources.size()),
        deferred_(std::move(deferred)),
        is_reversed_(is_reversed),
        detects_overwrites_(detects_overwrites) {
    consumed_.reserve(sources.size());
    heap_.reserve(sources.size());
    for (std::size_t index = 0; index < sources.size(); ++index) {
      inputs_[index].stream = std::move(sources[index]);
      consumed_.push_back(&inputs_[index]);
    }
  }

  Task<Result<std::optional<PartitionChunk>>> read_chunk() override {
    do {
      for (MergeInput* input : consumed_) {
        CO_ASSIGN_OR_RETURN(std::optional<PartitionChunk> chunk, co_await input->stream->read_chunk());
        // A deferred source begins with empty chunks for the keys that the merge has passed.
        while (chunk && has_passed(chunk->bound)) {
          CO_ASSIGN_OR_RETURN(chunk, co_await input->stream->read_chunk());
        }
        has_overwrites_ |= detects_overwrites_ && input->stream->has_overwrites();
        if (chunk && !is_redundant(*chunk)) {
          input->set_chunk(*std::move(chunk));
          push_input(input);
        } else {
          input->stream.reset();  // Releases its file before the merge ends.
        }
      }
      consumed_.clear();
    } while (try_open_deferred_source() || !try_activate_inputs());
    if (active_.empty()) {
      co_return std::nullopt;
    }
    co_return consumed_.empty() ? merge_next_chunk() : consumed_.front()->chunk;
  }

  void skip_offered_block() override { consumed_.front()->stream->skip_offered_block(); }

  void set_chunk_format(ChunkFormat format) override {
    PartitionStream::set_chunk_format(format);
    for (const auto* inputs : {&consumed_, &heap_}) {
      for (const MergeInput* input : *inputs) {
        input->stream->set_chunk_format(format);
      }
    }
  }

  void set_separation_check(const SeparationCheck& is_separate) override { is_separate_ = is_separate; }

  [[nodiscard]] bool has_overwrites() const override { return has_overwrites_; }

 private:
  static const PartitionKey& get_key(const MergeInput* input) { return input->chunk.partition.key; }

  [[nodiscard]] const Bytes* find_deferred_bound() const {
    return deferred_ ? deferred_->find_next_bound() : nullptr;
  }

  [[nodiscard]] bool has_passed(const std::optional<Bytes>& bound) const {
    return passed_bound_ && !is_before(passed_bound_, bound, is_reversed_);
  }

  // True for an empty last chunk if a deferred source will yield another.
  [[nodiscard]] bool is_redundant(const PartitionChunk& chunk) const {
    return find_deferred_bound() != nullptr && !chunk.bound && chunk.row_slices.empty() &&
           chunk.partition.is_empty();
  }

  bool try_open_deferred_source() {
    const Bytes* bound = find_deferred_bound();
    if (bound == nullptr || (!heap_.empty() && !has_passed(*bound))) {
      return false;
    }
    MergeInput& input = deferred_inputs_.emplace_front(deferred_->open_next_source());
    input.stream->set_chunk_format(get_chunk_format());
    consumed_.push_back(&input);
    return true;
  }

  void push_input(MergeInput* input) {
    heap_.push_back(input);
    std::ranges::push_heap(heap_, std::greater(), get_key);
  }

  // Moves the inputs at the least partition key to active_. If one offers a block that needs no merge with
  // another, it becomes the only element of consumed_. Returns false if offers were declined, whose inputs
  // are then in consumed_.
  bool try_activate_inputs() {
    active_.clear();
    while (!heap_.empty() && (active_.empty() || get_key(heap_.front()) == get_key(active_.front()))) {
      std::ranges::pop_heap(heap_, std::greater(), get_key);
      active_.push_back(heap_.back());
      heap_.pop_back();
    }
    const auto has_offer = [](const MergeInput* input) { return input->chunk.offered_block != nullptr; };
    if (std::ranges::none_of(active_, has_offer)) {
      return true;
    }
    const auto ends_before = [](const MergeInput& input, const MergeInput& other) {
      const DataBlock& block = *input.chunk.offered_block->outline;
      return block.get_token(block.get_piece_count() - 1) < get_key(&other).token;
    };
    const auto is_disjoint = [&](const MergeInput* input) {
      const auto overlaps_block = [&](const MergeInput* other) {
        return other != input && other->may_overlap(*input->chunk.offered_block->outline);
      };
      const auto needs_merge = [&](const MergeInput* other) {
        return overlaps_block(other) &&
               !(is_separate_ && other->is_separate_from(*input->chunk.offered_block->outline, is_separate_));
      };
      return has_offer(input) && std::ranges::none_of(active_, needs_merge) &&
             (heap_.empty() || ends_before(*input, *heap_.front()) ||
              std::ranges::none_of(heap_, overlaps_block));
    };
    const auto disjoint = std::ranges::find_if(active_, is_disjoint);
    const bool can_forward = disjoint != active_.end();
    for (MergeInput* input : active_) {
      if (can_forward ? input == *disjoint : has_offer(input)) {
        consumed_.push_back(input);
      } else {
        push_input(input);
      }
    }
    return can_forward;
  }

  // Merges and clears pieces_.
  Partition reconcile_pieces(PartitionChunk& merged) {
    for (const Partition& piece : pieces_) {
      merged.hidden_bytes += estimate_row_bytes(piece);
    }
    has_overwrites_ = has_overwrites_ || (detects_overwrites_ && has_overwritten_values(pieces_));
    Partition partition = merge_pieces(pieces_);
    merged.hidden_bytes -= estimate_row_bytes(partition);
    return partition;
  }

  // Takes the rows before merged.bound, if the active inputs have only slices, and few rows need reconciling.
  bool try_take_slices(PartitionChunk& merged) {
    if (std::ranges::any_of(active_,
                            [](const MergeInput* input) { return !input->chunk.partition.is_empty(); })) {
      return false;
    }
    std::size_t row_count = 0;
    for (const MergeInput* input : active_) {
      for (const RowSlice& slice : input->chunk.row_slices) {
        if (const std::size_t end = find_slice_end(slice, merged.bound); end > slice.first) {
          slice_merger_.add_slice({slice.rows, slice.first, end});
          row_count += end - slice.first;
        }
      }
    }
    // In other formats, a slice has only inserted rows, which a reconciled one need not be.
    const bool can_reconcile =
        get_chunk_format() == ChunkFormat::blocks && row_count >= min_reconciled_row_count;
    if (!slice_merger_.try_merge(can_reconcile ? row_count / conflict_divisor : 0, merged.row_slices)) {
      return false;
    }
    if (slice_merger_.has_conflicts()) {
      pieces_ = slice_merger_.build_conflicting_rows();
      slice_merger_.resolve_conflicts(reconcile_pieces(merged).rows, merged.row_slices);
    }
    for (MergeInput* input : active_) {
      for (RowSlice& slice : input->chunk.row_slices) {
        slice.first = find_slice_end(slice, merged.bound);
      }
    }
    merged.partition.key = get_key(active_.front());
    return true;
  }

  PartitionChunk merge_next_chunk() {
    PartitionChunk merged;
    std::optional<Bytes>& bound = merged.bound;
    if (const Bytes* deferred_bound = find_deferred_bound()) {
      bound = *deferred_bound;
    }
    for (const MergeInput* input : active_) {
      if (is_before(input->chunk.bound, bound, is_reversed_)) {
        bound = input->chunk.bound;
      }
    }
    if (!try_take_slices(merged)) {
      for (MergeInput* input : active_) {
        pieces_.push_back(input->take_until(bound, is_reversed_));
        merged.hidden_bytes += std::exchange(input->chunk.hidden_bytes, 0);
      }
      merged.partition = reconcile_pieces(merged);
    }
    if (deferred_) {
      passed_bound_ = bound;
    }
    for (MergeInput* input : active_) {
      if (input->chunk.bound == bound) {
        consumed_.push_back(input);
      } else {
        push_input(input);
      }
    }
    return merged;
  }

  std::vector<MergeInput> inputs_;
  std::unique_ptr<DeferredSources> deferred_;
  std::forward_list<MergeInput> deferred_inputs_;
  std::optional<Bytes> passed_bound_;  // Of the last chunk. Set only with deferred_.
  bool is_reversed_;
  bool detects_overwrites_;
  bool has_overwrites_ = false;
  SeparationCheck is_separate_;
  std::vector<MergeInput*> consumed_;  // Need their next chunk. It is read only when the caller goes on.
  std::vector<MergeInput*> heap_;
  std::vector<MergeInput*> active_;
  SliceMerger slice_merger_;  // These two are members only to reuse their capacity.
  std::vector<Partition> pieces_;
};

}  // namespace

std::size_t estimate_row_bytes(const Partition& partition) {
  std::size_t row_bytes = 0;
  for (const Row& row : partition.rows) {
    row_bytes += estimate_size(row);
  }
  return row_bytes;
}

void encode_custom(ByteWriter& writer, const PartitionChunk& chunk) {
  encode_value(writer, chunk.partition);
  encode_value(writer, chunk.bound);
}

void decode_custom(ByteReader& reader, PartitionChunk& chunk) {
  decode_value(reader, chunk.partition);
  decode_value(reader, chunk.bound);
}

void PartitionChunk::expand_row_slices() {
  for (const RowSlice& slice : row_slices) {
    slice.rows->append_rows(slice.first, slice.last, partition.rows);
  }
  row_slices.clear();
}

Partition merge_pieces(std::vector<Partition>& pieces) {
  std::ranges::sort(pieces, {}, [](const Partition& piece) {
    if (!piece.rows.empty()) {
      return BytesView(piece.rows.front().clustering_key);
    }
    return piece.range_tombstones.empty() ? BytesView()
                                          : BytesView(piece.range_tombstones.front().range.start);
  });
  Partition merged = std::move(pieces.front());
  for (Partition& piece : std::span(pieces).subspan(1)) {
    merge_partition(merged, std::move(piece));
  }
  pieces.clear();
  return merged;
}

std::unique_ptr<PartitionStream> merge_streams(std::vector<std::unique_ptr<PartitionStream>> sources,
                                               bool is_reversed, std::unique_ptr<DeferredSources> deferred) {
  if (sources.size() == 1 && !deferred) {
    return std::move(sources.front());
  }
  return std::make_unique<MergingStream>(std::move(sources), is_reversed, false, std::move(deferred));
}

std::unique_ptr<PartitionStream> merge_streams_detecting_overwrites(
    std::vector<std::unique_ptr<PartitionStream>> sources) {
  if (sources.size() == 1) {
    return std::move(sources.front());
  }
  return std::make_unique<MergingStream>(std::move(sources), false, true);
}

}  // namespace tabletdb::storage
