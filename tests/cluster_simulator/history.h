// Every write that clients sent to one table, and the check of a read against them. It models last-write-wins
// for each cell on its own, and shares no logic with the database.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "model/partition.h"

namespace tabletdb::simulator {

// Column 0 stands for the row marker, which has no value.
inline constexpr std::size_t column_count = 3;
inline constexpr unsigned all_columns = (1U << column_count) - 1;
inline constexpr std::int64_t position_count = 16;
// The bound on the offset of a majority's clocks from the true time.
inline constexpr std::chrono::seconds max_clock_offset = 2s;

// Orders the events of a run, also within one instant.
using Sequence = std::uint64_t;

struct Violation {
  std::string promise;
  std::string message;
};

// Inclusive.
struct PositionRange {
  std::int64_t first = 0;
  std::int64_t last = position_count - 1;

  [[nodiscard]] bool contains(std::int64_t position) const { return first <= position && position <= last; }
};

enum class WriteOutcome : std::uint8_t { unknown, acknowledged, rejected };

// A write that is sent twice has two records with one timestamp. Otherwise timestamps are unique.
struct WriteRecord {
  std::int64_t key = 0;
  PositionRange positions;
  unsigned column_mask = all_columns;
  bool is_deletion = false;
  Timestamp timestamp = 0;
  std::size_t value_bytes = 0;
  WallSeconds dead_time = WallSeconds::max();  // The deletion or expiry time.
  WriteOutcome outcome = WriteOutcome::unknown;
  // From this event on, a quorum has the write or a newer one.
  Sequence durable_sequence = UINT64_MAX;
  WallTime end_time = WallTime::max();  // Of the request, in true time.
  WallTime start_time;
};

struct CellId {
  std::int64_t key = 0;
  std::int64_t position = 0;
  std::size_t column = 0;

  friend auto operator<=>(const CellId&, const CellId&) = default;
};

struct CellValue {
  Timestamp timestamp = 0;
  Bytes value;

  friend bool operator==(const CellValue&, const CellValue&) = default;
};

using CellMap = std::map<CellId, CellValue>;

// All pages of one successful read. Times are true times.
struct ReadRecord {
  std::vector<std::int64_t> keys;  // Sorted.
  PositionRange positions;
  Sequence start_sequence = 0;
  WallTime start_time;
  WallTime end_time;
  CellMap cells;
  // Of a restored backup: a write that started later may add a cell, but not replace or remove one.
  WallTime snapshot_time = WallTime::max();
};

[[nodiscard]] Bytes generate_value(const WriteRecord& write, std::size_t column);

class TableHistory {
 public:
  // The reference stays valid.
  WriteRecord& add_write(const WriteRecord& write) { return writes_.emplace(write.key, write)->second; }
  // A result that lacks a durable write violates `visibility_promise`.
  [[nodiscard]] std::optional<Violation> check_read(const ReadRecord& read,
                                                    const std::string& visibility_promise) const;
  // Records that no read that starts after `sequence` may return less than `read`: an older value of a cell,
  // or a value whose deletion it has shown.
  void mark_durable(const ReadRecord& read, Sequence sequence);

 private:
  using WriteList = std::vector<const WriteRecord*>;

  // `writes` are those to the cell. Returns the promise alone, or nothing.
  [[nodiscard]] std::optional<std::string> check_value(const ReadRecord& read, const WriteList& writes,
                                                       const CellMap::value_type& cell,
                                                       const std::string& visibility_promise) const;

  // Calls `visit(cell, writes)` for each cell that `read` covers, until it returns false.
  template <typename Function>
  void for_each_cell(const ReadRecord& read, Function visit) const;
  // The newest write to the cell that `read` must reflect, or null.
  [[nodiscard]] const WriteRecord* find_newest_durable(const ReadRecord& read, const CellId& cell,
                                                       const WriteList& writes) const;
  // The oldest write that explains why `read` lacks the cell although it must reflect `durable`, or null.
  [[nodiscard]] static const WriteRecord* find_oldest_removal(const ReadRecord& read, const WriteList& writes,
                                                              const WriteRecord& durable);

  // Copies of writes that a read has shown for one cell before they were durable, with that read's sequence.
  std::multimap<CellId, WriteRecord> observations_;
  std::multimap<std::int64_t, WriteRecord> writes_;
};

}  // namespace tabletdb::simulator
