// Jobs whose file lists exceed the memory that the leader has for them. backup_benchmark measures the full
// size.
#include "backup/objects/file_index.h"
#include "backup/store/directory_store.h"
#include "tests/backup/backup_cluster.h"

namespace tabletdb::backup {
namespace {

constexpr std::size_t files_per_capture = 20;
constexpr std::uint64_t small_shard_memory_bytes = 2 * mebibyte;

// The files do not exist.
BackupManifest generate_manifest(std::size_t capture_count, std::uint64_t seed = 1) {
  Random random(seed);
  BackupManifest manifest{.id = BackupId::generate(random)};
  manifest.tables.emplace_back().captures.resize(capture_count);
  for (Capture& capture : manifest.tables[0].captures) {
    std::vector<storage::FileInfo> files;
    while (files.size() < files_per_capture) {
      files.push_back(
          {.id = FileId::generate(random), .run = FileId::generate(random), .checksum = random()});
    }
    capture.files = FileList(files);
  }
  return manifest;
}

Task<Result<std::vector<storage::FileInfo>>> read_all_files(const BackupManifest& manifest) {
  std::vector<storage::FileInfo> all_files;
  const auto append_files = [&](const Capture&, auto files) { all_files.append_range(files); };
  CO_RETURN_IF_ERROR(co_await visit_captures(manifest, append_files));
  co_return all_files;
}

class LargeBackup : public testing::Test {
 protected:
  std::string store_manifest(const BackupManifest& manifest) {
    std::string key = get_manifest_key(manifest.id, manifest.start_time);
    require(cluster.run([&](server::Shard& shard) {
      return write_manifest(store, key, manifest, shard.runtime.version_gate, {});
    }));
    return key;
  }
  Result<BackupManifest> read_into_spool(const std::string& key) {
    return cluster.run([&](server::Shard&) { return read_manifest(store, key, &spool, {}); });
  }
  Result<std::vector<storage::FileInfo>> read_files(const BackupManifest& manifest) {
    return cluster.run([&](server::Shard&) { return read_all_files(manifest); });
  }
  void fail_spool_operation(std::string failed_operation) {
    cluster.get_disk(0).set_fault_hook(
        [failed_operation](std::string_view operation, const std::string& path) {
          return operation == failed_operation && path.ends_with(".sst")
                     ? make_error(ErrorCode::io, "injected fault")
                     : Result<>();
        });
  }
  void TearDown() override {
    cluster.run([&](server::Shard&) { return spool.close(); });
  }

