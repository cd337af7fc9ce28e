// Damages each stored file of a node that has the only replica, so that no other copy can hide a loss.
#include <set>

#include "tests/server/recovery_fixture.h"

namespace tabletdb::test {

namespace {

enum class Damage : std::uint8_t { flip_bit, zero_sector, zero_rest, truncate };

class FileDamageTest : public RecoveryFixture {
 protected:
  using DiskImage = simulation::SimulatedDisk::Image;

  // Has SSTables, reused and partly filled segments, and rows that are only in the log.
  void SetUp() override {
    cluster_.emplace(
        ClusterOptions{.seed = GetParam(), .node_count = 1, .disk_capacity_bytes = 32 * mebibyte});
    table_ = cluster_->create_table("rows", 1, 2);
    for (int round = 0; round < 3; ++round) {
      cluster_->restart_node(0);
      write_new_rows();
      if (round == 0 || (round == 2 && GetParam() % 2 == 0)) {
        flush_shard(0, 0);
        flush_shard(0, 1);
      }
    }
    write_new_rows();
    run_for(300ms);
    cluster_->crash_node(0);
    image_ = cluster_->get_disk(0).create_image();
    metadata_ = cluster_->get_metadata_server().create_snapshot();
    // The node must find the damage without the positions in etcd.
    metadata_.values.erase(topology::format_key(topology::position_prefix, cluster_->get_node_id(0)));
    id_ = cluster_->get_node_id(0);
  }

  // Either the start fails and changes no file, or every read fails or is right, and no SSTable is lost.
  void expect_no_silent_loss(const DiskImage& image) {
    cluster_->replace_disk(0, image);
    run_for(100ms);
    cluster_->get_metadata_server().restore_snapshot(metadata_);
    simulation::SimulatedDisk& disk = cluster_->get_disk(0);
    const DiskImage before = disk.create_image();
    if (!cluster_->try_restart_node(0)) {
      ASSERT_TRUE(cluster_->get_start_error(0));
      const DiskImage after = disk.create_image();
      EXPECT_TRUE(after.inode_numbers == before.inode_numbers && after.contents == before.contents);
      ++refusal_count_;
      return;
    }
    EXPECT_EQ(cluster_->get_node_id(0), id_);
    const auto rows = cluster_->run([&](server::Shard& shard) { return read_rows(shard, table_); });
    bool has_damaged_sstable = false;
    for (const auto& [path, number] : image_.inode_numbers) {
      if (path.ends_with(".sst")) {
        const bool is_intact =
            image.inode_numbers.contains(path) && image.contents.at(number) == image_.contents.at(number);
        has_damaged_sstable |= !is_intact;
        EXPECT_TRUE(!is_intact || rows || disk.has_file(path)) << path;
      }
    }
    EXPECT_TRUE(rows ? *rows == rows_ : has_damaged_sstable);
    success_count_ += rows ? 1 : 0;
  }

  // In each header field, the first frame, the last frame, the unused end, and at random.
  std::set<std::size_t> choose_offsets(const Bytes& contents) {
    const std::size_t used_bytes = contents.find_last_not_of('\0') + 1;
    std::set<std::size_t> offsets{0, contents.size() - 1};
    if (used_bytes > 0) {
      Random& random = cluster_->get_simulation().get_random();
      offsets.insert({4, 8, 40, 260, used_bytes - 1, random() % used_bytes, random() % used_bytes});
    }
    offsets.erase(offsets.lower_bound(contents.size()), offsets.end());
    return offsets;
  }

  static void apply_damage(Bytes& contents, Damage damage, std::size_t offset) {
    const std::size_t size = contents.size();
    if (damage == Damage::flip_bit) {
      contents[offset] ^= 1;
    } else if (damage == Damage::zero_sector) {
      contents.replace(offset / 512 * 512, 512, 512, '\0').resize(size);
    } else {
      contents.resize(offset);
      contents.resize(damage == Damage::truncate ? offset : size);
    }
  }

  [[nodiscard]] DiskImage remove_path(const std::string& path) const {
    DiskImage image = image_;
    std::erase_if(image.inode_numbers, [&](const auto& entry) { return entry.first.starts_with(path); });
    std::erase_if(image.directories, [&](const std::string& entry) { return entry.starts_with(path); });
    return image;
  }

  DiskImage image_;
  topology::SimulatedMetadataServer::Snapshot metadata_;
  NodeId id_;
  std::size_t refusal_count_ = 0;
  std::size_t success_count_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, FileDamageTest, testing::Range<std::uint64_t>(1, 3));

TEST_P(FileDamageTest, DamagedFileGivesNoWrongAnswer) {
  for (const auto& [path, number] : image_.inode_numbers) {
    for (const std::size_t offset : choose_offsets(image_.contents.at(number))) {
      for (const Damage damage :
           {Damage::flip_bit, Damage::zero_sector, Damage::zero_rest, Damage::truncate}) {
        SCOPED_TRACE(fmt::format("damage {} at offset {} of {}", std::to_underlying(damage), offset, path));
        DiskImage image = image_;
        apply_damage(image.contents.at(number), damage, offset);
        if (image.contents.at(number) != image_.contents.at(number)) {
          expect_no_silent_loss(image);
        }
      }
    }
  }
  EXPECT_GT(refusal_count_, 100);
  EXPECT_GT(success_count_, 50);
}

TEST_P(FileDamageTest, MissingFileOrDirectoryGivesNoWrongAnswer) {
  auto paths = image_.directories;
  paths.append_range(image_.inode_numbers | std::views::keys);
  paths.insert(paths.end(), {"/data/shard-", "/data/shard-0/manifest-", "/data/records-"});
  for (const std::string& path : paths) {
    SCOPED_TRACE(path);
    expect_no_silent_loss(remove_path(path));
  }
  EXPECT_GT(refusal_count_, 40);
}

TEST_P(FileDamageTest, NodeStartsOnceTheMissingFileIsBack) {
  const std::string path = "/data/shard-1/log/segment-01";
  cluster_->replace_disk(0, remove_path(path));
  EXPECT_THAT(get_error_message(cluster_->try_restart_node(0)), testing::HasSubstr(path + " is missing"));
  DiskImage image = cluster_->get_disk(0).create_image();
  image.contents[image.inode_numbers[path] = 0] = image_.contents.at(image_.inode_numbers.at(path));
  cluster_->replace_disk(0, image);
  cluster_->restart_node(0);
  expect_rows_on_every_node();
}

TEST_P(FileDamageTest, AcceptedDamageIsNotReportedAgain) {
  DiskImage image = image_;
  apply_damage(image.contents.at(image.inode_numbers.at("/data/shard-0/log/segment-00")), Damage::zero_sector,
               0);
  cluster_->replace_disk(0, image);
  EXPECT_THAT(get_error_message(cluster_->try_restart_node(0)), testing::HasSubstr("--accept-rollback"));
  cluster_->configure_node(0, [](auto& options) { options.accept_rollback = true; });
  cluster_->restart_node(0);
  cluster_->configure_node(0, {});
  cluster_->restart_node(0);
  const RowMap rows = cluster_->read_all_rows(table_);
  EXPECT_TRUE(std::ranges::includes(rows_, rows));
  EXPECT_GT(rows.size(), rows_.size() / 2);
}

}  // namespace

}  // namespace tabletdb::test
