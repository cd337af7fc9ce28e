// Joins the pieces in which a replica receives a partition, so that it applies them atomically. Pure
// functions.
#pragma once

#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"

namespace tabletdb::repair {

// Appends the pieces of the next `page` of a read. Each page of a partition repeats its static cells, so
// those are merged into the partition's first piece. REQUIRES: as for join_mutations().
[[nodiscard]] Result<> append_page_pieces(std::vector<Bytes>& pieces, std::span<const Bytes> page);

// Replaces the pieces of each partition by one mutation, unless together they exceed `max_bytes`.
// REQUIRES: each piece is an encode(Partition), and their partitions and rows are in the order of a read.
[[nodiscard]] Result<std::vector<Bytes>> join_mutations(std::vector<Bytes> pieces, std::size_t max_bytes);

}  // namespace tabletdb::repair
