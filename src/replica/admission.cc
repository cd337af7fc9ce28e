#include "replica/admission.h"

#include "replica/tablet_records.h"

namespace tabletdb::replica {

namespace {

// Covers the lag of the etcd watch and the manifest sync of a new replica.
constexpr Duration missing_replica_timeout = 2s;
constexpr std::size_t max_waiter_count = 10'000;

}  // namespace

Admission::Admission(ShardContext shard)
    : shard_(shard),
      subscription_(
          shard.get_view().subscribe([this](const topology::TopologyUpdate&) { changed_.notify_all(); })) {}

void Admission::open() {
  is_open_ = true;
  changed_.notify_all();
}

void Admission::close() { is_open_ = false; }

Admission::Verdict Admission::evaluate(const ReplicaQuery& query, ServingReplica& serving) const {
  const topology::Topology& topology = shard_.get_topology();
  if (is_table_dropped(topology, query.table)) {
    return Verdict::dropped;
  }
  // An older record decides nothing. If it shows the incarnation as a destination, the request proves that
  // the move has committed since.
  const topology::TabletPointer tablet = topology.find_tablet(query.table, query.token);
  if (tablet && tablet->version >= query.target.version && !has_vote(*tablet, query.target.incarnation)) {
    return Verdict::redirected;
  }
  serving.replica = shard_.storage.find_replica(query.target.incarnation, query.token);
  if (!is_open_ || !serving.replica) {
    return Verdict::not_ready;
  }
  const storage::ReplicaDescriptor& descriptor = serving.replica->get_descriptor();
  if (query.target.version < descriptor.fence || descriptor.table != query.table) {
    return Verdict::redirected;
  }
  if (descriptor.range.depth < query.min_depth) {
    return Verdict::not_ready;
  }
  const auto found = forward_queues_.find(serving.replica.get());
  serving.forwards = found == forward_queues_.end() ? nullptr : found->second;
  return serving.forwards != nullptr && serving.forwards->is_sealed() ? Verdict::in_handoff
                                                                      : Verdict::serving;
}

std::optional<ServingReplica> Admission::try_admit(const ReplicaQuery& query) const {
  ServingReplica serving;
  return evaluate(query, serving) == Verdict::serving ? std::optional(std::move(serving)) : std::nullopt;
}

Task<Result<ServingReplica>> Admission::admit(ReplicaQuery query, rpc::CallContext context) {
  const IncarnationId incarnation = query.target.incarnation;
  const TimePoint missing_deadline = std::min(context.deadline, shard_.get_time() + missing_replica_timeout);
  while (true) {
    ServingReplica serving;
    const Verdict verdict = evaluate(query, serving);
    if (verdict == Verdict::serving) {
      co_return serving;
    }
    if (verdict == Verdict::redirected) {
      co_return make_error(ErrorCode::closed, "replica {} does not serve record version {}", incarnation,
                           query.target.version);
    }
    if (verdict == Verdict::dropped) {
      co_return make_error(ErrorCode::not_found, "table {} has been dropped", query.table);
    }
    if (waiter_count_ >= max_waiter_count) {
      co_return make_error(ErrorCode::overloaded, "{} requests are waiting for replicas of this shard",
                           waiter_count_);
    }
    const bool is_in_handoff = verdict == Verdict::in_handoff;
    shard_.runtime.sync_points.mark(is_in_handoff ? "replica.request.held" : "replica.request.early");
    ++waiter_count_;
    const WaitStatus status =
        co_await changed_.wait(context.stop, is_in_handoff ? context.deadline : missing_deadline);
    --waiter_count_;
    if (status != WaitStatus::ready) {
      co_return make_error(
          ErrorCode::unavailable, "replica {} of table {} {}", incarnation, query.table,
          is_in_handoff ? "is waiting for the outcome of its move" : "is not ready on this shard");
    }
  }
}

topology::Redirect Admission::make_redirect(const ReplicaQuery& query) const {
  shard_.runtime.sync_points.mark("replica.request.redirected");
  const topology::TabletPointer tablet = shard_.get_topology().find_tablet(query.table, query.token);
  return {tablet && tablet->version > query.target.version ? std::optional(*tablet) : std::nullopt};
}

Admission::Forwarding Admission::start_forwarding(const storage::TabletReplica& replica,
                                                  ForwardQueue& queue) {
  forward_queues_.emplace(&replica, &queue);
  return {&queue, [this, &replica](ForwardQueue*) {
            forward_queues_.erase(&replica);
            changed_.notify_all();
          }};
}

}  // namespace tabletdb::replica
