// Passes on what replicas have missed: from this shard's coordinator to the other replicas of each tablet,
// which keep it as a Backlog, and from those backlogs to the replica that must catch up. A backlog so
// outlives any one process. Single shard.
#pragma once

#include "coordinator/coordinator.h"
#include "repair/catch_up/catch_up_messages.h"
#include "repair/local_tablets.h"
#include "replica/sync/recent_writes.h"

namespace tabletdb::repair {

class BacklogReporter {
 public:
  // Registers the RPC handlers.
  BacklogReporter(coordinator::Coordinator& coordinator, LocalTablets& tablets,
                  replica::RecentWrites& recent_writes);

  Task<> run(std::stop_token stop);

  [[nodiscard]] std::vector<ReplicaLag> list_replica_lags();

 private:
  Task<> report_missed_writes(std::stop_token stop);
  Task<> send_delayed_reports(std::stop_token stop);
  Task<> announce_backlogs(std::stop_token stop);
  // Assumes that every replica has missed the last writes of each coordinator that has stopped.
  void check_stopped_coordinators();

  void add_missed_writes(const ReportMissedWritesRequest& request);
  [[nodiscard]] Result<PeerBacklog*> find_backlog(const BacklogKey& key) const;
  Task<Result<ClaimedBacklog>> claim_backlog(ClaimBacklogRequest request, rpc::CallContext call);

  coordinator::Coordinator& coordinator_;
  const coordinator::RequestContext& context_;
  LocalTablets& tablets_;
  replica::RecentWrites& recent_writes_;
  std::map<MissedWrites::Key, MissedWrites::Writes> reports_in_flight_;
  // Of writes without a quorum, for the shards that have missed them. Such a shard can be the only holder.
  std::map<std::pair<NodeId, ShardIndex>, std::map<MissedWrites::Key, MissedWrites::Writes>> delayed_reports_;
  std::shared_ptr<const topology::Topology> checked_topology_ = context_.view.get_snapshot();
};

}  // namespace tabletdb::repair
