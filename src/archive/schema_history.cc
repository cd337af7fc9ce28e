#include "archive/schema_history.h"

#include "topology/batch_log_table.h"

namespace tabletdb::archive {

namespace {

// Beyond it, the newest changes are joined.
constexpr std::size_t max_change_count = 4096;

}  // namespace

SchemaHistory::SchemaHistory(const ArchiveContext& context)
    : context_(context),
      subscription_(context.catalog.get_view().subscribe([this](const topology::TopologyUpdate& update) {
        if (update.cluster || !update.keyspaces.empty() || !update.tables.empty()) {
          add_change();
        }
      })) {
  add_change();
}

void SchemaHistory::add_change() {
  // Without the cluster time, the change gets the time of the next change or refresh.
  const ClockBounds now = context_.runtime.cluster_clock.get_bounds();
  const WallTime time = now.is_synchronized ? now.lower : WallTime::max();
  limit_times(time);
  if (changes_.size() >= max_change_count) {
    changes_.pop_back();
  }
  changes_.push_back({time, context_.get_topology()});
}

void SchemaHistory::limit_times(WallTime time) {
  for (auto change = changes_.rbegin(); change != changes_.rend() && change->time > time; ++change) {
    change->time = time;
  }
}

void SchemaHistory::forget_until(WallTime time) {
  while (changes_.size() > 1 && changes_[1].time <= time) {
    changes_.pop_front();
  }
}

std::vector<SchemaHistory::Change> SchemaHistory::list_changes(TimeInterval interval) const {
  std::vector<Change> changes;
  for (const Change& change : changes_) {
    if (change.time > interval.end) {
      break;
    }
    const WallTime time = std::max(change.time, interval.start);
    if (!changes.empty() && changes.back().time == time) {
      changes.pop_back();
    }
    changes.push_back({time, change.topology});
  }
  return changes;
}

std::uint64_t count_schema_changes(const topology::Topology& topology) {
  std::uint64_t count = topology.get_cluster().version;
  for (const topology::KeyspaceRecord& keyspace : topology.list_keyspace_records()) {
    count += keyspace.version;
  }
  for (const topology::TablePointer& table : topology.get_tables() | std::views::values) {
    count += table->version;
  }
  return count;
}

backup::SchemaSnapshot create_schema_snapshot(const topology::Topology& topology) {
  backup::SchemaSnapshot snapshot{.roles = topology.get_cluster().roles};
  for (const topology::KeyspaceRecord* keyspace : topology.list_keyspaces()) {
    snapshot.keyspaces.push_back(*keyspace);
  }
  for (const topology::TablePointer& table : topology.get_tables() | std::views::values) {
    if (table->state != topology::TableState::dropped && !topology::is_batch_log(table->schema) &&
        topology.find_keyspace(table->schema.keyspace) != nullptr) {
      snapshot.tables.push_back(*table);
    }
  }
  return snapshot;
}

}  // namespace tabletdb::archive
