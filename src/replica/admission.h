// Decides whether a local replica may serve a request now. The answer holds only for the step in which it is
// given, so a write asks again after it is logged. Single shard.
//
// The view may be stale, and safety does not depend on it: a replica loses its vote only through a commit
// that its own shard requests, and its requests are held from before that request until the view has the
// outcome.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "replica/forward_queue.h"
#include "replica/shard_context.h"
#include "topology/replica_messages.h"

namespace tabletdb::replica {

struct ReplicaQuery {
  TableId table;
  topology::ReplicaTarget target;
  Token token = 0;
  std::uint8_t min_depth = 0;  // A wider replica has yet to finish its split, and is waited for.
};

struct ServingReplica {
  ReplicaPointer replica;
  ForwardQueue* forwards = nullptr;  // Set while the replica is the source of a move.
};

class Admission {
 public:
  // Ends the forwarding, and the handoff if there is one, when destroyed.
  using Forwarding = std::shared_ptr<void>;

  explicit Admission(ShardContext shard);

  // Nothing is admitted before open() or after close().
  void open();
  void close();

  // The fast path. After nothing is returned, admit() waits or gives the reason.
  [[nodiscard]] std::optional<ServingReplica> try_admit(const ReplicaQuery& query) const;
  // Waits for the end of a handoff, and briefly for a replica that the sender knows of before this shard
  // does. Fails with `closed` if the sender must be redirected, `not_found` if the table is dropped, and
  // otherwise with `unavailable` or `overloaded`.
  Task<Result<ServingReplica>> admit(ReplicaQuery query, rpc::CallContext context);
  [[nodiscard]] topology::Redirect make_redirect(const ReplicaQuery& query) const;

  // REQUIRES: `replica` has no other queue, and neither splits nor is removed while the result exists.
  [[nodiscard]] Forwarding start_forwarding(const storage::TabletReplica& replica, ForwardQueue& queue);
  // Call after a replica was created or replaced by its children.
  void notify_replicas_changed() { changed_.notify_all(); }

 private:
  enum class Verdict : std::uint8_t { serving, in_handoff, not_ready, redirected, dropped };

  // Sets `serving` if the verdict is Verdict::serving.
  Verdict evaluate(const ReplicaQuery& query, ServingReplica& serving) const;

  ShardContext shard_;
  bool is_open_ = false;
  // Never iterated.
  boost::unordered_flat_map<const storage::TabletReplica*, ForwardQueue*> forward_queues_;
  std::size_t waiter_count_ = 0;
  Condition changed_;
  topology::TopologyView::Subscription subscription_;
};

}  // namespace tabletdb::replica
