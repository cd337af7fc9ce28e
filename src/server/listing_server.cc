#include "server/listing_server.h"

#include "topology/metadata_recovery.h"

namespace tabletdb::server {

namespace {

// More callers would only share the same core, and would all finish later. Each that has finished becomes a
// server.
constexpr std::size_t max_listing_session_count = 2;
// About a millisecond of encoding.
constexpr std::size_t listing_page_bytes = 256 * kibibyte;

// One table at a time, because listing all tablets would stall the shard.
std::generator<topology::KeyValue> generate_listing(topology::Topology records,
                                                    std::vector<topology::TabletPointer> other_tablets) {
  topology::TopologyUpdate update = topology::list_schema_records(records);
  update.tablets = std::move(other_tablets);
  co_yield std::ranges::elements_of(topology::generate_entries(std::move(update)));
  for (const TableId table : records.get_tables() | std::views::keys) {
    update = {.tablets = records.list_tablets(table)};
    co_yield std::ranges::elements_of(topology::generate_entries(std::move(update)));
  }
}

}  // namespace

Result<> ListingServer::begin_listing(NodeId caller, const topology::TopologyWatcher::Checkpoint& checkpoint,
                                      const topology::TopologyWatcher& watcher) {
  sessions_.erase(caller);
  if (is_closed_ || sessions_.size() >= max_listing_session_count) {
    return make_error(ErrorCode::overloaded, "this node is closing, or sends its records to other nodes");
  }
  // A mirror lacks the tablets of a table that is being created, and the caller's watch will not repeat them.
  const topology::Topology& records = checkpoint.mirror.records;
  sessions_.try_emplace(
      caller, generate_listing(records, watcher.list_tablets_of_other_tables(records)),
      ListingPage{{checkpoint.mirror.revision}, checkpoint.next_heartbeat, checkpoint.next_revision});
  return {};
}

Result<ListingPage> ListingServer::read_page(NodeId caller, std::uint64_t page_index) {
  const auto entry = sessions_.find(caller);
  if (entry == sessions_.end() || entry->second.next_page_index != page_index) {
    return make_error(ErrorCode::not_found, "page_index is {}, but no listing has reached that page",
                      page_index);
  }
  Session& session = entry->second;
  ListingPage page = session.empty_page;
  for (std::size_t byte_count = 0;
       byte_count < listing_page_bytes && session.next_entry != std::default_sentinel; ++session.next_entry) {
    const topology::KeyValue& added = page.listing.entries.emplace_back(*session.next_entry);
    byte_count += added.key.size() + added.value->size();
  }
  page.is_last = session.next_entry == std::default_sentinel;
  if (page.is_last) {
    sessions_.erase(entry);
  } else {
    ++session.next_page_index;
    session.expiry_timer.emplace(executor_, executor_.get_deadline(page_timeout),
                                 [this, caller] { sessions_.erase(caller); });
  }
  return page;
}

void ListingServer::close() {
  is_closed_ = true;
  sessions_.clear();
}

}  // namespace tabletdb::server
