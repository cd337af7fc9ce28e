#include "balancer/cluster_model.h"

namespace tabletdb::balancer {

FailureDomains TabletModel::list_other_domains(std::size_t slot) const {
  FailureDomains domains;
  for (std::size_t other = 0; other < replica_count; ++other) {
    if (other != slot && !replicas[other].needs_replacement()) {
      domains.push_back(replicas[other].domain);
    }
  }
  return domains;
}

std::size_t TabletModel::count_rack_peers(std::size_t slot) const {
  return std::ranges::count(list_other_domains(slot), replicas[slot].domain.rack,
                            &topology::FailureDomain::rack);
}

topology::PlacementResult ClusterModel::check_placement(ReplicaReference reference,
                                                        topology::FailureDomain destination) const {
  const TabletModel& tablet = tablets[reference.tablet];
  return topology::check_placement(tablet.list_other_domains(reference.slot),
                                   tablet.replicas[reference.slot].domain, destination);
}

std::string ClusterModel::describe_tablet(const TabletModel& tablet) const {
  const TableSchema& schema = tables[tablet.table].record->schema;
  return fmt::format("tablet {} of table {}.{}", tablet.record->range, schema.keyspace, schema.name);
}

void ClusterModel::assign_replica(TabletModel& tablet, std::size_t slot, NodeModel& node, ShardIndex shard) {
  const bool is_added = slot == tablet.replica_count;
  if (is_added) {
    ++tablet.replica_count;
  } else {
    schedule_move({static_cast<std::uint32_t>(&tablet - tablets.data()), static_cast<std::uint8_t>(slot)},
                  std::nullopt);
    account_replica(tablet, slot, -1);
  }
  const double byte_count = tablet.replicas[is_added ? 0 : slot].bytes;
  tablet.replicas[slot] = {.bytes = byte_count, .domain = node.domain, .shard = shard};
  account_replica(tablet, slot, 1);
  node.admissible_bytes -= byte_count;
}

void ClusterModel::account_replica(const TabletModel& tablet, std::size_t slot, int sign) {
  const ReplicaModel& replica = tablet.replicas[slot];
  const Load load = get_load(tablet, slot);
  NodeModel& node = nodes[replica.domain.node];
  node.load.add_load(load, sign);
  node.shards[replica.shard].load.add_load(load, sign);
  node.has_unfinished_replica |= !replica.is_intact();
  tables[tablet.table].ring_shares[replica.domain.node] += static_cast<float>(sign * tablet.ring_share);
}

void ClusterModel::move_replica(ReplicaReference reference, NodeModel& destination,
                                ShardIndex destination_shard) {
  TabletModel& tablet = tablets[reference.tablet];
  ReplicaModel& replica = tablet.replicas[reference.slot];
  NodeModel& source = nodes[replica.domain.node];
  const bool is_local = &source == &destination;  // A move between shards makes hard links.
  destination.admissible_bytes -= is_local ? 0 : replica.bytes;
  tablet.is_claimed = true;
  tablet.is_movable = false;
  tablet.has_stalled_move = source.is_stalled || destination.is_stalled;
  if (tablet.has_stalled_move) {
    return;
  }
  source.shards[replica.shard].outgoing.add_move(replica.bytes, destination.domain.node);
  destination.shards[destination_shard].incoming.add_move(replica.bytes, source.domain.node);
  if (!is_local) {
    source.is_sending = true;
    source.is_sending_moved_replica |= replica.has_moved;
    ++source.outgoing_move_counts[destination.domain.node];
    destination.is_receiving = true;
    destination.incoming.add_move(replica.bytes, source.domain.node);
  }
  schedule_move(reference, std::nullopt);
  replica.is_moving = true;
  account_replica(tablet, reference.slot, -1);
  replica.domain = destination.domain;
  replica.shard = destination_shard;
  account_replica(tablet, reference.slot, 1);
}

void ClusterModel::schedule_move(ReplicaReference reference, std::optional<ShardKey> destination) {
  TabletModel& tablet = tablets[reference.tablet];
  ReplicaModel& replica = tablet.replicas[reference.slot];
  const Load load = get_load(tablet, reference.slot);
  const auto account_destination = [&](int sign) {
    const ShardKey shard = replica.get_scheduled_shard();
    nodes[shard.node].scheduled_load.add_load(load, sign);
    nodes[shard.node].shards[shard.shard].scheduled_load.add_load(load, sign);
    scheduled_move_count += replica.scheduled_destination ? sign : 0;
  };
  account_destination(-1);
  replica.scheduled_destination = destination;
  account_destination(1);
}

void ClusterModel::clear_scheduled_moves() {
  for (std::uint32_t index = 0; scheduled_move_count > 0; ++index) {
    for (std::uint8_t slot = 0; slot < tablets[index].replica_count; ++slot) {
      if (tablets[index].replicas[slot].scheduled_destination) {
        schedule_move({index, slot}, std::nullopt);
      }
    }
  }
}

}  // namespace tabletdb::balancer
