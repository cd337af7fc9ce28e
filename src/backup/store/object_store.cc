#include "backup/store/object_store.h"

namespace tabletdb::backup {

namespace {

constexpr std::size_t chunk_bytes = 4 * mebibyte;

}  // namespace

Task<Result<>> ObjectStore::put_whole_object(std::string key, Bytes contents, std::stop_token stop) {
  std::size_t offset = 0;
  co_return co_await put_object(
      std::move(key), contents.size(),
      [&]() -> Task<Result<Bytes>> {
        co_return contents.substr(std::exchange(offset, offset + chunk_bytes), chunk_bytes);
      },
      std::move(stop));
}

Task<Result<Bytes>> ObjectStore::read_whole_object(std::string key, std::stop_token stop) {
  Bytes contents;
  while (true) {
    CO_ASSIGN_OR_RETURN(const Bytes chunk, co_await read_object(key, contents.size(), chunk_bytes, stop));
    contents += chunk;
    if (chunk.size() < chunk_bytes) {
      co_return contents;
    }
  }
}

}  // namespace tabletdb::backup
