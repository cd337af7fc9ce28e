#include "server/quorum_store.h"

#include "runtime/run_on.h"

namespace tabletdb::server {

namespace {

using topology::KeyValue;
using topology::Listing;
using topology::Revision;
using topology::TopologyUpdate;
using topology::Transaction;

bool has_put(const Transaction& transaction, std::string_view prefix) {
  return std::ranges::any_of(transaction.changes, [prefix](const KeyValue& change) {
    return change.value && change.key.starts_with(prefix);
  });
}

Result<TopologyUpdate> decode_transaction_records(const std::vector<KeyValue>& entries) {
  TopologyUpdate records;
  for (const KeyValue& entry : entries) {
    RETURN_IF_ERROR(topology::append_record(entry, records));
  }
  return records;
}

bool only_lowers_floor(const topology::TableRecord& table, const TopologyUpdate& expected) {
  return std::ranges::any_of(expected.tables, [&](const topology::TablePointer& previous) {
    topology::TableRecord lowered = *previous;
    lowered.schema.options.consistency_floor = Consistency::one;
    lowered.is_floor_repair_due = table.is_floor_repair_due;
    lowered.version = table.version;
    lowered.history = table.history;
    return lowered == table;
  });
}

bool only_raises_lifetime_bound(const TopologyUpdate& changes, const TopologyUpdate& expected) {
  if (changes.cluster || !changes.nodes.empty() || !changes.keyspaces.empty() || changes.tables.size() != 1) {
    return false;
  }
  const topology::TableRecord& table = *changes.tables.front();
  return std::ranges::any_of(expected.tables, [&](const topology::TablePointer& previous) {
    return table.lifetime_bound > previous->lifetime_bound && table.state == previous->state &&
           table.schema == previous->schema;
  });
}

bool only_lowers_factor(const topology::KeyspaceRecord& keyspace, const TopologyUpdate& expected) {
  return std::ranges::any_of(expected.keyspaces, [&](const topology::KeyspaceRecord& previous) {
    topology::KeyspaceRecord lowered = previous;
    lowered.replication_factor = keyspace.replication_factor;
    lowered.replication = keyspace.replication;
    lowered.version = keyspace.version;
    lowered.history = keyspace.history;
    return keyspace.replication_factor < previous.replication_factor && lowered == keyspace;
  });
}

// An operator goes on without a quorum by lowering a table's consistency_floor, or by removing nodes, which
// can need a lower replication factor first.
bool is_quorum_optional(const TopologyUpdate& changes, const TopologyUpdate& expected) {
  const auto is_factor_lowered = [&](const topology::KeyspaceRecord& keyspace) {
    return only_lowers_factor(keyspace, expected);
  };
  const auto is_floor_lowered = [&](const topology::TablePointer& table) {
    return only_lowers_floor(*table, expected);
  };
  const auto is_declared_lost = [](const topology::NodeRecord& node) {
    return node.is_removed() || node.is_data_loss_accepted;
  };
  return !changes.cluster && std::ranges::all_of(changes.nodes, is_declared_lost) &&
         std::ranges::all_of(changes.keyspaces, is_factor_lowered) &&
         std::ranges::all_of(changes.tables, is_floor_lowered);
}

class QuorumStore final : public topology::MetadataStore {
 public:
  QuorumStore(MetadataStore& store, topology::MetadataGuard& guard, RecordQuorum& quorum, Executor& executor)
      : store_(guard.wrap_store(store)), guard_(guard), quorum_(quorum), executor_(executor) {}

  Task<Result<std::optional<Bytes>>> get_value(std::string key, std::stop_token stop) override {
    return store_->get_value(std::move(key), std::move(stop));
  }

  Task<Result<Listing>> list_prefix(std::string prefix, std::stop_token stop) override {
    return store_->list_prefix(std::move(prefix), std::move(stop));
  }

  Task<Result<Revision>> commit(Transaction transaction, std::stop_token stop) override {
    // A node registers before it accepts calls, so Node::register_node() handles the quorum for that.
    if (has_put(transaction, topology::schema_prefix) && !has_put(transaction, topology::node_name_prefix)) {
      return commit_schema(std::move(transaction), std::move(stop));
    }
    return store_->commit(std::move(transaction), std::move(stop));
  }

  Task<Error> watch_prefix(std::string prefix, Revision revision, std::function<void(Listing)> on_changes,
                           std::stop_token stop) override {
    return store_->watch_prefix(std::move(prefix), revision, std::move(on_changes), std::move(stop));
  }

  Task<Result<>> compact_history(Revision revision, std::stop_token stop) override {
    return store_->compact_history(revision, std::move(stop));
  }

 private:
  Task<Result<Revision>> commit_schema(Transaction transaction, std::stop_token stop) {
    CO_ASSIGN_OR_RETURN(const TopologyUpdate changes, decode_transaction_records(transaction.changes));
    CO_ASSIGN_OR_RETURN(const TopologyUpdate expected, decode_transaction_records(transaction.conditions));
    if (changes.cluster && changes.cluster->version == 1) {
      co_return co_await store_->commit(std::move(transaction), stop);  // The cluster has no node yet.
    }
    // Every shard of the cluster can attempt the same raise for a client's write, so only the one that wins
    // the commit makes a round. A rebuild keeps the higher bound of two branches.
    const bool is_raise = only_raises_lifetime_bound(changes, expected);
    const QuorumOptions options{.is_optional = is_raise || is_quorum_optional(changes, expected)};
    if (!is_raise) {
      CO_RETURN_IF_ERROR(guard_.check_usable());
      const auto check_schema = [&] { return quorum_.check_schema(options); };
      if (const Result<> checked = co_await run_on(executor_, check_schema); !checked) {
        co_return make_refusal(ErrorCode::unavailable, "{}", checked.error());
      }
    }
    CO_ASSIGN_OR_RETURN(const Revision revision, co_await store_->commit(std::move(transaction), stop));
    const auto confirm_changes = [&] {
      const bool has_removal = std::ranges::any_of(changes.nodes, &topology::NodeRecord::is_removed);
      return quorum_.confirm_schema(changes,
                                    {.is_optional = options.is_optional, .has_removal = has_removal});
    };
    if (const Result<> confirmed = co_await run_on(executor_, confirm_changes); !confirmed) {
      co_return make_error(ErrorCode::timeout, "etcd has the change, but the nodes have not confirmed it: {}",
                           confirmed.error());
    }
    co_return revision;
  }

  std::unique_ptr<MetadataStore> store_;
  topology::MetadataGuard& guard_;
  RecordQuorum& quorum_;
  Executor& executor_;
};

}  // namespace

std::unique_ptr<topology::MetadataStore> create_quorum_store(topology::MetadataStore& store,
                                                             topology::MetadataGuard& guard,
                                                             RecordQuorum& quorum,
                                                             Executor& quorum_executor) {
  return std::make_unique<QuorumStore>(store, guard, quorum, quorum_executor);
}

}  // namespace tabletdb::server
