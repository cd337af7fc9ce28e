#include "topology/metadata_recovery.h"

#include <algorithm>
#include <ranges>

#include "topology/diverged_records.h"

namespace tabletdb::topology {

namespace {

// Keeps a transaction of large table records below etcd's limit of 1.5 MiB.
constexpr std::size_t max_batch_bytes = 512 * kibibyte;

bool is_violated(const Topology& topology, const VersionBound& bound) {
  const auto tablets = topology.list_tablets(bound.table, bound.range);
  return !tablets.empty() &&
         std::ranges::all_of(tablets, [&](const auto& tablet) { return tablet->version < bound.version; });
}

void raise_versions(Topology& topology, const std::vector<VersionBound>& bounds) {
  for (const VersionBound& bound : bounds) {
    if (!is_violated(topology, bound)) {
      continue;
    }
    TopologyUpdate update;
    for (const TabletPointer& tablet : topology.list_tablets(bound.table, bound.range)) {
      const auto raised = std::make_shared<TabletRecord>(*tablet);
      raised->version = bound.version + 1;
      update.tablets.push_back(raised);
    }
    topology.apply(update);
  }
}

// If only one child of a split is known, derives the other from the parent.
void append_disjoint_tablets(const Topology& topology, TableId table, TabletRange range,
                             std::vector<TabletPointer>& output) {
  const std::vector<TabletPointer> tablets = topology.list_tablets(table, range);
  if (tablets.size() > 1) {
    append_disjoint_tablets(topology, table, range.get_child(0), output);
    append_disjoint_tablets(topology, table, range.get_child(1), output);
  } else if (!tablets.empty() && tablets.front()->range.depth >= range.depth) {
    output.push_back(tablets.front());
  } else if (!tablets.empty()) {
    const auto child = std::make_shared<TabletRecord>(*tablets.front());
    ++child->version;
    child->range = range;
    child->is_splitting = false;
    child->move.reset();
    for (ReplicaLocation& replica : child->replicas) {
      replica.is_initial = false;
    }
    output.push_back(child);
  }
}

void append_catalog_entries(const Topology& topology, std::vector<KeyValue>& entries) {
  std::map<std::string, KeyValue> unique;
  const auto add_entry = [&](KeyValue entry) { unique[entry.key] = entry; };
  for (const auto& [id, node] : topology.get_nodes()) {
    if (!node.is_removed()) {
      add_entry(encode_entry(format_key(node_name_prefix, node.name), id));
      add_entry(encode_entry(format_key(node_address_prefix, node.get_address(0).endpoint), id));
    }
  }
  for (const auto& [id, table] : topology.get_tables()) {
    if (table->state != TableState::dropped) {
      add_entry(encode_entry(format_table_name_key(table->schema.keyspace, table->schema.name), id));
      add_entry(encode_entry(format_key(newest_table_prefix, table->schema.keyspace), id));
      add_entry(encode_tablet_set(id, {.state = TabletSet::State::live}));
    }
  }
  std::ranges::move(unique | std::views::values, std::back_inserter(entries));
}

// Drops the entries that etcd already has, and appends the deletion of the keys that are not in `entries`.
Task<Result<>> subtract_stored_entries(MetadataClient& client, std::vector<KeyValue>& entries,
                                       std::stop_token stop) {
  std::map<std::string, Bytes> stored;
  for (const std::string_view prefix : {watched_prefix, catalog_prefix}) {
    CO_ASSIGN_OR_RETURN(Listing listing, co_await client.list_prefix(std::string(prefix), stop));
    for (KeyValue& entry : listing.entries) {
      if (!entry.key.starts_with(receipt_prefix)) {
        stored.emplace(std::move(entry.key), *std::move(entry.value));
      }
    }
  }
  std::erase_if(entries, [&](const KeyValue& entry) {
    const auto node = stored.extract(entry.key);
    return node && node.mapped() == entry.value;
  });
  for (const std::string& key : stored | std::views::keys) {
    entries.push_back({.key = key});
  }
  co_return {};
}

Task<Result<>> commit_in_batches(MetadataClient& client, KeyValue condition, std::vector<KeyValue> entries,
                                 std::stop_token stop) {
  for (auto next = entries.begin(); next != entries.end();) {
    Transaction transaction{.conditions = {condition}};
    for (std::size_t byte_count = 0; next != entries.end() && byte_count < max_batch_bytes &&
                                     transaction.changes.size() < TransactionBuilder::max_operation_count;
         ++next) {
      byte_count += next->value ? next->value->size() : 0;
      transaction.changes.push_back(std::move(*next));
    }
    CO_RETURN_IF_ERROR(co_await client.commit(std::move(transaction), stop));
  }
  co_return {};
}

KeyValue create_rebuild_entry(Runtime& runtime) {
  return encode_entry(std::string(rebuild_key), Id<struct RebuildTag>::generate(runtime.random));
}

}  // namespace

TopologyUpdate list_schema_records(const Topology& topology) {
  TopologyUpdate records{.nodes = topology.get_nodes() | std::views::values | std::ranges::to<std::vector>(),
                         .keyspaces = topology.list_keyspace_records()};
  if (topology.get_cluster().version > 0) {
    records.cluster = topology.get_cluster();
  }
  records.tables.assign_range(topology.get_tables() | std::views::values);
  return records;
}

TopologyUpdate list_records(const Topology& topology) {
  TopologyUpdate records = list_schema_records(topology);
  for (const TableId table : topology.get_tables() | std::views::keys) {
    std::ranges::move(topology.list_tablets(table), std::back_inserter(records.tablets));
  }
  return records;
}

std::generator<KeyValue> generate_entries(TopologyUpdate records) {
  if (records.cluster) {
    co_yield encode_entry(std::string(cluster_key), *records.cluster);
  }
  for (const NodeRecord& node : records.nodes) {
    co_yield encode_entry(format_key(node_prefix, node.id), node);
  }
  for (const KeyspaceRecord& keyspace : records.keyspaces) {
    co_yield encode_entry(format_key(keyspace_prefix, keyspace.name), keyspace);
  }
  for (const TabletPointer& tablet : records.tablets) {
    co_yield encode_tablet(*tablet);
  }
  for (const TablePointer& table : records.tables) {
    co_yield encode_entry(format_key(table_prefix, table->schema.id), *table);
  }
}

Task<std::vector<KeyValue>> encode_records(TopologyUpdate records) {
  std::vector<KeyValue> entries;
  for (KeyValue&& entry : generate_entries(std::move(records))) {
    entries.push_back(std::move(entry));
    co_await maybe_yield();
  }
  co_return entries;
}

std::string find_lost_change(const Topology& known, const std::vector<VersionBound>& bounds,
                             Topology stored) {
  const TopologyUpdate records = list_records(known);
  if (const auto names = list_record_names(list_diverged_records(stored, records)); !names.empty()) {
    return fmt::format("the record of {} in etcd has diverged from that of a node", *names.begin());
  }
  const TopologyUpdate lost = stored.apply(records);
  const auto describe = [](std::string_view record, RecordVersion version) {
    return fmt::format("etcd lacks version {} of the record of {}", version, record);
  };
  if (lost.cluster) {
    return describe("cluster " + lost.cluster->name, lost.cluster->version);
  }
  if (!lost.nodes.empty()) {
    return describe("node " + lost.nodes.front().name, lost.nodes.front().version);
  }
  if (!lost.keyspaces.empty()) {
    return describe("keyspace " + lost.keyspaces.front().name, lost.keyspaces.front().version);
  }
  if (!lost.tables.empty()) {
    return describe("table " + lost.tables.front()->schema.name, lost.tables.front()->version);
  }
  if (!lost.tablets.empty()) {
    const TabletRecord& tablet = *lost.tablets.front();
    return describe(fmt::format("tablet {} of table {}", tablet.range, tablet.table), tablet.version);
  }
  const auto bound = std::ranges::find_if(bounds, std::bind_front(is_violated, std::cref(stored)));
  return bound == bounds.end()
             ? ""
             : describe(fmt::format("tablet {} of table {}", bound->range, bound->table), bound->version);
}

Task<Result<std::size_t>> rebuild_metadata(Runtime& runtime, MetadataStore& store, Topology known,
                                           std::vector<VersionBound> bounds, std::stop_token stop) {
  raise_versions(known, bounds);
  TopologyUpdate records = list_records(known);
  records.tablets.clear();
  for (const TableId table : known.get_tables() | std::views::keys) {
    append_disjoint_tablets(known, table, {}, records.tablets);
  }
  std::vector<KeyValue> entries = co_await encode_records(std::move(records));
  const std::size_t record_count = entries.size();
  append_catalog_entries(known, entries);

  MetadataClient client(runtime, store);
  const KeyValue ownership = create_rebuild_entry(runtime);
  const auto take_ownership = [&](TransactionBuilder& transaction) -> Task<Result<>> {
    CO_ASSIGN_OR_RETURN(const auto reason, co_await transaction.read<std::string>(std::string(freeze_key)));
    if (!reason) {
      co_return make_error(ErrorCode::conflict, "the metadata in etcd is not frozen");
    }
    transaction.write(ownership);
    co_return {};
  };
  CO_RETURN_IF_ERROR(co_await client.run_transaction(take_ownership, stop));
  CO_RETURN_IF_ERROR(co_await subtract_stored_entries(client, entries, stop));
  CO_RETURN_IF_ERROR(co_await commit_in_batches(client, ownership, std::move(entries), stop));
  co_await runtime.sync_points.reach("topology.rebuild.before_unfreeze", stop);
  Transaction unfreeze{{ownership}, {create_rebuild_entry(runtime), {.key = std::string(freeze_key)}}};
  CO_RETURN_IF_ERROR(co_await client.commit(std::move(unfreeze), stop));
  co_return record_count;
}

}  // namespace tabletdb::topology
