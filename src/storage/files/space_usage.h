#pragma once

#include <cstdint>

namespace tabletdb::storage {

// Each file counts once, for the first of these that applies, in allocated bytes.
struct SpaceUsage {
  std::uint64_t live_bytes = 0;
  std::uint64_t pinned_bytes = 0;
  std::uint64_t stream_bytes = 0;      // Held for outgoing moves, or staged.
  std::uint64_t compaction_bytes = 0;  // Held inputs and unpublished outputs, also of flushes.
  std::uint64_t reader_bytes = 0;
  std::uint64_t deleting_bytes = 0;
};

}  // namespace tabletdb::storage
