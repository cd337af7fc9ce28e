#include "tests/cluster_simulator/history.h"

#include <algorithm>
#include <ranges>

#include <fmt/format.h>

#include "runtime/random.h"

namespace tabletdb::simulator {

namespace {

using WriteList = std::vector<const WriteRecord*>;

WallSeconds to_seconds(WallTime time) { return std::chrono::floor<std::chrono::seconds>(time); }

bool covers_cell(const WriteRecord& write, const CellId& cell) {
  return write.positions.contains(cell.position) && (write.column_mask & (1U << cell.column)) != 0;
}

std::string describe_cell(const ReadRecord& read, const CellId& cell, const WriteList& writes) {
  const auto found = read.cells.find(cell);
  std::string text = fmt::format(
      "key {}, position {}, column {} is {} in a read from event {} at {} us; the newest writes:", cell.key,
      cell.position, cell.column,
      found == read.cells.end() ? "absent" : fmt::format("at timestamp {}", found->second.timestamp),
      read.start_sequence, read.start_time.time_since_epoch().count());
  for (const WriteRecord* write : writes | std::views::reverse | std::views::take(6)) {
    constexpr std::array outcome_names{"unknown", "acknowledged", "rejected"};
    text += fmt::format("\n  {} at timestamp {}, dead at {} s, {} at {} us, durable at event {}",
                        write->is_deletion ? "deletion" : "value", write->timestamp,
                        write->dead_time.time_since_epoch().count(),
                        outcome_names[std::to_underlying(write->outcome)],
                        write->end_time.time_since_epoch().count(), write->durable_sequence);
  }
  return text;
}

}  // namespace

Bytes generate_value(const WriteRecord& write, std::size_t column) {
  const std::size_t size = column == 0 ? 0 : write.value_bytes;
  Random random((static_cast<std::uint64_t>(write.timestamp) * column_count) + column);
  Bytes value;
  for (ByteWriter writer(value); value.size() < size;) {
    writer.write_little_endian(random());
  }
  value.resize(size);
  return value;
}

template <typename Function>
void TableHistory::for_each_cell(const ReadRecord& read, Function visit) const {
  WriteList key_writes;
  WriteList writes;
  for (const std::int64_t key : read.keys) {
    key_writes.clear();
    for (auto [entry, end] = writes_.equal_range(key); entry != end; ++entry) {
      key_writes.push_back(&entry->second);
    }
    for (const auto [position, column] :
         std::views::cartesian_product(std::views::iota(read.positions.first, read.positions.last + 1),
                                       std::views::iota(0UZ, column_count))) {
      const CellId cell{key, position, column};
      writes.clear();
      std::ranges::copy_if(key_writes, std::back_inserter(writes),
                           [&](const WriteRecord* write) { return covers_cell(*write, cell); });
      if (!visit(cell, writes)) {
        return;
      }
    }
  }
}

const WriteRecord* TableHistory::find_newest_durable(const ReadRecord& read, const CellId& cell,
                                                     const WriteList& writes) const {
  const WriteRecord* newest = nullptr;
  const auto consider = [&](const WriteRecord* write) {
    if (write->durable_sequence < read.start_sequence &&
        (newest == nullptr || write->timestamp > newest->timestamp)) {
      newest = write;
    }
  };
  std::ranges::for_each(writes, consider);
  for (auto [entry, end] = observations_.equal_range(cell); entry != end; ++entry) {
    consider(&entry->second);
  }
  return newest;
}

const WriteRecord* TableHistory::find_oldest_removal(const ReadRecord& read, const WriteList& writes,
                                                     const WriteRecord& durable) {
  const WriteRecord* oldest = nullptr;
  for (const WriteRecord* write : writes) {
    if (write->outcome != WriteOutcome::rejected && write->timestamp >= durable.timestamp &&
        (write->is_deletion || write->dead_time <= to_seconds(read.end_time) + max_clock_offset) &&
        (oldest == nullptr || write->timestamp < oldest->timestamp)) {
      oldest = write;
    }
  }
  return oldest;
}

std::optional<Violation> TableHistory::check_read(const ReadRecord& read,
                                                  const std::string& visibility_promise) const {
  for (const CellId& cell : std::views::keys(read.cells)) {
    if (!std::ranges::binary_search(read.keys, cell.key) || !read.positions.contains(cell.position)) {
      return Violation{"only written values", "outside the read: " + describe_cell(read, cell, {})};
    }
  }
  std::optional<Violation> violation;
  for_each_cell(read, [&](const CellId& cell, const WriteList& writes) {
    std::optional<std::string> promise;
    if (const auto found = read.cells.find(cell); found != read.cells.end()) {
      promise = check_value(read, writes, *found, visibility_promise);
    } else if (const WriteRecord* durable = find_newest_durable(read, cell, writes);
               durable != nullptr && find_oldest_removal(read, writes, *durable) == nullptr) {
      promise = visibility_promise;
    }
    if (!promise && read.snapshot_time != WallTime::max()) {
      WriteList timely_writes = writes;
      std::erase_if(timely_writes,
                    [&](const WriteRecord* write) { return write->start_time > read.snapshot_time; });
      const auto found = read.cells.find(cell);
      const WriteRecord* durable = find_newest_durable(read, cell, timely_writes);
      if (durable != nullptr && find_oldest_removal(read, timely_writes, *durable) == nullptr &&
          (found == read.cells.end() ||
           !std::ranges::contains(timely_writes, found->second.timestamp, &WriteRecord::timestamp))) {
        promise = visibility_promise;
      }
    }
    if (promise) {
      violation = {*promise, describe_cell(read, cell, writes)};
    }
    return !violation;
  });
  return violation;
}

std::optional<std::string> TableHistory::check_value(const ReadRecord& read, const WriteList& writes,
                                                     const CellMap::value_type& cell,
                                                     const std::string& visibility_promise) const {
  const WriteRecord* source = nullptr;
  for (const WriteRecord* write : writes) {
    if (write->timestamp == cell.second.timestamp && write->outcome != WriteOutcome::rejected) {
      source = write;
    }
  }
  if (source == nullptr || source->is_deletion ||
      generate_value(*source, cell.first.column) != cell.second.value) {
    return "only written values";
  }
  if (source->dead_time <= to_seconds(read.start_time) - max_clock_offset) {
    return "expired data never returns";
  }
  const WriteRecord* durable = find_newest_durable(read, cell.first, writes);
  if (durable == nullptr || durable->timestamp <= source->timestamp) {
    return std::nullopt;
  }
  return durable->dead_time == WallSeconds::max() ? visibility_promise : "deleted data never returns";
}

void TableHistory::mark_durable(const ReadRecord& read, Sequence sequence) {
  for_each_cell(read, [&](const CellId& cell, const WriteList& writes) {
    const WriteRecord* durable = find_newest_durable(read, cell, writes);
    const WriteRecord* shown = nullptr;
    if (const auto found = read.cells.find(cell); found != read.cells.end()) {
      const auto source = std::ranges::find(writes, found->second.timestamp, &WriteRecord::timestamp);
      shown = source != writes.end() ? *source : nullptr;
    } else if (durable != nullptr) {
      shown = find_oldest_removal(read, writes, *durable);
    }
    if (shown != nullptr && (durable == nullptr || shown->timestamp > durable->timestamp)) {
      observations_.emplace(cell, *shown)->second.durable_sequence = sequence;
    }
    return true;
  });
}

}  // namespace tabletdb::simulator
