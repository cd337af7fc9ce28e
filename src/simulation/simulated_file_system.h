// One shard's access to a SimulatedDisk: adds latency, fault injection and the effects of a process crash.
#pragma once

#include <deque>

#include <boost/intrusive/list.hpp>

#include "simulation/simulated_disk.h"

namespace tabletdb::simulation {

class SimulatedFileSystem;

class SimulatedFile final
    : public File,
      public boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  SimulatedFile(SimulatedFileSystem& file_system, std::string path, std::shared_ptr<Inode> inode,
                OpenMode mode);
  ~SimulatedFile() override { release_inode(); }

  Task<Result<Bytes>> read(std::uint64_t offset, std::size_t size) override;
  // Only the recently prefetched ranges of this descriptor count as cached.
  [[nodiscard]] std::uint64_t count_uncached_bytes(std::uint64_t offset, std::uint64_t size) const override;
  Task<> prefetch(std::uint64_t offset, std::uint32_t size) override;
  Task<Result<>> write(std::uint64_t offset, BytesView bytes) override;
  Task<Result<>> allocate(std::uint64_t offset, std::uint64_t size) override;
  Task<Result<>> truncate(std::uint64_t size) override;
  Task<Result<>> write_back(std::uint64_t offset, std::uint32_t size, PageRetention retention) override;
  Task<Result<>> sync() override;
  Task<bool> is_stored(std::uint64_t offset, BytesView bytes) override;
  Task<> close() override;

  void release_inode();

 private:
  [[nodiscard]] Result<> check_operation(std::string_view operation) const;

  SimulatedFileSystem& file_system_;
  std::string path_;
  std::shared_ptr<Inode> inode_;  // Null once closed.
  OpenMode mode_;
  std::uint64_t dirty_bytes_ = 0;
  std::deque<std::pair<std::uint64_t, std::uint64_t>> cached_ranges_;  // Offsets of the start and the end.
};

class SimulatedFileSystem final : public FileSystem {
 public:
  SimulatedFileSystem(SimulatedDisk& disk, Random& random) : disk_(disk), random_(random) {}
  ~SimulatedFileSystem() override { disconnect(); }

  Task<Result<std::unique_ptr<File>>> open_file(std::string path, OpenMode mode) override;
  Task<Result<FileStatus>> get_file_status(std::string path) override;
  Task<Result<>> remove_file(std::string path) override;
  Task<Result<>> rename_file(std::string old_path, std::string new_path) override;
  Task<Result<>> link_file(std::string existing_path, std::string new_path) override;
  Task<Result<>> create_directories(std::string path) override;
  Task<Result<std::vector<std::string>>> list_directory(std::string path) override;
  Task<Result<>> sync_directory(std::string path) override;
  Task<Result<FileSystemSpace>> get_space(std::string path) override;

  // Closes every file, and fails pending and later operations.
  void disconnect();

 private:
  friend SimulatedFile;

  struct DeviceUse {
    std::uint64_t byte_count;
    std::uint64_t operation_count;  // 0 if the device is not used.
  };

  // Runs the fault hook, which can also crash the process.
  [[nodiscard]] Result<> check_operation(std::string_view operation, const std::string& path) const;
  // Calls `operation(path)` at a random time between the start and the end of the task.
  template <typename Operation>
  auto execute(std::string path, Duration minimum_latency, Operation operation, DeviceUse device = {})
      -> Task<std::invoke_result_t<Operation&, const std::string&>>;

  SimulatedDisk& disk_;
  Random& random_;
  bool is_disconnected_ = false;
  boost::intrusive::list<SimulatedFile, boost::intrusive::constant_time_size<false>> open_files_;
};

}  // namespace tabletdb::simulation
