// Sends a write to every replica of its tablet and returns when a quorum has it. Single shard.
#pragma once

#include "coordinator/missed_writes.h"
#include "coordinator/quorum.h"
#include "runtime/task_group.h"

namespace tabletdb::coordinator {

class WriteCoordinator {
 public:
  explicit WriteCoordinator(const RequestContext& context);
  // Waits for the writes that continue to the remaining replicas after their quorum was reached.
  Task<> close() { return senders_.close(); }

  Task<RequestResult<>> write(const TableSchema& schema, const Partition& partition, Consistency consistency,
                              TimePoint deadline);

  [[nodiscard]] MissedWrites& get_missed_writes() { return missed_writes_; }

 private:
  struct Round;

  std::shared_ptr<Round> start_round(Quorum quorum, const Partition& partition, TimePoint deadline);
  Task<> send_to_replica(std::shared_ptr<Round> round, std::size_t slot);
  Task<> wait_for_responsive_replicas(Round& round);

  const RequestContext& context_;
  MissedWrites missed_writes_;
  TaskGroup senders_;
  std::size_t background_bytes_ = 0;  // Of acknowledged writes that some replica has not answered yet.
};

}  // namespace tabletdb::coordinator
