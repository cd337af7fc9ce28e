// Gives every voter of a tablet what any voter has applied since the tablet's last repair. Their digests tell
// in which ranges they may differ. The first voter pulls those from each of the others, which then pull from
// it; the last of them only the ranges that differed. Single shard.
#pragma once

#include <deque>

#include "repair/replica_pull.h"
#include "replica/sync/replica_comparison.h"

namespace tabletdb::repair {

// Returns the slots that a repair makes equal: all but a joining one. The repair that lets a tablet drop the
// slot of a removed node omits that slot, if the others have every write that was acknowledged at QUORUM or
// the loss is accepted.
[[nodiscard]] std::vector<std::size_t> list_repaired_slots(const topology::Topology& topology,
                                                           const topology::TabletRecord& tablet);

class TabletSync {
 public:
  // After a failure, another call resumes if the tablet still has the same range and replicas.
  Task<Result<>> run(const coordinator::RequestContext& context, const topology::TabletRecord& tablet,
                     std::stop_token stop);

  [[nodiscard]] std::uint64_t get_partition_count() const { return partition_count_; }  // Sent to a replica.
  [[nodiscard]] std::uint64_t get_page_count() const { return page_count_; }

 private:
  struct Pull {
    std::size_t destination_slot = 0;
    std::size_t source_slot = 0;
    DirtyRange range;
    std::optional<ReadPosition> resume_after;
  };

  // Sets comparison_.differing_ranges.
  Task<Result<>> compare_digests(const coordinator::RequestContext& context,
                                 const topology::TabletRecord& tablet, std::stop_token stop);
  Task<Result<>> run_pulls(const coordinator::RequestContext& context, const topology::TabletRecord& tablet,
                           std::stop_token stop);

  TabletRange range_;
  std::vector<topology::ReplicaLocation> replicas_;
  std::vector<std::size_t> slots_;
  bool is_shrinking_ = false;
  replica::ComparisonProgress comparison_;
  bool has_compared_digests_ = false;
  std::deque<Pull> pulls_;
  std::optional<DirtyRanges> differing_ranges_;  // Set until the first voter has pulled everything.
  std::uint64_t partition_count_ = 0;
  std::uint64_t page_count_ = 0;
};

}  // namespace tabletdb::repair
