// What the status of a job shows while it waits, and across a change of leader.
#include "backup/jobs/job_store.h"
#include "tests/backup/backup_fixture.h"
#include "tests/backup/simulated_s3.h"

namespace tabletdb::backup {
namespace {

using testing::HasSubstr;

class JobMessage : public BackupFixture {
 protected:
  void set_uploads_paused(bool is_paused) {
    cluster.update_cluster(
        [&](topology::ClusterRecord& record) { record.background_work.is_upload_paused = is_paused; });
  }
};

TEST_F(JobMessage, NamesAPause) {
  set_uploads_paused(true);
  const BackupId backup = cluster.start_backup();
  cluster.get_simulation().run_for(5s);
  EXPECT_THAT(cluster.get_job(backup).message, HasSubstr("paused"));
  cluster.set_upload_rate(stalled_rate);
  set_uploads_paused(false);
  cluster.get_simulation().run_for(2s);
  EXPECT_EQ(cluster.get_job(backup).message, "");
}

TEST_F(JobMessage, NamesTheCheckOfReusedFilesUntilItEnds) {
  take_backup();
  cluster.set_upload_rate(2000);
  const BackupId backup = cluster.start_backup();
  cluster.get_simulation().run_for(5s);
  const std::size_t earlier_count = cluster.count_hits("backup.file_verified");
  cluster.run_until([&] { return cluster.count_hits("backup.file_verified") > earlier_count; },
                    "a file is verified", 5min);
  cluster.set_upload_rate(stalled_rate);
  cluster.get_simulation().run_for(2s);
  EXPECT_THAT(cluster.get_job(backup).message, HasSubstr("remain to be verified"));
}

TEST_F(JobMessage, OfAnEarlierLeaderIsRemoved) {
  cluster.hold_everywhere("backup.tables_captured");
  const BackupId backup = cluster.start_backup();
  const std::size_t leader_index = cluster.run_until_held("backup.tables_captured");
  cluster.get_simulation().run_for(1s);
  server::Shard& leader = cluster.get_shard(leader_index);
  JobStore jobs(leader.runtime, leader.catalog->get_store());
  const auto set_message = [](JobRecord& record) { record.status.message = "waiting: an earlier cause"; };
  require(
      cluster.run_on_shard(leader, [&](server::Shard&) { return jobs.update_job(backup, set_message, {}); }));
  cluster.restart_node(leader_index);
  cluster.hold_everywhere("backup.tables_captured");
  cluster.run_until_held("backup.tables_captured");
  cluster.get_simulation().run_for(1s);
  EXPECT_EQ(cluster.get_job(backup).message, "");
}

// Each download takes a second, and half of 256 tablets are restored when the leader restarts.
TEST(RestoreProgress, ContinuesOnAllNodesAfterAChangeOfLeader) {
  const std::string location{SimulatedS3::location};
  SimulatedS3 bucket;
  BackupCluster cluster({.shard_count = 1, .s3_client = &bucket});
  const RowMap rows = generate_rows(0, 2000, 100);
  cluster.write_rows(cluster.create_table("events", 3, 256, make_unsplit_options()), rows);
  cluster.hold_everywhere("backup.files_verified");
  const BackupId backup = cluster.start_backup(location);
  const std::size_t leader_index = cluster.run_until_held("backup.files_verified");
  cluster.release_everywhere("backup.files_verified");
  cluster.expect_complete(backup);
  bucket.get_extra_latency = [](const HttpRequest& request) {
    return request.url.ends_with(".sst") ? 1s : 0s;
  };
  const BackupId restore = require(cluster.call_operator(StartRestoreRequest{location, {}, "restored"})).id;
  cluster.run_until_job(restore,
                        [](const JobStatus& job) { return job.transferred_bytes > job.total_bytes / 3 * 2; });
  cluster.restart_node(leader_index);
  // As on saturated links.
  for (std::size_t source = 0; source < 3; ++source) {
    for (const std::size_t offset : {1, 2}) {
      cluster.get_simulation().set_link_delay(BackupCluster::get_host(source),
                                              BackupCluster::get_host((source + offset) % 3), 100ms);
    }
  }
  const TimePoint restart_time = cluster.get_time();
  JobStatus previous = cluster.get_job(restore);
  const JobStatus job = cluster.run_until_job(restore, [&](const JobStatus& current) {
    EXPECT_GE(current.transferred_bytes, previous.transferred_bytes);
    EXPECT_EQ(current.total_bytes, previous.total_bytes);
    previous = current;
    return current.is_finished();
  });
  EXPECT_EQ(job.state, JobState::complete) << job.message;
  // Two round trips for each complete replica would add 17 s.
  EXPECT_LT(cluster.get_time() - restart_time, 22s);
  EXPECT_TRUE(cluster.read_table("restored", "events") == rows);
}

}  // namespace
}  // namespace tabletdb::backup
