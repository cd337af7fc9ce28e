// Operations on lists of range tombstones. A normalized list is sorted and disjoint, and has no empty range
// and no two adjoining ranges with the same tombstone. Pure functions.
#pragma once

#include <span>
#include <vector>

#include "model/partition.h"

namespace tabletdb {

// Where ranges overlap, the greater tombstone stays.
void normalize_range_tombstones(std::vector<RangeTombstone>& tombstones);

// Takes time for `source` and the part of `target` from the first overlap on. REQUIRES: both are normalized.
void merge_range_tombstones(std::vector<RangeTombstone>& target, std::span<const RangeTombstone> source);

// Returns the parts of `tombstones` within `range`. REQUIRES: they are sorted and disjoint.
[[nodiscard]] std::vector<RangeTombstone> clip_range_tombstones(std::span<const RangeTombstone> tombstones,
                                                                const ClusteringRange& range);

// Returns the parts of `tombstones` for which `other` has a lesser tombstone or none.
// REQUIRES: both are normalized.
[[nodiscard]] std::vector<RangeTombstone> subtract_range_tombstones(
    std::span<const RangeTombstone> tombstones, std::span<const RangeTombstone> other);

// Returns the tombstone that covers `key`, which may be absent. REQUIRES: they are sorted and disjoint.
[[nodiscard]] Tombstone find_range_deletion(std::span<const RangeTombstone> tombstones, BytesView key);

}  // namespace tabletdb
