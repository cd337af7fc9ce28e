#include "tests/backup/backup_cluster.h"

namespace tabletdb::backup {
namespace {

using testing::UnorderedElementsAreArray;

// One node holds eight tablets of three files each, and a backup pins them all. A second node is empty.
// The pins stay on the first, as they do if no other node adopts them.
class UploadOrder : public testing::Test {
 protected:
  static constexpr std::size_t files_for_each_tablet = 3;
  static constexpr std::uint64_t slow_rate = 20 * kibibyte;

  UploadOrder() {
    for (std::size_t position = 0; position < files_for_each_tablet; ++position) {
      RowMap batch = generate_rows(0, 320, 1000, position);
      cluster.write_rows(schema, batch);
      cluster.flush_all_replicas();
      rows.merge(batch);
    }
    cluster.add_node();
    cluster.hold_everywhere("backup.handover.files_present");
    cluster.set_upload_rate(stalled_rate);
    backup = cluster.start_backup();
    cluster.run_until_transferring(backup);
    pins = cluster.list_pins();
  }

  [[nodiscard]] std::vector<FileId> list_files_of(const topology::TabletRecord& tablet) const {
    std::vector<FileId> files;
    for (const storage::DurablePin& pin : pins) {
      if (tablet.range.contains(pin.file.first_token)) {
        files.push_back(pin.file.id);
      }
    }
    return files;
  }

  void migrate_tablet(const topology::TabletRecord& tablet) {
    cluster.begin_move(schema.id, tablet.range, 0, 1);
    ASSERT_TRUE(cluster.run_until_converged());
  }

  // Stops in the step in which the file appears in the store.
  storage::FileInfo run_until_next_upload() {
    const auto is_new = [&](const storage::DurablePin& pin) {
      return !uploaded_files.contains(pin.file.id) &&
             cluster.get_store_disk().has_file(BackupCluster::get_object_path(pin.file.id));
    };
    cluster.run_until([&] { return std::ranges::any_of(pins, is_new); }, "a file is uploaded");
    const storage::FileInfo file = std::ranges::find_if(pins, is_new)->file;
    uploaded_files.insert(file.id);
    return file;
  }

  void expect_next_uploads(const topology::TabletRecord& tablet) {
    std::vector<FileId> files;
    while (files.size() < files_for_each_tablet) {
      files.push_back(run_until_next_upload().id);
    }
    EXPECT_THAT(files, UnorderedElementsAreArray(list_files_of(tablet)));
  }

