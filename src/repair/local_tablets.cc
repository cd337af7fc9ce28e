#include "repair/local_tablets.h"

namespace tabletdb::repair {

void Backlog::add(const Backlog& other, TabletRange bounds) {
  start_time = is_empty() ? no_deadline : start_time;
  writes.add(other.writes, bounds);
  is_incomplete |= other.is_incomplete;
  start_time = other.is_empty() ? start_time : std::min(start_time, other.start_time);
}

std::optional<std::size_t> find_current_slot(const topology::TabletRecord& tablet, NodeId node,
                                             std::size_t former_slot) {
  const auto replica = std::ranges::find(tablet.replicas, node, &topology::ReplicaLocation::node);
  if (replica != tablet.replicas.end()) {
    return replica - tablet.replicas.begin();
  }
  return former_slot < tablet.replicas.size() ? std::optional(former_slot) : std::nullopt;
}

void LocalTablets::start() {
  for (const auto& [id, table] : view_.get_snapshot()->get_tables()) {
    for (const topology::TabletPointer& record : view_.get_snapshot()->list_tablets(id)) {
      add_tablet(record, {});
    }
  }
  subscription_ = view_.subscribe([this](const topology::TopologyUpdate& update) {
    for (const topology::TabletPointer& record : update.tablets) {
      update_tablet(record);
    }
    for (const topology::TablePointer& table : update.tables) {
      if (table->state == topology::TableState::dropped) {
        update_tablet(std::make_shared<topology::TabletRecord>(0, table->schema.id));
      }
    }
  });
}

std::optional<std::size_t> LocalTablets::find_local_slot(const topology::TabletRecord& record) const {
  const auto replica = std::ranges::find_if(
      record.replicas, [&](const auto& location) { return location.is_on_shard(address_); });
  return replica == record.replicas.end() ? std::nullopt
                                          : std::optional<std::size_t>(replica - record.replicas.begin());
}

void LocalTablets::update_tablet(const topology::TabletPointer& record) {
  if (const auto tablet = find_tablet(record->table, record->range);
      tablet && find_local_slot(*record) == tablet->slot &&
      tablet->record->replicas.size() == record->replicas.size() &&
      tablet->record->merge_version == record->merge_version) {
    tablet->record = record;
    return;
  }
  // The record of one child of a split can arrive before that of the other.
  TabletRange range = record->range;
  for (const auto& tablet : list_overlapping(record->table, range)) {
    range = std::min(range, tablet->record->range);
  }
  const auto predecessors = list_overlapping(record->table, range);
  for (const auto& tablet : predecessors) {
    tablets_.erase({record->table, tablet->record->range.get_first_token(), tablet->record->range.depth});
  }
  if (!predecessors.empty() || find_local_slot(*record)) {
    for (const topology::TabletPointer& successor :
         view_.get_snapshot()->list_tablets(record->table, range)) {
      add_tablet(successor, predecessors);
    }
  }
  for (const auto& tablet : predecessors) {
    tablet->record = nullptr;
  }
}

void LocalTablets::add_tablet(const topology::TabletPointer& record,
                              std::span<const std::shared_ptr<LocalTablet>> predecessors) {
  const std::optional<std::size_t> slot = find_local_slot(*record);
  if (!slot) {
    return;
  }
  const auto tablet = std::make_shared<LocalTablet>(record, *slot);
  tablet->has_arrived = subscription_ != nullptr;
  // A table that was created while this process ran has had no write before.
  bool is_tracked = tablet->has_arrived && record->replicas[*slot].is_initial;
  for (const auto& predecessor : predecessors) {
    if (!predecessor->record->range.overlaps(record->range)) {
      continue;
    }
    is_tracked = true;
    tablet->catch_up_due_time = std::max(tablet->catch_up_due_time, predecessor->catch_up_due_time);
    for (std::size_t former = 0; former < predecessor->record->replicas.size(); ++former) {
      const auto current = find_current_slot(*record, predecessor->record->replicas[former].node, former);
      if (current && current != slot) {
        tablet->peers[*current].unclaimed.add(predecessor->peers[former].claimed, record->range);
        tablet->peers[*current].unclaimed.add(predecessor->peers[former].unclaimed, record->range);
      }
    }
  }
  for (std::size_t peer = 0; !is_tracked && peer < record->replicas.size(); ++peer) {
    if (peer != slot) {
      tablet->peers[peer].unclaimed = {.is_incomplete = true, .start_time = clock_.get_time()};
      tablet->catch_up_due_time = clock_.get_time();
      catch_up_changed_.notify_all();
    }
  }
  tablets_.emplace(Key{record->table, record->range.get_first_token(), record->range.depth}, tablet);
}

std::shared_ptr<LocalTablet> LocalTablets::find_tablet(TableId table, TabletRange range) const {
  const auto entry = tablets_.find({table, range.get_first_token(), range.depth});
  return entry == tablets_.end() ? nullptr : entry->second;
}

std::vector<std::shared_ptr<LocalTablet>> LocalTablets::list_overlapping(TableId table,
                                                                         TabletRange range) const {
  std::vector<std::shared_ptr<LocalTablet>> tablets;
  for (TabletRange child = range; child.depth > 0; child = child.get_parent()) {
    if (auto parent = find_tablet(table, child.get_parent())) {
      tablets.push_back(std::move(parent));
    }
  }
  const auto end = tablets_.upper_bound({table, range.get_last_token(), TabletRange::max_depth});
  for (auto entry = tablets_.lower_bound({table, range.get_first_token(), range.depth}); entry != end;
       ++entry) {
    tablets.push_back(entry->second);
  }
  return tablets;
}

std::vector<std::shared_ptr<LocalTablet>> LocalTablets::list_tablets() const {
  const auto& tables = view_.get_snapshot()->get_tables();
  std::vector<std::shared_ptr<LocalTablet>> tablets;
  for (const auto& [key, tablet] : tablets_) {
    if (tables.at(tablet->record->table)->state == topology::TableState::serving) {
      tablets.push_back(tablet);
    }
  }
  return tablets;
}

}  // namespace tabletdb::repair
