// The scrub finds damage in files that nothing else reads.
#include "tests/storage/test_node.h"

namespace tabletdb::storage {
namespace {

constexpr Duration test_scrub_period = 8h;

class Scrub : public testing::Test {
 protected:
  std::uint64_t get_scrubbed_bytes() { return node.get_storage().get_statistics().scrubbed_bytes; }
  std::size_t count_damaged_files() {
    return node.get_file_registry().get_damage_monitor().list_damaged_files().size();
  }

  TestNode node{{.scrub_period = test_scrub_period}};
  ReplicaPointer replica = node.create_replica();
};

TEST_F(Scrub, ReadsEachIntactFileOnceInAPeriod) {
  node.write_and_flush(replica, 40);
  node.write_and_flush(replica, 1, 300, 2000);
  std::uint64_t live_bytes = 0;
  for (const FileInfo& file : node.list_live_files(replica)) {
    live_bytes += file.size_bytes;
  }
  node.run_for(1h);
  const std::uint64_t start_bytes = get_scrubbed_bytes();
  node.run_for(test_scrub_period);
  EXPECT_EQ(get_scrubbed_bytes() - start_bytes, live_bytes);
  EXPECT_FALSE(replica->is_corrupt());
}

TEST_F(Scrub, FindsAFlippedBitAndARemovedFileThatIsOpen) {
  node.write_and_flush(replica, 3, 300, 2000);
  ASSERT_TRUE(node.matches_model(replica));
  const std::vector<std::string> paths = node.list_data_files();
  node.get_disk().flip_bit(paths.at(0), node.get_disk().get_file_status(paths.at(0))->size_bytes - 1);
  get_value(node.run(node.get_runtime().file_system.remove_file(paths.at(1))));
  node.run_for(test_scrub_period);
  EXPECT_TRUE(replica->is_corrupt());
  EXPECT_EQ(count_damaged_files(), 2);
}

TEST_F(Scrub, FindsAnUnreadableFile) {
  node.write_and_flush(replica, 2);
  node.fail_operations("read", node.list_data_files().at(0));
  node.run_for(test_scrub_period);
  EXPECT_EQ(count_damaged_files(), 1);
}

TEST_F(Scrub, ReachesEveryFileOfANodeThatRestartsOften) {
  node.write_and_flush(replica, 40);
  const std::vector<std::string> paths = node.list_data_files();
  for (const std::string& path : paths) {
    node.get_disk().flip_bit(path, 100);
  }
  std::set<FileId> damaged_files;
  for (Duration time{}; time < test_scrub_period; time += 40min) {
    replica.reset();
    node.stop();
    node.get_simulation().run_for(25min);
    get_value(node.start());
    node.run_for(15min);
    damaged_files.insert_range(node.get_file_registry().get_damage_monitor().list_damaged_files());
  }
  EXPECT_EQ(damaged_files.size(), paths.size());
}

TEST_F(Scrub, IsThrottledAndDoesNotDelayTheDeletionOfItsFile) {
  node.write(replica,
             create_insert(0, "row", node.create_random_bytes(280'000), {node.get_next_timestamp()}));
  node.flush(replica);
  ASSERT_TRUE(node.run_until([&] { return get_scrubbed_bytes() > 0; }, test_scrub_period));
  node.run_for(100ms);
  const std::uint64_t scrubbed_bytes = get_scrubbed_bytes();
  ASSERT_EQ(scrubbed_bytes, 256 * kibibyte);
  get_value(node.run(node.get_storage().remove_replica(replica)));
  EXPECT_THAT(node.list_data_files(), testing::IsEmpty());
  node.run_for(1min);
  EXPECT_EQ(get_scrubbed_bytes(), scrubbed_bytes);
  EXPECT_EQ(count_damaged_files(), 0);
}

}  // namespace
}  // namespace tabletdb::storage
