// The operator's calls for backup and restore. Shard 0 of any node serves them; the work goes on in the
// background and survives restarts.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "model/ids.h"
#include "model/shard_address.h"

namespace tabletdb::backup {

enum class JobState : std::uint8_t { preparing, transferring, complete, failed };

// A backup or a restore.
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
};

struct StartBackupRequest {
  static constexpr std::string_view verb = "backup.start";
  using Response = JobStatus;

  std::string location;  // "s3://bucket/prefix?endpoint=URL&region=NAME", or an absolute directory path.
  std::string keyspace;  // Empty: all.
};

struct StartRestoreRequest {
  static constexpr std::string_view verb = "backup.start_restore";
  using Response = JobStatus;

  std::string location;
  std::optional<BackupId> backup;  // Absent: the newest complete backup at the location.
  std::string target_keyspace;     // Empty: the original names.
};

struct JobList {
  std::vector<JobStatus> backups;
  std::vector<JobStatus> restores;
};

struct ListJobsRequest {
  static constexpr std::string_view verb = "backup.list_jobs";
  using Response = JobList;
};

}  // namespace tabletdb::backup
