#pragma once

#include <compare>
#include <cstdint>

namespace tabletdb::storage {

// Orders the records of one shard's commit log, also across restarts.
struct LogPosition {
  std::uint64_t segment_sequence = 0;
  std::uint32_t entry_index = 0;

  friend auto operator<=>(const LogPosition&, const LogPosition&) = default;
};

}  // namespace tabletdb::storage
