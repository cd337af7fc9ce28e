// The table that cluster tests use: (key bigint, position bigint, value blob, PRIMARY KEY (key, position)).
#pragma once

#include <map>

#include "server/node.h"

namespace tabletdb::test {

// Live rows: (key, position) to value.
using RowMap = std::map<std::pair<std::int64_t, std::int64_t>, Bytes>;

[[nodiscard]] TableSchema make_test_schema(std::string keyspace, std::string name);
[[nodiscard]] PartitionKey make_partition_key(std::int64_t key);
[[nodiscard]] Partition make_row_write(const TableSchema& schema, std::int64_t key, std::int64_t position,
                                       Bytes value, Timestamp timestamp);
[[nodiscard]] Partition make_row_deletion(const TableSchema& schema, std::int64_t key, std::int64_t position,
                                          Tombstone deletion);
// Adds the rows of a result that holds only live data. A repeated row aborts the test program.
void add_rows(const TableSchema& schema, const ReadResult& result, RowMap& rows);

// For simulated client tasks, at QUORUM; call them on the shard's executor.
Task<coordinator::RequestResult<>> write_partition(server::Shard& shard, const TableSchema& schema,
                                                   Partition partition);
Task<coordinator::RequestResult<>> write_row(server::Shard& shard, const TableSchema& schema,
                                             std::int64_t key, std::int64_t position, Bytes value);
// One partition, or without `key` the whole table.
Task<coordinator::RequestResult<RowMap>> read_rows(server::Shard& shard, const TableSchema& schema,
                                                   std::optional<std::int64_t> key = std::nullopt);

[[noreturn]] void abort_test(const Error& error);
[[noreturn]] void abort_test(const coordinator::RequestError& error);

// Returns the value, or aborts the test program with the error's message.
template <typename T, typename E>
T require(std::expected<T, E> result) {
  if (!result) {
    abort_test(result.error());
  }
  if constexpr (!std::is_void_v<T>) {
    return *std::move(result);
  }
}

}  // namespace tabletdb::test
