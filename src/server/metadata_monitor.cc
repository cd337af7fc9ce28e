#include "server/metadata_monitor.h"

#include <set>

#include <fmt/ranges.h>

#include "base/backoff.h"
#include "runtime/run_on.h"
#include "server/peer_calls.h"

namespace tabletdb::server {

namespace {

using topology::KeyValue;
using topology::Listing;
using topology::Topology;
using topology::TopologyUpdate;
using topology::VersionBound;

constexpr Duration poll_interval = 500ms;
constexpr Duration fetch_timeout = 5s;
// A longer time between two polls counts as an outage, because etcd can have been restored during it.
constexpr Duration max_poll_gap = 3s;
// A response holds all records, several megabytes in a large cluster.
constexpr std::size_t fetch_concurrency = 16;

}  // namespace

MetadataMonitor::MetadataMonitor(const ShardList& shards, topology::MetadataGuard& guard)
    : shards_(shards),
      runtime_(shards.front()->runtime),
      view_(shards.front()->view),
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

Task<Result<>> MetadataMonitor::load_stored_records(std::optional<ClusterId> cluster, std::stop_token stop) {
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
  co_return {};
}

Task<Result<>> MetadataMonitor::consult_peers(rpc::RpcService& rpc, NodeId local_node, std::stop_token stop) {
  const rpc::CallOptions options{.timeout = boot_call_timeout, .stop = stop};
  const auto statuses = co_await call_peers(rpc, list_peers(*view_.get_snapshot(), local_node),
                                            topology::MetadataStatusRequest{}, options);
  CO_ASSIGN_OR_RETURN(const Listing listing,
                      co_await store_.list_prefix(std::string(topology::recovery_prefix), stop));
  consulted_peers_.insert_range(statuses | std::views::transform(&topology::MetadataStatus::node));
  const auto is_ahead = [&](const topology::MetadataStatus& status) {
    return !status.freeze_reason.empty() || status.revision > listing.revision;
  };
  if (is_frozen() || std::ranges::any_of(statuses, is_ahead)) {
    std::vector<VersionBound> bounds;
    CO_RETURN_IF_ERROR(co_await fetch_records(rpc, local_node, options, bounds));
    co_return co_await verify_records(stop);
  }
  co_return {};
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
  const TopologyUpdate update{.nodes = {std::move(record)}};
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
  tasks_.spawn([this]() -> Task<> {
    const auto is_exchange_due = [this] { return is_frozen() || guard_.is_in_minority(); };
    for (Backoff backoff(50ms, poll_interval);;) {
      co_await changed_.wait_until(is_exchange_due, tasks_.get_stop_token());
      if (!co_await sleep_for(backoff.take_delay(), tasks_.get_stop_token())) {
        break;
      }
      co_await exchange_node_records();
      guard_.set_in_minority(guard_.is_in_minority() && get_consulted_margin() < 0);
    }
  });
}

Task<> MetadataMonitor::exchange_node_records() {
  rpc::RpcService& rpc = *shards_.front()->rpc;
  auto peers = list_peers(*view_.get_snapshot(), rpc.get_local_address().node);
  std::erase_if(peers,
                [this](const topology::NodeRecord& peer) { return informed_peers_.contains(peer.id); });
  const auto exchange_with_peer = [&](const topology::NodeRecord& peer) -> Task<Result<>> {
    const auto own_record =
        co_await rpc.call(peer.get_address(0), topology::ExchangeNodeRecordsRequest{peer},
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
  rpc.register_handler<topology::MetadataStatusRequest>(
      [this, &rpc](auto /*request*/, rpc::CallContext) -> Task<Result<topology::MetadataStatus>> {
        co_return topology::MetadataStatus{guard_.get_revision(), freeze_reason_,
                                           rpc.get_local_address().node};
      });
  rpc.register_handler<topology::ExchangeNodeRecordsRequest>(
      [this](topology::ExchangeNodeRecordsRequest request,
             rpc::CallContext call) -> Task<Result<std::optional<topology::NodeRecord>>> {
        co_await apply_node_record(std::move(request.receiver));
        const topology::NodeRecord* caller = view_.get_snapshot()->find_node(call.caller);
        co_return caller != nullptr ? std::optional(*caller) : std::nullopt;
      });
  rpc.register_handler<topology::KnownRecordsRequest>(
      [this](auto /*request*/, rpc::CallContext) -> Task<Result<topology::KnownRecords>> {
        topology::KnownRecords known;
        known.bounds = co_await merge_shard_views();
        known.entries = co_await topology::encode_records(topology::list_records(*view_.get_snapshot()));
        co_await broadcast_view();  // Every shard refuses the tables that the response lists as dropped.
        co_return known;
      });
  rpc.register_handler<topology::RebuildMetadataRequest>(std::bind_front(&MetadataMonitor::rebuild, this));
  rpc.register_handler<ListingPageRequest>(std::bind_front(&MetadataMonitor::read_listing_page, this),
                                           SchedulingClass::streaming);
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

void MetadataMonitor::start() { tasks_.spawn(run_polls()); }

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
    if (const Result<> result = co_await poll(tasks_.get_stop_token()); !result) {
      runtime_.logger.debug("cannot poll etcd: {}", result.error());
    }
    poll_deadline_ = runtime_.executor.get_deadline(max_poll_gap);
  }
}

Task<Result<Listing>> MetadataMonitor::list_recovery_keys(std::stop_token stop) {
  const topology::Revision minimum = guard_.get_revision();
  Result<Listing> listing = co_await store_.list_prefix(std::string(topology::recovery_prefix), stop);
  if (listing) {
    guard_.observe_revision(listing->revision, minimum);
  }
  if (runtime_.executor.get_time() > std::exchange(poll_deadline_, no_deadline) || !listing) {
    is_comparison_due_ = true;  // A restore may also set a higher revision.
    verified_listing_.reset();
    uncompared_state_.reset();
  }
  co_return listing;
}

Task<Result<>> MetadataMonitor::poll(std::stop_token stop) {
  auto checkpoint = watcher_ != nullptr ? watcher_->get_checkpoint() : std::nullopt;
  CO_ASSIGN_OR_RETURN(Listing listing, co_await list_recovery_keys(stop));
  if (const KeyValue marker = find_entry(listing.entries, topology::freeze_key); marker.value) {
    set_freeze_reason(topology::decode_entry<std::string>(marker).value_or("the freeze marker is malformed"));
    co_return {};
  }
  const std::optional<Bytes> rebuild_id = find_entry(listing.entries, topology::rebuild_key).value;
  if (std::exchange(rebuild_id_, rebuild_id) != rebuild_id || is_frozen() ||
      guard_.has_revision_decreased()) {
    is_comparison_due_ = true;
  } else if (!is_comparison_due_) {
    checkpoint_ = std::move(checkpoint);
    co_return {};
  } else if (checkpoint_) {
    CO_ASSIGN_OR_RETURN(const bool is_sufficient, co_await compare_mirror(stop));
    if (is_sufficient) {
      co_return {};
    }
  }
  co_return co_await compare_records(std::move(listing.entries), ListingSource::etcd_or_peer, stop);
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
  std::string lost_change = topology::find_lost_change(*known, bounds, std::move(stored));
  if (!lost_change.empty() && fetched.is_from_peer) {
    // A freeze needs an operator to end it, so only etcd's own listing may cause one.
    co_return co_await compare_records(std::move(recovery_entries), ListingSource::etcd, stop);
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
  // Loses against another node's marker, and against a rebuild that has made the result obsolete.
  topology::Transaction transaction{
      {find_entry(recovery_entries, topology::freeze_key),
       find_entry(recovery_entries, topology::rebuild_key)},
      {topology::encode_entry(std::string(topology::freeze_key), freeze_reason_)}};
  const auto revision = co_await store_.commit(std::move(transaction), stop);
  if (!revision && revision.error().code != ErrorCode::conflict) {
    co_return std::unexpected(revision.error());
  }
  co_return {};
}

void MetadataMonitor::set_freeze_reason(std::string reason) {
  if (!reason.empty() && !is_frozen()) {
    guard_.set_frozen();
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
  for (const auto& shard : shards_ | std::views::drop(1)) {
    appliers.spawn(run_on(shard->runtime.executor, [&]() -> Task<> {
      shard->view.apply(records, model.get());
      co_return;
    }));
  }
  co_await appliers.join();
}

Task<Result<std::vector<std::string>>> MetadataMonitor::fetch_records(rpc::RpcService& rpc, NodeId local_node,
                                                                      rpc::CallOptions options,
                                                                      std::vector<VersionBound>& bounds) {
  std::set<NodeId> responding_peers;
  const auto fetch_from_peer = [&](const topology::NodeRecord& peer) -> Task<Result<>> {
    auto known = co_await rpc.call(peer.get_address(0), topology::KnownRecordsRequest{}, options);
    if (known) {
      TopologyUpdate update;
      CO_RETURN_IF_ERROR(co_await topology::append_records({.entries = std::move(known->entries)}, update));
      view_.apply(update);
      std::ranges::move(known->bounds, std::back_inserter(bounds));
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

Task<Result<topology::RebuildReport>> MetadataMonitor::rebuild(topology::RebuildMetadataRequest request,
                                                               rpc::CallContext context) {
  const std::stop_token stop = context.stop;
  verified_listing_.reset();
  CO_RETURN_IF_ERROR(co_await load_stored_records(view_.get_snapshot()->get_cluster().id, stop));
  rpc::RpcService& rpc = *shards_.front()->rpc;
  std::vector<VersionBound> bounds = co_await merge_shard_views();
  topology::RebuildReport report;
  CO_ASSIGN_OR_RETURN(report.skipped_nodes,
                      co_await fetch_records(rpc, rpc.get_local_address().node,
                                             {.timeout = fetch_timeout, .stop = stop}, bounds));
  if (!report.skipped_nodes.empty() && !request.skip_unreachable) {
    co_return make_error(ErrorCode::unavailable,
                         "{} did not answer and may have the newest records; start every node, or pass "
                         "--skip-unreachable for nodes that are lost",
                         fmt::join(report.skipped_nodes, ", "));
  }
  CO_RETURN_IF_ERROR(co_await verify_records(stop));
  report.was_frozen = is_frozen();
  if (!report.was_frozen) {
    co_return report;
  }
  CO_ASSIGN_OR_RETURN(report.record_count, co_await topology::rebuild_metadata(
                                               runtime_, store_, *view_.get_snapshot(), bounds, stop));
  runtime_.logger.info("rebuilt {} records in etcd", report.record_count);
  co_await changed_.wait_until([this] { return !is_frozen(); }, stop,
                               runtime_.executor.get_deadline(fetch_timeout));
  co_return report;
}

}  // namespace tabletdb::server
