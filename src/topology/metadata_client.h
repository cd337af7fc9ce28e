// A front for MetadataStore that retries through an etcd failover, and runs optimistic read-modify-write
// transactions exactly once. Single shard.
#pragma once

#include <functional>

#include "runtime/retry.h"
#include "runtime/runtime.h"
#include "topology/metadata_keys.h"

namespace tabletdb::topology {

class MetadataClient;

// One attempt at a transaction. It commits only if every key that it read is unchanged.
class TransactionBuilder {
 public:
  // One operation is reserved for the receipt.
  static constexpr std::size_t max_operation_count = Transaction::max_operation_count - 1;

  TransactionBuilder(MetadataClient& client, std::stop_token stop)
      : client_(client), stop_(std::move(stop)) {}

  // Returns nothing if the key does not exist. Does not see this transaction's writes.
  template <typename T>
  Task<Result<std::optional<T>>> read(std::string key) {
    CO_ASSIGN_OR_RETURN(const KeyValue entry, co_await read_entry(std::move(key)));
    if (!entry.value) {
      co_return std::nullopt;
    }
    co_return decode_entry<T>(entry);
  }
  // Adds an entry that was read in another way to the conditions.
  void require(KeyValue entry) { transaction_.conditions.push_back(std::move(entry)); }
  // A transaction with such a condition is not repeated after a conflict.
  void require_unchanged(std::vector<std::string> prefixes, Revision checked_revision) {
    transaction_.unchanged_prefixes = std::move(prefixes);
    transaction_.checked_revision = checked_revision;
  }
  // Replaces an earlier change of the same key, which etcd would refuse.
  void write(KeyValue entry) {
    std::erase_if(transaction_.changes, [&](const KeyValue& change) { return change.key == entry.key; });
    transaction_.changes.push_back(std::move(entry));
  }
  void erase(std::string key) { write({.key = std::move(key)}); }

  [[nodiscard]] Transaction take_transaction() { return std::move(transaction_); }

 private:
  Task<Result<KeyValue>> read_entry(std::string key);

  MetadataClient& client_;
  std::stop_token stop_;
  Transaction transaction_;
};

class MetadataClient {
 public:
  using Body = std::function<Task<Result<>>(TransactionBuilder&)>;

  // No attempt starts later than this after the first.
  static constexpr Duration retry_timeout = 6s;
  // A receipt must be kept at least this long.
  static constexpr Duration receipt_lifetime = 60s;

  MetadataClient(Runtime& runtime, MetadataStore& store) : runtime_(runtime), store_(store) {}

  Task<Result<std::optional<Bytes>>> get_value(std::string key, std::stop_token stop);
  Task<Result<Listing>> list_prefix(std::string prefix, std::stop_token stop);
  // An error has the outcome of the transaction. If that is unknown, it is `timeout` or `cancelled`.
  // REQUIRES: at most TransactionBuilder::max_operation_count conditions and changes.
  Task<Result<>> commit(Transaction transaction, std::stop_token stop);
  // Runs `body` and commits its writes, if any; repeats both after a conflict. An error of `body` ends the
  // call. Returns what the successful attempt read and wrote. An error has the outcome of the transaction.
  Task<Result<Transaction>> run_transaction(Body body, std::stop_token stop);

 private:
  [[nodiscard]] Retry start_retry(std::stop_token stop);

  Runtime& runtime_;
  MetadataStore& store_;
};

}  // namespace tabletdb::topology
