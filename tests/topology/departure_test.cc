// Races between the removal of a node and the changes that its check depends on.
#include "tests/topology/metadata_fixture.h"

namespace tabletdb::topology {
namespace {

class DepartureTest : public MetadataFixture {
 protected:
  // One tablet on the nodes 1 to 3. `client` changes tablets, and `peer` removes nodes.
  DepartureTest() {
    create_cluster();
    table_ = run(create_table(client, "trips", 1)).value();
    EXPECT_TRUE(run(client.catalog.register_node(make_node(4), {})));
  }

  TabletRecord get_tablet() { return list_tablets(client.view, table_).front(); }

  static Result<> set_removed(NodeRecord& node) {
    node.state = NodeState::removed;
    return {};
  }

  Result<> move_first_replica(NodeId destination) {
    TabletChange change{get_tablet(), {get_tablet()}};
    change.replacements[0].replicas[0] = {destination, 0, IncarnationId::generate(client.runtime.random)};
    return run(client.catalog.change_tablets({change}, {}));
  }

  Result<> drop_last_slot() {
    TabletChange change{get_tablet(), {get_tablet()}};
    change.replacements[0].replicas.pop_back();
    return run(client.catalog.change_tablets({change}, {}));
  }

  const NodeId empty_node_ = make_node(4).id;
  TableId table_;
};

TEST_F(DepartureTest, AMoveDoesNotCommitToARemovedNode) {
  ASSERT_TRUE(run(peer.catalog.update_node(empty_node_, set_removed, {})));
  EXPECT_THAT(move_first_replica(empty_node_), test::FailsWith(ErrorCode::conflict));
  ASSERT_TRUE(run(client.catalog.refresh({})));
  EXPECT_THAT(move_first_replica(empty_node_), test::FailsWith(ErrorCode::invalid_argument, "removed"));
}

TEST_F(DepartureTest, AnIntactVoterIsNotDroppedWhileAnotherIsRemoved) {
  ASSERT_TRUE(run(peer.catalog.update_node(get_tablet().replicas[2].node, set_removed, {})));
  ASSERT_TRUE(drop_last_slot());
  ASSERT_TRUE(run(peer.catalog.update_node(get_tablet().replicas[0].node, set_removed, {})));
  EXPECT_THAT(drop_last_slot(), test::FailsWith(ErrorCode::conflict));
}

TEST_F(DepartureTest, ARemovalFailsAfterAChangeThatItsCheckHasNotSeen) {
  const std::vector<std::function<bool()>> changes = {
      [&] { return move_first_replica(empty_node_).has_value(); },
      [&] { return drop_last_slot().has_value(); },
      [&] { return run(create_table(client, "other")).has_value(); },
      [&] { return run(client.catalog.update_node(make_node(1).id, set_removed, {})).has_value(); }};
  for (const auto& commit_change : changes) {
    const Revision revision = run(peer.catalog.refresh_for_departure({})).value();
    ASSERT_TRUE(commit_change());
    EXPECT_THAT(run(peer.catalog.update_node(empty_node_, set_removed, {}, revision)),
                test::FailsWith(ErrorCode::conflict));
  }
  const Revision revision = run(peer.catalog.refresh_for_departure({})).value();
  ASSERT_TRUE(run(client.catalog.change_tablets({make_split(get_tablet())}, {})));
  EXPECT_TRUE(run(peer.catalog.update_node(empty_node_, set_removed, {}, revision)));
}

}  // namespace
}  // namespace tabletdb::topology
