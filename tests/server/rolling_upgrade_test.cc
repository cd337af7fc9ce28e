#include "messages/recovery_messages.h"
#include "tests/server/recovery_fixture.h"
#include "tests/support/node_commands.h"

namespace tabletdb::test {

namespace {

using testing::AllOf;
using testing::HasSubstr;

constexpr FormatVersion new_version = newest_format_version;
constexpr FormatVersion old_version = new_version - 1;

struct NewVersionRequest {
  static constexpr std::string_view verb = "test.new_version";
  static constexpr FormatVersion first_format_version = new_version;
  using Response = Acknowledgement;
};

class RollingUpgradeTest : public RecoveryFixture {
 protected:
  using Outcome = std::shared_ptr<std::optional<Result<>>>;
  static constexpr std::size_t node_count = 4;

  void SetUp() override {
    cluster_.emplace(
        ClusterOptions{.seed = GetParam(), .node_count = node_count, .binary_version = old_version});
    table_ = cluster_->create_table("rows", 3, 8);
    write_new_rows();
  }

  Result<> try_install(std::size_t node_index, FormatVersion version) {
    cluster_->set_binary_version(version);
    return cluster_->try_restart_node(node_index);
  }

  void install_on_nodes(std::initializer_list<std::size_t> node_indexes, FormatVersion version) {
    for (const std::size_t index : node_indexes) {
      require(try_install(index, version));
      run_for(1s);
      write_new_rows();
    }
  }

  void upgrade_all_nodes() { install_on_nodes({0, 1, 2, 3}, new_version); }

  Result<> finalize(std::size_t node_index = 0) {
    return cluster_->run_on_shard(cluster_->get_shard(node_index), run_finalize_command);
  }

  // Starts the command on node 0, and returns when it is held at `sync_point`.
  Outcome begin_finalize(const std::string& sync_point) {
    server::Shard& shard = cluster_->get_shard(0);
    shard.runtime.sync_points.hold(sync_point, SyncPoints::HoldMode::cancellable, 1);
    const Outcome outcome = std::make_shared<std::optional<Result<>>>();
    spawn_detached({&shard.runtime.executor}, store_finalize_outcome(shard, outcome));
    EXPECT_TRUE(cluster_->get_simulation().run_until(
        [&] { return shard.runtime.sync_points.get_held_count(sync_point) == 1; }));
    return outcome;
  }

  Result<> finish_finalize(const std::string& sync_point, const Outcome& outcome) {
    cluster_->run_on_shard(cluster_->get_shard(0), [&](server::Shard& shard) -> Task<> {
      shard.runtime.sync_points.release(sync_point);
      co_return;
    });
    EXPECT_TRUE(cluster_->get_simulation().run_until([&] { return outcome->has_value(); }));
    return outcome->value();
  }

  topology::ClusterFormat read_stored_format() {
    const auto snapshot = cluster_->get_metadata_server().create_snapshot();
    return require(decode_stored<topology::ClusterRecord>(snapshot.values.at(Bytes(topology::cluster_key))))
        .format;
  }

  void expect_active_version(FormatVersion version) {
    EXPECT_EQ(read_stored_format().active_version, version);
    for (std::size_t index = 0; index < cluster_->get_node_count(); ++index) {
      for (std::size_t shard = 0; shard < 2 && cluster_->is_serving(index); ++shard) {
        EXPECT_EQ(cluster_->get_shard(index, shard).runtime.version_gate.get_active_version(), version)
            << "node " << index;
      }
    }
  }

  void expect_old_binary_to_change_nothing(std::size_t node_index) {
    cluster_->crash_node(node_index);
    const auto image = cluster_->get_disk(node_index).create_image();
    EXPECT_THAT(get_error_message(try_install(node_index, old_version)),
                HasSubstr(fmt::format("format version is {}, but this release reads versions 1 to {}",
                                      new_version, old_version)));
    EXPECT_TRUE(cluster_->get_disk(node_index).create_image().contents == image.contents);
  }

