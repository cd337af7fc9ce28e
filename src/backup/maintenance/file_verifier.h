// Hands files of a backup out to all shards, which read their objects and mark the corrupt ones in the store.
// Runs on the leader's shard 0.
#pragma once

#include "backup/jobs/running_job.h"
#include "backup/objects/file_index.h"

namespace tabletdb::backup {

class FileVerifier {
 public:
  using ProgressCallback = std::function<void(std::uint64_t verified_bytes)>;

  // Takes the files out of `files`, except the damaged ones of a backup. `report_progress` can be empty.
  // `get_generation` is for a manifest whose file lists have no generations.
  FileVerifier(BackupContext& context, RunningJob& job, std::string manifest_key, FileIndex& files,
               ProgressCallback report_progress, GenerationLookup get_generation = nullptr)
      : context_(context),
        job_(job),
        stop_(job.get_stop_token()),
        manifest_key_(std::move(manifest_key)),
        unqueued_files_(files),
        report_progress_(std::move(report_progress)),
        get_generation_(std::move(get_generation)) {}

  // Downloads only the objects that the store does not find unchanged.
  void trust_store() { trusts_store_ = true; }

  // Skips the files that `manifest` does not list. Retries while the store or the nodes fail. Fails with
  // `corruption`, and names the objects, if any is missing or corrupt.
  Task<Result<>> verify_files(const BackupManifest& manifest);

 private:
  struct StoredFile {
    storage::FileInfo info;
    Generation generation = 0;
  };
  struct ReadFailures {
    std::size_t count = 0;
    Duration duration{};  // Of the failed reads and their retry delays, without outages between them.
    TimePoint last_time;
    std::set<NodeId> nodes;
  };

  // Returns true if the object now counts as damaged.
  [[nodiscard]] bool record_read_failure(FileId file, NodeId node, const Error& error, TimePoint start_time);
  // Returns a description of the damage, or an empty string.
  Task<Result<std::string>> request_verification(ShardKey shard, StoredFile file);
  Task<Result<>> verify_remaining_files();
  // Returns nothing if no file remains.
  Task<Result<std::optional<StoredFile>>> take_next_file();
  void record_damage(std::string damage);
  // Ends when no file remains, or with the first failure.
  Task<> verify_on_shard(NodeId node, ShardIndex shard);

  BackupContext& context_;
  RunningJob& job_;
  std::stop_token stop_;
  std::string manifest_key_;
  FileIndex& unqueued_files_;  // Several captures can have one file.
  ProgressCallback report_progress_;
  GenerationLookup get_generation_;
  std::vector<const Capture*> unqueued_captures_;
  std::vector<StoredFile> queued_files_;
  // Of the files whose last read has failed, by the timeout for the kind of error.
  std::map<FileId, std::map<Duration, ReadFailures>> read_failures_;
  bool trusts_store_ = false;
  std::size_t round_count_ = 0;
  std::map<NodeId, std::size_t> failed_call_counts_;  // Since the node's last successful call.
  std::size_t required_node_count_ = 0;  // So many must fail to read an object before it counts as damaged.
  Semaphore queue_mutex_{1};
  std::uint64_t damaged_file_count_ = 0;
  std::multiset<std::string> named_damages_;
  Error last_error_{ErrorCode::unavailable, "no node responds"};
  std::uint64_t verified_bytes_ = 0;
};

}  // namespace tabletdb::backup
