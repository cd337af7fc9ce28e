// The sorted, in-memory writes of one compaction group. Rows stay encoded in an arena, which is freed only
// with the memtable. Single shard.
#pragma once

#include <memory>

#include "storage/table/partition_stream.h"

namespace tabletdb {
struct EncodedPartition;
}  // namespace tabletdb

namespace tabletdb::storage {

// REQUIRES: owned by a shared_ptr.
class Memtable : public std::enable_shared_from_this<Memtable> {
 public:
  class Snapshot;

  Memtable();
  ~Memtable();

  // An empty partition is ignored.
  void apply(const EncodedPartition& partition);
  // REQUIRES: `partition` has the ordering invariants of Partition.
  void apply(const Partition& partition);
  // Starts to load what the next apply() will use into the CPU cache.
  void prefetch_write_state() const;

  [[nodiscard]] bool is_empty() const;
  // Includes overwritten data. Never decreases.
  [[nodiscard]] std::size_t get_memory_bytes() const;
  // The size of the data before compression. The SSTable is usually smaller, but this is not a limit.
  [[nodiscard]] std::uint64_t estimate_disk_bytes() const;

  // Inclusive bounds of everything applied, tombstones included. An empty memtable returns the greatest
  // value as its first or minimum, and the least value as its last or maximum.
  [[nodiscard]] Token get_first_token() const;
  [[nodiscard]] Token get_last_token() const;
  [[nodiscard]] Timestamp get_min_timestamp() const;
  [[nodiscard]] const MinTimestamps& get_min_timestamps() const;
  [[nodiscard]] Timestamp get_max_timestamp() const;
  [[nodiscard]] WallSeconds get_min_expiry_time() const;

  // The stream keeps the memtable alive. It yields each partition with exactly the writes that were applied
  // before its first chunk of that partition, or before `snapshot` was taken.
  // REQUIRES: `snapshot` is null, or is of this memtable and of command.partition_key.
  [[nodiscard]] std::unique_ptr<PartitionStream> create_stream(
      ReadCommand command, std::shared_ptr<const Snapshot> snapshot = nullptr) const;
  // Returns null if the partition is absent. The snapshot keeps the memtable alive.
  [[nodiscard]] std::shared_ptr<const Snapshot> take_snapshot(const PartitionKey& key) const;
  // Grows with the rows that are written to the partition after the snapshot.
  [[nodiscard]] static std::size_t get_snapshot_bytes(const Snapshot& snapshot);

 private:
  struct Contents;
  class Stream;

  std::unique_ptr<Contents> contents_;
};

}  // namespace tabletdb::storage
