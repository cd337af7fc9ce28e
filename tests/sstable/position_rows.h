// The rows of the `positions` table of `tabletdb bench`, as storage receives them.
#pragma once

#include <algorithm>
#include <cmath>
#include <random>

#include "bench/workload.h"
#include "model/key_encoding.h"
#include "storage/table/partition_stream.h"

namespace tabletdb::storage {

struct PositionOptions {
  std::uint32_t vehicle_count = 100;
  std::uint32_t rows_per_partition = 400;
  std::uint32_t ttl_seconds = 0;
  // The write timestamps of a vehicle are a second apart, give or take 100 ms. With this set, the gaps are
  // exponentially distributed instead, as when a load generator picks vehicles at random.
  bool has_random_arrivals = false;
};

inline std::vector<Bytes> split_values(BytesView serialized) {
  std::vector<Bytes> values;
  for (ByteReader reader(serialized); !reader.get_remaining().empty();) {
    values.emplace_back(reader.read_raw(reader.read_big_endian<std::uint32_t>()));
  }
  return values;
}

inline Row make_position_row(const bench::Workload& workload, bench::RowKey key, Timestamp timestamp,
                             std::uint32_t ttl_seconds) {
  Bytes serialized;
  ByteWriter writer(serialized);
  workload.append_row(writer, key);
  const std::vector<Bytes> values = split_values(serialized);
  const std::chrono::seconds expiry(ttl_seconds == 0 ? 0 : (timestamp / 1'000'000) + ttl_seconds);
  Row row{.marker = {timestamp, ttl_seconds, WallSeconds(expiry)}};
  append_comparable(row.clustering_key, {TypeKind::timestamp}, values[0]);
  for (std::uint32_t index = 1; index < values.size(); ++index) {
    row.cells.push_back({ColumnId{index + 2}, CellKind::value, row.marker, {}, values[index]});
  }
  return row;
}

// One chunk for each partition, in key order.
inline std::vector<PartitionChunk> generate_positions(const PositionOptions& options) {
  const bench::Workload workload{.rows_per_partition = std::max(options.rows_per_partition, 400U)};
  std::mt19937_64 random(options.vehicle_count);
  std::exponential_distribution<double> arrival_gap(1e-6);
  std::vector<PartitionChunk> chunks(options.vehicle_count);
  for (std::uint32_t vehicle = 0; vehicle < options.vehicle_count; ++vehicle) {
    Partition& partition = chunks[vehicle].partition;
    Bytes serialized_key;
    ByteWriter writer(serialized_key);
    workload.append_partition_key(writer, {{.vehicle = vehicle}});
    partition.key = encode_partition_key(split_values(serialized_key)).value();
    Timestamp time = 1'750'000'000'000'000;
    for (std::uint32_t sequence = 0; sequence < options.rows_per_partition; ++sequence) {
      time += options.has_random_arrivals ? std::lround(arrival_gap(random)) : 1'000'000;
      const Timestamp timestamp = time + static_cast<Timestamp>(random() % 100'000);
      partition.rows.push_back(
          make_position_row(workload, {{.vehicle = vehicle}, sequence}, timestamp, options.ttl_seconds));
    }
  }
  std::ranges::sort(chunks, {},
                    [](const PartitionChunk& chunk) -> const PartitionKey& { return chunk.partition.key; });
  return chunks;
}

}  // namespace tabletdb::storage
