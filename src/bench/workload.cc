#include "bench/workload.h"

#include <algorithm>
#include <bit>
#include <limits>
#include <utility>

#include <boost/random/splitmix64.hpp>
#include <fmt/format.h>

namespace tabletdb::bench {

namespace {

constexpr std::int64_t first_day = 20'000;  // Days since the Unix epoch.
constexpr std::int64_t milliseconds_per_day = 86'400'000;
constexpr std::int64_t milliseconds_per_row = 1000;
constexpr std::uint64_t jitter_range_ms = 100;
constexpr std::uint64_t write_delay_range_us = 10'000;

using Generator = boost::random::splitmix64;

std::uint64_t combine_hash(std::uint64_t hash, std::uint64_t value) {
  return Generator(hash ^ Generator(value)())();
}

// Where a row lies, and the seeds of its pseudo-random values.
struct RowLocation {
  RowLocation(const Workload& workload, RowKey key)
      : day(first_day + (key.sequence / workload.rows_per_partition)),
        index(key.sequence % workload.rows_per_partition),
        partition_hash(combine_hash(combine_hash(workload.seed, workload.get_vehicle_id(key.series)),
                                    (day << 8) | std::to_underlying(key.series.table))),
        row_hash(combine_hash(partition_hash, index)) {}

  [[nodiscard]] std::int64_t get_second_start_ms() const {
    return (day * milliseconds_per_day) + (index * milliseconds_per_row);
  }
  [[nodiscard]] std::int64_t get_timestamp_ms() const {
    return get_second_start_ms() + static_cast<std::int64_t>(row_hash % jitter_range_ms);
  }

