// The data model. One type, Partition, is a mutation, a piece of a stored partition and a piece of a read
// result. Merging (model/reconcile.h) is commutative, associative and idempotent, so a write can be
// replayed, forwarded or repaired any number of times in any order.
#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <limits>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "model/ids.h"
#include "model/token.h"

namespace tabletdb {

// The CQL write timestamp, by convention in microseconds.
using Timestamp = std::int64_t;
inline constexpr Timestamp no_timestamp = std::numeric_limits<Timestamp>::min();

struct PartitionKey {
  Token token = min_token;
  Bytes bytes;

  friend auto operator<=>(const PartitionKey&, const PartitionKey&) = default;
};

// Hides data whose timestamp is at most its own. The greater of two tombstones supersedes the other.
struct Tombstone {
  Timestamp timestamp = no_timestamp;
  WallSeconds deletion_time;  // On the coordinator's clock; compared with the purge horizon.

  [[nodiscard]] bool is_present() const { return timestamp != no_timestamp; }
  friend auto operator<=>(const Tombstone&, const Tombstone&) = default;
};

// The write time and lifetime of a cell or row marker.
struct Liveness {
  Timestamp timestamp = no_timestamp;
  std::uint32_t ttl_seconds = 0;  // 0: does not expire.
  WallSeconds expiry_time;        // If ttl_seconds > 0. For a deleted cell, the deletion time.

  [[nodiscard]] bool is_present() const { return timestamp != no_timestamp; }
  [[nodiscard]] WallSeconds get_end_time() const {
    return ttl_seconds > 0 ? expiry_time : WallSeconds::max();
  }
  friend bool operator==(const Liveness&, const Liveness&) = default;
};

enum class CellKind : std::uint8_t {
  value,
  deleted,
  // Has an empty path, and hides the cells of its multi-cell column whose timestamp is at most its own.
  collection_deleted,
  // An expiring cell whose value compaction has dropped. It is dead also for a reader whose clock is behind.
  expired,
};

struct Cell {
  ColumnId column{};
  CellKind kind = CellKind::value;
  Liveness liveness;
  // Empty for a single-cell column. Otherwise the non-empty, byte-comparable set element, map key, list
  // position or field index.
  Bytes path;
  Bytes value;

  [[nodiscard]] bool is_tombstone() const {
    return kind == CellKind::deleted || kind == CellKind::collection_deleted;
  }
  // The time from which the cell is dead: its deletion or expiry time, or WallSeconds::max().
  [[nodiscard]] WallSeconds get_end_time() const {
    return kind == CellKind::value ? liveness.get_end_time() : liveness.expiry_time;
  }
  friend bool operator==(const Cell&, const Cell&) = default;
};

// A clustering key omits the scale of a decimal, so each write to a row with such a key also stores the
// clustering values in a cell of this column. The cell has no TTL, and lasts as long as the rest of its row.
inline constexpr ColumnId original_key_column{std::numeric_limits<std::uint32_t>::max()};

struct Row {
  Bytes clustering_key;  // See model/key_encoding.h. Empty in a table without clustering columns.
  Liveness marker;       // Written by INSERT; keeps the row alive without cells.
  Tombstone deletion;
  std::vector<Cell> cells;  // Sorted and unique by (column, path).

  [[nodiscard]] bool is_empty() const {
    return !marker.is_present() && !deletion.is_present() &&
           (cells.empty() || cells.front().column == original_key_column);
  }
  friend bool operator==(const Row&, const Row&) = default;
};

// The clustering keys k with start <= k < end as unsigned bytes. The default is all keys.
struct ClusteringRange {
  Bytes start;
  Bytes end = "\xFF";

  [[nodiscard]] bool contains(BytesView key) const { return start <= key && key < end; }
  [[nodiscard]] bool is_empty() const { return start >= end; }
  [[nodiscard]] ClusteringRange intersect(const ClusteringRange& other) const {
    return {std::max(start, other.start), std::min(end, other.end)};
  }
  friend bool operator==(const ClusteringRange&, const ClusteringRange&) = default;
};

struct RangeTombstone {
  ClusteringRange range;
  Tombstone deletion;

  friend bool operator==(const RangeTombstone&, const RangeTombstone&) = default;
};

struct Partition {
  PartitionKey key;
  Tombstone deletion;
  std::vector<Cell> static_cells;                // Sorted and unique by (column, path).
  std::vector<RangeTombstone> range_tombstones;  // Sorted, disjoint and non-empty.
  std::vector<Row> rows;  // Ascending and unique, also in the result of a reversed read.

  [[nodiscard]] bool is_empty() const {
    return !deletion.is_present() && static_cells.empty() && range_tombstones.empty() && rows.empty();
  }
  friend bool operator==(const Partition&, const Partition&) = default;
};

// The one compact encoding of a partition, used by base/codec.h for the wire and the commit log.
// Decoding fails unless the ordering invariants above hold.
void encode_custom(ByteWriter& writer, const Partition& partition);
void decode_custom(ByteReader& reader, Partition& partition);

}  // namespace tabletdb
