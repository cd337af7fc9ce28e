// Requests that the store applies late, and deletions by other clusters, at each step of a backup.
#include "tests/backup/backup_fixture.h"

namespace tabletdb::backup {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class LocationCatalog : public BackupFixture {
 protected:
  using ObjectContents = std::map<std::string, Bytes>;  // By path.

  ObjectContents read_objects(const std::string& directory) {
    ObjectContents objects;
    for (const std::string& path : cluster.get_store_disk().list_files(test_location + directory)) {
      objects[path] = require(cluster.get_store_disk().get_file_contents(path));
    }
    return objects;
  }

  FileSystem& mount_store() { return cluster.get_process(0).mount_disk(cluster.get_store_disk()); }

  void write_objects(const ObjectContents& objects) {
    FileSystem& file_system = mount_store();
    for (const auto& [path, contents] : objects) {
      require(cluster.run_on_shard(cluster.get_shard(0), [&](server::Shard&) {
        return write_file_atomically(file_system, path, contents);
      }));
    }
  }

  void remove_objects(const ObjectContents& objects) {
    FileSystem& file_system = mount_store();
    for (const std::string& path : objects | std::views::keys) {
      std::ignore = cluster.run_on_shard(cluster.get_shard(0),
                                         [&](server::Shard&) { return file_system.remove_file(path); });
    }
  }

  // Another cluster deletes `backup` by force, while this one is suspended.
  void delete_from_other_cluster(BackupId backup) {
    const ObjectContents objects = read_objects("");
    BackupCluster other({.seed = 2, .node_count = 1, .shard_count = 1});
    other.copy_store_from(cluster);
    other.expect_complete(other.start_deletion(backup, /*is_forced=*/true));
    remove_objects(objects);
    cluster.copy_store_from(other);
  }

  void expect_intact(BackupId backup) {
    const JobStatus job = cluster.verify_backup(backup);
    EXPECT_EQ(job.state, JobState::complete) << job.message;
    EXPECT_TRUE(cluster.restore_rows("events") == rows);
  }

  BackupId start_backup_until(const std::string& sync_point) {
    cluster.hold_everywhere(sync_point);
    const BackupId backup = cluster.start_backup();
    cluster.run_until_held(sync_point);
    return backup;
  }

  // Afterwards the objects of the existing backups are of an earlier generation than the next one.
  void raise_generation() { cluster.expect_complete(cluster.start_deletion(take_backup())); }

  void corrupt_catalog() { cluster.get_store_disk().flip_bit(read_objects("/catalog").rbegin()->first, 30); }

  // Counts the times that any node opens a manifest of a complete backup during `action`.
  std::map<std::string, std::size_t> count_manifest_reads(const std::function<void()>& action) {
    std::map<std::string, std::size_t> open_counts;
    cluster.get_store_disk().set_fault_hook([&](std::string_view operation, const std::string& path) {
      if (operation == "open" && path.contains("/manifests/")) {
        ++open_counts[path];
      }
      return Result<>();
    });
    action();
    cluster.set_store_down(false);
    return open_counts;
  }

  // Leaves the location as format version 2 would have written it. Returns the manifest.
  ObjectContents convert_to_earlier_release(BackupId backup) {
    const ObjectContents manifests = read_objects("/manifests");
    remove_objects(manifests);
    remove_objects(read_objects("/catalog"));
    const ObjectContents old_manifests{
        {test_location + "/" + get_manifest_key(backup, cluster.get_job(backup).start_time),
         manifests.begin()->second}};
    write_objects(old_manifests);
    return old_manifests;
  }

