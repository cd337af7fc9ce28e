#include "topology/leader_election.h"

#include "runtime/scoped_timer.h"
#include "topology/garbage_collector.h"

namespace tabletdb::topology {

namespace {

constexpr Duration heartbeat_interval = 400ms;
constexpr Duration leadership_timeout = 2s;
constexpr Duration max_leadership_timeout = 8s;
constexpr Duration resignation_timeout = 200ms;
constexpr Duration garbage_collection_interval = 10s;
// The history is compacted this often, up to the revision of one interval ago.
constexpr Duration compaction_interval = 60s;

struct Heartbeat {
  NodeId node;
  std::uint64_t nonce = 0;
  Duration timeout = leadership_timeout;  // Longer while the store is slow.

  static constexpr std::array earlier_field_counts{2, 2, 2};
};

}  // namespace

LeaderElection::LeaderElection(Runtime& runtime, MetadataStore& store, NodeId local_node)
    : runtime_(runtime), store_(store), local_node_(local_node), tasks_(runtime.executor) {}

void LeaderElection::start() {
  tasks_.spawn(run_election());
  tasks_.spawn(run_maintenance());
}

Task<> LeaderElection::close() {
  co_await tasks_.close();
  co_await resign();
}

Task<> LeaderElection::resign() {
  if (!is_leader()) {
    co_return;
  }
  // Long enough for a takeover even if the key is not deleted.
  candidacy_time_ = runtime_.executor.get_time() + compute_timeout() + (3 * heartbeat_interval);
  leadership_end_time_ = TimePoint::min();
  std::stop_source timeout;
  const ScopedTimer timer(runtime_.executor, runtime_.executor.get_deadline(resignation_timeout),
                          [&] { timeout.request_stop(); });
  Transaction resignation{{{std::string(leader_key), heartbeat_}}, {{.key = std::string(leader_key)}}};
  if (const auto result = co_await store_.commit(std::move(resignation), timeout.get_token()); !result) {
    runtime_.logger.debug("could not resign the leadership: {}", result.error());
  }
}

bool LeaderElection::is_leader() const { return runtime_.executor.get_time() < leadership_end_time_; }

Task<> LeaderElection::run_election() {
  do {
    // The compare-and-swap needs no read while the last write has succeeded.
    co_await (is_leader() && has_written_heartbeat_ ? write_heartbeat() : observe_heartbeat());
  } while (co_await sleep_for(heartbeat_interval, tasks_.get_stop_token()));
}

// A heartbeat counts from its start, and must last until the next one has been committed.
Duration LeaderElection::compute_timeout() const {
  return runtime_.version_gate.is_active(4) ? std::clamp((3 * store_latency_) + heartbeat_interval,
                                                         leadership_timeout, max_leadership_timeout)
                                            : leadership_timeout;
}

Task<> LeaderElection::observe_heartbeat() {
  const TimePoint start_time = runtime_.executor.get_time();
  auto heartbeat = co_await store_.get_value(std::string(leader_key), tasks_.get_stop_token());
  if (!heartbeat) {
    co_return;
  }
  const TimePoint now = runtime_.executor.get_time();
  store_latency_ = now - start_time;
  const Heartbeat decoded = decode_stored<Heartbeat>(heartbeat->value_or(Bytes())).value_or(Heartbeat());
  if (*heartbeat != heartbeat_) {
    heartbeat_ = *std::move(heartbeat);
    takeover_time_ = now + std::min(decoded.timeout, max_leadership_timeout);
  }
  if (now >= candidacy_time_ && (!heartbeat_ || decoded.node == local_node_ || now >= takeover_time_)) {
    co_await write_heartbeat();
  } else {
    leadership_end_time_ = TimePoint::min();
  }
}

Task<> LeaderElection::write_heartbeat() {
  const TimePoint start_time = runtime_.executor.get_time();
  const Duration timeout = compute_timeout();
  const KeyValue entry =
      encode_entry(std::string(leader_key), Heartbeat{local_node_, runtime_.random(), timeout});
  Transaction transaction{{{entry.key, heartbeat_}}, {entry}};
  const Result<Revision> revision = co_await store_.commit(std::move(transaction), tasks_.get_stop_token());
  has_written_heartbeat_ = revision.has_value();
  if (!revision && revision.error().code == ErrorCode::conflict) {
    leadership_end_time_ = TimePoint::min();
  }
  if (!revision || start_time < candidacy_time_) {
    co_return;
  }
  store_latency_ = runtime_.executor.get_time() - start_time;
  if (!is_leader()) {
    runtime_.logger.info("this node is the cluster leader");
  }
  heartbeat_ = entry.value;
  revision_ = *revision;
  leadership_end_time_ = start_time + timeout;
}

Task<> LeaderElection::run_maintenance() {
  const std::stop_token stop = tasks_.get_stop_token();
  const auto log_error = [&](const Result<>& result) {
    if (!result && !stop.stop_requested()) {
      runtime_.logger.warn("metadata maintenance failed and will be retried: {}", result.error());
    }
  };
  GarbageCollector collector(runtime_, store_);
  Revision compaction_revision = 0;
  TimePoint compaction_time = TimePoint::min();
  while (co_await sleep_for(garbage_collection_interval, stop)) {
    if (!is_leader()) {
      continue;
    }
    if (const TimePoint now = runtime_.executor.get_time(); now >= compaction_time) {
      compaction_time = now + compaction_interval;
      if (const Revision revision = std::exchange(compaction_revision, revision_); revision > 0) {
        log_error(co_await store_.compact_history(revision, stop));
      }
    }
    log_error(co_await collector.collect_garbage(stop));
  }
}

}  // namespace tabletdb::topology
