#include "cql/execution/commit_guard.h"

#include <ranges>
#include <set>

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

std::string format_property_name(const CommitScope& scope, std::string_view property) {
  return fmt::format("{} of {}", property, scope.objects.back());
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

void add_committed_timestamp(topology::StatementRecord& record, Timestamp client_timestamp) {
  std::vector<Timestamp>& timestamps = record.committed_timestamps;
  if (timestamps.size() >= max_committed_timestamp_count) {
    timestamps.erase(timestamps.begin());
  }
  timestamps.push_back(client_timestamp);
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
      client_clock_(context.client_clock),
      deadline_(services_.runtime.executor.get_deadline(commit_timeout)) {
  const PauseDetector& pauses = services_.schema_synchronizer.get_pause_detector();
  const Duration delay = pauses.get_max_input_delay();
  if (delay <= Duration::zero()) {
    return;
  }
  client_clock_.discard_samples();  // One can be from an earlier pause of the same length.
  if (record_.client_timestamp == arrival_timestamp_) {
    const Timestamp earliest_timestamp = record_.client_timestamp - (delay / 1us);
    pause_start_time_ = context.client_clock.estimate_send_time(earliest_timestamp, earliest_timestamp);
    pause_end_time_ = estimate_send_time(std::nullopt) -
                      std::chrono::floor<WallTime::duration>(pauses.get_time_since_pause());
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
  const bool has_excess_properties = scope_.properties.size() > max_property_count;
  for (const std::string& object : scope_.objects) {
    const bool is_changed =
        (scope_.properties.empty() || has_excess_properties) && object == scope_.objects.back();
    CO_RETURN_IF_ERROR(co_await check_order(transaction, object, is_changed, max_concurrent_object_gap));
  }
  for (const std::string& property : scope_.properties | std::views::take(max_property_count)) {
    const std::string name = format_property_name(scope_, property);
    CO_RETURN_IF_ERROR(co_await check_order(transaction, name, true, max_concurrent_age));
  }
  if (has_excess_properties) {
    CO_RETURN_IF_ERROR(co_await check_excess_properties());
  }
  if (scope_.is_drop && scope_.properties.empty()) {
    CO_RETURN_IF_ERROR(co_await check_absence_order(transaction));
  }
  co_return co_await extension_(transaction);
}

// These reads add no condition: a concurrent alteration conflicts on the record of the object. The records
// of these properties cannot identify a copy of this statement, so no gap is tolerated.
Task<Result<>> CommitGuard::check_excess_properties() {
  CO_ASSIGN_OR_RETURN(const topology::Listing listing,
                      co_await store_.list_prefix(std::string(topology::statement_prefix), {}));
  const auto keys = listing.entries | std::views::transform(&topology::KeyValue::key) |
                    std::ranges::to<std::set<std::string_view>>();
  topology::MetadataClient client(services_.runtime, store_);
  topology::TransactionBuilder reader(client, {});
  for (const std::string& property : scope_.properties | std::views::drop(max_property_count)) {
    const std::string name = format_property_name(scope_, property);
    if (keys.contains(topology::format_key(topology::statement_prefix, name))) {
      CO_RETURN_IF_ERROR(co_await check_order(reader, name, false, Duration::zero()));
    }
  }
  co_return {};
}

// Only drops use this record, so a drop without effect refuses no creation.
Task<Result<>> CommitGuard::check_absence_order(topology::TransactionBuilder& transaction) {
  return check_order(transaction, "the existence of " + scope_.objects.back(), true,
                     max_concurrent_object_gap);
}

Task<Result<>> CommitGuard::record_absence() {
  topology::MetadataClient client(services_.runtime, store_);
  CO_RETURN_IF_ERROR(co_await client.run_transaction(std::bind_front(&CommitGuard::check_absence_order, this),
                                                     context_.stop));
  co_return {};
}

WallTime CommitGuard::estimate_send_time(const std::optional<topology::StatementRecord>& last) const {
  return client_clock_.estimate_send_time(record_.client_timestamp, arrival_timestamp_, last);
}

// The client timestamps and the cluster times must agree on the order, so that one wrong clock refuses
// nothing.
Task<Result<>> CommitGuard::check_order(topology::TransactionBuilder& transaction, std::string name,
                                        bool is_changed, Duration tolerated_gap) {
  const std::string key = topology::format_key(topology::statement_prefix, name);
  CO_ASSIGN_OR_RETURN(const auto last, co_await transaction.read<topology::StatementRecord>(key));
  const WallTime now = services_.runtime.cluster_clock.get_upper_bound();
  const WallTime send_time = estimate_send_time(last);
  const bool is_overtaken = last && record_.client_timestamp < last->client_timestamp &&
                            send_time < last->start_time && last->start_time <= now;
  // Some drivers give all speculative executions of a request one timestamp, whichever is sent first.
  const bool has_committed =
      last && std::ranges::contains(last->committed_timestamps, record_.client_timestamp);
  const bool is_concurrent =
      is_overtaken && !scope_.is_drop && !has_committed && now - send_time < max_concurrent_age &&
      std::cmp_less(static_cast<std::uint64_t>(last->client_timestamp) - record_.client_timestamp,
                    tolerated_gap / 1us);
  const bool is_copy = last && has_committed && is_changed && scope_.properties.empty() &&
                       record_.start_time != last->start_time && send_time < last->start_time + tolerated_gap;
  const bool is_overtaken_in_pause =
      last && pause_start_time_ < last->start_time && last->start_time <= pause_end_time_;
  if ((is_overtaken && !is_concurrent) || is_copy || is_overtaken_in_pause) {
    // After a conflict the transaction reads the other statement's change, and can find nothing left to do.
    const bool is_final = std::exchange(conflicting_start_time_, last->start_time) == last->start_time;
    co_return make_order_error(is_final ? ErrorCode::closed : ErrorCode::conflict, name, *last);
  }
  if (is_changed) {
    topology::StatementRecord record = is_overtaken ? *last : record_;
    record.committed_timestamps = last.value_or(record_).committed_timestamps;
    add_committed_timestamp(record, record_.client_timestamp);
    transaction.write(topology::encode_entry(key, record));
  }
  co_return {};
}

std::unexpected<Error> CommitGuard::make_order_error(ErrorCode code, std::string_view name,
                                                     const topology::StatementRecord& last) const {
  if (code == ErrorCode::closed) {
    context_.client_clock.add_refusal(record_.client_timestamp, arrival_timestamp_);
  }
  return make_error(
      code,
      "The statement was not run, because a copy of it or one that was sent later has changed {}. Its "
      "client timestamp is {} and that of the other is {}",
      name, record_.client_timestamp, last.client_timestamp);
}

std::string CommitGuard::format_completion_key() const {
  return topology::format_key(topology::statement_prefix, "the truncation of " + scope_.objects.back());
}

Task<Result<>> CommitGuard::check_completion_order() {
  topology::MetadataClient client(services_.runtime, store_);
  topology::TransactionBuilder reader(client, {});
  const auto last = co_await reader.read<topology::StatementRecord>(format_completion_key());
  if (!last) {
    co_return make_error(ErrorCode::closed, "The statement was not run: {}", last.error());
  }
  const std::optional<topology::StatementRecord>& completion = *last;
  const WallTime send_time = estimate_send_time(completion);
  if (completion && record_.client_timestamp < completion->client_timestamp &&
      send_time < completion->start_time && record_.start_time - send_time >= max_concurrent_age) {
    co_return make_order_error(ErrorCode::closed, scope_.objects.back(), *completion);
  }
  co_return {};
}

// The record is that of a statement which the same client sends now.
Task<Result<>> CommitGuard::record_completion() {
  const WallTime now = services_.runtime.cluster_clock.get_lower_bound();
  const topology::StatementRecord completion{
      std::clamp<Timestamp>(record_.client_timestamp, 0, INT64_MAX / 2) + ((now - record_.start_time) / 1us),
      now};
  topology::Transaction transaction{.changes = {topology::encode_entry(format_completion_key(), completion)}};
  CO_RETURN_IF_ERROR(co_await store_.commit(std::move(transaction), {}));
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
