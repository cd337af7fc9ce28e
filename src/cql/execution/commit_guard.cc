#include "cql/execution/commit_guard.h"

#include <ranges>

#include "cql/execution/schema_synchronizer.h"
#include "cql/functions/value_generator.h"

namespace tabletdb::cql {

namespace {

// Covers the tablet records of the largest table.
constexpr Duration commit_timeout = 45s;
// Statements that are sent at once can commit in any order. No driver's default timeout is this short.
constexpr Duration max_concurrent_age = 1s;
// Statements that create or truncate an object must also be sent this close to each other.
constexpr Duration max_concurrent_object_gap = 100ms;
// More than one object gets within max_concurrent_age.
constexpr std::size_t max_committed_timestamp_count = 256;
// Each takes a condition and a change of the transaction.
constexpr std::size_t max_property_count = 32;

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
      services_{context.services.runtime,       catalog_,
                context.services.coordinator,   context.services.schema_synchronizer,
                context.services.system_tables, context.services.password_hasher},
      record_{*context.options.default_timestamp, services_.runtime.cluster_clock.get_lower_bound()},
      send_time_(context.client_clock.estimate_send_time(
          record_.client_timestamp, context.evaluation.generator->get_default_timestamp())),
      deadline_(services_.runtime.executor.get_deadline(commit_timeout)) {
  const PauseDetector& pauses = services_.schema_synchronizer.get_pause_detector();
  if (const Duration delay = pauses.get_max_input_delay();
      delay > Duration::zero() &&
      record_.client_timestamp == context.evaluation.generator->get_default_timestamp()) {
    const Timestamp earliest_timestamp = record_.client_timestamp - (delay / 1us);
    pause_start_time_ = context.client_clock.estimate_send_time(earliest_timestamp, earliest_timestamp);
    pause_end_time_ = send_time_ - std::chrono::floor<WallTime::duration>(pauses.get_time_since_pause());
  }
}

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
      if (topology::is_transient(added.error().code)) {
        added.error().code = ErrorCode::unavailable;  // Only a read has failed.
      }
      co_return std::unexpected(std::move(added).error());
    }
    CO_RETURN_IF_ERROR(check_client_waits());
    topology::Transaction operations = builder.take_transaction();
    std::ranges::move(operations.conditions, std::back_inserter(transaction.conditions));
    std::ranges::move(operations.changes, std::back_inserter(transaction.changes));
  }
  co_return co_await store_.commit(std::move(transaction), stop);
}

Task<Result<>> CommitGuard::add_operations(topology::TransactionBuilder& transaction) {
  for (const std::string& object : scope_.objects) {
    const bool is_changed = scope_.properties.empty() && object == scope_.objects.back();
    CO_RETURN_IF_ERROR(co_await check_order(transaction, object, is_changed, max_concurrent_object_gap));
  }
  for (const std::string& property : scope_.properties | std::views::take(max_property_count)) {
    const std::string name = fmt::format("{} of {}", property, scope_.objects.back());
    CO_RETURN_IF_ERROR(co_await check_order(transaction, name, true, max_concurrent_age));
  }
  co_return co_await extension_(transaction);
}

// The client timestamps and the cluster times must agree on the order, so that one wrong clock refuses
// nothing.
Task<Result<>> CommitGuard::check_order(topology::TransactionBuilder& transaction, std::string name,
                                        bool is_changed, Duration tolerated_gap) {
  const std::string key = topology::format_key(topology::statement_prefix, name);
  CO_ASSIGN_OR_RETURN(const auto last, co_await transaction.read<topology::StatementRecord>(key));
  const WallTime now = services_.runtime.cluster_clock.get_upper_bound();
  const bool is_overtaken = last && record_.client_timestamp < last->client_timestamp &&
                            send_time_ < last->start_time && last->start_time <= now;
  const bool is_concurrent =
      is_overtaken && !scope_.is_drop && now - send_time_ < max_concurrent_age &&
      std::cmp_less(static_cast<std::uint64_t>(last->client_timestamp) - record_.client_timestamp,
                    tolerated_gap / 1us);
  // The speculative executions of a request have one timestamp, whichever is sent first.
  const bool is_copy = last && is_changed && scope_.properties.empty() &&
                       std::ranges::contains(last->committed_timestamps, record_.client_timestamp) &&
                       record_.start_time != last->start_time &&
                       send_time_ < last->start_time + tolerated_gap;
  const bool is_overtaken_in_pause =
      last && pause_start_time_ < last->start_time && last->start_time <= pause_end_time_;
  if ((is_overtaken && !is_concurrent) || is_copy || is_overtaken_in_pause) {
    // After a conflict the transaction reads the other statement's change, and can find nothing left to do.
    const bool is_final = std::exchange(conflicting_start_time_, last->start_time) == last->start_time;
    if (is_final) {
      context_.client_clock.discard_samples();
    }
    co_return make_error(
        is_final ? ErrorCode::closed : ErrorCode::conflict,
        "The statement was not run, because a copy of it or one that was sent later has changed {}. Its "
        "client timestamp is {} and that of the other is {}",
        name, record_.client_timestamp, last->client_timestamp);
  }
  if (is_changed) {
    topology::StatementRecord record = is_overtaken ? *last : record_;
    std::vector<Timestamp>& timestamps = record.committed_timestamps;
    timestamps = last.value_or(record_).committed_timestamps;
    if (timestamps.size() >= max_committed_timestamp_count) {
      timestamps.erase(timestamps.begin());
    }
    timestamps.push_back(record_.client_timestamp);
    transaction.write(topology::encode_entry(key, record));
  }
  co_return {};
}

Result<> CommitGuard::check_client_waits() const {
  if (context_.stop.stop_requested()) {
    return make_error(ErrorCode::closed, "The statement was not run, because its connection is closing");
  }
  if (services_.runtime.executor.get_time() >= deadline_) {
    return make_error(ErrorCode::closed, "The statement was not run, because it could not commit within {} s",
                      commit_timeout / 1s);
  }
  return {};
}

}  // namespace tabletdb::cql
