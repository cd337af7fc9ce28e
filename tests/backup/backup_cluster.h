// A simulated cluster with the operator's backup calls and the checks that the backup tests share.
#pragma once

#include <set>

#include <gmock/gmock.h>

#include "backup/objects/backup_catalog.h"
#include "tests/support/simulated_cluster.h"

namespace tabletdb::backup {

using test::require;
using test::RowMap;

inline const std::string test_location = "/backups";
// An upload limit under which no file finishes.
inline constexpr std::uint64_t stalled_rate = 1;

// `key_count` partitions of one incompressible row.
[[nodiscard]] RowMap generate_rows(std::int64_t first_key, std::int64_t key_count, std::size_t value_bytes,
                                   std::int64_t position = 0);
// Options under which no tablet splits by itself.
[[nodiscard]] TableOptions make_unsplit_options();
[[nodiscard]] Partition make_partition_deletion(std::int64_t key, WallTime time);

template <typename T>
[[nodiscard]] std::string get_error_message(const Result<T>& result) {
  return result ? "no error" : result.error().message;
}

class BackupCluster : public test::SimulatedCluster {
 public:
  using SimulatedCluster::SimulatedCluster;

  template <typename Request>
  Result<typename Request::Response> call_operator(const Request& request) {
    return run([&](server::Shard& shard) {
      return shard.rpc->call(shard.rpc->get_local_address(), request, {.timeout = 30s});
    });
  }
  BackupId start_backup(const std::string& location = test_location);
  BackupId start_restore(const std::string& target_keyspace = "restored");
  BackupId start_deletion(BackupId backup, bool is_forced = false);
  // Returns the finished job.
  JobStatus verify_backup(BackupId backup);
  [[nodiscard]] std::vector<BackupId> list_backups(StoredBackupState state = StoredBackupState::complete);
  [[nodiscard]] std::vector<std::string> list_stored_files();
  // All but those of the catalog, which outlast the backups.
  [[nodiscard]] std::vector<std::string> list_stored_objects();
  [[nodiscard]] JobStatus get_job(BackupId id);
  // These two abort the test program on a timeout.
  JobStatus run_until_job(BackupId id, const std::function<bool(const JobStatus&)>& is_satisfied,
                          Duration timeout = 300s);
  void run_until(const std::function<bool()>& is_satisfied, std::string_view description,
                 Duration timeout = 60s);
  JobStatus run_until_transferring(BackupId id);
  JobStatus run_until_finished(BackupId id);
  // Also expects that every pin ends.
  JobStatus expect_complete(BackupId id);
  // Restores the newest backup into the keyspace "restored", and reads one of its tables.
  [[nodiscard]] RowMap restore_rows(const std::string& table_name);
  [[nodiscard]] RowMap read_table(const std::string& keyspace, const std::string& table_name);

  void set_upload_rate(std::uint64_t bytes_per_second);
  [[nodiscard]] simulation::SimulatedDisk& get_store_disk();
  void set_store_down(bool is_down);
  // REQUIRES: the seeds differ, or the two clusters generate the same file ids.
  void copy_store_from(BackupCluster& other);
  [[nodiscard]] static std::string get_object_path(FileId file, Generation generation = 0);
  // With `running_backup`, its list of captures.
  [[nodiscard]] BackupManifest read_newest_manifest(std::optional<BackupId> running_backup = std::nullopt);
  [[nodiscard]] std::vector<storage::FileInfo> list_newest_files();
  [[nodiscard]] std::set<std::string> list_newest_object_paths();

  [[nodiscard]] std::vector<server::Shard*> list_serving_shards();
  [[nodiscard]] std::vector<storage::DurablePin> list_pins();
  [[nodiscard]] std::vector<std::shared_ptr<storage::TabletReplica>> list_replicas(TableId table);
  // Returns an empty string if the node has no such file.
  [[nodiscard]] std::string find_file_path(std::size_t node_index, FileId file);
  [[nodiscard]] std::size_t count_hits(const std::string& sync_point);
  void hold_everywhere(const std::string& sync_point);
  void release_everywhere(const std::string& sync_point);
  // Returns the node of the first task that is held there.
  std::size_t run_until_held(const std::string& sync_point);

  // These lose every capture that has not been uploaded, as a full disk would.
  void release_pins(server::Shard& shard);
  void release_all_pins();

  void write_logged_batch(const TableSchema& schema, const RowMap& rows,
                          std::optional<std::size_t> node_index = {});
  void flush_all_replicas();
  // Returns when the compaction has finished.
  void compact_replica(const topology::TabletRecord& tablet, std::size_t slot);
  // Bypasses the coordinator, so that the replicas differ.
  void write_to_slots(TableId table, const Partition& partition, const std::vector<std::size_t>& slots);
  // Writes each row to another majority of three replicas, so that no capture has the data of another.
  void write_to_majorities(const TableSchema& schema, const RowMap& rows);
  [[nodiscard]] WallTime get_wall_time();
  [[nodiscard]] TimePoint get_time();
};

}  // namespace tabletdb::backup
