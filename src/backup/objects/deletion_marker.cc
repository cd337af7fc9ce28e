#include "backup/objects/deletion_marker.h"

#include <algorithm>

#include "base/codec.h"

namespace tabletdb::backup {

namespace {

constexpr std::string_view deletions_directory = "deletions";
constexpr std::uint32_t marker_format_version = 1;
// The leader and the waiting shards poll, and all must see the expiry within the lifetime.
constexpr Duration marker_expiry_margin = 1s;

Duration get_marker_lifetime(const ObjectStore& store) {
  return std::max(deletion_marker_lifetime, store.get_fence_duration());
}

// Returns the time from which this shard counts the lifetime of each marker, by key.
Task<Result<std::map<std::string, TimePoint>>> list_markers(BackupContext& context, ObjectStore& store,
                                                            std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const auto listing,
                      co_await store.list_objects(std::string(deletions_directory), stop));
  const std::string directory = store.describe_object(deletions_directory);
  std::map<std::string, TimePoint>& markers = context.marker_discovery_times[directory];
  std::erase_if(markers, [&](const auto& marker) { return !listing.contains(marker.first); });
  for (const std::string& key : listing | std::views::keys) {
    if (key.ends_with(".marker")) {
      markers.try_emplace(key, context.get_time());
    }
  }
  // A paused node can be about to delete a file. A minute after it answers again, it has done so.
  const auto is_responsive = [&](const topology::NodeRecord& node) {
    return context.rpc.is_responsive(node.id);
  };
  if (!markers.empty() && !std::ranges::all_of(context.list_nodes(), is_responsive)) {
    for (TimePoint& time : markers | std::views::values) {
      time = std::max(time, context.get_time() + deletion_window - get_marker_lifetime(store));
    }
  }
  if (markers.empty()) {
    context.marker_discovery_times.erase(directory);
    co_return {};
  }
  co_return markers;
}

}  // namespace

std::string get_deletion_marker_key(WallTime time, BackupId id) {
  return fmt::format("{}/{:012}-{}.marker", deletions_directory,
                     std::chrono::floor<std::chrono::seconds>(time).time_since_epoch().count(), id);
}

std::string get_fence_name(std::string_view marker_key) {
  return std::string(marker_key.substr(deletions_directory.size() + 1));
}

Task<Result<>> write_deletion_marker(ObjectStore& store, std::string key,
                                     const std::vector<std::string>& file_keys, std::stop_token stop) {
  CO_RETURN_IF_ERROR(co_await store.open_fence(get_fence_name(key), stop));
  co_return co_await store.put_whole_object(key, encode_versioned(marker_format_version, file_keys), stop);
}

Task<Result<>> remove_deletion_marker(ObjectStore& store, std::string key, std::stop_token stop) {
  CO_RETURN_IF_ERROR(co_await store.close_fence(get_fence_name(key), stop));
  co_return co_await store.delete_object(key, stop);
}

Task<Result<>> check_marker_access(ObjectStore& store, std::stop_token stop) {
  const std::string key = fmt::format("{}/probe", deletions_directory);
  CO_RETURN_IF_ERROR(co_await store.put_whole_object(key, Bytes(), stop));
  CO_RETURN_IF_ERROR(co_await store.delete_object(key, stop));
  CO_RETURN_IF_ERROR(co_await store.open_fence(get_fence_name(key), stop));
  co_return co_await store.close_fence(get_fence_name(key), stop);
}

Task<Result<>> check_deletion_markers(BackupContext& context, ObjectStore& store,
                                      std::function<bool(FileId)> is_needed, MarkerExpiry expiry,
                                      std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const auto markers, co_await list_markers(context, store, stop));
  for (const auto& [key, discovery_time] : markers) {
    if (expiry == MarkerExpiry::apply &&
        context.get_time() + marker_expiry_margin > discovery_time + get_marker_lifetime(store)) {
      CO_RETURN_IF_ERROR(co_await remove_deletion_marker(store, key, stop));
      continue;
    }
    const Result<Bytes> contents = co_await store.read_whole_object(key, stop);
    if (!contents && contents.error().code == ErrorCode::not_found) {
      continue;
    }
    CO_RETURN_IF_ERROR(contents);
    const auto file_keys = decode_versioned<std::vector<std::string>>(marker_format_version, *contents);
    const auto is_needed_key = [&](const std::string& file_key) {
      const std::optional<FileId> file = parse_file_key(file_key);
      return file && is_needed(*file);
    };
    if (is_needed && (!file_keys || std::ranges::any_of(*file_keys, is_needed_key))) {
      co_return make_error(ErrorCode::unavailable, "a deletion may be removing files of this backup, see {}",
                           store.describe_object(key));
    }
  }
  co_return {};
}

}  // namespace tabletdb::backup
