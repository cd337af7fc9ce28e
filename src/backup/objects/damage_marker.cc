#include "backup/objects/damage_marker.h"

namespace tabletdb::backup {

namespace {

constexpr std::string_view damaged_directory = "damaged";

Result<std::optional<std::uint64_t>> allow_missing_object(const Result<std::uint64_t>& size_bytes) {
  if (!size_bytes && size_bytes.error().code == ErrorCode::not_found) {
    return std::nullopt;
  }
  return size_bytes;
}

Task<Result<std::optional<std::uint64_t>>> find_object_size(ObjectStore& store, std::string key,
                                                            std::stop_token stop) {
  co_return allow_missing_object(co_await store.get_object_size(std::move(key), stop));
}

}  // namespace

Task<Result<std::set<ObjectId>>> list_damaged_objects(ObjectStore& store, std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const auto markers, co_await store.list_objects(std::string(damaged_directory), stop));
  std::set<ObjectId> objects;
  for (const std::string& key : markers | std::views::keys) {
    if (const auto object = parse_object_name(key.substr(damaged_directory.size() + 1))) {
      objects.insert(*object);
    }
  }
  co_return objects;
}

std::string get_damage_marker_key(ObjectId object) {
  return fmt::format("{}/{}", damaged_directory, format_object_name(object));
}

Task<Result<StoredFileState>> get_stored_file_state(ObjectStore& store, storage::FileInfo file,
                                                    Generation generation, WallTime start_time,
                                                    std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const auto size_bytes, allow_missing_object(co_await store.get_reusable_object_size(
                                                 get_file_key(file.id, generation), start_time, stop)));
  if (!size_bytes) {
    co_return StoredFileState::missing;
  }
  CO_ASSIGN_OR_RETURN(const auto marker,
                      co_await find_object_size(store, get_damage_marker_key({file.id, generation}), stop));
  if (marker) {
    co_return StoredFileState::damaged;
  }
  co_return size_bytes == file.size_bytes ? StoredFileState::intact : StoredFileState::missing;
}

Task<Result<>> delete_unused_damage_markers(ObjectStore& store, std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const auto objects, co_await list_damaged_objects(store, stop));
  for (const ObjectId object : objects) {
    CO_ASSIGN_OR_RETURN(const auto size_bytes,
                        co_await find_object_size(store, get_file_key(object.file, object.generation), stop));
    if (!size_bytes) {
      CO_RETURN_IF_ERROR(co_await store.delete_object(get_damage_marker_key(object), stop));
    }
  }
  co_return {};
}

}  // namespace tabletdb::backup
