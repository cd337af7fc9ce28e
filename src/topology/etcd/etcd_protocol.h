// The request and response bodies of etcd's v3 JSON gateway. Pure functions, safe on arbitrary input.
#pragma once

#include "topology/metadata_store.h"

namespace tabletdb::topology::etcd {

struct RangeRequest {
  std::string key;
  std::string range_end;  // Exclusive. Empty: only `key`.
  std::size_t limit = 0;  // 0: none.
  Revision revision = 0;  // 0: the current one.
};

// The fields of the range, transaction, status and watch responses that the store uses.
struct Response {
  Revision revision = 0;          // The member's current revision.
  std::vector<KeyValue> entries;  // The keys of a range, or the events of a watch.
  bool has_more = false;          // The range has more keys, or the watch message has more fragments.
  bool has_succeeded = false;     // The conditions of the transaction held.
  bool is_watch_created = false;
  Revision last_event_revision = 0;
  std::int64_t raft_index = 0;  // Of a status: the last committed entry, read after `revision`.
};

// The range_end of all keys that start with `prefix`.
[[nodiscard]] std::string compute_prefix_end(std::string prefix);

[[nodiscard]] Bytes format_range_request(const RangeRequest& request);
[[nodiscard]] Bytes format_transaction_request(const Transaction& transaction);
[[nodiscard]] Bytes format_watch_request(const std::string& prefix, Revision start_revision);
[[nodiscard]] Bytes format_compaction_request(Revision revision);

// Parses a response, or one line of a watch stream. Fails with `not_found` for a compacted revision,
// `conflict` for a future one, `invalid_argument` for a refused or oversized message, `disk_full` beyond the
// space quota, `unavailable` if etcd certainly did not apply the request, and otherwise `connection_lost`.
[[nodiscard]] Result<Response> parse_response(BytesView body);

}  // namespace tabletdb::topology::etcd
