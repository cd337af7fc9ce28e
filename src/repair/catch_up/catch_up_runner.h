// Catches up this shard's replicas. A replica is the one owner of its own catch-up: it claims its backlog
// from the other replicas, copies files and then rows of those ranges, and releases the backlog. Single
// shard.
#pragma once

#include "coordinator/quorum.h"
#include "repair/catch_up/catch_up_messages.h"
#include "repair/local_tablets.h"
#include "repair/replica_pull.h"
#include "runtime/task_group.h"

namespace tabletdb::repair {

class CatchUpRunner {
 public:
  // Registers the RPC handler.
  CatchUpRunner(const coordinator::RequestContext& context, replica::ReplicaService& replicas,
                LocalTablets& tablets);

  Task<> run(std::stop_token stop);

 private:
  struct Plan {
    MissedWrites::Writes writes{.ranges = {64}};
    std::uint64_t row_count = 0;  // The most that one holder knows of; several count the same write.
    std::vector<std::size_t> source_slots;
    std::vector<ShardAddress> backlog_holders;
  };

  [[nodiscard]] bool can_start(const LocalTablet& tablet) const;
  Task<> run_catch_up(std::shared_ptr<LocalTablet> tablet, std::stop_token stop);
  Task<Result<>> catch_up_tablet(LocalTablet& tablet, std::stop_token stop);
  Task<Result<Plan>> claim_backlogs(LocalTablet& tablet, BacklogKey key, std::stop_token stop);
  Task<Result<>> pull_backlog(const LocalTablet& tablet, std::size_t source_slot, const Plan& plan,
                              std::stop_token stop);

  const coordinator::RequestContext& context_;
  replica::ReplicaService& replicas_;
  LocalTablets& tablets_;
};

}  // namespace tabletdb::repair
