// The rows of the benchmark: a fleet of vehicles that report positions and sensor payloads.
//
// The rows of one vehicle in one table form a series, numbered from 0. Each day of a series is a partition.
// Every value is a pure function of the workload and the row's key, so any answer can be checked without
// keeping what was written. Immutable and thread-safe.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>

#include "base/bytes.h"

namespace tabletdb::bench {

enum class Table : std::uint8_t { positions, sensor_payloads };
inline constexpr std::array all_tables{Table::positions, Table::sensor_payloads};
inline constexpr std::uint16_t partition_key_value_count = 2;

struct TableDefinition {
  std::string_view name;
  std::string_view value_column_definitions;
  std::string_view value_columns;
  int value_column_count = 0;
};

// The values in the table positions.
enum class PositionKind : std::uint8_t {
  rounded,
  full_precision,  // Of lat and lon.
  untuned,         // Also two text columns and a map, so rows differ in size and in their cells.
};

[[nodiscard]] const TableDefinition& get_table_definition(Table table,
                                                          PositionKind kind = PositionKind::rounded);
// `row` has the values of Workload::append_row() for the table positions.
[[nodiscard]] float read_speed(BytesView row);

struct SeriesKey {
  Table table = Table::positions;
  std::uint32_t vehicle = 0;
};

struct RowKey {
  SeriesKey series;
  std::uint32_t sequence = 0;
};

// The "values" below are CQL [bytes] values, as bound in a request and as returned in a row.
struct Workload {
  // A vehicle reports once a second.
  static constexpr std::uint32_t max_rows_per_partition = 86'400;

  std::uint64_t seed = 1;
  std::uint32_t vehicle_count = 100'000;
  std::uint32_t rows_per_partition = 400;
  std::uint32_t payload_bytes = 1024;
  PositionKind position_kind = PositionKind::rounded;
  std::uint32_t first_vehicle_id = 0;

  [[nodiscard]] std::int64_t get_vehicle_id(SeriesKey key) const {
    return std::int64_t{first_vehicle_id} + key.vehicle;
  }
  // The sequence of the first row in the partition of `sequence`.
  [[nodiscard]] std::uint32_t get_partition_start(std::uint32_t sequence) const {
    return sequence - (sequence % rows_per_partition);
  }
  // Appends vehicle_id and day.
  void append_partition_key(ByteWriter& writer, RowKey key) const;
  // Appends ts and the value columns.
  void append_row(ByteWriter& writer, RowKey key) const;
  // Appends the write timestamp that the row would get in real time: ts plus a delay of up to 10 ms.
  void append_write_timestamp(ByteWriter& writer, RowKey key) const;
  // Appends an inclusive and an exclusive bound on ts that select `row_count` rows from `first`.
  // REQUIRES: those rows are in one partition.
  void append_time_bounds(ByteWriter& writer, RowKey first, std::uint32_t row_count) const;
  // The sequence of the row whose second contains `timestamp_ms`.
  [[nodiscard]] std::optional<std::uint32_t> find_sequence(std::int64_t timestamp_ms) const;
  // Names the row by its primary key, for messages.
  [[nodiscard]] std::string format_key(RowKey key) const;

  friend bool operator==(const Workload&, const Workload&) = default;
};

}  // namespace tabletdb::bench