  void restart_all_nodes() {
    for (std::size_t index = 0; index < cluster.get_node_count(); ++index) {
      cluster.restart_node(index);
    }
  }
};

TEST_F(LocationCatalog, ALateDeleteRemovesNoObjectOfALaterBackup) {
  const BackupId old_backup = take_backup();
  const ObjectContents deleted_objects = read_objects("");
  cluster.expect_complete(cluster.start_deletion(old_backup));
  const BackupId backup = take_backup();
  remove_objects(deleted_objects);
  expect_intact(backup);
}

TEST_F(LocationCatalog, ABackupReusesNoCondemnedObjectThatTheStoreStillLists) {
  const BackupId old_backup = take_backup();
  const ObjectContents deleted_objects = read_objects("/files");
  cluster.expect_complete(cluster.start_deletion(old_backup));
  write_objects(deleted_objects);
  const BackupId backup = take_backup();
  remove_objects(deleted_objects);
  expect_intact(backup);
}

TEST_F(LocationCatalog, LateWritesDoNotReviveADeletedBackup) {
  const BackupId backup = take_backup();
  ObjectContents objects = read_objects("/manifests");
  objects.merge(read_objects("/catalog"));
  cluster.expect_complete(cluster.start_deletion(backup));
  write_objects(objects);
  EXPECT_THAT(cluster.list_backups(), IsEmpty());
  cluster.expect_complete(cluster.start_deletion(take_backup()));
  EXPECT_THAT(cluster.list_stored_objects(), IsEmpty());
  const auto is_version = [](const auto& object) { return object.first.ends_with(".version"); };
  EXPECT_EQ(std::ranges::count_if(read_objects("/catalog"), is_version), 3);
}

// The step at which the backup is suspended, whether its leader then crashes, and whether an earlier deletion
// has run.
class DeletionDuringBackup : public LocationCatalog,
                             public testing::WithParamInterface<std::tuple<std::string, bool, bool>> {
 protected:
  BackupId take_old_backup() {
    const BackupId backup = take_backup();
    if (std::get<2>(GetParam())) {
      raise_generation();
    }
    return backup;
  }

  JobStatus finish_after(const std::function<void(BackupId)>& delete_backup) {
    const auto& [step, should_crash, has_earlier_deletion] = GetParam();
    const BackupId backup = start_backup_until("backup." + step);
    delete_backup(backup);
    if (should_crash) {
      restart_all_nodes();
    }
    cluster.release_everywhere("backup." + step);
    const JobStatus job = cluster.run_until_finished(backup);
    cluster.get_simulation().run_for(1s);
    return job;
  }
};

INSTANTIATE_TEST_SUITE_P(Steps, DeletionDuringBackup,
                         testing::Combine(testing::Values("tables_captured", "capture_list_written",
                                                          "files_verified", "manifest_written"),
                                          testing::Bool(), testing::Bool()));

TEST_P(DeletionDuringBackup, OfThatBackupFailsIt) {
  const BackupId old_backup = take_old_backup();
  cluster.write_rows(schema, generate_rows(200, 20, 100));
  const JobStatus job = finish_after([&](BackupId backup) { delete_from_other_cluster(backup); });
  EXPECT_EQ(job.state, JobState::failed);
  EXPECT_THAT(job.message, HasSubstr("deleted before it was complete"));
  EXPECT_THAT(cluster.list_backups(), ElementsAre(old_backup));
  expect_intact(old_backup);
}

TEST_P(DeletionDuringBackup, OfTheBackupWhoseObjectsItReusesLeavesItIntact) {
  const BackupId old_backup = take_old_backup();
  const ObjectContents old_objects = read_objects("/files");
  ObjectContents deleted_objects;
  const JobStatus job = finish_after([&](BackupId) {
    delete_from_other_cluster(old_backup);
    for (const auto& [path, contents] : old_objects) {
      if (!cluster.get_store_disk().has_file(path)) {
        deleted_objects[path] = contents;
      }
    }
    write_objects(deleted_objects);  // The store applies these deletions only after the backup.
  });
  remove_objects(deleted_objects);
  ASSERT_EQ(job.state, JobState::complete) << job.message;
  EXPECT_EQ(job.message, "");
  expect_intact(job.id);
}

TEST_F(LocationCatalog, ADeletionDuringABackupFreesTheObjectsThatItDoesNotReuse) {
  const BackupId old_backup = take_backup();
  cluster.write_rows(schema, generate_rows(0, 200, 8));
  cluster.flush_all_replicas();
  for (std::size_t slot = 0; slot < 3; ++slot) {
    cluster.compact_replica(cluster.list_tablets(schema.id).at(0), slot);
  }
  const BackupId backup = start_backup_until("backup.files_verified");
  EXPECT_GT(cluster.expect_complete(cluster.start_deletion(old_backup)).total_bytes, 0);
  cluster.release_everywhere("backup.files_verified");
  cluster.expect_complete(backup);
  EXPECT_THAT(cluster.list_stored_files(),
              testing::UnorderedElementsAreArray(cluster.list_newest_object_paths()));
}

// The suspended deletion has read a catalog in which only the first backup has the objects.
TEST_F(LocationCatalog, ADeletionKeepsObjectsThatALaterBackupHasTakenOverFromADeletedOne) {
  const BackupId first_backup = take_backup();
  cluster.hold_everywhere("backup.manifests_deleted");
  const BackupId deletion = cluster.start_deletion(take_backup());
  cluster.run_until_held("backup.manifests_deleted");
  const BackupId last_backup = take_backup();
  delete_from_other_cluster(first_backup);
  cluster.release_everywhere("backup.manifests_deleted");
  cluster.expect_complete(deletion);
  EXPECT_EQ(cluster.count_hits("backup.retained_manifest_missing"), 1);
  expect_intact(last_backup);
}

// A lifecycle rule can archive any number of manifests.
TEST_F(LocationCatalog, UnreadableManifestsDoNotMakeABackupReadTheOthersAgain) {
  for (int count = 0; count < 4; ++count) {
    take_backup();
  }
  raise_generation();
  ObjectContents manifests = read_objects("/manifests");
  const std::string newest_path = manifests.extract(std::prev(manifests.end())).key();
  std::ranges::fill(manifests | std::views::values, "unreadable");
  write_objects(manifests);
  const std::vector<std::string> expected_files = cluster.list_stored_files();
  BackupId backup;
  EXPECT_EQ(count_manifest_reads([&] { backup = take_backup(); })[newest_path], 1);
  EXPECT_EQ(cluster.list_stored_files(), expected_files);
  expect_intact(backup);
}

// The entry of the interrupted admission retains generation 0, and no job removes it.
TEST_F(LocationCatalog, ADeletionRemovesTheEntryOfAnAdmissionThatHasCrashed) {
  const BackupId backup = take_backup();
  const std::string sync_point = "backup.job_creation_checked";
  server::Shard& shard = cluster.get_shard(2);
  shard.runtime.sync_points.hold(sync_point);
  const auto request_backup = [](server::Shard& target) -> Task<> {
    const StartBackupRequest request{test_location};
    const rpc::CallOptions options{.timeout = 30s};
    std::ignore = co_await target.rpc->call(target.rpc->get_local_address(), request, options);
  };
  spawn_detached({&shard.runtime.executor}, request_backup(shard));
  cluster.run_until_held(sync_point);
  cluster.restart_node(2);
  EXPECT_THAT(cluster.expect_complete(cluster.start_deletion(backup)).message,
              HasSubstr("use `backup delete --force`"));
  EXPECT_THAT(cluster.list_backups(StoredBackupState::incomplete), testing::SizeIs(1));
  cluster.get_simulation().run_for(11min);
  cluster.expect_complete(cluster.start_deletion(take_backup()));
  EXPECT_THAT(cluster.list_stored_objects(), IsEmpty());
}

TEST_F(LocationCatalog, ACorruptSourceIsReportedWithTheBackupThatRetainsIt) {
  const BackupId corrupt_backup = take_backup();
  raise_generation();
  const BackupId backup = start_backup_until("backup.tables_captured");
  cluster.get_simulation().run_for(1s);
  cluster.get_store_disk().flip_bit(read_objects("/manifests").begin()->first, 30);
  EXPECT_THAT(cluster.run_until_finished(cluster.start_deletion(corrupt_backup)).message,
              HasSubstr(fmt::format("until backup {} is deleted", backup)));
}

TEST_F(LocationCatalog, IsRebuiltFromTheManifests) {
  const BackupId first_backup = take_backup();
  cluster.write_rows(schema, generate_rows(200, 20, 100));
  rows.merge(generate_rows(200, 20, 100));
  const BackupId second_backup = take_backup();
  corrupt_catalog();
  EXPECT_THAT(cluster.list_backups(), ElementsAre(first_backup, second_backup));
  EXPECT_THAT(get_error_message(cluster.call_operator(StartDeletionRequest{test_location, first_backup})),
              HasSubstr("does not match its checksum"));
  remove_objects(read_objects("/catalog"));
  cluster.expect_complete(cluster.start_deletion(first_backup));
  expect_intact(second_backup);
}

TEST_F(LocationCatalog, ThatIsCorruptRefusesABackupWithoutLeavingAnIncompleteOne) {
  take_backup();
  corrupt_catalog();
  EXPECT_THAT(get_error_message(cluster.call_operator(StartBackupRequest{test_location})),
              HasSubstr("does not match its checksum"));
  EXPECT_THAT(cluster.list_backups(StoredBackupState::incomplete), IsEmpty());
}

TEST_F(LocationCatalog, AdoptsALocationOfAnEarlierRelease) {
  const BackupId old_backup = take_backup();
  const ObjectContents old_manifests = convert_to_earlier_release(old_backup);
  EXPECT_THAT(cluster.list_backups(), ElementsAre(old_backup));
  const std::vector<std::string> expected_files = cluster.list_stored_files();
  const BackupId backup = take_backup();
  cluster.get_simulation().run_for(1s);
  EXPECT_THAT(
      count_manifest_reads([&] { EXPECT_THAT(cluster.list_backups(), ElementsAre(old_backup, backup)); }),
      IsEmpty());
  cluster.expect_complete(cluster.start_deletion(old_backup));
  EXPECT_EQ(cluster.list_stored_files(), expected_files);
  write_objects(old_manifests);  // A late PUT.
  EXPECT_THAT(cluster.list_backups(), ElementsAre(backup));
  expect_intact(backup);
}

TEST_F(LocationCatalog, ContinuesABackupThatAnEarlierReleaseHasStarted) {
  const BackupId backup = start_stalled_backup();
  cluster.get_simulation().run_for(1s);
  for (std::size_t index = 0; index < cluster.get_node_count(); ++index) {
    cluster.crash_node(index);
  }
  const ObjectContents pending_objects = read_objects("/pending");
  cluster.restart_node(0);  // One node of three cannot end the uploads.
  remove_objects(read_objects(""));
  write_objects({{test_location + "/" + get_pending_manifest_key(backup), pending_objects.begin()->second}});
  restart_all_nodes();
  // After these overwrites, the loss of any capture fails the backup.
  cluster.write_rows(schema, generate_rows(0, 200, 8));
  cluster.set_upload_rate(0);
  EXPECT_EQ(cluster.expect_complete(backup).message, "");
  EXPECT_THAT(read_objects("/pending"), IsEmpty());
  expect_intact(backup);
}

// Its pending manifest has no captures, like the probe object.
TEST_F(LocationCatalog, ContinuesABackupThatAnEarlierReleaseWasPreparing) {
  const BackupId backup = start_backup_until("backup.tables_captured");
  const Bytes empty_manifest = read_objects("/pending").at(test_location + "/" + get_probe_key(backup));
  for (std::size_t index = 0; index < cluster.get_node_count(); ++index) {
    cluster.crash_node(index);
  }
  cluster.restart_node(0);  // One node of three cannot end the captures.
  remove_objects(read_objects(""));
  write_objects({{test_location + "/" + get_pending_manifest_key(backup), empty_manifest}});
  restart_all_nodes();
  cluster.expect_complete(backup);
  EXPECT_EQ(cluster.count_hits("backup.seal_refused"), 1);
  EXPECT_THAT(read_objects("/pending"), IsEmpty());
  expect_intact(backup);
}

// The deletion condemns objects that the sealed list lacks, and that the later captures need again.
TEST_F(LocationCatalog, CapturesAfterADeletionGetANewGeneration) {
  const BackupId old_backup = take_backup();
  cluster.write_rows(schema, generate_rows(200, 200, 100));
  const BackupId backup = start_stalled_backup();
  ASSERT_EQ(cluster.run_until_finished(cluster.start_deletion(old_backup)).state, JobState::complete);
  cluster.write_rows(schema, generate_rows(400, 200, 100));
  rows.merge(generate_rows(200, 200, 100));
  rows.merge(generate_rows(400, 200, 100));
  cluster.release_all_pins();
  cluster.set_upload_rate(0);
  EXPECT_THAT(cluster.expect_complete(backup).message, HasSubstr("captured again"));
  EXPECT_THAT(cluster.list_newest_object_paths(), testing::Contains(testing::EndsWith(".1.sst")));
  expect_intact(backup);
}

TEST_F(LocationCatalog, RepeatsAChangeThatWasSuspendedDuringTwoBackups) {
  const BackupId first_backup = take_backup();
  const auto old_image = cluster.get_store_disk().create_image();
  const BackupId second_backup = take_backup();
  const BackupId third_backup = take_backup();
  const auto new_image = cluster.get_store_disk().create_image();
  cluster.get_store_disk().restore_image(old_image);
  WriterIdentity writer;
  DirectoryStore store(mount_store(), test_location, writer);
  std::size_t attempt_count = 0;
  const auto resume_after_two_backups = [&](BackupCatalog&) -> Result<> {
    if (++attempt_count == 1) {
      cluster.get_store_disk().restore_image(new_image);
    }
    return {};
  };
  const BackupCatalog catalog = require(cluster.run_on_shard(cluster.get_shard(0), [&](server::Shard& shard) {
    return update_catalog(store, shard.runtime.random, resume_after_two_backups, {});
  }));
  EXPECT_EQ(attempt_count, 2);
  EXPECT_THAT(std::vector<BackupId>(std::from_range, catalog.backups | std::views::keys),
              testing::UnorderedElementsAre(first_backup, second_backup, third_backup));
}

}  // namespace
}  // namespace tabletdb::backup
