#include "server/node_identity.h"

#include <algorithm>

#include <xxhash.h>

#include "base/codec.h"

namespace tabletdb::server {

namespace {

constexpr std::string_view file_name = "identity";
constexpr std::string_view shard_prefix = "shard-";

struct IdentityFile {
  StoredIdentity identity;
  std::uint64_t checksum = 0;
};

std::uint64_t compute_checksum(const StoredIdentity& identity) {
  const Bytes encoded = encode_stored(identity).substr(1);  // Without the format version.
  return XXH3_64bits(encoded.data(), encoded.size());
}

Task<Result<>> delete_files(FileSystem& file_system, std::string path) {
  const auto names = co_await file_system.list_directory(path);
  if (!names) {
    co_return co_await file_system.remove_file(path);
  }
  for (const std::string& name : *names) {
    CO_RETURN_IF_ERROR(co_await delete_files(file_system, fmt::format("{}/{}", path, name)));
  }
  co_return co_await file_system.sync_directory(path);
}

}  // namespace

Task<Result<std::optional<StoredIdentity>>> load_identity(FileSystem& file_system,
                                                          std::string data_directory) {
  const std::string path = fmt::format("{}/{}", data_directory, file_name);
  CO_ASSIGN_OR_RETURN(const auto names, co_await file_system.list_directory(data_directory));
  if (!std::ranges::contains(names, file_name)) {
    if (std::ranges::any_of(names, [](const std::string& name) { return name.starts_with(shard_prefix); })) {
      co_return make_error(ErrorCode::corruption, "{} is missing, but the directory holds shards", path);
    }
    co_return std::nullopt;
  }
  CO_ASSIGN_OR_RETURN(const Bytes contents, co_await read_whole_file(file_system, path));
  const auto file = decode_stored<IdentityFile>(contents);
  if (!file) {
    co_return add_context(file.error(), "{}", path);
  }
  if (file->checksum != compute_checksum(file->identity)) {
    co_return make_error(ErrorCode::corruption, "{}: checksum mismatch", path);
  }
  // An earlier process may have ended between the rename of the file and the sync of its directory.
  CO_RETURN_IF_ERROR(co_await file_system.sync_directory(data_directory));
  co_return file->identity;
}

Task<Result<>> store_identity(FileSystem& file_system, std::string data_directory, StoredIdentity identity) {
  return write_file_atomically(file_system, fmt::format("{}/{}", data_directory, file_name),
                               encode_stored(IdentityFile{identity, compute_checksum(identity)}));
}

Task<Result<>> delete_shard_files(FileSystem& file_system, std::string data_directory) {
  CO_ASSIGN_OR_RETURN(const auto names, co_await file_system.list_directory(data_directory));
  for (const std::string& name : names) {
    if (name.starts_with(shard_prefix)) {
      CO_RETURN_IF_ERROR(co_await delete_files(file_system, fmt::format("{}/{}", data_directory, name)));
    }
  }
  co_return {};
}

Task<Result<bool>> has_marker(FileSystem& file_system, std::string data_directory, std::string_view name) {
  CO_ASSIGN_OR_RETURN(const auto names, co_await file_system.list_directory(data_directory));
  co_return std::ranges::contains(names, name);
}

std::string get_shard_directory(const std::string& data_directory, ShardIndex shard) {
  return fmt::format("{}/{}{}", data_directory, shard_prefix, shard);
}

}  // namespace tabletdb::server
