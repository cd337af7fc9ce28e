#include "storage/read/result_builder.h"

#include "model/reconcile.h"

namespace tabletdb::storage {
namespace {

class ResultBuilder {
 public:
  ResultBuilder(const ReadCommand& command, std::function<void(Partition&)> filter)
      : command_(command), filter_(std::move(filter)), result_{.is_reversed = command.is_reversed} {}

  // Returns false when the result is complete.
  bool add_chunk(PartitionChunk chunk) {
    Partition& partition = chunk.partition;
    if (command_.min_timestamp != no_timestamp) {
      remove_older_rows(chunk);
    }
    if (!chunk.row_slices.empty() && !try_pack_slices(chunk)) {
      chunk.expand_row_slices();
    }
    if (!partition.is_empty() && !std::exchange(has_data_, true)) {
      header_bytes_ = estimate_header_size(partition);
    }
    has_rows_ = has_rows_ || !partition.rows.empty();
    count_rows(chunk);
    for (const RangeTombstone& tombstone : partition.range_tombstones) {
      byte_count_ += estimate_size(tombstone);
    }
    if (!chunk.bound && !has_rows_ && has_data_) {
      ++row_count_;
    }
    // Every page repeats the header, so a large one would leave no room for rows if it counted first.
    byte_count_ += chunk.bound ? 0 : std::exchange(header_bytes_, 0);
    hidden_bytes_ += chunk.hidden_bytes;
    const bool is_end = !chunk.bound && command_.partition_key;
    if (!is_end && is_limit_reached()) {
      result_.stopped_at = {partition.key.token, partition.key.bytes, chunk.bound};
    }
    if (filter_) {
      filter_(partition);
    }
    if (!partition.is_empty()) {
      result_.pack_rows(partition_, std::exchange(partition.rows, {}));
      add_header_piece(std::move(partition));
    }
    if (!chunk.bound) {
      finish_partition();
    }
    return !is_end && !result_.stopped_at;
  }

  // Slices cost a memtable a copy of its rows, which a short read would not recover.
  [[nodiscard]] bool prefers_slices() const {
    return !command_.is_reversed && !filter_ && row_count_ >= min_row_count_for_slices;
  }

  PackedResult finish() {
    finish_partition();
    return std::move(result_);
  }

 private:
  static constexpr std::size_t min_row_count_for_slices = 32;
  // Bounds the work of a read whose rows are hidden, and so reach no other limit.
  static constexpr std::size_t max_hidden_bytes = 16 * mebibyte;

  [[nodiscard]] bool is_limit_reached() const {
    return row_count_ >= command_.row_limit || byte_count_ >= command_.byte_limit ||
           hidden_bytes_ >= max_hidden_bytes + command_.byte_limit;
  }

  // The removed rows count towards row_limit, which so bounds the work of a read.
  void remove_older_rows(PartitionChunk& chunk) {
    row_count_ += chunk.partition.rows.size();
    remove_older_data(chunk.partition, command_.min_timestamp);
    row_count_ -= chunk.partition.rows.size();
    for (const RowSlice& slice : std::exchange(chunk.row_slices, {})) {
      for (std::size_t first = slice.first; first < slice.last;) {
        std::size_t last = first;
        while (last < slice.last && slice.rows->get_liveness(last).timestamp >= command_.min_timestamp) {
          ++last;
        }
        if (last > first) {
          chunk.row_slices.push_back({slice.rows, first, last});
        }
        row_count_ += last < slice.last ? 1 : 0;
        first = last + 1;
      }
    }
  }

  // Takes all rows of the slices without building them, unless they reach a limit.
  bool try_pack_slices(const PartitionChunk& chunk) {
    std::size_t row_count = 0;
    std::size_t row_bytes = 0;
    for (const RowSlice& slice : chunk.row_slices) {
      row_count += slice.last - slice.first;
      row_bytes += slice.estimate_size();
    }
    if (row_count_ + row_count >= command_.row_limit || byte_count_ + row_bytes >= command_.byte_limit) {
      return false;
    }
    for (const RowSlice& slice : chunk.row_slices) {
      slice.pack_rows(partition_.rows);
    }
    if (pieces_.empty()) {
      pieces_.push_back(chunk.partition);
    }
    if (!std::exchange(has_data_, true)) {
      header_bytes_ = estimate_header_size(chunk.partition);
    }
    has_rows_ = true;
    row_count_ += row_count;
    byte_count_ += row_bytes;
    partition_.row_count += row_count;
    result_.estimated_bytes += row_bytes;
    return true;
  }

  // Counts the rows in read order, and ends the chunk after the one that reaches a limit.
  void count_rows(PartitionChunk& chunk) {
    const std::vector<Row>& rows = chunk.partition.rows;
    const bool is_reversed = command_.is_reversed;
    for (std::size_t count = 1; count <= rows.size(); ++count) {
      const Row& row = rows[is_reversed ? rows.size() - count : count - 1];
      ++row_count_;
      byte_count_ += estimate_size(row);
      if (is_limit_reached() && (count < rows.size() || chunk.bound)) {
        chunk.bound = get_position_after_row({}, row.clustering_key, is_reversed).clustering_bound;
        return clip_partition(chunk.partition, get_range_before(*chunk.bound, is_reversed));
      }
    }
  }

  // Every chunk repeats the partition tombstone and the static cells, so only the first piece keeps those.
  void add_header_piece(Partition piece) {
    if (!pieces_.empty()) {
      merge_partition(pieces_.front(),
                      {piece.key, std::exchange(piece.deletion, {}), std::exchange(piece.static_cells, {})});
    }
    if (pieces_.empty() || !piece.is_empty()) {
      pieces_.push_back(std::move(piece));
    }
  }

  void finish_partition() {
    if (!pieces_.empty()) {
      partition_.header = merge_pieces(pieces_);
      result_.add_partition(std::exchange(partition_, {}));
    }
    has_data_ = false;
    has_rows_ = false;
  }

  const ReadCommand& command_;
  std::function<void(Partition&)> filter_;
  PackedResult result_;
  PackedPartition partition_;
  std::vector<Partition> pieces_;  // Of the header of partition_.
  bool has_data_ = false;
  bool has_rows_ = false;
  std::size_t row_count_ = 0;
  std::size_t byte_count_ = 0;
  std::size_t header_bytes_ = 0;  // Of partition_. They count when it ends.
  std::size_t hidden_bytes_ = 0;
};

}  // namespace

Task<Result<PackedResult>> collect_packed_result(PartitionStream& stream, const ReadCommand& command,
                                                 std::function<void(Partition&)> filter,
                                                 std::function<Result<>()> check_deadline) {
  ResultBuilder builder(command, std::move(filter));
  bool has_enabled_slices = false;
  while (true) {
    CO_ASSIGN_OR_RETURN(std::optional<PartitionChunk> chunk, co_await stream.read_chunk());
    if (!chunk || !builder.add_chunk(*std::move(chunk))) {
      co_return builder.finish();
    }
    if (check_deadline) {
      CO_RETURN_IF_ERROR(check_deadline());
    }
    if (builder.prefers_slices() && !std::exchange(has_enabled_slices, true)) {
      stream.enable_row_slices();
    }
  }
}

}  // namespace tabletdb::storage
