// The partition snapshots that a shard keeps between the rounds of a read or pull. Any of them may be dropped
// at any time; its user then reads the partition again. Single shard.
#pragma once

#include <list>

#include "messages/replica_messages.h"
#include "replica/replica_context.h"

namespace tabletdb::replica {

class ReadSnapshots {
 public:
  using SnapshotPointer = std::shared_ptr<const storage::ReadSnapshot>;

  // Registers the handler of ReleaseReadSnapshotRequest.
  explicit ReadSnapshots(ReplicaContext shard);

  // Returns null without a `reference`. Fails with `not_found` if its snapshot has been dropped.
  [[nodiscard]] Result<SnapshotPointer> find_or_open(std::optional<messages::ReadSnapshotReference> reference,
                                                     const ReadCommand& command,
                                                     const ReplicaPointer& replica);
  void release(std::uint64_t id);

 private:
  struct Entry {
    std::uint64_t id = 0;
    IncarnationId incarnation;  // The children of a split inherit it, and so the snapshot.
    SnapshotPointer snapshot;
    TimePoint last_use_time;
  };

  Task<Result<Acknowledgement>> handle_release(messages::ReleaseReadSnapshotRequest request,
                                               rpc::CallContext context);
  void enforce_memory_limit();
  // Drops the snapshots that are idle, of a removed replica or beyond the memory limit, and all after `stop`.
  Task<> expire_snapshots(std::stop_token stop);

  ReplicaContext shard_;
  std::list<Entry> entries_;  // The oldest is first.
  bool is_expiry_running_ = false;
};

}  // namespace tabletdb::replica
