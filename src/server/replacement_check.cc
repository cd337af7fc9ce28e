#include "server/replacement_check.h"

#include <set>

#include "balancer/decommission_check.h"
#include "messages/replica_messages.h"
#include "server/peer_calls.h"
#include "server/replica_verifier.h"
#include "storage/log/commit_log.h"
#include "storage/space/storage_sizes.h"
#include "topology/loss_markers.h"
#include "topology/metadata_recovery.h"

namespace tabletdb::server {

namespace {

using topology::ReplicaLocation;
using topology::TabletRecord;

using ShardKey = std::pair<NodeId, ShardIndex>;
using LostReplicas = std::map<ShardKey, std::optional<std::set<IncarnationId>>>;  // Absent: no answer.
using TabletVoters = std::vector<std::pair<topology::TabletPointer, std::vector<ReplicaLocation>>>;
using Verifications = std::map<NodeId, Result<VerifyReplicasRequest::Response>>;

// A move to `node` may still commit, so its slot counts as well.
bool is_slot_affected(const TabletRecord& tablet, std::size_t slot, NodeId node) {
  return tablet.replicas[slot].node == node ||
         (tablet.move && tablet.move->slot == slot && tablet.move->destination.node == node);
}

// Returns nothing if `node` holds no vote of the tablet.
std::optional<std::vector<ReplicaLocation>> list_other_voters(const topology::Topology& topology,
                                                              const TabletRecord& tablet, NodeId node) {
  std::vector<ReplicaLocation> voters;
  bool is_affected = false;
  for (std::size_t slot = 0; slot < tablet.replicas.size(); ++slot) {
    const ReplicaLocation& replica = tablet.replicas[slot];
    const topology::NodeRecord* record = topology.find_node(replica.node);
    if (is_slot_affected(tablet, slot, node)) {
      is_affected = true;
    } else if (replica.is_voter() && record != nullptr && !record->is_removed()) {
      voters.push_back(replica);
    }
  }
  return is_affected ? std::optional(std::move(voters)) : std::nullopt;
}

Task<Result<>> fetch_lost_replicas(const topology::Topology& topology, rpc::RpcService& rpc,
                                   LostReplicas& lost, std::stop_token stop) {
  co_return co_await for_each_concurrently(lost, peer_call_concurrency, [&](auto& entry) -> Task<Result<>> {
    const ShardAddress address = topology.find_node(entry.first.first)->get_address(entry.first.second);
    if (const auto load = co_await rpc.call(address, messages::LoadRequest{},
                                            {.timeout = boot_call_timeout, .stop = stop})) {
      entry.second = load->lost_replicas | std::views::transform(&messages::ReplicaLoad::incarnation) |
                     std::ranges::to<std::set>();
    }
    co_return check_stop(stop);
  });
}

std::string describe_tablet(const topology::Topology& topology, const TabletRecord& tablet) {
  const TableSchema& schema = topology.find_table(tablet.table)->schema;
  return fmt::format("tablet {} of table {}.{}", tablet.range, schema.keyspace, schema.name);
}

// Nodes without a voter are polled too, so that their jobs omit the files that they receive later.
Task<Verifications> poll_verifications(std::vector<topology::NodeRecord> peers, rpc::RpcService& rpc,
                                       const TabletVoters& tablets, std::stop_token stop) {
  VerifyReplicasRequest request;
  for (const auto& [tablet, voters] : tablets) {
    request.tablets.push_back({.table = tablet->table, .range = tablet->range});
  }
  Verifications verifications;
  const auto poll_node = [&](const topology::NodeRecord& peer) -> Task<Result<>> {
    auto response =
        co_await rpc.call(peer.get_address(0), request, {.timeout = boot_call_timeout, .stop = stop});
    verifications.emplace(peer.id, std::move(response));
    co_return {};
  };
  std::ignore = co_await for_each_concurrently(peers, peer_call_concurrency, poll_node);
  co_return verifications;
}

// Fails if the node's last attempt has failed. Its job can have the ranges from before a split or merge.
Result<bool> is_tablet_verified(const TabletRecord& tablet,
                                const Result<VerifyReplicasRequest::Response>& response) {
  if (!response) {
    return std::unexpected(response.error());
  }
  bool is_verified = true;
  for (const UnverifiedTablet& unverified : *response) {
    if (unverified.table == tablet.table && unverified.range.overlaps(tablet.range)) {
      if (!unverified.failure.empty()) {
        return make_error(ErrorCode::unavailable, "{}", unverified.failure);
      }
      is_verified = false;
    }
  }
  return is_verified;
}

// Fails if a tablet lacks voters even if every unfinished verification succeeds.
Result<std::size_t> count_unverified_tablets(const topology::Topology& topology, const TabletVoters& tablets,
                                             const Verifications& verifications) {
  std::size_t tablet_count = 0;
  for (const auto& [tablet, voters] : tablets) {
    const std::size_t required_count = tablet->get_required_source_count();
    std::size_t candidate_count = voters.size();
    std::size_t verified_count = 0;
    for (const ReplicaLocation& voter : voters) {
      const Result<bool> is_verified = is_tablet_verified(*tablet, verifications.at(voter.node));
      if (is_verified) {
        verified_count += *is_verified ? 1 : 0;
      } else if (--candidate_count < required_count) {
        return make_error(
            ErrorCode::unavailable,
            "{} needs {} intact replicas on other running nodes, but node {} cannot verify its files: {}",
            describe_tablet(topology, *tablet), required_count, topology.find_node(voter.node)->name,
            is_verified.error().message);
      }
    }
    tablet_count += verified_count < required_count ? 1 : 0;
  }
  return tablet_count;
}

}  // namespace

Task<Result<std::size_t>> check_replaceable(std::shared_ptr<const topology::Topology> topology,
                                            rpc::RpcService& rpc, NodeId node, bool has_stale_data,
                                            std::stop_token stop) {
  TabletVoters affected;
  LostReplicas lost;
  for (const topology::TabletPointer& tablet : topology::list_records(*topology).tablets) {
    if (tablet->replicas.size() == 1 && tablet->replicas.front().node == node &&
        tablet->replicas.front().is_voter()) {
      co_return make_error(ErrorCode::invalid_argument, "{} has no other replica",
                           describe_tablet(*topology, *tablet));
    }
    if (auto voters = list_other_voters(*topology, *tablet, node)) {
      if (topology->find_table(tablet->table)->get_stored_floor() == Consistency::one) {
        co_return make_error(ErrorCode::invalid_argument,
                             "{} has consistency_floor ONE, so this node can have the only copy of a write",
                             describe_tablet(*topology, *tablet));
      }
      for (const ReplicaLocation& voter : *voters) {
        lost.try_emplace({voter.node, voter.shard});
      }
      affected.emplace_back(tablet, *std::move(voters));
    }
  }
  CO_RETURN_IF_ERROR(co_await fetch_lost_replicas(*topology, rpc, lost, stop));
  for (auto& [tablet, voters] : affected) {
    std::string causes;
    std::erase_if(voters, [&](const ReplicaLocation& voter) {
      if (topology::is_rolled_back(*tablet, voter.node)) {
        causes += fmt::format("; node {} was rolled back and is not repaired yet",
                              topology->find_node(voter.node)->name);
        return true;
      }
      const auto& incarnations = lost.at({voter.node, voter.shard});
      if (incarnations && !incarnations->contains(voter.incarnation)) {
        return false;
      }
      causes += fmt::format("; node {} {}", topology->find_node(voter.node)->name,
                            incarnations ? "has damaged or missing files" : "does not answer");
      return true;
    });
    if (voters.size() < tablet->get_required_source_count()) {
      co_return make_error(
          ErrorCode::unavailable, "{} needs {} intact replicas on other running nodes, but has {}{}",
          describe_tablet(*topology, *tablet), tablet->get_required_source_count(), voters.size(), causes);
    }
  }
  if (!has_stale_data) {
    co_return 0;
  }
  const Verifications verifications =
      co_await poll_verifications(list_peers(*topology, node), rpc, affected, stop);
  co_return count_unverified_tablets(*topology, affected, verifications);
}

Task<Result<>> check_replacement_space(topology::Topology topology, rpc::RpcService& rpc,
                                       topology::NodeRecord node, topology::NodeRecord successor,
                                       const storage::DiskBudget& budget, std::uint64_t memory_bytes,
                                       std::stop_token stop) {
  balancer::ClusterLoads loads;
  const auto add_load = [&](NodeId id, messages::ShardLoad load) {
    loads[id].emplace_back().add_report(
        std::make_shared<balancer::ShardReport>(TimePoint(), std::move(load)));
  };
  const auto fetch_loads = [&](const topology::NodeRecord& peer) -> Task<Result<>> {
    for (ShardIndex shard = 0; shard < peer.shard_count; ++shard) {
      auto load = co_await rpc.call(peer.get_address(shard), messages::LoadRequest{},
                                    {.timeout = boot_call_timeout, .stop = stop});
      if (!load) {
        loads.erase(peer.id);
        break;
      }
      add_load(peer.id, *std::move(load));
    }
    co_return check_stop(stop);
  };
  const std::vector<topology::NodeRecord> peers = list_peers(topology, node.id);
  CO_RETURN_IF_ERROR(co_await for_each_concurrently(peers, peer_call_concurrency, fetch_loads));
  const storage::StorageSizes sizes = storage::derive_storage_sizes(
      budget.get_capacity_bytes() / successor.shard_count, memory_bytes / successor.shard_count);
  const std::uint64_t empty_shard_bytes =
      (storage::CommitLog::segment_count * sizes.log_segment_bytes) + (2 * sizes.manifest_slot_bytes);
  for (ShardIndex shard = 0; shard < successor.shard_count; ++shard) {
    add_load(successor.id,
             {.node_used_bytes = successor.shard_count * empty_shard_bytes,
              .node_stream_limit_bytes = budget.get_limit_bytes(storage::SpacePriority::background),
              .node_rebuild_limit_bytes = budget.get_limit_bytes(storage::SpacePriority::recovery)});
  }
  topology.apply({.nodes = {successor}});
  node.state = topology::NodeState::removed;
  node.is_data_loss_accepted = true;  // check_replaceable() decides that.
  const auto silent_peer =
      std::ranges::find_if(peers, [&](const topology::NodeRecord& peer) { return !loads.contains(peer.id); });
  const Result<> result =
      co_await balancer::check_decommission(std::move(topology), std::move(loads), std::move(node));
  if (!result && silent_peer != peers.end()) {
    co_return make_error(ErrorCode::unavailable, "{}; node {} does not answer", result.error().message,
                         silent_peer->name);
  }
  co_return result;
}

}  // namespace tabletdb::server
