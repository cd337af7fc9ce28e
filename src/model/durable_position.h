#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace tabletdb {

// How much one shard has made durable. No field ever decreases, not even across a power loss, so a value
// below one that the shard has reported proves that its disk was rolled back.
struct DurablePosition {
  std::uint64_t log = 0;
  std::uint64_t manifest = 0;

  [[nodiscard]] bool includes(const DurablePosition& other) const {
    return log >= other.log && manifest >= other.manifest;
  }
  void advance_to(const DurablePosition& other) {
    log = std::max(log, other.log);
    manifest = std::max(manifest, other.manifest);
  }
  friend bool operator==(const DurablePosition&, const DurablePosition&) = default;
};

// One for each shard of a node.
using PositionList = std::vector<DurablePosition>;

// Returns false if the entry of `shard` already includes `position`.
inline bool advance_position(PositionList& positions, std::size_t shard, const DurablePosition& position) {
  positions.resize(std::max(positions.size(), shard + 1));
  const bool is_new = !positions[shard].includes(position);
  positions[shard].advance_to(position);
  return is_new;
}

}  // namespace tabletdb
