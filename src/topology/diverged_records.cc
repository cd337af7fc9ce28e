#include "topology/diverged_records.h"

#include "topology/batch_log_table.h"
#include "topology/loss_markers.h"
#include "topology/metadata_keys.h"
#include "topology/purge_horizons.h"
#include "topology/quorum_weights.h"
#include "topology/record_history.h"

namespace tabletdb::topology {

namespace {

// The merged records are in etcd within this time.
constexpr std::chrono::seconds max_rebuild_duration = 10min;

// Also finds a dropped keyspace.
KeyspaceRecord get_keyspace_record(const std::vector<KeyspaceRecord>& keyspaces, const std::string& name) {
  const auto keyspace = std::ranges::find(keyspaces, name, &KeyspaceRecord::name);
  return keyspace != keyspaces.end() ? *keyspace : KeyspaceRecord();
}

// The new history begins after both versions, so views on either branch accept the result.
template <typename Record>
Record create_successor(Record winner, const Record& loser) {
  winner.version = std::max(winner.version, loser.version) + 1;
  set_history(winner, {});
  return winner;
}

KeyspaceRecord merge_keyspace(KeyspaceRecord winner, const KeyspaceRecord& loser) {
  // The tables of both branches remain, and need their types.
  winner.is_dropped &= loser.is_dropped;
  winner.user_types.insert_range(loser.user_types);
  return create_successor(std::move(winner), loser);
}

ClusterRecord merge_cluster(ClusterRecord winner, const ClusterRecord& loser) {
  // Nodes of either branch may have written data in its format.
  winner.format = std::ranges::max(winner.format, loser.format, {}, [](const ClusterFormat& format) {
    return std::pair(format.required_version, format.active_version);
  });
  winner.is_fenced |= loser.is_fenced && winner.continuous_backup == loser.continuous_backup;
  // Clients can have written to a promoted cluster.
  if (winner.standby && loser.standby && winner.standby->restore_job == loser.standby->restore_job &&
      loser.standby->state > winner.standby->state) {
    winner.standby = loser.standby;
  }
  return create_successor(std::move(winner), loser);
}

TablePointer merge_table(TableRecord winner, TableRecord loser, std::optional<WallSeconds> commit_time) {
  const auto get_priority = [](const TableRecord& table) {
    return std::tuple(table.state, table.schema.next_column_id, table.schema.dropped_column_ids.size());
  };
  if (get_priority(loser) > get_priority(winner)) {
    std::swap(winner, loser);
  }
  winner.min_lifetime_bound = std::min(
      {winner.min_lifetime_bound, loser.min_lifetime_bound, winner.lifetime_bound, loser.lifetime_bound});
  winner.restored_purge_time = std::max(winner.restored_purge_time, loser.restored_purge_time);
  merge_marks(winner.restored_nanosecond_marks, loser.restored_nanosecond_marks);
  winner.earlier_purge_limit = std::max(winner.earlier_purge_limit, loser.earlier_purge_limit);
  // For the replicas on the losing branch, this is a raise of the grace period.
  if (const std::chrono::seconds gc_grace = loser.schema.options.gc_grace;
      commit_time && gc_grace < winner.schema.options.gc_grace) {
    winner.earlier_purge_limit = std::max(winner.earlier_purge_limit, *commit_time - gc_grace);
  }
  winner.lifetime_bound = std::max(winner.lifetime_bound, loser.lifetime_bound);
  winner.is_floor_repair_due |=
      loser.get_stored_floor() == Consistency::one && winner.get_stored_floor() != Consistency::one;
  return std::make_shared<TableRecord>(create_successor(std::move(winner), loser));
}

// Keeps the state of the known record, and takes the rest from a later start on another branch.
void merge_registration(Topology& known, NodeRecord registration) {
  const NodeRecord* current = known.find_node(registration.id);
  if (current == nullptr || current->is_removed() || registration.boot_count <= current->boot_count) {
    return;
  }
  registration.version = current->version + 1;
  registration.state = current->state;
  registration.replacement = current->replacement;
  known.apply({.nodes = {std::move(registration)}});
}

// Calls `visit` with the key and the version of each cluster, keyspace and table record.
template <typename Visitor>
void visit_schema_records(const TopologyUpdate& records, Visitor visit) {
  if (records.cluster) {
    visit(std::string(cluster_key), records.cluster->version);
  }
  for (const KeyspaceRecord& keyspace : records.keyspaces) {
    visit(format_key(keyspace_prefix, keyspace.name), keyspace.version);
  }
  for (const TablePointer& table : records.tables) {
    visit(format_key(table_prefix, table->schema.id), table->version);
  }
}

void merge_schema_branch(Topology& known, const TopologyUpdate& branch,
                         const std::map<std::string, RecordVersion>& winning_versions, WallSeconds now) {
  const auto is_winner = [&](const std::string& key, RecordVersion version) {
    const auto entry = winning_versions.find(key);
    return entry != winning_versions.end() && entry->second == version;
  };
  TopologyUpdate merged;
  if (const auto& cluster = branch.cluster) {
    merged.cluster = is_winner(std::string(cluster_key), cluster->version)
                         ? merge_cluster(*cluster, known.get_cluster())
                         : merge_cluster(known.get_cluster(), *cluster);
  }
  for (const KeyspaceRecord& keyspace : branch.keyspaces) {
    const KeyspaceRecord current = get_keyspace_record(known.list_keyspace_records(), keyspace.name);
    merged.keyspaces.push_back(is_winner(format_key(keyspace_prefix, keyspace.name), keyspace.version)
                                   ? merge_keyspace(keyspace, current)
                                   : merge_keyspace(current, keyspace));
  }
  const FormatVersion active_version = merged.cluster.value_or(known.get_cluster()).format.active_version;
  const auto commit_time = active_version >= 5 ? std::optional(now + max_rebuild_duration) : std::nullopt;
  for (const TablePointer& table : branch.tables) {
    const TablePointer current = known.find_table(table->schema.id);
    merged.tables.push_back(is_winner(format_key(table_prefix, table->schema.id), table->version)
                                ? merge_table(*table, *current, commit_time)
                                : merge_table(*current, *table, commit_time));
  }
  known.apply(merged);
}

// A finished DROP KEYSPACE has dropped every table that it knew, and must not delete those of a later branch.
void keep_keyspaces_with_tables(Topology& known, const Topology& stored, std::set<std::string>& names) {
  for (const auto& [id, table] : stored.get_tables()) {
    const std::string& name = table->schema.keyspace;
    const KeyspaceRecord* keyspace = stored.find_keyspace(name);
    if (keyspace != nullptr && known.find_keyspace(name) == nullptr &&
        known.find_table(id)->state == TableState::serving) {
      known.apply({.keyspaces = {
                       merge_keyspace(*keyspace, get_keyspace_record(known.list_keyspace_records(), name))}});
      names.insert("keyspace " + name);
    }
  }
}

// Of the tables with one name, the one in etcd keeps it. No rows are deleted.
void rename_duplicate_tables(Topology& known, const Topology& stored, std::set<std::string>& names) {
  std::map<std::pair<std::string, std::string>, std::vector<TablePointer>> tables_by_name;
  for (const TablePointer& table : known.get_tables() | std::views::values) {
    if (table->state != TableState::dropped && !is_batch_log(table->schema)) {
      tables_by_name[{table->schema.keyspace, table->schema.name}].push_back(table);
    }
  }
  const auto get_priority = [&](const TablePointer& table) {
    return std::pair(table->state, stored.find_table(table->schema.id) != nullptr);
  };
  TopologyUpdate update;
  for (std::vector<TablePointer>& tables : tables_by_name | std::views::values) {
    tables.erase(std::ranges::max_element(tables, {}, get_priority));
    for (const TablePointer& table : tables) {
      TableRecord renamed = *table;
      TableSchema& schema = renamed.schema;
      schema.name = fmt::format("{:.30}_diverged_{:.8}", schema.name, schema.id.to_string());
      names.insert(
          fmt::format("table {}.{}, renamed to {}", schema.keyspace, table->schema.name, schema.name));
      update.tables.push_back(std::make_shared<TableRecord>(create_successor(std::move(renamed), *table)));
    }
  }
  known.apply(update);
}

}  // namespace

TopologyUpdate list_diverged_records(const Topology& known, TopologyUpdate records) {
  if (records.cluster && !have_diverged(*records.cluster, known.get_cluster())) {
    records.cluster.reset();
  }
  records.nodes.clear();
  const std::vector<KeyspaceRecord> keyspaces = known.list_keyspace_records();
  std::erase_if(records.keyspaces, [&](const KeyspaceRecord& keyspace) {
    return !have_diverged(keyspace, get_keyspace_record(keyspaces, keyspace.name));
  });
  std::erase_if(records.tables, [&](const TablePointer& table) {
    const TablePointer other = known.find_table(table->schema.id);
    return !other || !have_diverged(*table, *other);
  });
  std::erase_if(records.tablets, [&](const TabletPointer& tablet) { return !has_diverged(*tablet, known); });
  return records;
}

std::set<std::string> list_record_names(const TopologyUpdate& records) {
  std::set<std::string> names;
  if (records.cluster) {
    names.insert("cluster " + records.cluster->name);
  }
  for (const KeyspaceRecord& keyspace : records.keyspaces) {
    names.insert("keyspace " + keyspace.name);
  }
  for (const TablePointer& table : records.tables) {
    names.insert(fmt::format("table {}.{}", table->schema.keyspace, table->schema.name));
  }
  for (const TabletPointer& tablet : records.tablets) {
    names.insert(fmt::format("tablet {} of table {}", tablet->range, tablet->table));
  }
  return names;
}

void BranchMerger::add_records(const Topology& known, const TopologyUpdate& records,
                               std::optional<NodeId> source) {
  if (!source) {
    stored_schema_.apply({.keyspaces = records.keyspaces, .tables = records.tables});
  }
  for (const TabletPointer& tablet : records.tablets) {
    for (const ReplicaLocation& replica : tablet->replicas) {
      if (replica.node == source) {
        confirmed_replicas_.emplace(replica.incarnation, tablet->range);
      }
    }
  }
  for (const NodeRecord& node : records.nodes) {
    if (NodeRecord& newest = registrations_[node.id]; node.boot_count >= newest.boot_count) {
      newest = node;
    }
  }
  TopologyUpdate diverged = list_diverged_records(known, records);
  const auto descends_from = [](const TabletPointer& newer, const TabletPointer& older) {
    return newer->table == older->table && newer->range.overlaps(older->range) &&
           newer->version >= older->version && !have_diverged(*newer, *older);
  };
  for (const TabletPointer& tablet : std::exchange(diverged.tablets, {})) {
    if (std::ranges::none_of(tablet_branches_,
                             [&](const auto& other) { return descends_from(other, tablet); })) {
      std::erase_if(tablet_branches_, std::bind_front(descends_from, tablet));
      tablet_branches_.push_back(tablet);
    }
  }
  schema_branches_.push_back({source, std::move(diverged)});
}

std::map<std::string, RecordVersion> BranchMerger::find_winning_versions(const Topology& known) const {
  std::set<NodeId> sources;
  for (const SchemaBranch& branch : schema_branches_) {
    if (branch.source) {
      sources.insert(*branch.source);
    }
  }
  const std::map<NodeId, std::size_t> weights = assign_quorum_weights(known, sources);
  const std::size_t total_weight = std::ranges::fold_left(weights | std::views::values, 0UZ, std::plus());
  std::map<std::string, std::size_t> branch_weights;
  std::map<std::string, RecordVersion> versions;
  for (const SchemaBranch& branch : schema_branches_) {
    const auto weight = branch.source ? weights.find(*branch.source) : weights.end();
    visit_schema_records(branch.records, [&](const std::string& key, RecordVersion version) {
      branch_weights[key] += weight != weights.end() ? weight->second : 0;
      versions[key] = std::max(versions[key], version);
    });
  }
  std::erase_if(versions, [&](const auto& entry) { return 2 * branch_weights[entry.first] <= total_weight; });
  return versions;
}

std::set<std::string> BranchMerger::merge_branches(Topology& known, WallSeconds now) const {
  std::set<std::string> names = list_record_names({.tablets = tablet_branches_});
  const std::map<std::string, RecordVersion> winning_versions = find_winning_versions(known);
  for (const SchemaBranch& branch : schema_branches_) {
    names.merge(list_record_names(branch.records));
    merge_schema_branch(known, branch.records, winning_versions, now);
  }
  for (const NodeRecord& registration : registrations_ | std::views::values) {
    merge_registration(known, registration);
  }
  keep_keyspaces_with_tables(known, stored_schema_, names);
  rename_duplicate_tables(known, stored_schema_, names);
  for (const TabletPointer& branch : tablet_branches_) {
    merge_tablet_branch(known, *branch);
  }
  return names;
}

bool BranchMerger::is_confirmed(const TabletRecord& tablet, const ReplicaLocation& replica) const {
  return confirmed_replicas_.contains({replica.incarnation, tablet.range});
}

std::ptrdiff_t BranchMerger::count_confirmed_replicas(const TabletRecord& tablet) const {
  return std::ranges::count_if(tablet.replicas, [&](const auto& replica) {
    return replica.is_voter() && is_confirmed(tablet, replica);
  });
}

void BranchMerger::merge_tablet_branch(Topology& known, const TabletRecord& branch) const {
  const std::vector<TabletPointer> tablets = known.list_tablets(branch.table, branch.range);
  const auto has_fewer_replicas = [&](const TabletPointer& tablet) {
    return count_confirmed_replicas(*tablet) < count_confirmed_replicas(branch);
  };
  const FormatVersion version = known.get_cluster().format.active_version;
  TopologyUpdate merged;
  const bool is_branch_winner = std::ranges::all_of(tablets, has_fewer_replicas);
  for (const TabletPointer& tablet : tablets) {
    if (is_branch_winner) {
      merged.tablets = {
          merge_tablet(merged.tablets.empty() ? branch : *merged.tablets.front(), *tablet, version)};
    } else {
      merged.tablets.push_back(merge_tablet(*tablet, branch, version));
    }
  }
  known.apply(merged);
}

TabletPointer BranchMerger::merge_tablet(TabletRecord winner, TabletRecord loser,
                                         FormatVersion active_version) const {
  const auto is_listed = [](const TabletRecord& tablet, const ReplicaLocation& replica) {
    return std::ranges::contains(tablet.replicas, replica.incarnation, &ReplicaLocation::incarnation);
  };
  for (auto&& [kept, other] : std::views::zip(winner.replicas, loser.replicas)) {
    const bool is_node_free = other.node == kept.node ||
                              !std::ranges::contains(winner.replicas, other.node, &ReplicaLocation::node);
    if (winner.range == loser.range && !is_confirmed(winner, kept) && is_confirmed(loser, other) &&
        other.is_voter() && is_node_free) {
      std::swap(kept, other);
    }
  }
  // The other branch may have moved it away.
  for (ReplicaLocation& replica : winner.replicas) {
    replica.is_initial &= is_listed(loser, replica);
  }
  for (const ReplicaLocation& replica : loser.replicas) {
    if (replica.is_voter() && !is_listed(winner, replica)) {
      loser.diverged_incarnations.push_back(replica.incarnation);
    }
  }
  inherit_losses(winner, loser);
  winner.move.reset();
  winner.merged_horizons.push_back({winner.range, winner.purge_horizon});
  inherit_purge_horizons(winner, loser);
  winner.purge_horizon = std::min(winner.purge_horizon, loser.purge_horizon);
  prune_merged_horizons(winner);
  if (active_version < 4) {
    winner.merged_horizons.clear();
  }
  winner.next_purge_horizon = std::max(winner.next_purge_horizon, loser.next_purge_horizon);
  inherit_nanosecond_check(winner, loser);
  winner.version = std::max(winner.version, loser.version);
  require_full_repair(winner);
  return std::make_shared<TabletRecord>(create_successor(std::move(winner), loser));
}

}  // namespace tabletdb::topology
