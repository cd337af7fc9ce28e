// The definition of a table. A plain value; shared as an immutable copy.
#pragma once

#include <chrono>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "model/data_type.h"
#include "model/ids.h"

namespace tabletdb {

// The values are those of the native protocol.
enum class Consistency : std::uint16_t {
  any,
  one,
  two,
  three,
  quorum,
  all,
  local_quorum,
  each_quorum,
  serial,
  local_serial,
  local_one,
};

enum class ColumnKind : std::uint8_t { partition_key, clustering, static_column, regular };

struct Column {
  ColumnId id{};
  std::string name;
  DataType type;
  ColumnKind kind = ColumnKind::regular;
  bool is_descending = false;

  friend bool operator==(const Column&, const Column&) = default;
};

struct DroppedColumn {
  Column column;                  // Its user-defined types are replaced by tuples.
  std::int64_t timestamp_us = 0;  // Only shown; all data of the column is dropped, whatever its timestamp.

  friend bool operator==(const DroppedColumn&, const DroppedColumn&) = default;
};

enum class CompactionStrategy : std::uint8_t { size_tiered, time_window };

struct CompactionOptions {
  CompactionStrategy strategy = CompactionStrategy::size_tiered;
  std::chrono::seconds window = std::chrono::days(1);  // For time_window, by write timestamp.

  friend bool operator==(const CompactionOptions&, const CompactionOptions&) = default;
};

struct TableOptions {
  CompactionOptions compaction;
  std::chrono::seconds default_ttl{0};
  // A tombstone is kept at least this long, to cover writes that arrive with an older timestamp.
  std::chrono::seconds gc_grace = std::chrono::days(10);
  Consistency consistency_floor = Consistency::quorum;  // `one` or `quorum`.
  std::uint32_t initial_tablet_count = 0;               // 0: derived from the number of shards.
  std::uint64_t target_tablet_bytes = 0;  // 0: derived from disk capacity. Splits at twice this.
  std::string comment;
  // Options that only the CQL layer interprets, by name; a scalar option has the single key "".
  std::map<std::string, std::map<std::string, std::string>> cql_options;

  friend bool operator==(const TableOptions&, const TableOptions&) = default;
};

struct TableSchema {
  TableId id;
  std::string keyspace;
  std::string name;
  // In the order of SELECT *: partition key, clustering, then static and regular columns, each by name.
  std::vector<Column> columns;
  std::uint32_t next_column_id = 0;
  TableOptions options;
  std::vector<ColumnId> dropped_column_ids;              // Sorted.
  std::map<std::string, DroppedColumn> dropped_columns;  // The last one of each name.

  [[nodiscard]] std::span<const Column> get_columns(ColumnKind kind) const;
  // Return nullptr if there is no such column.
  [[nodiscard]] const Column* find_column(std::string_view column_name) const;
  [[nodiscard]] const Column* find_column(ColumnId column_id) const;

  friend bool operator==(const TableSchema&, const TableSchema&) = default;
};

}  // namespace tabletdb
