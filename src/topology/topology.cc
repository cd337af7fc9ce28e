#include "topology/topology.h"

#include <algorithm>
#include <array>
#include <ranges>

#include <openssl/sha.h>

#include "base/codec.h"
#include "topology/batch_log_table.h"
#include "topology/record_history.h"

namespace tabletdb::topology {

struct Topology::Schema {
  std::map<std::string, KeyspaceRecord, std::less<>> keyspaces;
  std::map<TableId, TablePointer> tables;
  // The keys point into the records.
  std::map<std::pair<std::string_view, std::string_view>, TablePointer> serving_tables;
  std::vector<TablePointer> unfenced_tables;
  TablePointer batch_log;
  Bytes version;

  // Derives the members after `tables`.
  void rebuild_index() {
    constexpr std::size_t version_size = 16;
    Bytes definitions;
    for (const KeyspaceRecord& keyspace : keyspaces | std::views::values) {
      if (!keyspace.is_dropped && keyspace.name != batch_log_keyspace) {
        definitions += encode(keyspace);
      }
    }
    serving_tables.clear();
    unfenced_tables.clear();
    for (const TablePointer& table : tables | std::views::values) {
      const auto keyspace = keyspaces.find(table->schema.keyspace);
      if (is_batch_log(table->schema)) {
        batch_log = table;
      } else if (table->state == TableState::serving &&
                 (keyspace == keyspaces.end() || !keyspace->second.is_dropped)) {
        serving_tables[{table->schema.keyspace, table->schema.name}] = table;
        definitions += encode(*table);
      } else if (table->state == TableState::serving || table->fence_tolerance) {
        unfenced_tables.push_back(table);
        definitions += encode(table->schema.id);
      }
    }
    std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
    SHA256(reinterpret_cast<const unsigned char*>(definitions.data()), definitions.size(), digest.data());
    version.assign(digest.begin(), digest.begin() + version_size);
  }
};

namespace {

template <typename Record>
bool supersedes(const Record& record, const Record& known) {
  return record.version > known.version && !have_diverged(record, known);
}
bool supersedes(const TablePointer& table, const TablePointer& known) { return supersedes(*table, *known); }
// A removal is final, also if the node has registered since in a restored etcd.
bool supersedes(const NodeRecord& node, const NodeRecord& known) {
  return std::pair(node.is_removed(), node.version) > std::pair(known.is_removed(), known.version);
}

NodeId get_identity(const NodeRecord& node) { return node.id; }
std::string get_identity(const KeyspaceRecord& keyspace) { return keyspace.name; }
TableId get_identity(const TablePointer& table) { return table->schema.id; }

// Returns the newest record for each identity, if it is newer than the one in `known`.
template <typename Map, typename Record>
std::vector<Record> select_newer(const Map& known, const std::vector<Record>& records) {
  const auto is_newer = [](const Map& map, const Record& record) {
    const auto entry = map.find(get_identity(record));
    return entry == map.end() || supersedes(record, entry->second);
  };
  Map newer;
  for (const Record& record : records) {
    if (is_newer(known, record) && is_newer(newer, record)) {
      newer[get_identity(record)] = record;
    }
  }
  return newer | std::views::values | std::ranges::to<std::vector>();
}

template <typename Map, typename Record>
void store_records(Map& known, const std::vector<Record>& records) {
  for (const Record& record : records) {
    known[get_identity(record)] = record;
  }
}

}  // namespace

Topology::Topology()
    : cluster_(std::make_shared<ClusterRecord>()), nodes_(std::make_shared<std::map<NodeId, NodeRecord>>()) {
  auto schema = std::make_shared<Schema>();
  schema->rebuild_index();
  schema_ = std::move(schema);
}

TopologyUpdate Topology::apply(const TopologyUpdate& update, const Topology* model) {
  TopologyUpdate applied;
  if (update.cluster && supersedes(*update.cluster, *cluster_)) {
    cluster_ = std::make_shared<ClusterRecord>(*update.cluster);
    applied.cluster = update.cluster;
  }
  apply_nodes(update, applied);
  apply_schema(update, applied);
  apply_tablets(update, model, applied);
  return applied;
}

void Topology::apply_nodes(const TopologyUpdate& update, TopologyUpdate& applied) {
  applied.nodes = select_newer(*nodes_, update.nodes);
  if (!applied.nodes.empty()) {
    auto nodes = std::make_shared<std::map<NodeId, NodeRecord>>(*nodes_);
    store_records(*nodes, applied.nodes);
    nodes_ = std::move(nodes);
  }
}

void Topology::apply_schema(const TopologyUpdate& update, TopologyUpdate& applied) {
  applied.keyspaces = select_newer(schema_->keyspaces, update.keyspaces);
  applied.tables = select_newer(schema_->tables, update.tables);
  if (applied.keyspaces.empty() && applied.tables.empty()) {
    return;
  }
  auto schema = std::make_shared<Schema>(*schema_);
  store_records(schema->keyspaces, applied.keyspaces);
  store_records(schema->tables, applied.tables);
  schema->rebuild_index();
  schema_ = std::move(schema);
  for (const TablePointer& table : applied.tables) {
    if (table->state == TableState::dropped) {
      tablets_.erase_table(table->schema.id);
    }
  }
}

void Topology::apply_tablets(const TopologyUpdate& update, const Topology* model, TopologyUpdate& applied) {
  const auto is_acceptable = [this](const TabletPointer& tablet) {
    const auto table = schema_->tables.find(tablet->table);
    return table != schema_->tables.end() && table->second->state != TableState::dropped &&
           tablet->is_well_formed() && !has_diverged(*tablet, *this);
  };
  applied.tablets = tablets_.insert_tablets(
      update.tablets | std::views::filter(is_acceptable) | std::ranges::to<std::vector>(),
      model != nullptr ? &model->tablets_ : nullptr);
}

const ClusterRecord& Topology::get_cluster() const { return *cluster_; }

const std::map<NodeId, NodeRecord>& Topology::get_nodes() const { return *nodes_; }

const NodeRecord* Topology::find_node(NodeId node) const {
  const auto entry = nodes_->find(node);
  return entry != nodes_->end() ? &entry->second : nullptr;
}

std::optional<ShardAddress> Topology::find_address(const ReplicaLocation& replica) const {
  const NodeRecord* node = find_node(replica.node);
  return node != nullptr ? std::optional(node->get_address(replica.shard)) : std::nullopt;
}

std::vector<KeyspaceRecord> Topology::list_keyspace_records() const {
  return schema_->keyspaces | std::views::values | std::ranges::to<std::vector>();
}

std::vector<const KeyspaceRecord*> Topology::list_keyspaces() const {
  std::vector<const KeyspaceRecord*> keyspaces;
  for (const KeyspaceRecord& keyspace : schema_->keyspaces | std::views::values) {
    if (!keyspace.is_dropped && keyspace.name != batch_log_keyspace) {
      keyspaces.push_back(&keyspace);
    }
  }
  return keyspaces;
}

const KeyspaceRecord* Topology::find_keyspace(std::string_view name) const {
  const auto entry = schema_->keyspaces.find(name);
  return entry != schema_->keyspaces.end() && !entry->second.is_dropped ? &entry->second : nullptr;
}

const DataType* Topology::find_user_type(std::string_view keyspace, const std::string& name) const {
  const KeyspaceRecord* record = find_keyspace(keyspace);
  if (record == nullptr) {
    return nullptr;
  }
  const auto entry = record->user_types.find(name);
  return entry != record->user_types.end() ? &entry->second : nullptr;
}

const std::map<TableId, TablePointer>& Topology::get_tables() const { return schema_->tables; }

TablePointer Topology::find_table(TableId table) const {
  const auto entry = schema_->tables.find(table);
  return entry != schema_->tables.end() ? entry->second : nullptr;
}

TablePointer Topology::find_table(std::string_view keyspace, std::string_view name) const {
  const auto entry = schema_->serving_tables.find({keyspace, name});
  return entry != schema_->serving_tables.end() ? entry->second : nullptr;
}

bool Topology::has_unfenced_drop(std::string_view keyspace, std::string_view name) const {
  return std::ranges::any_of(schema_->unfenced_tables, [&](const TablePointer& table) {
    return table->schema.keyspace == keyspace && table->schema.name == name;
  });
}

const std::vector<TablePointer>& Topology::get_unfenced_tables() const { return schema_->unfenced_tables; }

const TablePointer& Topology::find_batch_log() const { return schema_->batch_log; }

TabletPointer Topology::find_tablet(TableId table, Token token) const {
  return tablets_.find_tablet(table, token);
}

std::vector<TabletPointer> Topology::list_tablets(TableId table, TabletRange range) const {
  return tablets_.list_tablets(table, range);
}

const Bytes& Topology::get_schema_version() const { return schema_->version; }

}  // namespace tabletdb::topology
