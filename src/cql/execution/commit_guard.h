// Keeps a schema or role statement from committing after its client has abandoned it. It wraps the metadata
// store for that statement, and adds its checks to the transaction that is the commit point. Single shard.
#pragma once

#include "cql/execution/statement.h"
#include "cql/functions/value_generator.h"
#include "topology/statement_record.h"

namespace tabletdb::cql {

// Names what a statement changes. Each name has a topology::StatementRecord.
struct CommitScope {
  // The object and those that enclose it, the innermost last.
  std::vector<std::string> objects;
  // What is altered in the last object. If empty, that object is created, truncated or dropped.
  std::vector<std::string> properties;
  // The transaction that changes such a key is the commit point.
  std::string_view commit_prefix = topology::schema_prefix;
  bool is_drop = false;  // Of the object, or of a column.
};

// Returns the keyspace and the table of `resource`, if it has them, for CommitScope::objects.
[[nodiscard]] std::vector<std::string> list_scope_objects(const DataResource& resource);

// Makes `record` identify the copies of a statement. Evicts the oldest timestamp of a full record.
void add_committed_timestamp(topology::StatementRecord& record, Timestamp client_timestamp);

class CommitGuard final : private topology::MetadataStore {
 public:
  // `extension` adds its reads and writes to the commit point. REQUIRES: `context` outlives the guard.
  CommitGuard(const ExecutionContext& context, CommitScope scope, topology::MetadataClient::Body extension);

  // Their catalog fails with `closed`, and has changed nothing, if the connection has closed, the deadline
  // has passed, or a statement that was sent later has changed a part of the scope.
  [[nodiscard]] const ShardServices& get_services() const { return services_; }
  // For a conditional drop that found nothing. An earlier one then spares what a restore creates later.
  Task<Result<>> record_absence();
  // Some drivers give a speculative execution a new timestamp, and stop waiting for it when the first
  // returns. So a delayed TRUNCATE fails if it was sent before another had returned, which that one records.
  Task<Result<>> check_completion_order();
  Task<Result<>> record_completion();

 private:
  Task<Result<std::optional<Bytes>>> get_value(std::string key, std::stop_token stop) override;
  Task<Result<topology::Listing>> list_prefix(std::string prefix, std::stop_token stop) override;
  Task<Result<topology::Revision>> commit(topology::Transaction transaction, std::stop_token stop) override;
  Task<Error> watch_prefix(std::string prefix, topology::Revision revision,
                           std::function<void(topology::Listing)> on_changes, std::stop_token stop) override;
  Task<Result<>> compact_history(topology::Revision revision, std::stop_token stop) override;

  Task<Result<>> add_operations(topology::TransactionBuilder& transaction);
  Task<Result<>> check_excess_properties();
  Task<Result<>> check_absence_order(topology::TransactionBuilder& transaction);
  // Fails if a later statement has changed `name`, unless this one is recent and was sent less than
  // `tolerated_gap` before it.
  Task<Result<>> check_order(topology::TransactionBuilder& transaction, std::string name, bool is_changed,
                             Duration tolerated_gap);
  [[nodiscard]] Result<> check_client_waits() const;
  [[nodiscard]] std::string format_completion_key() const;
  [[nodiscard]] std::unexpected<Error> make_order_error(ErrorCode code, std::string_view name,
                                                        const topology::StatementRecord& last) const;
  [[nodiscard]] WallTime estimate_send_time(const std::optional<topology::StatementRecord>& last) const;

  const ExecutionContext& context_;
  CommitScope scope_;
  topology::MetadataClient::Body extension_;
  topology::MetadataStore& store_;
  topology::Catalog catalog_;
  ShardServices services_;
  topology::StatementRecord record_;
  Timestamp arrival_timestamp_ = context_.evaluation.generator->get_default_timestamp();
  ClientClock client_clock_;  // Without the samples of requests that end after this one has begun.
  // The pause of this shard during which a statement without a client timestamp can have been sent, if any.
  WallTime pause_start_time_;
  WallTime pause_end_time_;
  TimePoint deadline_;
  std::optional<WallTime> conflicting_start_time_;  // Of the statement that made the last attempt fail.
};

}  // namespace tabletdb::cql
