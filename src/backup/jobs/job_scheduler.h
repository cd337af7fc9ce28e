// Runs a driver for every unfinished job, and the schedule, while this node leads. Runs on shard 0.
#pragma once

#include <set>

#include "backup/jobs/running_job.h"
#include "runtime/task_group.h"
#include "topology/leader_election.h"

namespace tabletdb::backup {

// Returns when the job has finished, or its driver must stop.
Task<> drive_job(BackupContext& context, RunningJob& job);

class JobScheduler {
 public:
  JobScheduler(BackupContext& context, topology::LeaderElection& election)
      : context_(context), election_(election), tasks_(context.runtime.executor) {}

  void start();
  Task<> close() { return tasks_.close(); }

 private:
  Task<> follow_election();
  Task<> watch_jobs(TaskGroup& term);
  Task<> run_job(JobRecord record, std::stop_token stop);

  BackupContext& context_;
  topology::LeaderElection& election_;
  std::set<BackupId> running_jobs_;
  TaskGroup tasks_;
};

}  // namespace tabletdb::backup
