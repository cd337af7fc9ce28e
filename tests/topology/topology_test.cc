#include <ranges>

#include <gmock/gmock.h>

#include "runtime/random.h"
#include "topology/topology_view.h"

namespace tabletdb::topology {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr TableId table_id{1, 2};

TablePointer make_table(RecordVersion version, TableState state = TableState::serving,
                        TableId id = table_id) {
  return std::make_shared<TableRecord>(version, state,
                                       TableSchema{.id = id, .keyspace = "fleet", .name = "trips"});
}

TabletPointer make_tablet(RecordVersion version, TabletRange range, TableId table = table_id) {
  return std::make_shared<TabletRecord>(version, table, range, std::vector<ReplicaLocation>(1));
}

TEST(TopologyTest, AChildSupersedesItsParentOnlyInItsOwnRange) {
  Topology topology;
  const auto parent = make_tablet(1, {});
  const auto lower = make_tablet(2, {1, 0});
  const auto upper = make_tablet(2, {1, 1});
  topology.apply({.tables = {make_table(1)}, .tablets = {parent, upper}});
  const Topology snapshot = topology;
  EXPECT_EQ(topology.find_tablet(table_id, -1), parent);
  EXPECT_EQ(topology.find_tablet(table_id, 0), upper);
  EXPECT_THAT(topology.list_tablets(table_id, {3, 7}), ElementsAre(upper));
  topology.apply({.tablets = {lower}});
  EXPECT_TRUE(topology.apply({.tablets = {parent}}).is_empty());
  EXPECT_THAT(topology.list_tablets(table_id), ElementsAre(lower, upper));
  EXPECT_THAT(snapshot.list_tablets(table_id), ElementsAre(parent, upper));
}

TEST(TopologyTest, AModelChangesNeitherTopology) {
  Random random(1);
  Topology expected;
  expected.apply({.tables = {make_table(1)}});
  Topology topology = expected;
  Topology model = expected;
  for (RecordVersion version = 10; version < 3000; ++version) {
    const auto depth = static_cast<std::uint8_t>(random() % 6);
    const TopologyUpdate update{
        .tablets = {make_tablet(version - (random() % 10), {depth, random() % (1U << depth)})}};
    if (random() % 8 != 0) {
      model.apply(update);
    }
    const auto model_tablets = model.list_tablets(table_id);
    if (random() % 8 != 0) {
      ASSERT_EQ(topology.apply(update, &model).tablets, expected.apply(update).tablets);
    }
    ASSERT_EQ(topology.list_tablets(table_id), expected.list_tablets(table_id));
    ASSERT_EQ(model.list_tablets(table_id), model_tablets);
  }
}

TEST(TopologyTest, IgnoresTabletsThatAreMalformedOrHaveNoLiveTable) {
  Topology topology;
  EXPECT_TRUE(topology.apply({.tablets = {make_tablet(1, {})}}).is_empty());
  topology.apply({.tables = {make_table(1)}, .tablets = {make_tablet(1, {})}});
  EXPECT_TRUE(topology.apply({.tablets = {make_tablet(2, {200, 0}), make_tablet(2, {1, 2})}}).is_empty());
  topology.apply({.tables = {make_table(2, TableState::dropped)}});
  EXPECT_TRUE(topology.apply({.tables = {make_table(1)}, .tablets = {make_tablet(3, {})}}).is_empty());
  EXPECT_THAT(topology.list_tablets(table_id), IsEmpty());
  EXPECT_EQ(topology.find_table(table_id)->state, TableState::dropped);
}

TEST(TopologyTest, NamesAndSchemaVersionCoverOnlyServingTables) {
  Topology topology;
  topology.apply({.keyspaces = {{.version = 1, .name = "fleet"}}});
  const Bytes empty_version = topology.get_schema_version();
  EXPECT_EQ(empty_version.size(), 16);
  topology.apply({.tables = {make_table(1, TableState::restoring)}, .tablets = {make_tablet(1, {})}});
  EXPECT_EQ(topology.find_table("fleet", "trips"), nullptr);
  EXPECT_EQ(topology.get_schema_version(), empty_version);
  topology.apply({.tables = {make_table(2)}});
  EXPECT_NE(topology.find_table("fleet", "trips"), nullptr);
  EXPECT_NE(topology.get_schema_version(), empty_version);
  topology.apply({.keyspaces = {{.version = 2, .name = "fleet", .is_dropped = true}}});
  EXPECT_EQ(topology.find_table("fleet", "trips"), nullptr);
  EXPECT_TRUE(topology.has_unfenced_drop("fleet", "trips"));
  topology.apply({.tables = {make_table(3, TableState::dropped)}});
  EXPECT_FALSE(topology.has_unfenced_drop("fleet", "trips"));
  EXPECT_EQ(topology.get_schema_version(), Topology().get_schema_version());
}

// The reference model: the newest record of each range of the greatest depth.
class TabletHistoryTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  static constexpr std::uint8_t max_depth = 5;
  static constexpr std::size_t cell_count = 1 << max_depth;
  using Cells = std::array<TabletPointer, cell_count>;

  static auto list_cell_indexes(TabletRange range) {
    const int shift = max_depth - range.depth;
    return std::views::iota(range.index << shift, (range.index + 1) << shift);
  }

  static bool apply_to_model(Cells& cells, const TabletPointer& tablet) {
    bool is_newer = false;
    for (const std::size_t index : list_cell_indexes(tablet->range)) {
      if (!cells[index] || cells[index]->version < tablet->version) {
        cells[index] = tablet;
        is_newer = true;
      }
    }
    return is_newer;
  }