  // With this disk and the default shard memory, the log is so large that only the test flushes.
  BackupCluster cluster{{.node_count = 1, .shard_count = 1, .disk_capacity_bytes = 4 * gibibyte}};
  TableSchema schema = cluster.create_table("events", 1, 8, make_unsplit_options());
  std::vector<topology::TabletRecord> tablets = cluster.list_tablets(schema.id);
  RowMap rows;
  BackupId backup;
  std::vector<storage::DurablePin> pins;
  std::set<FileId> uploaded_files;
};

// R35, P6.
TEST_F(UploadOrder, FilesOfMigratedTabletUploadFirstAndAreReleasedOneByOne) {
  ASSERT_EQ(pins.size(), tablets.size() * files_for_each_tablet);
  migrate_tablet(tablets[5]);
  std::vector<FileId> held_files = list_files_of(tablets[5]);
  ASSERT_EQ(held_files.size(), files_for_each_tablet);
  ASSERT_TRUE(cluster.get_store_disk().list_files(test_location + "/files").empty());

  cluster.set_upload_rate(slow_rate);
  while (!held_files.empty()) {
    for (const FileId held_file : held_files) {
      ASSERT_NE(cluster.find_file_path(0, held_file), "") << "a file was deleted before its upload";
    }
    const std::uint64_t used_bytes = cluster.get_disk(0).get_used_bytes();
    const storage::FileInfo file = run_until_next_upload();
    ASSERT_EQ(std::erase(held_files, file.id), 1) << "a live file was uploaded before the migrated tablet's";
    // Far less than the second or more that the next upload takes.
    cluster.get_simulation().run_for(100ms);
    ASSERT_EQ(cluster.find_file_path(0, file.id), "") << "the file was not released when its upload ended";
    ASSERT_GE(used_bytes - cluster.get_disk(0).get_used_bytes(), file.size_bytes);
  }
  const UploadStatistics statistics = cluster.get_shard(0).backup->get_statistics();
  EXPECT_EQ(statistics.uploaded_file_count, files_for_each_tablet);
  EXPECT_EQ(statistics.uploaded_cleaned_up_file_count, files_for_each_tablet);
  EXPECT_EQ(statistics.pending_file_count, pins.size() - files_for_each_tablet);
  EXPECT_LT(statistics.max_release_delay, 100ms);
  EXPECT_EQ(cluster.get_job(backup).state, JobState::transferring);

  cluster.set_upload_rate(0);
  cluster.expect_complete(backup);
  EXPECT_EQ(cluster.restore_rows("events"), rows);
}

TEST_F(UploadOrder, CleanedUpThenCompactedThenMovingThenLive) {
  cluster.compact_replica(tablets[2], 0);
  migrate_tablet(tablets[6]);
  cluster.update_cluster(
      [](topology::ClusterRecord& record) { record.background_work.stream_bytes_per_second = stalled_rate; });
  cluster.begin_move(schema.id, tablets[4].range, 0, 1);
  cluster.get_simulation().run_for(100ms);

  cluster.set_upload_rate(5 * slow_rate);
  expect_next_uploads(tablets[6]);
  expect_next_uploads(tablets[2]);
  expect_next_uploads(tablets[4]);
}

// P6 on a new node.
TEST_F(UploadOrder, HeldFilesUploadBeforeLiveOnesAfterAnAdoption) {
  cluster.release_everywhere("backup.handover.files_present");
  for (const topology::TabletRecord& tablet : tablets) {
    migrate_tablet(tablet);
  }
  cluster.get_simulation().run_for(5s);
  ASSERT_EQ(cluster.get_shard(1).storage->get_durable_pins().list_pins().size(), pins.size());
  cluster.compact_replica(cluster.list_tablets(schema.id).at(3), 0);
  cluster.get_simulation().run_for(100ms);
  cluster.set_upload_rate(5 * slow_rate);
  expect_next_uploads(tablets[3]);
}

TEST_F(UploadOrder, AFileThatIsDroppedJustAfterItsAdoptionUploadsFirst) {
  cluster.release_everywhere("backup.handover.files_present");
  migrate_tablet(tablets[1]);
  cluster.get_simulation().run_for(5s);
  cluster.begin_move(schema.id, tablets[3].range, 0, 1);
  cluster.run_until([&] { return cluster.count_hits("backup.handover.released") == 2; },
                    "the pins have moved");
  cluster.compact_replica(cluster.list_tablets(schema.id).at(3), 0);
  cluster.get_simulation().run_for(100ms);
  cluster.set_upload_rate(20 * slow_rate);
  std::vector<FileId> files;
  while (files.size() < files_for_each_tablet) {
    const storage::FileInfo file = run_until_next_upload();
    if (tablets[1].range.contains(file.first_token) || tablets[3].range.contains(file.first_token)) {
      files.push_back(file.id);
    }
  }
  EXPECT_THAT(files, UnorderedElementsAreArray(list_files_of(tablets[3])));
}

TEST_F(UploadOrder, CleanupPreemptsAnUploadInProgress) {
  cluster.set_upload_rate(slow_rate / 4);
  const storage::FileInfo first_file = run_until_next_upload();
  cluster.get_simulation().run_for(2s);
  // Files of equal rank upload in descending order of their ids.
  std::ranges::sort(pins, std::greater(), [](const storage::DurablePin& pin) { return pin.file.id; });
  const storage::FileInfo uploading_file = pins.at(1).file;
  const auto tablet = std::ranges::find_if(tablets, [&](const topology::TabletRecord& record) {
    return !record.range.contains(first_file.first_token) &&
           !record.range.contains(uploading_file.first_token);
  });
  migrate_tablet(*tablet);
  expect_next_uploads(*tablet);
  EXPECT_GT(cluster.count_hits("backup.upload_preempted"), 0);
}

TEST_F(UploadOrder, HeldFilesUploadBeforeTheLiveFilesOfAnotherLocation) {
  migrate_tablet(tablets[3]);
  const BackupId other_backup = cluster.run_until_transferring(cluster.start_backup("/other")).id;
  cluster.set_upload_rate(slow_rate);
  expect_next_uploads(tablets[3]);
  for (const storage::DurablePin& pin : pins) {
    EXPECT_TRUE(tablets[3].range.contains(pin.file.first_token) ||
                !cluster.get_store_disk().has_file("/other/" + get_file_key(pin.file.id)));
  }
  cluster.set_upload_rate(0);
  cluster.expect_complete(other_backup);
}

TEST_F(UploadOrder, SurvivesARestart) {
  migrate_tablet(tablets[3]);
  cluster.restart_node(0);
  cluster.set_upload_rate(slow_rate);
  expect_next_uploads(tablets[3]);
}

// P6, with a log so small that the writes cause flushes.
TEST(UploadOrderUnderWrites, HeldFilesUploadFirst) {
  BackupCluster cluster({.node_count = 1, .shard_count = 1});
  const TableSchema schema = cluster.create_table("events", 1, 8, make_unsplit_options());
  cluster.write_rows(schema, generate_rows(0, 3000, 1000));
  cluster.add_node();
  cluster.hold_everywhere("backup.handover.files_present");
  cluster.set_upload_rate(stalled_rate);
  const BackupId backup = cluster.run_until_transferring(cluster.start_backup()).id;
  const TabletRange range = cluster.list_tablets(schema.id).at(5).range;
  cluster.begin_move(schema.id, range, 0, 1);
  ASSERT_TRUE(cluster.run_until_converged());
  ASSERT_THAT(cluster.list_stored_files(), testing::IsEmpty());
  // A file of the tablet that was compacted before the move has the rank of any other compacted file.
  const std::vector<storage::DurablePin> pins = cluster.list_pins();
  for (const storage::DurablePin& pin : pins) {
    if (pin.state != storage::FileState::compacted) {
      ASSERT_EQ(pin.state == storage::FileState::cleaned_up, range.contains(pin.file.first_token));
    }
  }

  const auto count_flushes = [&] { return cluster.get_shard(0).storage->get_statistics().flush_count; };
  const std::uint64_t initial_flush_count = count_flushes();
  std::vector<bool> is_held_by_upload;
  cluster.get_store_disk().set_fault_hook([&](std::string_view operation, const std::string& path) {
    for (const storage::DurablePin& pin : pins) {
      if (operation == "rename" && path == BackupCluster::get_object_path(pin.file.id)) {
        is_held_by_upload.push_back(pin.state == storage::FileState::cleaned_up);
      }
    }
    return Result<>();
  });
  cluster.set_upload_rate(40 * kibibyte);
  for (int second = 1; second <= 20; ++second) {
    cluster.write_rows(schema, generate_rows(0, 200, 1000, second));
    cluster.get_simulation().run_for(1s);
  }
  cluster.set_upload_rate(0);
  EXPECT_GT(count_flushes(), initial_flush_count);
  cluster.expect_complete(backup);
  cluster.set_store_down(false);  // Removes the hook.
  ASSERT_EQ(is_held_by_upload.size(), pins.size());
  EXPECT_TRUE(is_held_by_upload.front());
  EXPECT_TRUE(std::ranges::is_sorted(is_held_by_upload, std::greater()))
      << testing::PrintToString(is_held_by_upload);
}

TEST(UploadLimit, IsForEachNodeAndShowsLiveProgress) {
  constexpr std::uint64_t rate = 100 * kibibyte;
  BackupCluster cluster({.node_count = 2, .shard_count = 4});
  cluster.write_rows(cluster.create_table("events", 1, 16, make_unsplit_options()),
                     generate_rows(0, 1000, 4000));
  cluster.set_upload_rate(rate);
  const BackupId backup = cluster.start_backup();
  cluster.run_until_transferring(backup);
  cluster.get_simulation().run_for(1s);
  const JobStatus early = cluster.get_job(backup);
  cluster.get_simulation().run_for(8s);
  const JobStatus late = cluster.get_job(backup);
  EXPECT_GT(late.total_bytes, 4'000'000);
  EXPECT_NEAR(late.transferred_bytes - early.transferred_bytes, 2 * rate * 8, 2 * rate);

  cluster.set_upload_rate(0);
  const TimePoint start_time = cluster.get_time();
  cluster.expect_complete(backup);
  EXPECT_LT(cluster.get_time() - start_time, 2s);
}

}  // namespace
}  // namespace tabletdb::backup
