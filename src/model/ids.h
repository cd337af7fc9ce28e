#pragma once

#include <cstdint>

#include "base/id.h"

namespace tabletdb {

using ClusterId = Id<struct ClusterTag>;
using NodeId = Id<struct NodeTag>;
using TableId = Id<struct TableTag>;
// Names one stay of a token range on one shard. The children of a split keep their parent's id; a range
// that moves, also back to an earlier shard, gets a new one.
using IncarnationId = Id<struct IncarnationTag>;
// Names the contents of an SSTable, and is the same on every node that a move brings it to.
using FileId = Id<struct FileTag>;
using MoveId = Id<struct MoveTag>;
using BackupId = Id<struct BackupTag>;

using ShardIndex = std::uint16_t;
// Unique within a table, and never reused.
enum class ColumnId : std::uint32_t {};

}  // namespace tabletdb
