// Finds the tokens in which the replicas of a tablet may differ, from their digests
// (storage/tablet/replica_digests.h). It changes nothing: replica/sync/sync.h then copies the rows.
//
// It compares the digests of the whole replicas, then those of their time windows, and then scans the windows
// that differ, a page of tokens at a time. So equal replicas read no file. Single shard.
#pragma once

#include "messages/replica_messages.h"
#include "model/dirty_ranges.h"
#include "rpc/rpc_service.h"
#include "storage/tablet/replica_digests.h"
#include "topology/topology.h"

namespace tabletdb::replica {

// Admitted as a read is.
struct ComputeDigestsRequest {
  static constexpr std::string_view verb = "sync.compute_digests";
  static constexpr FormatVersion first_format_version = 4;
  using Response = storage::ReplicaDigests;

  TableId table;
  messages::ReplicaTarget target;
  storage::DigestQuery query;
  SchedulingClass scheduling_class = SchedulingClass::streaming;
};

struct ComparedReplica {
  ShardAddress address;
  messages::ReplicaTarget target;
};

struct ComparisonOptions {
  TableId table;
  TabletRange range;
  std::vector<ComparedReplica> replicas;  // Voters.
  CompactionOptions compaction;
  // Data that this repair has covered on all replicas may be left out, and so may tombstones and expired data
  // from before the horizon.
  topology::RecordVersion repaired_version = 0;
  WallSeconds purge_horizon;
  SchedulingClass scheduling_class = SchedulingClass::streaming;
  std::stop_token stop;
  // If the replicas differ and have fewer bytes to compare, the result is the whole range.
  std::uint64_t min_scan_bytes = 0;
  Timestamp min_timestamp = no_timestamp;  // Older data may be left out.
  bool reads_all_data = false;  // Also if the stored digests are equal, so that it finds damaged files.
  std::shared_ptr<storage::TabletReplica> local_replica;  // If set, it is compared too. It need not vote.
};

// The options for the voters in `slots` of `tablet`. Fails if the topology lacks a node or the table.
[[nodiscard]] Result<ComparisonOptions> create_comparison_options(const topology::Topology& topology,
                                                                  const topology::TabletRecord& tablet,
                                                                  std::span<const std::size_t> slots);

struct ComparisonProgress {
  std::optional<Token> last_token;  // The tokens up to here have been compared.
  DirtyRanges differing_ranges{4096};
  std::uint64_t page_count = 0;
};

// On success, outside of progress.differing_ranges each replica has all data that any of them had applied
// before the first call with this `progress`, or data that hides it. What cannot be compared counts as
// differing, as everything does before format version 4. So it fails only with `cancelled`, with `closed`
// where a read would be redirected, and with `corruption` if it finds a damaged file. Another call then
// resumes.
Task<Result<>> compare_replicas(Runtime& runtime, rpc::RpcService& rpc, const ComparisonOptions& options,
                                ComparisonProgress& progress);

}  // namespace tabletdb::replica
