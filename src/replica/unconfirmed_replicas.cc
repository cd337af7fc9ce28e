#include "replica/unconfirmed_replicas.h"

namespace tabletdb::replica {

bool is_shard_named(const topology::TabletRecord& tablet, const ShardAddress& address) {
  const auto is_local = [&](const topology::ReplicaLocation& replica) {
    return replica.is_on_shard(address);
  };
  return std::ranges::any_of(tablet.replicas, is_local) ||
         (tablet.move && is_local(tablet.move->destination));
}

void UnconfirmedReplicas::set_hooks(std::function<void()> on_change, std::function<Task<Result<>>()> save) {
  on_change_ = std::move(on_change);
  save_ = std::move(save);
}

void UnconfirmedReplicas::add_range(const Entry& entry) {
  erase_range(entry.table, entry.range);
  entries_.emplace(std::pair(entry.table, entry.range.get_last_token()), entry);
  on_change_();
}

Task<Result<>> UnconfirmedReplicas::inherit_range(const topology::TabletRecord& tablet, LossWindow window) {
  add_range({tablet.table, tablet.range, tablet.version, std::move(window), /*is_move_involved=*/true});
  return save_();
}

void UnconfirmedReplicas::confirm_range(TableId table, TabletRange range) {
  erase_range(table, range);
  on_change_();
}

void UnconfirmedReplicas::drop_obsolete_ranges(const topology::Topology& topology,
                                               const ShardAddress& address) {
  std::erase_if(entries_, [&](const Entries::value_type& element) {
    const Entry& entry = element.second;
    const topology::TablePointer table = topology.find_table(entry.table);
    if (!table || table->state == topology::TableState::dropped) {
      return table != nullptr;
    }
    const auto tablets = topology.list_tablets(entry.table, entry.range);
    return !tablets.empty() && std::ranges::all_of(tablets, [&](const topology::TabletPointer& tablet) {
      return tablet->version > entry.version && !is_shard_named(*tablet, address);
    });
  });
  on_change_();
}

void UnconfirmedReplicas::handle_registration(bool is_disk_current) {
  is_registered_ = true;
  std::erase_if(entries_, [&](const Entries::value_type& element) {
    return is_disk_current && !element.second.is_move_involved;
  });
  on_change_();
}

std::optional<LossWindow> UnconfirmedReplicas::find_window(TableId table, TabletRange range) const {
  auto next = find_entry(table, range);
  if (next == entries_.end()) {
    return std::nullopt;
  }
  LossWindow window = next->second.window;
  for (; next != entries_.end() && next->second.table == table && next->second.range.overlaps(range);
       ++next) {
    window.add(next->second.window);
  }
  return window;
}

topology::RecordVersion UnconfirmedReplicas::get_min_version(TableId table, Token token) const {
  const auto found = find_entry(table, TabletRange::from_token(token, TabletRange::max_depth));
  return found == entries_.end() ? 0 : found->second.version;
}

bool UnconfirmedReplicas::is_possible_witness(const LossWindow& window,
                                              const topology::NodeRecord& node) const {
  const DownNodes::value_type process{node.id, node.boot_count};
  return !node.is_removed() && !node.is_data_loss_accepted &&
         (!is_registered_ || !std::ranges::contains(window.down_nodes, process));
}

std::vector<NodeId> UnconfirmedReplicas::list_unneeded_nodes(const topology::Topology& topology,
                                                             TableId table, TabletRange range) const {
  std::vector<NodeId> nodes;
  const std::optional<LossWindow> window = find_window(table, range);
  if (const auto tablet = window ? topology.find_tablet(table, range.get_first_token()) : nullptr) {
    for (const topology::ReplicaLocation& replica : tablet->replicas) {
      if (const topology::NodeRecord* node = topology.find_node(replica.node);
          node != nullptr && !is_possible_witness(*window, *node)) {
        nodes.push_back(replica.node);
      }
    }
  }
  return nodes;
}

UnconfirmedReplicas::Entries::const_iterator UnconfirmedReplicas::find_entry(TableId table,
                                                                             TabletRange range) const {
  const auto found = entries_.lower_bound({table, range.get_first_token()});
  const bool overlaps =
      found != entries_.end() && found->second.table == table && found->second.range.overlaps(range);
  return overlaps ? found : entries_.end();
}

void UnconfirmedReplicas::erase_range(TableId table, TabletRange range) {
  for (auto found = find_entry(table, range); found != entries_.end(); found = find_entry(table, range)) {
    const Entry entry = found->second;
    entries_.erase(found);
    for (std::size_t side = 0; side < 2 && entry.range.depth < range.depth; ++side) {
      Entry half = entry;
      half.range = entry.range.get_child(side);
      entries_.emplace(std::pair(table, half.range.get_last_token()), half);
    }
  }
}

}  // namespace tabletdb::replica
