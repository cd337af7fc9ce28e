#include "server/file_system_monitor.h"

#include "runtime/condition.h"

namespace tabletdb::server {

namespace {

constexpr Duration free_space_poll_interval = 1s;
constexpr Duration metadata_blocks_poll_interval = 5s;
constexpr std::uint64_t identity_file_bytes = storage::block_bytes;

Task<std::uint64_t> measure_metadata_bytes(FileSystem& file_system, std::string data_directory) {
  std::uint64_t byte_count = 0;
  for (std::vector<std::string> paths{""}; !paths.empty();) {
    const std::string path = std::move(paths.back());  // Relative to `data_directory`.
    paths.pop_back();
    const Result<FileStatus> status = co_await file_system.get_file_status(data_directory + path);
    byte_count += status ? status->metadata_bytes : 0;
    const bool is_shard_directory = path.starts_with("/shard-") && path.rfind('/') == 0;
    if (path.empty() || is_shard_directory || path.ends_with("/log")) {
      const auto names = co_await file_system.list_directory(data_directory + path);
      for (const std::string& name : names.value_or(std::vector<std::string>())) {
        paths.push_back(fmt::format("{}/{}", path, name));
      }
    }
  }
  co_return byte_count;
}

}  // namespace

Task<> monitor_free_space(FileSystem& file_system, std::string data_directory, storage::DiskBudget& budget,
                          std::stop_token stop) {
  do {
    const std::uint64_t stored_bytes = budget.get_stored_bytes();
    if (const auto space = co_await file_system.get_space(data_directory)) {
      budget.set_available_bytes(space->available_bytes, stored_bytes);
    }
  } while (co_await sleep_for(free_space_poll_interval, stop));
}

Task<> charge_metadata_blocks(FileSystem& file_system, std::string data_directory,
                              storage::DiskBudget& budget, std::stop_token stop) {
  storage::DiskBudget::Charge charge;
  do {
    const std::uint64_t byte_count = co_await measure_metadata_bytes(file_system, data_directory);
    // Equal keys count once, and no other key has an inode without a file id.
    charge = budget.add_charge({.inode = 1, .allocated_bytes = identity_file_bytes + byte_count});
  } while (co_await sleep_for(metadata_blocks_poll_interval, stop));
}

}  // namespace tabletdb::server
