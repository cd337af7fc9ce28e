// A page of a read, cut into the items that replicas compare and send: rows, cells of large rows, range
// tombstones, and the header of each partition. An item's hash does not depend on how far a replica has
// compacted it. Rows without dead data stay encoded throughout. Single shard.
#pragma once

#include <deque>
#include <memory>

#include "model/reconcile.h"
#include "replica/sync/sync_messages.h"
#include "runtime/task.h"

namespace tabletdb::replica {

class HashedPage {
 public:
  struct Item {
    const PartitionKey* key = nullptr;
    BytesView clustering_key;  // The start of a range tombstone; empty for a header.
    BytesView bytes;           // A row as in PackedPartition::rows, or else an encode(Partition).
    bool is_packed_row = false;
    std::uint64_t hash = 0;

    [[nodiscard]] bool is_after(const ReadPosition& position) const;
  };

  // What `request` purges, and rows that are too new for it, give no item. REQUIRES: `result` is from a
  // forward read of local storage.
  static Task<Result<std::unique_ptr<HashedPage>>> create(PackedResult result,
                                                          const SummarizePageRequest& request);

  // In the order of the read.
  [[nodiscard]] const std::vector<Item>& get_items() const { return items_; }
  // Divides the items into buckets, of which the last ends at `end`.
  std::vector<HashBucket> create_buckets(ReadPosition end);
  // Encodes the items of those buckets that `request` selects.
  Task<Result<FetchedItems>> encode_items(const FetchItemsRequest& request) const;

 private:
  Task<Result<>> add_packed_rows(const PackedPartition& partition);
  void add_decoded_partition(Partition partition);
  void add_decoded_row(const PartitionKey& key, Row row);
  void add_fragment(const PartitionKey& key, BytesView clustering_key, Partition fragment);

  PackedResult result_;
  PurgeLimits limits_;
  Timestamp max_timestamp_ = 0;
  std::deque<PartitionKey> decoded_keys_;
  std::deque<Bytes> buffers_;
  std::vector<Item> items_;               // Refer to the members above.
  std::vector<std::size_t> bucket_ends_;  // Indexes of items_.
};

}  // namespace tabletdb::replica
