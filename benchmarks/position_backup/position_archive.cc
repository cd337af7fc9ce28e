#include "benchmarks/position_backup/position_archive.h"

#include <boost/random/splitmix64.hpp>

#include "model/lifetime.h"
#include "tests/sstable/position_rows.h"

namespace tabletdb {

namespace {

constexpr std::uint32_t key_column_count = 3;
// The value columns have ids in the order of their names. This is the order of Workload::append_row().
constexpr std::array value_column_indexes{2, 3, 5, 1, 0, 4};
constexpr Timestamp microseconds_per_day = std::chrono::microseconds(std::chrono::days(1)).count();

Bytes encode_clustering_key(BytesView timestamp) {
  Bytes key;
  append_comparable(key, DataType{TypeKind::timestamp}, timestamp);
  return key;
}

}  // namespace

PositionArchive::PositionArchive(const ArchiveOptions& options)
    : options_(options),
      deletion_time_(std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now())) {
  if (options.first_expiry_seconds != 0) {
    const Timestamp last_timestamp =
        get_write_timestamp({.sequence = options.workload.rows_per_partition - 1});
    ttl_ = WallSeconds(std::chrono::seconds(options.first_expiry_seconds)) -
           convert_to_wall_seconds(last_timestamp);
  }
}

TableSchema PositionArchive::create_schema(Random& random) const {
  TableSchema schema{TableId::generate(random), "fleet", "positions"};
  const auto add_column = [&](std::string name, TypeKind type, ColumnKind kind = ColumnKind::regular) {
    schema.columns.push_back({ColumnId{schema.next_column_id++}, std::move(name), {type}, kind});
  };
  add_column("vehicle_id", TypeKind::bigint, ColumnKind::partition_key);
  add_column("day", TypeKind::int32, ColumnKind::partition_key);
  add_column("ts", TypeKind::timestamp, ColumnKind::clustering);
  add_column("fuel", TypeKind::float32);
  add_column("heading", TypeKind::smallint);
  add_column("lat", TypeKind::float64);
  add_column("lon", TypeKind::float64);
  add_column("odometer", TypeKind::bigint);
  add_column("speed", TypeKind::float32);
  schema.options.compaction.strategy = CompactionStrategy::time_window;
  schema.options.default_ttl = ttl_;
  return schema;
}

std::vector<PartitionWrite> PositionArchive::list_writes(std::uint32_t day_index) const {
  const bench::Workload& workload = options_.workload;
  std::vector<PartitionWrite> writes;
  const auto add_write = [&](bench::RowKey first, bool is_correction) {
    Bytes values;
    ByteWriter writer(values);
    workload.append_partition_key(writer, first);
    writes.push_back({*encode_partition_key(storage::split_values(values)), first, is_correction});
  };
  for (std::uint32_t vehicle = 0; vehicle < workload.vehicle_count; ++vehicle) {
    const bench::RowKey first{{.vehicle = vehicle}, day_index * workload.rows_per_partition};
    add_write(first, false);
    if (const bench::RowKey previous{first.series, first.sequence - workload.rows_per_partition};
        day_index > 0 && draw_correction(previous).kind != Correction::Kind::none) {
      add_write(previous, true);
    }
  }
  std::ranges::sort(writes, {}, &PartitionWrite::key);
  return writes;
}

storage::PartitionChunk PositionArchive::generate_chunk(const PartitionWrite& write) const {
  const Correction correction = draw_correction(write.first);
  const bool has_late_rows = correction.kind == Correction::Kind::late_rows;
  storage::PartitionChunk chunk{{write.key}};
  if (!write.is_correction || has_late_rows) {
    const auto rows = generate_rows(write, has_late_rows ? correction : Correction());
    chunk.row_slices.push_back({rows, 0, rows->get_row_count()});
    return chunk;
  }
  const Tombstone deletion{get_write_timestamp(write.first) + microseconds_per_day, deletion_time_};
  if (correction.kind == Correction::Kind::partition_deletion) {
    chunk.partition.deletion = deletion;
    return chunk;
  }
  Bytes values;
  ByteWriter writer(values);
  options_.workload.append_time_bounds(writer,
                                       {write.first.series, write.first.sequence + correction.first_index},
                                       correction.end_index - correction.first_index);
  const std::vector<Bytes> bounds = storage::split_values(values);
  chunk.partition.range_tombstones.push_back(
      {{encode_clustering_key(bounds[0]), encode_clustering_key(bounds[1])}, deletion});
  return chunk;
}

