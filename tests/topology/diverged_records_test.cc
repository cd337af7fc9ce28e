#include "topology/diverged_records.h"

#include <gtest/gtest.h>

#include "topology/purge_horizons.h"
#include "topology/record_history.h"

namespace tabletdb::topology {
namespace {

constexpr WallSeconds merge_time{1'000'000s};

TEST(BranchMerger, ReplicaWithoutAVoteDoesNotOutweighOneWithData) {
  const auto table = std::make_shared<TableRecord>(TableRecord{.version = 1, .schema = {.id = {1, 1}}});
  const auto create_branch = [&](TabletRange range, std::vector<ReplicaLocation> replicas) {
    TabletRecord tablet{
        .version = 2, .table = table->schema.id, .range = range, .replicas = std::move(replicas)};
    set_history(tablet, {});
    return TopologyUpdate{.tables = {table}, .tablets = {std::make_shared<TabletRecord>(tablet)}};
  };
  const ReplicaLocation source{.node = {1, 1}, .incarnation = {1, 1}};
  const ReplicaLocation destination{.node = {1, 2}, .incarnation = {1, 2}};
  const ReplicaLocation joining{.node = {1, 3}, .incarnation = {1, 3}, .role = ReplicaRole::joining};
  const TopologyUpdate lost = create_branch(TabletRange().get_child(0), {destination});
  const TopologyUpdate later = create_branch({}, {source, joining});
  Topology known;
  known.apply(later);
  BranchMerger merger;
  merger.add_records(known, later, std::nullopt);
  merger.add_records(known, later, joining.node);
  merger.add_records(known, lost, source.node);
  merger.add_records(known, lost, destination.node);
  merger.merge_branches(known, merge_time);
  EXPECT_EQ(known.find_tablet(table->schema.id, min_token)->replicas, std::vector{destination});
}

TEST(BranchMerger, KeepsThePurgeHorizonOfEachBranchForItsTokens) {
  const auto table = std::make_shared<TableRecord>(TableRecord{.version = 1, .schema = {.id = {1, 1}}});
  const ReplicaLocation replica{.node = {1, 1}, .incarnation = {1, 1}};
  const auto create_branch = [&](WallSeconds horizon) {
    TabletRecord tablet{
        .version = 2, .table = table->schema.id, .replicas = {replica}, .purge_horizon = horizon};
    set_history(tablet, {});
    return TopologyUpdate{.cluster = ClusterRecord{.version = 1, .format = {4, 4}},
                          .tables = {table},
                          .tablets = {std::make_shared<TabletRecord>(tablet)}};
  };
  const std::array horizons{WallSeconds(100s), WallSeconds(200s)};
  for (const std::size_t stored_index : {0, 1}) {
    Topology known;
    known.apply(create_branch(horizons[stored_index]));
    BranchMerger merger;
    merger.add_records(known, create_branch(horizons[stored_index]), std::nullopt);
    merger.add_records(known, create_branch(horizons[1 - stored_index]), replica.node);
    merger.merge_branches(known, merge_time);
    const TabletPointer merged = known.find_tablet(table->schema.id, 0);
    EXPECT_EQ(merged->purge_horizon, horizons[0]);
    EXPECT_EQ(get_token_purge_horizon(*merged, 0), horizons[1]);
  }
}

TEST(BranchMerger, KeepsThePurgeBoundOfTheBranchWithTheShorterGracePeriod) {
  const auto create_branch = [](std::chrono::seconds gc_grace) {
    TableRecord table{.version = 2, .schema = {.id = {1, 1}, .options = {.gc_grace = gc_grace}}};
    set_history(table, {});
    return TopologyUpdate{.cluster = ClusterRecord{.version = 1, .format = {5, 5}},
                          .tables = {std::make_shared<TableRecord>(table)}};
  };
  Topology known;
  known.apply(create_branch(240h));
  BranchMerger merger;
  merger.add_records(known, create_branch(240h), std::nullopt);
  merger.add_records(known, create_branch(1h), NodeId{1, 1});
  merger.merge_branches(known, merge_time);
  const TablePointer merged = known.find_table({1, 1});
  ASSERT_EQ(merged->schema.options.gc_grace, 240h);
  EXPECT_GE(get_lifetime_purge_bound(known.get_cluster().format, *merged, merge_time), merge_time - 1h);
}

}  // namespace
}  // namespace tabletdb::topology
