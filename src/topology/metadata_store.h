// A linearizable key-value store with transactions and watches: etcd, or its simulation.
// One instance belongs to one shard. Keys and prefixes are not empty.
#pragma once

#include <functional>
#include <optional>
#include <stop_token>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "runtime/task.h"

namespace tabletdb::topology {

using Revision = std::int64_t;

struct KeyValue {
  std::string key;
  std::optional<Bytes> value;  // Absent: the key does not exist, or is to be deleted.
};

struct Transaction {
  // etcd's default limit, for conditions and for changes.
  static constexpr std::size_t max_operation_count = 128;

  std::vector<KeyValue> conditions;  // Each key must have exactly this value.
  std::vector<KeyValue> changes;     // Distinct keys.
  // Each is one more condition: no existing key with this prefix was written after `checked_revision`.
  std::vector<std::string> unchanged_prefixes;
  Revision checked_revision = 0;
};

// Fails if a node of the cluster may be unable to read a changed value. Every store checks this at a commit.
[[nodiscard]] inline Result<> check_format_versions(const Transaction& transaction, const VersionGate& gate) {
  for (const KeyValue& change : transaction.changes) {
    if (change.value) {
      RETURN_IF_ERROR(gate.check_writable(peek_format_version(*change.value), change.key));
    }
  }
  return {};
}

struct Listing {
  Revision revision = 0;
  std::vector<KeyValue> entries;  // Sorted by key; one consistent snapshot.
};

class MetadataStore {
 public:
  virtual ~MetadataStore() = default;

  virtual Task<Result<std::optional<Bytes>>> get_value(std::string key, std::stop_token stop) = 0;
  virtual Task<Result<Listing>> list_prefix(std::string prefix, std::stop_token stop) = 0;
  // Fails with `conflict` if a condition does not hold. The error has the outcome of the transaction.
  virtual Task<Result<Revision>> commit(Transaction transaction, std::stop_token stop) = 0;
  // Delivers the changes after `revision` in order, in batches of whole transactions, until it fails. It
  // fails with `not_found` if that history has been compacted.
  virtual Task<Error> watch_prefix(std::string prefix, Revision revision,
                                   std::function<void(Listing)> on_changes, std::stop_token stop) = 0;
  // Succeeds if the history is already compacted beyond `revision`.
  virtual Task<Result<>> compact_history(Revision revision, std::stop_token stop) = 0;
};

}  // namespace tabletdb::topology