 private:
  static Task<> store_finalize_outcome(server::Shard& shard, Outcome outcome) {
    *outcome = co_await run_finalize_command(shard);
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, RollingUpgradeTest, testing::Values(1, 2, 3));

TEST(NewCluster, StartsAtTheNewestFormatVersion) {
  SimulatedCluster cluster;
  EXPECT_EQ(cluster.get_shard(2, 1).runtime.version_gate.get_active_version(), newest_format_version);
}

TEST_P(RollingUpgradeTest, UpgradesAfterARollback) {
  install_on_nodes({0, 1}, new_version);
  EXPECT_THAT(get_error_message(finalize()),
              AllOf(HasSubstr("node node2 supports format versions only up to"),
                    HasSubstr("node node3 supports"), HasSubstr("Nothing was changed")));
  cluster_->begin_split(table_.id, cluster_->list_tablets(table_.id).front().range);
  ASSERT_TRUE(cluster_->run_until_converged());
  install_on_nodes({1, 0}, old_version);
  upgrade_all_nodes();
  expect_active_version(old_version);
  require(finalize());
  expect_active_version(new_version);
  const topology::ClusterFormat format = read_stored_format();
  require(finalize(1));
  EXPECT_EQ(read_stored_format(), format);
  write_new_rows();
  expect_rows_on_every_node();
}

TEST_P(RollingUpgradeTest, FinalizeNamesANodeThatIsDownAndLeavesTheWayBackOpen) {
  upgrade_all_nodes();
  cluster_->crash_node(3);
  EXPECT_THAT(get_error_message(finalize()), AllOf(HasSubstr("node3"), HasSubstr("Nothing was changed")));
  require(try_install(3, old_version));
  expect_active_version(old_version);
}

TEST_P(RollingUpgradeTest, OldBinaryChangesNothingAfterFinalizeEvenWithoutEtcd) {
  upgrade_all_nodes();
  require(finalize());
  cluster_->set_metadata_reachable(3, false);
  expect_old_binary_to_change_nothing(3);
  cluster_->set_metadata_reachable(3, true);
  require(try_install(3, new_version));
  expect_active_version(new_version);
  expect_rows_on_every_node();
}

TEST_P(RollingUpgradeTest, RemovedOldNodeDoesNotFreezeRecordsThatItCannotDecode) {
  install_on_nodes({0, 1, 2}, new_version);
  cluster_->crash_node(3);
  const auto nodes = cluster_->get_shard(0).view.get_snapshot()->get_nodes() | std::views::values |
                     std::ranges::to<std::vector>();
  set_node_state(std::ranges::find(nodes, "node3", &topology::NodeRecord::name)->id,
                 topology::NodeState::removed);
  require(finalize());
  crash_all_nodes();
  auto& etcd = cluster_->get_metadata_server();
  const auto finalized = etcd.create_snapshot();
  for (const std::string& key :
       {topology::format_key(topology::table_prefix, table_.id), std::string(topology::cluster_key)}) {
    auto snapshot = finalized;
    // A simulated old binary decodes every version of this release.
    snapshot.values.at(key).front() = static_cast<char>(new_version + 1);
    etcd.restore_snapshot(std::move(snapshot));
    EXPECT_THAT(get_error_message(try_install(3, old_version)), HasSubstr("this release reads versions"));
    EXPECT_FALSE(etcd.create_snapshot().values.contains(std::string(topology::freeze_key))) << key;
  }
}

TEST_P(RollingUpgradeTest, NewValuesAreRefusedBeforeFinalize) {
  const auto call_peer = [&](server::Shard& shard) {
    const ShardAddress peer = cluster_->get_shard(1).rpc->get_local_address();
    return shard.rpc->call(peer, NewVersionRequest{});
  };
  const auto store_record = [](server::Shard& shard) {
    return shard.metadata_store->commit({.changes = {topology::encode_entry("key", NewVersionRequest{})}},
                                        {});
  };
  const auto is_refusal = HasSubstr(
      fmt::format("needs format version {}, but the cluster is at version {}", new_version, old_version));
  upgrade_all_nodes();
  EXPECT_THAT(get_error_message(cluster_->run(call_peer)), is_refusal);
  EXPECT_THAT(get_error_message(cluster_->run(store_record)), is_refusal);
  require(finalize());
  EXPECT_THAT(get_error_message(cluster_->run(call_peer)), HasSubstr("no handler"));
  EXPECT_TRUE(cluster_->run(store_record));
}

TEST_P(RollingUpgradeTest, RollbackDuringFinalizePreventsIt) {
  const std::string sync_point = "topology.require_version.before_commit";
  upgrade_all_nodes();
  const Outcome outcome = begin_finalize(sync_point);
  require(try_install(3, old_version));
  EXPECT_FALSE(finish_finalize(sync_point, outcome));
  EXPECT_EQ(read_stored_format().required_version, old_version);
  write_new_rows();
  expect_rows_on_every_node();
}

TEST_P(RollingUpgradeTest, OldNodeThatJoinsDuringFinalizeIsNotRegistered) {
  upgrade_all_nodes();
  cluster_->set_binary_version(old_version);
  // A node of a new rack waits between its check of the version and its registration.
  const std::size_t index = cluster_->begin_add_node([](auto& options) { options.rack = "other"; });
  run_for(5s);
  require(finalize());
  ASSERT_TRUE(
      cluster_->get_simulation().run_until([&] { return cluster_->get_start_error(index).has_value(); }));
  EXPECT_THAT(cluster_->get_start_error(index)->message, HasSubstr("this release reads versions"));
  run_for(1s);
  EXPECT_EQ(cluster_->get_shard(0).view.get_snapshot()->get_nodes().size(), node_count);
}

TEST_P(RollingUpgradeTest, VersionIsNotActiveUntilEveryNodeHasSavedIt) {
  const std::string sync_point = "topology.require_version.before_commit";
  upgrade_all_nodes();
  const Outcome outcome = begin_finalize(sync_point);
  cluster_->crash_node(3);
  EXPECT_THAT(get_error_message(finish_finalize(sync_point, outcome)),
              AllOf(HasSubstr("is incomplete"), HasSubstr("node3")));
  expect_active_version(old_version);
  write_new_rows();
  expect_old_binary_to_change_nothing(3);
  install_on_nodes({3}, new_version);
  require(finalize());
  expect_active_version(new_version);
  expect_rows_on_every_node();
}

TEST_P(RollingUpgradeTest, AnotherNodeCompletesAnInterruptedFinalize) {
  upgrade_all_nodes();
  const std::string sync_point = "admin.finalize.saved";
  const Outcome outcome = begin_finalize(sync_point);
  cluster_->set_metadata_reachable(0, false);
  EXPECT_FALSE(finish_finalize(sync_point, outcome));
  crash_all_nodes();
  cluster_->set_metadata_reachable(0, true);
  cluster_->set_metadata_reachable(3, false);
  expect_old_binary_to_change_nothing(3);
  cluster_->set_metadata_reachable(3, true);
  cluster_->set_binary_version(new_version);
  restart_all_nodes();
  expect_active_version(old_version);
  require(finalize(2));
  expect_active_version(new_version);
  expect_rows_on_every_node();
}

TEST_P(RollingUpgradeTest, NodeThatMissesTheActivationStillServes) {
  const std::string sync_point = "admin.finalize.saved";
  upgrade_all_nodes();
  const Outcome outcome = begin_finalize(sync_point);
  cluster_->set_metadata_reachable(3, false);
  require(finish_finalize(sync_point, outcome));
  write_new_rows();
  expect_rows_on_every_node();
  cluster_->set_metadata_reachable(3, true);
  run_for(10s);
  expect_active_version(new_version);
}

TEST_P(RollingUpgradeTest, RestoredEtcdDoesNotUndoFinalize) {
  upgrade_all_nodes();
  const auto snapshot = cluster_->get_metadata_server().create_snapshot();
  require(finalize());
  cluster_->get_metadata_server().restore_snapshot(snapshot);
  expect_old_binary_to_change_nothing(3);
  require(try_install(3, new_version));
  run_for(5s);
  require(cluster_->run([](server::Shard& shard) {
    return shard.rpc->call(shard.rpc->get_local_address(), messages::RebuildMetadataRequest{},
                           {.timeout = 60s});
  }));
  expect_active_version(new_version);
  expect_rows_on_every_node();
}

}  // namespace

}  // namespace tabletdb::test
