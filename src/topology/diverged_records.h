// Finds the records that a restore of etcd has forked, and merges their branches. Pure computation.
#pragma once

#include <set>

#include "topology/topology.h"

namespace tabletdb::topology {

// Returns those of `records` that have diverged from the ones of `known`.
[[nodiscard]] TopologyUpdate list_diverged_records(const Topology& known, TopologyUpdate records);
// Returns one name for each record, such as "keyspace fleet".
[[nodiscard]] std::set<std::string> list_record_names(const TopologyUpdate& records);

class BranchMerger {
 public:
  // `records` are all that `source` has, and `known` has taken those that it accepts.
  // REQUIRES: the first call is for etcd, which has no `source`.
  void add_records(const Topology& known, const TopologyUpdate& records, std::optional<NodeId> source);
  // Replaces each diverged record of `known` by one that supersedes all its branches, and returns their
  // names. A tablet keeps the replicas that exist. Of the other records, a dropped table wins, then the table
  // with more added columns, and otherwise the branch that a quorum of the nodes has, since only that can
  // have been acknowledged. A table whose name another table has too is renamed.
  std::set<std::string> merge_branches(Topology& known, WallSeconds now) const;

 private:
  struct SchemaBranch {
    std::optional<NodeId> source;
    TopologyUpdate records;  // Those that have diverged from the known ones.
  };

  // For each record that a quorum has on another branch than `known`, the highest version on that branch.
  [[nodiscard]] std::map<std::string, RecordVersion> find_winning_versions(const Topology& known) const;
  [[nodiscard]] bool is_confirmed(const TabletRecord& tablet, const ReplicaLocation& replica) const;
  [[nodiscard]] std::ptrdiff_t count_confirmed_replicas(const TabletRecord& tablet) const;
  [[nodiscard]] TabletPointer merge_tablet(TabletRecord winner, TabletRecord loser,
                                           FormatVersion active_version) const;
  void merge_tablet_branch(Topology& known, const TabletRecord& branch) const;

  Topology stored_schema_;                      // The keyspaces and tables in etcd.
  std::vector<SchemaBranch> schema_branches_;   // One for each source.
  std::map<NodeId, NodeRecord> registrations_;  // The record with the highest boot count.
  std::vector<TabletPointer> tablet_branches_;  // The newest record of each.
  // The replicas that their own node lists. It saves the record of a move before it acts on the outcome.
  std::set<std::pair<IncarnationId, TabletRange>> confirmed_replicas_;
};

}  // namespace tabletdb::topology
