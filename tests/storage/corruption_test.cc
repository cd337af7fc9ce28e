#include "tests/storage/test_node.h"

namespace tabletdb::storage {
namespace {

Task<WaitStatus> wait_for_notification(Condition& condition) { co_return co_await condition.wait(); }

class Corruption : public testing::Test {
 protected:
  Corruption() {
    node.write_and_flush(replica, 1);
    path = node.list_data_files().at(0);
    node.write_and_flush(replica, 7);
    node.write_and_flush(intact_replica, 2);
    notification =
        node.run_in_background(wait_for_notification(node.get_storage().get_corruption_condition()));
    node.run_for(1ms);
  }
  ~Corruption() override { node.get_storage().get_corruption_condition().notify_all(); }

  void remove_file() { get_value(node.run(node.get_runtime().file_system.remove_file(path))); }

  void truncate_file() {
    const Bytes contents = get_value(node.get_disk().get_file_contents(path));
    get_value(node.run(write_file_atomically(node.get_runtime().file_system, path, contents.substr(0, 500))));
  }

  void restart() {
    node.get_storage().get_corruption_condition().notify_all();
    node.crash_and_restart();
    notification.reset();
    replica = node.find_successor(replica);
    intact_replica = node.find_successor(intact_replica);
  }

  void expect_only_replica_is_lost() {
    EXPECT_TRUE(replica->is_corrupt());
    const std::vector<std::string> paths = node.list_data_files();
    const std::uint64_t read_bytes = node.get_disk().get_read_bytes();
    replica->get_compactions().set_paused(false);
    node.run_for(60s);
    EXPECT_TRUE(!notification || notification->has_value());
    EXPECT_EQ(node.list_data_files(), paths);
    EXPECT_EQ(node.get_disk().get_read_bytes(), read_bytes);
    node.write_and_flush(replica, 1);

    node.run_major_compaction(intact_replica);
    EXPECT_FALSE(intact_replica->is_corrupt());
    EXPECT_TRUE(node.matches_model(intact_replica));
    get_value(node.run(node.get_storage().remove_replica(replica)));
    EXPECT_TRUE(node.has_consistent_space());
  }

  TestNode node;
  ReplicaPointer replica = node.create_replica();
  ReplicaPointer intact_replica = node.create_replica();
  std::string path;
  Outcome<WaitStatus> notification;
};

TEST_F(Corruption, ReadFindsAFlippedBit) {
  node.get_disk().flip_bit(path, 100);
  EXPECT_FALSE(replica->is_corrupt());
  EXPECT_THAT(node.run(replica->read({})), FailsWith(ErrorCode::corruption));
  expect_only_replica_is_lost();
}

TEST_F(Corruption, CompactionFindsADamagedFooter) {
  node.get_disk().flip_bit(path, node.get_disk().get_file_status(path)->size_bytes - 1);
  replica->get_compactions().set_paused(false);
  node.run_for(1s);
  expect_only_replica_is_lost();
}

TEST_F(Corruption, StreamFindsATruncatedFile) {
  truncate_file();
  for (const FilePin& file : get_value(replica->get_exporter().take_snapshot(FileHolder::stream)).files) {
    EXPECT_EQ(node.run(file.read(0, mebibyte)).has_value(), file.get_path() != path);
  }
  expect_only_replica_is_lost();
}

TEST_F(Corruption, VerificationFindsAFlippedBitBehindTheCache) {
  EXPECT_THAT(node.run(replica->get_exporter().verify_files({})), IsOk());
  ASSERT_TRUE(node.matches_model(replica));
  node.get_disk().flip_bit(path, 100);
  EXPECT_THAT(node.run(replica->get_exporter().verify_files({})), FailsWith(ErrorCode::corruption));
  expect_only_replica_is_lost();
}

TEST_F(Corruption, VerificationFindsAMissingFileThatIsStillOpen) {
  ASSERT_TRUE(node.matches_model(replica));
  remove_file();
  EXPECT_THAT(node.run(replica->get_exporter().verify_files({})), FailsWith(ErrorCode::corruption));
  expect_only_replica_is_lost();
}

TEST_F(Corruption, ReadFindsAMissingFile) {
  remove_file();
  EXPECT_THAT(node.run(replica->read({})), FailsWith(ErrorCode::corruption));
  expect_only_replica_is_lost();
}

TEST_F(Corruption, BootFindsAMissingFile) {
  remove_file();
  node.write_and_flush(intact_replica, 1);
  restart();
  expect_only_replica_is_lost();
}

TEST_F(Corruption, BootFindsATruncatedFile) {
  truncate_file();
  restart();
  expect_only_replica_is_lost();
}

TEST_F(Corruption, OnlyAPersistentReadErrorCounts) {
  node.fail_operations("read", path);
  EXPECT_THAT(node.run(replica->read({})), FailsWith(ErrorCode::io));
  node.run_for(5s);
  node.clear_faults();
  node.run_for(60s);
  EXPECT_FALSE(replica->is_corrupt());
  node.fail_operations("read", path);
  EXPECT_THAT(node.run(replica->read({})), FailsWith(ErrorCode::io));
  node.run_for(15s);
  expect_only_replica_is_lost();
}

TEST_F(Corruption, ReplicaRecoversAndCompactsWhenReadErrorsEnd) {
  node.fail_operations("read", path);
  EXPECT_THAT(node.run(replica->read({})), FailsWith(ErrorCode::io));
  node.run_for(15s);
  ASSERT_TRUE(replica->is_corrupt());
  replica->get_compactions().request_major();
  replica->get_compactions().set_paused(false);
  node.run_for(1s);
  node.clear_faults();
  node.run_for(30s);
  EXPECT_FALSE(replica->is_corrupt());
  EXPECT_FALSE(replica->get_compactions().is_major_pending());
  EXPECT_TRUE(node.matches_model(replica));
}

}  // namespace
}  // namespace tabletdb::storage
