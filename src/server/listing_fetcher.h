// Obtains all records without overloading etcd, which spends seconds on each listing of a large cluster.
//
// A node lists etcd only while it holds one of a few lease keys. If all are taken, as after a power loss, it
// copies the mirror of a running node instead. It accepts the copy only if that is as new as etcd was when
// the call began, and if etcd's history has the unique heartbeat that followed it. The copy is then equal to
// a listing of this etcd, whatever that has lost in a restore. The leases only limit the load; nothing
// depends on their exclusiveness. Runs on shard 0.
#pragma once

#include "runtime/runtime.h"
#include "topology/metadata_store.h"
#include "topology/topology.h"

namespace tabletdb::server {

inline constexpr std::size_t listing_lease_count = 3;
// The nodes of a cluster of up to this size list etcd without a lease.
inline constexpr std::size_t max_unlimited_listing_node_count = 16;

enum class ListingSource : std::uint8_t { etcd, etcd_or_peer };

struct FetchedListing {
  topology::Listing listing;  // Of watched_prefix. That of a peer is not sorted, and has only records.
  bool is_from_peer = false;
};

// `known` names the peers, unless it is empty. Waits for a lease or a peer until `stop`; fails if etcd does.
Task<Result<FetchedListing>> fetch_listing(Runtime& runtime, topology::MetadataStore& store,
                                           topology::Topology known, ListingSource source,
                                           std::stop_token stop);

}  // namespace tabletdb::server
