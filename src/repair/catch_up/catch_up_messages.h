// The calls that track what each replica has missed. See docs/internals/replication.md.
#pragma once

#include "coordinator/missed_writes.h"

namespace tabletdb::repair {

using coordinator::MissedWrites;

// From a coordinator to the other replicas of the tablets.
struct ReportMissedWritesRequest {
  static constexpr std::string_view verb = "catch_up.report_missed_writes";
  using Response = Acknowledgement;

  std::vector<std::pair<MissedWrites::Key, MissedWrites::Writes>> entries;
};

// From a replica that has backlogs to the shard of the replicas that they describe.
struct AnnounceBacklogsRequest {
  static constexpr std::string_view verb = "catch_up.announce_backlogs";
  using Response = Acknowledgement;

  std::vector<std::pair<TableId, TabletRange>> tablets;
};

struct BacklogKey {
  TableId table;
  TabletRange range;
  IncarnationId incarnation;  // Of the caller's replica.
};

struct ClaimedBacklog {
  MissedWrites::Writes writes;
  bool is_incomplete = false;
  std::vector<NodeId> current_nodes;  // Whose replicas of the tablet are known to lack no write.
};

// Starts a catch-up. Both calls fail with `closed` unless the receiver's record has that range and
// incarnation.
struct ClaimBacklogRequest {
  static constexpr std::string_view verb = "catch_up.claim_backlog";
  using Response = ClaimedBacklog;

  BacklogKey key;
};

// Ends a catch-up: the caller has everything that it has claimed.
struct ReleaseBacklogRequest {
  static constexpr std::string_view verb = "catch_up.release_backlog";
  using Response = Acknowledgement;

  BacklogKey key;
};

struct ReplicaLag {
  TableId table;
  TabletRange range;
  NodeId node;
  std::uint64_t missed_write_count = 0;  // 0 if the replica has yet to find out what it lacks.
  Duration duration{};                   // Since it fell behind.
  std::string error;                     // Of its last attempt to catch up, from its own shard.
  bool lacks_witness = false;  // From its own shard: it is unconfirmed, and a node that it needs is down.
};

// The replicas that one shard knows to be behind. Several shards can list the same one.
struct ListReplicaLagsRequest {
  static constexpr std::string_view verb = "catch_up.list_replica_lags";
  using Response = std::vector<ReplicaLag>;
};

}  // namespace tabletdb::repair
