#include "replica/transfer/read_ahead_source.h"

#include <algorithm>

namespace tabletdb::replica {

namespace {

// Smaller reads are those of index nodes, which say nothing about the position of the scan.
constexpr std::size_t min_scan_read_bytes = 32 * kibibyte;
constexpr std::size_t max_blocks_per_file = 8;

}  // namespace

struct ReadAheadSource::Block {
  std::uint64_t offset = 0;
  std::uint64_t end_offset = 0;
  Semaphore::Permit permit;
  std::optional<Result<Bytes>> bytes;
  Condition fetched;
};

bool ReadAheadSource::try_prefetch_file() {
  if (file_.info.size_bytes > ReadAheadPool::block_bytes) {
    return false;
  }
  advance_window(0, 0);
  return true;
}

Task<Result<Bytes>> ReadAheadSource::read(std::uint64_t offset, std::size_t size) {
  const std::uint64_t end_offset = std::min(offset + size, file_.info.size_bytes);
  if (size >= min_scan_read_bytes) {
    advance_window(offset, end_offset);
  }
  Bytes bytes;
  while (offset < end_offset) {
    const auto next = std::ranges::upper_bound(blocks_, offset, {}, &Block::end_offset);
    const BlockPointer block = next == blocks_.end() ? nullptr : *next;
    const std::size_t previous_size = bytes.size();
    std::uint64_t part_bytes = 0;
    if (block && block->offset <= offset) {
      part_bytes = std::min(end_offset, block->end_offset) - offset;
      co_await block->fetched.wait_until([&] { return block->bytes.has_value(); });
      if (!*block->bytes) {
        co_return *block->bytes;
      }
      const Bytes& block_bytes = **block->bytes;
      bytes.append(block_bytes, std::min(offset - block->offset, block_bytes.size()), part_bytes);
    } else {
      part_bytes = (block ? std::min(end_offset, block->offset) : end_offset) - offset;
      CO_ASSIGN_OR_RETURN(const Bytes part, co_await file_.contents->read(offset, part_bytes));
      bytes += part;
    }
    if (bytes.size() < previous_size + part_bytes) {
      break;
    }
    offset += part_bytes;
  }
  co_return bytes;
}

Task<> ReadAheadSource::fetch_block(std::shared_ptr<storage::ByteSource> contents, BlockPointer block) {
  block->bytes = co_await contents->read(block->offset, block->end_offset - block->offset);
  block->fetched.notify_all();
}

void ReadAheadSource::advance_window(std::uint64_t offset, std::uint64_t end_offset) {
  if (!blocks_.empty() && blocks_.front()->offset > end_offset) {
    blocks_.clear();
  }
  std::erase_if(blocks_, [&](const BlockPointer& block) { return block->end_offset <= offset; });
  std::uint64_t next_offset = blocks_.empty() ? end_offset : std::max(end_offset, blocks_.back()->end_offset);
  while (next_offset < file_.info.size_bytes && blocks_.size() < max_blocks_per_file) {
    std::optional<Semaphore::Permit> permit = pool_.block_permits.try_acquire();
    if (!permit) {
      return;
    }
    auto block = std::make_shared<Block>(
        next_offset, std::min(next_offset + ReadAheadPool::block_bytes, file_.info.size_bytes),
        *std::move(permit));
    if (!pool_.tasks.spawn(fetch_block(file_.contents, block))) {
      return;
    }
    next_offset = block->end_offset;
    blocks_.push_back(std::move(block));
  }
}

}  // namespace tabletdb::replica
