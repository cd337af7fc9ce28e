#include "tests/storage/test_node.h"

namespace tabletdb::storage {
namespace {

TEST(Split, ChildrenOwnTheirHalvesAndInheritTheState) {
  TestNode node;
  const ReplicaPointer replica = node.create_replica({2, 1});
  get_value(node.run(replica->raise_fence(4)));
  node.write_and_flush(replica, 3);
  node.write_rows(replica, 20);
  node.complete_split(replica);
  EXPECT_THAT(node.run(replica->read({})), FailsWith(ErrorCode::closed));
  EXPECT_THAT(node.run(node.get_storage().remove_replica(replica)), FailsWith(ErrorCode::closed));

  for (int run = 0; run < 2; ++run) {
    const std::vector<ReplicaPointer> children = node.get_storage().list_replicas();
    ASSERT_EQ(children.size(), 2);
    for (const auto& [side, child] : std::views::enumerate(children)) {
      const ReplicaDescriptor& descriptor = child->get_descriptor();
      EXPECT_EQ(descriptor.range, replica->get_descriptor().range.get_child(side));
      EXPECT_EQ(descriptor.fence, 4);
      EXPECT_EQ(descriptor.record_version, 9);
      const ReadResult result =
          get_value(node.run(child->read({.first_token = descriptor.range.get_first_token()})));
      EXPECT_EQ(result.stopped_at, ReadPosition{descriptor.range.get_last_token()});
      for (const Partition& partition : result.partitions) {
        EXPECT_TRUE(descriptor.range.contains(partition.key.token));
      }
    }
    EXPECT_TRUE(node.matches_model(replica));
    node.crash_and_restart();
  }
  EXPECT_TRUE(node.has_consistent_space());
}

TEST(Split, FilesInOneHalfAreReassignedWithoutRewriting) {
  TestNode node;
  const ReplicaPointer replica = node.create_replica();
  node.write_and_flush(replica, 4, 200, 1000);
  node.run_major_compaction(replica);
  const std::vector<std::string> paths = node.list_data_files();
  ASSERT_GE(paths.size(), 4);
  node.complete_split(replica);
  EXPECT_EQ(node.list_data_files(), paths);
  EXPECT_TRUE(node.matches_model(replica));
}

TEST(Split, FlushOfOneChildKeepsTheOtherChildsRecords) {
  TestNode node;
  const ReplicaPointer replica = node.create_replica();
  node.write_rows(replica, 50);
  node.complete_split(replica);
  node.complete_split(node.find_successor(replica));
  node.flush(node.find_successor(replica));
  node.crash_and_restart();
  EXPECT_TRUE(node.matches_model(replica));
}

TEST(Split, ChildrenDoNotReplayWhatTheParentFlushed) {
  TestNode node;
  const ReplicaPointer replica = node.create_replica();
  node.write_and_flush(replica, 1);
  node.complete_split(replica);
  node.crash_and_restart();
  EXPECT_EQ(node.get_storage().get_statistics().memtable_bytes, 0);
}

// R8, R9
TEST(Split, ReadinessSurvivesARestartAndNothingEntersTheParentAfterIt) {
  TestNode node;
  const ReplicaPointer source = node.create_replica();
  node.write_and_flush(source, 1);
  ReplicaPointer replica = node.create_replica();
  node.write_and_flush(replica, 2);
  get_value(node.run(replica->begin_split()));
  EXPECT_THAT(node.run(node.get_storage().finish_split(replica, 2)), FailsWith(ErrorCode::invalid_argument));
  node.crash_and_restart();
  replica = node.find_successor(replica);
  EXPECT_TRUE(replica->is_splitting());
  EXPECT_FALSE(replica->is_split_ready());

  replica->get_compactions().set_paused(false);
  ASSERT_TRUE(node.run_until([&] { return replica->is_split_ready(); }));
  node.write_rows(replica, 20);
  node.crash_and_restart();
  replica = node.find_successor(replica);
  node.flush(replica);
  const ReplicaSnapshot snapshot =
      get_value(node.find_successor(source)->get_exporter().take_snapshot(FileHolder::stream));
  std::vector<std::unique_ptr<StagedFile>> files;
  files.push_back(get_value(node.run(node.stage_copy(snapshot.files.at(0)))));
  EXPECT_THAT(node.run(ReplicaImporter(*replica).attach_files(std::move(files))),
              FailsWith(ErrorCode::invalid_argument));
  EXPECT_TRUE(replica->is_split_ready());
  EXPECT_TRUE(node.matches_model(replica));
}

// R10, R11
TEST(Split, CancelsItsMajorCompactionAndIsNotQueuedBehindOthers) {
  TestNode node;
  node.get_storage().set_compaction_rate(100 * kibibyte);
  std::vector<ReplicaPointer> replicas;
  for (int index = 0; index < 8; ++index) {
    replicas.push_back(node.create_replica());
    node.write_and_flush(replicas.back(), 2, index == 0 ? 20 : 300, 1000);
  }
  for (const ReplicaPointer& replica : replicas) {
    replica->get_compactions().set_paused(false);
    replica->get_compactions().request_major();
  }
  ASSERT_TRUE(node.run_until([&] { return replicas[0]->get_activity().is_major_compacting; }));

  const TimePoint start_time = node.get_time();
  node.complete_split(replicas[0]);
  EXPECT_LT(node.get_time() - start_time, 10s);
  EXPECT_EQ(node.get_storage().get_statistics().cancelled_compaction_count, 1);
  const ReplicaPointer child = node.find_successor(replicas[0]);
  EXPECT_TRUE(child->get_compactions().is_major_pending());
  EXPECT_TRUE(replicas[1]->get_compactions().is_major_pending());

  node.get_storage().set_compaction_rate(0);
  EXPECT_TRUE(node.run_until([&] { return !child->get_compactions().is_major_pending(); }));
  EXPECT_TRUE(node.matches_model(child));
}

}  // namespace
}  // namespace tabletdb::storage
