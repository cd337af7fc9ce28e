// One pass over one tablet of the batch log. Several shards may run passes at once, and any pass may stop at
// any step: the version of the tablet record orders them, as a ballot does in Paxos. Single shard.
#pragma once

#include "coordinator/coordinator.h"
#include "repair/batch_log_barrier.h"

namespace tabletdb::repair {

// Reads the entries of `tablet` from `first_version` on.
[[nodiscard]] ReadCommand create_entry_read(const topology::TabletRecord& tablet,
                                            topology::RecordVersion first_version);

class BatchLogPass {
 public:
  BatchLogPass(coordinator::Coordinator& coordinator, topology::Catalog& catalog,
               topology::TabletPointer tablet, std::stop_token stop);

  // Commits a new version of the tablet record, which no other pass has, and fences a majority of the
  // replicas with it. No entry of a lower version reaches a quorum after that.
  Task<Result<>> raise_fence();
  [[nodiscard]] bool has_own_version() const { return has_own_version_; }
  // Replays the entries of lower versions, and deletes them all, including those that no fenced replica has.
  // REQUIRES: raise_fence() succeeded; the entries below `first_version` are deleted.
  Task<Result<SealedTablet>> seal(topology::RecordVersion first_version);
  // Without etcd: replays the entries of the current version, which no unfinished seal can be about to
  // delete.
  Task<Result<>> replay_newest_entries();

 private:
  using TopologyPointer = std::shared_ptr<const topology::Topology>;

  Task<Result<>> replay_entries(ReadCommand command);
  Task<Result<ReadResult>> read_page(const ReadCommand& command);
  // `topology` is from before the entry was read.
  Task<Result<>> replay_entry(const coordinator::BatchLogEntry& entry, TopologyPointer topology);
  // Returns false if the entry is too large to be written again, but its `mutations` may be applied.
  Task<Result<bool>> copy_entry(const coordinator::BatchLogEntry& entry,
                                const coordinator::BatchLogKey& new_key,
                                const std::vector<coordinator::LoggedMutation>& mutations);
  Task<Result<>> write_mutations(const std::vector<coordinator::LoggedMutation>& mutations,
                                 const topology::Topology& topology);
  Task<Result<>> write_to_log(Partition partition);
  [[nodiscard]] TimePoint get_deadline() const;

  coordinator::Coordinator& coordinator_;
  const coordinator::RequestContext& context_;
  topology::Catalog& catalog_;
  topology::TabletPointer tablet_;
  std::stop_token stop_;
  PartitionKey key_;
  bool has_own_version_ = false;
  std::vector<std::size_t> source_slots_;  // A majority, which the pass reads.
  std::set<TableId> pending_tables_;
};

}  // namespace tabletdb::repair
