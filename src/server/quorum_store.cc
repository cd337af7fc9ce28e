#include "server/quorum_store.h"

#include "runtime/run_on.h"

namespace tabletdb::server {

namespace {

using topology::KeyValue;
using topology::Listing;
using topology::Revision;
using topology::TopologyUpdate;
using topology::Transaction;

// Far above the time within which MetadataClient reads the receipt of a commit.
constexpr Duration unconfirmed_commit_retention = 10 * topology::MetadataClient::receipt_lifetime;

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
    if (unconfirmed_commits_.contains(key)) {
      return read_receipt(std::move(key), std::move(stop));
    }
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
  struct SchemaCommit {
    TopologyUpdate changes;
    bool is_quorum_optional = false;
    TimePoint start_time;
  };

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
    const SchemaCommit commit{changes, options.is_optional,
                              (co_await get_task_context()).executor->get_time()};
    const auto receipt = std::ranges::find_if(transaction.changes, [](const KeyValue& change) {
      return change.key.starts_with(topology::receipt_prefix);
    });
    const std::string receipt_key = receipt == transaction.changes.end() ? "" : receipt->key;
    Result<Revision> revision = co_await store_->commit(std::move(transaction), stop);
    if (revision) {
      revision = (co_await confirm_commit(commit)).transform([&] { return *revision; });
    }
    if (!revision && revision.error().may_be_applied() && !receipt_key.empty()) {
      std::erase_if(unconfirmed_commits_, [&](const auto& entry) {
        return entry.second.start_time + unconfirmed_commit_retention < commit.start_time;
      });
      unconfirmed_commits_[receipt_key] = commit;
    }
    co_return revision;
  }

  Task<Result<>> confirm_commit(SchemaCommit commit) {
    const auto confirm_changes = [&] {
      const bool has_removal = std::ranges::any_of(commit.changes.nodes, &topology::NodeRecord::is_removed);
      return quorum_.confirm_schema(commit.changes,
                                    {.is_optional = commit.is_quorum_optional, .has_removal = has_removal});
    };
    if (const Result<> confirmed = co_await run_on(executor_, confirm_changes); !confirmed) {
      co_return make_error(ErrorCode::timeout, "etcd has the change, but the nodes have not confirmed it: {}",
                           confirmed.error());
    }
    co_return {};
  }

  // MetadataClient reports a commit with an unknown outcome as successful if it finds an empty receipt.
  Task<Result<std::optional<Bytes>>> read_receipt(std::string key, std::stop_token stop) {
    CO_ASSIGN_OR_RETURN(const std::optional<Bytes> receipt, co_await store_->get_value(key, stop));
    if (const auto commit = unconfirmed_commits_.find(key);
        commit != unconfirmed_commits_.end() && receipt == Bytes()) {
      CO_RETURN_IF_ERROR(co_await confirm_commit(commit->second));
    }
    unconfirmed_commits_.erase(key);
    co_return receipt;
  }

  std::unique_ptr<MetadataStore> store_;
  topology::MetadataGuard& guard_;
  RecordQuorum& quorum_;
  Executor& executor_;
  // Those that etcd may have, and that no quorum has confirmed. By the key of their receipt.
  std::map<std::string, SchemaCommit> unconfirmed_commits_;
};

}  // namespace

std::unique_ptr<topology::MetadataStore> create_quorum_store(topology::MetadataStore& store,
                                                             topology::MetadataGuard& guard,
                                                             RecordQuorum& quorum,
                                                             Executor& quorum_executor) {
  return std::make_unique<QuorumStore>(store, guard, quorum, quorum_executor);
}

}  // namespace tabletdb::server
