#include "backup/restore/file_adopter.h"

#include <xxhash.h>

#include "backup/objects/file_object.h"
#include "runtime/stop_scope.h"
#include "runtime/task_group.h"
#include "storage/write/received_files.h"

namespace tabletdb::backup {

namespace {

// With the default shard memory, this keeps 320 MB/s in flight at a latency of 100 ms.
constexpr std::uint64_t download_memory_divisor = 16;
constexpr std::uint64_t min_download_buffer_bytes = 8 * mebibyte;
constexpr std::uint64_t max_download_buffer_bytes = 64 * mebibyte;
constexpr std::size_t max_files_in_flight = 32;

}  // namespace

storage::FileInfo make_adopted_info(const storage::FileInfo& source, TableId table, std::uint64_t epoch) {
  storage::FileInfo info = source;
  const Bytes identity = fmt::format("{}-{}-{}", source.id, table, epoch);
  const XXH128_hash_t hash = XXH3_128bits(identity.data(), identity.size());
  info.id = {hash.high64, hash.low64};
  info.original_id = source.get_original_id();
  info.epoch = epoch;
  // These refer to the repairs and the flushes of the captured table.
  info.min_unrepaired_timestamp.reset();
  info.unrepaired_timestamps.reset();
  info.flush_time = WallTime::max();
  info.flush_bounds.clear();
  return info;
}

FileAdopter::FileAdopter(BackupContext& context, Duration retry_timeout)
    : context_(context),
      retry_timeout_(retry_timeout),
      buffer_bytes_(std::clamp(context.storage.get_memory_limit_bytes() / download_memory_divisor,
                               min_download_buffer_bytes, max_download_buffer_bytes)),
      file_permits_(max_files_in_flight) {}

Task<Result<>> FileAdopter::download_files(ObjectStore& store, std::vector<AdoptedFile>& files,
                                           storage::SpacePriority priority, std::stop_token stop) {
  for (AdoptedFile& file : files) {
    CO_RETURN_IF_ERROR(check_stop(stop));
    CO_ASSIGN_OR_RETURN(file.staged,
                        co_await context_.storage.get_received_files().take_file(file.target, priority));
  }
  StopScope scope(stop);
  co_return co_await for_each_concurrently(
      files, max_files_in_flight, [&](AdoptedFile& file) -> Task<Result<>> {
        const Result<> result = co_await download_file(store, file, scope.get_token());
        if (!result) {
          scope.request_stop();
        }
        co_return result;
      });
}

Task<Result<>> FileAdopter::download_file(ObjectStore& store, AdoptedFile& file, std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const auto permit, co_await file_permits_.acquire(1, stop));
  const std::uint64_t start_offset = file.staged->get_received_bytes();
  Result<> appended;
  const auto append_range = [&](Bytes range) -> Task<Result<>> {
    for (std::size_t offset = 0; appended && offset < range.size(); offset += mebibyte) {
      CO_RETURN_IF_ERROR(co_await context_.runtime.background_throttle.wait_for_cpu(stop));
      appended = co_await file.staged->append(BytesView(range).substr(offset, mebibyte));
    }
    co_return appended;
  };
  const DownloadOptions options{.retry_timeout = retry_timeout_, .buffer_bytes = &buffer_bytes_};
  Result<> result = co_await download_file_object(store, file.source, file.generation, start_offset, options,
                                                  append_range, stop);
  if (!result) {
    if (!appended || result.error().code == ErrorCode::corruption) {
      file.staged.reset();
    }
    co_return result;
  }
  result = co_await file.staged->verify();
  if (result) {
    co_return {};
  }
  file.staged.reset();
  if (result.error().code != ErrorCode::corruption) {
    co_return result;
  }
  if (start_offset > 0) {
    co_return make_error(ErrorCode::io, "the resumed download of file {} does not match its checksum",
                         file.source.id);
  }
  co_return std::unexpected(
      co_await mark_object_corrupt(store, {file.source.id, file.generation}, result.error(), stop));
}

void FileAdopter::retain_files(std::vector<AdoptedFile>& files) {
  for (AdoptedFile& file : files) {
    if (file.staged) {
      context_.storage.get_received_files().retain_file(std::move(file.staged));
    }
  }
}

}  // namespace tabletdb::backup
