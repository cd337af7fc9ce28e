// The clients: random writes and reads through coordinators, recorded in and checked against the history.
#pragma once

#include "tests/cluster_simulator/run_state.h"

namespace tabletdb::simulator {

// (key bigint, position bigint, two blobs), with random options.
[[nodiscard]] TableSchema draw_schema(RunState& state, std::string_view keyspace, std::string name);
// Starts to send requests to a table that has been created.
Table& add_table(RunState& state, TableSchema schema, std::size_t key_count, std::size_t max_value_bytes);

Table& create_table(RunState& state, TableSchema schema, std::size_t key_count, std::size_t max_value_bytes);

struct WriteMix {
  std::size_t deletion_percent = 20;
  TabletRange range;  // A write that draws a key outside it is not sent.
};

// These four do not wait for the response.
void send_random_write(RunState& state, Table& table, server::Shard& shard, WriteMix mix = {});
void send_table_read(RunState& state, Table& table);
void send_random_request(RunState& state);
// Inserts row number `row_index` of the table, with max_value_bytes in each column.
void send_fill_write(RunState& state, Table& table, std::size_t row_index);

// Adds the cells of a result that holds only live data.
void add_cells(const ReadResult& result, CellMap& cells);
// Reads all of `source`, and checks that it has the writes to `table` that were durable at `sequence`.
void check_table(RunState& state, const Table& table, const TableSchema& source, Sequence sequence,
                 const std::string& promise, WallTime snapshot_time = WallTime::max());

// A random write with the clock of `shard`. It is neither sent nor added to the history.
[[nodiscard]] std::pair<WriteRecord, Partition> draw_write(RunState& state, const Table& table,
                                                           server::Shard& shard);

}  // namespace tabletdb::simulator