bench::WriteHistory PositionArchive::create_history(std::uint32_t max_vehicle_count) const {
  bench::Workload workload = options_.workload;
  workload.vehicle_count = std::min(workload.vehicle_count, max_vehicle_count);
  bench::WriteHistory history(workload);
  for (std::uint32_t vehicle = 0; vehicle < workload.vehicle_count; ++vehicle) {
    bench::SeriesHistory& series = history.get_series({.vehicle = vehicle});
    for (std::uint32_t day_index = 0; day_index < options_.day_count; ++day_index) {
      const std::uint32_t first = series.reserve_rows(workload.rows_per_partition);
      const Correction correction = draw_correction({{.vehicle = vehicle}, first});
      const bool is_expired = ttl_ > 0s && day_index == 0;
      for (std::uint32_t index = 0; index < workload.rows_per_partition; ++index) {
        if (correction.contains(index) ? correction.kind == Correction::Kind::late_rows : !is_expired) {
          series.mark_sent(first + index);
          series.mark_acknowledged(first + index);
        }
      }
    }
  }
  return history;
}

PositionArchive::Correction PositionArchive::draw_correction(bench::RowKey first) const {
  const std::uint32_t partition_rows = options_.workload.rows_per_partition;
  if (!options_.has_corrections || first.sequence / partition_rows + 1 == options_.day_count) {
    return {};
  }
  boost::random::splitmix64 generator((options_.workload.get_vehicle_id(first.series) << 32) +
                                      first.sequence);
  const std::uint32_t row_count = partition_rows / 10;
  const auto first_index = static_cast<std::uint32_t>(generator() % (partition_rows - row_count));
  const std::uint64_t permille = generator() % 1000;
  if (permille < 5) {
    return {Correction::Kind::partition_deletion, 0, partition_rows};
  }
  if (permille < 510) {
    return {permille < 10 ? Correction::Kind::range_deletion : Correction::Kind::late_rows, first_index,
            first_index + row_count};
  }
  return {};
}

std::shared_ptr<storage::RowColumns> PositionArchive::generate_rows(const PartitionWrite& write,
                                                                    const Correction& late_rows) const {
  auto rows = std::make_shared<storage::RowColumns>();
  InsertedRow row{.values = std::vector<InsertedRow::Value>(value_column_indexes.size())};
  Bytes values;
  for (std::uint32_t index = 0; index < options_.workload.rows_per_partition; ++index) {
    if (late_rows.contains(index) != write.is_correction) {
      continue;
    }
    const bench::RowKey key{write.first.series, write.first.sequence + index};
    values.clear();
    ByteWriter writer(values);
    options_.workload.append_row(writer, key);
    ByteReader reader(values);
    const auto read_value = [&] { return reader.read_raw(reader.read_big_endian<std::uint32_t>()); };
    const Bytes clustering_key = encode_clustering_key(read_value());
    for (const int column_index : value_column_indexes) {
      row.values[column_index] = {ColumnId{key_column_count + column_index}, read_value()};
    }
    const Timestamp timestamp = get_write_timestamp(key) + (write.is_correction ? microseconds_per_day : 0);
    row.marker = {timestamp, static_cast<std::uint32_t>(ttl_.count()),
                  ttl_ > 0s ? convert_to_wall_seconds(timestamp) + ttl_ : WallSeconds()};
    std::ignore = rows->try_add_row(clustering_key, row);  // All rows have the same columns.
  }
  return rows;
}

Timestamp PositionArchive::get_write_timestamp(bench::RowKey key) const {
  Bytes value;
  ByteWriter writer(value);
  options_.workload.append_write_timestamp(writer, key);
  return ByteReader(BytesView(value).substr(sizeof(std::int32_t))).read_big_endian<Timestamp>();
}

}  // namespace tabletdb
