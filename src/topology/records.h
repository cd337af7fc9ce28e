// The records that etcd holds. Each has its own version, which grows with every change; a node acts only on
// a strictly newer record, never on the absence of one.
#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/format_version.h"
#include "base/time.h"
#include "model/purge_history.h"
#include "model/schema.h"
#include "model/shard_address.h"
#include "model/token.h"
#include "topology/role_record.h"
#include "topology/standby_record.h"

namespace tabletdb::topology {

using RecordVersion = std::uint64_t;

// Tells apart the branches into which a restore of etcd can fork a record; see record_history.h.
struct RecordHistory {
  RecordVersion version = 0;  // The history is void unless this is the record's version.
  Bytes change_ids;           // A hash of this version and of each earlier one, newest first.

  friend bool operator==(const RecordHistory&, const RecordHistory&) = default;
};

// What the operator has paused or throttled. Throughput limits are for each node, and 0 means unlimited.
struct BackgroundWorkSettings {
  bool is_balancer_paused = false;  // No new moves are planned; splits go on.
  bool is_compaction_paused = false;
  bool is_upload_paused = false;
  std::uint64_t compaction_bytes_per_second = 0;
  std::uint64_t stream_bytes_per_second = 0;
  std::uint64_t upload_bytes_per_second = 0;

  friend bool operator==(const BackgroundWorkSettings&, const BackgroundWorkSettings&) = default;
};

// The versions of each node's VersionGate. They only rise.
struct ClusterFormat {
  static constexpr std::array earlier_field_counts{2, 2, 2};

  FormatVersion required_version = first_rolling_version;  // A binary that lacks it does not serve.
  // Rises to required_version once every node has saved that.
  FormatVersion active_version = first_rolling_version;
  std::optional<WallSeconds> activation_time;  // Absent if the cluster was never upgraded.

  friend bool operator==(const ClusterFormat&, const ClusterFormat&) = default;
};

// The identity of the cluster, and the values of which it has one. They share a version and a history.
struct ClusterRecord {
  static constexpr std::array earlier_field_counts{6, 7, 9, 11};

  RecordVersion version = 0;
  ClusterId id;
  std::string name;
  BackgroundWorkSettings background_work;
  RoleMap roles;          // Empty unless a node with authentication has started.
  Bytes backup_schedule;  // An encoded backup::SetScheduleRequest, or empty.
  std::string datacenter = "datacenter1";
  RecordHistory history;
  ClusterFormat format;
  std::optional<StandbyRecord> standby;
  Bytes continuous_backup;  // An encoded archive::StreamSettings, or empty.
  bool is_fenced = false;   // A standby of continuous_backup was promoted, so no client may write.

  [[nodiscard]] bool is_standby() const { return standby && standby->state != StandbyState::promoted; }
  friend bool operator==(const ClusterRecord&, const ClusterRecord&) = default;
};

enum class NodeState : std::uint8_t {
  active,
  decommissioning,  // Serves, but gets no new replicas, and its replicas move away.
  removed,          // Gone for good. Its replicas are rebuilt elsewhere, and its id never serves again.
};

// Names one process of a node. After a rollback of the disk, a sequence recurs with another nonce.
struct BootId {
  std::uint32_t epoch = 0;  // Random, and new after each accepted rollback.
  std::uint32_t sequence = 0;
  std::uint32_t nonce = 0;

  friend bool operator==(const BootId&, const BootId&) = default;
};

struct NodeRecord {
  static constexpr std::array earlier_field_counts{14, 16};

  RecordVersion version = 0;
  NodeId id;
  std::string name;
  std::string host;
  std::uint16_t rpc_port = 0;
  std::uint16_t cql_port = 0;
  std::uint16_t admin_port = 0;
  std::string rack;
  ShardIndex shard_count = 0;
  std::uint64_t capacity_bytes = 0;
  NodeState state = NodeState::active;
  // Of a removed node: its replicas are rebuilt even if that can lose acknowledged writes.
  bool is_data_loss_accepted = false;
  // Of a removed node: the preferred destination of its replicas.
  std::optional<NodeId> replacement;
  // Written to the node's disk first, so a disk with a lower count was rolled back.
  std::uint64_t boot_count = 0;
  std::string resolved_address;       // If `host` is a name: its IP address when the node started.
  std::uint64_t max_write_bytes = 0;  // The largest mutation that its commit logs take. 0: unknown.
  std::optional<BootId> boot_id;      // Absent if the disk was too full to store it.
  // Of the binary with which the node last started.
  FormatVersion newest_format_version = first_rolling_version - 1;

