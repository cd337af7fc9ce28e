// Verifies the checksums of this node's SSTables for a node that is about to delete its own copies. Shard 0.
//
// A job covers the files that are live at its first poll. Any later file is written from checked blocks,
// is checked when it arrives, or is a link to one of those files. So no topology change adds work to a job.
#pragma once

#include <map>
#include <set>

#include "runtime/task_group.h"
#include "server/shard.h"

namespace tabletdb::server {

struct UnverifiedTablet {
  TableId table;
  TabletRange range;
  std::string failure;  // Empty unless the last attempt has failed.
};

// The caller polls. Its results are kept for as long as it does, and are never given to another caller.
struct VerifyReplicasRequest {
  static constexpr std::string_view verb = "server.verify_replicas";
  using Response = std::vector<UnverifiedTablet>;  // The remaining tablets of the job.

  std::vector<UnverifiedTablet> tablets;  // Ignored unless this request starts the job.
  std::uint64_t job_id = 0;               // Tells apart the jobs of one caller.
};

class ReplicaVerifier {
 public:
  explicit ReplicaVerifier(const ShardList& shards);

  // REQUIRES: precedes the close of the storage.
  Task<> close() { return tasks_.close(); }

 private:
  using JobKey = std::pair<NodeId, std::uint64_t>;
  struct TabletFiles {
    UnverifiedTablet tablet;
    std::set<FileId> files;
  };
  struct Job {
    TimePoint expiry_time;
    std::vector<TabletFiles> tablets;
    bool has_listed_files = false;
  };

  Task<Result<VerifyReplicasRequest::Response>> handle_poll(VerifyReplicasRequest request,
                                                            rpc::CallContext context);
  Task<> run_job(JobKey key);
  [[nodiscard]] bool is_active(const Job& job) const;
  Task<> list_files(Job& job);
  Task<Result<>> verify_tablet(const Job& job, TabletFiles& entry);
  Task<Result<>> verify_file(FileId file);

  const ShardList& shards_;
  Executor& executor_;
  std::map<JobKey, Job> jobs_;  // A booting node calls under a new id at each start.
  TaskGroup tasks_;
};

}  // namespace tabletdb::server
