// The hashes of which a *digest* is the sum, modulo 2^64: one for each row, and one for the rest of a
// partition. A sum does not depend on the order of the rows or on how they lie in blocks and files, and a
// duplicate changes it. So equal digests imply that both sides store the same rows.
//
// Files store digests. A change of a hash therefore makes older files differ from newer ones, which costs
// time but no correctness. Pure functions.
#pragma once

#include "storage/table/data_block.h"
#include "storage/table/token_interval.h"

namespace tabletdb::storage {

// The `seed` of the other functions.
[[nodiscard]] std::uint64_t hash_partition_key(const PartitionKey& key);

[[nodiscard]] std::uint64_t hash_row(std::uint64_t seed, const Row& row);
// The sum of hash_row() of the rows. REQUIRES: all columns are decoded.
[[nodiscard]] std::uint64_t hash_rows(std::uint64_t seed, const RowRun& run);

// Of the partition tombstone and the static cells; 0 if there is none.
[[nodiscard]] std::uint64_t hash_static_data(std::uint64_t seed, const Partition& partition);
// The parts of a range tombstone have the same sum as the whole.
[[nodiscard]] std::uint64_t hash_range_tombstones(std::uint64_t seed, const Partition& partition);

// The digest of the `tokens` of a data block. REQUIRES: all columns are decoded; `headers` is from
// read_headers().
[[nodiscard]] std::uint64_t hash_block(const DataBlock& block, std::span<const Partition> headers,
                                       TokenInterval tokens = {});
// Of everything but the rows.
[[nodiscard]] std::uint64_t hash_header(const Partition& partition);

}  // namespace tabletdb::storage