  [[nodiscard]] const std::string& get_ip_address() const {
    return resolved_address.empty() ? host : resolved_address;
  }
  [[nodiscard]] bool is_active() const { return state == NodeState::active; }
  [[nodiscard]] bool is_removed() const { return state == NodeState::removed; }
  [[nodiscard]] ShardAddress get_address(ShardIndex shard) const { return {id, {host, rpc_port}, shard}; }
  friend bool operator==(const NodeRecord&, const NodeRecord&) = default;
};

inline constexpr std::uint32_t max_replication_factor = 5;

using UserTypes = std::map<std::string, DataType>;  // By name; not frozen.

// The definitions of a user-defined type that share a signature; see value_signatures.h.
struct TypeLineage {
  std::string name;
  Bytes signature;
  bool is_current = false;
  // Has every field of those definitions. Absent if it equals the current definition.
  std::optional<DataType> merged_definition;
  std::set<std::string> former_field_names;  // Each follows the indexes that lead to its field.

  friend bool operator==(const TypeLineage&, const TypeLineage&) = default;
};

struct TypeLineages {
  std::vector<TypeLineage> entries;  // The most recently changed last.
  std::uint64_t eviction_count = 0;

  friend bool operator==(const TypeLineages&, const TypeLineages&) = default;
};

struct KeyspaceRecord {
  static constexpr std::array earlier_field_counts{7, 8};

  RecordVersion version = 0;
  std::string name;
  std::uint32_t replication_factor = 0;
  std::map<std::string, std::string> replication;  // As system_schema.keyspaces shows it.
  UserTypes user_types;
  bool is_dropped = false;
  bool durable_writes = true;    // The CQL option, which is only shown: every write is durable.
  UserTypes initial_user_types;  // The first definition of each type that was altered in format version 2.
  RecordHistory history;
  TypeLineages type_lineages;

  friend bool operator==(const KeyspaceRecord&, const KeyspaceRecord&) = default;
};

enum class TableState : std::uint8_t {
  restoring,  // Has replicas, but no client sees it, and its tablets neither move nor split.
  serving,
  dropped,  // The explicit marker on which replicas delete their data.
};

// The commit point of a table: tablet records without it are ignored.
struct TableRecord {
  static constexpr std::array earlier_field_counts{3, 6, 9, 10};

  RecordVersion version = 0;
  TableState state = TableState::serving;
  TableSchema schema;
  // Set from a drop until all but this many nodes have confirmed it. Until then, nodes that are cut off can
  // still serve the table, so no other node serves its name.
  std::optional<std::uint32_t> fence_tolerance;
  // Set from a raise of consistency_floor until a later repair of all tablets.
  bool is_floor_repair_due = false;
  // No value that was ever written to the table has a longer lifetime. It only rises.
  Lifetime lifetime_bound = unbounded_lifetime;
  RecordHistory history;
  Lifetime min_lifetime_bound = unbounded_lifetime;  // The least bound that was ever raised.
  // The greatest write time (model/purge_history.h) that was purged before the backup that filled the table.
  Timestamp restored_purge_time = no_timestamp;
  std::optional<TableSource> source;  // If set, the table has rows that no client of this cluster wrote.
  // No replica has purged behind a later horizon under an earlier grace period. A restore sets it to its
  // own time if restored_purge_time is later.
  WallSeconds earlier_purge_limit;
  std::vector<PurgeMark> restored_nanosecond_marks;  // Of the same purges as restored_purge_time.

  // The level at which every acknowledged write is stored. With `one`, any voter can have the only copy.
  [[nodiscard]] Consistency get_stored_floor() const {
    return is_floor_repair_due ? Consistency::one : schema.options.consistency_floor;
  }
  friend bool operator==(const TableRecord&, const TableRecord&) = default;
};

// A keyspace with its serving and restoring tables.
struct KeyspaceSchema {
  KeyspaceRecord keyspace;
  std::vector<TableRecord> tables;
};

// A replica without a vote is sent writes but no reads. Its own shard fills it from the voters, and then
// makes it a voter by a compare-and-swap. Anyone may replace it by another before that.
enum class ReplicaRole : std::uint8_t {
  voter,
  rebuilding,  // Its slot has lost its data. The slot counts in the size of a quorum.
  joining,     // A new last slot, for a higher replication factor. It does not count in the size of a quorum.
};

struct ReplicaLocation {
  NodeId node;
  ShardIndex shard = 0;
  IncarnationId incarnation;
  // The replica starts empty, so its shard may create it. Set by create_table, and cleared by a split.
  bool is_initial = false;
  ReplicaRole role = ReplicaRole::voter;
  // Set by a merge: the incarnation of the upper half on this shard; `incarnation` is that of the lower half.
  std::optional<IncarnationId> merged_incarnation;

  [[nodiscard]] bool is_voter() const { return role == ReplicaRole::voter; }
  [[nodiscard]] bool is_on_shard(const ShardAddress& address) const {
    return shard == address.shard && node == address.node;
  }

  friend bool operator==(const ReplicaLocation&, const ReplicaLocation&) = default;
};

// The balancer adds a move. The source commits it by replacing its own slot with the destination; anyone
// aborts it by removing it. Both are a compare-and-swap on the tablet record, so exactly one happens.
struct Move {
  MoveId id;
  std::uint8_t slot = 0;  // Index of the source in TabletRecord::replicas.
  ReplicaLocation destination;

