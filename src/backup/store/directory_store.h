// An ObjectStore in a directory that all nodes share. An object is written in the subdirectory "temporary",
// synced, and renamed to its key. Single shard.
#pragma once

#include "backup/store/object_store.h"
#include "runtime/file_system.h"

namespace tabletdb::backup {

// Names the temporary files of one shard, so that it can recognise those that a crash left behind.
struct WriterIdentity {
  std::string name;          // The same after a restart.
  std::uint64_t run_id = 0;  // Different after a restart.
  std::uint64_t next_sequence = 0;
};

// Returns the file system for one operation on the directory `root`. `stop` ends its wait for a hung mount.
using FileSystemOpener =
    std::function<std::shared_ptr<FileSystem>(const std::string& root, std::stop_token stop)>;

// For a file system whose calls always return. REQUIRES: it outlives the result.
[[nodiscard]] FileSystemOpener create_fixed_opener(FileSystem& file_system);

class DirectoryStore final : public ObjectStore {
 public:
  DirectoryStore(FileSystem& file_system, std::string root, WriterIdentity& writer)
      : DirectoryStore(create_fixed_opener(file_system), std::move(root), writer) {}
  DirectoryStore(FileSystemOpener open_file_system, std::string root, WriterIdentity& writer,
                 LocationPresence presence = LocationPresence::optional)
      : open_file_system_(std::move(open_file_system)),
        root_(std::move(root)),
        writer_(writer),
        presence_(presence) {}

  Task<Result<>> create_location(std::stop_token stop) override;
  Task<Result<>> put_object(std::string key, std::uint64_t size_bytes, ChunkSource read_chunk,
                            std::stop_token stop) override;
  Task<Result<Bytes>> read_object(std::string key, std::uint64_t offset, std::size_t size,
                                  std::stop_token stop) override;
  Task<Result<std::uint64_t>> get_object_size(std::string key, std::stop_token stop) override;
  Task<Result<>> visit_listing(std::string directory, ListingPageVisitor visit,
                               std::stop_token stop) override;
  Task<Result<>> sync_objects(std::string directory, std::stop_token stop) override;
  Task<Result<>> delete_object(std::string key, std::stop_token stop) override;
  [[nodiscard]] std::string describe_object(std::string_view key) const override { return get_path(key); }

 private:
  [[nodiscard]] std::string get_path(std::string_view key) const { return fmt::format("{}/{}", root_, key); }
  Task<Result<>> check_presence(FileSystem& file_system);
  // Returns `operation()`, but `not_found` only if the location is present.
  template <typename Operation>
  std::invoke_result_t<Operation&> confirm_absence(FileSystem& file_system, Operation operation);
  Task<Result<std::unique_ptr<File>>> create_temporary_file(FileSystem& file_system, std::string path);
  Task<> remove_files_of_earlier_runs(FileSystem& file_system);
  Task<Result<>> publish_file(FileSystem& file_system, std::string temporary_path, std::string key);

  FileSystemOpener open_file_system_;
  std::string root_;
  WriterIdentity& writer_;
  LocationPresence presence_;
  bool has_removed_earlier_files_ = false;
};

}  // namespace tabletdb::backup
