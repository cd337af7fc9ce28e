// Merges the responses of several replicas to one read. Pure functions.
#pragma once

#include <optional>
#include <vector>

#include "model/packed_result.h"

namespace tabletdb::coordinator {

// If all responses hold the same data, returns the one that ends first, which is their reconciled result.
// Otherwise returns nullptr.
[[nodiscard]] PackedResult* find_unanimous_response(std::vector<PackedResult>& responses);

struct ReconciledResponses {
  ReadResult merged;
  std::vector<std::vector<Partition>> differences;  // For each response, what its replica lacks.
};

// The merged result ends where the shortest response ends. Beyond that point one replica's rows and
// tombstones are unknown, so using the longer responses would skip rows or return deleted ones.
[[nodiscard]] ReconciledResponses reconcile_responses(std::vector<ReadResult> responses, bool is_reversed,
                                                      WallSeconds now);

// What the replica that returned `held` lacks of `merged`. All that lies beyond the end of `held` counts as
// lacking.
[[nodiscard]] std::vector<Partition> list_differences(const ReadResult& merged, const ReadResult& held,
                                                      WallSeconds now);

// For replicas that cannot store their repairs. Takes each partition from any `read_count` of the responses,
// such that every cell and tombstone of it is held by `holder_count` replicas, so that no later read can miss
// it. Returns nothing if some partition has no such version. `merged` is the reconciled result of the
// responses, and an absent response stands for a replica that holds all of it. REQUIRES: 1 <= holder_count <=
// read_count <= responses.size().
[[nodiscard]] std::optional<ReadResult> select_replicated_result(
    const ReadResult& merged, std::vector<std::optional<ReadResult>> responses, std::size_t read_count,
    std::size_t holder_count, bool is_reversed, WallSeconds now);

}  // namespace tabletdb::coordinator
