// Tracks each write from its arrival until it is applied or abandoned, so that flushes, fences and purges can
// allow for it. Single shard.
#pragma once

#include <array>
#include <ranges>

#include <boost/intrusive/list.hpp>

#include "model/partition_codec.h"
#include "storage/core/compaction_group.h"
#include "storage/core/logged_write.h"

namespace tabletdb::storage {

// Linked until it is applied or abandoned.
struct PendingWrite : boost::intrusive::list_base_hook<> {
  PendingWrite(ShardCore& shard, const WriteInput& input);
  PendingWrite(const PendingWrite&) = delete;
  PendingWrite& operator=(const PendingWrite&) = delete;
  ~PendingWrite();

  [[nodiscard]] bool is_for(const RangeKey& key) const { return key.covers(incarnation, partition.token); }
  [[nodiscard]] Partition decode_partition() const;

  ShardCore& shard;
  IncarnationId incarnation;  // Of the replica that covers the write now.
  const BytesView encoded_partition;
  EncodedPartition partition;  // Refers to encoded_partition.
  std::uint64_t arrival_number = 0;
  SpaceReservation flush_space;
  std::optional<CommitLog::Location> location;  // Absent while it waits for admission.
};

class PendingWrites {
 public:
  explicit PendingWrites(ShardCore& shard) : shard_(shard) {}

  void link(PendingWrite& write) {
    write.arrival_number = ++arrival_count_;
    buckets_[get_bucket_index(write.partition.token)].push_back(write);
  }
  void unlink(PendingWrite& write);
  // Unlinks a write that will not be applied.
  void abandon(PendingWrite& write);

  // Waits until the writes for `key` that have arrived are applied or abandoned, and revokes those that are
  // still pending at the deadline.
  Task<> drain_writes(RangeKey key, TimePoint deadline);
  // The pending writes for `key` can no longer be applied.
  void revoke_writes(const RangeKey& key, std::uint64_t last_arrival_number = UINT64_MAX);
  // The pending writes for `key` now belong to a replica of `incarnation`.
  void reassign_writes(const RangeKey& key, IncarnationId incarnation);

  // No write for `key` that is applied later has a lower position.
  [[nodiscard]] LogPosition get_min_pending_position(const RangeKey& key) const;
  [[nodiscard]] Timestamp get_min_pending_timestamp(const RangeKey& key) const;

 private:
  // Writes accumulate while they wait for flushes, and each flush looks for those of its own range. With one
  // list, a backlog would slow down the flushes that end it.
  static constexpr std::uint8_t bucket_depth = 8;

  [[nodiscard]] static std::size_t get_bucket_index(Token token) {
    return TabletRange::from_token(token, bucket_depth).index;
  }
  // A view of the writes for `key`, in no particular order.
  [[nodiscard]] auto select_writes(this auto& self, const RangeKey& key) {
    const std::size_t first_index = get_bucket_index(key.range.get_first_token());
    const std::size_t last_index = get_bucket_index(key.range.get_last_token());
    return std::span(self.buckets_).subspan(first_index, last_index - first_index + 1) | std::views::join |
           std::views::filter([key](const PendingWrite& write) { return write.is_for(key); });
  }

  ShardCore& shard_;
  std::array<boost::intrusive::list<PendingWrite, boost::intrusive::constant_time_size<false>>,
             1 << bucket_depth>
      buckets_;
  std::uint64_t arrival_count_ = 0;
  Condition write_finished_;
};

}  // namespace tabletdb::storage
