#include "replica/split_mutation.h"

#include "base/codec.h"
#include "model/partition.h"

namespace tabletdb::replica {

Result<std::vector<Bytes>> split_mutation(BytesView mutation, std::size_t max_bytes) {
  ASSIGN_OR_RETURN(const Partition partition, decode<Partition>(mutation));
  std::vector<Bytes> pieces;
  if (partition.deletion.is_present()) {
    pieces.push_back(encode(Partition{.key = partition.key, .deletion = partition.deletion}));
  }
  for (const Cell& cell : partition.static_cells) {
    pieces.push_back(encode(Partition{.key = partition.key, .static_cells = {cell}}));
  }
  for (const RangeTombstone& tombstone : partition.range_tombstones) {
    pieces.push_back(encode(Partition{.key = partition.key, .range_tombstones = {tombstone}}));
  }
  for (const Row& row : partition.rows) {
    Bytes whole_row = encode(Partition{.key = partition.key, .rows = {row}});
    if (whole_row.size() <= max_bytes || row.cells.empty()) {
      pieces.push_back(std::move(whole_row));
      continue;
    }
    for (const Cell& cell : row.cells) {
      pieces.push_back(encode(
          Partition{.key = partition.key, .rows = {{row.clustering_key, row.marker, row.deletion, {cell}}}}));
    }
  }
  return pieces;
}

}  // namespace tabletdb::replica
