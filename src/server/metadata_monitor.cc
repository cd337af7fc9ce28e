#include "server/metadata_monitor.h"

#include <set>

#include <fmt/ranges.h>

#include "runtime/retry.h"
#include "runtime/run_on.h"
#include "server/peer_calls.h"
#include "server/restore_detection.h"

namespace tabletdb::server {

namespace {

using topology::KeyValue;
using topology::Listing;
using topology::Topology;
using topology::TopologyUpdate;
using topology::VersionBound;

constexpr Duration poll_interval = 500ms;
constexpr Duration restore_check_interval_per_node = 2s;
constexpr Duration fetch_timeout = 5s;
// A longer pause of the process or of a poll counts as an outage, because etcd can have been restored during
// it.
constexpr Duration max_poll_gap = 3s;

// A refused handshake has the code `unavailable`. Every release uses this text for another protocol version.
bool is_version_mismatch(const Error& error) {
  return error.message.contains("but this release reads version");
}
// A response holds all records, several megabytes in a large cluster.
constexpr std::size_t fetch_concurrency = 16;
// With poll_interval, this is well below the time for which a role statement waits for a silent node.
constexpr Duration role_fetch_delay = 1500ms;
constexpr std::size_t role_fetch_peer_count = 3;

struct NewerClusterRecordRequest {
  static constexpr std::string_view verb = "server.get_newer_cluster_record";
  using Response = std::optional<topology::ClusterRecord>;

