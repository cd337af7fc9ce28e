// Gives starting nodes a listing of etcd's records from this node's mirror; see listing_fetcher.h. Runs on
// shard 0.
#pragma once

#include <generator>

#include "rpc/rpc_service.h"
#include "runtime/scoped_timer.h"
#include "topology/topology_watcher.h"

namespace tabletdb::server {

struct ListingPage {
  topology::Listing listing;  // Not sorted.
  // As in TopologyWatcher::Checkpoint.
  Bytes next_heartbeat;
  topology::Revision next_revision = 0;
  bool is_last = false;
};

// A caller requests the pages in order, from 0.
struct ListingPageRequest {
  static constexpr std::string_view verb = "server.get_listing_page";
  using Response = ListingPage;

  topology::Revision min_revision = 0;
  std::uint64_t page_index = 0;
};

class ListingServer {
 public:
  static constexpr Duration page_timeout = 20s;

  explicit ListingServer(Executor& executor) : executor_(executor) {}

  // Fails with `overloaded` while too many other callers fetch a listing.
  Result<> begin_listing(NodeId caller, const topology::TopologyWatcher::Checkpoint& checkpoint,
                         const topology::TopologyWatcher& watcher);
  Result<ListingPage> read_page(NodeId caller, std::uint64_t page_index);
  void close();

 private:
  struct Session {
    std::generator<topology::KeyValue> entries;
    ListingPage empty_page;
    std::ranges::iterator_t<decltype(entries)> next_entry = entries.begin();
    std::uint64_t next_page_index = 0;
    std::optional<ScopedTimer> expiry_timer;
  };

  Executor& executor_;
  std::map<NodeId, Session> sessions_;
  bool is_closed_ = false;
};

}  // namespace tabletdb::server