  // Random updates, splits and merges.
  std::vector<TabletPointer> generate_history() {
    std::vector<TabletPointer> history{make_tablet(1, {})};
    Cells current;
    current.fill(history[0]);
    while (history.size() < 150) {
      TabletRange range = current[random() % cell_count]->range;
      const std::uint64_t action = random() % 8;
      if (action == 0 && range.depth > 0) {
        range = {static_cast<std::uint8_t>(range.depth - 1), range.index / 2};
      }
      RecordVersion version = 0;
      for (const std::size_t index : list_cell_indexes(range)) {
        version = std::max(version, current[index]->version + 1);
      }
      const bool is_split = action > 3 && range.depth < max_depth;
      for (std::size_t side = 0; side < (is_split ? 2 : 1); ++side) {
        apply_to_model(current,
                       history.emplace_back(make_tablet(version, is_split ? range.get_child(side) : range)));
      }
    }
    return history;
  }

  void expect_equal(const Topology& topology, const Cells& cells) {
    for (std::uint64_t index = 0; index < cell_count; ++index) {
      ASSERT_EQ(topology.find_tablet(table_id, TabletRange(max_depth, index).get_last_token()), cells[index]);
    }
    const TabletRange range =
        TabletRange::from_token(static_cast<Token>(random()), random() % (max_depth + 1));
    std::set<TabletPointer> expected;
    for (const std::size_t index : list_cell_indexes(range)) {
      expected.insert(cells[index]);
    }
    expected.erase(nullptr);
    ASSERT_THAT(topology.list_tablets(table_id, range), testing::UnorderedElementsAreArray(expected));
  }

  Random random{GetParam()};
};
INSTANTIATE_TEST_SUITE_P(Seeds, TabletHistoryTest, testing::Range<std::uint64_t>(1, 21));

TEST_P(TabletHistoryTest, RecordsInAnyOrderGiveTheNewestForEachTokenAndLeaveSnapshotsUnchanged) {
  std::vector<TabletPointer> history = generate_history();
  for (std::size_t index = 0; index + 1 < history.size(); ++index) {
    std::swap(history[index], history[std::min(index + (random() % 30), history.size() - 1)]);
  }
  Topology topology;
  for (std::uint64_t index = 0; index < 8; ++index) {
    const TableId other = TableId::generate(random);
    topology.apply(
        {.tables = {make_table(1, TableState::serving, other)}, .tablets = {make_tablet(1, {}, other)}});
  }
  topology.apply({.tables = {make_table(1)}});
  Cells cells;
  std::vector<std::pair<Topology, Cells>> snapshots;
  for (const auto batch : history | std::views::chunk(1 + (GetParam() % 4))) {
    std::vector<TabletPointer> expected;
    std::ranges::copy_if(batch, std::back_inserter(expected),
                         [&](const TabletPointer& tablet) { return apply_to_model(cells, tablet); });
    std::erase_if(expected,
                  [&](const TabletPointer& tablet) { return !std::ranges::contains(cells, tablet); });
    ASSERT_EQ(topology.apply({.tablets = {batch.begin(), batch.end()}}).tablets, expected);
    snapshots.emplace_back(topology, cells);
  }
  for (const auto& [snapshot, snapshot_cells] : snapshots) {
    expect_equal(snapshot, snapshot_cells);
  }
  for (const TableId table : topology.get_tables() | std::views::keys) {
    EXPECT_EQ(topology.find_tablet(table, 0)->table, table);
  }
}

TEST(TopologyViewTest, ListenersReceiveOnlyNewerRecordsWhileSubscribed) {
  TopologyView view;
  view.apply(TopologyUpdate{.tables = {make_table(1)}});
  std::vector<RecordVersion> versions;
  auto subscription = view.subscribe([&](const TopologyUpdate& update) {
    EXPECT_THAT(update.tablets, ElementsAre(view.get_snapshot()->find_tablet(table_id, 0)));
    versions.push_back(update.tablets.at(0)->version);
  });
  for (const RecordVersion version : {2, 1, 2, 3}) {
    view.apply(*make_tablet(version, {}));
  }
  subscription.reset();
  view.apply(*make_tablet(4, {}));
  EXPECT_THAT(versions, ElementsAre(2, 3));
}

// The figures in journal/tablet-map.md. Run with --gtest_also_run_disabled_tests.
TEST(TopologyViewTest, DISABLED_MeasureUpdateTime) {
  constexpr std::uint8_t depth = 19;
  constexpr int repetition_count = 200'000;
  Random random(1);
  TopologyUpdate update{.tables = {make_table(1)}};
  for (int index = 0; index < 1000; ++index) {
    update.nodes.push_back({.version = 1, .id = NodeId::generate(random)});
    update.tables.push_back(make_table(1, TableState::serving, TableId::generate(random)));
    update.tablets.push_back(make_tablet(1, {}, update.tables.back()->schema.id));
  }
  for (std::uint64_t index = 0; index >> depth == 0; ++index) {
    update.tablets.push_back(make_tablet(1, {depth, index}));
  }
  TopologyView view;
  const auto measure = [](std::string_view name, int count, const auto& function) {
    const auto start_time = std::chrono::steady_clock::now();
    for (int index = 0; index < count; ++index) {
      function(index);
    }
    fmt::println("{}: {} ns", name, (std::chrono::steady_clock::now() - start_time) / 1ns / count);
  };
  measure("load", 1, [&](int) { view.apply(update); });
  measure("update", repetition_count,
          [&](int index) { view.apply(*make_tablet(index + 2, {depth, random() >> (64 - depth)})); });
  measure("lookup", repetition_count,
          [&](int) { ASSERT_TRUE(view.get_snapshot()->find_tablet(table_id, random())); });
}

}  // namespace
}  // namespace tabletdb::topology
