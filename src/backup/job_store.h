// The records of backup and restore jobs in etcd. Every change is a compare-and-swap, and a finished job
// never changes again, so two nodes may drive one job. Single shard.
#pragma once

#include <functional>
#include <map>

#include "backup/backup_messages.h"
#include "topology/metadata_client.h"

namespace tabletdb::backup {

enum class JobKind : std::uint8_t { backup, restore };

// Facts that stay in the job's message.
enum class NoteKind : std::uint8_t { failure, unreachable_replicas, dropped_pins, repeated_captures };

// Decided once, so that one driver cannot drop the tables that another lets serve.
enum class RestoreOutcome : std::uint8_t { undecided, commit, abort };

struct JobRecord {
  std::uint64_t version = 0;
  std::uint64_t sequence = 0;  // The order of creation.
  JobKind kind = JobKind::backup;
  JobStatus status;
  std::map<NoteKind, std::string> notes;
  // In the order of JobStatus::tables. A restore sets them once it has created all its tables.
  std::vector<TableId> tables;

  bool has_pending_manifest = false;  // Of a backup: the store holds its captures.

  std::string manifest_key;  // These three are of a restore.
  std::string target_keyspace;
  RestoreOutcome outcome = RestoreOutcome::undecided;

  [[nodiscard]] bool is_finished() const {
    return status.state == JobState::complete || status.state == JobState::failed;
  }
};

class JobStore {
 public:
  static constexpr std::size_t max_running_job_count = 16;
  static constexpr std::size_t max_finished_job_count = 100;

  JobStore(Runtime& runtime, topology::MetadataStore& store) : store_(store), client_(runtime, store) {}

  // Oldest first.
  Task<Result<std::vector<JobRecord>>> list_jobs(std::stop_token stop);
  Task<Result<std::optional<JobRecord>>> find_job(BackupId id, std::stop_token stop);
  // Fails with `already_exists` if `job` and a running job restore the same table. Deletes the oldest
  // finished records beyond the limit.
  Task<Result<>> create_job(JobRecord job, std::stop_token stop);
  // Returns the new record. Calls `update` again after a conflict. Fails with `closed` if the job has
  // finished.
  Task<Result<JobRecord>> update_job(BackupId id, std::function<void(JobRecord&)> update,
                                     std::stop_token stop);
  // Reports every record, and then every change, until it fails.
  Task<Result<>> watch_jobs(std::function<void(const JobRecord&)> on_job, std::stop_token stop);

 private:
  topology::MetadataStore& store_;
  topology::MetadataClient client_;
};

}  // namespace tabletdb::backup
