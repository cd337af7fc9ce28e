#include "storage/files/file_registry.h"

#include <xxhash.h>

#include "tests/storage/test_node.h"

namespace tabletdb::storage {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

using StagedFiles = std::vector<std::unique_ptr<StagedFile>>;

const BackupId pinning_backup{1, 1};

StagedFiles create_list(std::unique_ptr<StagedFile> file) {
  StagedFiles files;
  files.push_back(std::move(file));
  return files;
}

// A shard that is short of CPU time could otherwise remove only a few files in each of its turns.
TEST(FileDeletion, PassesAllSmallFilesOfAReplicaToTheFileSystemAtOnce) {
  TestNode node;
  const ReplicaPointer replica = node.create_replica();
  node.write_and_flush(replica, 90);
  const std::size_t file_count = replica->get_file_count();
  node.get_sync_points().hold("storage.before_delete_file");
  const auto removal = node.run_in_background(node.get_storage().remove_replica(replica));
  node.run_for(1s);
  EXPECT_EQ(node.get_sync_points().get_held_count("storage.before_delete_file"), file_count);
  node.get_sync_points().release_all();
  EXPECT_EQ(get_value(node.wait_for(removal)).files.size(), file_count);
}

// A source replica with one file on shard 0, and a pin of that file.
class FileTransfer : public testing::Test {
 protected:
  FileTransfer() {
    node.write_and_flush(source, 1, 100);
    file = std::move(get_value(source->get_exporter().take_snapshot(FileHolder::stream)).files.at(0));
    contents = get_value(node.run(file->read(0, mebibyte)));
  }

  ReplicaPointer create_destination(std::size_t shard_index, TabletRange range = {}) {
    ReplicaPointer destination = node.create_replica(range, shard_index);
    node.get_model(destination->get_descriptor().incarnation) =
        node.get_model(source->get_descriptor().incarnation);
    return destination;
  }
  std::unique_ptr<StagedFile> stage_copy(std::size_t shard_index) {
    return get_value(node.run(node.stage_copy(*file, shard_index)));
  }
  Result<> attach(const ReplicaPointer& destination, std::unique_ptr<StagedFile> staged) {
    return node.run(ReplicaImporter(*destination).attach_files(create_list(std::move(staged))));
  }
  void expect_survives_restart(const ReplicaPointer& destination) {
    file.reset();
    EXPECT_TRUE(node.has_consistent_space());
    node.crash_and_restart();
    EXPECT_TRUE(node.matches_model(destination));
    EXPECT_TRUE(node.has_consistent_space());
  }

