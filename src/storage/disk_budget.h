// Every writer reserves disk space here before it writes, so a full disk is a state and not an error in the
// middle of an operation. One for each node; thread-safe. Files count by inode, in whole 4 KiB blocks.
#pragma once

#include <cstdint>

namespace tabletdb::storage {

// Each class may fill the disk to its own level; all levels are below 98%.
enum class SpaceClass : std::uint8_t {
  stream,  // Incoming moves and restores: the lowest level.
  client_write,
  compaction,
  internal,  // Flushes, forwarded and repair writes, and the manifest.
};

class DiskBudget {
 public:
  explicit DiskBudget(std::uint64_t capacity_bytes);

  [[nodiscard]] std::uint64_t get_capacity_bytes() const;
  // Written and reserved.
  [[nodiscard]] std::uint64_t get_used_bytes() const;
  [[nodiscard]] std::uint64_t get_limit_bytes(SpaceClass space_class) const;
  // Takes the measured free space of the file system, which other programs may use too. The limits shrink
  // when it is less than the unused capacity.
  void set_available_bytes(std::uint64_t available_bytes);
};

}  // namespace tabletdb::storage
