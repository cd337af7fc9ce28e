#include "tests/cluster_simulator/workload.h"

#include "model/key_encoding.h"
#include "tests/cluster_simulator/batch_workload.h"

namespace tabletdb::simulator {

namespace {

constexpr Duration request_timeout = 2s;
constexpr std::size_t max_task_count = 200;

enum class WriteKind : std::uint8_t { cells, row_deletion, range_deletion, partition_deletion };

ColumnId get_column_id(std::size_t column) { return static_cast<ColumnId>(column + 1); }

const TableSchema& get_key_schema() {
  static const TableSchema schema = test::make_test_schema("", "");
  return schema;
}

Bytes encode_position(std::int64_t position) {
  std::array<Bytes, 1> values;
  ByteWriter(values[0]).write_big_endian(position);
  return encode_clustering_key(get_key_schema(), values);
}

std::int64_t decode_bigint(BytesView bytes) { return ByteReader(bytes).read_big_endian<std::int64_t>(); }

ClusteringRange encode_range(PositionRange positions) {
  return {encode_position(positions.first), get_bound_after(encode_position(positions.last))};
}

PositionRange draw_positions(RunState& state) {
  const auto first = static_cast<std::int64_t>(state.draw(position_count));
  return {first, first + static_cast<std::int64_t>(state.draw(position_count - first))};
}

// Half of the requests go to an eighth of the keys.
std::int64_t draw_key(RunState& state, const Table& table) {
  return static_cast<std::int64_t>(state.draw(table.keys.size() / (state.draw_one_in(2) ? 8 : 1)));
}

// Some are older than writes that were sent before.
Timestamp draw_timestamp(RunState& state) {
  Timestamp timestamp = state.get_wall_time().time_since_epoch().count();
  timestamp -= state.draw_one_in(10) ? static_cast<Timestamp>(state.draw(1'000'000)) : 0;
  while (!state.timestamps.insert(timestamp).second) {
    ++timestamp;
  }
  return timestamp;
}

Row make_row(const WriteRecord& write) {
  Liveness liveness{.timestamp = write.timestamp};
  if (write.dead_time != WallSeconds::max()) {
    liveness = {write.timestamp, write.is_deletion ? 0U : 1U, write.dead_time};
  }
  Row row{.clustering_key = encode_position(write.positions.first)};
  if ((write.column_mask & 1U) != 0) {
    row.marker = liveness;
  }
  for (std::size_t column = 1; column < column_count; ++column) {
    if ((write.column_mask & (1U << column)) != 0) {
      row.cells.push_back({.column = get_column_id(column),
                           .kind = write.is_deletion ? CellKind::deleted : CellKind::value,
                           .liveness = liveness,
                           .value = write.is_deletion ? Bytes() : generate_value(write, column)});
    }
  }
  return row;
}

Partition make_partition(const Table& table, const WriteRecord& write, WriteKind kind) {
  Partition partition{.key = table.keys[write.key]};
  const Tombstone deletion{write.timestamp, write.dead_time};
  switch (kind) {
    case WriteKind::cells:
      partition.rows = {make_row(write)};
      break;
    case WriteKind::row_deletion:
      partition.rows = {{.clustering_key = encode_position(write.positions.first), .deletion = deletion}};
      break;
    case WriteKind::range_deletion:
      partition.range_tombstones = {{encode_range(write.positions), deletion}};
      break;
    case WriteKind::partition_deletion:
      partition.deletion = deletion;
      break;
  }
  return partition;
}

void record_failure(RunState& state, const Table& table, const Error& error, const std::string& request) {
  state.count(fmt::format("requests.{}.failed", request));
  state.add_to_digest(std::to_underlying(error.code));
  const bool is_full = error.code == ErrorCode::disk_full && state.configuration.fill_percent > 0;
  if (!state.may_requests_fail && !table.is_dropped && !is_full) {
    state.report_violation({"P3", fmt::format("a {} of table {} failed without a fault: {}", request,
                                              table.schema.name, error)});
  }
}

void send_write(RunState& state, Table& table, server::Shard& shard, const WriteRecord& write,
                WriteKind kind) {
  state.spawn(shard, [&, kind, &record = table.history.add_write(write)]() -> Task<> {
    record.start_time = state.get_wall_time();
    const Partition partition = make_partition(table, record, kind);
    const auto result = co_await shard.coordinator->write(table.schema, partition, Consistency::local_one,
                                                          state.get_time() + request_timeout);
    record.end_time = state.get_wall_time();
    if (state.has_crashed(shard)) {
      co_return;
    }
    if (result) {
      record.outcome = WriteOutcome::acknowledged;
      record.durable_sequence = std::min(record.durable_sequence, state.advance_sequence());
      state.count("requests.write.succeeded");
      state.add_to_digest(record.timestamp);
      co_return;
    }
    const Error& error = result.error().error;
    if (!error.may_be_applied()) {
      record.outcome = WriteOutcome::rejected;
    }
    record_failure(state, table, error, "write");
  });
}

bool knows_table(const server::Shard& shard, const Table& table) {
  return shard.view.get_snapshot()->find_table(table.schema.id) != nullptr;
}

// Returns nothing if the key that it drew is outside mix.range.
std::optional<std::pair<WriteRecord, WriteKind>> draw_record(RunState& state, const Table& table,
                                                             server::Shard& shard, WriteMix mix) {
  // A driver would repeat a request that an unsynchronized node refuses on another node.
  const ClockBounds bounds = shard.runtime.cluster_clock.get_bounds();
  const auto now =
      std::chrono::floor<std::chrono::seconds>(bounds.is_synchronized ? bounds.upper : state.get_wall_time());
  const auto position = static_cast<std::int64_t>(state.draw(position_count));
  WriteRecord write{.key = draw_key(state, table),
                    .positions = {position, position},
                    .timestamp = draw_timestamp(state),
                    .value_bytes = 1 + state.draw(table.max_value_bytes)};
  if (!mix.range.contains(table.keys[write.key].token)) {
    return std::nullopt;
  }
  WriteKind kind = WriteKind::cells;
  if (state.draw(100) >= mix.deletion_percent) {
    write.column_mask = state.draw_value({all_columns, all_columns, 2U, 4U, 6U});
    if (state.draw_one_in(6)) {
      write.dead_time = now + std::chrono::seconds(1 + state.draw(30));
    }
  } else {
    write.is_deletion = true;
    write.dead_time = now;
    if (const std::size_t choice = state.draw(20); choice < 6) {
      write.column_mask = state.draw_value({2U, 4U});
    } else if (choice < 16) {
      kind = WriteKind::row_deletion;
    } else if (choice < 19) {
      kind = WriteKind::range_deletion;
      write.positions = draw_positions(state);
    } else {
      kind = WriteKind::partition_deletion;
      write.positions = {};
    }
  }
  return std::pair(write, kind);
}

void send_write_later(RunState& state, Table& table, const WriteRecord& write, WriteKind kind,
                      const std::string& counter) {
  state.add_timer(state.draw_duration(2s), [&state, &table, write, kind, counter] {
    if (server::Shard* shard = state.draw_shard(); shard != nullptr && knows_table(*shard, table)) {
      state.count(counter);
      send_write(state, table, *shard, write, kind);
    }
  });
}

// A write that `deletion` must hide, although it arrives after it.
void send_hidden_write(RunState& state, Table& table, const WriteRecord& deletion) {
  WriteRecord write{.key = deletion.key,
                    .positions = {deletion.positions.first, deletion.positions.first},
                    .timestamp = deletion.timestamp,
                    .value_bytes = deletion.value_bytes};
  while (!state.timestamps.insert(write.timestamp).second) {
    --write.timestamp;
  }
  send_write_later(state, table, write, WriteKind::cells, "requests.write.hidden");
}

// Fails unless the rows of `result` follow `last_row` and each other in the order of the read.
bool advance_last_row(const ReadResult& result, bool is_reversed,
                      std::optional<std::pair<PartitionKey, Bytes>>& last_row) {
  for (const Partition& partition : result.partitions) {
    for (std::size_t index = 0; index < partition.rows.size(); ++index) {
      const Bytes& key =
          partition.rows[is_reversed ? partition.rows.size() - 1 - index : index].clustering_key;
      if (last_row && (partition.key == last_row->first
                           ? (is_reversed ? key >= last_row->second : key <= last_row->second)
                           : partition.key < last_row->first)) {
        return false;
      }
      last_row = {partition.key, key};
    }
  }
  return true;
}

// Reads every page, and sets the times and the cells of `read`.
Task<Result<>> read_pages(RunState& state, server::Shard& shard, const TableSchema& schema,
                          ReadCommand command, ReadRecord& read) {
  read.start_time = state.get_wall_time();
  std::optional<std::pair<PartitionKey, Bytes>> last_row;
  do {
    auto page = co_await shard.coordinator->read(schema, command, Consistency::local_one,
                                                 state.get_time() + request_timeout);
    if (!page) {
      co_return std::unexpected(page.error().error);
    }
    if (!advance_last_row(*page, command.is_reversed, last_row)) {
      state.report_violation({"each row once", "a read of " + schema.name + " repeats or reorders a row"});
    }
    add_cells(*page, read.cells);
    command.resume_after = std::move(page->stopped_at);
  } while (command.resume_after && !state.report.violation);
  read.end_time = state.get_wall_time();
  co_return {};
}

void check_read(RunState& state, const Table& table, const ReadRecord& read, const std::string& promise) {
  for (const CellValue& cell : std::views::values(read.cells)) {
    state.add_to_digest(cell.timestamp);
  }
  if (auto violation = table.history.check_read(read, promise)) {
    violation->message =
        fmt::format("table {} ({}), {}", table.schema.name, table.schema.id, violation->message);
    state.report_violation(*std::move(violation));
  }
}

std::vector<std::int64_t> list_keys(const Table& table, const ReadCommand& command) {
  std::vector<std::int64_t> keys;
  for (const auto& [number, key] : std::views::enumerate(table.keys)) {
    if (command.first_token <= key.token && key.token <= command.last_token) {
      keys.push_back(number);
    }
  }
  return keys;
}

void send_read(RunState& state, Table& table, server::Shard& shard, const ReadCommand& command,
               ReadRecord initial_read) {
  state.spawn(shard, [&, command, read = std::move(initial_read)]() mutable -> Task<> {
    const Result<> result = co_await read_pages(state, shard, table.schema, command, read);
    // After a violation, read_pages() stops early.
    if (state.has_crashed(shard) || state.report.violation) {
      co_return;
    }
    if (!result) {
      record_failure(state, table, result.error(), "read");
      co_return;
    }
    state.count("requests.read.succeeded");
    check_read(state, table, read, "P2");
    table.history.mark_durable(read, state.advance_sequence());
  });
}

void send_random_read(RunState& state, Table& table, server::Shard& shard) {
  ReadCommand command{.table = table.schema.id, .is_reversed = state.draw_one_in(3)};
  const PartitionKey& key = table.keys[draw_key(state, table)];
  if (state.draw_one_in(30)) {
    // A few partitions, which can be in several tablets.
    const auto width = static_cast<Token>(UINT64_MAX / table.keys.size() * (1 + state.draw(3)));
    command.first_token = std::max(key.token, min_token + width) - width;
    command.last_token = std::min(key.token, max_token - width) + width;
  } else {
    command.first_token = command.last_token = key.token;
    command.partition_key = key.bytes;
  }
  command.row_limit = state.draw_value({2U, 5U, 5000U, 5000U, 5000U});
  command.byte_limit = state.draw_one_in(10) ? 300 : command.byte_limit;
  ReadRecord initial_read{.keys = list_keys(table, command), .start_sequence = state.advance_sequence()};
  if (state.draw_one_in(2)) {
    initial_read.positions = draw_positions(state);
    command.clustering_ranges = {encode_range(initial_read.positions)};
  }
  send_read(state, table, shard, command, std::move(initial_read));
}

}  // namespace

TableSchema draw_schema(RunState& state, std::string_view keyspace, std::string name) {
  TableSchema schema = test::make_test_schema(std::string(keyspace), std::move(name));
  schema.columns.push_back({get_column_id(2), "value2", {TypeKind::blob}, ColumnKind::regular});
  ++schema.next_column_id;
  if (state.draw_one_in(3)) {
    schema.options.compaction = {CompactionStrategy::time_window, state.draw_value({2s, 10s, 3600s})};
  }
  schema.options.gc_grace = state.draw_value({6s, 6s, 10s, 30s});
  schema.options.initial_tablet_count = state.draw_value({1, 2, 4, 8});
  schema.options.target_tablet_bytes = state.draw_value<std::uint64_t>({0, 16 * kibibyte, gibibyte});
  return schema;
}

Table& add_table(RunState& state, TableSchema schema, std::size_t key_count, std::size_t max_value_bytes) {
  auto keys = std::views::iota(0UZ, key_count) | std::views::transform(test::make_partition_key);
  return state.tables.emplace_back(std::move(schema), TableHistory(), std::vector(std::from_range, keys),
                                   max_value_bytes, state.advance_sequence());
}

Table& create_table(RunState& state, TableSchema schema, std::size_t key_count, std::size_t max_value_bytes) {
  schema.id = test::require(state.cluster.run([&](server::Shard& shard) {
    return shard.catalog->create_table(schema, topology::TableState::serving, {}, {});
  }));
  state.run_for(100ms);
  return add_table(state, std::move(schema), key_count, max_value_bytes);
}

void send_random_write(RunState& state, Table& table, server::Shard& shard, WriteMix mix) {
  const auto drawn = draw_record(state, table, shard, mix);
  if (!drawn) {
    return;
  }
  const auto [write, kind] = *drawn;
  send_write(state, table, shard, write, kind);
  if (state.draw_one_in(20)) {
    send_write_later(state, table, write, kind, "requests.write.duplicated");
  }
  if (write.is_deletion && state.draw_one_in(4)) {
    send_hidden_write(state, table, write);
  }
}

void send_table_read(RunState& state, Table& table) {
  const ReadCommand command{.table = table.schema.id};
  send_read(state, table, *state.draw_shard(), command,
            {.keys = list_keys(table, command), .start_sequence = state.advance_sequence()});
}

std::pair<WriteRecord, Partition> draw_write(RunState& state, const Table& table, server::Shard& shard) {
  const auto [write, kind] = *draw_record(state, table, shard, {});
  return {write, make_partition(table, write, kind)};
}

void send_random_request(RunState& state) {
  Table& table = state.draw_one_in(2) ? state.tables.front() : state.draw_element(state.tables);
  server::Shard* shard = state.draw_client_shard();
  if (shard == nullptr || !knows_table(*shard, table) || state.get_task_count() > max_task_count) {
    return;
  }
  if (state.draw_one_in(3)) {
    send_random_read(state, table, *shard);
  } else if (state.marker_table && state.draw_one_in(4)) {
    send_logged_batch(state, *shard);
  } else {
    send_random_write(state, table, *shard);
  }
}

void send_fill_write(RunState& state, Table& table, std::size_t row_index) {
  const auto position = static_cast<std::int64_t>(row_index / table.keys.size() % position_count);
  send_write(state, table, *state.draw_shard(),
             {.key = static_cast<std::int64_t>(row_index % table.keys.size()),
              .positions = {position, position},
              .timestamp = draw_timestamp(state),
              .value_bytes = table.max_value_bytes},
             WriteKind::cells);
}

void add_cells(const ReadResult& result, CellMap& cells) {
  for (const Partition& partition : result.partitions) {
    for (const Row& row : partition.rows) {
      CellId id{decode_bigint(partition.key.bytes),
                decode_bigint(test::require(decode_clustering_key(get_key_schema(), row.clustering_key))[0])};
      if (row.marker.is_present()) {
        cells[id] = {row.marker.timestamp};
      }
      for (const Cell& cell : row.cells) {
        id.column = std::to_underlying(cell.column) - 1;
        cells[id] = {cell.liveness.timestamp, cell.value};
      }
    }
  }
}

void check_table(RunState& state, const Table& table, const TableSchema& source, Sequence sequence,
                 const std::string& promise, WallTime snapshot_time) {
  const ReadCommand command{.table = source.id, .is_reversed = state.draw_one_in(2)};
  ReadRecord read{
      .keys = list_keys(table, command), .start_sequence = sequence, .snapshot_time = snapshot_time};
  const Result<> result =
      state.cluster.run_on_shard(*state.draw_shard(), [&](server::Shard& shard) -> Task<Result<>> {
        // As the CQL layer does for a restored table that the node's watch has not delivered yet.
        if (source.id != table.schema.id && !shard.view.get_snapshot()->find_table(source.id)) {
          CO_RETURN_IF_ERROR(co_await shard.catalog->refresh_schema({}));
        }
        co_return co_await read_pages(state, shard, source, command, read);
      });
  if (result) {
    check_read(state, table, read, promise);
  } else {
    state.report_violation({promise, fmt::format("cannot read table {}: {}", source.name, result.error())});
  }
}

}  // namespace tabletdb::simulator
