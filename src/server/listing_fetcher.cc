#include "server/listing_fetcher.h"

#include "runtime/retry.h"
#include "runtime/stop_scope.h"
#include "server/listing_server.h"
#include "server/peer_calls.h"
#include "topology/metadata_keys.h"

namespace tabletdb::server {

namespace {

constexpr Duration lease_renewal_interval = 2s;
// A lease whose value stays the same for this long belongs to a node that has stopped.
constexpr Duration lease_timeout = 10s;
constexpr RetryPolicy listing_retry_policy{10ms, 1s};
constexpr std::size_t peers_for_each_listing_attempt = 2;
constexpr Duration heartbeat_search_timeout = 5s;

class ListingFetcher {
 public:
  ListingFetcher(Runtime& runtime, topology::MetadataStore& store, std::stop_token stop)
      : runtime_(runtime), store_(store), stop_(std::move(stop)) {}

  Task<Result<FetchedListing>> fetch_listing(topology::Topology known, ListingSource source) {
    if (known.get_nodes().empty()) {
      CO_ASSIGN_OR_RETURN(const auto schema,
                          co_await store_.list_prefix(std::string(topology::schema_prefix), stop_));
      topology::TopologyUpdate update;
      CO_RETURN_IF_ERROR(co_await topology::append_records(schema, update));
      known.apply(update);
    }
    const std::vector<topology::NodeRecord> nodes = list_member_nodes(known);
    if (nodes.size() <= max_unlimited_listing_node_count) {
      co_return co_await list_etcd();
    }
    for (Retry retry(runtime_.random, listing_retry_policy, stop_);;) {
      CO_ASSIGN_OR_RETURN(const std::optional<std::string> lease_key, co_await try_take_lease());
      if (lease_key) {
        co_return co_await list_etcd_in_lease(*lease_key);
      }
      for (std::size_t count = 0;
           source == ListingSource::etcd_or_peer && count < peers_for_each_listing_attempt; ++count) {
        const topology::NodeRecord& peer = nodes[runtime_.random() % nodes.size()];
        Result<topology::Listing> listing = co_await copy_mirror(known.get_cluster().id, peer.get_address(0));
        if (listing) {
          runtime_.sync_points.mark("server.listing.copied");
          runtime_.logger.info("copied the records from node {}, because etcd is busy", peer.name);
          co_return FetchedListing{*std::move(listing), true};
        }
        runtime_.logger.debug("cannot copy the records of node {}: {}", peer.name, listing.error());
      }
      co_await retry.wait();
      CO_RETURN_IF_ERROR(check_stop(stop_));
    }
  }

 private:
  struct LeaseObservation {
    std::optional<Bytes> value;
    TimePoint first_time;
  };

  Task<Result<FetchedListing>> list_etcd() {
    runtime_.sync_points.mark("topology.all_records_listed");
    CO_ASSIGN_OR_RETURN(auto listing,
                        co_await store_.list_prefix(std::string(topology::watched_prefix), stop_));
    co_return FetchedListing{std::move(listing)};
  }

  // Returns the key of the lease, or nothing if all are taken.
  Task<Result<std::optional<std::string>>> try_take_lease() {
    CO_ASSIGN_OR_RETURN(const auto leases,
                        co_await store_.list_prefix(std::string(topology::listing_lease_prefix), stop_));
    min_revision_ = std::min(min_revision_.value_or(leases.revision), leases.revision);
    const TimePoint now = runtime_.executor.get_time();
    std::vector<topology::KeyValue> free_leases;
    for (auto&& [index, observation] : std::views::enumerate(observations_)) {
      topology::KeyValue lease =
          topology::find_entry(leases.entries, topology::format_key(topology::listing_lease_prefix, index));
      if (lease.value != observation.value) {
        observation = {lease.value, now};
      }
      if (!lease.value || now >= observation.first_time + lease_timeout) {
        free_leases.push_back(std::move(lease));
      }
    }
    if (free_leases.empty()) {
      co_return std::nullopt;
    }
    const topology::KeyValue lease = free_leases[runtime_.random() % free_leases.size()];
    topology::Transaction claim{{lease}, {topology::encode_entry(lease.key, runtime_.random())}};
    const Result<topology::Revision> revision = co_await store_.commit(std::move(claim), stop_);
    if (!revision && revision.error().code == ErrorCode::conflict) {
      co_return std::nullopt;
    }
    CO_RETURN_IF_ERROR(revision);
    co_return lease.key;
  }

