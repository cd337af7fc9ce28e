// The step that catch-up, repair and read repair share: one voter pulls what it lacks from another. Single
// shard.
#pragma once

#include "coordinator/quorum.h"
#include "replica/replica_service.h"
#include "replica/sync/sync.h"

namespace tabletdb::repair {

// Pulls the next page. It reads and writes only under the version of `tablet`, and fails with `closed` once a
// replica's fence is above that.
struct PullPageRequest {
  static constexpr std::string_view verb = "repair.pull_page";
  using Response = replica::PullProgress;

  topology::TabletRecord tablet;
  std::size_t destination_slot = 0;
  std::size_t source_slot = 0;
  DirtyRange range;
  std::optional<ReadPosition> resume_after;
  messages::WriteOrigin origin = messages::WriteOrigin::repair;
  SchedulingClass scheduling_class = SchedulingClass::catch_up;
  std::vector<FileId> copied_files;  // See replica::PullOptions.
};

// Runs on the shard of the destination, whose largest write is `max_write_bytes`. Applies the
// difference in each partition atomically: as one write, or if it is too large for that, as files.
Task<Result<replica::PullProgress>> pull_replica_page(const coordinator::RequestContext& context,
                                                      replica::ReplicaService& replicas,
                                                      std::uint64_t max_write_bytes, PullPageRequest request,
                                                      rpc::CallContext call);

// Adds a partition to one voter as files, because its commit log is too small for it.
struct ImportWriteRequest {
  static constexpr std::string_view verb = "repair.import_write";
  static constexpr FormatVersion first_format_version = 5;
  using Response = Acknowledgement;

  topology::TabletRecord tablet;
  std::size_t slot = 0;
  Bytes partition;  // encode(Partition)
  messages::WriteProgress progress;
};

// Runs on the shard of the replica.
Task<Result<Acknowledgement>> import_write(const coordinator::RequestContext& context,
                                           replica::ReplicaService& replicas, ImportWriteRequest request,
                                           rpc::CallContext call);

// Sends `request` to the shard of its destination, and waits for as long as that node responds.
Task<Result<replica::PullProgress>> request_page_pull(const coordinator::RequestContext& context,
                                                      const PullPageRequest& request, std::stop_token stop);

}  // namespace tabletdb::repair