  friend bool operator==(const Move&, const Move&) = default;
};

// Lasting evidence that the replicas of `range` may lack writes from before `version` of its record.
struct AcceptedLoss {
  TabletRange range;
  RecordVersion version = 0;
  std::optional<NodeId> rolled_back_node;

  friend bool operator==(const AcceptedLoss&, const AcceptedLoss&) = default;
};

// Every voter has durably raised its fence to `version` in `range`.
struct FenceBound {
  TabletRange range;
  RecordVersion version = 0;

  friend bool operator==(const FenceBound&, const FenceBound&) = default;
};

struct RangeHorizon {
  TabletRange range;
  WallSeconds purge_horizon;

  friend bool operator==(const RangeHorizon&, const RangeHorizon&) = default;
};

struct TabletRecord {
  static constexpr std::array earlier_field_counts{15, 15, 18, 20};

  // Grows along the history of every token: the children of a split have a greater version than the parent.
  RecordVersion version = 0;
  TableId table;
  TabletRange range;
  // One vote for each slot. Moves and splits keep the slot order.
  std::vector<ReplicaLocation> replicas;
  std::optional<Move> move;
  bool is_splitting = false;
  // Every replica has every tombstone that was deleted, and every cell that expired, before this time.
  WallSeconds purge_horizon;
  // The horizon of the newest repair that has begun. Coordinators write no earlier deletion or expiry time.
  WallSeconds next_purge_horizon;
  // Every replica has all data that any replica applied while its fence was below this version.
  // A merge takes the lower of the two, and the lower purge_horizon.
  RecordVersion repaired_version = 0;
  // A repair is due while repaired_version is below this. A change of the number of counted slots sets it to
  // the version of the changed record, and the next such change waits until no repair is due.
  RecordVersion required_repair_version = 0;
  WallSeconds repair_time;          // The start of the last complete repair.
  RecordVersion merge_version = 0;  // Of the last merge of any part of this range; a split keeps it.
  // On the lower of two siblings: the balancer is to co-locate and merge them.
  bool is_merge_requested = false;
  // The repair that precedes the removal of the first slot, for a lower replication factor, was requested.
  bool is_shrinking = false;
  // A rebuild may use fewer voters than get_required_source_count(): all that are intact, even none.
  bool is_data_loss_accepted = false;
  std::vector<AcceptedLoss> accepted_losses;  // See loss_markers.h.
  // The voters of a discarded branch of this record. Their rows are written to the table before their
  // deletion.
  std::vector<IncarnationId> diverged_incarnations;
  RecordHistory history;
  // From the last repair, or after a merge from that of each half. A disk below one has been rolled back.
  std::vector<FenceBound> fence_bounds;
  // The horizons above purge_horizon that parts of the range had before a merge. See purge_horizons.h.
  std::vector<RangeHorizon> merged_horizons;
  // If set, coordinators check every write of another unit than nanoseconds, and each later horizon was
  // announced after they had begun to.
  std::optional<WallSeconds> nanosecond_check_horizon;

  [[nodiscard]] bool purges_nanoseconds() const {
    return nanosecond_check_horizon && purge_horizon > *nanosecond_check_horizon;
  }
  [[nodiscard]] bool is_repair_required() const { return repaired_version < required_repair_version; }
  // The number of slots of which a quorum is the majority.
  [[nodiscard]] std::size_t get_counted_slot_count() const {
    return replicas.size() - std::ranges::count(replicas, ReplicaRole::joining, &ReplicaLocation::role);
  }
  [[nodiscard]] std::size_t get_majority_count() const { return (get_counted_slot_count() / 2) + 1; }
  // The number of voters that together have every write acknowledged at QUORUM. Until the repair that follows
  // a change to an even slot count, such a write can be on only half of the slots.
  [[nodiscard]] std::size_t get_required_source_count() const {
    return (get_counted_slot_count() + (is_repair_required() ? 2 : 1)) / 2;
  }
  // True from the commit of a merge until the balancer has seen that every replica has merged.
  [[nodiscard]] bool has_unmerged_replica() const {
    return std::ranges::any_of(replicas, [](const auto& replica) { return !!replica.merged_incarnation; });
  }
  [[nodiscard]] bool has_only_voters() const {
    return std::ranges::all_of(replicas, &ReplicaLocation::is_voter);
  }

  // False if `range` or `move->slot` is out of bounds, or there is no replica.
  [[nodiscard]] bool is_well_formed() const {
    return range.is_valid() && !replicas.empty() && replicas.size() <= max_replication_factor &&
           (!move || move->slot < replicas.size());
  }
  friend bool operator==(const TabletRecord&, const TabletRecord&) = default;
};

}  // namespace tabletdb::topology