  // A failure only lets the lease expire earlier or later.
  Task<> write_lease(topology::KeyValue lease, std::stop_token stop) {
    topology::Transaction transaction{.changes = {std::move(lease)}};
    std::ignore = co_await store_.commit(std::move(transaction), std::move(stop));
  }

  Task<Result<FetchedListing>> list_etcd_in_lease(std::string lease_key) {
    TaskGroup renewer(runtime_.executor);
    renewer.spawn([&]() -> Task<> {
      while (co_await sleep_for(lease_renewal_interval, renewer.get_stop_token())) {
        co_await write_lease(topology::encode_entry(lease_key, runtime_.random()), renewer.get_stop_token());
      }
    });
    Result<FetchedListing> listing = co_await list_etcd();
    co_await renewer.close();
    topology::KeyValue deletion{.key = lease_key};
    co_await write_lease(std::move(deletion), stop_);
    co_return listing;
  }

  Task<Result<topology::Listing>> copy_mirror(ClusterId cluster, ShardAddress peer) {
    // A starting node has not settled its id.
    rpc::RpcNode rpc({&runtime_}, {cluster, NodeId::generate(runtime_.random), {}});
    Result<ListingPage> copy = co_await fetch_pages(rpc.get_service(0), peer);
    co_await rpc.close();
    if (!copy) {
      co_return std::unexpected(copy.error());
    }
    if (!co_await has_next_heartbeat(*copy)) {
      runtime_.sync_points.mark("server.listing.copy_refused");
      co_return make_error(ErrorCode::conflict, "etcd does not confirm the heartbeat after revision {}",
                           copy->listing.revision);
    }
    co_return std::move(copy->listing);
  }

  // Returns them as one page.
  Task<Result<ListingPage>> fetch_pages(rpc::RpcService& rpc, ShardAddress peer) {
    ListingPageRequest request{*min_revision_};
    rpc::CallOptions options{.timeout = boot_call_timeout, .channel = rpc::Channel::bulk, .stop = stop_};
    CO_ASSIGN_OR_RETURN(ListingPage whole, co_await rpc.call(peer, request, options));
    co_await runtime_.sync_points.reach("server.listing.first_page_received", stop_);
    options.timeout = ListingServer::page_timeout;
    while (!whole.is_last) {
      ++request.page_index;
      CO_ASSIGN_OR_RETURN(ListingPage page, co_await rpc.call(peer, request, options));
      std::ranges::move(page.listing.entries, std::back_inserter(whole.listing.entries));
      whole.is_last = page.is_last;
    }
    co_return whole;
  }

  Task<bool> has_next_heartbeat(const ListingPage& copy) {
    StopScope search(runtime_.executor, stop_, runtime_.executor.get_deadline(heartbeat_search_timeout));
    bool is_found = false;
    const auto search_changes = [&](const topology::Listing& changes) {
      is_found |= std::ranges::contains(changes.entries, copy.next_heartbeat, &topology::KeyValue::value);
      if (is_found || changes.revision >= copy.next_revision) {
        search.request_stop();
      }
    };
    co_await store_.watch_prefix(std::string(topology::leader_key), copy.listing.revision, search_changes,
                                 search.get_token());
    co_return is_found;
  }

  Runtime& runtime_;
  topology::MetadataStore& store_;
  std::stop_token stop_;
  std::optional<topology::Revision> min_revision_;  // Of this call's first read, which is linearizable.
  std::array<LeaseObservation, listing_lease_count> observations_;
};

}  // namespace

Task<Result<FetchedListing>> fetch_listing(Runtime& runtime, topology::MetadataStore& store,
                                           topology::Topology known, ListingSource source,
                                           std::stop_token stop) {
  ListingFetcher fetcher(runtime, store, std::move(stop));
  co_return co_await fetcher.fetch_listing(std::move(known), source);
}

}  // namespace tabletdb::server
