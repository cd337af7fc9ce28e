#include "cql/execution/commit_guard.h"

#include "cql/execution/error_mapping.h"
#include "cql/functions/value_generator.h"
#include "runtime/cluster_clock_wait.h"
#include "topology/value_signatures.h"

namespace tabletdb::cql {

namespace {

// Covers the tablet records of the largest table.
constexpr Duration commit_timeout = 45s;
constexpr std::size_t challenge_key_bytes = 16;
// gocql would answer any number of challenges.
constexpr std::uint32_t max_consecutive_challenge_count = 256;

StatementOrder build_statement_order(const ExecutionContext& context, const CommitScope& scope,
                                     BytesView challenge_key) {
  const Runtime& runtime = context.services.runtime;
  ClientSession& session = context.client_session;
  const Timestamp arrival_timestamp = context.evaluation.generator->get_default_timestamp();
  topology::StatementChange change{
      .request = {session.connection_id, arrival_timestamp},
      .max_send_time = get_guaranteed_upper_bound(runtime),
      .client_host = session.host,
      .kind = scope.is_removal ? topology::ChangeKind::removal : topology::ChangeKind::definition};
  if (context.options.has_client_timestamp) {
    change.client_timestamp = context.options.default_timestamp;
  }
  std::optional<Challenge> challenge = context.services.challenges->find_challenge(
      challenge_key, change.client_timestamp, runtime.executor.get_time());
  StatementOrder order(session, std::move(change), scope.properties, std::move(challenge));
  if (order.get_challenge()) {
    session.min_send_time = std::max(session.min_send_time, order.get_challenge()->min_send_time);
  }
  return order;
}

}  // namespace

std::vector<std::string> list_scope_objects(const DataResource& resource) {
  std::vector<std::string> objects;
  if (!resource.keyspace.empty()) {
    objects.push_back(format_resource({resource.keyspace}));
  }
  if (!resource.table.empty()) {
    objects.push_back(format_resource(resource));
  }
  return objects;
}

CommitGuard::CommitGuard(const ExecutionContext& context, CommitScope scope,
                         topology::MetadataClient::Body extension)
    : context_(context),
      scope_(std::move(scope)),
      extension_(std::move(extension)),
      store_(context.services.catalog.get_store()),
      catalog_(context.services.runtime, *this, context.services.catalog.get_view()),
      services_{context.services.runtime,          catalog_,
                context.services.coordinator,      context.services.schema_refresher,
                context.services.schema_publisher, context.services.removals,
                context.services.role_locks,       context.services.system_tables,
                context.services.password_hasher},
      challenge_key_(topology::compute_short_digest(
          fmt::format("{}\n{}\n{}", context.client_session.host, scope_.objects.back(), context.text_or_id),
          challenge_key_bytes)),
      order_(build_statement_order(context, scope_, challenge_key_)),
      deadline_(services_.runtime.executor.get_deadline(commit_timeout)) {}

Task<Result<std::optional<Bytes>>> CommitGuard::get_value(std::string key, std::stop_token stop) {
  return store_.get_value(std::move(key), std::move(stop));
}

Task<Result<topology::Listing>> CommitGuard::list_prefix(std::string prefix, std::stop_token stop) {
  return store_.list_prefix(std::move(prefix), std::move(stop));
}

Task<Error> CommitGuard::watch_prefix(std::string prefix, topology::Revision revision,
                                      std::function<void(topology::Listing)> on_changes,
                                      std::stop_token stop) {
  return store_.watch_prefix(std::move(prefix), revision, std::move(on_changes), std::move(stop));
}

Task<Result<>> CommitGuard::compact_history(topology::Revision revision, std::stop_token stop) {
  return store_.compact_history(revision, std::move(stop));
}

Task<Result<topology::Revision>> CommitGuard::commit(topology::Transaction transaction,
                                                     std::stop_token stop) {
  const bool is_commit_point = std::ranges::any_of(
      transaction.changes,
      [&](const topology::KeyValue& change) { return change.key.starts_with(scope_.commit_prefix); });
  if (is_commit_point) {
    topology::MetadataClient client(services_.runtime, store_);
    topology::TransactionBuilder builder(client, stop);
    if (Result<> added = co_await add_operations(builder); !added) {
      co_return std::unexpected(mark_not_applied(std::move(added).error()));
    }
    CO_RETURN_IF_ERROR(check_client_waits().transform_error(mark_not_applied));
    topology::Transaction operations = builder.take_transaction();
    std::ranges::move(operations.conditions, std::back_inserter(transaction.conditions));
    std::ranges::move(operations.changes, std::back_inserter(transaction.changes));
  }
  Result<topology::Revision> revision = co_await store_.commit(std::move(transaction), stop);
  has_committed_ |= is_commit_point && revision;
  may_have_committed_ |= is_commit_point && (revision || revision.error().may_be_applied());
  co_return revision;
}

Task<Result<>> CommitGuard::add_operations(topology::TransactionBuilder& transaction) {
  CO_ASSIGN_OR_RETURN(topology::StatementRecord record, co_await check_records(transaction));
  if (check_.verdict != OrderVerdict::ordered) {
    // After a conflict the transaction reads the other statement's change, and can find nothing left to do.
    const topology::RequestId last_request = check_.conflicting_changes.empty()
                                                 ? topology::RequestId()
                                                 : check_.conflicting_changes.back().request;
    is_rejected_ = std::exchange(reported_request_, last_request) == last_request;
    co_return make_error(is_rejected_ ? ErrorCode::aborted : ErrorCode::conflict,
                         "another statement has changed {}", unordered_object_);
  }
  reported_request_.reset();
  context_.client_session.consecutive_challenge_count = 0;
  order_.add_to_record(record, true);
  transaction.write(topology::encode_entry(topology::format_statement_key(scope_.objects.back()), record));
  co_return co_await extension_(transaction);
}

Task<Result<topology::StatementRecord>> CommitGuard::check_records(
    topology::TransactionBuilder& transaction) {
  check_ = {};
  OrderCheck combined;
  topology::StatementRecord record;
  for (const std::string& object : scope_.objects) {
    CO_ASSIGN_OR_RETURN(auto stored, co_await transaction.read<topology::StatementRecord>(
                                         topology::format_statement_key(object)));
    record = std::move(stored).value_or(topology::StatementRecord());
    OrderCheck check = order_.check_record(record, &object == &scope_.objects.back());
    std::ranges::move(check.conflicting_changes, std::back_inserter(combined.conflicting_changes));
    if (check.verdict > combined.verdict) {
      combined.verdict = check.verdict;
      unordered_object_ = object;
    }
  }
  check_ = std::move(combined);
  co_return record;
}

Task<Result<>> CommitGuard::check_order() {
  topology::MetadataClient client(services_.runtime, store_);
  topology::TransactionBuilder reader(client, {});
  if (const auto checked = co_await check_records(reader); !checked) {
    co_return make_error(ErrorCode::aborted, "The statement was not run: {}", checked.error());
  }
  if (check_.verdict != OrderVerdict::ordered) {
    is_rejected_ = true;
    co_return make_error(ErrorCode::aborted, "another statement has changed {}", unordered_object_);
  }
  co_return {};
}

Task<Result<>> CommitGuard::record_without_effect() {
  const std::string key = topology::format_statement_key(scope_.objects.back());
  const auto write_record = [&](topology::TransactionBuilder& transaction) -> Task<Result<>> {
    CO_ASSIGN_OR_RETURN(auto stored, co_await transaction.read<topology::StatementRecord>(key));
    topology::StatementRecord record = std::move(stored).value_or(topology::StatementRecord());
    order_.add_to_record(record, false);
    transaction.write(topology::encode_entry(key, record));
    co_return {};
  };
  context_.client_session.consecutive_challenge_count = 0;
  if (scope_.is_removal || order_.get_change().client_timestamp) {
    topology::MetadataClient client(services_.runtime, store_);
    CO_RETURN_IF_ERROR(co_await client.run_transaction(write_record, {}));
  }
  co_return {};
}

CqlError CommitGuard::reject_statement() {
  ClientSession& session = context_.client_session;
  if (check_.verdict == OrderVerdict::unproven &&
      session.consecutive_challenge_count++ < max_consecutive_challenge_count) {
    Runtime& runtime = services_.runtime;
    runtime.sync_points.mark("cql.statement_challenged");
    context_.services.challenges->insert_challenge(
        order_.build_challenge(challenge_key_, check_, runtime.cluster_clock.get_lower_bound()),
        runtime.executor.get_time());
    return make_challenge_error();
  }
  session.consecutive_challenge_count = 0;
  session.min_lag.reset();  // The client's clock can have stepped back, which must not refuse it again.
  return map_metadata_error(
      make_refusal(ErrorCode::aborted, "The statement was not run, because {} has changed {}",
                   check_.verdict == OrderVerdict::copy ? "a copy of it" : "one that was sent later",
                   unordered_object_)
          .error());
}

// The default retry policies repeat any request on the same node after a read timeout in which enough
// replicas have responded without data.
CqlError CommitGuard::make_challenge_error() const {
  std::string message = fmt::format(
      "The statement was not run, because it can be a delayed one, and another has changed {}. Send it to "
      "this node again, or on a new connection",
      unordered_object_);
  if (context_.client_session.repeats_only_unprepared) {
    CqlError error{CqlErrorCode::unprepared, std::move(message)};
    ByteWriter writer(error.details);
    write_string(writer, challenge_key_);
    return error;
  }
  CqlError error =
      map_read_error({{ErrorCode::timeout, std::move(message)}, context_.options.consistency, 1, 1});
  error.details.back() = 0;  // data_present
  return error;
}

Result<> CommitGuard::check_client_waits() const {
  if (context_.stop.stop_requested()) {
    return make_error(ErrorCode::aborted, "The statement was not run, because its connection is closing");
  }
  if (services_.runtime.executor.get_time() >= deadline_) {
    return make_error(ErrorCode::aborted,
                      "The statement was not run, because it could not commit within {} s",
                      commit_timeout / 1s);
  }
  return {};
}

}  // namespace tabletdb::cql