  TestNode node{{.shard_count = 2}};
  ReplicaPointer source = node.create_replica();
  std::optional<FilePin> file;
  Bytes contents;
};

TEST_F(FileTransfer, AttachedCopyKeepsItsIdAndCountsSeparately) {
  const ReplicaPointer destination = create_destination(1);
  ASSERT_THAT(attach(destination, stage_copy(1)), IsOk());
  EXPECT_TRUE(node.get_disk().has_file(fmt::format("/node/shard-1/data/{}.sst", file->get_info().id)));
  expect_survives_restart(destination);
}

TEST_F(FileTransfer, HardLinkCountsOnceUntilBothNamesAreGone) {
  const ReplicaPointer destination = create_destination(1);
  const std::uint64_t used_bytes = node.get_budget().get_used_bytes();
  auto staged = get_value(node.run(node.get_storage(1).stage_link(file->get_info(), file->get_path())));
  ASSERT_THAT(attach(destination, std::move(staged)), IsOk());
  EXPECT_EQ(node.get_budget().get_used_bytes(), used_bytes);
  expect_survives_restart(destination);
  get_value(node.run(node.get_storage().remove_replica(node.find_successor(source))));
  EXPECT_EQ(node.get_budget().get_used_bytes(), used_bytes);
  EXPECT_TRUE(node.has_consistent_space());
}

// R23
TEST_F(FileTransfer, UnattachedFileIsDeletedAtOnceOrAtBoot) {
  std::ignore = stage_copy(1);
  node.run_for(10ms);
  EXPECT_EQ(node.list_data_files().size(), 1);

  auto staged = stage_copy(1);
  node.get_process().kill();
  staged.reset();
  file.reset();
  node.stop();
  EXPECT_EQ(node.list_data_files().size(), 2);
  ASSERT_THAT(node.start(), IsOk());
  EXPECT_EQ(node.list_data_files().size(), 1);
}

// The kernel reports the error of a write-back once, so the final sync would succeed.
TEST_F(FileTransfer, LargeFileIsWrittenBackAsItGrowsAndAFailureIsFinal) {
  std::size_t write_back_count = 0;
  node.get_disk().set_fault_hook([&](std::string_view operation, const std::string&) -> Result<> {
    if (operation == "write_back" && ++write_back_count == 3) {
      return make_error(ErrorCode::io, "injected");
    }
    return {};
  });
  FileInfo info = file->get_info();
  info.size_bytes = 5 * mebibyte;
  const auto staged = get_value(node.run(node.get_storage(1).stage_file(info)));
  const Bytes chunk(mebibyte, 'x');
  EXPECT_THAT(node.run(staged->append(chunk + chunk + "x")), IsOk());
  EXPECT_EQ(write_back_count, 2);
  EXPECT_THAT(node.run(staged->append(chunk)), FailsWith(ErrorCode::io));
  EXPECT_THAT(node.run(staged->append("x")), FailsWith(ErrorCode::io));
}

TEST_F(FileTransfer, EvictsTheCachedPagesOfAFileThatIsSmallerThanOneWriteBack) {
  const Bytes bytes(mebibyte / 2, 'x');
  FileInfo info = file->get_info();
  info.size_bytes = bytes.size();
  info.checksum = XXH3_64bits(bytes.data(), bytes.size());
  const auto staged = get_value(node.run(node.get_storage(1).stage_file(info)));
  EXPECT_THAT(node.run(staged->append(bytes)), IsOk());
  std::size_t write_back_count = 0;
  node.get_disk().set_fault_hook([&](std::string_view operation, const std::string&) -> Result<> {
    write_back_count += operation == "write_back" ? 1 : 0;
    return {};
  });
  EXPECT_THAT(node.run(staged->finish()), IsOk());
  node.clear_faults();
  EXPECT_EQ(write_back_count, 1);
}

TEST_F(FileTransfer, RefusesDamagedIncompleteAndMisplacedFiles) {
  const auto stage = [&](BytesView bytes) {
    auto staged = get_value(node.run(node.get_storage(1).stage_file(file->get_info())));
    get_value(node.run(staged->append(bytes)));
    return staged;
  };
  EXPECT_THAT(node.run(stage(contents)->append("x")), FailsWith(ErrorCode::corruption));
  EXPECT_THAT(node.run(stage(contents.substr(1))->finish()), FailsWith(ErrorCode::corruption));
  EXPECT_THAT(node.run(stage(Bytes(contents.size(), 'x'))->finish()), FailsWith(ErrorCode::corruption));
  EXPECT_THAT(attach(create_destination(1), stage(contents)), FailsWith(ErrorCode::invalid_argument));
  EXPECT_THAT(attach(create_destination(1, {1, 0}), stage_copy(1)), FailsWith(ErrorCode::invalid_argument));

  auto staged = stage(contents);
  node.fail_operations("sync", "/data/", 1);
  EXPECT_THAT(node.run(staged->finish()), FailsWith(ErrorCode::io));
  EXPECT_THAT(node.run(staged->finish()), FailsWith(ErrorCode::io));
  staged.reset();
  EXPECT_TRUE(node.has_consistent_space());
}

TEST_F(FileTransfer, ReturningFileReusesTheCopyThatABackupHolds) {
  node.add_backup_pins(pinning_backup, source);
  get_value(node.run(node.get_storage().remove_replica(source)));
  const ReplicaPointer destination = create_destination(0);
  ASSERT_THAT(attach(destination, stage_copy(0)), IsOk());
  EXPECT_EQ(node.get_sync_points().get_hit_count("storage.stage.reused_file"), 1);
  EXPECT_THAT(node.get_durable_pins().list_pins(), ElementsAre(Field(&DurablePin::state, FileState::live)));
  get_value(node.run(node.get_durable_pins().release_pins(pinning_backup, {file->get_info().id})));
  expect_survives_restart(destination);
}

TEST_F(FileTransfer, ReturningFileReplacesADamagedCopy) {
  node.get_disk().flip_bit(file->get_path(), 100);
  const ReplicaPointer destination = create_destination(0);
  auto staged = get_value(node.run(node.get_storage().stage_file(file->get_info())));
  get_value(node.run(staged->append(contents)));
  get_value(node.run(staged->finish()));
  ASSERT_THAT(attach(destination, std::move(staged)), IsOk());
  expect_survives_restart(destination);
}

TEST_F(FileTransfer, RetriedTransferOverlapsTheFirstAndItsDeletion) {
  const ReplicaPointer destination = create_destination(1);
  for (int attempt = 0; attempt < 30; ++attempt) {
    const auto first = node.run_in_background(node.stage_copy(*file, 1));
    const auto second = node.run_in_background(node.stage_copy(*file, 1));
    EXPECT_THAT(node.wait_for(first), IsOk());
    EXPECT_THAT(node.wait_for(second), IsOk());
  }
  ASSERT_THAT(attach(destination, stage_copy(1)), IsOk());
  ASSERT_THAT(attach(destination, stage_copy(1)), IsOk());
  EXPECT_EQ(destination->get_file_count(), 1);
  expect_survives_restart(destination);
}

TEST_F(FileTransfer, ImportKeepsOnlyTheReplicasRange) {
  const TabletRange range{2, 1};
  const ReplicaPointer destination = create_destination(1, range);
  std::erase_if(node.get_model(destination->get_descriptor().incarnation),
                [&](const auto& entry) { return !range.contains(entry.first.token); });
  get_value(node.run(destination->begin_split()));
  ASSERT_THAT(
      node.run(import_files(*destination, node.get_storage(1).get_budget(), create_list(stage_copy(1)))),
      IsOk());
  EXPECT_TRUE(destination->is_split_ready());
  expect_survives_restart(destination);
}

// R35
TEST(BackupPins, OutliveCompactionRemovalAndRestartAndAreReleasedOneByOne) {
  TestNode node;
  const std::array replicas = {node.create_replica(), node.create_replica(), node.create_replica()};
  for (const ReplicaPointer& replica : replicas) {
    node.write_and_flush(replica, 1);
    node.add_backup_pins(pinning_backup, replica);
    node.add_backup_pins(pinning_backup, replica);
    EXPECT_TRUE(replica->get_activity().has_durable_pins);
  }
  node.run_major_compaction(replicas[0]);
  const auto notification =
      node.run_in_background(node.get_durable_pins().get_change_condition().wait_until([&] {
        return std::ranges::contains(node.get_durable_pins().list_pins(), FileState::cleaned_up,
                                     &DurablePin::state);
      }));
  get_value(node.run(node.get_storage().remove_replica(replicas[1])));
  EXPECT_EQ(node.wait_for(notification), WaitStatus::ready);

  for (int run = 0; run < 2; ++run) {
    EXPECT_THAT(node.get_durable_pins().list_pins(),
                testing::UnorderedElementsAre(Field(&DurablePin::state, FileState::compacted),
                                              Field(&DurablePin::state, FileState::cleaned_up),
                                              Field(&DurablePin::state, FileState::live)));
    EXPECT_EQ(node.get_file_registry().get_space_usage().pinned_bytes, 2 * block_bytes);
    node.crash_and_restart();
  }
  for (const DurablePin& pin : node.get_durable_pins().list_pins()) {
    get_value(node.run(node.get_file_registry().try_pin(pin.file.id, FileHolder::durable_pin)->read(0, 10)));
    const std::uint64_t used_bytes = node.get_disk().get_used_bytes();
    ASSERT_THAT(node.run(node.get_durable_pins().release_pins(pinning_backup, {pin.file.id, FileId{}})),
                IsOk());
    EXPECT_EQ(used_bytes - node.get_disk().get_used_bytes(), pin.state == FileState::live ? 0 : block_bytes);
  }
  node.crash_and_restart();
  EXPECT_THAT(node.get_durable_pins().list_pins(), IsEmpty());
}

// R32
TEST(FileRegistry, KeepsABoundedNumberOfDescriptorsOpen) {
  TestNode node({.max_open_file_count = 4});
  const ReplicaPointer replica = node.create_replica();
  node.write_and_flush(replica, 20);
  EXPECT_TRUE(node.matches_model(replica));
  // The space of an unlinked file stays in use while it is open.
  const std::uint64_t used_bytes = node.get_disk().get_used_bytes();
  for (const std::string& path : node.list_data_files()) {
    get_value(node.run(node.get_runtime().file_system.remove_file(path)));
  }
  EXPECT_EQ(used_bytes - node.get_disk().get_used_bytes(), 16 * block_bytes);
}

TEST(FileRegistry, FailedDeletionIsRetried) {
  TestNode node;
  const ReplicaPointer replica = node.create_replica();
  node.write_and_flush(replica, 1);
  node.fail_operations("remove", "/data/", 3);
  ASSERT_THAT(node.run(node.get_storage().remove_replica(replica)), IsOk());
  EXPECT_EQ(node.get_file_registry().get_space_usage().deleting_bytes, block_bytes);
  EXPECT_TRUE(node.run_until([&] { return node.list_data_files().empty(); }));
}

TEST(FileRegistry, MissingFileFailsOnlyItsReplica) {
  TestNode node;
  const ReplicaPointer damaged_replica = node.create_replica();
  node.write_and_flush(damaged_replica, 1);
  get_value(node.run(node.get_runtime().file_system.remove_file(node.list_data_files().at(0))));
  const ReplicaPointer replica = node.create_replica();
  node.write_and_flush(replica, 1);
  node.crash_and_restart();
  EXPECT_TRUE(node.matches_model(replica));
  EXPECT_THAT(node.run(node.find_successor(damaged_replica)->read({})), FailsWith(ErrorCode::corruption));
}

TEST(FileDamage, AFileThatCannotBeOpenedIsDamagedUntilItCan) {
  TestNode node;
  const ReplicaPointer original = node.create_replica();
  node.write_and_flush(original, 1);
  node.crash_and_restart();
  const ReplicaPointer replica = node.find_successor(original);
  node.fail_operations("open", ".sst");
  EXPECT_FALSE(node.run(replica->get_exporter().verify_files({})));
  ASSERT_TRUE(node.run_until([&] { return replica->is_corrupt(); }));
  node.clear_faults();
  EXPECT_TRUE(node.run_until([&] { return !replica->is_corrupt(); }));
}

TEST(FileDamage, AnUnreadableFileIsCorruptOnlyOnceItFailsItsChecksum) {
  TestNode node;
  const ReplicaPointer replica = node.create_replica();
  node.write_and_flush(replica, 1);
  const FilePin file =
      std::move(get_value(replica->get_exporter().take_snapshot(FileHolder::reader)).files.at(0));
  node.get_disk().flip_bit(file.get_path(), 100);
  node.fail_operations("read", ".sst");
  EXPECT_FALSE(node.run(file.verify({})));
  ASSERT_TRUE(node.run_until([&] { return file.is_damaged(); }));
  EXPECT_THAT(file.check_damage(), FailsWith(ErrorCode::io, ""));
  node.clear_faults();
  node.run_for(11s);
  EXPECT_THAT(file.check_damage(), FailsWith(ErrorCode::corruption, "checksum"));
}

TEST(FileDamage, ATransientErrorAtBootDamagesNoFile) {
  TestNode node;
  const ReplicaPointer original = node.create_replica();
  node.write_and_flush(original, 2);
  node.fail_operations("stat", ".sst");
  node.crash_and_restart();
  node.clear_faults();
  const ReplicaPointer replica = node.find_successor(original);
  ASSERT_FALSE(replica->is_corrupt());
  EXPECT_TRUE(node.has_consistent_space());
  node.add_backup_pins(pinning_backup, replica);
  node.run_major_compaction(replica);
  EXPECT_TRUE(node.matches_model(replica));
  EXPECT_TRUE(node.has_consistent_space());
}

}  // namespace
}  // namespace tabletdb::storage
