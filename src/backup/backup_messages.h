// The operator's calls for backup and restore. Shard 0 of any node serves them; the work goes on in the
// background and survives restarts.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "base/format_version.h"
#include "base/time.h"
#include "model/ids.h"
#include "model/shard_address.h"
#include "model/token.h"

namespace tabletdb::backup {

enum class JobState : std::uint8_t { preparing, transferring, complete, failed, cancelled };

// A backup, a restore, a verification or a deletion.
struct JobStatus {
  BackupId id;
  JobState state = JobState::preparing;  // A backup is `transferring` once every range is captured.
  std::string location;
  std::vector<std::string> tables;  // "keyspace.table"
  std::uint64_t total_bytes = 0;
  std::uint64_t transferred_bytes = 0;
  WallTime start_time;
  WallTime end_time;
  std::string message;  // The cause of a failure, or of the current wait.

  [[nodiscard]] bool is_finished() const {
    return state != JobState::preparing && state != JobState::transferring;
  }
};

struct StartBackupRequest {
  static constexpr std::string_view verb = "backup.start";
  using Response = JobStatus;

  std::string location;  // "s3://bucket/prefix?endpoint=URL&region=NAME", or an absolute directory path.
  std::string keyspace;  // Empty: all.
  std::vector<std::string> tables;  // "keyspace.table", or a table of `keyspace`. Empty: all.
};

struct StartRestoreRequest {
  static constexpr std::string_view verb = "backup.start_restore";
  using Response = JobStatus;

  std::string location;
  std::optional<BackupId> backup;  // Absent: the newest complete backup at the location.
  std::string target_keyspace;     // Empty: the original names.
  // As in StartBackupRequest.
  std::string keyspace;
  std::vector<std::string> tables;
  std::string target_table;       // Empty: the original name.
  Token first_token = min_token;  // Inclusive.
  Token last_token = max_token;
  std::vector<std::string> partitions;  // JSON objects of the partition key columns. Empty: all.
  // With `keyspace` or `tables`, also restores the grants on them. Otherwise restores all roles and no table.
  bool includes_roles = false;
};

struct StartVerificationRequest {
  static constexpr std::string_view verb = "backup.start_verification";
  using Response = JobStatus;

  std::string location;
  std::optional<BackupId> backup;  // Absent: the newest complete backup at the location.
};

// Deletes the backup, and then every file of the location that no complete or running backup needs.
struct StartDeletionRequest {
  static constexpr std::string_view verb = "backup.start_deletion";
  using Response = JobStatus;

  std::string location;
  BackupId backup;
  bool is_forced = false;  // Also if a job of another cluster is registered for the backup.
};

// The job's state becomes `cancelled` once the leader has undone its work.
struct CancelJobRequest {
  static constexpr std::string_view verb = "backup.cancel";
  using Response = JobStatus;

  BackupId job;
};

enum class StoredBackupState : std::uint8_t { complete, incomplete, unreadable, damaged };

constexpr FormatVersion get_first_format_version(StoredBackupState state) {
  return state == StoredBackupState::damaged ? 4 : 1;
}

struct StoredBackup {
  BackupId id;
  StoredBackupState state = StoredBackupState::complete;
  WallTime start_time;
  bool is_scheduled = false;
  std::vector<std::string> tables;
  std::uint64_t file_count = 0;
  std::uint64_t total_bytes = 0;  // Including the files that it shares with other backups.
  std::string message;            // Why it is unreadable or damaged, or that the captures were late.
};

struct StoredBackupList {
  std::vector<StoredBackup> backups;  // Oldest first.
};

struct ListBackupsRequest {
  static constexpr std::string_view verb = "backup.list_backups";
  using Response = StoredBackupList;

  std::string location;
};

struct Schedule {
  std::string location;
  std::string keyspace;  // Empty: all.
  Duration interval{};
  std::uint64_t retained_count = 0;
  WallTime next_start_time;
  std::optional<BackupId> running_backup;
  std::optional<BackupId> last_complete_backup;
  std::string message;              // Why the last backup or its retention did not succeed.
  std::vector<std::string> tables;  // Empty: all.

  static constexpr std::array earlier_field_counts{8};

  friend bool operator==(const Schedule&, const Schedule&) = default;
};

struct ScheduleResponse {
  std::optional<Schedule> schedule;
};

// Replaces the cluster's schedule. Its first backup starts at once.
struct SetScheduleRequest {
  static constexpr std::string_view verb = "backup.set_schedule";
  using Response = ScheduleResponse;

  std::string location;
  std::string keyspace;
  Duration interval{};
  std::uint64_t retained_count = 0;
  std::vector<std::string> tables;

  static constexpr std::array earlier_field_counts{4};
};

struct GetScheduleRequest {
  static constexpr std::string_view verb = "backup.get_schedule";
  using Response = ScheduleResponse;
};

struct ClearScheduleRequest {
  static constexpr std::string_view verb = "backup.clear_schedule";
  using Response = ScheduleResponse;
};

struct BackupAge {
  // Since the start of the newest complete and undeleted backup of the table for which that is longest. Only
  // the tables of the schedule count, or all without one. Absent: one of them has no backup.
  std::optional<Duration> age;
  Duration schedule_interval{};  // 0 without a schedule.
};

struct BackupAgeRequest {
  static constexpr std::string_view verb = "backup.get_age";
  using Response = BackupAge;
};

struct JobList {
  std::vector<JobStatus> backups;
  std::vector<JobStatus> restores;
  std::vector<JobStatus> verifications;
  std::vector<JobStatus> deletions;
};

struct ListJobsRequest {
  static constexpr std::string_view verb = "backup.list_jobs";
  using Response = JobList;
};

}  // namespace tabletdb::backup
