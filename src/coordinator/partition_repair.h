// A read that saw only a part of a partition must not repair only that part: the repaired replica would hold
// half of a batch. That replica pulls the partition from the others instead, as in a catch-up. Single shard.
#pragma once

#include "coordinator/quorum.h"
#include "model/dirty_ranges.h"
#include "runtime/semaphore.h"

namespace tabletdb::coordinator {

// The destination pulls `range`, and the rest of each write that has data in it. It goes on after the call's
// deadline, so that a partition which takes longer fails only the reads until then.
struct PullForReadRequest {
  static constexpr std::string_view verb = "repair.pull_for_read";
  using Response = Acknowledgement;

  topology::TabletRecord tablet;
  std::size_t destination_slot = 0;
  std::size_t source_slot = 0;
  DirtyRange range;
};

// For the partitions of one round that one replica lacks.
struct PartitionRepair {
  static constexpr std::size_t max_concurrency = 8;

  const RequestContext& context;
  Semaphore& permits;
  Quorum quorum;
  std::size_t slot = 0;
  std::vector<std::size_t> source_slots;     // Together, they have what the replica in `slot` lacks.
  std::vector<ColumnId> omitted_column_ids;  // Of the read that found the differences.
  TimePoint deadline;
  std::stop_token stop;

  // On success the replica durably holds `differences`, or newer data.
  [[nodiscard]] Task<Result<>> run(std::vector<Partition> differences) const;

 private:
  [[nodiscard]] Task<Result<bool>> has_received(const Partition& difference) const;
  // Stops at the first one that the replica lacks.
  [[nodiscard]] Task<Result<>> remove_received(std::vector<Partition>& differences) const;
  [[nodiscard]] Task<Result<>> request_pulls(DirtyRange range, std::stop_token pull_stop) const;
};

}  // namespace tabletdb::coordinator
