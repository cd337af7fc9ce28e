#include "storage/core/pending_writes.h"

#include "base/codec.h"
#include "model/timestamp_range.h"
#include "storage/core/shard_core.h"

namespace tabletdb::storage {

PendingWrite::PendingWrite(ShardCore& shard, const WriteInput& input)
    : shard(shard),
      incarnation(input.incarnation),
      encoded_partition(input.partition),
      flush_space(shard.budget, input.priority) {}

Partition PendingWrite::decode_partition() const { return *decode<Partition>(encoded_partition); }

PendingWrite::~PendingWrite() {
  if (is_linked()) {
    shard.pending_writes.abandon(*this);
  }
}

void PendingWrites::unlink(PendingWrite& write) {
  auto& bucket = buckets_[get_bucket_index(write.partition.token)];
  bucket.erase(bucket.iterator_to(write));
  write_finished_.notify_all();
}

void PendingWrites::abandon(PendingWrite& write) {
  unlink(write);
  if (write.location) {
    shard_.on_write_abandoned(write);
  }
}

void PendingWrites::reassign_writes(const RangeKey& key, IncarnationId incarnation) {
  for (PendingWrite& write : select_writes(key)) {
    write.incarnation = incarnation;
  }
}

Task<> PendingWrites::drain_writes(RangeKey key, TimePoint deadline) {
  const std::uint64_t last_arrival_number = arrival_count_;
  const auto is_drained = [&] {
    return std::ranges::all_of(select_writes(key), [&](const PendingWrite& write) {
      return write.arrival_number > last_arrival_number;
    });
  };
  co_await write_finished_.wait_until(is_drained, shard_.tasks.get_stop_token(), deadline);
  revoke_writes(key, last_arrival_number);
}

void PendingWrites::revoke_writes(const RangeKey& key, std::uint64_t last_arrival_number) {
  auto writes = select_writes(key);
  for (auto next = writes.begin(); next != writes.end();) {
    if (PendingWrite& write = *next++; write.arrival_number <= last_arrival_number) {
      abandon(write);
    }
  }
}

LogPosition PendingWrites::get_min_pending_position(const RangeKey& key) const {
  LogPosition position = shard_.log.get_next_position();
  for (const PendingWrite& write : select_writes(key)) {
    if (write.location) {
      position = std::min(position, write.location->position);
    }
  }
  return position;
}

Timestamp PendingWrites::get_min_pending_timestamp(const RangeKey& key) const {
  TimestampRange timestamps;
  for (const PendingWrite& write : select_writes(key)) {
    timestamps.add(write.decode_partition());
  }
  return timestamps.min;
}

}  // namespace tabletdb::storage
