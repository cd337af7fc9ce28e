// Keeps a schema or role statement from committing after its client has abandoned it. It wraps the metadata
// store for that statement, and adds the checks of statement_order.h to the transaction that is the commit
// point. Single shard.
#pragma once

#include "cql/execution/statement.h"
#include "cql/execution/statement_order.h"

namespace tabletdb::cql {

// Names what a statement changes. Each object has a topology::StatementRecord.
struct CommitScope {
  // The object that it changes is last. The creation or drop of any other conflicts with it too.
  std::vector<std::string> objects;
  // What is altered in the last object. If empty, that object is created or dropped.
  std::vector<std::string> properties;
  // The transaction that changes such a key is the commit point.
  std::string_view commit_prefix = topology::schema_prefix;
  bool is_removal = false;  // See topology::ChangeKind.
};

// Returns the keyspace and the table of `resource`, if it has them, for CommitScope::objects.
[[nodiscard]] std::vector<std::string> list_scope_objects(const DataResource& resource);

class CommitGuard final : private topology::MetadataStore {
 public:
  // `extension` adds its reads and writes to the commit point. Construct it before the statement's first
  // suspension. REQUIRES: `context` outlives the guard.
  CommitGuard(const ExecutionContext& context, CommitScope scope, topology::MetadataClient::Body extension);

  // Their catalog fails with `aborted`, and has changed nothing, if the connection has closed, the deadline
  // has passed, or the statement is not ordered after the recorded changes of its scope.
  [[nodiscard]] const ShardServices& get_services() const { return services_; }
  // Runs the commit point's check of the order in advance. An error is `aborted`.
  Task<Result<>> check_order();
  // True if a check of the order has ended the statement.
  [[nodiscard]] bool is_rejected() const { return is_rejected_; }
  [[nodiscard]] bool needs_challenge() const {
    return is_rejected_ && check_.verdict == OrderVerdict::unproven;
  }
  // Returns the challenge or the refusal, which the caller must send at once.
  // REQUIRES: is_rejected().
  [[nodiscard]] CqlError reject_statement();

  [[nodiscard]] bool has_committed() const { return has_committed_; }
  // Gives the error of any step the outcome of the whole statement.
  [[nodiscard]] Error apply_outcome(Error error) const {
    error.set_may_be_applied(may_have_committed_);
    return error;
  }
  // For a statement that has found nothing to change. Its delayed copies can find something.
  Task<Result<>> record_without_effect();

 private:
  Task<Result<std::optional<Bytes>>> get_value(std::string key, std::stop_token stop) override;
  Task<Result<topology::Listing>> list_prefix(std::string prefix, std::stop_token stop) override;
  Task<Result<topology::Revision>> commit(topology::Transaction transaction, std::stop_token stop) override;
  Task<Error> watch_prefix(std::string prefix, topology::Revision revision,
                           std::function<void(topology::Listing)> on_changes, std::stop_token stop) override;
  Task<Result<>> compact_history(topology::Revision revision, std::stop_token stop) override;

  Task<Result<>> add_operations(topology::TransactionBuilder& transaction);
  // Sets check_, and returns the record of the last object.
  Task<Result<topology::StatementRecord>> check_records(topology::TransactionBuilder& transaction);
  [[nodiscard]] Result<> check_client_waits() const;
  [[nodiscard]] CqlError make_challenge_error() const;

  const ExecutionContext& context_;
  CommitScope scope_;
  topology::MetadataClient::Body extension_;
  topology::MetadataStore& store_;
  topology::Catalog catalog_;
  ShardServices services_;
  Bytes challenge_key_;
  StatementOrder order_;
  TimePoint deadline_;
  OrderCheck check_;
  std::string unordered_object_;                         // The one that has decided check_.verdict.
  std::optional<topology::RequestId> reported_request_;  // The last change when the check caused a conflict.
  bool is_rejected_ = false;
  bool has_committed_ = false;
  bool may_have_committed_ = false;
};

}  // namespace tabletdb::cql
