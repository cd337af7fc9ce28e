#include "backup/objects/file_object.h"

#include "backup/objects/damage_marker.h"

namespace tabletdb::backup {

namespace {

constexpr Duration base_download_timeout = 30s;
constexpr std::uint64_t min_download_bytes_per_second = 256 * kibibyte;

Error describe_read_error(const ObjectStore& store, const std::string& key, Error error) {
  return error.code == ErrorCode::not_found
             ? Error{ErrorCode::not_found,
                     fmt::format("the object {} is missing", store.describe_object(key))}
             : error;
}

// A read that began at `offset` has returned only `byte_count` bytes.
std::unexpected<Error> make_truncation_error(const ObjectStore& store, const std::string& key,
                                             const storage::FileInfo& file, std::uint64_t offset,
                                             std::uint64_t byte_count) {
  return make_error(ErrorCode::corruption, "the object {} is corrupt: it ends at byte {} of {}{}",
                    store.describe_object(key), offset + byte_count, file.size_bytes,
                    byte_count == 0 && offset > 0 ? ", or earlier" : "");
}

}  // namespace

Duration compute_download_timeout(std::uint64_t byte_count) {
  return base_download_timeout + std::chrono::seconds(byte_count / min_download_bytes_per_second);
}

Task<Result<Bytes>> read_file_range(ObjectStore& store, storage::FileInfo file, Generation generation,
                                    std::uint64_t offset, std::size_t size, std::stop_token stop,
                                    Duration retry_timeout) {
  const std::string key = get_file_key(file.id, generation);
  Result<Bytes> bytes = co_await read_range(store, key, offset, size, retry_timeout, stop);
  if (!bytes) {
    co_return std::unexpected(describe_read_error(store, key, bytes.error()));
  }
  if (bytes->size() != size) {
    co_return make_truncation_error(store, key, file, offset, bytes->size());
  }
  co_return bytes;
}

Task<Result<>> download_file_object(ObjectStore& store, storage::FileInfo file, Generation generation,
                                    std::uint64_t offset, DownloadOptions options, RangeConsumer consume,
                                    std::stop_token stop) {
  const std::string key = get_file_key(file.id, generation);
  std::uint64_t byte_count = 0;
  Result<> consumed;
  const auto consume_range = [&](Bytes range) -> Task<Result<>> {
    byte_count += range.size();
    consumed = co_await consume(std::move(range));
    co_return consumed;
  };
  const Result<> result =
      co_await download_ranges(store, key, offset, file.size_bytes - offset, options, consume_range, stop);
  CO_RETURN_IF_ERROR(consumed);
  if (!result) {
    co_return std::unexpected(describe_read_error(store, key, result.error()));
  }
  if (offset + byte_count != file.size_bytes) {
    co_return make_truncation_error(store, key, file, offset, byte_count);
  }
  co_return {};
}

Task<Error> mark_object_corrupt(ObjectStore& store, ObjectId object, Error cause, std::stop_token stop) {
  std::ignore = co_await store.put_whole_object(get_damage_marker_key(object), {}, stop);
  co_return Error{ErrorCode::corruption,
                  fmt::format("the object {} is corrupt: {}",
                              store.describe_object(get_file_key(object.file, object.generation)), cause)};
}

}  // namespace tabletdb::backup
