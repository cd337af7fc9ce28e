// Lets the replicas of a tablet evaluate a SELECT, and accepts a result only where a quorum has the same
// data. It never fails: what it cannot answer it leaves to ReadCoordinator, which also reports the error.
// Single shard.
#pragma once

#include "coordinator/replica_ranking.h"
#include "coordinator/scan_agreement.h"

namespace tabletdb::coordinator {

class ScanCoordinator {
 public:
  explicit ScanCoordinator(const RequestContext& context) : context_(context) {}

  // Returns consecutive pieces from `first_token` on: at least one, and none after `last_token`. It takes
  // well under a second of each replica's time.
  Task<std::vector<ScanPiece>> scan_range(const messages::ScanQuery& query, Consistency consistency,
                                          Token first_token, Token last_token, std::stop_token stop);

 private:
  struct Round;
  struct ShardState {
    std::size_t pending_count = 0;
    TimePoint lag_end_time = TimePoint::min();
  };

  // Replicas that have compacted an overwrite at different times store different rows, which can last. So the
  // requests for such a table mostly compare segments at once.
  struct TableState {
    std::size_t skipped_request_count = 0;  // Before stored digests are tried again.
    std::size_t penalty = 0;                // What a difference adds to that.
  };

  Task<std::vector<ScanPiece>> scan_first_pass(messages::ScanRequest request, Consistency consistency,
                                               std::stop_token stop);
  // Repeats its round after redirects and transient errors. Returns no piece if stored digests differ.
  Task<std::vector<ScanPiece>> scan_prefix(messages::ScanRequest request, Consistency consistency,
                                           bool asks_all_replicas, std::stop_token stop);
  Task<Result<std::vector<ScanPiece>>> run_round(Round& round, std::stop_token stop);
  Task<Result<>> collect_responses(Round& round, std::stop_token stop);
  Task<Result<>> collect_stored_digests(Round& round, std::stop_token stop);
  [[nodiscard]] bool is_late(const Round& round, std::size_t slot) const;
  Task<> call_replica(Round& round, std::size_t slot);
  [[nodiscard]] ReplicaRanking::SlotList rank_slots(const topology::TabletRecord& tablet);
  [[nodiscard]] ShardState& get_state(const topology::ReplicaLocation& replica) {
    return states_[{replica.node, replica.shard}];
  }

  const RequestContext& context_;
  boost::unordered_flat_map<std::pair<NodeId, ShardIndex>, ShardState> states_;  // Never iterated.
  std::map<TableId, TableState> differing_tables_;
  Duration average_latency_{};  // Exponentially weighted, so that a busy cluster gets no further requests.
};

}  // namespace tabletdb::coordinator
