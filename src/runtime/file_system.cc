#include "runtime/file_system.h"

#include "runtime/path.h"

namespace tabletdb {

Task<Result<>> File::write_durably(std::uint64_t offset, BytesView bytes) {
  CO_RETURN_IF_ERROR(co_await write(offset, bytes));
  co_return co_await sync();
}

Task<Result<>> FileSystem::visit_directory(std::string path, NameBatchVisitor visit) {
  CO_ASSIGN_OR_RETURN(auto names, co_await list_directory(std::move(path)));
  co_return co_await visit(std::move(names));
}

namespace {

Task<Result<>> write_new_file(FileSystem& file_system, const std::string& path, BytesView contents) {
  CO_ASSIGN_OR_RETURN(const auto file, co_await file_system.open_file(path, OpenMode::create_new));
  CO_RETURN_IF_ERROR(co_await file->write(0, contents));
  co_return co_await file->sync();
}

}  // namespace

Task<Result<Bytes>> read_whole_file(FileSystem& file_system, std::string path) {
  // The size is not taken from the path, which a concurrent rename can point to another file.
  constexpr std::size_t first_read_bytes = 64 * kibibyte;
  CO_ASSIGN_OR_RETURN(const auto file, co_await file_system.open_file(std::move(path), OpenMode::read));
  Bytes contents;
  while (true) {
    const std::size_t size = std::max(first_read_bytes, contents.size());
    CO_ASSIGN_OR_RETURN(const Bytes chunk, co_await file->read(contents.size(), size));
    contents += chunk;
    if (chunk.size() < size) {
      co_return contents;
    }
  }
}

Task<Result<>> write_file_atomically(FileSystem& file_system, std::string path, Bytes contents) {
  const std::string temporary_path = path + ".tmp";
  Result<> result = co_await write_new_file(file_system, temporary_path, contents);
  if (!result && result.error().code == ErrorCode::already_exists) {
    CO_RETURN_IF_ERROR(co_await file_system.remove_file(temporary_path));
    result = co_await write_new_file(file_system, temporary_path, contents);
  }
  if (result) {
    result = co_await file_system.rename_file(temporary_path, path);
  }
  if (!result) {
    std::ignore = co_await file_system.remove_file(temporary_path);
    co_return result;
  }
  co_return co_await file_system.sync_directory(split_path(path).directory);
}

}  // namespace tabletdb
