#include "model/reconcile.h"

#include <map>
#include <ranges>

#include "model/time_bounds.h"
#include "tests/model/random_partition.h"

namespace tabletdb {
namespace {

constexpr int iteration_count = 10'000;

// Cassandra's rules, one after the other.
bool has_priority(const Cell& left, const Cell& right) {
  const auto is_tombstone = [](const Cell& cell) {
    return cell.kind != CellKind::value && cell.kind != CellKind::expired;
  };
  if (left.liveness.timestamp != right.liveness.timestamp) {
    return left.liveness.timestamp > right.liveness.timestamp;
  }
  if (is_tombstone(left) != is_tombstone(right)) {
    return is_tombstone(left);
  }
  if ((left.liveness.ttl_seconds == 0) != (right.liveness.ttl_seconds == 0)) {
    return left.liveness.ttl_seconds != 0;
  }
  if (left.liveness.expiry_time != right.liveness.expiry_time) {
    return left.liveness.expiry_time > right.liveness.expiry_time;
  }
  if (left.liveness.ttl_seconds != right.liveness.ttl_seconds) {
    return left.liveness.ttl_seconds < right.liveness.ttl_seconds;
  }
  if (left.kind != right.kind) {
    return left.kind == CellKind::expired;
  }
  return left.value > right.value;
}

// Keeps a cell if no other cell wins against it or hides it.
std::vector<Cell> select_surviving_cells(const std::vector<Cell>& cells, Timestamp deleted_through) {
  std::map<std::pair<ColumnId, Bytes>, Cell> survivors;
  for (const Cell& cell : cells) {
    const auto supersedes = [&](const Cell& other) {
      return other.column == cell.column &&
             (other.path == cell.path ? has_priority(other, cell)
                                      : other.kind == CellKind::collection_deleted &&
                                            other.liveness.timestamp >= cell.liveness.timestamp);
    };
    if (cell.liveness.timestamp > deleted_through && std::ranges::none_of(cells, supersedes)) {
      survivors[{cell.column, cell.path}] = cell;
    }
  }
  return std::ranges::to<std::vector>(std::views::values(survivors));
}

Tombstone find_covering_range(const Partition& raw, BytesView key) {
  Tombstone greatest;
  for (const RangeTombstone& tombstone : raw.range_tombstones) {
    if (tombstone.range.contains(key) && tombstone.deletion.timestamp > raw.deletion.timestamp) {
      greatest = std::max(greatest, tombstone.deletion);
    }
  }
  return greatest;
}

Row compute_reference_row(const Partition& raw, const Bytes& key) {
  Timestamp deleted_through = std::max(raw.deletion, find_covering_range(raw, key)).timestamp;
  Row result{key};
  std::vector<Cell> markers;
  for (const Row& row : raw.rows) {
    if (row.clustering_key == key) {
      result.deletion =
          std::max(result.deletion, row.deletion.timestamp > deleted_through ? row.deletion : Tombstone{});
      result.cells.append_range(row.cells);
      markers.push_back({.liveness = row.marker});
    }
  }
  deleted_through = std::max(deleted_through, result.deletion.timestamp);
  result.cells = select_surviving_cells(result.cells, deleted_through);
  for (const Cell& marker : select_surviving_cells(markers, deleted_through)) {
    result.marker = marker.liveness;
  }
  return result;
}

// Evaluates the concatenation of all inputs at every key.
Partition compute_reference_merge(const std::vector<Partition>& inputs, std::size_t key_count) {
  Partition raw;
  for (const Partition& input : inputs) {
    raw.deletion = std::max(raw.deletion, input.deletion);
    raw.static_cells.append_range(input.static_cells);
    raw.range_tombstones.append_range(input.range_tombstones);
    raw.rows.append_range(input.rows);
  }
  Partition result{{}, raw.deletion, select_surviving_cells(raw.static_cells, raw.deletion.timestamp)};
  Tombstone previous;
  for (std::size_t index = 0; index < key_count; ++index) {
    const Bytes key = PartitionGenerator::make_clustering_key(index);
    if (const Tombstone deletion = find_covering_range(raw, key); deletion != previous) {
      if (previous.is_present()) {
        result.range_tombstones.back().range.end = key;
      }
      if (deletion.is_present()) {
        result.range_tombstones.push_back({{.start = key}, deletion});
      }
      previous = deletion;
    }
    if (const Row row = compute_reference_row(raw, key); !row.is_empty()) {
      result.rows.push_back(row);
    }
  }
  return result;
}

Partition get_visible_data(Partition partition, WallSeconds now) {
  remove_dead_data(partition, now);
  return partition;
}

Partition make_partition_with_cell(const Cell& cell) { return {.rows = {{.cells = {cell}}}}; }

TEST(ReconcileTest, TiesFollowCassandraPriority) {
  const std::vector<Cell> ascending = {
      {{}, CellKind::deleted, {4, 0, make_time(99)}},
      {{}, CellKind::value, {5}, "", make_big_endian(1, 4)},
      {{}, CellKind::value, {5}, "", make_big_endian(-1, 4)},
      {{}, CellKind::value, {5, 9, make_time(10)}, "", "z"},
      {{}, CellKind::value, {5, 9, make_time(11)}, "", "a"},
      {{}, CellKind::value, {5, 1, make_time(11)}, "", "b"},
      {{}, CellKind::deleted, {5, 0, make_time(1)}},
      {{}, CellKind::deleted, {5, 0, make_time(2)}},
      {{}, CellKind::value, {6}},
  };
  for (std::size_t left = 0; left < ascending.size(); ++left) {
    for (std::size_t right = 0; right < ascending.size(); ++right) {
      EXPECT_EQ(
          merge_copies(make_partition_with_cell(ascending[left]), make_partition_with_cell(ascending[right])),
          make_partition_with_cell(ascending[std::max(left, right)]));
    }
  }
}

TEST(ReconcileTest, MergeEqualsReferenceInEveryOrder) {
  PartitionGenerator generator(1);
  for (int iteration = 0; iteration < iteration_count; ++iteration) {
    std::vector inputs = {generator.draw_raw_partition(), generator.draw_raw_partition(),
                          generator.draw_raw_partition()};
    const Partition expected = compute_reference_merge(inputs, generator.key_count);
    for (Partition& input : inputs) {
      const Partition expected_input = compute_reference_merge({input}, generator.key_count);
      normalize_partition(input);
      ASSERT_EQ(input, expected_input);
      ASSERT_EQ(merge_copies(input, input), input);
    }
    ASSERT_EQ(merge_copies(merge_copies(inputs[0], inputs[1]), inputs[2]), expected);
    ASSERT_EQ(merge_copies(inputs[0], merge_copies(inputs[1], inputs[2])), expected);
    ASSERT_EQ(merge_copies(inputs[1], merge_copies(inputs[2], inputs[0])), expected);
    ASSERT_EQ(merge_copies(expected, inputs[1]), expected);
  }
}

TEST(ReconcileTest, DifferenceRepairsReplicaAndIsEmptyAfterwards) {
  PartitionGenerator generator(2);
  const WallSeconds now = make_time(0);
  for (int iteration = 0; iteration < iteration_count; ++iteration) {
    const Partition replica = generator.draw_partition();
    const Partition merged = merge_copies(replica, generator.draw_partition());
    const Partition difference = compute_difference(merged, replica, now);
    ASSERT_EQ(difference.is_empty(), merged == replica);
    ASSERT_EQ(merge_copies(replica, difference), merged);
  }
}

TEST(ReconcileTest, DataIsDeadFromItsExpirySecondOn) {
  const Liveness expiring{1, 5, make_time(10)};
  const Cell cell{{}, CellKind::value, expiring, "", "value"};
  const Partition partition{.static_cells = {cell}, .rows = {{"a", expiring}, {"b", {}, {}, {cell}}}};
  EXPECT_EQ(get_visible_data(partition, make_time(9)), partition);
  EXPECT_TRUE(get_visible_data(partition, make_time(10)).is_empty());
}

TEST(ReconcileTest, MarkerKeepsRowWithoutLiveCells) {
  const Cell deleted{{}, CellKind::deleted, {2, 0, make_time(1)}};
  const Partition partition{.deletion = {0, make_time(1)},
                            .rows = {{"a", {1}, {}, {deleted}}, {"b", {}, {}, {deleted}}}};
  EXPECT_EQ(get_visible_data(partition, make_time(0)), (Partition{.rows = {{"a", {1}}}}));
}

TEST(CompactPartitionTest, DroppedValueIsDeadForReaderWithEarlierClock) {
  Partition partition = make_partition_with_cell({{}, CellKind::value, {1, 5, make_time(10)}, "", "value"});
  EXPECT_EQ(compact_partition(partition, {.now = make_time(10)}), no_timestamp);
  EXPECT_EQ(partition, make_partition_with_cell({{}, CellKind::expired, {1, 5, make_time(10)}}));
  EXPECT_TRUE(get_visible_data(partition, make_time(9)).is_empty());
}

TEST(CompactPartitionTest, DroppingValuesChangesNoMergeAndCausesNoRepair) {
  PartitionGenerator generator(3);
  const WallSeconds now = make_time(2);
  for (int iteration = 0; iteration < iteration_count; ++iteration) {
    const Partition original = generator.draw_partition();
    Partition compacted = original;
    compact_partition(compacted, {.now = now});
    const Partition other = generator.draw_partition();
    ASSERT_EQ(get_visible_data(merge_copies(compacted, other), now),
              get_visible_data(merge_copies(original, other), now));
    const Partition merged = merge_copies(original, compacted);
    ASSERT_EQ(compute_difference(merged, original, now), Partition{});
    ASSERT_EQ(compute_difference(merged, compacted, now), Partition{});
  }
}

TEST(CompactPartitionTest, PurgeRequiresHorizonAndTimestamp) {
  const Tombstone tombstone{5, make_time(10)};
  const Liveness expiring{5, 1, make_time(10)};
  const std::vector<Partition> partitions = {
      {.deletion = tombstone},
      {.static_cells = {{{}, CellKind::collection_deleted, {5, 0, make_time(10)}}}},
      {.range_tombstones = {{{}, tombstone}}},
      {.rows = {{.deletion = tombstone}}},
      {.rows = {{.marker = expiring}}},
      make_partition_with_cell({{}, CellKind::value, expiring, "", "value"}),
  };
  for (Partition partition : partitions) {
    EXPECT_EQ(compact_partition(partition, {make_time(9), make_time(11), 6}), no_timestamp);
    EXPECT_EQ(compact_partition(partition, {make_time(20), make_time(10), 6}), no_timestamp);
    EXPECT_EQ(compact_partition(partition, {make_time(20), make_time(11), 5}), no_timestamp);
    EXPECT_FALSE(partition.is_empty());
    EXPECT_EQ(compact_partition(partition, {make_time(20), make_time(11), 6}), 5);
    EXPECT_TRUE(partition.is_empty());
  }
}

TEST(CompactPartitionTest, PurgeNeverRevivesOverlappingData) {
  PartitionGenerator generator(4);
  const WallSeconds now = make_time(3);
  for (int iteration = 0; iteration < iteration_count; ++iteration) {
    const Timestamp min_overlapping = iteration % 4;
    Partition outside = merge_copies(generator.draw_partition(), {.deletion = {min_overlapping - 1}});
    outside.deletion = outside.deletion.timestamp < min_overlapping ? Tombstone{} : outside.deletion;
    const Partition original = generator.draw_partition();
    Partition purged = original;
    compact_partition(purged, {now, now, min_overlapping});
    ASSERT_EQ(get_visible_data(merge_copies(purged, outside), now),
              get_visible_data(merge_copies(original, outside), now));
  }
}

TEST(CompactPartitionTest, OriginalKeyEndsWithTheRestOfItsRow) {
  const Row row{.marker = {5, 10, make_time(10)},
                .cells = {{.column = original_key_column, .liveness = {5}, .value = "key"}}};
  EXPECT_EQ(compute_time_bounds(row).max_end_time, make_time(10));
  Partition partition{.rows = {row}};
  compact_partition(partition, {make_time(9), make_time(9), 6});
  EXPECT_EQ(partition.rows, std::vector{row});
  compact_partition(partition, {make_time(20), make_time(11), 6});
  EXPECT_TRUE(partition.is_empty());
}

TEST(ClipPartitionTest, PiecesMergeBackToTheWhole) {
  PartitionGenerator generator(5);
  for (int iteration = 0; iteration < iteration_count; ++iteration) {
    const Partition whole = generator.draw_partition();
    const Bytes bound = generator.draw_range().start;
    Partition lower = whole;
    Partition upper = whole;
    clip_partition(lower, {.end = bound});
    clip_partition(upper, {.start = bound});
    ASSERT_EQ(lower.rows.size() + upper.rows.size(), whole.rows.size());
    ASSERT_TRUE(lower.range_tombstones.empty() || lower.range_tombstones.back().range.end <= bound);
    ASSERT_TRUE(upper.rows.empty() || upper.rows.front().clustering_key >= bound);
    ASSERT_EQ(merge_copies(upper, lower), whole);
  }
}

}  // namespace
}  // namespace tabletdb
