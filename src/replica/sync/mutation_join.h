// Joins the pieces in which a replica receives a partition, so that it applies them atomically. Pure
// functions.
#pragma once

#include <ranges>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "model/token.h"

namespace tabletdb::replica {

// The token and the partition key of an encode(Partition).
[[nodiscard]] std::pair<Token, BytesView> read_mutation_key(BytesView mutation);
[[nodiscard]] std::size_t sum_piece_bytes(std::span<const Bytes> pieces);

// The runs of consecutive `pieces` that belong to one partition.
template <typename Pieces>
[[nodiscard]] auto group_by_partition(Pieces& pieces) {
  return std::views::chunk_by(pieces,
                              [](const Bytes& left, const Bytes& right) {
                                return read_mutation_key(left) == read_mutation_key(right);
                              }) |
         std::views::transform([](auto run) { return std::span(run); }) | std::ranges::to<std::vector>();
}

// Returns one mutation. REQUIRES: there is a piece, each is an encode(Partition) of the same partition, and
// their rows are in the order of a read.
[[nodiscard]] Result<Bytes> join_partition(std::span<const Bytes> pieces);

}  // namespace tabletdb::replica
