#include "backup/objects/file_object.h"

#include "backup/objects/damage_marker.h"
#include "backup/store/object_download.h"

namespace tabletdb::backup {

namespace {

constexpr Duration base_download_timeout = 30s;
constexpr std::uint64_t min_download_bytes_per_second = 256 * kibibyte;

}  // namespace

Duration compute_download_timeout(std::uint64_t byte_count) {
  return base_download_timeout + std::chrono::seconds(byte_count / min_download_bytes_per_second);
}

Task<Result<Bytes>> read_file_range(ObjectStore& store, storage::FileInfo file, Generation generation,
                                    std::uint64_t offset, std::size_t size, std::stop_token stop,
                                    Duration retry_timeout) {
  const std::string key = get_file_key(file.id, generation);
  Result<Bytes> bytes = co_await read_range(store, key, offset, size, retry_timeout, stop);
  if (!bytes && bytes.error().code == ErrorCode::not_found) {
    co_return make_error(ErrorCode::not_found, "the object {} is missing", store.describe_object(key));
  }
  if (bytes && bytes->size() != size) {
    co_return make_error(ErrorCode::corruption, "the object {} is corrupt: it ends at byte {} of {}{}",
                         store.describe_object(key), offset + bytes->size(), file.size_bytes,
                         bytes->empty() && offset > 0 ? ", or earlier" : "");
  }
  co_return bytes;
}

Task<Error> mark_object_corrupt(ObjectStore& store, ObjectId object, Error cause, std::stop_token stop) {
  std::ignore = co_await store.put_whole_object(get_damage_marker_key(object), {}, stop);
  co_return Error{ErrorCode::corruption,
                  fmt::format("the object {} is corrupt: {}",
                              store.describe_object(get_file_key(object.file, object.generation)), cause)};
}

}  // namespace tabletdb::backup
