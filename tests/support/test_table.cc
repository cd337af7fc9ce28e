#include "tests/support/test_table.h"

#include <array>
#include <cstdlib>

#include "model/key_encoding.h"

namespace tabletdb::test {

namespace {

constexpr Duration request_timeout = 5s;
constexpr ColumnId value_column{2};

std::array<Bytes, 1> encode_bigint_key(std::int64_t number) {
  Bytes bytes;
  ByteWriter(bytes).write_big_endian(number);
  return {bytes};
}

std::int64_t decode_bigint(BytesView bytes) { return ByteReader(bytes).read_big_endian<std::int64_t>(); }

Partition make_single_row(const TableSchema& schema, std::int64_t key, std::int64_t position, Row row) {
  row.clustering_key = encode_clustering_key(schema, encode_bigint_key(position));
  return {.key = make_partition_key(key), .rows = {std::move(row)}};
}

}  // namespace

TableSchema make_test_schema(std::string keyspace, std::string name) {
  return {.keyspace = std::move(keyspace),
          .name = std::move(name),
          .columns = {{ColumnId{0}, "key", {TypeKind::bigint}, ColumnKind::partition_key},
                      {ColumnId{1}, "position", {TypeKind::bigint}, ColumnKind::clustering},
                      {value_column, "value", {TypeKind::blob}, ColumnKind::regular}},
          .next_column_id = 3};
}

PartitionKey make_partition_key(std::int64_t key) {
  return require(encode_partition_key(encode_bigint_key(key)));
}

Partition make_row_write(const TableSchema& schema, std::int64_t key, std::int64_t position, Bytes value,
                         Timestamp timestamp) {
  const Liveness liveness{.timestamp = timestamp};
  return make_single_row(
      schema, key, position,
      {.marker = liveness,
       .cells = {{.column = value_column, .liveness = liveness, .value = std::move(value)}}});
}

Partition make_row_deletion(const TableSchema& schema, std::int64_t key, std::int64_t position,
                            Tombstone deletion) {
  return make_single_row(schema, key, position, {.deletion = deletion});
}

void add_rows(const TableSchema& schema, const ReadResult& result, RowMap& rows) {
  for (const Partition& partition : result.partitions) {
    for (const Row& row : partition.rows) {
      const std::pair key(decode_bigint(partition.key.bytes),
                          decode_bigint(require(decode_clustering_key(schema, row.clustering_key)).at(0)));
      if (!rows.emplace(key, row.cells.at(0).value).second) {
        abort_test(Error{.message = fmt::format("row ({}, {}) was returned twice", key.first, key.second)});
      }
    }
  }
}

Task<coordinator::RequestResult<>> write_partition(server::Shard& shard, const TableSchema& schema,
                                                   Partition partition) {
  co_return co_await shard.coordinator->write(schema, partition, Consistency::quorum,
                                              shard.runtime.executor.get_time() + request_timeout);
}

Task<coordinator::RequestResult<>> write_row(server::Shard& shard, const TableSchema& schema,
                                             std::int64_t key, std::int64_t position, Bytes value) {
  return write_partition(
      shard, schema,
      make_row_write(schema, key, position, std::move(value), shard.coordinator->generate_timestamp()));
}

Task<coordinator::RequestResult<RowMap>> read_rows(server::Shard& shard, const TableSchema& schema,
                                                   std::optional<std::int64_t> key) {
  ReadCommand command{.table = schema.id};
  if (key) {
    const PartitionKey partition_key = make_partition_key(*key);
    command.first_token = command.last_token = partition_key.token;
    command.partition_key = partition_key.bytes;
  }
  RowMap rows;
  do {
    CO_ASSIGN_OR_RETURN(ReadResult result, co_await shard.coordinator->read(
                                               schema, command, Consistency::quorum,
                                               shard.runtime.executor.get_time() + request_timeout));
    add_rows(schema, result, rows);
    command.resume_after = std::move(result.stopped_at);
  } while (command.resume_after);
  co_return rows;
}

void abort_test(const Error& error) {
  fmt::print(stderr, "test step failed: {} (code {})\n", error, std::to_underlying(error.code));
  std::abort();
}

void abort_test(const coordinator::RequestError& error) { abort_test(error.error); }

}  // namespace tabletdb::test