  BackupCluster cluster{{.node_count = 1,
                         .shard_count = 1,
                         .disk_capacity_bytes = 256 * mebibyte,
                         .shard_memory_bytes = small_shard_memory_bytes}};
  WriterIdentity writer{.name = "writer"};
  DirectoryStore store{cluster.get_process(0).mount_disk(cluster.get_store_disk()), test_location, writer};
  Spool spool{cluster.get_shard(0).runtime, *cluster.get_shard(0).storage};
};

TEST_F(LargeBackup, SpoolBoundsItsMemoryAndChargesTheDisk) {
  const storage::DiskBudget& budget = cluster.get_shard(0).storage->get_budget();
  const std::uint64_t initial_bytes = budget.get_used_bytes();
  const auto initial_paths = cluster.get_disk(0).list_files("/data");
  const BackupManifest manifest = generate_manifest(2000);
  const BackupManifest copy = require(read_into_spool(store_manifest(manifest)));
  EXPECT_LE(spool.get_memory_bytes(), small_shard_memory_bytes / 8);
  EXPECT_GT(budget.get_used_bytes(), initial_bytes + small_shard_memory_bytes / 2);
  EXPECT_EQ(cluster.get_disk(0).list_files("/data"), initial_paths);
  EXPECT_TRUE(require(read_files(copy)) == require(read_files(manifest)));

  fail_spool_operation("read");
  EXPECT_THAT(get_error_message(read_files(copy)), testing::HasSubstr("leader's disk"));
}

TEST(LargeBackupOnASmallDisk, SpoolPrefersAnEighthOfTheMemoryToOverHalfAPercentOfTheDisk) {
  constexpr std::uint64_t memory_bytes = 64 * mebibyte;
  constexpr std::uint64_t capacity_bytes = 100 * mebibyte;
  BackupCluster cluster({.node_count = 1,
                         .shard_count = 1,
                         .disk_capacity_bytes = capacity_bytes,
                         .shard_memory_bytes = memory_bytes});
  const storage::DiskBudget& budget = cluster.get_shard(0).storage->get_budget();
  const std::uint64_t initial_bytes = budget.get_used_bytes();
  Spool spool(cluster.get_shard(0).runtime, *cluster.get_shard(0).storage);
  const auto append_bytes = [&](std::uint64_t byte_count) {
    for (std::uint64_t offset = 0; offset < byte_count; offset += 64 * kibibyte) {
      std::ignore = spool.append(Bytes(64 * kibibyte, 'x'));
      require(cluster.run([&](server::Shard&) { return spool.spill(); }));
    }
  };
  append_bytes(memory_bytes / 8);
  EXPECT_EQ(budget.get_used_bytes() - initial_bytes, capacity_bytes / 200);

  append_bytes(memory_bytes / 8);
  EXPECT_LE(spool.get_memory_bytes(), memory_bytes / 8);
  cluster.run([&](server::Shard&) { return spool.close(); });
}

TEST_F(LargeBackup, SpoolWithoutADiskUsesAQuarterOfTheMemory) {
  fail_spool_operation("write");
  const BackupManifest manifest = generate_manifest(350);
  const std::string key = store_manifest(manifest);
  EXPECT_TRUE(require(read_files(require(read_into_spool(key)))) == require(read_files(manifest)));
  EXPECT_THAT(get_error_message(read_into_spool(key)), testing::HasSubstr("injected fault"));
}

TEST_F(LargeBackup, BackupVerificationAndRestoreUseTheDisk) {
  const TableSchema schema = cluster.create_table("events", 1, 4096, make_unsplit_options());
  const RowMap rows = generate_rows(0, 12'000, 10);
  cluster.write_rows(schema, rows);
  std::size_t block_count = 0;
  const auto expect_spool_use = [&] {
    EXPECT_GT(cluster.count_hits("backup.spool_block_written"), block_count);
    block_count = cluster.count_hits("backup.spool_block_written");
  };
  const BackupId backup = cluster.start_backup();
  cluster.expect_complete(backup);
  expect_spool_use();
  EXPECT_EQ(cluster.verify_backup(backup).state, JobState::complete);
  expect_spool_use();
  EXPECT_TRUE(cluster.restore_rows("events") == rows);
  expect_spool_use();
}

TEST_F(LargeBackup, BackupWaitsWhileTheDiskHasNoSpaceForItsFileLists) {
  const TableSchema schema = cluster.create_table("events", 1, 4096, make_unsplit_options());
  const RowMap rows = generate_rows(0, 12'000, 10);
  for (int round = 0; round < 2; ++round) {
    cluster.write_rows(schema, rows);
    cluster.flush_all_replicas();
  }
  storage::DiskBudget& budget = cluster.get_shard(0).storage->get_budget();
  storage::SpaceReservation space(budget, storage::SpacePriority::recovery);
  while (space.grow(64 * kibibyte)) {
  }
  const BackupId backup = cluster.start_backup();
  cluster.run_until_job(backup,
                        [](const JobStatus& job) { return job.message.contains("the file lists take"); });
  space.release();
  cluster.expect_complete(backup);
  EXPECT_TRUE(cluster.restore_rows("events") == rows);
}

TEST_F(LargeBackup, DeletionInSeveralPassesKeepsExactlyTheListedFiles) {
  const BackupManifest retained = generate_manifest(1000, 1);
  const BackupManifest deleted = generate_manifest(10, 2);
  store_manifest(retained);
  store_manifest(deleted);
  std::vector<std::string> expected_paths;
  for (const BackupManifest* manifest : {&retained, &deleted}) {
    for (const storage::FileInfo& file :
         require(read_files(*manifest)) | std::views::reverse | std::views::take(200)) {
      require(cluster.run(
          [&](server::Shard&) { return store.put_whole_object(get_file_key(file.id), "x", {}); }));
      if (manifest == &retained) {
        expected_paths.push_back(BackupCluster::get_object_path(file.id));
      }
    }
  }
  EXPECT_EQ(cluster.run_until_finished(cluster.start_deletion(deleted.id)).message, "200 files were deleted");
  EXPECT_EQ(cluster.count_hits("backup.deletion_range_halved"), 1);
  std::ranges::sort(expected_paths);
  EXPECT_EQ(cluster.list_stored_files(), expected_paths);
}

TEST_F(LargeBackup, ManifestThatIsReplacedDuringItsDownloadIsReadAgain) {
  const std::string key = store_manifest(generate_manifest(2000, 1));
  const BackupManifest replacement = generate_manifest(2000, 2);
  const std::string replacement_key = store_manifest(replacement);
  simulation::SimulatedDisk& disk = cluster.get_store_disk();
  auto image = disk.create_image();
  std::swap(image.inode_numbers.at(store.describe_object(key)),
            image.inode_numbers.at(store.describe_object(replacement_key)));
  int open_count = 0;
  disk.set_fault_hook([&](std::string_view operation, const std::string& /*path*/) {
    if (operation == "open" && ++open_count == 2) {
      disk.restore_image(image);
    }
    return Result<>();
  });
  const BackupManifest manifest =
      require(cluster.run([&](server::Shard&) { return scan_manifest(store, key, nullptr, {}); }));
  cluster.set_store_down(false);
  EXPECT_EQ(manifest.id, replacement.id);
}

// The lists are in memory, so nearly every step of a pass ends with a yield.
TEST_F(LargeBackup, OtherTasksRunDuringEachPassOverAManifest) {
  const BackupManifest manifest = generate_manifest(2000);
  const std::string key = store_manifest(manifest);
  const auto count_steps = [&](auto run_pass) {
    const std::uint64_t initial_count = cluster.get_simulation().get_step_count();
    require(cluster.run([&](server::Shard&) { return run_pass(); }));
    return cluster.get_simulation().get_step_count() - initial_count;
  };
  const std::uint64_t steps_per_pass = count_steps([]() -> Task<Result<>> {
    for (int count = 0; count < 2000; ++count) {
      co_await maybe_yield();
    }
    co_return {};
  });
  EXPECT_GT(count_steps([&] { return read_all_files(manifest); }), steps_per_pass * 3 / 4);
  EXPECT_GT(count_steps([&] { return read_manifest(store, key, nullptr, {}); }), steps_per_pass * 3 / 4);
  // One pass for the checksum, and one for the upload.
  const VersionGate gate(newest_format_version);
  EXPECT_GT(count_steps([&] { return write_manifest(store, key, manifest, gate, {}); }),
            steps_per_pass * 3 / 2);
}

TEST_F(LargeBackup, IndexKeepsItsOldFilesUntilTheirReplacementEnds) {
  FileIndex index;
  index.add_file({.id = {0, 1}});
  index.add_file({.id = {0, 2}});
  const auto add_files = [&]() -> Task<Result<>> {
    index.add_file({.id = {0, 2}});
    index.add_file({.id = {0, 3}});
    EXPECT_TRUE(index.contains({0, 1}));
    co_return {};
  };
  require(cluster.run([&](server::Shard&) { return index.replace_files(add_files); }));
  EXPECT_FALSE(index.contains({0, 1}));
  EXPECT_TRUE(index.contains({0, 2}) && index.contains({0, 3}));
}

TEST(FileIndex, CountsEachFileOnce) {
  FileIndex index;
  for (std::uint64_t number = 0; number < 100'000; ++number) {
    ASSERT_EQ(index.add_file({.id = {0, number / 2}, .size_bytes = 3}), number % 2 == 0);
  }
  EXPECT_EQ(index.get_total_bytes(), 150'000);
  for (std::uint64_t number = 0; number < 100'000; ++number) {
    ASSERT_EQ(index.contains({0, number}), number < 50'000);
    ASSERT_EQ(index.remove_file({.id = {0, number}, .size_bytes = 3}), number < 50'000);
  }
  EXPECT_EQ(index.get_file_count(), 0);
}

}  // namespace
}  // namespace tabletdb::backup
