// An immutable snapshot of all records. Updates copy with structural sharing, so a long operation keeps its
// snapshot and blocks nobody. Safe to share between shards.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "topology/records.h"
#include "topology/tablet_map.h"

namespace tabletdb::topology {

using TablePointer = std::shared_ptr<const TableRecord>;

// A batch of records. One that is not newer than the known record, or has diverged from it, is ignored. So is
// a tablet record whose table is dropped, or neither known nor in the batch.
struct TopologyUpdate {
  std::optional<ClusterRecord> cluster;
  std::vector<NodeRecord> nodes;
  std::vector<KeyspaceRecord> keyspaces;
  std::vector<TablePointer> tables;
  std::vector<TabletPointer> tablets;

  [[nodiscard]] bool is_empty() const {
    return !cluster && nodes.empty() && keyspaces.empty() && tables.empty() && tablets.empty();
  }
};

// Returned raw pointers and references live as long as the snapshot; a null pointer means not found.
class Topology {
 public:
  Topology();

  // Returns the records of `update` that were newer and that no other record of `update` supersedes. Copies
  // of this object are unaffected. If `model` already has the tablets of `update`, the two share memory.
  TopologyUpdate apply(const TopologyUpdate& update, const Topology* model = nullptr);

  [[nodiscard]] const ClusterRecord& get_cluster() const;
  [[nodiscard]] const std::map<NodeId, NodeRecord>& get_nodes() const;
  [[nodiscard]] const NodeRecord* find_node(NodeId node) const;
  [[nodiscard]] std::optional<ShardAddress> find_address(const ReplicaLocation& replica) const;

  // Also the markers of dropped keyspaces.
  [[nodiscard]] std::vector<KeyspaceRecord> list_keyspace_records() const;
  // Without dropped keyspaces, and without that of the batch log.
  [[nodiscard]] std::vector<const KeyspaceRecord*> list_keyspaces() const;
  [[nodiscard]] const KeyspaceRecord* find_keyspace(std::string_view name) const;
  // The type is not frozen, and its fields hold complete copies of the types that they use.
  [[nodiscard]] const DataType* find_user_type(std::string_view keyspace, const std::string& name) const;

  // In any state, also dropped.
  [[nodiscard]] const std::map<TableId, TablePointer>& get_tables() const;
  [[nodiscard]] TablePointer find_table(TableId table) const;
  // Only a serving table whose keyspace is not dropped.
  [[nodiscard]] TablePointer find_table(std::string_view keyspace, std::string_view name) const;
  // True while nodes that have missed the drop of a table with this name may still serve that table.
  [[nodiscard]] bool has_unfenced_drop(std::string_view keyspace, std::string_view name) const;
  // Those tables. One whose keyspace is dropped may not be marked as dropped yet.
  [[nodiscard]] const std::vector<TablePointer>& get_unfenced_tables() const;
  // The internal table of topology/batch_log_table.h, which a lookup by name does not find.
  [[nodiscard]] const TablePointer& find_batch_log() const;

  // The newest known record that covers `token`. A dropped table has no tablets.
  [[nodiscard]] TabletPointer find_tablet(TableId table, Token token) const;
  // The records that are the newest for some token of `range`, in token order. They are disjoint, except
  // briefly after one child of a split was learned from a peer: its parent is then listed too.
  [[nodiscard]] std::vector<TabletPointer> list_tablets(TableId table, TabletRange range = {}) const;

  // A 16-byte digest of the keyspaces and serving tables; tablets do not affect it.
  [[nodiscard]] const Bytes& get_schema_version() const;

 private:
  struct Schema;

  void apply_nodes(const TopologyUpdate& update, TopologyUpdate& applied);
  void apply_schema(const TopologyUpdate& update, TopologyUpdate& applied);
  void apply_tablets(const TopologyUpdate& update, const Topology* model, TopologyUpdate& applied);

  std::shared_ptr<const ClusterRecord> cluster_;
  std::shared_ptr<const std::map<NodeId, NodeRecord>> nodes_;
  std::shared_ptr<const Schema> schema_;
  TabletMap tablets_;
};

}  // namespace tabletdb::topology
