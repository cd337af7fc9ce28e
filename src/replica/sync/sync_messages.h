// The calls of replica/sync/sync.h.
#pragma once

#include "messages/replica_messages.h"
#include "storage/table/partition_stream.h"

namespace tabletdb::replica {

// The items after the previous bucket's end, up to `end`.
struct HashBucket {
  ReadPosition end;
  std::uint64_t hash = 0;  // The sum of their hashes.
};

struct PageSummary {
  std::uint64_t page_id =
      0;  // 0 if the page has no item. Otherwise the source keeps it for a FetchItemsRequest.
  TimestampRange timestamps;        // The bounds that the source has applied instead of the requested ones.
  std::vector<HashBucket> buckets;  // Not empty. The last one ends where the page does.
};

struct SummarizePageRequest {
  static constexpr std::string_view verb = "sync.summarize_page";
  using Response = PageSummary;

  messages::ReplicaTarget target;
  ReadCommand command;
  topology::RecordVersion repaired_version = 0;
  Timestamp min_unrepaired_timestamp = no_timestamp;  // Of the caller's replica.
  WallSeconds now;
  WallSeconds purge_horizon;
  storage::TimestampLimit timestamp_limit;
  SchedulingClass scheduling_class = SchedulingClass::streaming;
  Timestamp required_timestamp = max_timestamp;  // See PullOptions.
  // Needs command.partition_key. Only its first page may change the timestamp bounds, and the last page
  // releases it. The call fails with `overloaded` if the source has dropped it.
  std::optional<messages::ReadSnapshotReference> snapshot;

  [[nodiscard]] TimestampRange get_timestamps() const {
    return {command.min_timestamp, timestamp_limit.max_timestamp};
  }
  void set_timestamps(TimestampRange timestamps) {
    command.min_timestamp = timestamps.min;
    timestamp_limit.max_timestamp = timestamps.max;
  }
};

struct FetchedItems {
  std::vector<Bytes> mutations;
  std::uint64_t partition_count = 0;
  bool is_last = true;
  Duration service_time{};
};

// The first request for a page selects its items, and further ones continue. The last response releases the
// page. Fails with `overloaded` if the source has had to drop it.
struct FetchItemsRequest {
  static constexpr std::string_view verb = "sync.fetch_items";
  using Response = FetchedItems;

  std::uint64_t page_id = 0;
  std::vector<std::uint32_t> bucket_indexes;  // Ascending.
  Bytes known_hashes;                     // Of the items that are not needed; 8 bytes each, little-endian.
  std::uint64_t size_bytes = UINT64_MAX;  // The response ends with the mutation that reaches this size.
};

}  // namespace tabletdb::replica
