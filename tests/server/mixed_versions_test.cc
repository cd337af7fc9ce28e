#include "rpc/frame_stream.h"
#include "tests/server/recovery_fixture.h"

namespace tabletdb::test {

namespace {

// Answers each handshake as a node with format version 2 does.
Task<> refuse_handshakes(Listener& listener) {
  while (auto connection = co_await listener.accept()) {
    rpc::FrameStream stream(*std::move(connection), {});
    const auto send_refusal = [&](const rpc::Frame& frame) -> Result<> {
      const Error refusal = decode_versioned<Bytes>(2, frame.payload).error();
      stream.send_frame({.type = rpc::FrameType::error}, encode(std::pair(12U, refusal.message)));
      return {};
    };
    std::ignore = co_await stream.read_first_frame(send_refusal);
    std::ignore = co_await stream.flush();
  }
}

using MixedVersionsTest = RecoveryFixture;

INSTANTIATE_TEST_SUITE_P(Seeds, MixedVersionsTest, testing::Values(1));

TEST_P(MixedVersionsTest, NodeDoesNotStartBesideAPeerWithAnotherProtocol) {
  create_cluster(3, 3);
  const auto get_record = [&](NodeId id) {
    return *cluster_->get_shard(0).view.get_snapshot()->find_node(id);
  };
  const topology::NodeRecord old_node = get_record(cluster_->get_node_id(1));
  const topology::NodeRecord new_node = get_record(cluster_->get_node_id(2));
  cluster_->crash_node(1);
  cluster_->crash_disk(2);
  simulation::Simulation& simulation = cluster_->get_simulation();
  Runtime& runtime = simulation.start_process(old_node.host).get_runtime();
  const auto listener = require(runtime.transport.listen(old_node.get_address(0).endpoint));
  TaskGroup tasks(runtime.executor);
  simulation.run(runtime.executor, [&]() -> Task<> {
    tasks.spawn(refuse_handshakes(*listener));
    co_return;
  });

  EXPECT_THAT(get_error_message(cluster_->try_restart_node(2)), testing::HasSubstr("another protocol"));
  cluster_->set_metadata_reachable(2, false);
  EXPECT_THAT(get_error_message(cluster_->try_restart_node(2)), testing::HasSubstr("another protocol"));
  cluster_->set_metadata_reachable(2, true);
  run_for(1s);
  EXPECT_EQ(get_record(new_node.id), new_node);

  simulation.run(runtime.executor, [&]() -> Task<> {
    listener->shut_down();
    co_await tasks.close();
  });
  cluster_->restart_node(2);
  expect_rows_on_every_node();
}

}  // namespace

}  // namespace tabletdb::test
