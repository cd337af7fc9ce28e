// Finishes what interrupted catalog calls leave behind. Each step is conditional or idempotent, so any number
// of collectors may run at once. Single shard.
#pragma once

#include <map>

#include "topology/metadata_client.h"

namespace tabletdb::topology {

// Adds the writes that drop `table`: the drop marker, the release of its name, and its tablets as garbage.
void write_table_drop(TransactionBuilder& transaction, const Topology& topology, TableRecord table,
                      std::optional<TableId> successor = std::nullopt);

// Drops the remaining tables of `keyspace`, for as long as that is its current record.
// REQUIRES: keyspace.is_dropped.
Task<Result<>> drop_keyspace_tables(MetadataClient& client, Topology topology, KeyspaceRecord keyspace,
                                    std::stop_token stop);

class GarbageCollector {
 public:
  // A table creation that has made no progress for this long is abandoned, and a receipt is deleted.
  static constexpr Duration expiry_timeout = MetadataClient::receipt_lifetime;

  GarbageCollector(Runtime& runtime, MetadataStore& store)
      : runtime_(runtime), store_(store), client_(runtime, store) {}

  // Drops the tables of dropped keyspaces, and deletes expired receipts and statement records, and the tablet
  // records of dropped tables and abandoned creations.
  Task<Result<>> collect_garbage(std::stop_token stop);

 private:
  using ObservationTimes = std::map<std::pair<std::string, Bytes>, TimePoint>;

  Task<Result<>> collect_keyspaces(std::stop_token stop);
  Task<Result<>> collect_tablet_sets(std::stop_token stop);
  Task<Result<>> collect_expired_keys(std::string_view prefix, ObservationTimes& times, Duration lifetime,
                                      std::stop_token stop);
  Task<Result<>> delete_entries(std::vector<KeyValue> entries, std::stop_token stop);
  // Returns the entries that `times` has had for `lifetime`, and makes `times` track exactly `entries`.
  std::vector<KeyValue> select_expired(const std::vector<KeyValue>& entries, ObservationTimes& times,
                                       Duration lifetime) const;

  Runtime& runtime_;
  MetadataStore& store_;
  MetadataClient client_;
  ObservationTimes creation_times_;
  ObservationTimes receipt_times_;
  ObservationTimes statement_times_;
};

}  // namespace tabletdb::topology
