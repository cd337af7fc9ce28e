#include "replica/transfer/file_fetcher.h"

#include "replica/transfer/snapshot_io.h"

namespace tabletdb::replica {

namespace {

// Rebuilds go first, because they restore redundancy.
constexpr Duration rebuild_rank_offset = 60s;
constexpr Duration rank_offset_per_permille = 10ms;
// One write to the disk. The blocks in memory let the link go on during a sync, and stop it for a slow disk.
constexpr std::uint64_t fetch_block_bytes = max_transfer_read_bytes;
constexpr std::size_t fetch_block_concurrency = 16;

struct FetchBlock {
  std::unique_ptr<storage::StagedFile>* file;
  FileId id;
  std::uint64_t offset = 0;
  std::uint64_t size_bytes = 0;  // 0 for a file that has all its bytes.
};

std::vector<FetchBlock> list_missing_blocks(std::span<std::unique_ptr<storage::StagedFile>> files) {
  std::vector<FetchBlock> blocks;
  for (auto& file : files) {
    const storage::FileInfo& info = file->get_info();
    std::uint64_t offset = file->get_received_bytes();
    do {
      const std::uint64_t size_bytes = std::min(fetch_block_bytes, info.size_bytes - offset);
      blocks.push_back({&file, info.id, offset, size_bytes});
      offset += size_bytes;
    } while (offset < info.size_bytes);
  }
  return blocks;
}

Task<Result<>> store_block(storage::StagedFile& file, BytesView bytes) {
  if (!bytes.empty()) {
    CO_RETURN_IF_ERROR(co_await file.append(bytes));
  }
  if (file.get_received_bytes() < file.get_info().size_bytes) {
    co_return {};
  }
  co_return co_await file.verify();
}

}  // namespace

FileFetcher::FileFetcher(Receiver& receiver, TransferKind kind)
    : receiver_(receiver),
      kind_(kind),
      priority_{
          receiver.shard.get_time() - (kind == TransferKind::rebuild ? rebuild_rank_offset : Duration()),
          ++receiver.transfer_count} {}

void FileFetcher::set_source_fullness(std::uint32_t disk_used_permille) {
  if (!std::exchange(has_source_fullness_, true)) {
    priority_.rank -= std::min(disk_used_permille, 1000U) * rank_offset_per_permille;
  }
}

void FileFetcher::require_progress(std::uint64_t byte_count) {
  overdue_bytes_ = std::exchange(required_bytes_, byte_count);
}

Task<Result<std::optional<ReceiveScheduler::Grant>>> FileFetcher::acquire_grant(NodeId source,
                                                                                ReceivePriority priority,
                                                                                std::uint64_t max_bytes,
                                                                                std::stop_token stop) {
  if (overdue_bytes_ >= max_transfer_read_bytes) {
    overdue_bytes_ -= max_bytes;
    co_return std::nullopt;
  }
  CO_RETURN_IF_ERROR(co_await receiver_.shard.runtime.background_throttle.wait_for_cpu(stop));
  co_return co_await receiver_.scheduler.acquire(source, priority, max_bytes, stop);
}

Task<Result<Bytes>> FileFetcher::read(ShardAddress source, FileId file, std::uint64_t offset,
                                      std::uint64_t size_bytes, std::stop_token stop) {
  const ReceivePriority priority{priority_.rank, priority_.transfer_number, priority_.sequence++};
  const rpc::CallOptions options{
      .timeout = transfer_call_timeout, .channel = rpc::Channel::bulk, .stop = stop};
  Bytes bytes;
  while (bytes.size() < size_bytes) {
    ReadFileRequest request{file, offset + bytes.size(),
                            std::min(size_bytes - bytes.size(), max_transfer_read_bytes), kind_};
    CO_ASSIGN_OR_RETURN(auto grant, co_await acquire_grant(source.node, priority, request.size_bytes, stop));
    request.size_bytes = grant ? grant->get_bytes() : request.size_bytes;
    CO_ASSIGN_OR_RETURN(FileExtent extent, co_await receiver_.shard.rpc.call(source, request, options));
    if (grant) {
      grant->complete(extent.bytes.size(), extent.service_time);
      required_bytes_ -= std::min(required_bytes_, extent.bytes.size());
    }
    if (bytes.empty() && extent.bytes.size() == size_bytes) {
      co_return std::move(extent.bytes);
    }
    bytes.reserve(size_bytes);
    bytes += extent.bytes;
  }
  co_return bytes;
}

Task<Result<>> FileFetcher::fetch_files(ShardAddress source,
                                        std::span<std::unique_ptr<storage::StagedFile>> files,
                                        std::stop_token stop) {
  const std::vector<FetchBlock> blocks = list_missing_blocks(files);
  std::vector<bool> is_stored(blocks.size());
  Condition block_stored;
  StopScope scope(stop);
  const auto fetch_block = [&](std::size_t index) -> Task<Result<>> {
    const FetchBlock& block = blocks[index];
    CO_ASSIGN_OR_RETURN(const Bytes bytes,
                        co_await read(source, block.id, block.offset, block.size_bytes, scope.get_token()));
    const auto is_next = [&] {
      return index == 0 || blocks[index - 1].file != block.file || is_stored[index - 1];
    };
    co_await block_stored.wait_until(is_next, scope.get_token());
    co_await receiver_.shard.runtime.sync_points.reach("replica.transfer.before_write", scope.get_token());
    CO_RETURN_IF_ERROR(check_stop(scope.get_token()));
    if (Result<> stored = co_await store_block(**block.file, bytes); !stored) {
      block.file->reset();
      co_return stored;
    }
    is_stored[index] = true;
    block_stored.notify_all();
    co_return {};
  };
  co_return co_await for_each_until_failure(blocks.size(), fetch_block_concurrency, scope, fetch_block);
}

}  // namespace tabletdb::replica
