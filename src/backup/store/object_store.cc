#include "backup/store/object_store.h"

#include "replica/transfer/download_scheduler.h"

namespace tabletdb::backup {

namespace {

constexpr std::size_t whole_object_chunk_bytes = 4 * mebibyte;

}  // namespace

Task<Result<>> ObjectStore::visit_objects(std::string directory, ObjectVisitor visit, std::stop_token stop) {
  const auto visit_page = [&](ObjectListing page) -> Task<Result<>> {
    for (const auto& [key, size_bytes] : page) {
      visit(key, size_bytes);
      co_await maybe_yield();
    }
    co_return {};
  };
  co_return co_await visit_listing(std::move(directory), visit_page, std::move(stop));
}

Task<Result<ObjectListing>> ObjectStore::list_objects(std::string directory, std::stop_token stop) {
  ObjectListing listing;
  const auto add_object = [&](std::string_view key, std::uint64_t size_bytes) {
    listing.emplace(key, size_bytes);
  };
  CO_RETURN_IF_ERROR(co_await visit_objects(std::move(directory), add_object, std::move(stop)));
  co_return listing;
}

Task<Result<>> ObjectStore::put_whole_object(std::string key, Bytes contents, std::stop_token stop) {
  std::size_t offset = 0;
  co_return co_await put_object(
      std::move(key), contents.size(),
      [&]() -> Task<Result<Bytes>> {
        co_return contents.substr(std::exchange(offset, offset + whole_object_chunk_bytes),
                                  whole_object_chunk_bytes);
      },
      std::move(stop));
}

Task<Result<Bytes>> ObjectStore::download_range(std::string key, std::uint64_t offset, std::size_t size,
                                                std::stop_token stop) {
  Task<Result<Bytes>> read = read_object(std::move(key), offset, size, stop);
  return download_scheduler_ == nullptr
             ? std::move(read)
             : download_scheduler_->run_download(size, std::move(read), std::move(stop));
}

Task<Result<Bytes>> ObjectStore::read_whole_object(std::string key, std::stop_token stop) {
  Bytes contents;
  while (true) {
    CO_ASSIGN_OR_RETURN(const Bytes chunk,
                        co_await read_object(key, contents.size(), whole_object_chunk_bytes, stop));
    contents += chunk;
    if (chunk.size() < whole_object_chunk_bytes) {
      co_return contents;
    }
  }
}

}  // namespace tabletdb::backup
