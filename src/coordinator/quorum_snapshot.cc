#include "coordinator/quorum_snapshot.h"

namespace tabletdb::coordinator {

namespace {

Task<> send_snapshot_release(rpc::RpcService& rpc, ShardAddress address, std::uint64_t id,
                             std::stop_token stop) {
  auto call = rpc.call(std::move(address), messages::ReleaseReadSnapshotRequest{id},
                       {.timeout = 5s, .stop = std::move(stop)});
  std::ignore = co_await call;
}

}  // namespace

messages::ReadSnapshotReference QuorumSnapshot::begin_round(const topology::TabletPointer& tablet) {
  if (!is_open()) {
    // With the same id, a delayed request of an earlier attempt could open a later state under that id.
    release_replicas();
    tablet_ = tablet;
    id_ = context_.runtime.random();
  }
  return {.id = id_, .is_new = !is_open()};
}

ReadPeriod QuorumSnapshot::complete_round(std::span<const std::size_t> slots, ReadPeriod period) {
  if (!is_open()) {
    period_ = period;
    for (const std::size_t slot : slots) {
      holders_.push_back(tablet_->replicas[slot].incarnation);
    }
  }
  return period_;
}

void QuorumSnapshot::record_loss() {
  holders_.clear();
  ++loss_count_;
  context_.runtime.sync_points.mark("coordinator.read.lost_snapshot");
}

Result<ReplicaRanking::SlotList> QuorumSnapshot::find_slots(const Quorum& quorum) const {
  ReplicaRanking::SlotList slots;
  for (std::size_t slot = 0; slot < quorum.tablet->replicas.size(); ++slot) {
    const topology::ReplicaLocation& replica = quorum.tablet->replicas[slot];
    if (replica.is_voter() && std::ranges::contains(holders_, replica.incarnation) &&
        context_.is_responsive(replica)) {
      slots.push_back(slot);
    }
  }
  if (slots.size() != holders_.size() || slots.size() < quorum.required_count ||
      (slots.size() > quorum.required_count && !needs_all_replicas_)) {
    return make_error(ErrorCode::timeout,
                      "{} of the {} replicas that hold the snapshot of a large partition still serve "
                      "tablet {}, and {} are required",
                      slots.size(), holders_.size(), quorum.tablet->range, quorum.required_count);
  }
  return slots;
}

void QuorumSnapshot::release_replicas() {
  if (!tablet_) {
    return;
  }
  for (const topology::ReplicaLocation& replica : tablet_->replicas) {
    if (Result<ShardAddress> address = context_.find_address(replica); address && replica.is_voter()) {
      senders_.spawn(
          send_snapshot_release(context_.rpc, *std::move(address), id_, senders_.get_stop_token()));
    }
  }
}

}  // namespace tabletdb::coordinator
