// A file that is overwritten in place, so that a write needs no free space: a commit log segment, a manifest
// slot, or a file of the node's saved state. It opens, grows, charges and syncs the file. The owner defines
// the contents. Single shard; one operation at a time.
#pragma once

#include <memory>
#include <string>

#include "runtime/runtime.h"
#include "storage/space/disk_budget.h"

namespace tabletdb::storage {

// When the blocks of a file that grows are first written.
enum class Prewrite : std::uint8_t { immediate, deferred };

class DurableFile {
 public:
  static constexpr std::uint64_t prewrite_bytes = 256 * kibibyte;  // Of one prewrite_blocks().

  DurableFile(Runtime& runtime, std::string path) : runtime_(&runtime), path_(std::move(path)) {}

  [[nodiscard]] const std::string& get_path() const { return path_; }
  // From load_size(), extend() or shrink().
  [[nodiscard]] std::uint64_t get_size_bytes() const { return size_bytes_; }
  Task<Result<>> load_size();
  // Replaces the file's charge.
  void update_charge(DiskBudget& budget, std::uint64_t size_bytes);

  // For a file that is written rarely, and may be removed meanwhile. Opens the path, writes, makes the whole
  // file and its name durable, and closes it. A write at offset 0 creates a missing file.
  Task<Result<>> write_by_path(std::uint64_t offset, BytesView bytes);

  // A missing file is no error, and stays closed.
  Task<Result<>> open_if_present();
  // The caller syncs the directory.
  Task<Result<>> create_unless_open();
  Task<Result<>> open_or_create();
  [[nodiscard]] bool is_open() const { return file_ != nullptr; }
  Task<> close();

  // The rest requires is_open().

  [[nodiscard]] File& get_descriptor() const { return *file_; }
  // Does not sync.
  Task<Result<>> write_zeros(std::uint64_t offset, std::uint64_t end_offset);
  // Charges the file, and durably adds zeros up to `min_size_bytes`.
  Task<Result<>> extend(DiskBudget& budget, std::uint64_t min_size_bytes, Prewrite prewrite);
  // Does nothing to a smaller file.
  Task<Result<>> shrink(DiskBudget& budget, std::uint64_t max_size_bytes);
  // True if extend() has allocated blocks that have not been written.
  [[nodiscard]] bool has_unwritten_blocks() const { return unwritten_bytes_ > 0; }
  // Writes zeros to some of those blocks. REQUIRES: the owner has written none of them.
  Task<Result<>> prewrite_blocks();

 private:
  Runtime* runtime_;
  std::string path_;
  std::unique_ptr<File> file_;
  DiskBudget::Charge charge_;
  std::uint64_t size_bytes_ = 0;
  std::uint64_t unwritten_bytes_ = 0;  // At the end of the file.
  bool is_name_durable_ = false;
};

}  // namespace tabletdb::storage