  topology::RecordVersion known_version = 0;
};

// Also counts the caller.
bool is_majority(std::size_t response_count, std::size_t peer_count) {
  return 2 * response_count >= peer_count;
}

bool has_majority_responded(const Topology& topology, NodeId local_node, std::size_t unresponsive_count) {
  const std::size_t peer_count = list_peers(topology, local_node).size();
  return is_majority(peer_count - std::min(peer_count, unresponsive_count), peer_count);
}

// Returns a freeze reason, or an empty string if none of `peer_records` has diverged from `stored`.
std::string find_diverged_peer_record(const std::map<NodeId, TopologyUpdate>& peer_records,
                                      const Topology& stored) {
  for (const TopologyUpdate& records : peer_records | std::views::values) {
    const auto names = topology::list_record_names(topology::list_diverged_records(stored, records));
    if (!names.empty()) {
      return fmt::format("the record of {} in etcd has diverged from that of a peer", *names.begin());
    }
  }
  return {};
}

// Fails if `listing` is of a cluster whose format version this binary lacks.
Result<> check_cluster_format(const Listing& listing, const VersionGate& gate) {
  TopologyUpdate records;
  const KeyValue entry = topology::find_entry(listing.entries, topology::cluster_key);
  if (Result<> result = topology::append_record(entry, records);
      !result && result.error().code == ErrorCode::unsupported) {
    return result;
  }
  return records.cluster ? gate.check_supported(records.cluster->format.required_version) : Result<>();
}

}  // namespace

MetadataMonitor::MetadataMonitor(const ShardList& shards, topology::TopologyView& known,
                                 topology::MetadataGuard& guard)
    : shards_(shards),
      runtime_(shards.front()->runtime),
      view_(known),
      store_(*shards.front()->unguarded_metadata_store),
      guard_(guard),
      tasks_(runtime_.executor) {}

void MetadataMonitor::set_watcher(topology::TopologyWatcher& watcher) {
  watcher_ = &watcher;
  watcher.set_list_function([this](std::stop_token stop) -> Task<Result<Listing>> {
    CO_ASSIGN_OR_RETURN(FetchedListing fetched,
                        co_await fetch_listing(runtime_, *shards_.front()->metadata_store,
                                               *view_.get_snapshot(), ListingSource::etcd_or_peer, stop));
    co_return std::move(fetched.listing);
  });
}

Task<Result<TopologyUpdate>> MetadataMonitor::load_stored_records(std::optional<ClusterId> cluster,
                                                                  std::stop_token stop) {
  std::optional<Listing> listing = verified_listing_;
  if (!listing) {
    CO_ASSIGN_OR_RETURN(
        FetchedListing fetched,
        co_await fetch_listing(runtime_, store_, *view_.get_snapshot(), ListingSource::etcd_or_peer, stop));
    listing = std::move(fetched.listing);
  }
  TopologyUpdate update;
  CO_RETURN_IF_ERROR(co_await topology::append_records(*listing, update));
  if (cluster && update.cluster && update.cluster->id != *cluster) {
    co_return make_error(ErrorCode::invalid_argument,
                         "the data directory belongs to cluster {}, but etcd holds cluster {}", *cluster,
                         update.cluster->id);
  }
  view_.apply(update);
  co_await broadcast_view();
  co_await runtime_.sync_points.reach("server.records_loaded", stop);
  co_return update;
}

Task<Result<>> MetadataMonitor::consult_peers(rpc::RpcService& rpc, NodeId local_node, std::stop_token stop) {
  const rpc::CallOptions options{.timeout = boot_call_timeout, .stop = stop};
  std::vector<Error> errors;
  const auto statuses = co_await call_peers(rpc, list_peers(*view_.get_snapshot(), local_node),
                                            messages::MetadataStatusRequest{}, options, &errors);
  if (const auto mismatch = std::ranges::find_if(errors, is_version_mismatch); mismatch != errors.end()) {
    co_return make_error(
        ErrorCode::invalid_argument,
        "a running node has a release with another protocol; stop all nodes before starting this release. {}",
        *mismatch);
  }
  CO_ASSIGN_OR_RETURN(const Listing listing,
                      co_await store_.list_prefix(std::string(topology::recovery_prefix), stop));
  consulted_peers_.insert_range(statuses | std::views::transform(&messages::MetadataStatus::node));
  const auto is_ahead = [&](const messages::MetadataStatus& status) {
    return !status.freeze_reason.empty() || status.revision > listing.revision;
  };
  // Returns true if it has compared the records of more than half of the nodes.
  const auto verify_peer_records = [&](Duration timeout) -> Task<Result<bool>> {
    const rpc::CallOptions fetch_options{.timeout = timeout, .stop = stop};
    std::vector<VersionBound> bounds;
    CO_ASSIGN_OR_RETURN(const auto unresponsive_peers,
                        co_await fetch_records(rpc, local_node, fetch_options, bounds));
    const bool has_majority =
        has_majority_responded(*view_.get_snapshot(), local_node, unresponsive_peers.size());
    CO_RETURN_IF_ERROR(co_await verify_records(stop));
    co_return has_majority;
  };
  if (is_frozen() || std::ranges::any_of(statuses, is_ahead)) {
    CO_RETURN_IF_ERROR(co_await verify_peer_records(boot_call_timeout));
  }
  if (is_frozen()) {
    co_return {};
  }
  const Result<bool> is_restored = co_await detect_restore(store_, listing, stop);
  if (is_majority(statuses.size(), list_peers(*view_.get_snapshot(), local_node).size())) {
    if (!is_restored.value_or(false)) {
      co_return {};
    }
    // etcd's revision can have passed that of a peer that knows a lost change.
    CO_ASSIGN_OR_RETURN(const bool has_majority, co_await verify_peer_records(fetch_timeout));
    if (is_frozen()) {
      co_return {};
    }
    if (has_majority) {
      std::ignore = co_await store_raft_offset(store_, stop);
      co_return {};
    }
  }
  CO_RETURN_IF_ERROR(is_restored);
  if (!*is_restored) {
    co_return {};
  }
  CO_RETURN_IF_ERROR(co_await store_freeze_marker(
      "etcd was restored from a snapshot, and nodes that did not answer may know newer records",
      listing.entries, stop));
  co_return co_await verify_records(stop);
}

int MetadataMonitor::get_consulted_margin() const {
  int margin = 1;
  for (const auto& [id, node] : view_.get_snapshot()->get_nodes()) {
    if (!node.is_removed() && id != shards_.front()->rpc->get_local_address().node) {
      margin += consulted_peers_.contains(id) ? 1 : -1;
    }
  }
  return margin;
}

Task<> MetadataMonitor::apply_node_record(topology::NodeRecord record) {
  return apply_to_views({.nodes = {std::move(record)}});
}

Task<> MetadataMonitor::apply_to_views(TopologyUpdate update) {
  std::ignore = co_await run_on_shards(shards_, [&](Shard& shard) -> Task<Result<>> {
    shard.view.apply(update);
    co_return {};
  });
}

Task<> MetadataMonitor::start_exchanges() {
  if (is_frozen()) {
    co_await exchange_node_records();
  }
  guard_.set_in_minority(get_consulted_margin() < 0);
  update_majority_state();
  tasks_.spawn(run_role_fetches());
  tasks_.spawn([this]() -> Task<> {
    const auto is_exchange_due = [this] { return is_frozen() || !has_consulted_majority_; };
    for (Retry retry(runtime_.random, {50ms, poll_interval}, tasks_.get_stop_token());;) {
      co_await changed_.wait_until(is_exchange_due, tasks_.get_stop_token());
      if (!co_await retry.wait()) {
        break;
      }
      co_await exchange_node_records();
      update_majority_state();
    }
  });
}

void MetadataMonitor::update_majority_state() {
  const int margin = get_consulted_margin();
  guard_.set_in_minority(guard_.is_in_minority() && margin < 0);
  has_consulted_majority_ |= margin > 0;
  changed_.notify_all();
}

Task<> MetadataMonitor::exchange_node_records() {
  rpc::RpcService& rpc = *shards_.front()->rpc;
  auto peers = list_peers(*view_.get_snapshot(), rpc.get_local_address().node);
  std::erase_if(peers,
                [this](const topology::NodeRecord& peer) { return informed_peers_.contains(peer.id); });
  const auto exchange_with_peer = [&](const topology::NodeRecord& peer) -> Task<Result<>> {
    const auto own_record =
        co_await rpc.call(peer.get_address(0), messages::ExchangeNodeRecordsRequest{peer},
                          {.timeout = boot_call_timeout, .stop = tasks_.get_stop_token()});
    if (!own_record) {
      co_return {};
    }
    if (*own_record) {
      co_await apply_node_record(**own_record);
    }
    informed_peers_.insert(peer.id);
    consulted_peers_.insert(peer.id);
    changed_.notify_all();
    co_return {};
  };
  std::ignore = co_await for_each_concurrently(peers, peer_call_concurrency, exchange_with_peer);
}

Task<Result<>> MetadataMonitor::verify_records(std::stop_token stop) {
  CO_ASSIGN_OR_RETURN(const auto permit, co_await poll_lock_.acquire(1, stop));
  is_comparison_due_ = true;
  checkpoint_.reset();
  co_return co_await poll(stop);
}

Task<Result<>> MetadataMonitor::verify_manifests(std::stop_token stop) {
  const std::vector<VersionBound> bounds = co_await list_bounds();
  is_comparison_due_ |= !topology::find_lost_change({}, bounds, *view_.get_snapshot()).empty();
  co_return co_await poll(stop);
}

void MetadataMonitor::register_handlers(rpc::RpcService& rpc) {
  rpc.register_handler<messages::MetadataStatusRequest>(
      [this, &rpc](auto /*request*/, rpc::CallContext) -> Task<Result<messages::MetadataStatus>> {
        co_return messages::MetadataStatus{guard_.get_revision(), freeze_reason_,
                                           rpc.get_local_address().node};
      });
  rpc.register_handler<messages::ExchangeNodeRecordsRequest>(
      [this](messages::ExchangeNodeRecordsRequest request,
             rpc::CallContext call) -> Task<Result<std::optional<topology::NodeRecord>>> {
        co_await apply_node_record(std::move(request.receiver));
        const topology::NodeRecord* caller = view_.get_snapshot()->find_node(call.caller);
        co_return caller != nullptr ? std::optional(*caller) : std::nullopt;
      });
  rpc.register_handler<NewerClusterRecordRequest>(
      [this](NewerClusterRecordRequest request,
             rpc::CallContext) -> Task<Result<NewerClusterRecordRequest::Response>> {
        const topology::ClusterRecord& cluster = view_.get_snapshot()->get_cluster();
        co_return cluster.version > request.known_version ? std::optional(cluster) : std::nullopt;
      });
  rpc.register_handler<messages::KnownRecordsRequest>(
      [this](auto /*request*/, rpc::CallContext) -> Task<Result<messages::KnownRecords>> {
        messages::KnownRecords known;
        known.bounds = co_await merge_shard_views();
        known.entries = co_await topology::encode_records(topology::list_records(*view_.get_snapshot()));
        co_await broadcast_view();  // Every shard refuses the tables that the response lists as dropped.
        co_return known;
      });
  rpc.register_handler<messages::RebuildMetadataRequest>(std::bind_front(&MetadataMonitor::rebuild, this));
  rpc.register_handler<ListingPageRequest>(std::bind_front(&MetadataMonitor::read_listing_page, this),
                                           SchedulingClass::streaming);
}

void MetadataMonitor::attach_shard(Shard& shard) {
  const auto find_removal = [&shard](NodeId caller) -> std::optional<Bytes> {
    const topology::NodeRecord* record = shard.view.get_snapshot()->find_node(caller);
    return record != nullptr && record->is_removed() ? std::optional(encode_stored(*record)) : std::nullopt;
  };
  const auto apply_removal = [this](BytesView notice) {
    if (auto record = decode_stored<topology::NodeRecord>(notice)) {
      runtime_.executor.post(
          [this, record = *std::move(record)] { tasks_.spawn(apply_node_record(record)); });
    }
  };
  shard.rpc->set_notice_hooks({find_removal, apply_removal});
}

Task<Result<ListingPage>> MetadataMonitor::read_listing_page(ListingPageRequest request,
                                                             rpc::CallContext call) {
  if (request.page_index == 0) {
    if (!checkpoint_ || !watcher_->get_checkpoint() || is_frozen() ||
        checkpoint_->mirror.revision < request.min_revision) {
      co_return make_error(ErrorCode::unavailable, "this node has no verified mirror of revision {}",
                           request.min_revision);
    }
    CO_RETURN_IF_ERROR(listing_server_.begin_listing(call.caller, *checkpoint_, *watcher_));
  }
  co_return listing_server_.read_page(call.caller, request.page_index);
}

void MetadataMonitor::start() {
  tasks_.spawn(run_polls());
  // Separate from the polls, which can take long without a pause, and can be paused at any point.
  last_run_time_ = runtime_.executor.get_time();
  tasks_.spawn([this]() -> Task<> {
    while (co_await sleep_for(poll_interval, tasks_.get_stop_token())) {
      detect_pause();
    }
  });
}

void MetadataMonitor::detect_pause() {
  if (const TimePoint now = runtime_.executor.get_time(); last_run_time_ != no_deadline) {
    has_paused_ |= now - std::exchange(last_run_time_, now) > max_poll_gap;
  }
}

void MetadataMonitor::record_outage() {
  is_comparison_due_ = true;
  verified_listing_.reset();
  uncompared_state_.reset();
}

Task<> MetadataMonitor::close() {
  listing_server_.close();
  return tasks_.close();
}

Task<> MetadataMonitor::run_polls() {
  while (co_await sleep_for(poll_interval, tasks_.get_stop_token())) {
    const auto permit = co_await poll_lock_.acquire(1, tasks_.get_stop_token());
    if (!permit) {
      break;
    }
    co_await fetch_requested_records();
    if (const Result<> result = co_await poll(tasks_.get_stop_token()); !result) {
      runtime_.logger.debug("cannot poll etcd: {}", result.error());
      record_outage();
    }
  }
}

Task<Result<>> MetadataMonitor::learn_peer_records(NodeId peer, std::stop_token stop) {
  const topology::NodeRecord record = view_.get_snapshot()->get_nodes().at(peer);
  const rpc::CallOptions options{.timeout = fetch_timeout, .stop = std::move(stop)};
  CO_ASSIGN_OR_RETURN(const auto bounds, co_await fetch_peer_records(
                                             *shards_.front()->rpc, record.get_address(0), options, nullptr));
  if (!bounds) {
    co_return make_error(ErrorCode::unavailable, "{} has not sent its records", record.name);
  }
  co_return {};
}

Task<> MetadataMonitor::fetch_requested_records() {
  std::set<NodeId> nodes = std::exchange(nodes_to_compare_, {});
  if (nodes.empty() || is_frozen()) {
    co_return;
  }
  nodes.erase(shards_.front()->rpc->get_local_address().node);
  if (!nodes.empty()) {
    // One peer's records are enough for a freeze. After a failure, the next commit requests them again.
    std::ignore = co_await learn_peer_records(*nodes.begin(), tasks_.get_stop_token());
  }
  is_comparison_due_ = true;
  checkpoint_.reset();
}

// Otherwise a node without etcd would honour revoked rights for as long as it reaches a quorum.
Task<> MetadataMonitor::run_role_fetches() {
  rpc::RpcService& rpc = *shards_.front()->rpc;
  const rpc::CallOptions options{.timeout = boot_call_timeout, .stop = tasks_.get_stop_token()};
  while (co_await sleep_for(poll_interval, options.stop)) {
    const std::shared_ptr<const Topology> known = shards_.front()->view.get_snapshot();
    if (known->get_cluster().roles.empty() || runtime_.executor.get_time() < role_fetch_time_) {
      continue;
    }
    auto peers = list_peers(*known, rpc.get_local_address().node);
    std::ranges::shuffle(peers, runtime_.random);
    std::ranges::partition(peers,
                           [&](const topology::NodeRecord& peer) { return rpc.is_responsive(peer.id); });
    peers.resize(std::min(peers.size(), role_fetch_peer_count));
    const NewerClusterRecordRequest request{known->get_cluster().version};
    const auto records = co_await call_peers(rpc, std::move(peers), request, options);
    for (const auto& record : records) {
      if (record) {
        const TopologyUpdate update{.cluster = record};
        co_await apply_to_views(update);
      }
    }
  }
}

Task<Result<Listing>> MetadataMonitor::list_recovery_keys(std::stop_token stop) {
  const topology::Revision minimum = guard_.get_revision();
  const TimePoint deadline = runtime_.executor.get_deadline(max_poll_gap);
  Result<Listing> listing = co_await store_.list_prefix(std::string(topology::recovery_prefix), stop);
  if (listing) {
    guard_.observe_revision(listing->revision, minimum);
    role_fetch_time_ = runtime_.executor.get_deadline(role_fetch_delay);
  } else {
    restore_check_time_ = {};
  }
  if (runtime_.executor.get_time() > deadline || !listing) {
    record_outage();
  }
  co_return listing;
}

Task<Result<>> MetadataMonitor::poll(std::stop_token stop) {
  auto checkpoint = watcher_ != nullptr ? watcher_->get_checkpoint() : std::nullopt;
  CO_ASSIGN_OR_RETURN(Listing listing, co_await list_recovery_keys(stop));
  detect_pause();
  if (std::exchange(has_paused_, false)) {
    record_outage();
  }
  if (const KeyValue marker = find_entry(listing.entries, topology::freeze_key); marker.value) {
    set_freeze_reason(topology::decode_entry<std::string>(marker).value_or("the freeze marker is malformed"));
    diverged_peer_records_.clear();  // The rebuild fetches them again, unless it skips their node.
    co_return {};
  }
  const std::optional<Bytes> rebuild_id = find_entry(listing.entries, topology::rebuild_key).value;
  // Another node can accept a restore before this one has detected it.
  const std::optional<Bytes> old_offset =
      std::exchange(raft_offset_, find_entry(listing.entries, format_raft_offset_key()).value);
  if (std::exchange(rebuild_id_, rebuild_id) != rebuild_id || is_frozen() ||
      (old_offset && old_offset != raft_offset_) || guard_.has_revision_decreased()) {
    is_comparison_due_ = true;
  } else if (!is_comparison_due_) {
    checkpoint_ = std::move(checkpoint);
    if (runtime_.executor.get_time() >= restore_check_time_ && watcher_ != nullptr) {
      co_return co_await accept_verified_restore(listing, stop);
    }
    co_return {};
  } else if (checkpoint_) {
    CO_ASSIGN_OR_RETURN(const bool is_sufficient, co_await compare_mirror(stop));
    if (is_sufficient) {
      co_return {};
    }
  }
  co_return co_await compare_records(std::move(listing.entries), ListingSource::etcd_or_peer, stop);
}

// Otherwise the next start of the whole cluster would freeze the metadata for a restore that lost nothing.
Task<Result<>> MetadataMonitor::accept_verified_restore(const Listing& recovery_keys, std::stop_token stop) {
  const Result<bool> is_restored = co_await detect_restore(store_, recovery_keys, stop);
  const auto node_count = std::max<std::ptrdiff_t>(std::ssize(view_.get_snapshot()->get_nodes()), 1);
  // A restore between two polls need not cause a comparison, so the check repeats.
  restore_check_time_ = runtime_.executor.get_deadline(restore_check_interval_per_node * node_count);
  CO_RETURN_IF_ERROR(is_restored);
  // The first check compares this node's records, and a later one also those of its peers.
  const bool is_later_check = std::exchange(is_restore_detected_, *is_restored);
  if (!*is_restored) {
    co_return {};
  }
  bool has_majority = false;
  if (is_later_check) {
    rpc::RpcService& rpc = *shards_.front()->rpc;
    const NodeId local_node = rpc.get_local_address().node;
    const auto peers = list_peers(*view_.get_snapshot(), local_node);
    const rpc::CallOptions options{.timeout = boot_call_timeout, .stop = stop};
    const auto statuses = co_await call_peers(rpc, peers, messages::MetadataStatusRequest{}, options);
    const auto is_peer_frozen = [](const messages::MetadataStatus& status) {
      return !status.freeze_reason.empty();
    };
    if (!is_majority(statuses.size(), peers.size()) || std::ranges::any_of(statuses, is_peer_frozen)) {
      co_return {};
    }
    std::vector<VersionBound> bounds;
    const auto unresponsive_peers = co_await fetch_records(rpc, local_node, options, bounds);
    has_majority = unresponsive_peers &&
                   has_majority_responded(*view_.get_snapshot(), local_node, unresponsive_peers->size());
  }
  is_comparison_due_ = true;
  const ListingSource source = is_later_check ? ListingSource::etcd : ListingSource::etcd_or_peer;
  CO_RETURN_IF_ERROR(co_await compare_records(recovery_keys.entries, source, stop));
  // The delay is random so that few nodes fetch the records of all others.
  const Duration max_delay = poll_interval * node_count;
  restore_check_time_ =
      runtime_.executor.get_deadline(is_later_check ? restore_check_interval_per_node * node_count
                                                    : Duration(runtime_.random() % max_delay.count()));
  if (has_majority && !is_frozen()) {
    co_return co_await store_raft_offset(store_, stop);  // After a failure, the next check tries again.
  }
  co_return {};
}

Task<Result<bool>> MetadataMonitor::compare_mirror(std::stop_token stop) {
  if (!uncompared_state_) {
    watcher_->rewind_watch(*checkpoint_);
    KnownState known;
    known.bounds = co_await merge_shard_views();
    known.records = view_.get_snapshot();
    CO_ASSIGN_OR_RETURN(const Listing listing, co_await list_recovery_keys(stop));
    known.revision = listing.revision;
    uncompared_state_ = std::move(known);
  }
  co_await runtime_.sync_points.reach("server.mirror_rewound", stop);
  // The next heartbeat takes the mirror past that revision.
  const std::optional<Topology> stored = co_await watcher_->wait_for_records(
      uncompared_state_->revision, stop, runtime_.executor.get_deadline(poll_interval));
  if (!stored) {
    co_return true;
  }
  const KnownState known = *std::exchange(uncompared_state_, std::nullopt);
  runtime_.sync_points.mark("server.mirror_compared");
  is_comparison_due_ = !topology::find_lost_change(*known.records, known.bounds, *stored).empty() ||
                       stored->get_cluster().id != known.records->get_cluster().id;
  co_return !is_comparison_due_;
}

// The listing is linearizable and begins after the snapshot, so a healthy etcd is never behind it.
Task<Result<>> MetadataMonitor::compare_records(std::vector<KeyValue> recovery_entries, ListingSource source,
                                                std::stop_token stop) {
  runtime_.sync_points.mark("server.records_compared");
  restore_check_time_ = {};
  verified_listing_.reset();
  checkpoint_.reset();
  uncompared_state_.reset();
  const std::vector<VersionBound> bounds = co_await merge_shard_views();
  const std::shared_ptr<const Topology> known = view_.get_snapshot();
  CO_ASSIGN_OR_RETURN(FetchedListing fetched, co_await fetch_listing(runtime_, store_, *known, source, stop));
  Listing& listing = fetched.listing;
  TopologyUpdate update;
  for (const KeyValue& entry : listing.entries) {
    std::ignore = topology::append_record(entry, update);  // A malformed record counts as lost.
    co_await maybe_yield();
  }
  if (update.cluster && known->get_cluster().version > 0 && update.cluster->id != known->get_cluster().id) {
    set_freeze_reason(fmt::format("etcd holds the other cluster {}", update.cluster->id));
    co_return {};
  }
  Topology stored;
  stored.apply(update);
  std::string lost_change = find_diverged_peer_record(diverged_peer_records_, stored);
  if (lost_change.empty()) {
    diverged_peer_records_.clear();
    lost_change = topology::find_lost_change(*known, bounds, std::move(stored));
  }
  if (!lost_change.empty() && fetched.is_from_peer) {
    // A freeze needs an operator to end it, so only etcd's own listing may cause one.
    co_return co_await compare_records(std::move(recovery_entries), ListingSource::etcd, stop);
  }
  if (!lost_change.empty()) {
    // The records of a newer release only seem lost, to a node that was removed before the upgrade ended.
    CO_RETURN_IF_ERROR(check_cluster_format(listing, runtime_.version_gate));
  }
  set_freeze_reason(std::move(lost_change));
  if (!is_frozen()) {
    guard_.set_verified(listing.revision);
    is_comparison_due_ = false;
    verified_listing_ = std::move(listing);
    if (watcher_ != nullptr) {
      watcher_->restart_watch(take_verified_listing());
    }
    co_return {};
  }
  co_return co_await store_freeze_marker(freeze_reason_, std::move(recovery_entries), stop);
}

// Loses against another node's marker, and against a rebuild that has made the result obsolete.
Task<Result<>> MetadataMonitor::store_freeze_marker(std::string reason,
                                                    std::vector<KeyValue> recovery_entries,
                                                    std::stop_token stop) {
  topology::Transaction transaction{{find_entry(recovery_entries, topology::freeze_key),
                                     find_entry(recovery_entries, topology::rebuild_key)},
                                    {topology::encode_entry(std::string(topology::freeze_key), reason)}};
  const auto revision = co_await store_.commit(std::move(transaction), stop);
  if (!revision && revision.error().code != ErrorCode::conflict) {
    co_return std::unexpected(revision.error());
  }
  co_return {};
}

void MetadataMonitor::set_freeze_reason(std::string reason) {
  if (!reason.empty() && !is_frozen()) {
    guard_.set_frozen();
    informed_peers_.clear();
    verified_listing_.reset();
    runtime_.sync_points.mark("server.metadata_frozen");
    runtime_.logger.error("the metadata is frozen until `tabletdb metadata rebuild`: {}", reason);
  } else if (reason.empty() && is_frozen()) {
    runtime_.logger.info("the metadata is no longer frozen");
  }
  freeze_reason_ = std::move(reason);
  changed_.notify_all();
}

Task<std::vector<VersionBound>> MetadataMonitor::list_bounds() {
  std::vector<VersionBound> bounds;
  for (const auto& shard : shards_) {
    co_await run_on(shard->runtime.executor, [&]() -> Task<> {
      if (shard->storage) {
        for (const auto& replica : shard->storage->list_replicas()) {
          const storage::ReplicaDescriptor& descriptor = replica->get_descriptor();
          bounds.push_back(
              {descriptor.table, descriptor.range, std::max(descriptor.record_version, descriptor.fence)});
        }
      }
      co_return;
    });
  }
  co_return bounds;
}

Task<std::vector<VersionBound>> MetadataMonitor::merge_shard_views() {
  // Before the records, so that those are at least as new.
  std::vector<VersionBound> bounds = co_await list_bounds();
  for (const auto& shard : shards_ | std::views::drop(1)) {
    const TopologyUpdate records = co_await run_on(shard->runtime.executor, [&]() -> Task<TopologyUpdate> {
      co_return topology::list_records(*shard->view.get_snapshot());
    });
    view_.apply(records);
  }
  co_return bounds;
}

Task<> MetadataMonitor::broadcast_view() {
  const std::shared_ptr<const Topology> model = view_.get_snapshot();
  const TopologyUpdate records = topology::list_records(*model);
  TaskGroup appliers(runtime_.executor);
  for (const auto& shard : shards_) {
    appliers.spawn(run_on(shard->runtime.executor, [&]() -> Task<> {
      shard->view.apply(records, model.get());
      co_return;
    }));
  }
  co_await appliers.join();
}

Task<Result<std::optional<std::vector<VersionBound>>>> MetadataMonitor::fetch_peer_records(
    rpc::RpcService& rpc, ShardAddress peer, rpc::CallOptions options, topology::BranchMerger* merger) {
  auto known = co_await rpc.call(peer, messages::KnownRecordsRequest{}, options);
  if (!known) {
    co_return std::nullopt;
  }
  TopologyUpdate update;
  CO_RETURN_IF_ERROR(co_await topology::append_records({.entries = std::move(known->entries)}, update));
  view_.apply(update);
  if (merger != nullptr) {
    merger->add_records(*view_.get_snapshot(), update, peer.node);
  }
  TopologyUpdate diverged = topology::list_diverged_records(*view_.get_snapshot(), std::move(update));
  if (!topology::list_record_names(diverged).empty()) {
    diverged_peer_records_[peer.node] = std::move(diverged);
  }
  co_return std::move(known->bounds);
}

Task<Result<std::vector<std::string>>> MetadataMonitor::fetch_records(rpc::RpcService& rpc, NodeId local_node,
                                                                      rpc::CallOptions options,
                                                                      std::vector<VersionBound>& bounds,
                                                                      topology::BranchMerger* merger) {
  std::set<NodeId> responding_peers;
  const auto fetch_from_peer = [&](const topology::NodeRecord& peer) -> Task<Result<>> {
    CO_ASSIGN_OR_RETURN(auto peer_bounds,
                        co_await fetch_peer_records(rpc, peer.get_address(0), options, merger));
    if (peer_bounds) {
      std::ranges::move(*peer_bounds, std::back_inserter(bounds));
      responding_peers.insert(peer.id);
    }
    co_return {};
  };
  const auto list_unresponsive_peers = [&] {
    auto peers = list_peers(*view_.get_snapshot(), local_node);
    std::erase_if(peers,
                  [&](const topology::NodeRecord& peer) { return responding_peers.contains(peer.id); });
    return peers;
  };
  std::vector<topology::NodeRecord> peers;
  while (peers != list_unresponsive_peers()) {
    peers = list_unresponsive_peers();
    CO_RETURN_IF_ERROR(co_await for_each_concurrently(peers, fetch_concurrency, fetch_from_peer));
    std::erase_if(peers,
                  [&](const topology::NodeRecord& peer) { return responding_peers.contains(peer.id); });
  }
  co_await broadcast_view();
  co_return peers | std::views::transform(&topology::NodeRecord::name) | std::ranges::to<std::vector>();
}

Task<Result<messages::RebuildReport>> MetadataMonitor::rebuild(messages::RebuildMetadataRequest request,
                                                               rpc::CallContext context) {
  const std::stop_token stop = context.stop;
  verified_listing_.reset();
  CO_ASSIGN_OR_RETURN(const TopologyUpdate stored,
                      co_await load_stored_records(view_.get_snapshot()->get_cluster().id, stop));
  rpc::RpcService& rpc = *shards_.front()->rpc;
  std::vector<VersionBound> bounds = co_await merge_shard_views();
  topology::BranchMerger merger;
  merger.add_records(*view_.get_snapshot(), stored, std::nullopt);
  merger.add_records(*view_.get_snapshot(), topology::list_records(*view_.get_snapshot()),
                     rpc.get_local_address().node);
  messages::RebuildReport report;
  CO_ASSIGN_OR_RETURN(report.skipped_nodes,
                      co_await fetch_records(rpc, rpc.get_local_address().node,
                                             {.timeout = fetch_timeout, .stop = stop}, bounds, &merger));
  if (!report.skipped_nodes.empty() && !request.skip_unreachable) {
    co_return make_error(ErrorCode::unavailable,
                         "{} did not answer and may have the newest records; start every node, or pass "
                         "--skip-unreachable for nodes that are lost",
                         fmt::join(report.skipped_nodes, ", "));
  }
  CO_RETURN_IF_ERROR(co_await verify_records(stop));
  std::ignore = co_await store_raft_offset(store_, stop);  // After a failure, a later start can freeze again.
  report.was_frozen = is_frozen();
  if (!report.was_frozen) {
    co_return report;
  }
  Topology merged = *view_.get_snapshot();
  report.diverged_records.assign_range(
      merger.merge_branches(merged, runtime_.cluster_clock.get_upper_bound_seconds()));
  for (const std::string& name : report.diverged_records) {
    runtime_.logger.warn("merging the diverged records of {}", name);
  }
  CO_ASSIGN_OR_RETURN(report.record_count,
                      co_await topology::rebuild_metadata(runtime_, store_, std::move(merged), bounds, stop));
  runtime_.logger.info("rebuilt {} records in etcd", report.record_count);
  co_await changed_.wait_until([this] { return !is_frozen(); }, stop,
                               runtime_.executor.get_deadline(fetch_timeout));
  co_return report;
}

}  // namespace tabletdb::server
