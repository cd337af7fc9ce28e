// A read that saw only a part of a partition must not repair only that part: the repaired replica would hold
// half of a batch. This finds what the replica lacks of the rest. Single shard.
#pragma once

#include "coordinator/quorum_snapshot.h"
#include "runtime/semaphore.h"

namespace tabletdb::coordinator {

// For the partitions of one round that one replica lacks. They share the limits on time and size.
struct PartitionRepair {
  static constexpr std::size_t max_concurrency = 8;

  const RequestContext& context;
  TaskGroup& senders;
  Semaphore& permits;
  Quorum quorum;
  std::vector<std::size_t> slots;  // The replica to repair, and then those that may have what it lacks.
  std::vector<ColumnId> omitted_column_ids;  // Of the read that found the differences.
  TimePoint deadline;
  std::stop_token stop;
  TimePoint start_time = context.runtime.executor.get_time();
  std::size_t difference_bytes = 0;

  // Returns the write that replaces `difference`, which is empty if the replica has received that meanwhile.
  // Returns nothing if a limit is reached, or the rest of the partition is unreadable.
  Task<Result<std::optional<Partition>>> complete_difference(const Partition& difference);

 private:
  [[nodiscard]] bool has_reached_limit() const;
  [[nodiscard]] messages::PackedReadRequest create_request(const PartitionKey& key,
                                                           Timestamp min_timestamp) const;
  [[nodiscard]] Task<Result<ReadResult>> read_replica(std::size_t slot,
                                                      messages::PackedReadRequest request) const;
  [[nodiscard]] Task<Result<bool>> has_received(const Partition& difference) const;
  Task<Result<std::optional<Partition>>> find_difference(const Partition& difference);
  Task<Result<std::optional<Partition>>> compare_replicas(messages::PackedReadRequest request);
};

}  // namespace tabletdb::coordinator