  std::int64_t day;
  std::uint32_t index;
  std::uint64_t partition_hash;
  std::uint64_t row_hash;
};

template <std::integral T>
void append_value(ByteWriter& writer, T value) {
  writer.write_big_endian<std::int32_t>(sizeof value);
  writer.write_big_endian(value);
}

// Four random walks whose steps have a standard deviation of about `walk_step`.
constexpr std::int64_t walk_step = 26'000;
using Walks = std::array<std::int64_t, 4>;

// Levy's construction gives step `index` of a walk in O(log index): level k adds a triangle of width 2^k
// with a random height of about 2^(k/2). Integer arithmetic makes it the same on every machine.
Walks compute_walks(std::uint64_t hash, std::uint32_t index, std::uint32_t length) {
  Walks walks{};
  for (std::uint32_t level = 1; (1U << (level - 1)) < length; ++level) {
    const std::int64_t width = std::int64_t{1} << level;
    const std::int64_t offset = index % width;
    const std::int64_t distance_from_edge = std::min(offset, width - offset);
    const std::int64_t scale = (level % 2 == 0 ? 362 : 256) >> (level / 2);  // 362 / sqrt(width)
    std::uint64_t heights = Generator(hash + (std::uint64_t{level} << 32) + (index >> level))();
    for (std::int64_t& walk : walks) {
      walk += static_cast<std::int16_t>(heights) * distance_from_edge * scale / 256;
      heights >>= 16;
    }
  }
  return walks;
}

// Reflects `value` into [0, limit].
std::int64_t reflect(std::int64_t value, std::int64_t limit) {
  const std::int64_t offset = std::abs(value) % (2 * limit);
  return offset <= limit ? offset : (2 * limit) - offset;
}

// Each second a vehicle moves about 100 microdegrees in both directions and 15 m on its odometer, and changes
// its speed by about 1 km/h and its heading by about 5 degrees.
void append_position(ByteWriter& writer, const RowLocation& row, const Workload& workload) {
  Generator start_generator(row.partition_hash);
  const auto draw_start = [&](std::uint64_t limit) {
    return static_cast<std::int64_t>(start_generator() % limit);
  };
  const Walks walks = compute_walks(start_generator(), row.index, workload.rows_per_partition);
  const std::int64_t latitude = 30'000'000 + draw_start(25'000'000) + (walks[0] * 100 / walk_step);
  const std::int64_t longitude = -120'000'000 + draw_start(45'000'000) + (walks[1] * 100 / walk_step);
  const std::int64_t speed_tenths = reflect(draw_start(1200) + (walks[2] * 10 / walk_step), 1200);
  const std::int64_t heading = std::abs(36'000 + draw_start(360) + (walks[3] * 5 / walk_step)) % 360;
  const std::int64_t fuel_tenths = 1000 - ((draw_start(1000) + (row.index / 20)) % 1000);
  const std::int64_t odometer = draw_start(500'000'000) + (std::int64_t{row.index} * 15) +
                                static_cast<std::int64_t>((row.row_hash >> 32) % 15);
  Generator fraction_generator(row.row_hash);
  for (const std::int64_t microdegrees : {latitude, longitude}) {
    const double fraction = workload.position_kind == PositionKind::full_precision
                                ? static_cast<double>(fraction_generator() >> 32) * 0x1p-32
                                : 0;
    append_value(writer, std::bit_cast<std::uint64_t>((static_cast<double>(microdegrees) + fraction) / 1e6));
  }
  append_value(writer, std::bit_cast<std::uint32_t>(static_cast<float>(speed_tenths) / 10.0F));
  append_value(writer, static_cast<std::int16_t>(heading));
  append_value(writer, std::bit_cast<std::uint32_t>(static_cast<float>(fuel_tenths) / 10.0F));
  append_value(writer, odometer);
}

void append_text_and_map(ByteWriter& writer, const RowLocation& row) {
  static constexpr std::array<std::string_view, 4> statuses{"driving", "idle", "loading", "parked"};
  static constexpr std::array<std::string_view, 8> sensor_names{"axle_load", "battery", "brake_wear", "cabin",
                                                                "coolant",   "door",    "oil",        "tire"};
  const auto append_bytes = [](ByteWriter& output, BytesView bytes) {
    output.write_big_endian(static_cast<std::uint32_t>(bytes.size()));
    output.write_raw(bytes);
  };
  Generator generator(~row.row_hash);
  append_bytes(writer, statuses[combine_hash(row.partition_hash, row.index / 50) % statuses.size()]);
  std::string note = fmt::format("event {:x}", generator() >> 40);
  for (std::uint64_t count = generator() % 4; count > 0; --count) {
    note.append(", check ").append(sensor_names[generator() % sensor_names.size()]);
  }
  append_bytes(writer, note);
  const auto sensor_mask = static_cast<std::uint8_t>(generator() | 1);
  Bytes sensors;
  ByteWriter sensor_writer(sensors);
  sensor_writer.write_big_endian<std::int32_t>(std::popcount(sensor_mask));
  for (std::size_t index = 0; index < sensor_names.size(); ++index) {
    if (((sensor_mask >> index) & 1) != 0) {
      append_bytes(sensor_writer, sensor_names[index]);
      append_value(sensor_writer,
                   std::bit_cast<std::uint32_t>(static_cast<float>(generator() % 1000) / 10.0F));
    }
  }
  append_bytes(writer, sensors);
}

void append_payload(ByteWriter& writer, std::uint64_t row_hash, std::uint32_t payload_bytes) {
  writer.write_big_endian(payload_bytes);
  Generator generator(row_hash);
  std::array<std::uint64_t, 32> words{};
  for (std::size_t offset = 0; offset < payload_bytes; offset += sizeof words) {
    std::ranges::generate(words, std::ref(generator));
    writer.write_raw(
        {reinterpret_cast<const char*>(words.data()), std::min(sizeof words, payload_bytes - offset)});
  }
}

}  // namespace

const TableDefinition& get_table_definition(Table table, PositionKind kind) {
  static constexpr std::array<TableDefinition, all_tables.size()> definitions{{
      {"positions", "lat double, lon double, speed float, heading smallint, fuel float, odometer bigint",
       "lat, lon, speed, heading, fuel, odometer", 6},
      {"sensor_payloads", "payload blob", "payload", 1},
  }};
  static constexpr TableDefinition untuned_positions{
      "positions",
      "lat double, lon double, speed float, heading smallint, fuel float, odometer bigint, status text, "
      "note text, sensors map<text, float>",
      "lat, lon, speed, heading, fuel, odometer, status, note, sensors", 9};
  return table == Table::positions && kind == PositionKind::untuned ? untuned_positions
                                                                    : definitions[std::to_underlying(table)];
}

float read_speed(BytesView row) {
  constexpr std::size_t offset = (3 * (sizeof(std::int32_t) + sizeof(double))) + sizeof(std::int32_t);
  return std::bit_cast<float>(ByteReader(row.substr(offset)).read_big_endian<std::uint32_t>());
}

void Workload::append_partition_key(ByteWriter& writer, RowKey key) const {
  append_value<std::int64_t>(writer, get_vehicle_id(key.series));
  append_value(writer, static_cast<std::int32_t>(RowLocation(*this, key).day));
}

void Workload::append_row(ByteWriter& writer, RowKey key) const {
  const RowLocation row(*this, key);
  append_value(writer, row.get_timestamp_ms());
  if (key.series.table == Table::positions) {
    append_position(writer, row, *this);
    if (position_kind == PositionKind::untuned) {
      append_text_and_map(writer, row);
    }
  } else {
    append_payload(writer, row.row_hash, payload_bytes);
  }
}

void Workload::append_write_timestamp(ByteWriter& writer, RowKey key) const {
  const RowLocation row(*this, key);
  const auto delay_us = static_cast<std::int64_t>(combine_hash(row.row_hash, 0) % write_delay_range_us);
  append_value(writer, (row.get_timestamp_ms() * 1000) + delay_us);
}

void Workload::append_time_bounds(ByteWriter& writer, RowKey first, std::uint32_t row_count) const {
  const std::int64_t start_ms = RowLocation(*this, first).get_second_start_ms();
  append_value(writer, start_ms);
  append_value(writer, start_ms + (row_count * milliseconds_per_row));
}

std::optional<std::uint32_t> Workload::find_sequence(std::int64_t timestamp_ms) const {
  const std::int64_t day_index = (timestamp_ms / milliseconds_per_day) - first_day;
  const std::int64_t index = timestamp_ms % milliseconds_per_day / milliseconds_per_row;
  const std::int64_t sequence = (day_index * rows_per_partition) + index;
  if (day_index < 0 || index >= rows_per_partition || sequence > std::numeric_limits<std::uint32_t>::max()) {
    return std::nullopt;
  }
  return static_cast<std::uint32_t>(sequence);
}

std::string Workload::format_key(RowKey key) const {
  const RowLocation row(*this, key);
  return fmt::format("{}(vehicle_id={}, day={}, ts={})", get_table_definition(key.series.table).name,
                     get_vehicle_id(key.series), row.day, row.get_timestamp_ms());
}

}  // namespace tabletdb::bench
