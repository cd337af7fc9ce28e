#include "topology/metadata_client.h"

#include "base/backoff.h"
#include "topology/record_history.h"

namespace tabletdb::topology {

Task<Result<KeyValue>> TransactionBuilder::read_entry(std::string key) {
  CO_ASSIGN_OR_RETURN(auto value, co_await client_.get_value(key, stop_));
  co_return transaction_.conditions.emplace_back(std::move(key), std::move(value));
}

template <typename Call>
std::invoke_result_t<Call&> MetadataClient::retry_transient_errors(Call call, std::stop_token stop) {
  const TimePoint deadline = runtime_.executor.get_time() + retry_timeout;
  while (true) {
    auto result = co_await call();
    if (result || !is_transient(result.error().code) || runtime_.executor.get_time() >= deadline) {
      co_return result;
    }
    CO_RETURN_IF_ERROR(co_await back_off(200ms, stop));
  }
}

Task<Result<>> MetadataClient::back_off(Duration max_delay, std::stop_token stop) {
  co_await sleep_for(Duration(runtime_.random() % max_delay.count()), stop);
  co_return check_stop(stop);
}

Task<Result<std::optional<Bytes>>> MetadataClient::get_value(std::string key, std::stop_token stop) {
  co_return co_await retry_transient_errors([&] { return store_.get_value(key, stop); }, stop);
}

Task<Result<Listing>> MetadataClient::list_prefix(std::string prefix, std::stop_token stop) {
  co_return co_await retry_transient_errors([&] { return store_.list_prefix(prefix, stop); }, stop);
}

Task<Result<>> MetadataClient::commit(Transaction transaction, std::stop_token stop) {
  const std::string receipt_key =
      format_key(receipt_prefix, Id<struct ReceiptTag>::generate(runtime_.random));
  transaction.conditions.push_back({.key = receipt_key});
  transaction.changes.push_back({receipt_key, Bytes()});

  const TimePoint start_time = runtime_.executor.get_time();
  bool is_outcome_unknown = false;
  const auto attempt_commit = [&]() -> Task<Result<>> {
    const Result<Revision> revision = co_await store_.commit(transaction, stop);
    is_outcome_unknown |= !revision && revision.error().may_be_applied();
    co_return revision.transform([](Revision) {});
  };
  Result<> result = co_await retry_transient_errors(attempt_commit, stop);
  if (result || !is_outcome_unknown) {
    co_return result.transform_error(mark_not_applied);
  }
  if (result.error().code == ErrorCode::conflict) {
    runtime_.sync_points.mark("topology.receipt_read");
    // A delayed attempt could still be applied if its conditions hold again, unless the receipt key exists.
    const Transaction revocation{{{.key = receipt_key}}, {{receipt_key, "revoked"}}};
    std::ignore = co_await retry_transient_errors([&] { return store_.commit(revocation, stop); }, stop);
    const auto receipt = co_await get_value(receipt_key, stop);
    if (receipt && *receipt == Bytes()) {
      co_return {};
    }
    if (receipt && receipt->has_value() && runtime_.executor.get_time() < start_time + receipt_lifetime / 2) {
      co_return result.transform_error(mark_not_applied);
    }
  }
  CO_RETURN_IF_ERROR(check_stop(stop));
  co_return make_error(ErrorCode::timeout, "the outcome of the metadata change is unknown: {}",
                       result.error());
}

Task<Result<Transaction>> MetadataClient::run_transaction(Body body, std::stop_token stop) {
  const TimePoint deadline = runtime_.executor.get_time() + retry_timeout;
  for (Backoff backoff(4ms, 200ms);;) {
    TransactionBuilder builder(*this, stop);
    CO_RETURN_IF_ERROR((co_await body(builder)).transform_error(mark_not_applied));
    Transaction transaction = builder.take_transaction();
    if (transaction.changes.empty()) {
      co_return transaction;
    }
    CO_RETURN_IF_ERROR(set_schema_histories(transaction).transform_error(mark_not_applied));
    Result<> result = co_await commit(transaction, stop);
    if (result) {
      co_return transaction;
    }
    if (result.error().code != ErrorCode::conflict || !transaction.unchanged_prefixes.empty() ||
        runtime_.executor.get_time() >= deadline) {
      co_return std::unexpected(std::move(result).error());
    }
    CO_RETURN_IF_ERROR(co_await back_off(backoff.take_delay(), stop));
  }
}

}  // namespace tabletdb::topology
