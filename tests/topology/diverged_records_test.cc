#include "topology/diverged_records.h"

#include <gtest/gtest.h>

#include "topology/record_history.h"

namespace tabletdb::topology {
namespace {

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
  merger.merge_branches(known);
  EXPECT_EQ(known.find_tablet(table->schema.id, min_token)->replicas, std::vector{destination});
}

}  // namespace
}  // namespace tabletdb::topology
