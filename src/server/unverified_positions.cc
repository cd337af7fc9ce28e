#include "server/unverified_positions.h"

#include "server/node_identity.h"
#include "server/position_tracker.h"

namespace tabletdb::server {

namespace {

constexpr std::string_view unverified_positions_name = "unverified-positions";

std::string get_unverified_positions_path(const std::string& data_directory) {
  return fmt::format("{}/{}", data_directory, unverified_positions_name);
}

}  // namespace

Task<Result<>> store_unverified_positions(FileSystem& file_system, std::string data_directory,
                                          PositionList positions) {
  CO_ASSIGN_OR_RETURN(const bool exists,
                      co_await has_marker(file_system, data_directory, unverified_positions_name));
  if (exists) {
    co_return {};
  }
  const Result<> result = co_await write_file_atomically(
      file_system, get_unverified_positions_path(data_directory), encode_stored(positions));
  co_return !result && result.error().code == ErrorCode::disk_full ? Result<>() : result;
}

Task<Result<std::string>> compare_unverified_positions(Shard& shard, std::string data_directory, NodeId node,
                                                       PositionList fallback_positions,
                                                       std::stop_token stop) {
  PositionList positions = std::move(fallback_positions);
  const Result<Bytes> contents =
      co_await read_whole_file(shard.runtime.file_system, get_unverified_positions_path(data_directory));
  if (contents || contents.error().code != ErrorCode::not_found) {
    CO_RETURN_IF_ERROR(contents);
    CO_ASSIGN_OR_RETURN(positions, decode_stored<PositionList>(*contents));
  }
  topology::KeyValue entry{.key = topology::format_key(topology::position_prefix, node)};
  if (!positions.empty()) {
    CO_ASSIGN_OR_RETURN(entry.value, co_await shard.unguarded_metadata_store->get_value(entry.key, stop));
  }
  if (!entry.value) {
    co_return "";
  }
  CO_ASSIGN_OR_RETURN(const auto stored_positions, topology::decode_entry<PositionList>(entry));
  co_return describe_position_gap(positions, stored_positions);
}

Task<Result<>> delete_unverified_positions(FileSystem& file_system, std::string data_directory) {
  CO_ASSIGN_OR_RETURN(const bool exists,
                      co_await has_marker(file_system, data_directory, unverified_positions_name));
  if (exists) {
    CO_RETURN_IF_ERROR(co_await file_system.remove_file(get_unverified_positions_path(data_directory)));
    CO_RETURN_IF_ERROR(co_await file_system.sync_directory(data_directory));
  }
  co_return {};
}

}  // namespace tabletdb::server
