#pragma once

#include "model/ids.h"
#include "model/token.h"

namespace tabletdb::storage {

// Durable in the manifest.
struct ReplicaDescriptor {
  TableId table;
  IncarnationId incarnation;
  TabletRange range;
  std::uint64_t record_version = 0;  // Of a tablet record that listed this incarnation with this range.
  std::uint64_t fence = 0;
};

// Names a replica or a compaction group within a shard.
struct RangeKey {
  IncarnationId incarnation;
  TabletRange range;

  [[nodiscard]] RangeKey get_child(std::size_t side) const { return {incarnation, range.get_child(side)}; }
  friend auto operator<=>(const RangeKey&, const RangeKey&) = default;
};

}  // namespace tabletdb::storage
