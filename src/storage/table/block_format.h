// What the encoder and the decoder of an SSTable data block share (docs/internals/sstable-format.md).
//
// A block holds pieces of consecutive partitions. Only its first piece can start within its partition, and
// only its last can end within it. The rows of all pieces are stored together, as columns. The structure of a
// row (which cells it has, and of what kind) is its shape; a block stores each distinct shape once.
#pragma once

#include <utility>

#include "model/partition.h"
#include "storage/table/bytes_column.h"

namespace tabletdb::storage {

// A shape is a varint of row flags, then one varint for each cell.
namespace shape_flags {

inline constexpr std::uint64_t has_deletion = 1;
inline constexpr std::uint64_t has_marker = 2;

inline constexpr std::uint64_t kind_mask = 3;
inline constexpr std::uint64_t has_path = 4;
inline constexpr std::uint64_t has_value = 8;
inline constexpr std::uint64_t has_liveness = 16;  // Otherwise that of the previous cell, or the marker.
inline constexpr int column_shift = 5;

}  // namespace shape_flags

[[nodiscard]] inline std::uint64_t encode_cell_shape(ColumnId column, std::uint64_t flags) {
  return (std::uint64_t{std::to_underlying(column)} << shape_flags::column_shift) | flags;
}

// The non-empty paths and values of one table column.
struct CellColumn {
  ColumnId id{};
  BytesColumn paths;
  BytesColumn values;
};

// An expiry time is stored as its difference from this, which is 0 or close to it for wall-clock timestamps.
[[nodiscard]] inline std::uint64_t predict_expiry_time(Timestamp timestamp, std::uint32_t ttl_seconds) {
  return ttl_seconds == 0 ? 0 : (timestamp / std::micro::den) + ttl_seconds;
}

[[nodiscard]] inline std::uint64_t compute_expiry_offset(const Liveness& liveness) {
  return liveness.expiry_time.time_since_epoch().count() -
         predict_expiry_time(liveness.timestamp, liveness.ttl_seconds);
}

[[nodiscard]] inline Liveness decode_liveness(std::uint64_t timestamp, std::uint64_t ttl,
                                              std::uint64_t expiry_offset) {
  Liveness liveness{static_cast<Timestamp>(timestamp), static_cast<std::uint32_t>(ttl)};
  liveness.expiry_time +=
      std::chrono::seconds(expiry_offset + predict_expiry_time(liveness.timestamp, liveness.ttl_seconds));
  return liveness;
}

template <typename... Elements>
[[nodiscard]] std::size_t sum_capacity_bytes(const std::vector<Elements>&... vectors) {
  return ((vectors.capacity() * sizeof(Elements)) + ...);
}

}  // namespace tabletdb::storage
