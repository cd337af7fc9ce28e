#include "storage/table/partition_stream.h"

#include <algorithm>
#include <forward_list>
#include <ranges>

#include "base/codec.h"
#include "model/overwrites.h"
#include "model/range_tombstones.h"
#include "model/reconcile.h"

namespace tabletdb::storage {
namespace {

// REQUIRES: both have `row_count` rows or more.
bool have_equal_first_rows(const RowSlice& left, const RowSlice& right, std::size_t row_count) {
  const auto have_equal_values = [&](const BytesColumn& left_values, const BytesColumn& right_values) {
    return std::ranges::all_of(std::views::iota(0UZ, row_count), [&](std::size_t index) {
      return left_values[left.first + index] == right_values[right.first + index];
    });
  };
  const auto are_columns_equal = [&](const auto& left_column, const auto& right_column) {
    return left_column.id == right_column.id && have_equal_values(left_column.values, right_column.values);
  };
  return have_equal_values(left.rows->clustering_keys, right.rows->clustering_keys) &&
         std::ranges::equal(left.get_markers().first(row_count), right.get_markers().first(row_count)) &&
         std::ranges::equal(left.rows->columns, right.rows->columns, are_columns_equal);
}

// Makes the slices ascending and disjoint. Fails unless they overlap only in equal rows, as the replicas that
// a rebuild merges do. REQUIRES: none is empty.
bool try_order_slices(auto& slices) {
  std::ranges::sort(slices, {}, &RowSlice::get_first_key);
  RowSlice furthest;  // The slice with the greatest last key so far, with the rows that were cut from it.
  for (RowSlice& slice : slices) {
    std::size_t duplicate_count = 0;
    if (furthest.rows && furthest.get_last_key() >= slice.get_first_key()) {
      furthest.first = furthest.rows->clustering_keys.find_lower_bound(slice.get_first_key(), furthest.first,
                                                                       furthest.last);
      duplicate_count = std::min(furthest.last - furthest.first, slice.last - slice.first);
      if (!have_equal_first_rows(furthest, slice, duplicate_count)) {
        return false;
      }
    }
    if (slice.first + duplicate_count < slice.last) {
      furthest = slice;
    }
    slice.first += duplicate_count;
  }
  const auto is_empty = [](const RowSlice& slice) { return slice.first == slice.last; };
  slices.erase(std::ranges::remove_if(slices, is_empty).begin(), slices.end());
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

  // REQUIRES: `bound` is not after chunk.bound.
  Partition take_until(const std::optional<Bytes>& bound, bool is_reversed) {
    Partition& partition = chunk.partition;
    if (!chunk.row_slices.empty()) {
      chunk.expand_row_slices();
      rows = partition.rows;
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
    } while (try_open_deferred_source());
    if (heap_.empty()) {
      co_return std::nullopt;
    }
    co_return merge_next_chunk();
  }

  void enable_row_slices() override {
    PartitionStream::enable_row_slices();
    for (const auto* inputs : {&consumed_, &heap_}) {
      for (const MergeInput* input : *inputs) {
        input->stream->enable_row_slices();
      }
    }
  }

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
    if (has_row_slices()) {
      input.stream->enable_row_slices();
    }
    consumed_.push_back(&input);
    return true;
  }

  void push_input(MergeInput* input) {
    heap_.push_back(input);
    std::ranges::push_heap(heap_, std::greater(), get_key);
  }

  // Takes the rows before merged.bound, if the active inputs have only slices, and those do not interleave.
  bool try_concatenate_slices(PartitionChunk& merged) {
    if (std::ranges::any_of(active_,
                            [](const MergeInput* input) { return !input->chunk.partition.is_empty(); })) {
      return false;
    }
    const auto find_end = [&](const RowSlice& slice) {
      return merged.bound
                 ? slice.rows->clustering_keys.find_lower_bound(*merged.bound, slice.first, slice.last)
                 : slice.last;
    };
    auto& slices = merged.row_slices;
    slices.reserve(active_.size());
    for (const MergeInput* input : active_) {
      for (const RowSlice& slice : input->chunk.row_slices) {
        if (const std::size_t end = find_end(slice); end > slice.first) {
          slices.push_back({slice.rows, slice.first, end});
        }
      }
    }
    if (!try_order_slices(slices)) {
      slices.clear();
      return false;
    }
    for (MergeInput* input : active_) {
      for (RowSlice& slice : input->chunk.row_slices) {
        slice.first = find_end(slice);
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
    active_.clear();
    while (!heap_.empty() && (active_.empty() || get_key(heap_.front()) == get_key(active_.front()))) {
      std::ranges::pop_heap(heap_, std::greater(), get_key);
      active_.push_back(heap_.back());
      heap_.pop_back();
      if (is_before(active_.back()->chunk.bound, bound, is_reversed_)) {
        bound = active_.back()->chunk.bound;
      }
    }
    if (deferred_) {
      passed_bound_ = bound;
    }
    if (!try_concatenate_slices(merged)) {
      for (MergeInput* input : active_) {
        pieces_.push_back(input->take_until(bound, is_reversed_));
        merged.hidden_bytes +=
            std::exchange(input->chunk.hidden_bytes, 0) + estimate_row_bytes(pieces_.back());
      }
      has_overwrites_ = has_overwrites_ || (detects_overwrites_ && has_overwritten_values(pieces_));
      merged.partition = merge_pieces(pieces_);
      merged.hidden_bytes -= estimate_row_bytes(merged.partition);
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
  std::vector<MergeInput*> consumed_;  // Need their next chunk. It is read only when the caller goes on.
  std::vector<MergeInput*> heap_;
  std::vector<MergeInput*> active_;  // These two are members only to reuse their capacity.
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
    slice.append_rows(partition.rows);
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
