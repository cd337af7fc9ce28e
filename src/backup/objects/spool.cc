#include "backup/objects/spool.h"

#include <xxhash.h>

#include "backup/jobs/running_job.h"
#include "storage/files/file_registry.h"
#include "storage/shard_storage.h"

namespace tabletdb::backup {

namespace {

constexpr std::size_t spool_block_bytes = 256 * kibibyte;
// The balancer does not move tablets to make up for the spool, so more would delay the leader's relief.
constexpr std::uint64_t spool_disk_divisor = 200;
// The shares of the shard's memory: normally, beyond that share of the disk, and while the disk is full or
// fails.
constexpr std::uint64_t spool_memory_divisor = 64;
constexpr std::uint64_t large_spool_memory_divisor = 8;
constexpr std::uint64_t unwritable_spool_memory_divisor = 4;

std::uint32_t compute_extent_checksum(BytesView bytes) {
  return static_cast<std::uint32_t>(XXH3_64bits(bytes.data(), bytes.size()));
}

}  // namespace

Spool::Extent Spool::append(BytesView bytes) {
  if (blocks_.empty() || blocks_.back().contents.size() + bytes.size() > spool_block_bytes) {
    blocks_.emplace_back().contents.reserve(std::max(spool_block_bytes, bytes.size()));
  }
  Bytes& contents = blocks_.back().contents;
  const Extent extent{static_cast<std::uint32_t>(blocks_.size() - 1),
                      static_cast<std::uint32_t>(contents.size()), static_cast<std::uint32_t>(bytes.size()),
                      compute_extent_checksum(bytes)};
  contents += bytes;
  memory_bytes_ += bytes.size();
  return extent;
}

bool Spool::has_excess_block() const {
  const bool is_large = file_bytes_ >= storage_.get_budget().get_capacity_bytes() / spool_disk_divisor;
  const std::uint64_t divisor = is_large ? large_spool_memory_divisor : spool_memory_divisor;
  return memory_bytes_ > storage_.get_memory_limit_bytes() / divisor &&
         written_block_count_ + 1 < blocks_.size();
}

Task<Result<>> Spool::spill() {
  CO_RETURN_IF_ERROR(read_outcome_);
  if (!has_excess_block()) {
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(const auto lock, co_await spill_mutex_.acquire());
  const Result<> result = co_await write_excess_blocks();
  if (result || job_ == nullptr) {
    co_return result;
  }
  co_return co_await job_->retry([this] { return write_excess_blocks(); });
}

Task<Result<>> Spool::write_excess_blocks() {
  Result<> result;
  while (result && has_excess_block()) {
    result = co_await write_oldest_block();
  }
  if (!result && memory_bytes_ > storage_.get_memory_limit_bytes() / unwritable_spool_memory_divisor) {
    co_return make_error(
        result.error().code == ErrorCode::disk_full ? ErrorCode::disk_full : ErrorCode::invalid_argument,
        "the file lists take {} bytes of the leader's memory, and its disk does not accept them: {}",
        memory_bytes_, result.error());
  }
  co_return {};
}

Task<Result<>> Spool::write_oldest_block() {
  Block& block = blocks_[written_block_count_];
  const std::uint64_t allocated_bytes = storage::round_up_to_blocks(block.contents.size());
  storage::SpaceReservation space(storage_.get_budget(), storage::SpacePriority::recovery);
  CO_RETURN_IF_ERROR(space.grow(allocated_bytes));
  if (!file_) {
    // If a crash leaves the name, the next start removes it as an SSTable that the manifest does not list.
    file_id_ = FileId::generate(runtime_.random);
    const std::string path = storage_.get_file_registry().get_path(file_id_);
    CO_ASSIGN_OR_RETURN(file_, co_await runtime_.file_system.open_file(path, OpenMode::create_new));
    CO_RETURN_IF_ERROR(co_await runtime_.file_system.remove_file(path));
  }
  CO_RETURN_IF_ERROR(co_await file_->write(file_bytes_, block.contents));
  runtime_.sync_points.mark("backup.spool_block_written");
  block.charge = storage_.get_budget().add_charge({file_id_, written_block_count_++, allocated_bytes}, space);
  block.file_offset = std::exchange(file_bytes_, file_bytes_ + allocated_bytes);
  memory_bytes_ -= block.contents.size();
  Bytes().swap(block.contents);
  co_return {};
}

Task<Result<Bytes>> Spool::read(Extent extent) {
  const Block& block = blocks_[extent.block_index];
  if (extent.block_index >= written_block_count_) {
    co_return block.contents.substr(extent.offset, extent.size);
  }
  Result<Bytes> bytes = co_await file_->read(block.file_offset + extent.offset, extent.size);
  if (!bytes || compute_extent_checksum(*bytes) != extent.checksum) {
    read_outcome_ =
        make_error(ErrorCode::corruption, "a file list cannot be read back from the leader's disk: {}",
                   bytes ? "it does not match its checksum" : bytes.error().message);
    co_return std::unexpected(read_outcome_.error());
  }
  co_return bytes;
}

Task<> Spool::close() {
  if (file_) {
    co_await file_->close();
  }
  blocks_.clear();
}

}  // namespace tabletdb::backup
