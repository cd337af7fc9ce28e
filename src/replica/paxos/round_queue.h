// Orders the Paxos rounds of each partition on this shard, so that they do not interrupt each other. A round
// holds a lease from its promise to its commit, and rounds with higher ballots wait for it in ballot order. A
// round never waits for a higher ballot, so the queues of several replicas cannot deadlock. Single shard.
#pragma once

#include <map>
#include <set>

#include "model/paxos_state.h"
#include "rpc/call.h"
#include "runtime/semaphore.h"

namespace tabletdb::replica {

class RoundQueue {
 public:
  // Returns nothing once `ballot` has the lease, and otherwise a ballot that is at least as high. The lease
  // lasts until start_lease_timer() or release_lease(). Fails with `timeout` or `cancelled`.
  Task<Result<std::optional<Ballot>>> acquire_lease(Ballot ballot, const rpc::CallContext& context);
  void start_lease_timer(Ballot ballot, TimePoint end_time);
  // Also ends the wait of `ballot`. After its commit, the leases of lower ballots end too.
  void release_lease(Ballot ballot, bool is_committed);
  [[nodiscard]] bool has_lease(TimePoint now) const { return now < lease_end_time_; }

  // Held from the read of the promised ballot until the vote is applied.
  Semaphore vote_lock{1};
  // The last vote of this shard, which is durable. It spares the next one its read.
  std::optional<std::pair<IncarnationId, Ballot>> last_vote;

 private:
  Ballot lease_ballot_ = no_timestamp;
  TimePoint lease_end_time_ = TimePoint::min();
  std::set<Ballot> waiting_ballots_;
  Condition changed_;
};

// Keeps a queue while a request uses it or a lease lasts.
class RoundQueues {
  using Map = std::map<std::pair<PartitionKey, TableId>, std::pair<RoundQueue, std::size_t>>;
  struct Release {
    RoundQueues* queues;
    Map::iterator entry;
    void operator()(RoundQueue* queue) const;
  };

 public:
  using Reference = std::unique_ptr<RoundQueue, Release>;

  explicit RoundQueues(const Clock& clock) : clock_(clock) {}

  [[nodiscard]] Reference find_or_add_queue(TableId table, const PartitionKey& key);

 private:
  static constexpr std::size_t min_sweep_size = 64;

  const Clock& clock_;
  Map entries_;  // With their reference counts.
  std::size_t sweep_size_ = min_sweep_size;
};

}  // namespace tabletdb::replica
