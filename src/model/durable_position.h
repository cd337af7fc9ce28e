#pragma once

#include <algorithm>
#include <cstdint>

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

}  // namespace tabletdb
