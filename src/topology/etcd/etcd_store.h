// MetadataStore over the JSON gateway of etcd's v3 API, for etcd 3.4 and later.
//
// A request goes to one member, and fails over to the next when that is safe: a read after any failure, and a
// write only if it certainly was not applied. A watch reconnects when its member fails, has no leader or
// sends nothing for a few seconds; it fails when no member accepts it.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "runtime/http_client.h"
#include "runtime/runtime.h"
#include "topology/metadata_store.h"

namespace tabletdb::topology {

// `endpoint_urls` are the client URLs of the members, such as "http://10.0.0.1:2379". Makes no connection.
// Requests come from the IP address `source_host`, unless it is empty.
[[nodiscard]] Result<std::unique_ptr<MetadataStore>> create_etcd_store(Runtime& runtime,
                                                                       HttpClient& http_client,
                                                                       std::vector<std::string> endpoint_urls,
                                                                       std::string source_host = "");

// The Raft offset is the Raft index minus the revision. Each revision takes a Raft entry, so the offset never
// decreases, except that `etcdctl snapshot restore` keeps the revision and begins a new log.
struct RaftOffsetBounds {
  std::int64_t lower = 0;  // At most the offset at the end of the call.
  std::int64_t upper = 0;  // At least the offset at the last write before the call.
};

// Fails with `invalid_argument` if `store` is not from create_etcd_store(), or etcd denies its status.
Task<Result<RaftOffsetBounds>> read_raft_offset(MetadataStore& store, std::stop_token stop);

}  // namespace tabletdb::topology
