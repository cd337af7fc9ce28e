#include "topology/metadata_client.h"

#include "topology/record_history.h"

namespace tabletdb::topology {

Task<Result<KeyValue>> TransactionBuilder::read_entry(std::string key) {
  CO_ASSIGN_OR_RETURN(auto value, co_await client_.get_value(key, stop_));
  co_return transaction_.conditions.emplace_back(std::move(key), std::move(value));
}

Retry MetadataClient::start_retry(std::stop_token stop) {
  return {runtime_.random, {100ms}, std::move(stop), runtime_.executor.get_deadline(retry_timeout)};
}

Task<Result<std::optional<Bytes>>> MetadataClient::get_value(std::string key, std::stop_token stop) {
  co_return co_await start_retry(stop).run([&] { return store_.get_value(key, stop); });
}

Task<Result<Listing>> MetadataClient::list_prefix(std::string prefix, std::stop_token stop) {
  co_return co_await start_retry(stop).run([&] { return store_.list_prefix(prefix, stop); });
}

Task<Result<>> MetadataClient::commit(Transaction transaction, std::stop_token stop) {
  const std::string receipt_key =
      format_key(receipt_prefix, Id<struct ReceiptTag>::generate(runtime_.random));
  transaction.conditions.push_back({.key = receipt_key});
  transaction.changes.push_back({receipt_key, Bytes()});

  const TimePoint start_time = runtime_.executor.get_time();
  const Result<Revision> revision =
      co_await start_retry(stop).run([&] { return store_.commit(transaction, stop); });
  Result<> result = revision.transform([](Revision) {});
  if (result || !result.error().may_be_applied()) {
    co_return result;
  }
  if (result.error().code == ErrorCode::conflict) {
    runtime_.sync_points.mark("topology.receipt_read");
    // A delayed attempt could still be applied if its conditions hold again, unless the receipt key exists.
    const Transaction revocation{{{.key = receipt_key}}, {{receipt_key, "revoked"}}};
    std::ignore = co_await start_retry(stop).run([&] { return store_.commit(revocation, stop); });
    const auto receipt = co_await get_value(receipt_key, stop);
    if (receipt && *receipt == Bytes()) {
      co_return {};
    }
    if (receipt && receipt->has_value() && runtime_.executor.get_time() < start_time + receipt_lifetime / 2) {
      co_return result.transform_error(mark_not_applied);
    }
    result.error() = receipt.error_or(result.error());
  }
  CO_RETURN_IF_ERROR(check_stop(stop));
  co_return make_error(ErrorCode::timeout, "the outcome of the metadata change is unknown: {}",
                       result.error());
}

Task<Result<Transaction>> MetadataClient::run_transaction(Body body, std::stop_token stop) {
  bool may_repeat = false;
  const auto attempt = [&]() -> Task<Result<Transaction>> {
    may_repeat = false;
    TransactionBuilder builder(*this, stop);
    CO_RETURN_IF_ERROR((co_await body(builder)).transform_error(mark_not_applied));
    Transaction transaction = builder.take_transaction();
    if (transaction.changes.empty()) {
      co_return transaction;
    }
    CO_RETURN_IF_ERROR(set_schema_histories(transaction).transform_error(mark_not_applied));
    may_repeat = transaction.unchanged_prefixes.empty();
    CO_RETURN_IF_ERROR(co_await commit(transaction, stop));
    co_return transaction;
  };
  Retry retry(runtime_.random, {2ms, 100ms}, stop, runtime_.executor.get_deadline(retry_timeout));
  co_return co_await retry.run(
      attempt, [&](const Error& error) { return may_repeat && error.code == ErrorCode::conflict; });
}

}  // namespace tabletdb::topology
