#include "storage/write/staged_file.h"

#include "storage/core/shard_core.h"
#include "storage/space/space_queue.h"

namespace tabletdb::storage {

namespace {

constexpr Duration revocation_timeout = 2s;

// A resumable file is synced at each multiple of this, so any byte beyond a multiple proves that the bytes
// before it are durable.
std::uint64_t get_checkpoint_interval(const FileInfo& file) {
  return std::max<std::uint64_t>(file.size_bytes / 16 / mebibyte, 2) * mebibyte;
}

// Smaller files are not worth a sync of the directory each.
constexpr std::uint64_t min_durable_name_bytes = 256 * kibibyte;

}  // namespace

StagedFile::StagedFile(ShardCore& shard, const FileInfo& info)
    : shard_(shard), info_(info), space_(shard.budget, SpacePriority::background) {}

Task<Result<std::unique_ptr<StagedFile>>> StagedFile::create(ShardCore& shard, FileInfo info,
                                                             StagingOptions options) {
  CO_ASSIGN_OR_RETURN(const auto operation, shard.begin_operation());
  if (info.first_token > info.last_token || info.size_bytes > shard.budget.get_capacity_bytes()) {
    co_return make_error(ErrorCode::invalid_argument,
                         "file {} has first_token {}, last_token {} and {} bytes; the disk has {} bytes",
                         info.id, info.first_token, info.last_token, info.size_bytes,
                         shard.budget.get_capacity_bytes());
  }
  auto staged = std::make_unique<StagedFile>(shard, info);
  CO_ASSIGN_OR_RETURN(staged->file_, co_await shard.registry.find_intact_copy(info));
  if (!staged->file_ && options.link_target) {
    CO_RETURN_IF_ERROR(co_await staged->link_to(*options.link_target));
  } else if (!staged->file_) {
    const std::uint64_t present_bytes =
        options.partial ? std::min(options.partial->size_bytes, info.size_bytes) : 0;
    const std::uint64_t needed_bytes =
        round_up_to_blocks(info.size_bytes) - round_up_to_blocks(present_bytes);
    CO_ASSIGN_OR_RETURN(staged->space_, co_await shard.budget.get_queue().reserve(
                                            options.priority, needed_bytes, shard.tasks.get_stop_token(),
                                            shard.runtime.executor.get_deadline(revocation_timeout)));
    staged->is_resumable_ = options.partial.has_value();
    PartialFile output = options.partial ? *std::move(options.partial)
                                         : PartialFile{shard.registry.allocate_file(FileHolder::stream)};
    CO_RETURN_IF_ERROR(co_await staged->resume(std::move(output)));
  }
  staged->is_finished_ = staged->file_ && (options.link_target || options.partial);
  co_return staged;
}

Task<Result<>> StagedFile::resume(PartialFile partial) {
  if (partial.size_bytes == info_.size_bytes) {
    CO_RETURN_IF_ERROR(co_await read_prefix(partial.pin, partial.size_bytes));
  }
  if (partial.size_bytes > 0 && !checksum_.verify(info_)) {
    const std::uint64_t interval = get_checkpoint_interval(info_);
    CO_RETURN_IF_ERROR(co_await read_prefix(partial.pin, (partial.size_bytes - 1) / interval * interval));
  }
  // A scale-out receives far more than memory holds. The end of a file, with its index, stays cached.
  output_.emplace(shard_.runtime.file_system, std::move(partial.pin), PageRetention::evict);
  if (partial.size_bytes == 0) {
    co_return {};
  }
  shard_.runtime.sync_points.mark("storage.stage.resumed_file");
  co_return co_await output_->reopen(checksum_.get_size_bytes());
}

Task<Result<>> StagedFile::read_prefix(const FilePin& file, std::uint64_t size_bytes) {
  checksum_ = {};
  if (size_bytes == 0) {
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(const auto input,
                      co_await shard_.runtime.file_system.open_file(file.get_path(), OpenMode::read));
  for (std::uint64_t offset = 0; offset < size_bytes; offset += mebibyte) {
    CO_ASSIGN_OR_RETURN(const Bytes bytes,
                        co_await input->read(offset, std::min(mebibyte, size_bytes - offset)));
    checksum_.update(bytes);
  }
  co_return {};
}

Task<Result<>> StagedFile::link_to(std::string link_target) {
  FilePin temporary = shard_.registry.allocate_file(FileHolder::stream);
  CO_RETURN_IF_ERROR(co_await shard_.runtime.file_system.link_file(link_target, temporary.get_path()));
  CO_ASSIGN_OR_RETURN(file_, co_await shard_.registry.adopt_file(std::move(temporary), info_));
  co_return {};
}

Task<Result<>> StagedFile::append(BytesView bytes) {
  if (checksum_.get_size_bytes() + bytes.size() > info_.size_bytes) {
    co_return make_error(ErrorCode::corruption, "received {} bytes of file {}, which has {} bytes",
                         checksum_.get_size_bytes() + bytes.size(), info_.id, info_.size_bytes);
  }
  if (output_) {
    CO_RETURN_IF_ERROR(co_await output_->append(bytes, space_));
  }
  checksum_.update(bytes);
  const std::uint64_t size_bytes = checksum_.get_size_bytes();
  const std::uint64_t interval = get_checkpoint_interval(info_);
  if (is_resumable_ && size_bytes % interval == 0) {
    CO_RETURN_IF_ERROR(co_await output_->sync());
  }
  if (is_resumable_ && size_bytes == std::min(interval, info_.size_bytes) &&
      size_bytes >= min_durable_name_bytes) {
    CO_RETURN_IF_ERROR(co_await shard_.registry.sync_directory());
  }
  co_return {};
}

Task<Result<>> StagedFile::verify() {
  if (is_finished_) {
    co_return {};
  }
  CO_RETURN_IF_ERROR(checksum_.verify(info_));
  // The output is consumed also by a failure, so that a second call cannot repeat a failed sync.
  if (std::optional<FileOutput> output = std::exchange(output_, std::nullopt)) {
    CO_ASSIGN_OR_RETURN(verified_, co_await output->finish());
  }
  co_return {};
}

Task<Result<>> StagedFile::finish() {
  CO_RETURN_IF_ERROR(co_await verify());
  if (std::optional<FilePin> verified = std::exchange(verified_, std::nullopt)) {
    CO_ASSIGN_OR_RETURN(file_, co_await shard_.registry.adopt_file(*std::move(verified), info_));
  }
  if (!file_) {
    co_return make_error(ErrorCode::io, "an earlier attempt to finish file {} failed", info_.id);
  }
  is_finished_ = true;
  co_return {};
}

std::unique_ptr<StagedFile> StagedFile::clone_finished() const {
  auto clone = std::make_unique<StagedFile>(shard_, info_);
  clone->file_ = file_->clone(FileHolder::stream);
  clone->is_finished_ = true;
  return clone;
}

Result<FilePin> StagedFile::pin_finished_file() const {
  if (!is_finished_) {
    return make_error(ErrorCode::invalid_argument, "staged file {} is not finished", info_.id);
  }
  return file_->clone(FileHolder::stream);
}

}  // namespace tabletdb::storage
