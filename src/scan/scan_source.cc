#include "scan/scan_source.h"

#include "model/reconcile.h"

namespace tabletdb::scan {

void ScanSource::advance() {
  if (batch_ && piece_ + 1 < batch_->get_block().get_piece_count()) {
    return select_piece(piece_ + 1);
  }
  has_piece_ = false;
  partition_key_ = {};
  piece_bytes_ = 0;
  if (batch_) {
    pool_.return_batch(std::move(batch_));
    token_ = blocks_->has_block() ? blocks_->get_first_token() : token_;
  }
}

void ScanSource::select_piece(std::size_t piece) {
  const storage::DataBlock& block = batch_->get_block();
  has_piece_ = true;
  piece_ = piece;
  token_ = block.get_token(piece);
  partition_key_ = block.get_partition_key(piece);
  header_ = block.has_header(piece) ? &headers_[next_header_index_++] : nullptr;
  start_bound_ = piece == 0 ? BytesView(block.get_bounds().start) : BytesView();
  bound_ = piece + 1 == block.get_piece_count() ? BytesView(block.get_bounds().end) : partition_end_bound;
  std::tie(row, end_row) = block.get_piece_rows(piece);
  first_row_ = row;
}

Task<Result<bool>> ScanSource::load_piece() {
  if (memtable_) {
    co_return co_await load_chunk();
  }
  if (blocks_->has_block()) {
    CO_RETURN_IF_ERROR(decode_block());
    co_return true;
  }
  CO_ASSIGN_OR_RETURN(const bool has_blocks, co_await read_blocks());
  if (has_blocks) {
    token_ = blocks_->get_first_token();
  } else {
    blocks_.reset();
    headers_ = {};
  }
  co_return has_blocks;
}

Task<Result<bool>> ScanSource::read_blocks() {
  if (!std::exchange(is_file_open_, true)) {
    CO_ASSIGN_OR_RETURN(const ClusteringRange bounds, co_await blocks_->open());
    const auto is_outside = [&](const ClusteringRange& range) { return range.intersect(bounds).is_empty(); };
    if (std::ranges::all_of(plan_.clustering_ranges, is_outside)) {
      co_return false;
    }
  }
  co_return co_await blocks_->read_blocks();
}

Result<> ScanSource::decode_block() {
  storage::DeferredColumns deferred;
  ASSIGN_OR_RETURN(storage::EncodedBlock block, blocks_->take_block(deferred));
  std::optional<std::vector<Partition>> headers = block.outline->read_headers();
  if (!headers) {
    return blocks_->make_block_error();
  }
  headers_ = *std::move(headers);
  next_header_index_ = 0;
  piece_bytes_ = block.outline->get_memory_bytes();
  batch_ = pool_.take_batch();
  batch_->set_block(std::move(block), deferred, min_expiry_time_);
  select_piece(0);
  while (has_piece_ && token_ < plan_.request.first_token) {
    advance();
  }
  return {};
}

Task<Result<bool>> ScanSource::load_chunk() {
  CO_ASSIGN_OR_RETURN(std::optional<storage::PartitionChunk> chunk, co_await memtable_->read_chunk());
  if (!chunk) {
    memtable_.reset();
    chunk_ = {};
    co_return false;
  }
  chunk_ = *std::move(chunk);
  const Partition& partition = chunk_.partition;
  token_ = partition.key.token;
  partition_key_ = partition.key.bytes;
  const bool has_header = partition.deletion.is_present() || !partition.static_cells.empty() ||
                          !partition.range_tombstones.empty();
  header_ = has_header ? &partition : nullptr;
  bound_ = chunk_.bound ? BytesView(*chunk_.bound) : partition_end_bound;
  row = 0;
  end_row = partition.rows.size();
  has_piece_ = true;
  piece_bytes_ = estimate_size(partition);
  co_return true;
}

// The merge mostly takes few rows or all, so the search tries the last row, and then doubles its step.
std::size_t ScanSource::find_row(BytesView key, std::size_t end) const {
  const auto is_before = [&](std::size_t index) { return get_row_key(index) < key; };
  if (row == end || key <= start_bound_) {
    return row;
  }
  if (key >= bound_ || is_before(end - 1)) {
    return end;
  }
  std::size_t first = row;
  std::size_t step = 1;
  for (; first + step < end && is_before(first + step - 1); step *= 4) {
    first += step;
  }
  return *std::ranges::partition_point(std::views::iota(first, std::min(first + step, end) - 1), is_before);
}

void ScanSource::read_row(std::size_t index, bool has_all_cells, Row& output) {
  if (batch_) {
    batch_->read_row(index, has_all_cells, output);
  } else {
    output = chunk_.partition.rows[index];
  }
}

}  // namespace tabletdb::scan
